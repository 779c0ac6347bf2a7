//! A passphrase, as an operator types or saves it.
//!
//! Nothing can recover a key whose passphrase isn't what its operator believes. So a new one is read exactly or
//! refused, and has one spelling on every machine.

use std::fs::File;
use std::io::{self, BufRead as _, BufReader, Write as _};
use std::path::Path;

use anyhow::{Context as _, ensure};
use icu_normalizer::{ComposingNormalizer, DecomposingNormalizer};
use lanternway_files::config;
use rustix::termios::{InputModes, LocalModes, OptionalActions, tcgetattr, tcsetattr};

/// A thief of the file can guess for years, and no cost makes up for a short passphrase.
const MIN_CHARS: usize = 12;
/// Well below the length at which a terminal cuts a line short.
const MAX_BYTES: usize = 1024;
/// A file may spell the same letters at more length.
const MAX_FILE_BYTES: u64 = 4 * MAX_BYTES as u64;

const NO_TERMINAL: &str =
    "no passphrase could be read from a terminal; --help has the option for a file";
pub const NOT_UTF_8: &str = "this terminal sent text that isn't UTF-8";

pub struct Passphrase(String);

impl Passphrase {
    /// A new one, from this file, or else typed twice.
    pub fn choose(file: Option<&Path>) -> anyhow::Result<Self> {
        let choose = || {
            let ask = || Self::ask_exactly("New passphrase: ");
            let chosen = file.map_or_else(ask, Self::read)?.composed();
            chosen.check()?;
            ensure!(
                file.is_some() || Self::ask_exactly("The same again: ")?.composed().0 == chosen.0,
                "the two passphrases differ"
            );
            Ok(chosen)
        };
        choose().context("nothing was written")
    }

    /// That of an existing key, from this file, or else typed.
    ///
    /// The prompt drops control characters, and replaces what isn't UTF-8. Release 0.6 protected keys with what was left.
    pub fn recall(file: Option<&Path>, prompt: &str) -> anyhow::Result<Self> {
        let ask = || rpassword::prompt_password(prompt).context(NO_TERMINAL);
        file.map_or_else(|| ask().map(Self), Self::read)
    }

    /// Each spelling under which a key may be protected. Release 0.6 took whichever it was given.
    pub fn spellings(&self) -> Vec<String> {
        let decomposed = DecomposingNormalizer::new_nfd().normalize(&self.0).into();
        let mut all = vec![self.0.clone()];
        for other in [self.composed().0, decomposed] {
            if !all.contains(&other) {
                all.push(other);
            }
        }
        all
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Whether some of its letters were replaced by the mark for one that can't be read.
    pub fn has_lost_letters(&self) -> bool {
        self.0.contains(char::REPLACEMENT_CHARACTER)
    }

    /// Unicode's form C, as in RFC 8265.
    fn composed(&self) -> Self {
        Self(ComposingNormalizer::new_nfc().normalize(&self.0).into())
    }

    fn check(&self) -> anyhow::Result<()> {
        ensure!(
            !self.has_lost_letters(),
            "the passphrase has U+FFFD, which stands for a letter that some program couldn't read"
        );
        ensure!(
            self.0.trim() == self.0,
            "a passphrase can't begin or end with a space, since nobody would see it"
        );
        ensure!(
            self.0.chars().count() >= MIN_CHARS && self.0.len() <= MAX_BYTES,
            "a passphrase needs at least {MIN_CHARS} characters, and at most {MAX_BYTES} bytes"
        );
        Ok(())
    }

    fn ask_exactly(prompt: &str) -> anyhow::Result<Self> {
        let typed = String::from_utf8(hidden_line(prompt).context(NO_TERMINAL)?).ok();
        let advice = || format!("{NOT_UTF_8}; set it to UTF-8, or choose a passphrase in ASCII");
        Self::of_line(&typed.with_context(advice)?)
    }

    fn read(path: &Path) -> anyhow::Result<Self> {
        let text = config::read_text(path, MAX_FILE_BYTES)?;
        Self::of_line(&text).with_context(|| path.display().to_string())
    }

    /// It must be one that can be both typed and saved.
    fn of_line(text: &str) -> anyhow::Result<Self> {
        let line = text.trim_end_matches(['\r', '\n']);
        ensure!(!line.is_empty(), "the passphrase is empty");
        ensure!(
            !line.contains(char::is_control),
            "a passphrase is one line, without tabs, arrow keys or other control characters"
        );
        Ok(Self(line.into()))
    }
}

/// The bytes of a line from the terminal, which doesn't show them.
fn hidden_line(prompt: &str) -> io::Result<Vec<u8>> {
    let mut terminal = &File::options().read(true).write(true).open("/dev/tty")?;
    let before = tcgetattr(terminal)?;
    let mut hidden = before.clone();
    hidden.local_modes -= LocalModes::ECHO;
    hidden.local_modes |= LocalModes::ECHONL | LocalModes::ICANON;
    hidden.input_modes -= InputModes::ISTRIP | InputModes::IUCLC;
    hidden.input_modes |= InputModes::IUTF8 | InputModes::ICRNL;
    tcsetattr(terminal, OptionalActions::Now, &hidden)?;
    let mut line = Vec::new();
    let read = (terminal.write_all(prompt.as_bytes()))
        .and_then(|()| BufReader::new(terminal).read_until(b'\n', &mut line));
    tcsetattr(terminal, OptionalActions::Now, &before)?;
    read.map(|_| line)
}
