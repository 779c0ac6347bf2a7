//! Documents that are fetched straight from an authority, since a client shows one only once its period starts.

use std::error::Error;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use lanternway_format::limits::MAX_ANNEX_BYTES;
use lanternway_format::{
    Document, LeanDocument, MAX_DOCUMENT_BYTES, Member, Period, Trust, UnverifiedDocument,
    UnverifiedLean,
};
use lanternway_net::{Tcp, Transport, http, system_time, wire};

pub(crate) const TIMEOUT: Duration = Duration::from_secs(15);

/// How long one authority has to give a list, before the next is asked as well.
const LIST_PATIENCE: Duration = Duration::from_secs(1);

type Fetched<T> = Result<T, Box<dyn Error + Send + Sync>>;

/// The document of the coming period with its annex, if an authority has published it. From then on
/// authorities judge uploads by that one.
pub async fn coming_document(trust: &Trust) -> Option<Document> {
    let (schedule, now) = (trust.network().schedule(), system_time());
    let period = schedule.period_at(now).next();
    if now < schedule.cut(period) {
        return None;
    }
    published_document(trust, period).await
}

/// The document of this period with its annex, if an authority has it, whatever this machine's clock says.
pub async fn published_document(trust: &Trust, period: Period) -> Option<Document> {
    published_through(&Tcp, trust, period).await
}

pub(crate) async fn published_through(
    transport: &dyn Transport,
    trust: &Trust,
    period: Period,
) -> Option<Document> {
    let (mut untried, mut pending) = (trust.committee().holders(), FuturesUnordered::new());
    loop {
        pending.extend(untried.next().map(|it| whole(transport, trust, it, period)));
        match tokio::time::timeout(LIST_PATIENCE, pending.next()).await {
            Ok(Some(Ok(document))) if document.period() == period => return Some(document),
            Ok(None) => return None,
            Ok(Some(_)) | Err(_) => {}
        }
    }
}

async fn whole(
    transport: &dyn Transport,
    trust: &Trust,
    authority: &Member,
    period: Period,
) -> Fetched<Document> {
    let text = get(
        transport,
        authority,
        &wire::document_path(period.0),
        MAX_DOCUMENT_BYTES,
    )
    .await?;
    let annex = get(
        transport,
        authority,
        &wire::annex_path(period.0),
        MAX_ANNEX_BYTES,
    )
    .await?;
    Ok(trust.verify(UnverifiedDocument::parse(&text, &annex)?)?)
}

pub(crate) async fn lean(
    transport: &dyn Transport,
    trust: &Trust,
    authority: &Member,
    period: Period,
) -> Fetched<LeanDocument> {
    let text = get(
        transport,
        authority,
        &wire::document_path(period.0),
        MAX_DOCUMENT_BYTES,
    )
    .await?;
    let document = trust.verify(UnverifiedLean::parse(&text)?)?;
    // Keys that expired long ago could otherwise sign one that shuts out every stamp.
    trust.check_revocations(&document)?;
    Ok(document)
}

async fn get(
    transport: &dyn Transport,
    authority: &Member,
    path: &str,
    limit_bytes: usize,
) -> Fetched<Bytes> {
    let server = authority.url.parse()?;
    let reply = http::exchange(transport, &server, http::get(path), limit_bytes, TIMEOUT).await?;
    if !reply.status().is_success() {
        return Err(format!("it answered {}", reply.status()).into());
    }
    Ok(reply.into_body())
}
