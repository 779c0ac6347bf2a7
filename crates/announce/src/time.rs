//! Asks the authorities for the time, which an agent signs as its revision and date.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use lanternway_format::admission::MAX_DATE_ERROR;
use lanternway_format::{AuthoritiesTime, Digest, Member, Times, Timestamp, ToldTime, Trust, Word};
use lanternway_net::http::StatusCode;
use lanternway_net::{Transport, system_time};
use tokio::time::{Instant, sleep_until};

use crate::moment::Moment;
use crate::published::TIMEOUT;
use crate::upload::{NoteFailure, printable};
use crate::{NoReceipt, PATIENCE, UploadError, testimony};

/// The time, and what the asking showed of the way to the authorities.
pub(crate) struct Heard {
    pub time: AuthoritiesTime,
    /// The same as of the question, however late the answers were given.
    pub when_asked: Timestamp,
    /// Those that sent nothing, though they were awaited. An upload would wait for each of them in turn.
    pub unreached: BTreeSet<Word>,
}

/// Asks every authority for the time, and those that send no reply through those that do.
///
/// Ask anew for each signature, and sign at once: the time is ahead of no honest clock only once it has come, and
/// behind none only as of the question.
pub async fn ask_time(
    transport: &dyn Transport,
    trust: &Trust,
) -> Result<AuthoritiesTime, NoReceipt> {
    Ok(ask_noting(transport, trust, &|_, _| {}).await?.time)
}

/// As [`ask_time`], and tells `note` of each authority's failure as it comes.
pub(crate) async fn ask_noting(
    transport: &dyn Transport,
    trust: &Trust,
    note: &NoteFailure,
) -> Result<Heard, NoReceipt> {
    let (committee, schedule) = (trust.committee(), trust.network().schedule());
    let (nonce, asked) = (ToldTime::nonce(rand::random()), Instant::now());
    let moment = Moment::now();
    // A key that is out of use may have been found since. This is all that our own clock is used for.
    let live_in = (schedule.period_at(system_time() - MAX_DATE_ERROR)).max(trust.newest_period());
    let members = Vec::from_iter(committee.held_seats().zip(committee.holders()));
    let ask = |(seat, member), origin| async move {
        let answer = fetch(transport, member, origin, &nonce).await;
        (seat, member, origin.is_none(), answer)
    };
    let mut asking = FuturesUnordered::from_iter(members.iter().map(|it| ask(*it, None)));
    let (mut times, mut failures) = (Times::new(committee), BTreeMap::new());
    let (mut reached, mut unused_origins) = (BTreeSet::new(), Vec::new());
    let (mut is_passing, mut when_asked) = (false, Times::new(committee));
    let time = loop {
        if let Some(time) = times.agreed(AuthoritiesTime::margin(schedule) + asked.elapsed()) {
            break time;
        }
        is_passing |= asking.is_empty() || asked.elapsed() >= PATIENCE;
        // Any one of them may be a liar, who passes on nothing.
        for origin in unused_origins.extract_if(.., |_| is_passing) {
            let unreached = members.iter().filter(|it| !reached.contains(&it.0));
            asking.extend(unreached.map(|it| ask(*it, Some(origin))));
        }
        let has_waited = asking.is_empty() || asked.elapsed() >= 2 * PATIENCE;
        if let Some(time) = times.median().filter(|_| has_waited) {
            break time;
        }
        let next_step = asked + PATIENCE * if is_passing { 2 } else { 1 };
        let (seat, member, is_direct, answer) = tokio::select! {
            answer = asking.next() => match answer {
                Some(answer) => answer,
                None => return Err(NoReceipt { failures: failures.into_values().collect() }),
            },
            () = sleep_until(next_step), if !has_waited => continue,
        };
        if is_direct && !matches!(answer, Err(UploadError::Http(_) | UploadError::Url(_))) {
            reached.insert(seat);
            unused_origins.push(member);
        }
        let failure = answer.map(|bytes| {
            let told = ToldTime::verify(&bytes, trust, seat, &nonce, live_in);
            if let Some(told) = told {
                let time = told.time - moment.elapsed();
                times.add(seat, told);
                when_asked.add(seat, ToldTime { time, ..told });
            }
            let in_use = ToldTime::unverified_in_use(&bytes).unwrap_or_default();
            match told {
                Some(_) => UploadError::Untimed { in_use },
                None => UploadError::UnknownSigner { in_use },
            }
        });
        if is_direct {
            let failure = failure.unwrap_or_else(|it| it);
            if !matches!(failure, UploadError::Untimed { .. }) {
                note(&member.name, &failure);
            }
            failures.insert(seat, (member.name.clone(), failure));
        }
    };
    let unreached = (members.iter()).filter(|it| is_passing && !reached.contains(&it.0));
    let unreached = unreached.map(|(_, it)| it.name.clone()).collect();
    let when_asked = when_asked.median().unwrap_or(time).time;
    Ok(Heard {
        time,
        when_asked,
        unreached,
    })
}

async fn fetch(
    transport: &dyn Transport,
    member: &Member,
    origin: Option<&Member>,
    nonce: &Digest,
) -> Result<Bytes, UploadError> {
    let reply = testimony::request(transport, member, origin, nonce, TIMEOUT).await?;
    match reply.status() {
        StatusCode::OK => Ok(reply.into_body()),
        _ => Err(UploadError::Unavailable(printable(reply.body()))),
    }
}
