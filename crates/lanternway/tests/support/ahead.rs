//! What an offline machine leaves when its clock is wrong.

use std::path::Path;
use std::time::Duration;

use lanternway_files::{config, keyring::Keyring};
use lanternway_format::{KeyCertificate, SecretKey, Signer};
use lanternway_net::system_time;

/// Adds the key that `keys rotate` makes on a machine whose clock is a year ahead.
pub fn rotate_a_year_ahead(identity_file: &Path, keys: &Path) {
    let (identity, key) = (
        config::read_key(identity_file).unwrap(),
        SecretKey::generate(),
    );
    let year = Duration::from_secs(365 * 24 * 3600);
    let then = system_time() + year;
    let serial = then.as_secs() as u32;
    let signer = Signer {
        identity: identity.public(),
        certificate: KeyCertificate::issue(&identity, key.public(), serial, 0, then..then + year),
        key,
    };
    Keyring::new(keys).add_signer(&signer).unwrap();
}
