//! What an archive has beside its chain. A running one's word only says where to look.

use std::{collections::BTreeMap, path::Path};

use anyhow::{Context, bail, ensure};
use lanternway_archive::{PERIOD_PREFIX, SUMMARY_PATH};
use lanternway_files::config::{self, FileError};
use lanternway_format::{Digest, DocumentId, Period};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    DOCUMENT, MAX_REPORT_BYTES, Options, START, Source, get, newest_in, saved_start, write_start,
};

/// `AUDIT.archived` has the [`Pointers`] of a saved audit.
const POINTERS: &str = "archived";

/// What an archive has told an audit. A saved one needs it to find the same lists behind holes and beside the chain.
#[derive(Default, Serialize, Deserialize)]
pub struct Pointers {
    off_chain: Vec<Period>,
    accounts: BTreeMap<u64, Account>,
    /// How far back it came.
    oldest: Option<Period>,
}

impl Pointers {
    pub fn read(folder: &Path, audit: &str) -> anyhow::Result<Self> {
        let file = folder.join(audit).with_extension(POINTERS);
        if !file.exists() {
            return Ok(Self::default());
        }
        let text = config::read_bytes(&file, MAX_REPORT_BYTES as u64)?;
        serde_json::from_slice(&text).with_context(|| file.display().to_string())
    }

    pub fn write(&self, folder: &Path, audit: &str) -> Result<(), FileError> {
        let text = serde_json::to_vec(self).expect("numbers can be keys");
        config::write_atomically(&folder.join(audit).with_extension(POINTERS), &text)
    }
}

#[derive(Default, Deserialize)]
struct Summary {
    off_chain: Vec<Period>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Account {
    lists: Vec<Listed>,
    earlier: Option<Period>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Listed {
    digest: Digest,
}

impl Options {
    /// Marks the `--save` folder, and refuses a `--saved` one that has the mark and no verdict. The lists of an
    /// `audit` that was cut short would pass for those of a whole one.
    pub fn begin(&self, audit: &str) -> anyhow::Result<()> {
        let has_begun = |folder: &Path| folder.join(audit).with_extension(POINTERS).exists();
        let saved = self.saved.as_deref();
        ensure!(
            !saved.is_some_and(has_begun) || saved_start(saved, audit)?.is_some(),
            "the audit that was saved in this folder didn't finish, so it can't be repeated"
        );
        if let Some(folder) = self.save.as_deref().filter(|it| !has_begun(it)) {
            lanternway_files::create_dir(folder).map_err(|error| FileError::new(folder, error))?;
            // What release 0.5 has saved there stays a whole audit. It noted no starts, so with one the lists are another audit's.
            let mut files = std::fs::read_dir(folder)
                .map_err(|error| FileError::new(folder, error))?
                .flatten();
            let has_start = files.any(|it| it.path().extension().is_some_and(|it| it == START));
            if !has_start && let Ok(newest) = newest_in(folder, DOCUMENT) {
                write_start(folder, audit, newest)?;
            }
            Pointers::default().write(folder, audit)?;
        }
        Ok(())
    }
}

impl Source<'_> {
    /// The periods of an archive's twins and passed-over lists.
    pub async fn off_chain(&self) -> anyhow::Result<Vec<Period>> {
        let periods = match self.archive.as_ref().map(|it| it.catalog()) {
            Some(catalog) => catalog.beside_chain().map(|it| it.period).collect(),
            None if self.saved.is_some() => self.pointers.borrow().off_chain.clone(),
            None => self.ask_archive::<Summary>(SUMMARY_PATH).await?.off_chain,
        };
        self.pointers.borrow_mut().off_chain.clone_from(&periods);
        Ok(periods)
    }

    /// The latest period before this one of which an archive has a list.
    pub async fn earlier(&self, period: Period) -> anyhow::Result<Option<Period>> {
        Ok(self
            .account(period)
            .await?
            .earlier
            .filter(|it| *it < period))
    }

    /// The digest of another list of this one's period, if an archive says that it has one.
    pub async fn claimed_twin(&self, of: DocumentId) -> anyhow::Result<Option<Digest>> {
        let lists = self.account(of.period).await?.lists.into_iter();
        Ok(lists.map(|it| it.digest).find(|it| *it != of.digest))
    }

    /// The latest period of which an archive's folder shows that it has lost a file.
    pub fn latest_loss(&self) -> Result<Option<Period>, FileError> {
        (self.archive.as_ref()).map_or(Ok(None), |it| Ok(it.losses()?.pop_last()))
    }

    /// A file that can't be read now may be there, so its lack is no finding.
    pub fn ensure_readable(&self) -> anyhow::Result<()> {
        match self.archive.as_ref().and_then(|it| it.unreadable()) {
            Some(path) => bail!("{} can't be read", path.display()),
            None => Ok(()),
        }
    }

    /// Notes how far back the audit has come, and returns how far the saved one came.
    pub fn replace_oldest(&self, oldest: Period) -> Option<Period> {
        self.pointers.borrow_mut().oldest.replace(oldest)
    }

    async fn account(&self, period: Period) -> anyhow::Result<Account> {
        let account = match self.archive.as_ref().map(|it| it.catalog()) {
            Some(catalog) => {
                let lists = catalog.of_period(period).into_iter();
                Account {
                    lists: lists.map(|it| Listed { digest: it.digest }).collect(),
                    earlier: catalog.earlier(period),
                }
            }
            None if self.saved.is_some() => {
                (self.pointers.borrow().accounts.get(&period.0).cloned()).unwrap_or_default()
            }
            None => {
                self.ask_archive(&format!("{PERIOD_PREFIX}{period}"))
                    .await?
            }
        };
        (self.pointers.borrow_mut().accounts).insert(period.0, account.clone());
        Ok(account)
    }

    /// The default, unless the named server is an archive.
    async fn ask_archive<T: Default + DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        let Some(server) = self.named else {
            return Ok(T::default());
        };
        let asked = async {
            match get(server, path, MAX_REPORT_BYTES).await? {
                Some(reply) => anyhow::Ok(serde_json::from_slice(&reply)?),
                None => Ok(T::default()),
            }
        };
        asked
            .await
            .map_err(|error| error.context(format!("{server}{path}")))
    }
}
