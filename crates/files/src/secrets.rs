//! Files that hold secrets.

use std::{
    fs::{self, File},
    io::{self, Write as _},
    path::Path,
};

use lanternway_format::{Digest, SecretKey};
use serde::{Deserialize, Serialize};

use crate::{
    checked,
    config::{FileError, MAX_TOML_BYTES, folder_of, give_to_owner, read_bytes, text_of},
    draft::{self, Draft},
};

/// Durably creates a file that only its owner can read. Never replaces one.
///
/// It gets its folder's owner, so that a service can read what root makes for it.
pub fn create_secret(path: &Path, content: &[u8]) -> Result<(), FileError> {
    create(path, content, Owner::Folders)
}

enum Owner {
    Folders,
    Caller,
}

fn create(path: &Path, content: &[u8], owner: Owner) -> Result<(), FileError> {
    let create = || -> io::Result<()> {
        prepare(path, content, owner)?.persist_noclobber(path)?;
        File::open(folder_of(path))?.sync_all()
    };
    create().map_err(|error| match error.kind() {
        io::ErrorKind::AlreadyExists => {
            FileError::new(path, "exists, and a secret is never overwritten")
        }
        _ => FileError::new(path, error),
    })
}

/// Durably puts this key in place of a service's, of which the caller has kept a copy.
pub(crate) fn replace_key(path: &Path, key: &SecretKey) -> Result<(), FileError> {
    let replace = || -> io::Result<()> {
        prepare(path, key_text(key).as_bytes(), Owner::Folders)?.persist(path)?;
        File::open(folder_of(path))?.sync_all()
    };
    replace().map_err(|error| FileError::new(path, error))
}

fn prepare(path: &Path, content: &[u8], owner: Owner) -> io::Result<tempfile::NamedTempFile> {
    let mut file = beside(path)?;
    if let Owner::Folders = owner {
        give_to_owner(file.as_file(), &fs::metadata(folder_of(path))?)?;
    }
    file.write_all(content)?;
    file.as_file().sync_all()?;
    Ok(file)
}

/// A private file with the name of a draft for `path`, so that what a kill leaves is cleared away.
fn beside(path: &Path) -> io::Result<tempfile::NamedTempFile> {
    tempfile::Builder::new()
        .prefix(draft::new_path(path).file_name().unwrap_or_default())
        .rand_bytes(0)
        .tempfile_in(folder_of(path))
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    format: u32,
    secret: String,
    /// Any 32 bytes are a key, so without this a flipped bit would quietly make another.
    checksum: Option<String>,
}

fn checksum(key: &SecretKey) -> String {
    hex::encode(&Digest::of(&key.expose_seed()).0[..4])
}

/// As [`create_secret`], for one that stays the caller's wherever it is put, such as an identity key.
pub fn create_own_secret(path: &Path, content: &[u8]) -> Result<(), FileError> {
    create(path, content, Owner::Caller)
}

/// Creates such a file with this key.
pub fn create_key(path: &Path, key: &SecretKey) -> Result<(), FileError> {
    create_own_secret(path, key_text(key).as_bytes())
}

fn key_text(key: &SecretKey) -> String {
    let file = KeyFile {
        format: 1,
        secret: hex::encode(key.expose_seed()),
        checksum: Some(checksum(key)),
    };
    toml::to_string(&file).expect("three plain fields")
}

/// Reads what [`create_key`] wrote. No error quotes the file.
pub fn read_key(path: &Path) -> Result<SecretKey, FileError> {
    key_of(path, read_bytes(path, MAX_TOML_BYTES)?)
}

/// The key in these bytes, which were read from `path`.
pub fn key_of(path: &Path, bytes: Vec<u8>) -> Result<SecretKey, FileError> {
    let file = toml::from_str::<KeyFile>(&text_of(path, bytes)?).ok();
    let file = file.filter(|file| file.format == 1);
    let seed = |file: &KeyFile| hex::decode(&file.secret).ok()?.try_into().ok();
    let key = file.as_ref().and_then(seed).map(SecretKey::from_seed);
    let key = key.ok_or_else(|| FileError::new(path, "not a secret key file of format 1"))?;
    match file.and_then(|file| file.checksum) {
        Some(stated) if stated != checksum(&key) => Err(FileError::new(
            path,
            "it is damaged: its checksum is not its secret's",
        )),
        _ => Ok(key),
    }
}

