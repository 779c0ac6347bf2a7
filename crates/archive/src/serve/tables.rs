//! Totals over time, and the relays on a date, as CSV.

use http::StatusCode;
use lanternway_format::{Flags, Period, Schedule, Timestamp};

use super::queries::Refusal;
use crate::index::{Row, parameters};
use crate::{Index, Query, Store};

/// Over eleven years of hourly lists, in about 15 MB.
const MAX_ROWS: usize = 100_000;

/// A row for each list of the chain.
pub fn totals(index: &Index, schedule: &Schedule, query: &str) -> Result<Vec<u8>, Refusal> {
    let (mut from, mut until) = (Period(0), Period(u64::MAX));
    let set = |name: &str, value: &str| {
        match name {
            "from" => from = period(schedule, value, START_OF_DAY)?,
            "until" => until = period(schedule, value, END_OF_DAY)?,
            _ => Err("from or until")?,
        }
        Ok(())
    };
    parameters(query, set).map_err(bad_request)?;
    if from > until {
        return Err(bad_request("`from` is after `until`".into()));
    }
    let found = (index.totals(from..=until, MAX_ROWS + 1))
        .map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, error.to_string()))?;
    if found.len() > MAX_ROWS {
        let cause = format!("a table has at most {MAX_ROWS} lists, so narrow `from` and `until`");
        return Err(bad_request(cause));
    }
    let groups = ["relays", "ipv6"].into_iter().chain(Flags::NAMES);
    let sums = groups.flat_map(|it| [it.to_lowercase(), it.to_lowercase() + "_weight"]);
    let head = ["period", "time", "caches"].map(String::from);
    let rows = found.into_iter().map(|(period, totals)| {
        let sums = [totals.relays, totals.ipv6].into_iter().chain(totals.flags);
        let time = schedule.valid_after(period).to_string();
        let first = [period.to_string(), time, totals.caches.to_string()];
        let sums = sums.flat_map(|it| [it.count.to_string(), it.weight.to_string()]);
        first.into_iter().chain(sums)
    });
    Ok(csv(head.into_iter().chain(sums), rows))
}

/// A row for each relay that matches, in the list that was in use at some time.
pub fn relays(store: &Store, query: &str) -> Result<Vec<u8>, Refusal> {
    let (schedule, mut at, mut filter) = (store.network().schedule(), None, Query::default());
    let set = |name: &str, value: &str| match name {
        "at" => period(schedule, value, START_OF_DAY).map(|period| at = Some(period)),
        "flag" | "nickname" | "contact" | "address" | "family" => filter.set(name, value),
        _ => Err("one of at, flag, nickname, contact, address and family".into()),
    };
    parameters(query, set).map_err(bad_request)?;
    let list = list_in_use(store, at).map_err(|cause| (StatusCode::NOT_FOUND, cause))?;
    let filter = filter.for_list(&list);
    let rows = list.body().relays().filter_map(|entry| {
        let row = Some(Row::of(entry, list.period())).filter(|row| filter.matches(row))?;
        let address = |is_ipv6| row.addresses().find(|it| it.is_ipv6() == is_ipv6);
        Some([
            row.period.to_string(),
            entry.id().to_string(),
            inert(row.nickname),
            or_empty(address(false)),
            or_empty(address(true)),
            Vec::from_iter(entry.flags.names()).join(" "),
            entry.weight.to_string(),
            inert(row.version),
            or_empty(row.family()),
            inert(row.contact.unwrap_or("")),
        ])
    });
    let head = "period id nickname ipv4 ipv6 flags weight version family contact";
    Ok(csv(head.split(' ').map(String::from), rows))
}

/// That of a period which had none is the last before it. The list after it must show that, or this may be a hole.
fn list_in_use(store: &Store, at: Option<Period>) -> Result<lanternway_format::Document, String> {
    let catalog = store.catalog();
    let chain = catalog.chain();
    let newest = chain.last().ok_or("this archive has no list")?;
    let at = at.unwrap_or(newest.period);
    let (earlier, later) = chain.split_at(chain.partition_point(|it| it.period <= at));
    let is_followed = |id| (later.first()).is_some_and(|next| catalog.parent(*next) == Some(id));
    let id = (earlier.last().copied()).filter(|id| id.period == at || is_followed(*id));
    id.and_then(|id| store.list(id)).ok_or_else(|| {
        let (first, last) = (chain[0].period, newest.period);
        format!("this archive lacks the list of period {at}; its own run from {first} to {last}")
    })
}

const START_OF_DAY: &str = "T00:00:00Z";
const END_OF_DAY: &str = "T23:59:59Z";

fn period(schedule: &Schedule, text: &str, time_of_day: &str) -> Result<Period, String> {
    // A time that is pasted into a URL arrives with a space for the plus of its offset.
    let text = text.trim().replace(' ', "+");
    let time = || (text.parse()).or_else(|_| format!("{text}{time_of_day}").parse::<Timestamp>());
    (text.parse().map(Period))
        .or_else(|_| time().map(|time| schedule.period_at(time)))
        .or(Err(
            "a period's number, a date such as 2027-01-04, or a time such as 2027-01-04T12:00:00Z"
                .into(),
        ))
}

/// A spreadsheet would run an operator's text that starts like a formula.
fn inert(text: &str) -> String {
    let is_formula = text.trim_start().starts_with(['=', '+', '-', '@']);
    [if is_formula { "'" } else { "" }, text].concat()
}

fn or_empty(value: Option<impl ToString>) -> String {
    value.map(|it| it.to_string()).unwrap_or_default()
}

fn bad_request(cause: String) -> Refusal {
    (StatusCode::BAD_REQUEST, cause)
}

fn csv(
    head: impl Iterator<Item = String>,
    mut rows: impl Iterator<Item = impl IntoIterator<Item = String>>,
) -> Vec<u8> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    (writer.write_record(head))
        .and_then(|()| rows.try_for_each(|row| writer.write_record(row)))
        .expect("each row is as long as the head");
    writer.into_inner().expect("it writes to memory")
}

#[cfg(test)]
mod tests;
