//! One client's own line, while it is in use: its queue, and all that its [`Speed`] does to packets.

use std::collections::HashMap;
use std::net::SocketAddrV4;
use std::num::NonZeroU64;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;

use super::queue::Queue;
use super::rival::Rival;
use super::{FRAME_BYTES, FULL_PACKET_BYTES};
use crate::Speed;
use crate::draw::Draw;

/// However short its buffer, a line holds this many full packets.
const MIN_BUFFER_PACKETS: u64 = 4;
/// What the policer of datagrams lets pass at once.
const DATAGRAM_BURST_KB: u32 = 16;
/// A rival's round trip, without what the line adds.
const RIVAL_ROUND_TRIP: Duration = Duration::from_millis(30);

/// A connection, or the datagrams between two ports.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Flow {
    pub own_port: u16,
    pub server: SocketAddrV4,
    pub is_udp: bool,
}

pub(super) struct Access {
    bottleneck: Bottleneck,
    began: Duration,
    rival: Option<Rival>,
    datagrams: Queue,
    /// What each flow has brought, on a line that cuts them.
    flows: HashMap<Flow, u64>,
    /// All that has reached it from servers, whether it passed or not.
    pub offered_bytes: u64,
    seed: u64,
    rng: SmallRng,
}

/// Its times are the line's own, which begin with the client's first packet or with an earlier rival's.
struct Bottleneck {
    speed: Speed,
    /// The time of the client's first packet.
    lead: Duration,
    /// It runs on a clock that goes as much faster or slower as the line does.
    queue: Queue,
}

impl Access {
    /// The line of a client whose first packet goes `now`.
    pub fn new(speed: &Speed, seed: u64, now: Duration) -> Self {
        let rival_ms = speed.rival_after_ms.unwrap_or(0);
        let round_trip = RIVAL_ROUND_TRIP + ms(speed.delay_ms.unwrap_or(0));
        let start = ms(rival_ms.max(0).unsigned_abs());
        Self {
            bottleneck: Bottleneck {
                speed: speed.clone(),
                lead: ms(rival_ms.min(0).unsigned_abs()),
                queue: Queue::default(),
            },
            began: now,
            rival: (speed.rival_after_ms).map(|_| Rival::new(start, round_trip)),
            datagrams: Queue::default(),
            flows: HashMap::new(),
            offered_bytes: 0,
            seed,
            rng: Draw::Loss.rng(seed, u64::MAX),
        }
    }

    pub fn speed(&self) -> &Speed {
        &self.bottleneck.speed
    }

    /// Whether a packet from the client gets out.
    pub fn send(&mut self, flow: Flow, wire_bytes: u64, now: Duration) -> bool {
        self.admits(flow, wire_bytes) && !self.loses(self.own_time(now))
    }

    /// When a packet that reaches the line `now` is with the client, unless it is dropped.
    pub fn receive(&mut self, flow: Flow, wire_bytes: u64, now: Duration) -> Option<Duration> {
        self.offered_bytes += wire_bytes;
        if !self.admits(flow, wire_bytes) {
            return None;
        }
        if self.speed().flow_cut.is_some() {
            *self.flows.entry(flow).or_default() += wire_bytes;
        }
        let time = self.own_time(now);
        if let Some(rate) = self.speed().datagram_downlink.filter(|_| flow.is_udp) {
            (self.datagrams).police(wire_bytes, rate, DATAGRAM_BURST_KB, time)?;
        }
        if let Some(rival) = &mut self.rival {
            rival.run_until(time, |at| self.bottleneck.pass(FULL_PACKET_BYTES, at));
        }
        let passed = (self.bottleneck.pass(wire_bytes, time)).filter(|at| !self.loses(*at))?;
        let late = (self.speed().reorder).filter(|it| self.rng.random_bool(it.share));
        Some(now + passed.saturating_sub(time) + ms(late.map_or(0, |it| it.late_ms)))
    }

    fn admits(&self, flow: Flow, wire_bytes: u64) -> bool {
        let Speed { mtu, flow_cut, .. } = *self.speed();
        let fits = |mtu| !flow.is_udp || wire_bytes <= u64::from(mtu) + FRAME_BYTES as u64;
        let is_uncut = |kb| *self.flows.get(&flow).unwrap_or(&0) < u64::from(kb) * 1000;
        mtu.is_none_or(fits) && flow_cut.is_none_or(is_uncut)
    }

    fn loses(&mut self, time: Duration) -> bool {
        self.speed().loss.is_some_and(|loss| match loss.burst_ms {
            Some(length) => {
                let span = time.as_millis() as u64 / u64::from(length.get());
                Draw::Loss.rng(self.seed, span).random_bool(loss.share)
            }
            None => self.rng.random_bool(loss.share),
        })
    }

    fn own_time(&self, now: Duration) -> Duration {
        now.saturating_sub(self.began) + self.bottleneck.lead
    }
}

impl Bottleneck {
    fn pass(&self, bytes: u64, time: Duration) -> Option<Duration> {
        let (rate, now) = (self.speed.downlink, self.to_queue_clock(time));
        let leaves = match (self.speed.policed_burst, self.speed.buffer_ms) {
            (Some(burst_kb), _) => {
                return self
                    .queue
                    .police(bytes, rate, burst_kb, now)
                    .and(Some(time));
            }
            (None, Some(buffer_ms)) => {
                let depth_bytes = (u64::from(buffer_ms) * u64::from(rate))
                    .max(MIN_BUFFER_PACKETS * FULL_PACKET_BYTES);
                let bits = NonZeroU64::new(u64::from(rate) * 8000)?;
                self.queue.append(bytes, bits, Some(depth_bytes), now)
            }
            (None, None) => self.queue.admit(bytes, rate, now),
        };
        leaves.map(|leaves| self.to_own_clock(leaves))
    }

