//! Which revision and date the agent signs, and when.
//!
//! An agent is one command of its operator, however long it runs. So its first revision is the authorities' time at its
//! start, and it counts on from there. The later of two commands then has the higher revisions, whatever their machines'
//! clocks and folders say, and nothing that a running agent uploads by itself outranks a later farewell.
//!
//! A revision that is ahead of the time would outrank later commands. So it is signed only to pass one that a list, the
//! folder or the key shows, and never on the word of a refusal, which nobody signs.

use std::time::Duration;

use lanternway_format::admission::{Bar, Departures, MAX_DATE_ERROR};
use lanternway_format::{
    AuthoritiesTime, Descriptor, Document, Period, RelayCertificateError, Schedule,
    SignedDescriptor, Standing, Timestamp, revision,
};
use lanternway_net::{SentFrom, system_time};
use tokio::time::sleep;

use super::Agent;
use super::tries::Failure;
use crate::clock::whole_seconds;
use crate::{NoReceipt, listing, succession, time};

/// A descriptor is signed anew once it is this far from the time, well before authorities would refuse its date.
const MAX_AGE: Duration = Duration::from_secs(MAX_DATE_ERROR.as_secs() / 8);

/// More revisions than commands sign in a row without a receipt.
///
/// Where a key's revisions are ahead of the time, the time can't order its commands. But none has signed further than
/// this above the last receipt. So a command's first receipt shows how high earlier ones may have gone, and it then
/// uploads once more, this much higher.
const LEAP: u32 = 64;

/// Where an agent stands in its key's order.
#[derive(Default)]
pub(super) struct Order {
    /// When its command started, at the earliest that the authorities' answers have put it.
    pub start: Option<AuthoritiesTime>,
    /// Whether it reached them at its start, and how many voidings it knows to have come by then.
    pub outset: Option<(bool, u32)>,
    /// The period of the last list that could tell, and how many voidings had come by its cut.
    voided_by: Option<(Period, u32)>,
    /// The lead that may have been added since its start.
    pub later_lead_s: u32,
    /// What that was when it last signed.
    signed_lead_s: u32,
    /// Above each revision that it has signed.
    least: u32,
    /// Above each one of another command that it has found it may pass.
    passing: u32,
    /// The first that it signed.
    first: Option<u32>,
    /// Those that it has signed since its last receipt.
    pub own: Vec<u32>,
    /// Whether it has a receipt that no earlier command can outrank.
    is_settled: bool,
    /// The revision that would get it one.
    leap: Option<u32>,
    /// Whether the last try, which came after a receipt, met a higher revision.
    has_later_rival: bool,
}

impl Order {
    /// Notes how many voidings this list shows to have come before its cut.
    pub fn note_voidings(&mut self, list: &Document) {
        if !listing::is_first_after_voiding(list) {
            self.voided_by = Some((list.period(), list.body().past_voidings().len() as u32));
        }
    }

    /// Ranks the start with the lead of the voidings that are known to have come before it, of the `told` ones.
    fn add_earlier_voidings(&mut self, schedule: &Schedule, told: u32) {
        let (Some(start), Some((_, known)), Some((period, listed))) =
            (&mut self.start, &mut self.outset, self.voided_by)
        else {
            return;
        };
        if period <= schedule.round_at(start.time) {
            let more = listed.min(told).saturating_sub(*known);
            let lead_s = whole_seconds(revision::lead_of(more as usize));
            *known += more;
            start.revision = start.revision.saturating_add(lead_s);
            self.later_lead_s -= lead_s;
            self.signed_lead_s = self.signed_lead_s.saturating_sub(lead_s);
        }
    }
}

impl Agent {
    /// The descriptor to send now. A try repeats the last one, since a key has only so many revisions for each list.
    pub(super) async fn descriptor_to_send(&mut self) -> Result<SignedDescriptor, Failure> {
        let certificate = self.key.get().certificate();
        let signed = (self.signed.clone())
            .filter(|it| self.order.has_later_rival || it.certificate() == certificate.as_ref());
        match (self.ask_time().await, signed) {
            (Ok(now), Some(signed)) if self.is_current(&signed, now) => Ok(signed),
            (Ok(now), _) => Ok(self.sign(now).await?),
            (Err(error), signed) => Ok(signed.ok_or(error)?),
        }
    }

    /// Whether it is to sign nothing new for now. The rival may be a farewell that no list shows yet, and further
    /// revisions could overtake that.
    pub(super) fn note_rivals(&mut self, error: &NoReceipt) -> bool {
        let is_vouched = error.conflicts().len() > self.trust.committee().liars();
        self.order.has_later_rival = is_vouched && self.memory().acknowledged.is_some();
        self.order.has_later_rival
    }

