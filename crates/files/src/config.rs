//! Reading files that people edit. The functions that replace a file safely have their public path here too.

use std::{
    fmt,
    io::Read as _,
    path::{Path, PathBuf},
    str::FromStr,
};

use lanternway_format::Network;
use serde::{Deserialize, Deserializer, de::DeserializeOwned};

pub use crate::draft::{write_atomically, write_atomically_with};
use crate::fs::File;
#[cfg(feature = "operator")]
pub use crate::secrets::{
    create_key, create_own_secret, create_secret, key_of, read_key, read_or_create_key,
    set_aside_damaged_key,
};

/// The largest TOML file read.
pub const MAX_TOML_BYTES: u64 = 4 << 20;

/// Something is wrong with a named file.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct FileError {
    /// The file.
    pub path: PathBuf,
    /// What is wrong, with the line and key where there is one.
    pub cause: String,
}

impl FileError {
    /// An error about this file.
    pub fn new(path: &Path, cause: impl fmt::Display) -> Self {
        Self {
            path: path.into(),
            cause: cause.to_string(),
        }
    }
}

/// Reads a TOML file. An error names the file, the line and the key.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    parse_toml(&read_text(path, MAX_TOML_BYTES)?).map_err(|cause| FileError::new(path, cause))
}

/// Parses TOML. An error names the line and the key.
pub fn parse_toml<T: DeserializeOwned>(text: &str) -> Result<T, String> {
    let line = |error: &toml::de::Error| {
        let before = &text.as_bytes()[..error.span().map_or(0, |span| span.start.min(text.len()))];
        1 + before.iter().filter(|byte| **byte == b'\n').count()
    };
    let parsed = toml::Deserializer::parse(text).map_err(|error| {
        let pasted = text.lines().nth(line(&error) - 1).and_then(pasting_fault);
        let cause = pasted.unwrap_or_else(|| error.message().into());
        format!("line {}: {cause}", line(&error))
    })?;
    serde_path_to_error::deserialize(parsed).map_err(|error| {
        let (key, cause) = (error.path(), error.inner().message());
        match key.iter().next() {
            Some(_) => format!("line {}, key `{key}`: {cause}", line(error.inner())),
            None if cause.starts_with("missing field") => cause.into(),
            None => format!("line {}: {cause}", line(error.inner())),
        }
    })
}

/// Makes each path, which the configuration `file` gives under a key, relative to that file.
/// An empty one is refused, since it would quietly mean the file's own folder.
pub fn resolve_paths<'a>(
    file: &Path,
    paths: impl IntoIterator<Item = (&'a str, Option<&'a mut PathBuf>)>,
) -> Result<(), FileError> {
    let folder = file.parent().unwrap_or(Path::new(""));
    for (key, path) in paths {
        match path {
            Some(path) if path.as_os_str().is_empty() => {
                return Err(FileError::new(file, format!("`{key}` is empty")));
            }
            Some(path) => *path = folder.join(&*path),
            None => {}
        }
    }
    Ok(())
}

/// For `#[serde(deserialize_with)]`: an address, or a list of them.
pub fn one_or_several<'de, D: Deserializer<'de>, T: FromStr<Err: fmt::Display>>(
    deserializer: D,
) -> Result<Option<Vec<T>>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected \"HOST:PORT\", or a list of them")]
    enum Texts {
        One(String),
        Several(Vec<String>),
    }
    let texts = match Texts::deserialize(deserializer)? {
        Texts::One(text) => vec![text],
        Texts::Several(texts) => texts,
    };
    let endpoints = texts.iter().map(|text| text.parse());
    endpoints
        .collect::<Result<_, _>>()
        .map(Some)
        .map_err(serde::de::Error::custom)
}

/// Refuses a key folder that would go with the data folder, which operators may delete or restore.
pub fn check_keys_apart(keys: &Path, data_dir: &Path) -> Result<(), &'static str> {
    match real_path(keys).starts_with(real_path(data_dir)) {
        true => {
            Err("`keys` must be outside `data_dir`, so that it outlives a lost or restored disk")
        }
        false => Ok(()),
    }
}

/// Where a path leads, or will once its missing folders are made.
fn real_path(path: &Path) -> PathBuf {
    let mut real = Path::new(".").canonicalize().unwrap_or_default();
    for part in path.components() {
        match part {
            std::path::Component::ParentDir => drop(real.pop()),
            std::path::Component::CurDir => {}
            _ => real.push(part),
        }
        real = real.canonicalize().unwrap_or(real);
    }
    real
}

