//! The key that signs a relay's descriptors and probe answers.

use std::sync::Arc;

use lanternway_format::{PublicKey, RelayCertificate, SecretKey, Signature, Statement};

/// An Ed25519 key, in whatever form its owner holds it.
pub trait Identity: Send + Sync + 'static {
    /// The public half of the identity key.
    fn public(&self) -> PublicKey;

    /// Signs [`Statement::to_bytes`].
    fn sign(&self, statement: &Statement) -> Signature;

    /// The certificate of the key that signs, if the identity key itself is offline.
    fn certificate(&self) -> Option<RelayCertificate> {
        None
    }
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

    fn certificate(&self) -> Option<RelayCertificate> {
        K::certificate(self)
    }
}
