//! Files of relays' ids, which operators pass round and adopt beside their own `reject` and `bad_exits`.
//!
//! They come from others, and often by a shared mount. So each is read by itself, and a bad one costs only its own ids.
//!
//! The list forgets a sanction by id when it drops the relay. So each file's last good ids have a copy in the data
//! folder, which a start goes by until it can read the file.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use lanternway_files::config::{self, FileError};
use lanternway_format::Digest;
use lanternway_judge::{Pattern, Patterns};

use super::errand::{Errand, Reader};

/// Room for the ids of a whole large list, each with a comment.
const MAX_BYTES: u64 = 8 << 20;

const EMPTIED: &str =
    "it is empty, so it lifts no sanction; if it is to name nobody, give it a line with a #";

/// The files of one setting.
#[derive(Default)]
pub struct IdFiles {
    /// By the setting's own words, which also name the copies. The rest of a path may differ at the next start.
    files: BTreeMap<PathBuf, IdFile>,
    config_file: PathBuf,
    copies: Option<PathBuf>,
}

#[derive(Default)]
struct IdFile {
    reader: Reader<Content>,
    /// The last good content. Until there is one, the lines that are good.
    ids: Vec<Pattern>,
    has_been_good: bool,
    /// A copy that has failed leaves such a file, so it lifts no sanction.
    is_blank: bool,
    fault: Option<String>,
    copier: Errand<(), bool>,
    copy_reader: Reader<Content>,
    needs_copy: bool,
}

struct Content {
    ids: Vec<Pattern>,
    first_bad_line: Option<String>,
    is_blank: bool,
}

impl IdFiles {
    pub fn new(config_file: &Path, data_dir: &Path) -> Self {
        Self {
            files: BTreeMap::new(),
            config_file: config_file.into(),
            copies: Some(data_dir.into()),
        }
    }

    /// Reads those that have changed, and returns whether the ids may have.
    pub fn poll(&mut self, paths: &[PathBuf]) -> bool {
        let dropped = self
            .files
            .extract_if(.., |it, _| !paths.contains(it))
            .count();
        let poll = |path: &&PathBuf| {
            let file = self.files.entry(path.into()).or_default();
            let name = format!("ids-{}", Digest::of(path.as_os_str().as_encoded_bytes()));
            file.poll(&locate(&self.config_file, path))
                | (self.copies.as_ref()).is_some_and(|it| file.poll_copy(it.join(name)))
        };
        paths.iter().filter(poll).count() + dropped > 0
    }

    /// The first fault that one of them has now.
    pub fn check(&self) -> Result<(), FileError> {
        self.files.iter().try_for_each(|(path, file)| {
            let path = &locate(&self.config_file, path);
            file.reader.check(path)?;
            let emptied = file.is_blank.then_some(EMPTIED);
            let fault = file.fault.as_deref().or(emptied);
            fault.map_or(Ok(()), |cause| Err(FileError::new(path, cause)))
        })
    }

    /// Whether one of them may name relays that the authority has never seen there.
    pub fn is_partly_unread(&self) -> bool {
        self.files.values().any(|file| !file.has_been_good)
    }

    pub fn add_to(&self, patterns: &mut Patterns) {
        if !self.files.is_empty() {
            let mut all = Vec::from(std::mem::take(patterns));
            all.extend(
                self.files
                    .values()
                    .flat_map(|file| file.ids.iter().cloned()),
            );
            *patterns = all.into();
        }
    }
}

impl IdFile {
    fn poll(&mut self, path: &Path) -> bool {
        match self.reader.read(path, read) {
            None => false,
            Some(Err(error)) => {
                (self.fault, self.is_blank) = (Some(error.cause), false);
                false
            }
            Some(Ok(Content { is_blank: true, .. })) => {
                (self.fault, self.is_blank) = (None, true);
                true
            }
            Some(Ok(content)) => {
                (self.fault, self.is_blank) = (content.first_bad_line, false);
                let is_taken = self.fault.is_none() || !self.has_been_good;
                // What the copy had is added to a mistyped file's good lines anew.
                self.copy_reader = Reader::default();
                self.has_been_good |= self.fault.is_none();
                self.needs_copy |= self.fault.is_none();
                if is_taken {
                    self.ids = content.ids;
                }
                is_taken
            }
        }
    }

    /// Takes the copy's ids if the file has never been good, and otherwise brings the copy up to date.
    fn poll_copy(&mut self, copy: PathBuf) -> bool {
        if !self.has_been_good {
            let kept = self.copy_reader.read(&copy, read).and_then(Result::ok);
            return kept.map(|it| self.ids.extend(it.ids)).is_some();
        }
        if self.needs_copy {
            // A write that has hung is of earlier ids.
            let is_new = !self.copier.is_running();
            let text = String::from_iter(self.ids.iter().map(|it| format!("{it}\n")));
            let write = move |_: &mut ()| config::write_atomically(&copy, text.as_bytes()).is_ok();
            self.needs_copy = !(self.copier.run(write) == Some(true) && is_new);
        }
        false
    }
}

/// Where the file is that a configuration names so.
pub fn locate(config_file: &Path, named: &Path) -> PathBuf {
    config_file.with_file_name(named)
}

/// Fails unless all of the file is good. Returns a warning if it is empty.
pub fn check(path: &Path) -> Result<Option<FileError>, FileError> {
    let content = read(path)?;
    match content.first_bad_line {
        Some(cause) => Err(FileError::new(path, cause)),
        None => Ok(content.is_blank.then(|| FileError::new(path, EMPTIED))),
    }
}

