//! One file of keys and values, changed in durable transactions.

use std::path::{Path, PathBuf};

use bytes::Bytes;
use lanternway_files::config::FileError;
use lanternway_files::take_over;
use lanternway_format::{Digest, PublicKey, Timestamp, binary};
use redb::{
    Database, DatabaseError, ReadableDatabase as _, ReadableTable as _, TableDefinition, TableError,
};
use serde::{Deserialize, Serialize};

use super::Change;

const RECORDS: TableDefinition<&str, &[u8]> = TableDefinition::new("records");
const LABEL: TableDefinition<(), &[u8]> = TableDefinition::new("label");

/// Records are read once, at the start, so a cache would only hold copies.
const CACHE_BYTES: usize = 1 << 20;

/// Whose file this is, and which run of the authority last opened it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub network: Digest,
    pub identity: PublicKey,
    pub boot: String,
    /// Rises at every start.
    pub run: Timestamp,
}

pub struct Table {
    path: PathBuf,
    /// `None` after a failure: the library takes no more writes until it has checked the file.
    database: Option<Database>,
}

impl Table {
    /// The table in this file, which is created at its first use.
    pub fn at(path: &Path) -> Self {
        Self {
            path: path.into(),
            database: None,
        }
    }

    pub fn label(&mut self) -> Result<Option<Label>, FileError> {
        let bytes = self.with(|database| match database.begin_read()?.open_table(LABEL) {
            Err(TableError::TableDoesNotExist(_)) => Ok(None),
            table => Ok(table?.get(())?.map(|label| label.value().to_vec())),
        })?;
        let label = bytes.map(|bytes| binary::open(&bytes)).transpose();
        label.map_err(|error| FileError::new(&self.path, error))
    }

    pub fn set_label(&mut self, label: &Label) -> Result<(), FileError> {
        self.with(|database| {
            let transaction = database.begin_write()?;
            transaction
                .open_table(LABEL)?
                .insert((), &binary::seal(label)[..])?;
            transaction.open_table(RECORDS)?;
            Ok(transaction.commit()?)
        })
    }

    /// Every record, in order of key.
    pub fn records(&mut self) -> Result<Vec<(String, Bytes)>, FileError> {
        self.with(|database| {
            let table = database.begin_read()?.open_table(RECORDS)?;
            let copy = Bytes::copy_from_slice;
            (table.iter()?)
                .map(|record| {
                    Ok(record.map(|(key, value)| (key.value().into(), copy(value.value())))?)
                })
                .collect()
        })
    }

    /// Makes all the changes durable, with one sync. After an error it may be called again.
    pub fn apply<'a>(
        &mut self,
        changes: impl Iterator<Item = &'a Change>,
    ) -> Result<(), FileError> {
        let mut changes = changes.peekable();
        if changes.peek().is_none() {
            return Ok(());
        }
        self.with(|database| {
            let transaction = database.begin_write()?;
            let mut table = transaction.open_table(RECORDS)?;
            for Change { key, value, .. } in changes {
                match value {
                    Some(value) => table.insert(&key[..], &value[..])?,
                    None => table.remove(&key[..])?,
                };
            }
            drop(table);
            Ok(transaction.commit()?)
        })
    }

    fn with<T>(
        &mut self,
        work: impl FnOnce(&Database) -> Result<T, redb::Error>,
    ) -> Result<T, FileError> {
        let open = || {
            Database::builder()
                .set_cache_size(CACHE_BYTES)
                .create(&self.path)
        };
        let is_taken = |error: &_| matches!(error, DatabaseError::DatabaseAlreadyOpen);
        let named = |error: redb::Error| FileError::new(&self.path, error);
        let database = self
            .database
            .take()
            .map_or_else(|| take_over(open, is_taken), Ok);
        let database = database.map_err(|error| named(error.into()))?;
        let outcome = work(&database).map_err(named)?;
        self.database = Some(database);
        Ok(outcome)
    }
}
