//! Totals over time, and the relays on a date, as CSV.

use std::ops::RangeInclusive;

use http::StatusCode;
use lanternway_format::{Document, Fingerprint, Flags, Period, PublicKey, Schedule, Timestamp};

use super::again::Again;
use super::queries::{Refusal, ensure_known, find, onward, unavailable, unheard};
use crate::Query;
use crate::follow::{Shared, Want};
use crate::index::{Row, Totals, parameters};

/// Over eleven years of hourly lists, in about 15 MB.
const MAX_ROWS: usize = 100_000;

/// What can start a formula. Some spreadsheets take the wide forms too.
const FORMULA_SIGNS: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];

/// A row for each period's list, and the number of periods among them whose lists the archive may lack, and can't get.
pub fn totals(shared: &Shared, query: &str) -> Result<(Vec<u8>, Again, u64), Refusal> {
    let schedule = shared.store.network().schedule();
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
    let mut missing = unheard(shared, from..=until)?;
    let found = (shared.index.totals(from..=until, MAX_ROWS + 1)).map_err(unavailable)?;
    let mut first = from.max(Period(1));
    for (period, _) in &found.rows {
        ensure_none_hides(shared, first..=period.previous())?;
        first = period.next();
    }
    ensure_none_hides(shared, first..=until)?;
    for hole in &found.holes {
        let (first, last) = (hole.first.max(from), hole.last.min(until));
        if first > last {
            continue;
        }
        if shared.progress().is_searching(Want::ParentOf(hole.child)) {
            let (first, last) = (hole.first, hole.last);
            return Err(unavailable(format!(
                "this archive is still searching for the lists of periods {first} to {last}; ask again, or leave them out with `from` or `until`"
            )));
        }
        missing += last.0 - first.0 + 1;
    }
    if found.rows.len() > MAX_ROWS {
        let cause = format!("a table has at most {MAX_ROWS} lists, so narrow `from` and `until`");
        return Err(bad_request(cause));
    }
    let shown = from..=found.rows.last().map_or(until, |(last, _)| *last);
    let again = Again::by(move |shared| {
        let found = shared.index.totals(shown.clone(), MAX_ROWS).ok()?;
        Some(write_totals(shared.store.network().schedule(), found.rows))
    });
    Ok((write_totals(schedule, found.rows), again, missing))
}

fn write_totals(schedule: &Schedule, rows: Vec<(Period, Totals)>) -> Vec<u8> {
    let groups = ["relays", "ipv6"].into_iter().chain(Flags::NAMES);
    let sums = groups.flat_map(|it| [it.to_lowercase(), it.to_lowercase() + "_weight"]);
    let head = ["period", "time", "caches"].map(String::from);
    let rows = rows.into_iter().map(|(period, totals)| {
        let sums = [totals.relays, totals.ipv6].into_iter().chain(totals.flags);
        let time = schedule.valid_after(period).to_string();
        let first = [period.to_string(), time, totals.caches.to_string()];
        let sums = sums.flat_map(|it| [it.count.to_string(), it.weight.to_string()]);
        first.into_iter().chain(sums)
    });
    csv(head.into_iter().chain(sums), rows)
}

/// A row for each relay that matches, in the list that was in use at some time.
pub fn relays(shared: &Shared, query: &str) -> Result<(Vec<u8>, Again), Refusal> {
    let store = &shared.store;
    let (schedule, mut at, mut filter) = (store.network().schedule(), None, Query::default());
    let set = |name: &str, value: &str| match name {
        "at" => period(schedule, value, START_OF_DAY).map(|period| at = Some(period)),
        "flag" | "nickname" | "contact" | "address" | "family" => filter.set(name, value),
        _ => Err("one of at, flag, nickname, contact, address and family".into()),
    };
    parameters(query, set).map_err(bad_request)?;
    let list = list_in_use(shared, at)?;
    let filter = filter.for_list(&list, |relay| last_family(shared, relay))?;
    let (table, id) = (write_relays(&list, &filter), list.id());
    let again = Again::by(move |shared| Some(write_relays(&shared.store.list(id)?, &filter)));
    Ok((table, again))
}

