//! Reads the keys that a server opens questions with.

use lanternway_files::config::FileError;
use lanternway_files::keyring::Keyring;
use lanternway_format::SecretKey;
use lanternway_net::seal::SealingKey;

/// The folder's sealing key, which is made if there is none. It also opens what was sealed to the
/// folder's retired keys, since shipped network files go on naming those.
pub fn read_sealing_key(keyring: &Keyring) -> Result<SealingKey, FileError> {
    with_retired(keyring.sealing_secret()?, keyring)
}

/// A key that is stored nowhere, for when the folder's can't be read. It too opens what was sealed to the retired keys.
pub fn temporary_sealing_key(keyring: &Keyring) -> Result<SealingKey, FileError> {
    with_retired(SecretKey::generate().expose_seed(), keyring)
}

fn with_retired(secret: [u8; 32], keyring: &Keyring) -> Result<SealingKey, FileError> {
    let key = SealingKey::from_secret(secret);
    let retired = keyring
        .retired_sealing_secrets()?
        .into_iter()
        .filter_map(|secret| {
            let warn = |error: &FileError| {
                tracing::warn!("clients that know only this key are turned away: {error}")
            };
            secret.inspect_err(warn).ok()
        });
    Ok(key.with_retired(retired))
}
