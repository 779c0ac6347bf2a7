//! Long bodies take turns, so that a slow link finishes one snapshot, and doesn't start forty.

use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::reply::PART_BYTES;
use crate::{Reply, SourceError};

/// Each body that is moving makes the next wait this many times as long for its turn. The first
/// then gets more bytes in each wait than in the one before, and two liars cost only two waits.
const PATIENCE_GROWTH: u32 = 4;

/// This host's link, as the sources of one item share it.
pub struct Link {
    patience: Duration,
    spared: Duration,
    running: Mutex<Vec<Weak<Turn>>>,
    /// Tells of each turn that ends.
    ends: watch::Sender<()>,
}

/// A body waits for those of its own rank or a higher one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// Any number of such sources may lie.
    Anyone,
    /// Only a few of these may, as of the authorities.
    Chosen,
}

/// A reply that may be read now. Keep it until the body is checked, so that no other copy begins meanwhile.
pub struct Transfer {
    /// Its head.
    pub reply: Reply,
    turn: Option<Arc<Turn>>,
}

struct Turn {
    rank: Rank,
    began: Instant,
    progress: Mutex<Progress>,
    ends: watch::Sender<()>,
}

#[derive(Clone, Copy)]
enum Progress {
    /// When bytes last came, and what share of the stated length has.
    Coming(Instant, f64),
    Whole,
}

impl Link {
    /// `patience` is how long a body has the link to itself, and how long it may pause and still be moving.
    pub fn new(patience: Duration) -> Self {
        Self {
            patience,
            spared: Duration::ZERO,
            running: Mutex::default(),
            ends: watch::Sender::default(),
        }
    }

    /// Lets no body join one that is on course to end within this time of its start. That spares a slow link the
    /// copies, and lets a liar cost as much.
    #[must_use]
    pub fn sparing(self, spared: Duration) -> Self {
        Self { spared, ..self }
    }

    /// Asks by `open` until the reply is short, or has its turn. `None` if the source has nothing to send.
    pub async fn begin<F: Future<Output = Result<Option<Reply>, SourceError>>>(
        &self,
        rank: Rank,
        open: impl Fn() -> F,
    ) -> Result<Option<Transfer>, SourceError> {
        loop {
            let Some(reply) = open().await? else {
                return Ok(None);
            };
            let is_short = reply.length().is_some_and(|length| length <= PART_BYTES);
            if is_short || self.has_room(rank) {
                let turn = (!is_short).then(|| self.take_turn(rank));
                return Ok(Some(Transfer { reply, turn }));
            }
            // The source would go on filling the link for as long as the connection is open.
            drop(reply);
            self.room(rank).await;
        }
    }

    /// Waits until a long body could begin. One who expects such a body then needn't ask twice.
    pub async fn room(&self, rank: Rank) {
        let mut ends = self.ends.subscribe();
        while !self.has_room(rank) {
            let _either = timeout(self.patience / 8, ends.changed()).await;
        }
    }

    fn has_room(&self, rank: Rank) -> bool {
        let running = lock(&self.running);
        let (mut latest, mut others) = (None, 0);
        for turn in (running.iter().filter_map(Weak::upgrade)).filter(|turn| turn.rank >= rank) {
            let Progress::Coming(moved, share) = *lock(&turn.progress) else {
                return false;
            };
            if turn.began.elapsed() < self.spared.mul_f64(share) {
                return false;
            }
            if moved.elapsed() < self.patience {
                others += u32::from(latest.replace(turn.began).is_some());
            }
        }
        let wait = (self.patience).saturating_mul(PATIENCE_GROWTH.saturating_pow(others));
        latest.is_none_or(|began| began.elapsed() >= wait)
    }

    fn take_turn(&self, rank: Rank) -> Arc<Turn> {
        let began = Instant::now();
        let progress = Mutex::new(Progress::Coming(began, 0.0));
        let turn = Arc::new(Turn {
            rank,
            began,
            progress,
            ends: self.ends.clone(),
        });
        let mut running = lock(&self.running);
        running.retain(|turn| turn.strong_count() > 0);
        running.push(Arc::downgrade(&turn));
        turn
    }
}

impl Transfer {
    /// Reads the body [as ever](Reply::read). As more comes, `watch` is shown all that has.
    pub async fn read(
        &mut self,
        limit_bytes: usize,
        mut watch: impl FnMut(&[u8]),
    ) -> Result<Bytes, SourceError> {
        let note = |now| self.turn.iter().for_each(|it| *lock(&it.progress) = now);
        let length = self.reply.length().unwrap_or(usize::MAX).max(1) as f64;
        let goes_on = |so_far: &[u8]| {
            note(Progress::Coming(
                Instant::now(),
                so_far.len() as f64 / length,
            ));
            watch(so_far);
            true
        };
        let body = self.reply.read(limit_bytes, goes_on).await?;
        note(Progress::Whole);
        Ok(body)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.ends.send_replace(());
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no panic under the lock")
}
