//! What relay software may announce beyond the fixed fields: capabilities, and a second key.
//!
//! The directory gives neither any meaning. Both are listed from merge version 5 on, in a document's room to grow, so
//! release 0.4 carries them. Capabilities are a word of the entry's line, and so are in the map. The key is a line
//! after it, and so is in the key proof.

use std::{collections::BTreeSet, fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Extension, FieldError, PublicKey};

const CAPABILITIES_START: &str = " can=";
const KEY_START: &str = "\nsecond-key ";

/// A set of names, spelled in order with commas between, such as `flow.2,udp`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Capabilities(String);

impl Capabilities {
    /// The longest spelling.
    pub const MAX_BYTES: usize = 128;

    /// The names, in order.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.0.split_terminator(',')
    }
}

impl FromStr for Capabilities {
    type Err = FieldError;

    /// Takes the names in any order, and with spaces around them.
    fn from_str(text: &str) -> Result<Self, FieldError> {
        let names = BTreeSet::from_iter(text.trim().split_terminator(',').map(str::trim));
        let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'.' | b'-');
        let are_names = (names.iter()).all(|it| !it.is_empty() && it.bytes().all(is_allowed));
        let spelled = Vec::from_iter(names).join(",");
        if are_names && spelled.len() <= Self::MAX_BYTES {
            return Ok(Self(spelled));
        }
        let expected = "capabilities: names of small letters, digits, dots and dashes, with commas between, in at most 128 bytes";
        Err(FieldError::new(expected, text))
    }
}

impl TryFrom<String> for Capabilities {
    type Error = FieldError;

    fn try_from(text: String) -> Result<Self, FieldError> {
        text.parse()
    }
}

impl fmt::Display for Capabilities {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// A relay's capabilities and second key. They are held as the text that they add to its entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Extras(Extension);

impl Extras {
    /// The first merge version that lists them.
    pub const MERGE_VERSION: u32 = 5;

    /// The key is any 32 bytes.
    pub fn new(capabilities: &Capabilities, second_key: Option<PublicKey>) -> Self {
        let word =
            (!capabilities.0.is_empty()).then(|| format!("{CAPABILITIES_START}{capabilities}"));
        let line = second_key.map(|key| format!("{KEY_START}{key}"));
        Self(joined(&[
            &word.unwrap_or_default(),
            &line.unwrap_or_default(),
        ]))
    }

    /// What the relay says that it can do.
    pub fn capabilities(&self) -> Capabilities {
        Capabilities(listed_names(&self.0).into())
    }

    /// Its second key.
    pub fn second_key(&self) -> Option<PublicKey> {
        listed_key(self.0.words_and_lines().1)
    }

    /// Whether there is neither.
    pub fn is_empty(&self) -> bool {
        self.text_bytes() == 0
    }

    /// What they add to a document's text.
    pub fn text_bytes(&self) -> usize {
        self.0.as_str().len()
    }

    /// Parts a line's extension into these and the rest. Only their one spelling is taken for them, so that
    /// [`beside`](Self::beside) gives back the signed text.
    pub(crate) fn split(whole: &Extension) -> (Self, Extension) {
        let (flags, (words, lines)) = (whole.parts().0, whole.words_and_lines());
        if words.is_empty() && lines.is_empty() {
            return (Self::default(), whole.clone());
        }
        let names = listed_names(whole);
        let capabilities = names.parse().ok().filter(|it: &Capabilities| it.0 == names);
        let own = Self::new(&capabilities.unwrap_or_default(), listed_key(lines));
        if own.0 == *whole {
            return (Self(whole.clone()), Extension::default());
        }
        let (word, line) = own.0.words_and_lines();
        let rest = joined(&[flags, &words[word.len()..], &lines[line.len()..]]);
        (own, rest)
    }

    /// The extension of a line that has these and `rest`.
    pub(crate) fn beside(&self, rest: &Extension) -> Extension {
        if self.is_empty() {
            return rest.clone();
        }
        if rest.as_str().is_empty() {
            return self.0.clone();
        }
        let ((word, line), (words, lines)) = (self.0.words_and_lines(), rest.words_and_lines());
        joined(&[rest.parts().0, word, words, line, lines])
    }
}

pub(crate) fn listed_names(extension: &Extension) -> &str {
    let names = (extension.words_and_lines().0).strip_prefix(CAPABILITIES_START);
    names
        .and_then(|it| it.split(' ').next())
        .unwrap_or_default()
}

pub(crate) fn listed_key(lines: &str) -> Option<PublicKey> {
    let text = lines.strip_prefix(KEY_START)?.split('\n').next()?;
    (text.parse().ok()).filter(|key: &PublicKey| key.to_string() == text)
}

fn joined(pieces: &[&str]) -> Extension {
    (pieces.concat().parse()).expect("whole words and lines, within an entry's room")
}
