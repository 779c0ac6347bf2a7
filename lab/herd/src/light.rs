//! The light client: the real client's choosing, hedging and retrying, without its decoding.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lanternway_client::download::{self, Job, Policy, Receiver, Rejection, ReplyHead};
use lanternway_client::pace;
use lanternway_format::Period;
use lanternway_net::Endpoint;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use crate::assignment::Assignment;
use crate::library::{Held, Library, Update};
use crate::tally::{Effort, Ending};

/// Downloads, and backs off between failures, until the assignment's period or a later one is held.
pub(crate) async fn run(assignment: &Assignment, library: &Library, effort: &mut Effort) -> Ending {
    let schedule = library.network.schedule();
    let mut rng = SmallRng::seed_from_u64(assignment.visit.seed);
    let mut comparer = Comparer {
        library,
        held: assignment.held.clone(),
        ending: None,
    };
    let mut first = assignment.first.clone();
    for failures in 0.. {
        let held = comparer.held.clone();
        let newest = held.as_deref().map(Held::period);
        let now = assignment.visit.clock();
        let (wanted, policy) =
            pace::next_download(schedule, newest, now, failures, &Policy::DIRECT);
        let caches = held
            .as_ref()
            .map_or(&library.fallbacks, |held| &held.caches);
        let job = Job {
            caches,
            held: newest,
            wanted,
            first: first.take(),
            avoid: &[],
            policy: &policy,
            seed: rng.random(),
        };
        effort.add(&download::run(job, &assignment.path, &mut comparer).await);
        if let Some(ending) = comparer
            .ending
            .take_if(|ending| ending.period >= assignment.period)
        {
            return ending;
        }

        let now = assignment.visit.clock();
        let newest = comparer.held.as_deref().map(Held::period);
        let usable = newest.is_some_and(|newest| schedule.check_usable(newest, now).is_ok());
        let retry = pace::retry_at(schedule, wanted, now, failures + 1, usable, rng.random());
        tokio::time::sleep(retry.since(now)).await;
    }
    unreachable!("patience runs out long before the count of failures")
}

/// Compares a reply, as it comes, with one that was verified. Only a new reply is buffered.
struct Comparer<'a> {
    library: &'a Library,
    held: Option<Arc<Held>>,
    ending: Option<Ending>,
}

struct Part {
    cache: Endpoint,
    content: Content,
    /// When its last bytes came.
    heard: Instant,
}

enum Content {
    /// So far, the same as these bytes of a verified reply.
    Known(Arc<Update>, Range<usize>),
    Unknown(Vec<u8>),
}

impl Content {
    fn bytes(&self) -> &[u8] {
        match self {
            Self::Known(update, range) => &update.bytes[range.clone()],
            Self::Unknown(bytes) => bytes,
        }
    }
}

impl Receiver for Comparer<'_> {
    type Part = Part;

    fn begin(&mut self, head: &ReplyHead<'_>) -> Part {
        let fits = |update: &Update| {
            let length = update.bytes.len() as u64;
            head.total_bytes == Some(length) && head.offset <= length
        };
        let start = head.offset as usize;
        Part {
            cache: head.cache.clone(),
            heard: Instant::now(),
            content: match self.library.find(head.held, fits) {
                Some(update) => Content::Known(update, start..start),
                None => Content::Unknown(Vec::new()),
            },
        }
    }

    fn append(&mut self, part: &mut Part, bytes: Bytes) {
        part.heard = Instant::now();
        match &mut part.content {
            Content::Known(update, range) if update.bytes[range.end..].starts_with(&bytes) => {
                range.end += bytes.len();
            }
            Content::Known(..) => {
                part.content = Content::Unknown([part.content.bytes(), &bytes].concat());
            }
            Content::Unknown(buffer) => buffer.extend_from_slice(&bytes),
        }
    }

    fn check(&mut self, held: Option<Period>, parts: Vec<Part>) -> Result<Period, Rejection> {
        let update = match whole_known_update(&parts) {
            Some(update) => update,
            None => {
                let bytes: Vec<_> = parts.iter().map(|part| part.content.bytes()).collect();
                self.library
                    .verify(self.held.as_deref(), bytes.concat().into())?
            }
        };
        let period = update.target.period();
        if Some(period) > held {
            let alone = parts.iter().all(|part| part.cache == parts[0].cache);
            self.held = Some(update.target.clone());
            self.ending = Some(Ending {
                source: parts[0].cache.socket_addr().filter(|_| alone),
                period,
                file: update.file,
                via: update.via(),
                parts: parts
                    .iter()
                    .map(|part| (part.heard, part.content.bytes().len() as u64))
                    .collect(),
            });
        }
        Ok(period)
    }
}

/// The verified reply that the parts spell from its first byte to its last, if there is one.
fn whole_known_update(parts: &[Part]) -> Option<Arc<Update>> {
    let Content::Known(first, _) = &parts.first()?.content else {
        return None;
    };
    let end = parts.iter().try_fold(0, |end, part| match &part.content {
        Content::Known(update, range) if Arc::ptr_eq(update, first) && range.start == end => {
            Some(range.end)
        }
        _ => None,
    })?;
    (end == first.bytes.len()).then(|| first.clone())
}
