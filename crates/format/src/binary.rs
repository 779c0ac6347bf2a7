//! The binary form of descriptors, receipts, peer messages and stored records: postcard.

use serde::{Serialize, de::DeserializeOwned};

/// The version byte that [`seal`] puts first.
pub const VERSION: u8 = 1;

/// Why bytes are not the value expected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BinaryError {
    /// There is not even a version byte.
    #[error("it is empty")]
    Empty,
    /// Another format, or a newer release's.
    #[error("it has format version {0}, and this release reads version {VERSION}")]
    Version(u8),
    /// Cut short, or a field holds what it may not.
    #[error("it is cut short or has a malformed field ({0})")]
    Malformed(postcard::Error),
    /// It decodes, but to something that can't be.
    #[error("its content contradicts itself")]
    Content,
    /// Bytes follow the value.
    #[error("{0} bytes follow its end")]
    Trailing(usize),
}

/// A version byte, then the value.
pub fn seal(value: &impl Serialize) -> Vec<u8> {
    // Records and messages are kept, so none should have room to spare, or be copied as it grows.
    let value = (VERSION, value);
    let length = postcard::serialize_with_flavor(&value, postcard::ser_flavors::Size::default());
    let sealed = length.and_then(|it| postcard::to_extend(&value, Vec::with_capacity(it)));
    sealed.expect("our types have known lengths")
}

/// Reads what [`seal`] wrote.
pub fn open<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, BinaryError> {
    match bytes {
        [] => Err(BinaryError::Empty),
        [VERSION, rest @ ..] => decode(rest),
        [version, ..] => Err(BinaryError::Version(*version)),
    }
}

/// Reads the first part of what [`seal`] wrote, and leaves the rest unread.
pub fn peek<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let ((_version, first), _rest) = postcard::take_from_bytes::<(u8, T)>(bytes).ok()?;
    Some(first)
}

/// The value alone.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("our types have known lengths")
}

/// Reads what [`encode`] wrote, and nothing after it.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, BinaryError> {
    match take(bytes)? {
        (value, []) => Ok(value),
        (_, rest) => Err(BinaryError::Trailing(rest.len())),
    }
}

/// Reads what [`encode`] wrote, and returns what follows it too.
pub fn take<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), BinaryError> {
    postcard::take_from_bytes(bytes).map_err(BinaryError::Malformed)
}
