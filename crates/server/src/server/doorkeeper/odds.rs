//! Works out how many handshakes are answered. It has no sockets and no clock.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use lanternway_format::admission::{Prefix, Width};

/// A client's kernel sends a handshake again after this long, so connections are counted over this time.
pub(super) const RETRY: Duration = Duration::from_secs(1);
/// How often the odds are set, which is about a round trip.
pub(super) const STEP: Duration = Duration::from_millis(200);
/// The part of the server that connections may take where all answers go by datagram. Where none do they may take all,
/// since a refusal then calms a client and silence doesn't.
const LEAST_SHARE: f64 = 0.04;
/// That whole part is divided by the seconds in the line, which has work enough for so long. It never falls below this,
/// which lets in as many as the link can serve.
const LEAST_CEILING: f64 = 0.2;
/// Beside a long line, odds take this part of it to double.
const DOUBLING_SHARE: f64 = 0.25;
/// The door is never shut.
const LEAST_ODDS: f64 = 1.0 / 64.0;
/// Fewer connections from one range may be chance.
const TELLING_COUNT: usize = 4;
/// So many ranges of each width may draw their own lots. As many wide ones can fill the common line anyway.
const MAX_APART: usize = 16;

/// The chance that a handshake is answered, by where it comes from.
#[derive(Clone, Debug, PartialEq)]
pub struct Odds {
    /// The first that holds an address counts.
    pub(in crate::server) ranges: Vec<(Prefix, f64)>,
    pub(in crate::server) others: f64,
}

/// What the server has done in one step.
#[derive(Clone, Copy)]
pub(super) struct Load {
    /// How many it has answered in each way.
    pub(super) streams: u64,
    pub(super) datagrams: u64,
    /// How long a connection that is refused takes it.
    pub(super) connection: Duration,
    /// How long those wait who are within their shares.
    pub(super) common_wait: Duration,
}

/// The connections that have lately come beside a long line.
#[derive(Default)]
pub(super) struct Ledger {
    pub(super) odds: Odds,
    /// The oldest first.
    notes: VecDeque<Note>,
    loads: VecDeque<(Duration, Load)>,
}

struct Note {
    at: Duration,
    from: IpAddr,
    /// How many tries at a handshake it stands for, with those that were dropped.
    tries: f64,
}

impl Odds {
    /// The chance of one from this address.
    pub fn of(&self, from: IpAddr) -> f64 {
        let holds = |range: Prefix| range == Prefix::of(from.to_canonical(), range.width());
        let own = self.ranges.iter().find(|(range, _)| holds(*range));
        own.map_or(self.others, |(_, odds)| *odds)
    }
}

impl Default for Odds {
    /// All are answered.
    fn default() -> Self {
        Self {
            ranges: Vec::new(),
            others: 1.0,
        }
    }
}

impl Ledger {
    pub(super) fn note(&mut self, at: Duration, from: IpAddr) {
        let tries = 1.0 / self.odds.of(from);
        self.notes.push_back(Note { at, from, tries });
    }

    /// Whether all handshakes are answered, and will be until more is noted.
    pub(super) fn is_idle(&self) -> bool {
        self.notes.is_empty() && self.odds == Odds::default()
    }

    /// Sets the odds anew.
    pub(super) fn step(&mut self, now: Duration, load: Load) -> &Odds {
        while (self.notes.pop_front_if(|it| it.at + RETRY < now)).is_some() {}
        while (self.loads.pop_front_if(|it| it.0 + RETRY < now)).is_some() {}
        self.loads.push_back((now, load));
        let allowed = self.share(load) * RETRY.div_duration_f64(load.connection);
        let (mut apart, mut others) = (Vec::new(), Vec::from_iter(&self.notes));
        for width in [Width::Host, Width::Narrow, Width::Wide] {
            apart.extend(self.set_apart(&mut others, width, allowed));
        }
        // A flood whose own line is long is no reason to keep others waiting.
        others.retain(|_| load.common_wait >= RETRY);
        let part = allowed / apart.len() as f64;
        let ranges = apart.into_iter().map(|(range, notes)| {
            let before = self.odds.of(range.span().0);
            (range, next_odds(before, &notes, part, RETRY))
        });
        let doubling = RETRY.max(load.common_wait.mul_f64(DOUBLING_SHARE));
        let odds = Odds {
            ranges: ranges.filter(|(_, odds)| *odds < 1.0).collect(),
            others: next_odds(self.odds.others, &others, allowed, doubling),
        };
        self.odds = odds;
        &self.odds
    }

