//! The proof that a client has its address.

/// What a server sent to an address and port. A client keeps it for one download at most.
pub type Token = [u8; 8];
