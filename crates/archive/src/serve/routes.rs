//! What each path gives.

use std::ops::RangeInclusive;

use bytes::Bytes;
use http::{Response, StatusCode, Uri, header};
use lanternway_format::{Digest, DocumentId, Period};
use lanternway_net::wire;
use lanternway_server::text_reply;
use serde::Serialize;
use serde_json::json;

use super::{again::Again, page, tables, votes};
use super::{
    queries::{
        RELAYS_PATH, RELAYS_TABLE_PATH, Refusal, TOTALS_TABLE_PATH, ensure_known, find, onward,
    },
    summary::Summary,
};
use crate::follow::Shared;
use crate::{PERIOD_PREFIX, SUMMARY_PATH, Store};

const VOTES_PREFIX: &str = "/v1/votes/";

/// On a table of totals, for how many of its periods the archive may lack a list.
const MISSING: &str = "lanternway-missing";
const TEXT: &str = "text/plain; charset=utf-8";
const LACKED: &str = "this archive doesn't have that";
const BINARY: &str = "application/octet-stream";
/// No script runs, whatever a relay has put in its contact.
const POLICY: &str = "default-src 'none'; style-src 'self'; img-src data:; form-action 'self'";

#[derive(Clone)]
pub enum Route {
    Page(String),
    Style,
    Health,
    Summary,
    Period(Period),
    Relays(String),
    TotalsTable(String),
    RelaysTable(String),
    Votes(Period, Option<Digest>, String),
    /// Without a digest, it is about the list that the chain has.
    Download(Part, Period, Option<Digest>),
}

#[derive(Clone, Copy)]
pub enum Part {
    List,
    Annex,
    Votes,
    Parent,
    /// The newest list, as a delta from this one.
    Newest,
}

/// What a reply takes. Each kind has its own workers, so that none waits behind a dearer one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cost {
    /// It touches no file, and so comes while the disk hangs.
    Memory,
    /// It reads the index.
    Query,
    /// It may rebuild an old list, which takes as long as many queries.
    Download,
}

impl Route {
    pub fn of(uri: &Uri) -> Option<Self> {
        let query = || uri.query().unwrap_or("").to_owned();
        let path = match uri.path() {
            "/" => return Some(Self::Page(query())),
            wire::STYLE_PATH => return Some(Self::Style),
            wire::HEALTH_PATH => return Some(Self::Health),
            SUMMARY_PATH => return Some(Self::Summary),
            RELAYS_PATH => return Some(Self::Relays(query())),
            TOTALS_TABLE_PATH => return Some(Self::TotalsTable(query())),
            RELAYS_TABLE_PATH => return Some(Self::RelaysTable(query())),
            path => path,
        };
        let (prefix, rest) = path.split_at(path.match_indices('/').nth(2)?.0 + 1);
        let (period, digest) = match rest.split_once('/') {
            Some((period, digest)) => (period, Some(digest.parse().ok()?)),
            None => (rest, None),
        };
        let period = Period(period.parse().ok()?);
        let part = match prefix {
            PERIOD_PREFIX if digest.is_none() => return Some(Self::Period(period)),
            VOTES_PREFIX => return Some(Self::Votes(period, digest, query())),
            wire::ANNEX_PREFIX => Part::Annex,
            wire::EVIDENCE_PREFIX => Part::Votes,
            wire::BEFORE_PREFIX => Part::Parent,
            wire::NEXT_PREFIX => Part::Newest,
            _ if prefix.strip_suffix('/') == Some(wire::DOCUMENT_PATH) => Part::List,
            _ => return None,
        };
        Some(Self::Download(part, period, digest))
    }

    pub fn cost(&self) -> Cost {
        match self {
            Self::Style | Self::Health | Self::Summary | Self::Period(_) => Cost::Memory,
            Self::Page(_) | Self::Relays(_) => Cost::Query,
            Self::Download(..) | Self::Votes(..) | Self::TotalsTable(_) | Self::RelaysTable(_) => {
                Cost::Download
            }
        }
    }

    /// Blocks. It never says that something is lacking while that may only be unreadable.
    pub fn answer(self, shared: &Shared) -> Response<Bytes> {
        let Some(periods) = self.rests_on(&shared.store) else {
            return self.answer_from_catalog(shared);
        };
        // The reply's own reads may fail, and earlier ones may be made good while it is written.
        let known = || ensure_known(&shared.store, periods.clone());
        let (is_account, is_json) = (
            matches!(self, Self::Period(_)),
            !matches!(self, Self::Download(..)),
        );
        let (before, reply) = (known(), self.answer_from_catalog(shared));
        match before.and(known()) {
            Err(refusal) if is_account || reply.status() == StatusCode::NOT_FOUND => {
                match is_json {
                    true => json_or_error(Err::<(), _>(refusal)),
                    false => text_reply(refusal.0, refusal.1),
                }
            }
            _ => reply,
        }
    }

    /// The periods whose files it needs, if it is about one list.
    fn rests_on(&self, store: &Store) -> Option<RangeInclusive<Period>> {
        let catalog = store.catalog();
        let with_parent = |period, digest| {
            let parent = named(store, period, digest).and_then(|it| catalog.parent(it));
            parent.map_or(period, |it| it.period)..=period
        };
        Some(match *self {
            Self::Period(period) => catalog.earlier(period).unwrap_or_default()..=period,
            Self::Votes(period, digest, _) | Self::Download(Part::Parent, period, digest) => {
                with_parent(period, digest)
            }
            Self::Download(Part::Newest, ..) => {
                onward(catalog.newest().map_or(Period(0), |it| it.period))
            }
            Self::Download(_, period, _) => period..=period,
            _ => return None,
        })
    }

