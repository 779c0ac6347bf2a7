//! The rig of the scheduler's tests.

mod floods;
mod losses;
mod processor;
mod queues;

use std::net::{IpAddr, Ipv4Addr};

use super::*;

const CAPACITY_KB_S: u32 = 12_500;
const SNAPSHOT_BYTES: usize = 460_000;
const GROWN_BYTES: usize = 3_000_000;
const DELTA_BYTES: usize = 4500;

/// A scheduler in virtual time, whose readers all keep up.
struct Link {
    scheduler: Scheduler<usize>,
    now: Duration,
    replies: Vec<Reply>,
    /// Those that have had a turn, and have yet to ask for another.
    returning: Vec<usize>,
    strangers: u32,
}

struct Reply {
    ticket: Ticket,
    bytes: usize,
    left_bytes: usize,
    /// Where it ends in its snapshot, if it is part of one.
    snapshot_end: Option<usize>,
    asked: Duration,
    took_s: Option<f64>,
}

fn client(address: [u8; 4]) -> Party {
    Party::Client(address.into())
}

impl Link {
    fn new() -> Self {
        Self {
            scheduler: Scheduler::new(CAPACITY_KB_S),
            now: Duration::ZERO,
            replies: Vec::new(),
            returning: Vec::new(),
            strangers: 0,
        }
    }

    /// A client that shares its /16 with few others.
    fn stranger(&mut self) -> Party {
        self.strangers += 1;
        let number = self.strangers;
        let address = Ipv4Addr::from_bits((0x2000 + number % 0x8000) << 16 | number >> 15);
        Party::Client(address.into())
    }

    fn ask(&mut self, party: Party, class: Class, bytes: usize) -> Result<usize, Refusal> {
        let ticket = self.scheduler.admit(self.now, party, class)?;
        Ok(self.enter(ticket, bytes))
    }

    fn enter(&mut self, ticket: Ticket, bytes: usize) -> usize {
        self.enter_part(ticket, bytes, None)
    }

    fn ask_for_part(&mut self, part: std::ops::Range<usize>) -> usize {
        let party = self.stranger();
        let ticket = self.scheduler.admit(self.now, party, Class::Large);
        self.enter_part(ticket.unwrap(), part.len(), Some(part.end))
    }

    fn enter_part(&mut self, ticket: Ticket, bytes: usize, snapshot_end: Option<usize>) -> usize {
        self.replies.push(Reply {
            ticket,
            bytes,
            left_bytes: bytes,
            snapshot_end,
            asked: self.now,
            took_s: None,
        });
        self.returning.push(self.replies.len() - 1);
        self.ask_again();
        self.replies.len() - 1
    }

    fn ask_as_stranger(&mut self, class: Class, bytes: usize) -> Result<usize, Refusal> {
        let party = self.stranger();
        self.ask(party, class, bytes)
    }

    fn fill_with_snapshots(&mut self) -> Vec<usize> {
        std::iter::from_fn(|| self.ask_as_stranger(Class::Large, SNAPSHOT_BYTES).ok()).collect()
    }

    fn request(&mut self, index: usize) {
        let Reply {
            ticket,
            left_bytes,
            snapshot_end,
            ..
        } = &mut self.replies[index];
        ticket.go_to(snapshot_end.map_or(0, |end| end - *left_bytes));
        if let Some(bytes) = self.scheduler.request(self.now, ticket, *left_bytes, index) {
            self.send(index, bytes);
        }
    }

    fn send(&mut self, index: usize, bytes: usize) {
        let reply = &mut self.replies[index];
        reply.left_bytes -= bytes;
        match reply.left_bytes {
            0 => reply.took_s = Some((self.now - reply.asked).as_secs_f64()),
            _ => self.returning.push(index),
        }
    }

    /// Runs for `ms` milliseconds, and calls `arrive` with the number of each.
    fn run(&mut self, ms: usize, mut arrive: impl FnMut(&mut Self, usize)) {
        for tick in 0..ms {
            arrive(self, tick);
            self.now += TICK;
            while let Some((index, bytes)) = self.scheduler.poll(self.now) {
                self.send(index, bytes);
            }
            self.ask_again();
        }
    }

    fn ask_again(&mut self) {
        while let Some(index) = self.returning.pop() {
            self.request(index);
        }
    }

    fn idle(&mut self, ms: usize) {
        self.run(ms, |_, _| {});
    }

    fn took_s(&self, index: usize) -> f64 {
        self.replies[index].took_s.unwrap_or(f64::INFINITY)
    }

    /// The seconds of the link that these replies have had.
    fn sent_s(&self, is_counted: impl Fn(&Ticket) -> bool) -> f64 {
        let counted = self
            .replies
            .iter()
            .filter(|reply| is_counted(&reply.ticket));
        let bytes: usize = counted.map(|reply| reply.bytes - reply.left_bytes).sum();
        bytes as f64 / self.scheduler.bytes_per_s
    }

    /// Five seconds of clients that need all of the link, while `flood` runs. Gives the longest
    /// wait of a warm client and of a cold one.
    fn wave(
        &mut self,
        who: impl Fn(&mut Self, usize) -> Party,
        mut flood: impl FnMut(&mut Self, usize),
    ) -> [f64; 2] {
        let mut asked = [Vec::new(), Vec::new()];
        self.run(5000, |link, tick| {
            flood(link, tick);
            let party = who(link, tick);
            asked[0].push(link.ask(party, Class::Small, DELTA_BYTES));
            if tick % 9 == 0 {
                let party = who(link, tick / 9);
                asked[1].push(link.ask(party, Class::Large, SNAPSHOT_BYTES / 6));
            }
        });
        self.run(3000, flood);
        let took_s = |index: Result<usize, _>| index.map_or(f64::INFINITY, |at| self.took_s(at));
        asked.map(|asked| asked.into_iter().map(took_s).fold(0.0, f64::max))
    }
}

fn anyone(link: &mut Link, _: usize) -> Party {
    link.stranger()
}
