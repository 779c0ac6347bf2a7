//! The sizes past which a reader refuses a document or a descriptor.
//!
//! Every reader takes its limit from here: parser, decoder, archive, peer link and client. So
//! admission, which stops well short of them, keeps authorities from signing what nobody can read.
//! The merge stays within them too, and [a last check](crate::UnverifiedDocument::check_limits) comes before any prepare.

use crate::{Committee, Flags, Profile};

/// The most relays and caches in a document.
pub const MAX_ENTRIES: usize = 250_000;

/// The most lines before a document's entries.
pub const MAX_OTHER_LINES: usize = 4096;

/// The most network parameters that the merge puts in a document, each on a line.
pub const MAX_PARAMS: usize = 512;

/// Room for a document's signature lines.
pub const MAX_SIGNATURES_BYTES: usize = Committee::MAX_MEMBERS * 512;

/// The longest line that this release doesn't know, and the most that it doesn't know of an entry.
pub const MAX_LINE_BYTES: usize = 4096;

/// The most retired keys that an annex remembers.
pub const MAX_RETIRED: usize = 100_000;

/// The longest text of a document.
pub const MAX_DOCUMENT_BYTES: usize = 48 << 20;

/// The longest text of an annex. [`MAX_RETIRED`] keys take a tenth of it.
pub const MAX_ANNEX_BYTES: usize = 48 << 20;

/// The largest delta or snapshot, with its annex. An encoding is shorter than its texts.
pub const MAX_DELTA_BYTES: usize = MAX_DOCUMENT_BYTES + MAX_ANNEX_BYTES;

/// The largest signed descriptor.
pub const MAX_DESCRIPTOR_BYTES: usize = 2048;

/// A limit of readers that a body passes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it has {count} {what}, and readers refuse more than {limit}")]
pub struct PastLimit {
    /// What is counted.
    pub what: &'static str,
    /// How many the body has.
    pub count: usize,
    /// How many readers take.
    pub limit: usize,
}

/// The most bytes that an entry with this profile can take in a document's text, and in its
/// annex's, whatever is voted of it.
pub fn entry_bytes(profile: &Profile) -> (usize, usize) {
    // Each field counts with the space before it, and an absent one is a dash.
    let optional = |present: bool, bytes: usize| 1 + if present { bytes } else { 1 };
    let base64 = |bytes: usize| (bytes * 4).div_ceil(3);
    let (id, key, port, number, height) = (1 + base64(16), 1 + base64(32), 6, 11, 21);
    let ipv6 = optional(profile.ipv6.is_some(), 41 + port);
    let flags: usize = Flags::NAMES.iter().map(|name| 1 + name.len()).sum();
    let document = "relay\n".len()
        + id
        + key
        + optional(profile.ipv4.is_some(), 15 + port)
        + ipv6
        + flags
        + number
        + (1 + profile.version.as_str().len())
        + (1 + profile.policy.as_str().len())
        + optional(profile.family.is_some(), base64(16))
        + profile.extras.text_bytes();
    let contact = profile
        .contact
        .as_ref()
        .map_or(1, |contact| base64(contact.as_str().len()));
    let annex = "entry retired confirmed\n".len()
        + key
        + (1 + profile.nickname.as_bytes().len())
        + optional(profile.family.is_some(), base64(32))
        + ipv6
        + port
        + 3 * number
        + 3 * height
        + (1 + contact);
    (document, annex)
}
