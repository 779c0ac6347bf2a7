//! How a simulated cache of each conduct answers a question.

use std::time::Duration;

use bytes::Bytes;
use lanternway_download::Offence;
use lanternway_download::machine::{Answer, Event, Head, LinkId};
use lanternway_format::Period;
use lanternway_net::datagram::{MAX_LINE_WAIT, MAX_REPLY_BYTES};
use lanternway_net::seal::Outline;

use super::wire::{Step, Wire};
use super::{Conduct, DELTA_BYTES, FIRST_WINDOW_BYTES, Request, update};

impl Wire<'_> {
    pub fn answer(&mut self, id: LinkId, request: Request, by_datagram: bool, at: Duration) {
        let number = self.links[&id].0;
        self.requests.push((self.now, number, request.clone()));
        let request = match request {
            Request::Sealed(_) if self.net.snapshots_only => Request::Sealed(0),
            request => request,
        };
        let Some(conduct) = self.conduct(number).filter(|conduct| {
            !matches!(
                conduct,
                Conduct::Silent | Conduct::Swamped | Conduct::FalselyLined(_)
            ) && (by_datagram || !matches!(conduct, Conduct::Slipping(_)))
        }) else {
            return;
        };
        let held = match request {
            Request::Sealed(held) | Request::Plain(held) => held,
            Request::Outline | Request::Range(..) => 0,
        };
        let (period, body) = self.content(conduct, held);
        let wait = conduct.wait(body.len(), by_datagram);
        let head = Head {
            period: (conduct != Conduct::Mirror).then_some(Period(period)),
            length: (conduct != Conduct::Endless || by_datagram).then_some(body.len() as u64),
            wait,
        };
        if let Conduct::ForgedLength(length) = conduct {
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
            Request::Outline | Request::Sealed(0) => {
                Answer::Outline(self.outline(number, period, &body))
            }
            _ if by_datagram && conduct != Conduct::Full && body.len() <= MAX_REPLY_BYTES => {
                Answer::Body(head)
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
            _ => Answer::Body(head),
        };
        let has_body = matches!(answer, Answer::Body(_));
        let has_blocks = !by_datagram && matches!(answer, Answer::Blocks(..));
        let has_blocks = has_blocks && !self.outlines_only.contains(&id);
        self.tell(at, id, Event::Answer(answer));
        if has_blocks {
            self.follow_answer(at, id, body, conduct);
        } else if has_body && !conduct.withholds() {
            let step = Step::Send(conduct.spoil(body), FIRST_WINDOW_BYTES, conduct);
            self.schedule(at + wait, id, step);
        }
    }

    /// The period that a cache of this conduct leads to, and its update.
    pub fn content(&self, conduct: Conduct, held: u64) -> (u64, Bytes) {
        match conduct {
            Conduct::Dripping | Conduct::Endless => (self.net.wanted, vec![0; 2 << 20].into()),
            Conduct::DrippingAs(period) => (period, vec![0; 16 << 20].into()),
            Conduct::Dribbling => (self.net.wanted, vec![0; FIRST_WINDOW_BYTES].into()),
            Conduct::Understating => (self.net.wanted, vec![0; DELTA_BYTES / 2 - 5].into()),
            Conduct::Frozen(period) => (period, update(held, period)),
            _ => (self.net.wanted, update(held, self.net.wanted)),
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
