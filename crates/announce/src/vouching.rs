//! Gets the list that a receipt is judged by.
//!
//! Only a list tells of revoked keys and of authorities that have left. The honest stampers never see the
//! receipt, so a lying origin can make up its quorum with stamps that an old, void or forged list counts.
//! Nothing in the receipt or the list can show that it is none of those, since the forger may have chosen both.
//!
//! So a quorum must confirm the list after the receipt has come. Any quorum has an honest holder of each
//! final document, so a confirmed list has every revocation that is final.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use lanternway_format::{MAX_BATCH_LEAD, Member, Period, Receipt, Trust};
use lanternway_net::{Transport, system_time};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};

use crate::testimony::{Stance, Witness};
use crate::{PATIENCE, published, upload};

/// The owner's list can't be awaited, and a command's exit waits for it.
const LOOK_INTERVAL: Duration = Duration::from_millis(10);

/// How many lists are put to the authorities for one receipt. Liars have any number of old ones to offer.
const MAX_LISTS: usize = 5;

/// What came of putting one list to the authorities.
enum Verdict {
    Confirmed,
    /// This list is to be put to them in its place.
    Replaced(Box<Trust>),
    Unconfirmed,
}

/// Brings `trust` to a list that a quorum confirms now, and says whether it could.
///
/// `learn_from_owner` gives it what the owner's client has, which normally comes first. The receipt's `origin`
/// asks those authorities that the agent can't reach.
pub(crate) async fn catch_up(
    transport: &dyn Transport,
    trust: &mut Trust,
    receipt: &Receipt,
    origin: &Member,
    learn_from_owner: impl Fn(&mut Trust),
) -> bool {
    learn_from_owner(trust);
    let fetch_from = Instant::now() + PATIENCE;
    // Or the owner's void list would come back as soon as a true one had replaced it.
    let mut latest_tried = Period(0);
    for _ in 0..MAX_LISTS {
        latest_tried = latest_tried.max(trust.newest_period());
        let owners = async {
            let mut owners = trust.clone();
            while owners.newest_period() <= latest_tried {
                sleep(LOOK_INTERVAL).await;
                learn_from_owner(&mut owners);
            }
            Verdict::Replaced(owners.into())
        };
        let verdict = tokio::select! {
            verdict = poll(transport, trust, receipt, origin, fetch_from) => verdict,
            verdict = owners => verdict,
        };
        match verdict {
            // Whoever forges the answers may still lack the stamps, which show how long the chain is at least.
            Verdict::Confirmed => {
                return receipt.batch.height <= trust.newest_height().after(MAX_BATCH_LEAD);
            }
            Verdict::Replaced(other) => *trust = *other,
            Verdict::Unconfirmed => break,
        }
    }
    false
}

/// Asks every authority about the newest list of `trust`, and from `next_fetch` on fetches those that they name.
async fn poll(
    transport: &dyn Transport,
    trust: &Trust,
    receipt: &Receipt,
    origin: &Member,
    mut next_fetch: Instant,
) -> Verdict {
    let (committee, held) = (trust.committee(), trust.newest_period());
    let founding = Trust::new(trust.network().clone());
    let witnesses = Witness::all(transport, trust, receipt);
    let hear = |witness| async move { Some((witness, Witness::hear(witness).await?)) };
    let mut asking = FuturesUnordered::from_iter(witnesses.iter().map(hear));
    // The origin may lie and hold stolen keys, so their owners get the first word.
    let mut pass_at = Some(Instant::now() + PATIENCE);
    let pass =
        |witness| async move { Some((witness, Witness::hear_through(witness, origin).await?)) };
    let (mut passing, mut fetching) = (FuturesUnordered::new(), FuturesUnordered::new());
    let mut tally = Tally::default();
    while tally.count(trust, Stance::Confirms) < committee.quorum() {
        if (pass_at.take_if(|at| asking.is_empty() || Instant::now() >= *at)).is_some() {
            passing.extend(witnesses.iter().filter(|it| !it.was_reached()).map(pass));
        }
        let offer = tally.best_offer(trust);
        if asking.is_empty() && passing.is_empty() && offer.is_none() && fetching.is_empty() {
            return Verdict::Unconfirmed;
        }
        // Liars can stall no more than their own downloads, and each further one would take from the link.
        if Instant::now() >= next_fetch
            && fetching.len() <= committee.liars()
            && let Some(index) = offer
        {
            let (holder, period) = tally.untried.swap_remove(index);
            if period == Period(0) {
                return Verdict::Replaced(founding.clone().into());
            }
            // A list that the authorities have disowned has no say in which is theirs.
            let base = if period > held { trust } else { &founding };
            fetching.push(learned(transport, base, holder, period));
            next_fetch = Instant::now() + PATIENCE;
        }
        tokio::select! {
            Some(heard) = asking.next() => {
                if let Some((witness, stance)) = heard {
                    tally.add(witness.member, stance);
                }
            }
            Some(heard) = passing.next() => tally.passed_on.extend(heard),
            Some(fetched) = fetching.next() => match fetched {
                Some(other) => return Verdict::Replaced(other.into()),
                None => next_fetch = Instant::now(),
            },
            () = sleep(LOOK_INTERVAL) => {}
        }
    }
    let rests_on_origin = tally.count_direct(Stance::Confirms) < committee.quorum();
    match rests_on_origin && is_refuted(transport, &founding, receipt, &tally.heard).await {
        true => Verdict::Unconfirmed,
        false => Verdict::Confirmed,
    }
}