/// It has one id on each line, and comments. Another's file may name no range: one short line could name every relay.
fn read(path: &Path) -> Result<Content, FileError> {
    let text = config::read_text(path, MAX_BYTES)?;
    let (mut ids, mut first_bad_line) = (Vec::new(), None);
    // A comment would otherwise swallow all the lines that end in a bare carriage return.
    for (number, line) in (1..).zip(text.lines().flat_map(|it| it.split('\r'))) {
        let word = line.split('#').next().unwrap_or_default().trim();
        match word.parse() {
            Ok(id) => ids.push(Pattern::Id(id)),
            Err(_) if word.is_empty() => {}
            Err(cause) => _ = first_bad_line.get_or_insert(format!("line {number}: {cause}")),
        }
    }
    Ok(Content {
        ids,
        first_bad_line,
        is_blank: text.trim().is_empty(),
    })
}

#[cfg(test)]
mod tests {
    use std::fs;

    use lanternway_format::Fingerprint;

    use super::*;

    fn id(number: u8) -> Fingerprint {
        Fingerprint([number; 16])
    }

    fn named(files: &mut IdFiles, paths: &[PathBuf]) -> Vec<u8> {
        let mut patterns = Patterns::default();
        files.poll(paths);
        files.add_to(&mut patterns);
        (1..9).filter(|it| patterns.have_id(id(*it))).collect()
    }

    #[test]
    fn a_start_goes_by_the_last_good_ids_of_a_file_that_is_gone_or_mistyped() {
        let folder = tempfile::tempdir().unwrap();
        let paths = [folder.path().join("shared")];
        let config_file = folder.path().join("authority.toml");
        let after_a_start = || named(&mut IdFiles::new(&config_file, folder.path()), &paths);
        fs::write(&paths[0], format!("{}\n", id(1))).unwrap();
        assert_eq!(after_a_start(), [1]);
        fs::remove_file(&paths[0]).unwrap();
        assert_eq!(after_a_start(), [1]);
        fs::write(&paths[0], format!("{}\nmistyped\n", id(2))).unwrap();
        assert_eq!(after_a_start(), [1, 2]);
        fs::write(&paths[0], format!("{}\n", id(3))).unwrap();
        assert_eq!(after_a_start(), [3]);
        fs::remove_file(&paths[0]).unwrap();
        assert_eq!(after_a_start(), [3]);
    }

    #[test]
    fn an_emptied_file_lifts_no_sanction_and_one_with_only_a_comment_does() {
        let folder = tempfile::tempdir().unwrap();
        let paths = [folder.path().join("shared")];
        let start = || IdFiles::new(&folder.path().join("authority.toml"), folder.path());
        let mut running = start();
        let line = format!("{}\n", id(1));
        for (text, ids, is_good) in [
            ("", 0, false),
            (&line, 1, true),
            ("\n", 1, false),
            ("# None", 0, true),
            ("", 0, false),
        ] {
            config::write_atomically(&paths[0], text.as_bytes()).unwrap();
            let mut restarted = start();
            for files in [&mut running, &mut restarted] {
                assert_eq!(named(files, &paths).len(), ids, "{text:?}");
                assert_eq!(files.check().is_ok(), is_good, "{text:?}");
            }
            // The copy may be lost, or older than what the file last named.
            assert_eq!(restarted.is_partly_unread(), !is_good, "{text:?}");
        }
        assert!(!running.is_partly_unread());
    }

    #[test]
    fn the_copy_is_found_wherever_the_configuration_has_moved() {
        let [first, second, data] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        fs::write(first.path().join("shared"), format!("{}\n", id(1))).unwrap();
        for folder in [first, second] {
            let mut files = IdFiles::new(&folder.path().join("authority.toml"), data.path());
            assert_eq!(named(&mut files, &["shared".into()]), [1]);
        }
    }

    #[test]
    fn lines_may_end_in_any_way() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for end in ["\n", "\r\n", "\r"] {
            fs::write(&file, format!("# Bad{end}{} # one{end}{}", id(1), id(2))).unwrap();
            let paths = [file.path().into()];
            assert_eq!(named(&mut IdFiles::default(), &paths), [1, 2]);
        }
    }

    #[test]
    fn a_file_that_is_mistyped_gone_or_hung_keeps_its_last_ids_and_holds_up_no_other() {
        let (folder, mut files) = (tempfile::tempdir().unwrap(), IdFiles::default());
        let paths = ["bad", "sound"].map(|name| folder.path().join(name));
        let write = |at: usize, text: String| {
            config::write_atomically(&paths[at], text.as_bytes()).unwrap()
        };
        write(0, format!("{}\n", id(1)));
        files.poll(&paths);
        let expect = |files: &mut IdFiles, next, cause| {
            write(1, format!("{}\n", id(next)));
            assert_eq!(named(files, &paths), [1, next]);
            let fault = files.check().unwrap_err().to_string();
            assert!(fault.contains("bad: ") && fault.contains(cause), "{fault}");
        };
        write(0, format!("{}\nslip\n", id(8)));
        expect(&mut files, 2, "line 2");
        let mut restarted = IdFiles::default();
        assert_eq!(named(&mut restarted, &paths), [2, 8]);
        assert!(restarted.is_partly_unread() && !files.is_partly_unread());
        fs::remove_file(&paths[0]).unwrap();
        expect(&mut files, 3, "No such file");
        let hang = files.files.get_mut(&paths[0]).unwrap().reader.stall();
        expect(&mut files, 4, "has not ended");
        drop(hang);
        write(0, format!("{}\n", id(5)));
        files.poll(&paths);
        assert_eq!(named(&mut files, &paths), [4, 5]);
        files.check().unwrap();
        assert_eq!(named(&mut files, &paths[1..]), [4]);
    }
}
