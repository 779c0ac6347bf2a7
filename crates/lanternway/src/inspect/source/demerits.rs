//! In which order an audit asks its sources.

use std::collections::HashMap;
use std::time::Duration;

use lanternway_net::Endpoint;

use super::HEAD_START;

#[derive(Default)]
pub struct Demerits(HashMap<Endpoint, Demerit>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Demerit {
    /// How long its slowest body took. Nobody joins one that is on course, so a liar could take minutes for each.
    Slow(Duration),
    Overtaken,
    Failed,
}

impl Demerits {
    /// Those with none come first, in the order given.
    pub fn sort(&self, sources: &mut [Endpoint]) {
        sources.sort_by_key(|it| self.0.get(it));
    }

    pub fn note_body(&mut self, source: &Endpoint, took: Duration) {
        if took > HEAD_START {
            self.note(source.clone(), Demerit::Slow(took));
        }
    }

    pub fn note_overtaken(&mut self, source: Endpoint) {
        self.note(source, Demerit::Overtaken);
    }

    pub fn note_failure(&mut self, source: Endpoint) {
        self.note(source, Demerit::Failed);
    }

    fn note(&mut self, source: Endpoint, demerit: Demerit) {
        let worst = self.0.entry(source).or_insert(demerit);
        *worst = demerit.max(*worst);
    }
}

#[test]
fn a_liar_that_sends_true_bodies_slowly_is_asked_first_only_once() {
    for honest_s in [1, 20] {
        let sources = [1, 2, 3].map(|it| format!("http://127.0.0.1:{it}").parse().unwrap());
        let (mut demerits, mut lies) = (Demerits::default(), 0);
        for _ in 0..10 {
            let mut order = sources.clone();
            demerits.sort(&mut order);
            let is_liar = order[0] == sources[0];
            let took = Duration::from_secs(if is_liar { 119 } else { honest_s });
            demerits.note_body(&order[0], took);
            lies += u32::from(is_liar);
        }
        assert_eq!(lies, 1);
    }
}
