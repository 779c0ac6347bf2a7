//! What a later release may add to a document. This one hashes it, carries it and ignores it.

use arcstr::ArcStr;

use crate::{FieldError, Flags, Word, field::is_words, limits::MAX_LINE_BYTES};

/// The parts of an entry's text that this release doesn't know.
///
/// Its text is the entry's whole list of flags if one of them is unknown, then all that follows the
/// last known field: further words, and further lines up to the next known one. So the last entry's also
/// holds the document's [`parts` line](crate::parts).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Extension(Option<ArcStr>);

impl Extension {
    /// Reads one whose further lines all pass `is_unknown_line`.
    pub(crate) fn read(text: &str, is_unknown_line: fn(&str) -> bool) -> Result<Self, FieldError> {
        if text.is_empty() {
            return Ok(Self(None));
        }
        let (list, rest) = split(text);
        let is_flag = |name: &str| name != "-" && name.parse::<Word>().is_ok();
        let is_unknown = |name: &str| Flags::named(name).is_none();
        let mut lines = rest.split('\n');
        let fits = text.len() <= MAX_LINE_BYTES
            && (list.is_empty() || list.split(',').all(is_flag) && list.split(',').any(is_unknown))
            && lines.next().is_some_and(|fields| {
                fields.is_empty() || fields.strip_prefix(' ').is_some_and(is_words)
            })
            && lines.all(is_unknown_line);
        if fits {
            Ok(Self(Some(text.into())))
        } else {
            Err(FieldError::new(
                "further flags and words of printable ASCII, in at most 4096 bytes",
                text,
            ))
        }
    }

    /// Its text, which is empty for an entry that has nothing unknown.
    pub fn as_str(&self) -> &str {
        self.0.as_deref().unwrap_or_default()
    }

    /// The list of flags, or nothing, and what follows the known fields.
    #[inline]
    pub fn parts(&self) -> (&str, &str) {
        self.0.as_deref().map_or(("", ""), split)
    }

    /// Its further words, each after its space, and its further lines, each after a line feed.
    #[inline]
    pub(crate) fn words_and_lines(&self) -> (&str, &str) {
        let (_, rest) = self.parts();
        rest.split_at(rest.find('\n').unwrap_or(rest.len()))
    }

    /// The known flags in its list of flags, if it has one. They must be the entry's.
    pub fn known_flags(&self) -> Option<Flags> {
        let (list, _) = self.parts();
        let known = list.split(',').filter_map(Flags::named);
        (!list.is_empty()).then(|| known.collect())
    }
}

fn split(text: &str) -> (&str, &str) {
    text.split_at(text.find([' ', '\n']).unwrap_or(text.len()))
}

/// A line before the entries whose keyword this release doesn't know.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnknownLine {
    /// How many known lines come before it.
    pub after: usize,
    /// The line, without its end.
    pub text: String,
}