fn write_relays(list: &Document, filter: &Query) -> Vec<u8> {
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
    csv(head.split(' ').map(String::from), rows)
}

/// Refuses while these periods, of which the archive shows no list, may yet turn out to have one.
fn ensure_none_hides(shared: &Shared, periods: RangeInclusive<Period>) -> Result<(), Refusal> {
    if periods.is_empty() {
        return Ok(());
    }
    ensure_known(&shared.store, periods.clone())?;
    match shared.progress().unasked(periods) {
        Some(period) => Err(unavailable(format!(
            "this archive is still asking whether period {period} had a list; ask again"
        ))),
        None => Ok(()),
    }
}

/// The family that a relay had when it was last listed.
fn last_family(shared: &Shared, relay: Fingerprint) -> Result<Option<PublicKey>, Refusal> {
    let mut query = Query::default();
    query.id = Some(relay);
    let found = find(shared, Ok(query))?;
    match found.complete {
        true => Ok(found.relays.first().and_then(|it| it.family)),
        false => Err(unavailable(
            "that family can't be told until older lists have been fetched and indexed",
        )),
    }
}

/// A period's own list, even if the chain passed over it. Clients of a period without one kept the last before it until
/// that expired. The chain's next list must show that there was no other, or this may be a hole.
fn list_in_use(shared: &Shared, at: Option<Period>) -> Result<Document, Refusal> {
    unheard(shared, at.map_or(onward(Period(0)), |at| at..=at))?;
    let store = &shared.store;
    let (catalog, schedule) = (store.catalog(), store.network().schedule());
    let (chain, not_found) = (catalog.chain(), |cause| (StatusCode::NOT_FOUND, cause));
    if at.is_none() || chain.is_empty() {
        ensure_known(
            store,
            onward(chain.last().map_or(Period(0), |it| it.period)),
        )?;
    }
    let newest = chain
        .last()
        .ok_or(not_found("this archive has no list".into()))?;
    let at = at.unwrap_or(newest.period);
    if at == Period(0) {
        let start = schedule.valid_after(Period(1));
        return Err(not_found(format!(
            "no list was in use before the network began, at {start}"
        )));
    }
    let latest = catalog.earlier(Period(at.0.saturating_add(1)));
    ensure_none_hides(shared, latest.map_or(at, Period::next)..=at)?;
    let next = chain.get(chain.partition_point(|it| it.period <= at));
    let is_last = |period: &Period| {
        let parent = next.map(|next| catalog.parent(*next));
        *period == at || parent.is_some_and(|it| it.is_none_or(|it| catalog.holds(it)))
    };
    let Some(period) = latest.filter(is_last) else {
        ensure_known(store, at..=next.map_or(Period(u64::MAX), |it| it.period))?;
        let (first, last) = (chain[0].period, newest.period);
        return Err(not_found(format!(
            "this archive lacks the list of period {at}; its own run from {first} to {last}"
        )));
    };
    if schedule.usable_until(period) <= schedule.valid_after(at) {
        return Err(not_found(format!(
            "no list was in use in period {at}, since that of period {period} had expired"
        )));
    }
    let list = store.list(catalog.of_period(period)[0]);
    list.ok_or_else(|| unavailable(format!("the list of period {period} can't be read now")))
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

/// A spreadsheet would run an operator's text that starts like a formula. It may split cells at any sign or space,
/// whatever the quotes say. So a formula's sign gets an apostrophe unless it follows a letter or a digit.
fn inert(text: &str) -> String {
    let (mut inert, mut is_within_word) = (String::new(), false);
    for letter in text.chars() {
        if FORMULA_SIGNS.contains(&letter) && !is_within_word {
            inert.push('\'');
        }
        inert.push(letter);
        is_within_word = letter.is_alphanumeric();
    }
    inert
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
