//! The free-form fields of a document. Only a contact can hold a space or markup.

use std::{
    fmt,
    iter::Peekable,
    ops::RangeInclusive,
    str::{FromStr, Split},
};

use arcstr::ArcStr;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error as _};

/// A field's text is not what the field holds.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected {expected}, found {found:?}")]
pub struct FieldError {
    expected: &'static str,
    found: String,
}

impl FieldError {
    /// Keeps only the start of `found`, which may be long.
    pub fn new(expected: &'static str, found: &str) -> Self {
        let found = found.chars().take(100).collect();
        Self { expected, found }
    }
}

/// 1 to 19 ASCII letters and digits. Not unique: only a key identifies a relay.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Nickname {
    bytes: [u8; Self::MAX_BYTES],
    length: u8,
}

impl Nickname {
    /// The longest nickname.
    pub const MAX_BYTES: usize = 19;

    /// The nickname with these bytes.
    pub fn from_bytes(text: &[u8]) -> Result<Self, FieldError> {
        if !(1..=Self::MAX_BYTES).contains(&text.len())
            || !text.iter().all(u8::is_ascii_alphanumeric)
        {
            let found = String::from_utf8_lossy(text);
            return Err(FieldError::new(
                "a nickname of 1 to 19 letters and digits",
                &found,
            ));
        }
        let mut bytes = [0; Self::MAX_BYTES];
        bytes[..text.len()].copy_from_slice(text);
        Ok(Self {
            bytes,
            length: text.len() as u8,
        })
    }

    /// Its bytes.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..usize::from(self.length)]
    }

    /// Its text.
    pub fn as_str(&self) -> &str {
        str::from_utf8(self.as_bytes()).expect("a nickname is ASCII")
    }
}

impl FromStr for Nickname {
    type Err = FieldError;

    fn from_str(text: &str) -> Result<Self, FieldError> {
        Self::from_bytes(text.as_bytes())
    }
}

/// A version, or the name of a network, authority or parameter: 1 to 40 ASCII letters, digits
/// and `.-_+`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Word(ArcStr);

impl Word {
    /// The longest word.
    pub const MAX_BYTES: usize = 40;

    /// Its text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Word {
    type Err = FieldError;

    fn from_str(text: &str) -> Result<Self, FieldError> {
        let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b".-_+".contains(&byte);
        if (1..=Self::MAX_BYTES).contains(&text.len()) && text.bytes().all(allowed) {
            Ok(Self(text.into()))
        } else {
            Err(FieldError::new("1 to 40 letters, digits and .-_+", text))
        }
    }
}

/// How to reach a relay's operator: up to 256 bytes of text on one line. It is the operator's own
/// text, so a page that shows it must escape it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Contact(ArcStr);

impl Contact {
    /// The longest contact.
    pub const MAX_BYTES: usize = 256;

    /// Its text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Contact {
    type Err = FieldError;

    fn from_str(text: &str) -> Result<Self, FieldError> {
        // Line separators and changes of direction would disturb the text that is printed around it.
        let disturbs = |c: char| {
            c.is_control() || matches!(c, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
        };
        if (1..=Self::MAX_BYTES).contains(&text.len()) && !text.contains(disturbs) {
            Ok(Self(text.into()))
        } else {
            Err(FieldError::new(
                "a contact of 1 to 256 bytes, with no control characters",
                text,
            ))
        }
    }
}

/// The ports that a relay connects to for clients: `accept:80,443` or `reject:25,135-139`.
/// Ranges ascend and don't overlap.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ExitPolicy(ArcStr);

impl ExitPolicy {
    /// The longest policy.
    pub const MAX_BYTES: usize = 1024;

    /// The policy of a relay that is no exit.
    pub fn reject_all() -> Self {
        Self(arcstr::literal!("reject:1-65535"))
    }

    /// Whether the relay connects to this port.
    pub fn allows(&self, port: u16) -> bool {
        let (verb, ports) = self.0.split_once(':').expect("checked when parsed");
        let mut ranges = port_ranges(ports).flatten();
        let named =
            (ranges.find(|range| port <= *range.end())).is_some_and(|it| it.contains(&port));
        port != 0 && named == (verb == "accept")
    }

