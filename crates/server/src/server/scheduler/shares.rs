//! What each range of addresses has taken of the link, against its share.

use std::collections::HashMap;
use std::net::IpAddr;

use lanternway_format::admission::{Prefix, Width};

use super::line::RECENT_S;
use super::{Class, Party};

/// The part of the link that a host, a narrow range and a wide one are sure of. A wider range has
/// more, so that one greedy host doesn't use up its neighbours' share.
const SHARES: [(Width, f64); 3] = [
    (Width::Host, 6.0 / 128.0),
    (Width::Narrow, 7.0 / 128.0),
    (Width::Wide, 8.0 / 128.0),
];
/// Most honest clients ask by datagram, so the pool's share is large. With less, a popular cache turns
/// honest questions away while a flood has the rest of its link. With more, forged ones slow cold clients.
const UNPROVED_SHARE: f64 = 17.0 / 32.0;
/// However many servers one host has, the rest of the link is left to others.
const MAX_SERVERS_SHARE: f64 = 0.5;
/// A range may take this many seconds of its share at once. With less, popular caches turn more of
/// a wave away. With more, forged datagrams that are timed to a wave hold up its cold clients longer.
const BURST_S: f64 = 1.5;
/// A range that had an idle link to itself is forgiven this long after it stops.
const MAX_DEBT_S: f64 = 10.0;

/// Something that has a share of the link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(in crate::server) enum Range {
    Unproved,
    Clients(Prefix),
    /// Counted apart from clients, so that a flood from next door doesn't make a cache late.
    Caches(Prefix),
    /// With the number of servers there, each of which has a share.
    Fallback(Prefix, u8),
}

pub(super) struct Shares {
    pub(super) link_bytes_per_s: f64,
    accounts: HashMap<Range, Account>,
    /// Settled accounts are dropped when there are this many.
    sweep_at: usize,
}

#[derive(Default)]
struct Account {
    /// When its share will have made up for all that has left.
    settled_s: f64,
    /// The same for what left while others waited, which is never forgiven. On a slow link one long
    /// reply takes more than [`MAX_DEBT_S`] of the share, so the next long one waits for this too.
    repaid_s: f64,
    /// What it has waiting in the common line, for each class.
    queued_bytes: [usize; Class::COUNT],
}

impl Account {
    fn repaid_s(&self, class: Class) -> f64 {
        match class {
            Class::Medium | Class::Large => self.repaid_s,
            _ => 0.0,
        }
    }
}

impl Party {
    /// The ranges that it is part of, narrowest first.
    pub(in crate::server) fn ranges(self) -> impl Iterator<Item = Range> {
        let prefix = |address: IpAddr, width| Prefix::of(address.to_canonical(), width);
        SHARES.into_iter().map_while(move |(width, _)| match self {
            Self::Client(address) => Some(Range::Clients(prefix(address, width))),
            Self::Cache(address) => Some(Range::Caches(prefix(address, width))),
            _ if width != Width::Host => None,
            Self::Fallback(address, count) => Some(Range::Fallback(prefix(address, width), count)),
            Self::Unproved => Some(Range::Unproved),
        })
    }

    pub(super) fn widest_range(self) -> Range {
        self.ranges().last().expect("every party has a range")
    }
}

impl Range {
    pub(super) fn share(self) -> f64 {
        match self {
            Self::Unproved => UNPROVED_SHARE,
            Self::Clients(prefix) | Self::Caches(prefix) => SHARES[prefix.width() as usize].1,
            Self::Fallback(_, count) => (SHARES[0].1 * f64::from(count)).min(MAX_SERVERS_SHARE),
        }
    }
}

impl Shares {
    pub(super) fn new(link_bytes_per_s: f64) -> Self {
        Self {
            link_bytes_per_s,
            accounts: HashMap::new(),
            sweep_at: 0,
        }
    }

    pub(super) fn bytes_per_s(&self, range: Range) -> f64 {
        self.link_bytes_per_s * range.share()
    }

    /// The later this is, the heavier the range.
    pub(super) fn settled_s(&self, range: Range) -> f64 {
        (self.accounts.get(&range)).map_or(0.0, |account| account.settled_s)
    }

    /// Whether unproved datagrams have been taking more than their share, and by more than chance explains.
    pub(super) fn is_pool_pressing(&self, now_s: f64) -> bool {
        self.settled_s(Range::Unproved) > now_s + RECENT_S
    }

    /// How long a reply of this class waits for what its range has taken from others.
    pub(super) fn owed_s(&self, now_s: f64, range: Range, class: Class) -> f64 {
        let repaid_s = (self.accounts.get(&range)).map_or(0.0, |account| account.repaid_s(class));
        (repaid_s - now_s - BURST_S).max(0.0)
    }

    /// Whether a range has had more than its share, or will have had once its replies of this class
    /// have left the common line, which takes `wait_s`. A reply's `own_bytes` don't count against
    /// it, so that one client's long download is never put aside halfway.
    pub(super) fn is_over(
        &self,
        now_s: f64,
        range: Range,
        class: Class,
        wait_s: f64,
        own_bytes: usize,
    ) -> bool {
        let Some(account) = self.accounts.get(&range) else {
            return false;
        };
        let seconds = |bytes: usize| bytes as f64 / self.bytes_per_s(range);
        let debt_s = account.settled_s.max(account.repaid_s(class)) - now_s - seconds(own_bytes);
        let coming_s = seconds(account.queued_bytes[class as usize]) - wait_s;
        debt_s.max(0.0) + coming_s.max(0.0) > BURST_S
    }

    /// Notes that `bytes` have left, or if they are negative that fewer did than were charged.
    pub(super) fn charge(&mut self, now_s: f64, range: Range, bytes: f64, others_wait: bool) {
        if self.accounts.len() >= self.sweep_at {
            self.accounts.retain(|_, account| {
                account.settled_s.max(account.repaid_s) > now_s
                    || account.queued_bytes != [0; Class::COUNT]
            });
            self.sweep_at = 2 * self.accounts.len() + 64;
        }
        let cost_s = bytes / self.bytes_per_s(range);
        let account = self.accounts.entry(range).or_default();
        account.settled_s = (account.settled_s.max(now_s) + cost_s).min(now_s + MAX_DEBT_S);
        if others_wait {
            account.repaid_s = account.repaid_s.max(now_s) + cost_s;
        }
    }

    /// What a range has waiting in the common line.
    pub(super) fn queued_bytes(&mut self, range: Range, class: Class) -> &mut usize {
        &mut self.accounts.entry(range).or_default().queued_bytes[class as usize]
    }
}
