//! How a bad cache serves pulls. It always promises to start at once, which draws clients to it.

use std::time::Duration;

use bytes::Bytes;
use lanternway_net::datagram::DATAGRAM_BYTES;
use lanternway_net::pull::{Pull, Run, Sender, Status, Token, Verdict};
use lanternway_net::seal::{AnswerKind, PieceKey};
use tokio::time::Instant;

use super::Session;
use crate::{
    BadCache,
    bad_cache::{kind::Misconduct, sealed},
};

/// A bad cache doesn't care whom it floods, so one token does for all.
pub(super) const TOKEN: Token = [1; 8];
/// How many times an expanding cache sends each piece.
const REPEATS: usize = 4;

/// One client's pull of one body.
pub(super) struct Transfer {
    how: BadCache,
    bytes: Bytes,
    key: Option<PieceKey>,
    pull: Pull,
    sender: Sender,
    began: Instant,
    /// When its own slow pace lets it send again.
    next: Instant,
    /// How much more it will send.
    left_bytes: usize,
}

/// Takes a pull that came in a datagram of `length`.
pub(super) async fn handle(
    session: &Session,
    conduct: &Misconduct,
    transfer: &mut Option<Transfer>,
    pull: Pull,
    length: usize,
) -> anyhow::Result<()> {
    transfer.take_if(|old| (old.pull.id, old.pull.period) != (pull.id, pull.period));
    if transfer.is_none() {
        *transfer = Transfer::open(session, conduct, &pull).await?;
    }
    let Some(transfer) = transfer.as_mut().filter(|it| pull.fits(it.bytes.len())) else {
        let verdict = match conduct.how {
            BadCache::FalseHints | BadCache::AlwaysBusy | BadCache::FalsePromises => Verdict::Busy,
            _ => Verdict::Lacks,
        };
        session.send(&status(&pull, 0, verdict));
        return Ok(());
    };
    if pull.token != TOKEN {
        // The first flight is prompt however slow the rest will be.
        let run = pull.unproved_run(length);
        run.inspect(|run| session.send(&run.datagrams(pull.id, &transfer.bytes, None)));
        session.send(&status(
            &pull,
            run.as_ref().map_or(0, Run::next_number),
            Verdict::Wait(0),
        ));
        return Ok(());
    }
    let was_idle = transfer.sender.due().is_none();
    let most = conduct.how.bytes_per_s().unwrap_or(u32::MAX);
    transfer.pull = Pull {
        bytes_per_s: pull.bytes_per_s.min(most),
        ..pull
    };
    (transfer.sender).handle(transfer.began.elapsed(), &transfer.pull);
    if was_idle && let Some(rate) = conduct.how.bytes_per_s() {
        // The first piece takes its time too, or a short delta wouldn't be slow at all.
        let first_bytes = transfer.sender.left_bytes().min(DATAGRAM_BYTES);
        transfer.next = Instant::now() + Duration::from_secs(first_bytes as u64) / rate;
    }
    if conduct.how == BadCache::Truncated && transfer.left_bytes == usize::MAX {
        transfer.left_bytes = transfer.sender.left_bytes() / 2;
    }
    if transfer.pull.status_now {
        transfer.send_status(session);
    }
    Ok(())
}

impl Transfer {
    /// `None` if it offers no such body.
    async fn open(
        session: &Session,
        conduct: &Misconduct,
        pull: &Pull,
    ) -> anyhow::Result<Option<Self>> {
        let (upstream, how) = (&session.upstream, conduct.how);
        let (bytes, key) = if pull.question.is_empty() {
            let Some(snapshot) = upstream
                .snapshot_to_pull(conduct, pull.period, pull.form)
                .await?
            else {
                return Ok(None);
            };
            (snapshot, None)
        } else {
            let opened = upstream.key.open(&pull.question)?;
            let mut ask = opened.ask.clone();
            ask.extent
                .iter_mut()
                .for_each(|extent| extent.range = sealed::ALL_AS_BLOCKS);
            let (answer, bytes) = sealed::answer(upstream, conduct, &ask).await?;
            let AnswerKind::Blocks(blocks) = answer.kind else {
                return Ok(None);
            };
            (bytes, Some(opened.piece_key(&blocks.outline)))
        };
        let nothing = Pull {
            runs: Vec::new(),
            ..pull.clone()
        };
        Ok(Some(Self {
            how,
            bytes,
            key,
            sender: Sender::new(Duration::ZERO, &nothing),
            pull: nothing,
            began: Instant::now(),
            next: Instant::now(),
            left_bytes: usize::MAX,
        }))
    }

    /// When to call [`send_next`](Self::send_next).
    pub fn due(&self) -> Option<Instant> {
        let due = self.sender.due().filter(|_| self.left_bytes > 0)?;
        Some((self.began + due).max(self.next))
    }

    pub fn send_next(&mut self, session: &Session) {
        let Some(run) = self.sender.take(self.began.elapsed()) else {
            return;
        };
        let pieces = run.datagrams(self.pull.id, &self.bytes, self.key.as_ref());
        let times = if self.how == BadCache::Expanding {
            REPEATS
        } else {
            1
        };
        (0..times).for_each(|_| session.send(&pieces));
        self.left_bytes = self.left_bytes.saturating_sub(run.length as usize);
        if let Some(rate) = self.how.bytes_per_s() {
            self.next = Instant::now() + Duration::from_secs(run.length.into()) / rate;
        }
        if self.sender.owes_status() {
            self.send_status(session);
        }
    }

    fn send_status(&self, session: &Session) {
        session.send(&status(
            &self.pull,
            self.sender.sent_below(),
            Verdict::Wait(0),
        ));
    }
}

fn status(pull: &Pull, sent_below: u32, verdict: Verdict) -> Vec<u8> {
    let status = Status {
        id: pull.id,
        token: TOKEN,
        sent_below,
        verdict,
    };
    status.to_bytes()
}
