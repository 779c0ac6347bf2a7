//! Which download a path names.

use http::Uri;
use lanternway_format::{Form, Period};
use lanternway_net::wire::{self, BEFORE_PREFIX, NOW_QUERY, PERIOD_QUERY};

#[derive(Clone, Copy)]
pub(super) enum Download {
    TextInUse,
    /// With the period of a snapshot that the asker has begun.
    Outline(Form, Option<Period>),
    Text(Period),
    AnnexText(Period),
    Update(Period, Form),
    Snapshot(Period, Form),
    /// The same by a query, as release 0.4 asks for it.
    QueriedSnapshot(Period),
    AnnexUpdate {
        target: Period,
        held: Period,
    },
    Next {
        held: Period,
        wait: bool,
    },
    Before(Period),
    NoPeriod,
}

/// Whether no other spelling of this path is as short. A proxy keeps a copy for each, so it may keep only this one's.
pub(super) fn is_spelled_plainly(uri: &Uri) -> bool {
    let is_plain = |part: &str| part == "0" || !part.is_empty() && !part.starts_with(['0', '+']);
    uri.path().split('/').skip(1).all(is_plain)
}

impl Download {
    /// `None` for a path that belongs to the host.
    pub(super) fn parse(uri: &Uri) -> Option<Self> {
        let Some(path) = wire::list_path_of(uri.path()) else {
            return Self::parse_as(Form::List, uri.path(), uri);
        };
        Self::parse_as(Form::Map, &path, uri).filter(|download| {
            matches!(
                download,
                Self::Outline(..) | Self::Update(..) | Self::Snapshot(..) | Self::NoPeriod
            )
        })
    }

    fn parse_as(form: Form, path: &str, uri: &Uri) -> Option<Self> {
        if path == wire::DOCUMENT_PATH {
            return Some(Self::TextInUse);
        }
        let queried = uri.query().and_then(|it| it.strip_prefix(PERIOD_QUERY));
        if path == wire::OUTLINE_PATH {
            let goal = queried.and_then(|it| it.parse().ok());
            return Some(Self::Outline(form, goal.map(Period)));
        }
        let (prefix, number) = path.split_at(path.rfind('/')? + 1);
        let period = number.parse().ok().map(Period);
        let download = match prefix {
            wire::UPDATE_PREFIX => match queried {
                Some(target) if period == Some(Period(0)) && form == Form::List => {
                    target.parse().ok().map(Period).map(Self::QueriedSnapshot)
                }
                _ => period.map(|held| Self::Update(held, form)),
            },
            wire::SNAPSHOT_PREFIX => period.map(|target| Self::Snapshot(target, form)),
            wire::NEXT_PREFIX => period.map(|held| Self::Next {
                held,
                wait: uri.query() != Some(NOW_QUERY),
            }),
            wire::ANNEX_PREFIX => period.map(Self::AnnexText),
            _ if let Some(target) = prefix.strip_prefix(wire::ANNEX_UPDATE_PREFIX) => {
                let target = target.trim_end_matches('/').parse().ok().map(Period);
                target
                    .zip(period)
                    .map(|(target, held)| Self::AnnexUpdate { target, held })
            }
            BEFORE_PREFIX => period.map(Self::Before),
            _ if prefix.strip_suffix('/') == Some(wire::DOCUMENT_PATH) => period.map(Self::Text),
            _ => return None,
        };
        Some(download.unwrap_or(Self::NoPeriod))
    }
}
