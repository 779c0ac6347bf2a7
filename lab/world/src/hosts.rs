//! Sets of hosts, for the faults that name several.

use std::{fmt, ops::BitOr};

/// A set of hosts, with a bit for each.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Hosts(pub u16);

impl Hosts {
    /// The set of this host alone.
    pub const fn one(host: usize) -> Self {
        Self(1 << host)
    }

    /// Whether the host is in it.
    pub fn contains(self, host: usize) -> bool {
        self.0 >> host & 1 == 1
    }

    /// Whether all of those are in it.
    pub fn includes(self, hosts: Self) -> bool {
        hosts.0 & !self.0 == 0
    }

    /// Puts a host in or out.
    pub fn set(&mut self, host: usize, is_in: bool) {
        self.0 = self.0 & !(1 << host) | u16::from(is_in) << host;
    }

    /// How many there are.
    pub fn count(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Its hosts, ascending.
    pub fn iter(self) -> impl Iterator<Item = usize> + Clone {
        (0..(u16::BITS - self.0.leading_zeros()) as usize).filter(move |host| self.contains(*host))
    }

    /// Its hosts that pass a test.
    #[must_use]
    pub fn filter(self, test: impl Fn(usize) -> bool) -> Self {
        self.iter().filter(|host| test(*host)).collect()
    }

    /// Its hosts that aren't among those.
    #[must_use]
    pub fn without(self, hosts: Self) -> Self {
        Self(self.0 & !hosts.0)
    }

    /// Its subsets of one size, in a fixed order.
    pub fn subsets(self, size: usize) -> impl Iterator<Item = Self> {
        (0..=self.0)
            .map(Self)
            .filter(move |subset| self.includes(*subset) && subset.count() == size)
    }
}

impl BitOr for Hosts {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl FromIterator<usize> for Hosts {
    fn from_iter<T: IntoIterator<Item = usize>>(hosts: T) -> Self {
        Self(hosts.into_iter().fold(0, |set, host| set | 1 << host))
    }
}

impl fmt::Debug for Hosts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}
