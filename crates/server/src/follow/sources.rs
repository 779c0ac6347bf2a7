//! Whom a cache asks for the next document.
//!
//! Each cache waits on a few others, and on authorities with a chance that falls as the network
//! grows, so an authority has about the same number of followers at any size. All are drawn afresh
//! each period, so no cache stays among bad neighbours. Of thousands of caches, a few draw only silent
//! ones, so from the cut on each also glances at others. If the document is overdue all the same,
//! a search asks one source after another, and every fourth is an authority. Each cache then waits on an authority too.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

/// How many caches wait on each authority, on average, in a large network.
pub const FOLLOWERS_PER_AUTHORITY: usize = 96;
/// Up to three authorities may be down, and then a cache hears from other caches.
const MAX_AUTHORITY_WAITS: f64 = 2.0;
const CACHE_WAITS: usize = 4;
/// After the cut. In a calm round nearly every cache has the document by then.
const FIRST_GLANCE: Duration = Duration::from_secs(2);
const CACHES_SEARCHED_PER_AUTHORITY: usize = 3;

/// The servers that a cache may ask. `S` is an address, or a number in a simulation.
#[derive(Clone, Debug)]
pub struct Sources<S> {
    /// The authorities' public ports.
    pub authorities: Vec<S>,
    /// The listed caches, or the fallbacks while there is no list.
    pub caches: Vec<S>,
}

/// One of the two kinds of source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// One of [`Sources::authorities`].
    Authority,
    /// One of [`Sources::caches`].
    Cache,
}

impl<S: Clone> Sources<S> {
    /// The kinds of source to wait on, all at once, for one document. A cache that holds nothing
    /// waits on just one, since each would send it a whole snapshot.
    pub fn waits(&self, holds_a_document: bool, random: &mut impl Rng) -> Vec<Kind> {
        if !holds_a_document {
            return vec![Kind::Authority];
        }
        let places = self.authorities.len() * FOLLOWERS_PER_AUTHORITY;
        let mean = (places as f64 / self.caches.len().max(1) as f64).min(MAX_AUTHORITY_WAITS);
        let authorities = mean as usize + usize::from(random.random_bool(mean.fract()));
        let mut kinds = vec![Kind::Authority; authorities];
        kinds.resize(
            authorities + CACHE_WAITS.min(self.caches.len()),
            Kind::Cache,
        );
        kinds
    }

    /// A source of this kind. Every one is as likely, whatever capacity it claims.
    pub fn pick(&self, kind: Kind, random: &mut impl Rng) -> Option<&S> {
        match kind {
            Kind::Authority => self.authorities.choose(random),
            Kind::Cache => self.caches.choose(random),
        }
    }

    /// The order of one search: every authority, each after a few caches.
    pub fn search(&self, random: &mut impl Rng) -> Vec<S> {
        let mut authorities = self.authorities.clone();
        authorities.shuffle(random);
        let wanted = authorities.len() * CACHES_SEARCHED_PER_AUTHORITY;
        let mut caches = self.caches.choose_multiple(random, wanted).cloned();
        let mut order = Vec::new();
        for authority in authorities {
            order.extend(caches.by_ref().take(CACHES_SEARCHED_PER_AUTHORITY));
            order.push(authority);
        }
        order
    }
}

/// How long after the cut a cache that lacks the document asks one more cache, until it is `due`.
///
/// Each pause is an eighth of the time so far, so a late round costs a cache only dozens of requests, and authorities none.
pub fn glances(step: Duration, due: Duration) -> impl Iterator<Item = Duration> {
    let next = move |time: &Duration| Some(*time + step.max(*time / 8));
    std::iter::successors(Some(FIRST_GLANCE), next).take_while(move |time| *time < due)
}

/// How long a search waits for one source before it also asks the next.
pub fn search_step(period: Duration) -> Duration {
    (period / 240).clamp(Duration::from_millis(100), Duration::from_secs(1))
}