/// Sets aside a key file that can be read and holds no key, and returns what was wrong with it.
/// For keys that are better replaced than waited for.
pub fn set_aside_damaged_key(path: &Path) -> Result<Option<FileError>, FileError> {
    // One read decides, since a failed read is no sign of damage.
    match read_bytes(path, MAX_TOML_BYTES).map(|bytes| key_of(path, bytes)) {
        Ok(Err(damage)) => checked::set_aside(path).map(|_| Some(damage)),
        _ => Ok(None),
    }
}

/// Reads the key at `path`, first making one if there is none.
pub fn read_or_create_key(path: &Path) -> Result<SecretKey, FileError> {
    if !path.exists() {
        let created = create_secret(path, key_text(&SecretKey::generate()).as_bytes());
        // The agents of a family share one file, and another may have made it meanwhile.
        created.or_else(|error| path.exists().then_some(()).ok_or(error))?;
    }
    // A kill may have left one, outside any folder that is cleared. Now that the key exists, none is of use.
    Draft::cancel_others(path, &[]);
    read_key(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Only root can set this up, and only root could break it.
    #[test]
    fn a_services_key_gets_its_folders_owner_and_an_offline_key_does_not() {
        use std::os::unix::fs::{MetadataExt as _, chown};
        let folder = tempfile::tempdir().unwrap();
        let owner = |path: &Path| fs::metadata(path).unwrap().uid();
        let caller = owner(folder.path());
        let _ = chown(&folder, Some(4002), None);
        let [service, offline] = ["service", "offline"].map(|name| folder.path().join(name));
        create_key(&offline, &read_or_create_key(&service).unwrap()).unwrap();
        assert_eq!(owner(&service), owner(folder.path()));
        assert_eq!(owner(&offline), caller);
    }

    #[test]
    fn all_that_make_a_missing_key_at_once_get_the_same() {
        let (folder, start) = (tempfile::tempdir().unwrap(), std::sync::Barrier::new(8));
        let make = || {
            let each = (0..20).map(|file| {
                start.wait();
                let key = read_or_create_key(&folder.path().join(file.to_string()));
                key.map(|key| key.public()).ok()
            });
            Vec::from_iter(each)
        };
        let keys = std::thread::scope(|scope| {
            [(); 8]
                .map(|()| scope.spawn(make))
                .map(|it| it.join().unwrap())
        });
        assert!(keys.iter().all(|it| *it == keys[0] && !it.contains(&None)));
    }

    #[test]
    fn a_key_is_made_under_a_name_that_is_cleared_away_after_a_kill() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("family.key");
        beside(&path).unwrap().keep().unwrap();
        read_or_create_key(&path).unwrap();
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }

    #[test]
    fn a_key_whose_first_read_fails_is_not_set_aside() {
        let folder = tempfile::tempdir().unwrap();
        let (path, sound) = (folder.path().join("key"), folder.path().join("sound"));
        read_or_create_key(&sound).unwrap();
        let made = std::process::Command::new("mkfifo").arg(&path).status();
        assert!(made.unwrap().success());
        // The first reader gets a pipe that gives too much, and any later one the key.
        std::thread::scope(|scope| {
            scope.spawn(|| {
                let mut pipe = File::create(&path).unwrap();
                fs::rename(&sound, &path).unwrap();
                let _ = pipe.write_all(&vec![0; 2 * MAX_TOML_BYTES as usize]);
            });
            assert!(set_aside_damaged_key(&path).unwrap().is_none());
        });
        assert!(read_key(&path).is_ok());
    }

    #[test]
    fn no_flipped_bit_makes_another_key() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("key");
        let key = read_or_create_key(&path).unwrap().public();
        let whole = std::fs::read(&path).unwrap();
        for bit in 0..whole.len() * 8 {
            let mut flipped = whole.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            std::fs::write(&path, flipped).unwrap();
            let read = read_key(&path).ok().map(|read| read.public());
            assert!(read.is_none_or(|read| read == key), "bit {bit}");
            assert_eq!(
                set_aside_damaged_key(&path).unwrap().is_some(),
                read.is_none()
            );
            assert_eq!(path.exists(), read.is_some());
        }
    }
}