    /// Takes up the description as it is now, to be signed at the next try.
    pub(super) fn revise(&mut self) {
        self.changes.mark_unchanged();
        self.want(self.description.get());
    }

    pub(super) fn want(&mut self, descriptor: Descriptor) {
        (self.wanted, self.signed, self.order.leap) = (descriptor, None, None);
        if self.omits_extras {
            self.wanted.profile.extras = Default::default();
        }
    }

    /// Signs above what it may pass of these revisions from now on, and says whether that is worth another try.
    ///
    /// They come from refusals. So they count only as far as a command that ended before this one can have signed, and
    /// not at all after a receipt, since a rival is then a later command. Anything else must be shown by `list`.
    pub(super) fn pass(&mut self, claims: &[u32], list: Option<&Document>) -> bool {
        let Some(signed) = &self.signed else {
            return false;
        };
        let own = signed.profile().revision;
        let shown = list.and_then(|it| self.shown_by(it, signed.descriptor()));
        let highest = (shown.max(self.rank()).max(self.order.first)).unwrap_or(0);
        let credible = (claims.iter().map(|it| own.max(*it)))
            .filter(|it| *it <= highest.saturating_add(self.margin_s()))
            .filter(|_| self.memory().acknowledged.is_none());
        let passed = credible.max().max(shown.filter(|it| *it >= own));
        let above = passed.map_or(0, |it| it.saturating_add(1));
        self.order.passing = self.order.passing.max(above);
        passed.is_some()
    }

    /// The revision that a list says must be passed, unless that may undo a farewell.
    fn shown_by(&self, list: &Document, own: &Descriptor) -> Option<u32> {
        if !self.is_covered(list) || self.stand_down_for(list).is_some() {
            return None;
        }
        let (network, body) = (self.trust.network(), list.body());
        let departures = Departures::of(body);
        match departures.bar(network, body, departures.edition(network, own)) {
            Some(Bar::Floor) => Some(self.clock.now()?.revision.saturating_sub(1)),
            _ => listing::revision(list, &own.profile.identity),
        }
    }

    /// Notes a receipt, and says whether that settles the order. If not, the next descriptor does.
    pub(super) fn settle(&mut self, signed: &SignedDescriptor) -> bool {
        let (own, margin_s) = (signed.profile(), self.margin_s());
        let now = self.clock.now().map_or(u32::MAX, |it| it.revision);
        let last = signed.certificate().map_or(u32::MAX, |it| it.last_revision);
        self.remember(|it| it.acknowledged = Some(own.revision));
        let order = &mut self.order;
        order.own.clear();
        let is_ahead = own.revision > now.saturating_add(margin_s + 1);
        // That lead may as well be older than earlier commands. The receipt shows that no later one had any when this
        // was signed, so the start can now be ranked with the lead of that moment.
        let led = (order.start.filter(|_| order.signed_lead_s > 0))
            .map(|it| it.revision.saturating_add(order.signed_lead_s));
        let leap = match own.standing {
            Standing::Retired => None,
            _ if is_ahead => own.revision.checked_add(LEAP),
            _ => led.filter(|it| *it > own.revision),
        };
        order.is_settled |= leap.is_none() || order.leap.take() == Some(own.revision);
        order.leap = leap.filter(|it| !order.is_settled && *it <= last);
        self.signed.take_if(|_| order.leap.is_some()).is_none()
    }

    /// The authorities' time, or ours until they have told it. Nothing is signed by this.
    pub(super) fn now(&self) -> Timestamp {
        self.clock.now().map_or_else(system_time, |it| it.time)
    }

    /// By how many revisions two commands' times may be out of order.
    pub(super) fn margin_s(&self) -> u32 {
        whole_seconds(AuthoritiesTime::margin(self.trust.network().schedule()))
    }

    /// The revision that its command is due, until a receipt has given it a place.
    fn rank(&self) -> Option<u32> {
        let time = match self.wanted.profile.standing {
            Standing::Active => self.order.start,
            Standing::Leaving | Standing::Retired => self.clock.now(),
        };
        time.filter(|_| self.memory().acknowledged.is_none())
            .map(|it| it.revision)
    }

