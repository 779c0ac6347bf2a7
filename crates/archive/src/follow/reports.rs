//! What another archive says of itself. It only tells where to look.

use lanternway_fetch::get;
use lanternway_format::{Digest, Period};
use lanternway_net::Endpoint;
use serde::{Deserialize, de::DeserializeOwned};

use crate::{PERIOD_PREFIX, SUMMARY_PATH};

/// Enough for decades of lists beside the chain.
const MAX_REPORT_BYTES: usize = 2 << 20;

#[derive(Deserialize)]
pub struct Summary {
    pub missing: Vec<(Period, Period)>,
    pub off_chain: Vec<Period>,
}

/// What an archive says of one period.
#[derive(Deserialize)]
pub struct Account {
    pub lists: Vec<Listed>,
    pub earlier: Option<Period>,
}

#[derive(Deserialize)]
pub struct Listed {
    pub digest: Digest,
}

impl Summary {
    /// `None` if the server is no archive.
    pub async fn ask(server: &Endpoint) -> anyhow::Result<Option<Self>> {
        report(server, SUMMARY_PATH).await
    }
}

impl Account {
    pub async fn ask(server: &Endpoint, period: Period) -> anyhow::Result<Option<Self>> {
        report(server, &format!("{PERIOD_PREFIX}{period}")).await
    }
}

async fn report<T: DeserializeOwned>(server: &Endpoint, path: &str) -> anyhow::Result<Option<T>> {
    let reply = get(server, path, MAX_REPORT_BYTES).await?;
    Ok(reply.map(|it| serde_json::from_slice(&it)).transpose()?)
}