    /// When the speed changes, for how long, and by what factor.
    fn change(&self) -> Option<(Duration, Duration, f64)> {
        let change = self.speed.change?;
        Some((
            self.lead + ms(change.after_ms),
            ms(change.for_ms.unwrap_or(u32::MAX)),
            f64::from(change.downlink) / f64::from(self.speed.downlink),
        ))
    }

    fn to_queue_clock(&self, time: Duration) -> Duration {
        self.change().map_or(time, |(from, length, factor)| {
            let within = time.saturating_sub(from).min(length);
            time - within + within.mul_f64(factor)
        })
    }

    fn to_own_clock(&self, time: Duration) -> Duration {
        self.change().map_or(time, |(from, length, factor)| {
            match (time.checked_sub(from), length.mul_f64(factor)) {
                (None, _) => time,
                (Some(since), whole) if since < whole => from + since.div_f64(factor),
                (Some(_), whole) => time - whole + length,
            }
        })
    }
}

fn ms(count: u32) -> Duration {
    Duration::from_millis(count.into())
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    const FLOW: Flow = Flow {
        own_port: 1,
        server: SocketAddrV4::new(Ipv4Addr::LOCALHOST, 2),
        is_udp: true,
    };

    /// A line of 100 kB/s, whose client begins at 1 s.
    fn line(keys: &str) -> Access {
        let speed = toml::from_str(&format!("downlink = 100\n{keys}")).unwrap();
        Access::new(&speed, 1, ms(1000))
    }

    /// When packets of 1 kB arrive, in milliseconds since the client began, as are their `times`.
    fn arrivals(line: &mut Access, times: impl IntoIterator<Item = u32>) -> Vec<Option<u32>> {
        let arrives = |time: u32| line.receive(FLOW, 1000, ms(1000 + time));
        let since = |at: Duration| (at.as_secs_f64() * 1000.0).round() as u32 - 1000;
        Vec::from_iter(times.into_iter().map(arrives).map(|at| at.map(since)))
    }

    #[test]
    fn a_change_of_speed_holds_for_the_packets_that_wait() {
        for (change, expected) in [
            ("downlink = 10", [10, 20, 75, 175]),
            ("downlink = 10, for_ms = 100", [10, 20, 75, 130]),
            ("downlink = 0, for_ms = 500", [10, 20, 530, 540]),
            ("downlink = 500", [10, 20, 26, 28]),
        ] {
            let line = &mut line(&format!("change = {{ after_ms = 25, {change} }}"));
            assert_eq!(arrivals(line, [0; 4]), expected.map(Some), "{change}");
        }
    }

    #[test]
    fn a_rival_fills_a_deep_buffer_from_its_start_on() {
        let waits = |after_ms| {
            let line = &mut line(&format!("buffer_ms = 2000\nrival_after_ms = {after_ms}"));
            [0, 9000].map(|time| arrivals(line, [time])[0].map_or(2000, |at| at - time))
        };
        assert!(matches!(waits(500), [10, 1200..=2000]), "{:?}", waits(500));
        assert!(matches!(waits(-9000), [1200..=2000, 1200..=2000]));
    }

    #[test]
    fn late_packets_are_overtaken_and_not_lost() {
        let line = &mut line("reorder = { share = 0.25, late_ms = 40 }");
        let times = (0..1000).map(|index| index * 10);
        let waits = (arrivals(line, times.clone()).into_iter().zip(times))
            .map(|(at, time)| at.unwrap() - time);
        let (late, others): (Vec<_>, _) = waits.partition(|wait| *wait == 50);
        assert!((200..300).contains(&late.len()) && others.iter().all(|wait| *wait == 10));
    }

    #[test]
    fn losses_in_bursts_are_as_many_and_lie_together() {
        for (burst, runs) in [("", 800..1000), (", burst_ms = 100", 70..110)] {
            let line = &mut line(&format!("loss = {{ share = 0.1{burst} }}"));
            let all = arrivals(line, (0..10_000).map(|index| index * 10));
            let lost = all.iter().filter(|at| at.is_none()).count();
            let starts = all
                .windows(2)
                .filter(|pair| matches!(pair, [Some(_), None]));
            assert!((800..1200).contains(&lost) && runs.contains(&starts.count()));
        }
    }

    #[test]
    fn a_cut_flow_passes_neither_way_and_another_does() {
        let (line, other) = (
            &mut line("flow_cut = 2"),
            Flow {
                own_port: 9,
                ..FLOW
            },
        );
        assert_eq!(arrivals(line, [0; 3]), [Some(10), Some(20), None]);
        assert!(!line.send(FLOW, 100, ms(2000)) && line.send(other, 100, ms(2000)));
        assert_eq!(line.offered_bytes, 3000);
    }

    #[test]
    fn only_datagrams_over_the_mtu_are_lost() {
        let (line, stream) = (
            &mut line("mtu = 600"),
            Flow {
                is_udp: false,
                ..FLOW
            },
        );
        for (flow, bytes, passes) in [(FLOW, 614, true), (FLOW, 615, false), (stream, 1514, true)] {
            assert_eq!(line.send(flow, bytes, ms(1000)), passes);
            assert_eq!(line.receive(flow, bytes, ms(1000)).is_some(), passes);
        }
    }
}