    /// Uploads come from the relay's own address, since only those get a turn at its range's budget.
    pub(super) fn own_transport(&self) -> SentFrom<'_> {
        let own = self.wanted.profile.address().map(|it| it.ip());
        SentFrom(own, &*self.transport)
    }

    /// Asks once more if the answers lead to a committee that is new to us.
    pub(super) async fn ask_time(&mut self) -> Result<AuthoritiesTime, NoReceipt> {
        let mut age = self.memory().started.elapsed();
        let heard = match self.ask_committee().await {
            Err(error) if succession::learn(&*self.transport, &mut self.trust, &error).await => {
                age = self.memory().started.elapsed();
                self.ask_committee().await
            }
            outcome => outcome,
        }?;
        // A voiding since the start must not lift it above later commands. After a slow start that may be any, even one in its file.
        let step_s = whole_seconds(revision::lead_of(1));
        let told = heard
            .time
            .revision
            .saturating_sub(revision::at(heard.time.time))
            / step_s;
        let is_prompt = whole_seconds(age) <= self.margin_s();
        let outset = (is_prompt, if is_prompt { told } else { 0 });
        let since = told.saturating_sub(self.order.outset.get_or_insert(outset).1);
        self.order.later_lead_s = since * step_s;
        // A link may return in the middle of a question, and the start must not pass the commands since.
        let age = age + heard.time.time.since(heard.when_asked);
        let start = AuthoritiesTime {
            time: heard.time.time - age,
            revision: (heard.time.revision - since * step_s).saturating_sub(whole_seconds(age)),
        };
        // Nor must it if no clock of this machine has counted a pause since the last answer.
        let earlier = self.order.start.filter(|it| it.time < start.time);
        self.order.start = earlier.or(Some(start));
        if self.memory().acknowledged.is_none() {
            (self.order).add_earlier_voidings(self.trust.network().schedule(), told);
            self.forget_outdated_verdicts(heard.time);
        }
        self.clock.set(heard.time);
        self.unreached = heard.unreached;
        Ok(heard.time)
    }

    /// Without a receipt, it dates farewells by its clock, which a voiding or a pause may have outdated before the list
    /// came. The time is asked before each signature, so none rests on a verdict that this hasn't let stand.
    fn forget_outdated_verdicts(&mut self, told: AuthoritiesTime) {
        let margin_s = self.margin_s();
        let was_right = self.clock.now().is_some_and(|own| {
            own.revision.abs_diff(told.revision) <= margin_s
                && own.time.as_secs().abs_diff(told.time.as_secs()) <= margin_s.into()
        });
        if !was_right {
            self.order.passing = 0;
            self.remember(|it| it.sighting = None);
        }
    }

    async fn ask_committee(&self) -> Result<time::Heard, NoReceipt> {
        time::ask_noting(&self.own_transport(), &self.trust, &*self.note_failure).await
    }

    async fn sign(
        &mut self,
        now: AuthoritiesTime,
    ) -> Result<SignedDescriptor, RelayCertificateError> {
        let margin = AuthoritiesTime::margin(self.trust.network().schedule());
        let next = (self.memory().acknowledged).map_or(0, |it| it.saturating_add(1));
        let least = self.order.least.max(self.order.passing);
        let least = least.max(self.wanted.profile.revision).max(next);
        let revision = (self.order.leap.or(self.rank())).map_or(least, |it| it.max(least));
        // The revision to pass was signed a moment ago, or by faster clocks. If it is further ahead, the key counts on.
        let wait = Some(now.until(revision)).filter(|it| *it <= margin + Duration::from_secs(1));
        let (key, mut descriptor) = (self.key.get(), self.wanted.clone());
        descriptor.profile.revision = revision;
        descriptor.published = now.time + wait.unwrap_or_default();
        if let Some(certificate) = key.certificate() {
            certificate.check_descriptor(&descriptor)?;
        }
        sleep(wait.unwrap_or_default()).await;
        self.order.first.get_or_insert(revision);
        self.order.signed_lead_s = self.order.later_lead_s;
        self.order.own.push(revision);
        // Nothing counts on from a leap that has no receipt, or it would go further than the next command's leap.
        if self.order.leap != Some(revision) {
            self.order.least = revision.saturating_add(1);
            if let Some(note) = self.note_revision.clone() {
                self.scribe.write(move || note(revision)).await;
            }
        }
        self.margin.begin(margin);
        let network = self.trust.network();
        let signed = descriptor.sign_under(network, key.certificate(), |it| key.sign(it));
        Ok(self.signed.insert(signed).clone())
    }

    /// The authorities' clocks may have been corrected since, or periods voided.
    fn is_current(&self, signed: &SignedDescriptor, now: AuthoritiesTime) -> bool {
        let behind_s = (self.rank().unwrap_or(0)).saturating_sub(signed.profile().revision);
        u64::from(behind_s) <= MAX_AGE.as_secs()
            && now.time.0.abs_diff(signed.descriptor().published.0) <= MAX_AGE.as_millis() as u64
    }
}