/// Whether one of those who named another list gives it, and it disowns the receipt's stampers.
///
/// One is enough, since liars can invent no revocation or hand-over. They can only stall their own downloads.
async fn is_refuted(
    transport: &dyn Transport,
    founding: &Trust,
    receipt: &Receipt,
    heard: &[(&Member, Stance)],
) -> bool {
    let fetches = heard.iter().filter_map(|(holder, stance)| match *stance {
        Stance::Names(period) => Some(learned(transport, founding, holder, period)),
        Stance::Confirms => None,
    });
    let mut fetching = FuturesUnordered::from_iter(fetches);
    while let Some(fetched) = fetching.next().await {
        if fetched.is_some_and(|other| upload::is_disowned(&other, receipt)) {
            return true;
        }
    }
    false
}

/// `base`, once it has learned from this holder's list of this period.
async fn learned(
    transport: &dyn Transport,
    base: &Trust,
    holder: &Member,
    period: Period,
) -> Option<Trust> {
    let fetched = published::lean(transport, base, holder, period).await;
    let document = fetched.inspect_err(|error| tracing::debug!(%error, "no document"));
    let mut trust = base.clone();
    trust.learn_at(&document.ok()?, system_time());
    (trust.newest_period() == period).then_some(trust)
}

#[derive(Default)]
struct Tally<'a> {
    heard: Vec<(&'a Member, Stance)>,
    passed_on: Vec<(&'a Witness<'a>, Stance)>,
    /// Who has named another list, and hasn't been asked for it.
    untried: Vec<(&'a Member, Period)>,
}

impl<'a> Tally<'a> {
    fn add(&mut self, member: &'a Member, stance: Stance) {
        self.heard.push((member, stance));
        if let Stance::Names(period) = stance {
            self.untried.push((member, period));
            // Or a liar could time its answer so as to be asked first each time.
            self.untried.shuffle(&mut rand::rng());
        }
    }

    /// How many have said this. What the origin passed on may be signed with stolen keys. So it counts only for
    /// those that are out of reach, and not once an honest one has directly said something else.
    fn count(&self, trust: &Trust, stance: Stance) -> usize {
        let direct = self.count_direct(stance);
        let is_disputed = self.heard.len() - direct > trust.committee().liars();
        let passed_on = (self.passed_on.iter())
            .filter(|(witness, said)| !is_disputed && !witness.was_reached() && *said == stance);
        direct + passed_on.count()
    }

    fn count_direct(&self, stance: Stance) -> usize {
        self.heard.iter().filter(|(_, it)| *it == stance).count()
    }

    /// The place in `untried` of a holder of the list that most have named.
    ///
    /// An earlier list brings back keys that may have been revoked since, so it takes a quorum's word.
    fn best_offer(&self, trust: &Trust) -> Option<usize> {
        let offers = self
            .untried
            .iter()
            .enumerate()
            .filter_map(|(index, (_, period))| {
                let named = self.count(trust, Stance::Names(*period));
                let is_wanted =
                    *period > trust.newest_period() || named >= trust.committee().quorum();
                is_wanted.then_some((named, index))
            });
        offers.max().map(|(_, index)| index)
    }
}
