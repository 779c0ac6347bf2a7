//! In which order an audit asks its sources.

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use lanternway_net::Endpoint;

use super::HEAD_START;

#[derive(Default)]
pub struct Demerits(HashMap<Endpoint, Demerit>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Demerit {
    /// How long its slowest body took, or it had taken when it was given up. Nobody joins one that is on course, so a liar
    /// could take minutes for each.
    Slow(Duration),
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

    /// Notes those of the `asked` whose replies are still `open` as a search ends. Any that were asked after the `winner`
    /// may only have waited for it to leave the link.
    pub fn note_end(
        &mut self,
        asked: &[(Endpoint, Instant)],
        open: &BTreeSet<Endpoint>,
        winner: Option<&Endpoint>,
        now: Instant,
    ) {
        let ahead = asked.iter().take_while(|(it, _)| Some(it) != winner);
        for (source, since) in ahead.filter(|(it, _)| open.contains(it)) {
            self.note(source.clone(), Demerit::Slow(now - *since));
        }
    }

    pub fn note_failure(&mut self, source: Endpoint) {
        self.note(source, Demerit::Failed);
    }

    fn note(&mut self, source: Endpoint, demerit: Demerit) {
        let worst = self.0.entry(source).or_insert(demerit);
        *worst = demerit.max(*worst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How often the first of three sources is asked first in ten searches. Each body takes so many seconds, or its source is
    /// silent. While one has the link, the others are asked too, and wait.
    fn times_first(bodies_s: [Option<u64>; 3]) -> usize {
        let sources: [Endpoint; 3] =
            [1, 2, 3].map(|it| format!("http://127.0.0.1:{it}").parse().unwrap());
        let body_s = |it: &Endpoint| bodies_s[sources.iter().position(|each| each == it)?];
        let (mut demerits, start) = (Demerits::default(), Instant::now());
        let is_first = |_: &_| {
            let mut order = sources.clone();
            demerits.sort(&mut order);
            let times = (0..).map(|place| start + HEAD_START * place);
            let mut asked = Vec::from_iter(order.iter().cloned().zip(times));
            let (winner, since) =
                (asked.iter().find(|it| body_s(&it.0).is_some()).cloned()).unwrap();
            let took = Duration::from_secs(body_s(&winner).unwrap());
            asked.retain(|it| it.1 < since + took);
            let open = asked
                .iter()
                .map(|it| it.0.clone())
                .filter(|it| *it != winner);
            demerits.note_body(&winner, took);
            demerits.note_end(&asked, &open.collect(), Some(&winner), since + took);
            order[0] == sources[0]
        };
        (0..10).filter(is_first).count()
    }

    #[test]
    fn a_liar_that_sends_true_bodies_slowly_is_asked_first_only_once() {
        for honest_s in [1, 20] {
            assert_eq!(times_first([119, honest_s, honest_s].map(Some)), 1);
        }
    }

    #[test]
    fn so_is_a_source_that_is_silent() {
        for honest_s in [1, 20] {
            assert_eq!(times_first([None, Some(honest_s), Some(honest_s)]), 1);
        }
    }
}