    /// Streams' part of the answers says both how much of the server is their due, and how likely a connection is to
    /// be needed, so it counts twice. Promises don't count, since clients in a crowd leave most.
    fn share(&self, load: Load) -> f64 {
        let sum = |count: fn(&Load) -> u64| self.loads.iter().map(|it| count(&it.1)).sum::<u64>();
        let (streams, datagrams) = (sum(|it| it.streams), sum(|it| it.datagrams));
        let part = 1.0 - datagrams as f64 / (streams + datagrams).max(1) as f64;
        let ceiling = (RETRY.div_duration_f64(load.common_wait)).clamp(LEAST_CEILING, 1.0);
        LEAST_SHARE + (ceiling - LEAST_SHARE) * part * part
    }

    /// Takes out the notes of the ranges that have their own odds, or that alone try for more than all that is `allowed`.
    fn set_apart<'a>(
        &self,
        notes: &mut Vec<&'a Note>,
        width: Width,
        allowed: f64,
    ) -> Vec<(Prefix, Vec<&'a Note>)> {
        let earlier = self.odds.ranges.iter().map(|(range, _)| *range);
        let earlier = Vec::from_iter(earlier.filter(|it| it.width() == width));
        let mut ranges = BTreeMap::from_iter(earlier.iter().map(|it| (*it, Vec::new())));
        let telling_count = TELLING_COUNT.max(notes.len() / MAX_APART);
        for note in notes.drain(..) {
            let range = Prefix::of(note.from.to_canonical(), width);
            ranges.entry(range).or_default().push(note);
        }
        let (mut apart, mut room) = (Vec::new(), MAX_APART - earlier.len());
        for (range, own) in ranges {
            if earlier.contains(&range) {
                apart.push((range, own));
            } else if room > 0 && own.len() >= telling_count && tries(&own) > allowed {
                apart.push((range, own));
                room -= 1;
            } else {
                notes.extend(own);
            }
        }
        apart
    }
}

/// Odds only double in this time. A flood of handshakes can fill the inbound link so that none is completed, and
/// that must not pass for calm.
fn next_odds(before: f64, notes: &[&Note], allowed: f64, doubling: Duration) -> f64 {
    let highest = before * STEP.div_duration_f64(doubling).exp2();
    let fair = allowed / tries(notes).max(allowed);
    fair.min(highest).max(LEAST_ODDS)
}

