//! An entry's line. A client writes one for every entry of a snapshot, to hash the text, so the
//! writer appends fields directly: `format!` would take several times as long as the hash.

use std::{
    io::Write as _,
    net::{SocketAddrV4, SocketAddrV6},
    sync::LazyLock,
};

use base64_simd::STANDARD_NO_PAD as BASE64;

use crate::{Extension, FieldError, Flags, Height, LeanEntry, LeanFields, Role, field::Fields};

/// The spelling of each set of flags, by its bits.
static FLAGS: LazyLock<[String; 256]> =
    LazyLock::new(|| std::array::from_fn(|bits| Flags::from_bits_truncate(bits as u8).to_string()));

pub(super) fn write(entry: &LeanEntry, out: &mut Vec<u8>) {
    let (_, unknown) = entry.extension.parts();
    let mut line = Line::start(out, entry.role.keyword());
    line.base64(&entry.id.0);
    line.base64(&entry.onion_key.0);
    line.optional(entry.ipv4, Line::ipv4);
    line.optional(entry.ipv6, Line::ipv6);
    line.all_flags(entry.flags, &entry.extension);
    line.number(entry.weight);
    line.text(entry.version.as_str().as_bytes());
    line.text(entry.policy.as_str().as_bytes());
    line.optional(entry.family, |line, id| line.base64(&id.0));
    line.end(unknown);
}

pub(super) fn read(role: Role, fields: &mut Fields<'_>) -> Result<LeanEntry, FieldError> {
    let (id, onion_key) = (fields.next("an id")?, fields.next("an onion key")?);
    let ipv4 = fields.optional("an IPv4 address and port")?;
    let ipv6 = fields.optional("an IPv6 address and port")?;
    let list = fields.word();
    let (weight, version) = (fields.next("a weight")?, fields.next("a version")?);
    let (policy, family) = (fields.next("an exit policy")?, fields.optional("an id")?);
    let (flags, extension) = match list.parse() {
        Ok(flags) => (flags, fields.rest().parse()?),
        Err(_) => {
            let extension: Extension = (list.to_owned() + &fields.rest()).parse()?;
            (extension.known_flags().unwrap_or_default(), extension)
        }
    };
    let fields = LeanFields {
        id,
        onion_key,
        ipv4,
        ipv6,
        version,
        policy,
        family,
        extension,
    };
    Ok(LeanEntry::new(role, flags, weight, fields))
}

/// Appends a line to a text. Each method but the first and last appends a space and a field.
pub(crate) struct Line<'a>(&'a mut Vec<u8>);

impl<'a> Line<'a> {
    #[inline]
    pub(crate) fn start(out: &'a mut Vec<u8>, keyword: &str) -> Self {
        out.extend_from_slice(keyword.as_bytes());
        Self(out)
    }

    #[inline]
    pub(super) fn optional<T>(&mut self, field: Option<T>, write: impl FnOnce(&mut Self, T)) {
        match field {
            Some(field) => write(self, field),
            None => self.0.extend_from_slice(b" -"),
        }
    }

    #[inline]
    pub(crate) fn text(&mut self, text: &[u8]) {
        self.0.push(b' ');
        self.0.extend_from_slice(text);
    }

    #[inline]
    pub(super) fn flags(&mut self, flags: Flags) {
        self.text(FLAGS[usize::from(flags.bits())].as_bytes());
    }

    #[inline]
    pub(crate) fn all_flags(&mut self, flags: Flags, extension: &Extension) {
        match extension.parts() {
            ("", _) => self.flags(flags),
            (list, _) => self.text(list.as_bytes()),
        }
    }

    #[inline]
    pub(super) fn base64(&mut self, bytes: &[u8]) {
        self.0.push(b' ');
        BASE64.encode_append(bytes, self.0);
    }

    #[inline]
    pub(super) fn number(&mut self, number: impl itoa::Integer) {
        self.number_after(b' ', number);
    }

    #[inline]
    pub(super) fn height(&mut self, height: Height) {
        self.number(height.0);
    }

    #[inline]
    pub(super) fn ipv4(&mut self, address: SocketAddrV4) {
        for (separator, octet) in b" ...".iter().zip(address.ip().octets()) {
            self.number_after(*separator, octet);
        }
        self.number_after(b':', address.port());
    }

    /// A scope means nothing on another machine, so it has no spelling.
    #[inline]
    pub(super) fn ipv6(&mut self, address: SocketAddrV6) {
        let groups = address.ip().segments();
        self.0.extend_from_slice(b" [");
        if address.ip().to_ipv4_mapped().is_some() {
            write!(self.0, "{}", address.ip()).expect("writing to memory");
        } else if let Some(zeros) = longest_zeros(groups) {
            self.hex_groups(&groups[..zeros.start]);
            self.0.extend_from_slice(b"::");
            self.hex_groups(&groups[zeros.end..]);
        } else {
            self.hex_groups(&groups);
        }
        self.0.push(b']');
        self.number_after(b':', address.port());
    }

    #[inline]
    fn hex_groups(&mut self, groups: &[u16]) {
        let (mut text, mut length) = ([b':'; 40], 0);
        for group in groups {
            let digits = (group | 1).ilog2() as usize / 4 + 1;
            for (place, byte) in text[length..length + digits].iter_mut().rev().enumerate() {
                *byte = b"0123456789abcdef"[usize::from(group >> (4 * place) & 15)];
            }
            length += digits + 1;
        }
        self.0.extend_from_slice(&text[..length.saturating_sub(1)]);
    }

    #[inline]
    pub(super) fn end(self, unknown: &str) {
        self.0.extend_from_slice(unknown.as_bytes());
        self.0.push(b'\n');
    }

    #[inline]
    fn number_after(&mut self, separator: u8, number: impl itoa::Integer) {
        self.0.push(separator);
        self.0
            .extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
    }
}

/// The groups that RFC 5952 leaves out: the first of the longest runs of two or more zeros.
fn longest_zeros(groups: [u16; 8]) -> Option<std::ops::Range<usize>> {
    let (mut longest, mut start) = (0..0, 0);
    for (group, end) in groups.into_iter().zip(1..) {
        if group != 0 {
            start = end;
        } else if end - start > longest.len() {
            longest = start..end;
        }
    }
    (longest.len() > 1).then_some(longest)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_ipv6_address_is_spelled_as_the_standard_library_spells_it() {
        let choices = [0, 1, 0x10, 0xabc, 0xffff];
        let patterns = (0..5usize.pow(8))
            .map(|number| std::array::from_fn(|at| choices[number / 5usize.pow(at as u32) % 5]));
        for groups in patterns.chain((0..=u16::MAX).map(|group| [group; 8])) {
            let (address, mut text) = (SocketAddrV6::new(groups.into(), 443, 0, 0), Vec::new());
            Line(&mut text).ipv6(address);
            assert_eq!(text, format!(" {address}").as_bytes());
        }
    }
}