/// What a web page or a word processor left in a line that looks right.
fn pasting_fault(line: &str) -> Option<String> {
    if line.starts_with("```") {
        return Some("remove the ``` lines, which are not part of the file".into());
    }
    let is_lookalike = |c: &char| {
        !c.is_ascii() && (c.is_whitespace() || matches!(c, '\u{200b}'..='\u{201f}' | '\u{feff}'))
    };
    let (code, _) = line.split_once('#').unwrap_or((line, ""));
    let found = u32::from(code.chars().find(is_lookalike)?);
    Some(format!(
        "it has U+{found:04X}, a typographic space, dash or quote; type it again"
    ))
}

/// Reads a UTF-8 file of at most `max_bytes`, without its byte-order mark.
pub fn read_text(path: &Path, max_bytes: u64) -> Result<String, FileError> {
    text_of(path, read_bytes(path, max_bytes)?)
}

pub(crate) fn text_of(path: &Path, bytes: Vec<u8>) -> Result<String, FileError> {
    let text = String::from_utf8(bytes).map_err(|error| {
        FileError::new(path, format!("not UTF-8 text ({error}); save it as UTF-8"))
    })?;
    Ok(text
        .strip_prefix('\u{feff}')
        .map(str::to_owned)
        .unwrap_or(text))
}

/// Reads a file of at most `max_bytes`.
pub fn read_bytes(path: &Path, max_bytes: u64) -> Result<Vec<u8>, FileError> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(max_bytes + 1).read_to_end(&mut bytes))
        .map_err(|error| FileError::new(path, error))?;
    if bytes.len() as u64 > max_bytes {
        return Err(FileError::new(
            path,
            format!("larger than the limit of {max_bytes} bytes"),
        ));
    }
    Ok(bytes)
}

/// Only root can give a file away, and anyone else keeps it.
#[cfg(unix)]
pub(crate) fn give_to_owner(file: &File, of: &std::fs::Metadata) -> std::io::Result<()> {
    use std::os::unix::fs::{MetadataExt as _, fchown};
    if file.metadata()?.uid() != of.uid() {
        let _ = fchown(file, Some(of.uid()), Some(of.gid()));
    }
    Ok(())
}

pub(crate) fn folder_of(path: &Path) -> &Path {
    let folder = path
        .parent()
        .filter(|folder| !folder.as_os_str().is_empty());
    folder.unwrap_or(Path::new("."))
}

/// Reads and checks a network file.
pub fn read_network(path: &Path) -> Result<Network, FileError> {
    Network::new(read_toml(path)?).map_err(|error| FileError::new(path, error))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn what_pasting_leaves_in_a_file_is_named() {
        for (text, cause) in [
            ("a = 1\nb\u{a0}= 2", "line 2: it has U+00A0"),
            ("a = \u{201c}x\u{201d}", "line 1: it has U+201C"),
            ("```toml\na = 1\n```", "line 1: remove the ```"),
        ] {
            let error = parse_toml::<toml::Table>(text).unwrap_err();
            assert!(error.starts_with(cause), "{error}");
        }
    }

    /// Only root can set this up, and only root could break it.
    #[test]
    #[cfg(unix)]
    fn a_file_keeps_its_owner_and_a_new_one_gets_its_folders() {
        use std::os::unix::fs::{MetadataExt as _, chown};
        let folder = tempfile::tempdir().unwrap();
        let (old, new) = (folder.path().join("old"), folder.path().join("new"));
        let owner = |path: &Path| fs::metadata(path).unwrap().uid();
        fs::write(&old, b"").unwrap();
        let _ = (
            chown(&old, Some(4001), None),
            chown(&folder, Some(4002), None),
        );
        let owners = [owner(&old), owner(folder.path())];
        for path in [&old, &new] {
            write_atomically(path, b"content").unwrap();
        }
        assert_eq!([owner(&old), owner(&new)], owners);
    }

    #[test]
    fn a_failed_write_leaves_the_old_content_and_no_draft() {
        let folder = tempfile::tempdir().unwrap();
        let (file, taken) = (folder.path().join("file"), folder.path().join("taken"));
        write_atomically(&file, b"old").unwrap();
        write_atomically(&file, b"new").unwrap();
        assert_eq!(fs::read(&file).unwrap(), b"new");
        fs::create_dir(&taken).unwrap();
        assert!(write_atomically(&taken, b"new").is_err() && taken.is_dir());
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 2);
    }
}
