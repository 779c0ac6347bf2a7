//! What an archive has beside its chain. A running one's word only says where to look.

use lanternway_archive::{PERIOD_PREFIX, SUMMARY_PATH};
use lanternway_format::{Digest, DocumentId, Period};
use serde::{Deserialize, de::DeserializeOwned};

use super::{MAX_REPORT_BYTES, Source, get};

#[derive(Default, Deserialize)]
struct Summary {
    off_chain: Vec<Period>,
}

#[derive(Default, Deserialize)]
struct Account {
    lists: Vec<Listed>,
    earlier: Option<Period>,
}

#[derive(Deserialize)]
struct Listed {
    digest: Digest,
}

impl Source<'_> {
    /// The periods of an archive's twins and passed-over lists.
    pub async fn off_chain(&self) -> anyhow::Result<Vec<Period>> {
        let Some(catalog) = self.archive.as_ref().map(|it| it.catalog()) else {
            return Ok(self.ask_archive::<Summary>(SUMMARY_PATH).await?.off_chain);
        };
        let lists = catalog.lists().filter(|it| !catalog.is_on_chain(*it));
        Ok(lists.map(|it| it.period).collect())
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

    /// Whether an archive's folder has a file of this list's votes that can't be read.
    pub fn has_damaged_votes(&self, list: DocumentId) -> bool {
        (self.archive.as_ref())
            .is_some_and(|it| it.catalog().has_votes(list) && it.votes(list).is_none())
    }

    async fn account(&self, period: Period) -> anyhow::Result<Account> {
        let Some(catalog) = self.archive.as_ref().map(|it| it.catalog()) else {
            return self.ask_archive(&format!("{PERIOD_PREFIX}{period}")).await;
        };
        let lists = catalog.of_period(period).into_iter();
        Ok(Account {
            lists: lists.map(|it| Listed { digest: it.digest }).collect(),
            earlier: catalog.earlier(period),
        })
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
