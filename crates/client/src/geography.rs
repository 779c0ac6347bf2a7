//! Where relays are, by MMDB files that the app supplies.

use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;
use std::sync::Arc;

use lanternway_format::{FieldError, LeanEntry};

/// A country's code in ISO 3166, such as `de`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Country([u8; 2]);

/// The countries and autonomous systems of addresses. Cloning is cheap.
///
/// It reads the files of MaxMind, DB-IP and IPinfo. One file may serve for both.
#[derive(Clone, Default)]
#[must_use]
pub struct Geography {
    pub(crate) countries: Table<Country>,
    pub(crate) systems: Table<u32>,
}

pub(crate) type Table<T> = Option<Arc<dyn Fn(IpAddr) -> Option<T> + Send + Sync>>;

/// What is known of a relay's two addresses.
pub(crate) type Known<T> = [Option<T>; 2];

impl Geography {
    /// The country of an address. A damaged record counts as none.
    pub fn country(&self, address: IpAddr) -> Option<Country> {
        self.countries.as_ref()?(address)
    }

    /// The number of the autonomous system that announces it.
    pub fn system(&self, address: IpAddr) -> Option<u32> {
        self.systems.as_ref()?(address)
    }

    pub(crate) fn countries_of(&self, relay: &LeanEntry) -> Known<Country> {
        known(relay, |it| self.country(it))
    }

    pub(crate) fn systems_of(&self, relay: &LeanEntry) -> Known<u32> {
        known(relay, |it| self.system(it))
    }
}

fn known<T>(relay: &LeanEntry, look_up: impl Fn(IpAddr) -> Option<T>) -> Known<T> {
    let mut addresses = relay.addresses();
    std::array::from_fn(|_| look_up(addresses.next()?.ip()))
}

/// The number in a name such as `AS64500`.
pub(crate) fn system_named(name: &str) -> Option<u32> {
    let (prefix, number) = name.split_at_checked(2)?;
    number
        .parse()
        .ok()
        .filter(|_| prefix.eq_ignore_ascii_case("as"))
}

impl FromStr for Country {
    type Err = FieldError;

    fn from_str(text: &str) -> Result<Self, FieldError> {
        let letters = <[u8; 2]>::try_from(text.as_bytes()).ok();
        let letters = letters.filter(|it| it.iter().all(u8::is_ascii_alphabetic));
        let letters =
            letters.ok_or_else(|| FieldError::new("a country's two letters, such as de", text))?;
        Ok(Self(letters.map(|it| it.to_ascii_lowercase())))
    }
}

impl fmt::Display for Country {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.0.escape_ascii())
    }
}

impl fmt::Debug for Geography {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Geography").finish_non_exhaustive()
    }
}