fn tries(notes: &[&Note]) -> f64 {
    notes.iter().map(|it| it.tries).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    const STRANGER: [u8; 4] = [99, 0, 0, 1];
    /// It allows 100 connections a second.
    const CROWDED: Load = Load {
        streams: 0,
        datagrams: 75,
        connection: Duration::from_micros(400),
        common_wait: RETRY,
    };

    /// So many tries in each step, and the address of each that gets in, by its number.
    type Source = (u32, fn(u32) -> [u8; 4]);

    fn crowd(tries: u32) -> Source {
        (tries, |it| [10 + (it % 7) as u8, (it % 251) as u8, 0, 1])
    }

    fn after_ten_seconds(sources: &[Source], load: Load) -> Ledger {
        let mut ledger = Ledger::default();
        let mut counts = vec![(0.0, 0); sources.len()];
        for step in 1..=50 {
            for ((tries, address), (luck, accepted)) in sources.iter().zip(&mut counts) {
                for _ in 0..*tries {
                    let from = address(*accepted).into();
                    *luck += ledger.odds.of(from);
                    if *luck >= 1.0 {
                        (*luck, *accepted) = (*luck - 1.0, *accepted + 1);
                        ledger.note(STEP * step - STEP / 2, from);
                    }
                }
            }
            ledger.step(STEP * step, load);
        }
        ledger
    }

    fn assert_odds(ledger: &Ledger, from: [u8; 4], expected: f64) {
        let odds = ledger.odds.of(from.into());
        assert!((odds / expected - 1.0).abs() < 0.1, "{odds} for {from:?}");
    }

    #[test]
    fn a_crowds_connections_get_their_share_and_the_door_never_shuts() {
        for (tries, odds) in [(20, 1.0), (200, 0.1), (20_000, LEAST_ODDS)] {
            assert_odds(&after_ten_seconds(&[crowd(tries)], CROWDED), STRANGER, odds);
        }
    }

    #[test]
    fn the_door_widens_with_the_streams_share_of_the_answers() {
        for (streams, datagrams, odds) in [(1, 9, 0.062), (5, 5, 0.35), (9, 0, 1.0), (0, 0, 1.0)] {
            let load = Load {
                streams,
                datagrams,
                ..CROWDED
            };
            assert_odds(&after_ten_seconds(&[crowd(400)], load), STRANGER, odds);
        }
    }

    #[test]
    fn beside_a_long_line_the_door_is_narrow_even_for_streams_alone_and_widens_slowly() {
        let load = |seconds| Load {
            streams: 9,
            datagrams: 0,
            common_wait: RETRY * seconds,
            ..CROWDED
        };
        for (seconds, odds) in [(1, 0.5), (2, 0.25), (20, 0.1)] {
            let ledger = after_ten_seconds(&[crowd(1000)], load(seconds));
            assert_odds(&ledger, STRANGER, odds);
        }
        let mut ledger = after_ten_seconds(&[crowd(1000)], load(20));
        (56..81).for_each(|step| _ = ledger.step(STEP * step, load(20)));
        assert_odds(&ledger, STRANGER, 0.2);
    }

    #[test]
    fn a_flood_lowers_the_odds_of_neither_its_neighbours_nor_the_crowd() {
        let ledger = after_ten_seconds(&[(1000, |_| [9, 9, 9, 9]), crowd(40)], CROWDED);
        assert_odds(&ledger, [9, 9, 9, 9], 0.02);
        assert_odds(&ledger, [9, 9, 9, 8], 0.5);

        let ledger = after_ten_seconds(&[(1000, |it| [9, 9, it as u8, 9]), crowd(4)], CROWDED);
        assert_odds(&ledger, [9, 9, 0, 0], 0.02);
        assert_odds(&ledger, STRANGER, 1.0);
    }

    #[test]
    fn a_flood_from_any_number_of_ranges_keeps_nobody_else_out_while_the_common_line_is_short() {
        let load = Load {
            common_wait: Duration::ZERO,
            ..CROWDED
        };
        let ledger = after_ten_seconds(&[(1000, |it| [9, it as u8, 0, 9])], load);
        assert_odds(&ledger, STRANGER, 1.0);
    }

    #[test]
    fn once_nothing_comes_the_odds_double_each_second_until_the_door_is_open() {
        for source in [crowd(20_000), (20_000, |_| STRANGER)] {
            let mut ledger = after_ten_seconds(&[source], CROWDED);
            let mut odds = Vec::new();
            while !ledger.is_idle() {
                ledger.step(STEP * (56 + odds.len() as u32), CROWDED);
                odds.push(ledger.odds.of(STRANGER.into()));
            }
            assert!(odds[4] < 0.05 && odds.len() < 32, "{odds:?}");
        }
    }
}
