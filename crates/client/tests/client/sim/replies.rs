//! How a simulated cache of each conduct answers a request or a pull.

use std::io::ErrorKind;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use lanternway_download::Offence;
use lanternway_download::machine::{Answer, Event, Head, LinkId, Request, Subject};
use lanternway_format::Period;
use lanternway_net::datagram::MAX_LINE_WAIT;
use lanternway_net::http::HttpError;
use lanternway_net::pull::FIRST_BYTES;
use lanternway_net::seal::Outline;

use super::wire::{Step, Wire};
use super::{Conduct, DELTA_BYTES, FIRST_WINDOW_BYTES, KEY, update};

impl Wire<'_> {
    pub fn answer(&mut self, id: LinkId, request: Request, by_datagram: bool, at: Duration) {
        let number = self.links[&id].0;
        self.requests.push((self.now, number, request.clone()));
        let request = match request {
            Request::Sealed(_, key) if self.net.snapshots_only => Request::Sealed(0, key),
            request => request,
        };
        let Some(conduct) = self
            .conduct(number)
            .filter(|conduct| !matches!(conduct, Conduct::Silent | Conduct::FalselyLined(_)))
        else {
            return;
        };
        let held = match request {
            Request::Sealed(held, _) | Request::Plain(held) | Request::SealedRange { held, .. } => {
                held
            }
            Request::Outline | Request::Range(..) => 0,
        };
        let (period, mut body) = match conduct {
            Conduct::ForgedRanges(old) if matches!(request, Request::Range(..)) => {
                (self.net.wanted, update(0, old))
            }
            _ => self.content(conduct, held),
        };
        let wait = conduct.wait(body.len(), by_datagram);
        let head = Head {
            period: (conduct != Conduct::Mirror).then_some(Period(period)),
            length: (conduct != Conduct::Endless || by_datagram).then_some(body.len() as u64),
            wait,
        };
        if let (Request::Range(..), Conduct::ForgedLength(length)) = (&request, conduct) {
            let length = Some(length);
            return self.tell(at, id, Event::Answer(Answer::Body(Head { length, ..head })));
        }
        let answer = match request {
            _ if conduct == Conduct::Busy => Answer::Busy(Vec::new()),
            _ if conduct == Conduct::Crowded => {
                self.tell(at, id, Event::Queue(MAX_LINE_WAIT));
                Answer::Busy(Vec::new())
            }
            Request::Outline if conduct == Conduct::Mirror => {
                return self.tell(at, id, Event::Failed(Offence::Status(404)));
            }
            _ if period <= held => Answer::Unchanged(Some(Period(period))),
            Request::Sealed(..) if conduct == Conduct::Miscalling => {
                Answer::Outline(Outline::of_parts(period, &body, 0, &[]))
            }
            Request::Outline | Request::Sealed(0, _) => {
                Answer::Outline(self.outline(number, period, &body))
            }
            Request::Sealed(..)
                if self.net.pulls
                    && body.len() > FIRST_WINDOW_BYTES
                    && (by_datagram || conduct != Conduct::Full) =>
            {
                Answer::Blocks(Outline::of_parts(period, &body, 0, &[]), wait)
            }
            _ if by_datagram && body.len() > FIRST_WINDOW_BYTES => Answer::TooLarge(head),
            _ if conduct == Conduct::Full => Answer::Busy(Vec::new()),
            Request::Range(..) if matches!(conduct, Conduct::ForgedRanges(_)) => Answer::Body(head),
            Request::Range(_, range, _) if range.start >= body.len() as u64 => {
                return self.tell(at, id, Event::Failed(Offence::Status(416)));
            }
            Request::Range(_, range, _) | Request::SealedRange { range, .. }
                if !matches!(conduct, Conduct::Mirror | Conduct::Endless) =>
            {
                let sent = range.start..range.end.min(body.len() as u64);
                body = body.slice(sent.start as usize..sent.end as usize);
                Answer::Range(head, sent)
            }
            _ => Answer::Body(head),
        };
        let has_body = matches!(answer, Answer::Body(_) | Answer::Range(..))
            || !by_datagram && matches!(answer, Answer::Blocks(..));
        self.tell(at, id, Event::Answer(answer));
        if conduct == Conduct::Corrupt {
            body = body.iter().map(|byte| byte ^ 1).collect();
        }
        if has_body && !conduct.withholds() {
            self.schedule(at + wait, id, Step::Send(body, FIRST_WINDOW_BYTES, conduct));
        }
    }

    /// The period that a cache of this conduct leads to, and its update.
    fn content(&self, conduct: Conduct, held: u64) -> (u64, Bytes) {
        match conduct {
            Conduct::Dripping | Conduct::Endless => (self.net.wanted, vec![0; 2 << 20].into()),
            Conduct::DrippingAs(period) => (period, vec![0; 16 << 20].into()),
            Conduct::Dribbling => (self.net.wanted, vec![0; FIRST_WINDOW_BYTES].into()),
            Conduct::Understating => (self.net.wanted, vec![0; DELTA_BYTES / 2 - 5].into()),
            Conduct::Frozen(period) => (period, update(held, period)),
            _ => (self.net.wanted, update(held, self.net.wanted)),
        }
    }

    pub fn pull(&mut self, id: LinkId, subject: Subject, mut range: Range<u64>, is_first: bool) {
        let (number, at) = (self.links[&id].0, self.now + self.net.round_trip);
        let (held, wanted, request) = match subject {
            Subject::Snapshot { period, form } => {
                (0, period, Request::Range(period, range.clone(), form))
            }
            Subject::Delta { held, period } => (held, period, Request::Sealed(held, KEY)),
        };
        let is_deaf = |it: &Conduct| {
            matches!(
                it,
                Conduct::Silent
                    | Conduct::StreamsOnly
                    | Conduct::Mirror
                    | Conduct::Cut
                    | Conduct::Choked
            )
        };
        // The driver repeats a pull, so a cache that wakes answers it then.
        let is_asleep = self.conduct(number) == Some(Conduct::Silent);
        let (at, conduct) = match self.net.change.filter(|it| it.1 == number && is_asleep) {
            Some((wakes, _, conduct)) => (at.max(wakes), Some(conduct)),
            None => (at, self.conduct(number)),
        };
        let Some(conduct) = conduct.filter(|it| !is_deaf(it)) else {
            return;
        };
        if conduct == Conduct::Down {
            let refused = HttpError::Connect(ErrorKind::ConnectionRefused.into());
            return self.tell(at, id, Event::Failed(refused.into()));
        }
        let (period, mut body) = self.content(conduct, held);
        let wait = conduct.wait(body.len(), is_first);
        if !self.net.pulls {
            self.tell(at, id, Event::Queue(conduct.wait(body.len(), true)));
            let unreachable = HttpError::Connect(ErrorKind::HostUnreachable.into());
            return self.tell(at, id, Event::Failed(unreachable.into()));
        }
        self.requests.extend(
            (self.pulled.get(&id).is_none_or(|it| it.is_empty()))
                .then_some((self.now, number, request)),
        );
        match conduct {
            Conduct::Wavering => {
                let ticks = if self.pumping.insert(id) { 3000 } else { 0 };
                for at in (0..ticks).map(|tick| at + Duration::from_millis(200) * tick) {
                    for wait_ms in [0, 0, u16::MAX, 0] {
                        self.tell(at, id, Event::Queue(Duration::from_millis(wait_ms.into())));
                    }
                }
                return;
            }
            Conduct::Busy | Conduct::Full | Conduct::ForgedBusy => {
                return self.tell(at, id, Event::Answer(Answer::Busy(Vec::new())));
            }
            _ if period != wanted || range.end > body.len() as u64 => {
                return self.tell(at, id, Event::Answer(Answer::Unchanged(None)));
            }
            Conduct::Corrupt => body = body.iter().map(|byte| byte ^ 1).collect(),
            _ => {}
        }
        let (mut at, mut wait) = (at, wait);
        if is_first {
            // A new link gets a few datagrams at once, and joins the queue with its second pull.
            let first = range.start..range.end.min(range.start + u64::from(FIRST_BYTES));
            range.start = first.end;
            let bytes = body.slice(first.start as usize..first.end as usize);
            self.schedule(at, id, Step::Greet(first.start, bytes, wait, conduct));
            (at, wait) = (at + self.net.round_trip, conduct.wait(body.len(), false));
            self.links.insert(id, (number, at));
        }
        let at = at.max(self.links[&id].1);
        let pulled = self.pulled.entry(id).or_default();
        pulled.insert(pulled.partition_point(|it| it.start < range.start), range);
        if self.pumping.insert(id) {
            self.tell(at, id, Event::Queue(wait));
            if let Conduct::Rushed(slip) = conduct {
                wait += slip;
            }
            if !conduct.withholds_pulls() {
                // A queue that clears lets those who wait in it through.
                let cleared = self.net.change.filter(|it| it.1 == number && it.0 > at);
                let start = cleared.map_or(at + wait, |it| it.0.min(at + wait));
                self.schedule(start, id, Step::Pump(body, conduct));
            }
        }
    }

    fn outline(&self, number: usize, period: u64, snapshot: &[u8]) -> Outline {
        let hinted = self.net.hints.get(&number).unwrap_or(&self.net.listed);
        let hints = hinted.iter().take(12).map(|&number| self.net.hint(number));
        Outline {
            hints: hints.collect(),
            ..Outline::of(period, snapshot)
        }
    }
}
