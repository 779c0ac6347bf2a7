//! Writes an entry's line. Every client does this for every entry each period, to hash the text,
//! so it appends fields directly: `format!` would take several times as long as the hash.

use std::{
    io::Write as _,
    net::{SocketAddrV4, SocketAddrV6},
    sync::LazyLock,
};

use base64_simd::STANDARD_NO_PAD as BASE64;

use crate::{Entry, Flags, Profile, PublicKey};

/// The spelling of each set of flags, by its bits.
static FLAGS: LazyLock<[String; 256]> =
    LazyLock::new(|| std::array::from_fn(|bits| Flags::from_bits_truncate(bits as u8).to_string()));

pub(super) fn write(entry: &Entry, out: &mut Vec<u8>) {
    let Profile {
        role,
        identity,
        revision,
        nickname,
        onion_key,
        ipv4,
        ipv6,
        version,
        policy,
        family,
        ..
    } = &entry.profile;
    out.extend_from_slice(role.keyword().as_bytes());
    let mut line = Line(out);
    line.text(nickname.as_bytes());
    line.key(identity);
    line.key(onion_key);
    line.optional(*ipv4, Line::ipv4);
    line.optional(*ipv6, Line::ipv6);
    line.text(FLAGS[usize::from(entry.flags.bits())].as_bytes());
    line.number(b' ', entry.weight);
    line.text(version.as_str().as_bytes());
    line.text(policy.as_str().as_bytes());
    line.optional(family.as_ref(), Line::key);
    line.number(b' ', *revision);
    line.optional(entry.idle_since, |line, height| line.number(b' ', height));
    if let Some(additions) = entry.additions() {
        line.text(hex::encode(additions).as_bytes());
    }
    out.push(b'\n');
}

/// Each method appends a separator and a field.
struct Line<'a>(&'a mut Vec<u8>);

impl Line<'_> {
    #[inline]
    fn optional<T>(&mut self, field: Option<T>, write: impl FnOnce(&mut Self, T)) {
        match field {
            Some(field) => write(self, field),
            None => self.0.extend_from_slice(b" -"),
        }
    }

    #[inline]
    fn text(&mut self, text: &[u8]) {
        self.0.push(b' ');
        self.0.extend_from_slice(text);
    }

    #[inline]
    fn key(&mut self, key: &PublicKey) {
        self.0.push(b' ');
        BASE64.encode_append(key.0, self.0);
    }

    #[inline]
    fn number(&mut self, separator: u8, number: impl itoa::Integer) {
        self.0.push(separator);
        self.0
            .extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
    }

    #[inline]
    fn ipv4(&mut self, address: SocketAddrV4) {
        for (separator, octet) in b" ...".iter().zip(address.ip().octets()) {
            self.number(*separator, octet);
        }
        self.number(b':', address.port());
    }

    /// A scope means nothing on another machine, so it has no spelling.
    #[inline]
    fn ipv6(&mut self, address: SocketAddrV6) {
        write!(self.0, " [{}]", address.ip()).expect("writing to memory");
        self.number(b':', address.port());
    }
}
