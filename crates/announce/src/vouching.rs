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

use crate::testimony::{Testimony, Witness};
use crate::{PATIENCE, published};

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
/// `learn_from_owner` gives it what the owner's client has, which normally comes first.
pub(crate) async fn catch_up(
    transport: &dyn Transport,
    trust: &mut Trust,
    receipt: &Receipt,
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
            verdict = poll(transport, trust, receipt, fetch_from) => verdict,
            verdict = owners => verdict,
        };
        match verdict {
            // Where no sealing key is known, the path can write the answers. But it can't write the stamps,
            // which show how long the chain is at least.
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
    mut next_fetch: Instant,
) -> Verdict {
    let (committee, held) = (trust.committee(), trust.newest_period());
    let founding = Trust::new(trust.network().clone());
    let hear = |(member, sealing)| async move {
        let witness = Witness {
            transport,
            trust,
            member,
            sealing,
            has_stamped: has_stamped(trust, receipt, member),
        };
        Some((member, witness.hear().await?))
    };
    let mut asking = FuturesUnordered::from_iter(trust.sealings().map(hear));
    let (mut tally, mut fetching) = (Tally::default(), FuturesUnordered::new());
    while tally.count(Testimony::Confirms) < committee.quorum() {
        let offer = tally.best_offer(trust);
        if asking.is_empty() && offer.is_none() && fetching.is_empty() {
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
                if let Some((member, testimony)) = heard {
                    tally.add(member, testimony);
                }
            }
            Some(fetched) = fetching.next() => match fetched {
                Some(other) => return Verdict::Replaced(other.into()),
                None => next_fetch = Instant::now(),
            },
            () = sleep(LOOK_INTERVAL) => {}
        }
    }
    Verdict::Confirmed
}

fn has_stamped(trust: &Trust, receipt: &Receipt, member: &Member) -> bool {
    let committee = trust.committee_at(receipt.batch.epoch);
    let mut stampers =
        (receipt.stamps.iter()).filter_map(|it| committee?.member(it.endorsement.seat));
    stampers.any(|it| it.identity == member.identity)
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
    heard: Vec<Testimony>,
    /// Who has named another list, and hasn't been asked for it.
    untried: Vec<(&'a Member, Period)>,
}

impl<'a> Tally<'a> {
    fn add(&mut self, member: &'a Member, testimony: Testimony) {
        self.heard.push(testimony);
        if let Testimony::Names(period) = testimony {
            self.untried.push((member, period));
            // Or a liar could time its answer so as to be asked first each time.
            self.untried.shuffle(&mut rand::rng());
        }
    }

    fn count(&self, testimony: Testimony) -> usize {
        self.heard.iter().filter(|it| **it == testimony).count()
    }

    /// The place in `untried` of a holder of the list that most have named.
    ///
    /// An earlier list brings back sealing keys that may have been stolen since, so it takes a quorum's word.
    fn best_offer(&self, trust: &Trust) -> Option<usize> {
        let offers = self
            .untried
            .iter()
            .enumerate()
            .filter_map(|(index, (_, period))| {
                let named = self.count(Testimony::Names(*period));
                let is_wanted =
                    *period > trust.newest_period() || named >= trust.committee().quorum();
                is_wanted.then_some((named, index))
            });
        offers.max().map(|(_, index)| index)
    }
}
