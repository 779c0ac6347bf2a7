//! The key that signs a relay's descriptors and probe answers.

use std::sync::Arc;

use lanternway_format::{PublicKey, SecretKey, Signature, Statement};

/// An Ed25519 key, in whatever form its owner holds it.
pub trait Identity: Send + Sync + 'static {
    /// The public half.
    fn public(&self) -> PublicKey;

    /// Signs [`Statement::to_bytes`].
    fn sign(&self, statement: &Statement) -> Signature;
}

impl Identity for SecretKey {
    fn public(&self) -> PublicKey {
        self.public()
    }

    fn sign(&self, statement: &Statement) -> Signature {
        self.sign(statement)
    }
}

impl<K: Identity + ?Sized> Identity for Arc<K> {
    fn public(&self) -> PublicKey {
        K::public(self)
    }

    fn sign(&self, statement: &Statement) -> Signature {
        K::sign(self, statement)
    }
}
