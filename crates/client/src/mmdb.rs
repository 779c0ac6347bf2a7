//! Reading countries and autonomous systems from MMDB files.

use std::sync::Arc;

use bytes::Bytes;
use maxminddb::{LookupResult, PathElement, Reader, path};

use crate::Geography;
use crate::geography::{Table, system_named};

/// Bytes that are no MMDB file.
#[derive(Clone, Debug, thiserror::Error)]
#[error("it is not an MMDB file: {0}")]
pub struct MmdbError(String);

type Record<'a> = LookupResult<'a, Bytes>;

impl Geography {
    /// Takes countries from this file. It is kept as it is given, so it may be a mapping into memory.
    pub fn with_countries(
        self,
        file: impl AsRef<[u8]> + Send + 'static,
    ) -> Result<Self, MmdbError> {
        let countries = table(Bytes::from_owner(file), |record| {
            let code = text(record, &path!["country", "iso_code"]);
            let code = code.or_else(|| text(record, &path!["country_code"]));
            // That is the code in IPinfo's older files, and the name in its newer ones.
            code.or_else(|| text(record, &path!["country"]))?
                .parse()
                .ok()
        })?;
        Ok(Self {
            countries,
            census: Arc::default(),
            ..self
        })
    }

    /// The same for autonomous systems.
    pub fn with_systems(self, file: impl AsRef<[u8]> + Send + 'static) -> Result<Self, MmdbError> {
        let systems = table(Bytes::from_owner(file), |record| {
            let number = record.decode_path(&path!["autonomous_system_number"]);
            (number.ok().flatten()).or_else(|| system_named(text(record, &path!["asn"])?))
        })?;
        Ok(Self { systems, ..self })
    }
}

fn table<T: 'static>(
    file: Bytes,
    read: fn(&Record<'_>) -> Option<T>,
) -> Result<Table<T>, MmdbError> {
    let reader = Reader::from_source(file).map_err(|cause| MmdbError(cause.to_string()))?;
    Ok(Some(Arc::new(move |address| {
        read(&reader.lookup(address).ok()?)
    })))
}

fn text<'a>(record: &Record<'a>, path: &[PathElement<'_>]) -> Option<&'a str> {
    record.decode_path(path).ok()?
}