    fn answer_from_catalog(self, shared: &Shared) -> Response<Bytes> {
        match self {
            Self::Page(query) => {
                let (status, page) = page::render(shared, &query);
                packed(reply(
                    status,
                    "text/html; charset=utf-8",
                    page.into_string(),
                ))
            }
            Self::Style => reply(StatusCode::OK, "text/css", include_str!("style.css")),
            Self::Health => match Summary::of(shared) {
                summary if summary.problems.is_empty() => text_reply(StatusCode::OK, summary),
                summary => text_reply(StatusCode::SERVICE_UNAVAILABLE, summary.problems.join("\n")),
            },
            Self::Summary => json(StatusCode::OK, &Summary::of(shared)),
            Self::Period(period) => {
                let catalog = shared.store.catalog();
                let lists = catalog.of_period(period).into_iter().map(|list| {
                    json!({ "digest": list.digest, "on_chain": catalog.is_on_chain(list), "votes": catalog.has_votes(list) })
                });
                let (lists, earlier) = (Vec::from_iter(lists), catalog.earlier(period));
                json(
                    StatusCode::OK,
                    &json!({ "lists": lists, "earlier": earlier }),
                )
            }
            Self::Relays(query) => packed(json_or_error(find(shared, query.parse()))),
            Self::TotalsTable(query) => match tables::totals(shared, &query) {
                Ok((table, again, missing)) => {
                    let mut reply = csv(Ok((table, again)));
                    reply.headers_mut().insert(MISSING, missing.into());
                    reply
                }
                Err(refusal) => csv(Err(refusal)),
            },
            Self::RelaysTable(query) => csv(tables::relays(shared, &query)),
            Self::Votes(period, digest, query) => {
                let list = named(&shared.store, period, digest)
                    .ok_or((StatusCode::NOT_FOUND, LACKED.into()));
                json_or_error(list.and_then(|list| votes::of(&shared.store, list, &query)))
            }
            Self::Download(part, period, digest) => download(&shared.store, part, period, digest)
                .unwrap_or_else(|| text_reply(StatusCode::NOT_FOUND, LACKED)),
        }
    }
}

fn named(store: &Store, period: Period, digest: Option<Digest>) -> Option<DocumentId> {
    let is_named = |list: &DocumentId| digest.is_none_or(|digest| digest == list.digest);
    store.catalog().of_period(period).into_iter().find(is_named)
}

fn download(
    store: &Store,
    part: Part,
    period: Period,
    digest: Option<Digest>,
) -> Option<Response<Bytes>> {
    let (catalog, id) = (store.catalog(), named(store, period, digest));
    let list = || store.list(id?);
    let (about, content_type, body) = match part {
        Part::List => (id?, TEXT, list()?.to_text()),
        Part::Annex => (id?, TEXT, list()?.annex_text()),
        Part::Votes => (id?, BINARY, store.votes(id?)?),
        Part::Parent => {
            let parent = catalog.parent(id?)?;
            (parent, BINARY, delta(store, id, parent)?)
        }
        Part::Newest => match catalog.newest()? {
            newest if newest.period > period => (newest, BINARY, delta(store, id, newest)?),
            newest => (newest, BINARY, Vec::new()),
        },
    };
    let status = if body.is_empty() {
        StatusCode::NO_CONTENT
    } else {
        StatusCode::OK
    };
    let mut reply = reply(status, content_type, body);
    reply
        .headers_mut()
        .insert(wire::PERIOD, about.period.0.into());
    if matches!(part, Part::Newest) {
        let again = Again::by(move |shared| delta(&shared.store, id, about));
        reply.extensions_mut().insert(again);
    }
    Some(reply)
}

fn delta(store: &Store, base: Option<DocumentId>, target: DocumentId) -> Option<Vec<u8>> {
    let (base, target) = (base.and_then(|it| store.list(it)), store.list(target)?);
    Some(lanternway_codec::encode_from(base.as_deref(), &target))
}

fn packed(mut reply: Response<Bytes>) -> Response<Bytes> {
    if let Some(again) = Again::packed(reply.body()) {
        reply.extensions_mut().insert(again);
    }
    reply
}

fn csv(table: Result<(Vec<u8>, Again), Refusal>) -> Response<Bytes> {
    match table {
        Ok((table, again)) => {
            let mut reply = reply(StatusCode::OK, "text/csv; charset=utf-8", table);
            reply.extensions_mut().insert(again);
            reply
        }
        Err((status, cause)) => text_reply(status, cause),
    }
}

fn json_or_error(value: Result<impl Serialize, Refusal>) -> Response<Bytes> {
    match value {
        Ok(value) => json(StatusCode::OK, &value),
        Err((status, cause)) => json(status, &json!({ "error": cause })),
    }
}

fn json(status: StatusCode, value: &impl Serialize) -> Response<Bytes> {
    let text = serde_json::to_vec(value).expect("every key is a string");
    reply(status, "application/json", text)
}

fn reply(status: StatusCode, content_type: &str, body: impl Into<Bytes>) -> Response<Bytes> {
    Response::builder()
        .status(status)
        .header(header::CONTENT_TYPE, content_type)
        .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
        .header(header::CONTENT_SECURITY_POLICY, POLICY)
        .header(header::CACHE_CONTROL, "no-store")
        .body(body.into())
        .expect("valid headers")
}