    /// Whether the relay connects to any port at all.
    pub fn allows_any(&self) -> bool {
        let Some(ports) = self.0.strip_prefix("reject:") else {
            return true;
        };
        let ranges = port_ranges(ports).flatten();
        ranges.map(|range| range.len()).sum::<usize>() < u16::MAX.into()
    }

    /// Its text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for ExitPolicy {
    type Err = FieldError;

    fn from_str(text: &str) -> Result<Self, FieldError> {
        // Most relays have this one, which then takes no memory.
        if text == Self::reject_all().as_str() {
            return Ok(Self::reject_all());
        }
        let error = || {
            let expected = "a policy such as accept:80,443 or reject:1-65535, with ascending ports, in at most 1024 bytes";
            FieldError::new(expected, text)
        };
        let Some(("accept" | "reject", ports)) = text.split_once(':') else {
            return Err(error());
        };
        if text.len() > Self::MAX_BYTES {
            return Err(error());
        }
        let mut previous = 0;
        for range in port_ranges(ports) {
            let range = range.filter(|range| *range.start() > previous);
            previous = *range.ok_or_else(error)?.end();
        }
        Ok(Self(text.into()))
    }
}

/// It goes by bytes, since a client's start reads thousands of policies, and searching such short texts is slow.
fn port_ranges(text: &str) -> impl Iterator<Item = Option<RangeInclusive<u16>>> {
    let port = |digits: &[u8]| {
        let add = |sum: u16, digit: &u8| {
            let digit = char::from(*digit).to_digit(10)?;
            sum.checked_mul(10)?.checked_add(digit as u16)
        };
        digits.first().filter(|first| **first != b'0')?;
        digits.iter().try_fold(0, add)
    };
    (text.as_bytes().split(|it| *it == b',')).map(move |range| {
        let mut ends = range.splitn(2, |it| *it == b'-').map(port);
        let first = ends.next()??;
        Some(first..=ends.next().unwrap_or(Some(first))?).filter(|range| !range.is_empty())
    })
}

macro_rules! textual {
    ($($type:ident),*) => {$(
        impl fmt::Display for $type {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(self.as_str())
            }
        }

        impl fmt::Debug for $type {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.as_str().fmt(f)
            }
        }

        impl Serialize for $type {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.serialize_str(self.as_str())
            }
        }

        impl<'de> Deserialize<'de> for $type {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
            }
        }
    )*};
}

textual!(Contact, Nickname, Word, ExitPolicy);

/// Whether this is words of printable ASCII, with one space between each and the next.
pub(crate) fn is_words(text: &str) -> bool {
    let is_word = |word: &str| !word.is_empty() && word.bytes().all(|byte| byte.is_ascii_graphic());
    text.split(' ').all(is_word)
}

/// The space-separated fields of a line.
pub(crate) struct Fields<'a>(Peekable<Split<'a, char>>);

impl<'a> Fields<'a> {
    /// Reads a line, refusing fields that `read` leaves over.
    pub(crate) fn whole<T>(
        line: &'a str,
        read: impl FnOnce(&mut Self) -> Result<T, FieldError>,
    ) -> Result<T, FieldError> {
        let mut fields = Self(line.split(' ').peekable());
        let value = read(&mut fields)?;
        fields.0.next().map_or(Ok(value), |extra| {
            Err(FieldError::new("the end of the line", extra))
        })
    }

    pub(crate) fn next<T: FromStr>(&mut self, expected: &'static str) -> Result<T, FieldError> {
        let word = self.word();
        word.parse().map_err(|_| FieldError::new(expected, word))
    }

    pub(crate) fn is_done(&mut self) -> bool {
        self.0.peek().is_none()
    }

    /// Passes the next word if it is this one.
    pub(crate) fn take(&mut self, word: &str) -> bool {
        self.0.next_if_eq(&word).is_some()
    }

    /// The words that are left, each after its space.
    pub(crate) fn rest(&mut self) -> String {
        self.0.by_ref().flat_map(|word| [" ", word]).collect()
    }

    pub(crate) fn optional<T: FromStr>(
        &mut self,
        expected: &'static str,
    ) -> Result<Option<T>, FieldError> {
        if self.take("-") {
            return Ok(None);
        }
        self.next(expected).map(Some)
    }

    pub(crate) fn word(&mut self) -> &'a str {
        self.0.next().unwrap_or_default()
    }
}
