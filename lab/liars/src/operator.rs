//! What liars can do with their identity keys.

use lanternway_format::{KeyCertificate, PublicKey, SecretKey, Signer, testing};

use crate::cabal::Cabal;

/// How many of its replaced signing keys a liar goes on using.
const OLD_KEYS: usize = 4;

impl Cabal {
    /// A liar's identity key.
    pub fn identity_key(&self, identity: &PublicKey) -> Option<&SecretKey> {
        (self.identities.iter()).find(|key| key.public() == *identity)
    }

    /// Rotates this liar's signing key, or revokes all its earlier ones.
    pub fn renew_key(&mut self, revokes: bool) {
        let own = self.signer.certificate;
        let serial = own
            .serial
            .max(self.trust.revoked_below(&self.signer.identity))
            + 1;
        if let Some(identity) = self.identity_key(&self.signer.identity) {
            let revokes_below = if revokes { serial } else { own.revokes_below };
            let signer = testing::signer(identity, serial, revokes_below);
            self.new_keys.push(signer.clone());
            self.take_up(signer);
        }
    }

    /// Signs with this key from now on, and keeps the last.
    pub fn take_up(&mut self, signer: Signer) {
        if signer.certificate.serial > self.signer.certificate.serial {
            self.old_keys
                .insert(0, std::mem::replace(&mut self.signer, signer));
            self.old_keys.truncate(OLD_KEYS);
        }
    }

    /// Replaces each liar's key that the newest document revokes.
    pub fn replace_revoked_keys(&mut self) {
        if self.signer.certificate.serial < self.trust.revoked_below(&self.signer.identity) {
            self.renew_key(false);
        }
        for index in 0..self.accomplices.len() {
            let Signer {
                identity,
                certificate,
                ..
            } = self.accomplices[index];
            let serial = self.trust.revoked_below(&identity);
            if let Some(key) = self
                .identity_key(&identity)
                .filter(|_| certificate.serial < serial)
            {
                self.accomplices[index] = testing::signer(key, serial, 0);
            }
        }
    }

    /// This liar's key, certified for the first second of the open round's period and no more.
    pub fn briefest_key(&self) -> Option<Signer> {
        let start = self.schedule().valid_after(self.period);
        let KeyCertificate { key, serial, .. } = self.signer.certificate;
        let span = start..start + std::time::Duration::from_secs(1);
        let identity = self.identity_key(&self.signer.identity)?;
        Some(Signer {
            certificate: KeyCertificate::issue(identity, key, serial, 0, span),
            ..self.signer.clone()
        })
    }
}
