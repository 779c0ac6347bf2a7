//! One entry of a scenario's `clients.speeds`: a kind of line, and all that is wrong with it.

use anyhow::ensure;
use serde::{Deserialize, Serialize};

/// The longest that a line may hold a packet or a rival may have run, which bounds the work of either.
const MAX_MS: u32 = 600_000;

/// A share of clients whose downlink is capped. Its times count from a client's first packet.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Speed {
    /// What the report calls these clients.
    pub name: Option<String>,
    /// The share of all clients. Lines without one are dealt in turn to the clients that are left.
    pub share: Option<f64>,
    /// The cap, in kB/s.
    pub downlink: u32,
    /// With this the link has no queue, but a policer that lets a burst of this many kB pass.
    pub policed_burst: Option<u32>,
    /// The depth of its queue, at the speed of `downlink`.
    pub buffer_ms: Option<u32>,
    /// What it adds to each round trip.
    pub delay_ms: Option<u32>,
    /// It changes its speed.
    pub change: Option<Change>,
    /// It lets packets overtake others on the way down.
    pub reorder: Option<Reorder>,
    /// It loses packets, either way.
    pub loss: Option<Loss>,
    /// An endless download by CUBIC shares the line from this time on, which may be negative.
    pub rival_after_ms: Option<i32>,
    /// Longer datagrams are lost, counted with IP's header. TCP's segments pass, as if clamped.
    pub mtu: Option<u32>,
    /// Datagrams are policed to this many kB/s, after a burst of 16 kB.
    pub datagram_downlink: Option<u32>,
    /// A connection, or the datagrams between two ports, pass no more once they have brought this many kB.
    pub flow_cut: Option<u32>,
    /// A proxy at the client's end accepts each connection at once, and then makes its own.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub answers_handshakes: bool,
    /// IPv4 addresses have no route, but are reached under NAT64's prefix, `64:ff9b::/96`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub only_ipv6: bool,
    /// For these clients, in place of the section's.
    pub cold: Option<f64>,
    /// For these clients, in place of the section's.
    pub one_request: Option<bool>,
}

/// Another speed, which also holds for the packets that are waiting.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Change {
    /// When it begins.
    pub after_ms: u32,
    /// In kB/s. With 0 the line stalls.
    pub downlink: u32,
    /// How long it lasts, if not for ever.
    pub for_ms: Option<u32>,
}

/// Some packets come late.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reorder {
    /// The share of packets.
    pub share: f64,
    /// By how much.
    pub late_ms: u32,
}

/// Some packets are lost, after they have taken their time on the line.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Loss {
    /// The share of packets.
    pub share: f64,
    /// With this, that share of the time is lost whole, in spans of this length.
    pub burst_ms: Option<std::num::NonZeroU32>,
}

impl Speed {
    /// Refuses values that describe no line, naming the key.
    pub(crate) fn check(&self) -> anyhow::Result<()> {
        ensure!(
            self.downlink > 0,
            "clients.speeds: a downlink must be above 0"
        );
        ensure!(
            self.policed_burst.is_none_or(|burst| burst >= 2),
            "clients.speeds: a policed_burst under 2 kB passes no full packet"
        );
        ensure!(
            (self.change).is_none_or(|it| it.downlink > 0 || it.for_ms.is_some()),
            "clients.speeds: a change to a downlink of 0 needs for_ms"
        );
        let shares = [
            self.share,
            self.cold,
            self.reorder.map(|it| it.share),
            self.loss.map(|it| it.share),
        ];
        for share in shares.into_iter().flatten() {
            ensure!(
                (0.0..=1.0).contains(&share),
                "clients.speeds: the share {share} is not from 0 to 1"
            );
        }
        let rival_ms = self.rival_after_ms.map(i32::unsigned_abs);
        ensure!(
            [self.buffer_ms, self.delay_ms, rival_ms].into_iter().max() <= Some(Some(MAX_MS)),
            "clients.speeds: buffer_ms, delay_ms and rival_after_ms may be {MAX_MS} at most"
        );
        Ok(())
    }

    /// What the report calls it.
    pub(crate) fn kind(&self) -> String {
        let policed = self.policed_burst.map_or("", |_| " policed");
        (self.name.clone()).unwrap_or_else(|| format!("{} kB/s{policed}", self.downlink))
    }

    /// The most that it ever carries, in kB/s.
    pub(crate) fn fastest(&self) -> u32 {
        (self.downlink).max(self.change.map_or(0, |it| it.downlink))
    }
}
