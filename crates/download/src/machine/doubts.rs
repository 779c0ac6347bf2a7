//! What the other sources' words count for against an offer. None of them is verified either.

use lanternway_net::wire::SMALL_BYTES;

use super::offer::Offer;
use super::outlook::Outlook;
use super::roster::{AUTHORITY_WITNESSES, Source, SourceState};
use super::session::{SLOW, Session, VERY_SLOW};
use crate::Offence;

/// An update is a surprise if it is this many times as long as a delta from the list held should be.
const SURPRISE: u64 = 64;

/// Whether to look for a better offer before reading any of this one: it states no length, or a
/// surprising one that a guard who is yet to answer may undercut.
pub(super) fn must_wait(offer: &Offer, session: &Session) -> bool {
    let is_awaited = |it: &Source| it.is_guard && it.state == SourceState::Asked;
    let may_undercut = session.roster.has_unasked_guard() || session.roster.count(is_awaited) > 0;
    offer.length.is_none() || is_surprising(offer, session) && may_undercut
}

pub(super) fn is_surprising(offer: &Offer, session: &Session) -> bool {
    let usual = (session.job.base).map(|base| session.expected_bytes(base.0) as u64);
    usual.is_some_and(|usual| offer.length > Some(SURPRISE * usual))
}

/// Whether most sources deny this offer, and it won't settle the matter soon.
pub(super) fn is_doubted(offer: &Offer, outlook: Outlook, session: &Session) -> bool {
    is_outvoted(offer, session) && (outlook.is_late() || outlook.left > SLOW)
}

/// In an outage, caches with an endless story mustn't keep the client until the time limit.
pub(super) fn dismiss_if_denied(offer: &mut Offer, session: &mut Session) {
    let waited = session.now - offer.started.unwrap_or(session.now);
    let is_alone = session.roster.count_among(offer.vouchers()) <= 1;
    let is_hopeless = if offer.length.is_some_and(|it| it <= SMALL_BYTES as u64) {
        // A short body that fills the slowest link ends within seconds.
        waited > 8 * session.patience()
            && session.now >= session.inflow.busy_until
            && (is_alone && denials(offer, session, |_| true) > 0 || is_outvoted(offer, session))
            && (session.is_poll() || session.roster.denials() >= AUTHORITY_WITNESSES)
    } else if waited > VERY_SLOW
        && denials(offer, session, Source::is_witness) >= AUTHORITY_WITNESSES
    {
        let is_far = offer.outlook(session).left > VERY_SLOW;
        // Those who deny it may be the liars, so only a client with a list to use goes by their number.
        let can_do_without = session.is_usable(session.report.held) && is_outvoted(offer, session);
        // One that others yield to is the shortest on offer, and it may be their trials that have slowed it.
        is_alone && is_far && offer.claim.is_none()
            || can_do_without
                && (is_far || !offer.is_link_full(session) && offer.outlook(session).is_late())
    } else {
        false
    };
    while let Some(lane) = offer.lanes.first().filter(|_| is_hopeless) {
        offer.blame(lane.source, Offence::Slow(waited), session);
    }
}

fn is_outvoted(offer: &Offer, session: &Session) -> bool {
    denials(offer, session, |_| true) > session.roster.count_among(offer.vouchers())
}

fn denials(offer: &Offer, session: &Session, counts: impl Fn(&Source) -> bool) -> usize {
    session.roster.count(|source| match source.state {
        SourceState::Absent(newest) => {
            counts(source) && (offer.period.is_none() || newest < offer.period)
        }
        _ => false,
    })
}
