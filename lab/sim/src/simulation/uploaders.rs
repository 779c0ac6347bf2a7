//! Who uploads in a script's run: the adversary's uploaders, and honest relays with new onion keys.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddrV4},
    time::Duration,
};

use lanternway_agents::Folder;
use lanternway_format::{
    Descriptor, Digest, ExitPolicy, Period, PublicKey, Receipt, SignedDescriptor, revision,
};
use lanternway_protocol::UploadError;
use rand::seq::IteratorRandom as _;

use super::{Happening, Simulation};
use crate::{
    Hosts,
    gauges::{RECEIPT, millis},
    plan::{ORIGIN, SEATS, unspared},
    population::{self, GONE_PORT},
    script::{Answers, Keys, PREBUILT, Renewal, Revisions, Uploader},
    search::Move,
    verdict::{Verdict, ensure},
};

/// The uploads that one address may have open at an authority, and the most addresses of one uploader.
const OPEN_PER_ADDRESS: u32 = 64;
const MAX_ADDRESSES: u32 = 256;

/// Honest uploads before each cut, spread evenly, and around it.
const SPREAD_UPLOADS: u32 = 6;
const UPLOADS_AT_THE_CUT: u32 = 3;

/// An honest relay asks the next authority after this long, and must have a receipt within that.
const AGENT_PATIENCE: Duration = Duration::from_secs(2);
const RECEIPT_WITHIN: Duration = Duration::from_secs(30);

/// An upload that is due or open.
#[derive(Clone, Copy)]
pub(crate) enum Post {
    /// By the script's move, at an authority: which of its open uploads, and for which time.
    Hostile {
        index: usize,
        origin: usize,
        slot: u32,
        time: u32,
    },
    /// An honest relay's attempt with this number. Past the last relay, the first has a new key again.
    Honest { relay: u32, attempt: usize },
}

#[derive(Default)]
pub(crate) struct Uploads {
    /// Each open upload, and when it was posted.
    tickets: BTreeMap<u64, (Post, Duration)>,
    /// The honest relays that have no receipt yet: when each starts, and its next attempt.
    waiting: BTreeMap<u32, (Duration, usize)>,
    /// What each of those has signed.
    signed: BTreeMap<u32, SignedDescriptor>,
    /// What honest relays have uploaded.
    honest: Vec<SignedDescriptor>,
}

impl Uploads {
    pub fn are_over(&self) -> bool {
        self.waiting.is_empty()
    }
}

impl<'a> Simulation<'a> {
    pub fn schedule_posts(&mut self) {
        let plan = self.facts.plan;
        for (index, uploader) in self.uploaders() {
            let (span, open) = (
                plan.times(uploader.span),
                uploader.open.min(OPEN_PER_ADDRESS * MAX_ADDRESSES),
            );
            for (origin, slot) in unspared(&uploader.spares)
                .iter()
                .flat_map(|origin| (0..open).map(move |slot| (origin, slot)))
            {
                let at = span.start + Duration::from_millis(uploader.pace_ms.into()) * slot;
                self.schedule(
                    at,
                    Happening::Post(Post::Hostile {
                        index,
                        origin,
                        slot,
                        time: 0,
                    }),
                );
            }
        }
        // Honest relays try the uploaders' victims first, so that a flood at one authority shows.
        let targets = self
            .uploaders()
            .flat_map(|(_, uploader)| unspared(&uploader.spares).iter());
        let mut victims: Hosts = targets
            .filter(|seat| !plan.liars.contains(*seat) && !plan.down.contains(*seat))
            .collect();
        if victims.count() == 0 {
            victims = unspared(&[]);
        }
        if plan.script.as_ref().is_some_and(|script| script.is_quiet) {
            return;
        }
        let mut relays = 0..;
        for period in (PREBUILT.0 + 1..=plan.periods).map(Period) {
            let (begin, cut) = (plan.cut(period.previous()), plan.cut(period));
            let spread =
                (1..=SPREAD_UPLOADS).map(|n| begin + (cut - begin) * n / (SPREAD_UPLOADS + 1));
            let near = (0..UPLOADS_AT_THE_CUT)
                .map(|n| cut + Duration::from_secs(n.into()) - Duration::from_millis(1100));
            for (at, relay) in spread.chain(near).zip(&mut relays) {
                let attempt = victims.iter().choose(&mut self.rng).unwrap_or(0);
                self.uploads.waiting.insert(relay, (at, attempt));
                self.schedule(at, Happening::Post(Post::Honest { relay, attempt }));
            }
        }
    }

    pub fn make_post(&mut self, post: Post) -> Verdict {
        let now = self.facts.now;
        let (origin, descriptor, sender) = match post {
            Post::Hostile {
                index,
                origin,
                slot,
                time,
            } => {
                let Some((descriptor, sender)) = self.hostile_upload(index, origin, slot, time)
                else {
                    return Ok(());
                };
                (self.holder(origin), descriptor, sender)
            }
            Post::Honest { relay, attempt } => {
                let waiting = self.uploads.waiting.get_mut(&relay);
                let Some((since, next)) = waiting.filter(|(_, next)| *next == attempt) else {
                    return Ok(());
                };
                ensure!(
                    now < *since + RECEIPT_WITHIN
                        || self
                            .checks
                            .owing_receipts(&self.facts, *since, None)
                            .count()
                            == 0,
                    UploadSucceeds,
                    "a listed relay has had no receipt for its new key since {since:.3?}"
                );
                *next += 1;
                let again = Post::Honest {
                    relay,
                    attempt: attempt + 1,
                };
                self.schedule(now + AGENT_PATIENCE, Happening::Post(again));
                let Some(descriptor) = self.honest_upload(relay) else {
                    return Ok(());
                };
                self.uploads.honest.push(descriptor.clone());
                let sender = descriptor.profile().ipv4.map(|address| *address.ip());
                (
                    self.holder(attempt % SEATS),
                    descriptor,
                    sender.expect("every listed relay has one"),
                )
            }
        };
        let ticket = self.upload(origin, descriptor, Some(sender.into()));
        self.uploads.tickets.insert(ticket, (post, now));
        Ok(())
    }

    /// An honest relay's new onion key, once it has been told the time.
    fn honest_upload(&mut self, relay: u32) -> Option<SignedDescriptor> {
        if !self.uploads.signed.contains_key(&relay) {
            let (number, now) = (relay % population::HONEST, ORIGIN + self.facts.now);
            let signing = self.signing(number, Folder::Kept)?;
            let (key, mut descriptor) = population::listed(number, now);
            let commands = self.facts.relays.listed(&descriptor.profile);
            renew(&mut descriptor, 1 + relay / population::HONEST);
            let signed = commands.sign(&self.network, (key, descriptor), signing, now);
            self.uploads.signed.insert(relay, signed);
        }
        self.uploads.signed.get(&relay).cloned()
    }

    /// Takes the answer to any upload.
    pub fn answer_post(
        &mut self,
        host: usize,
        ticket: u64,
        result: &Result<Receipt, UploadError>,
    ) -> Verdict {
        let Some((mut post, posted)) = self.uploads.tickets.remove(&ticket) else {
            return Ok(());
        };
        let (now, plan, is_honest) = (self.facts.now, self.facts.plan, self.facts.is_honest(host));
        if let (Err(error), true) = (result, is_honest) {
            self.gauges.refused(error, now - posted);
        }
        match (&mut post, result) {
            (Post::Hostile { index, time, .. }, _) => {
                let again = Duration::from_millis(self.uploader(*index).again_ms.into());
                *time += 1;
                if !again.is_zero() {
                    self.schedule(now + again.max(2 * plan.latency), Happening::Post(post));
                }
            }
            // The other checks judge a liar's receipts. Here the relay simply goes on without one.
            _ if !is_honest => {}
            (Post::Honest { relay, .. }, Ok(_)) => {
                self.uploads.waiting.remove(relay);
                self.gauges.raise(RECEIPT, millis(now - posted));
            }
            (_, Err(error)) => {
                ensure!(
                    !self
                        .checks
                        .owing_receipts(&self.facts, posted, Some(error))
                        .contains(host),
                    UploadSucceeds,
                    "host {host} refuses a listed relay's new key of {posted:.3?}: {error}"
                );
            }
        }
        Ok(())
    }

    fn uploaders(&self) -> impl Iterator<Item = (usize, &'a Uploader)> + use<'a> {
        let moves = self
            .facts
            .plan
            .script
            .iter()
            .flat_map(|script| &script.moves);
        moves.enumerate().filter_map(|(index, each)| match each {
            Move::Upload(uploader) => Some((index, uploader)),
            _ => None,
        })
    }

    fn uploader(&self, index: usize) -> &'a Uploader {
        let found = self.uploaders().find(|(other, _)| *other == index);
        found.expect("only an uploader's move posts").1
    }

    /// A descriptor, and the address that posts it.
    fn hostile_upload(
        &mut self,
        index: usize,
        origin: usize,
        slot: u32,
        time: u32,
    ) -> Option<(SignedDescriptor, Ipv4Addr)> {
        let (plan, uploader) = (self.facts.plan, self.uploader(index));
        let span = Some(plan.times(uploader.span))
            .filter(|span| self.facts.now < span.end && !self.is_script_over())?;
        let ranges = (uploader
            .open
            .div_ceil(OPEN_PER_ADDRESS)
            .max(uploader.ranges))
        .min(MAX_ADDRESSES);
        let sender = Ipv4Addr::new(20, (slot % ranges) as u8, 0, 1);
        let times = |renewal| if uploader.renews == renewal { time } else { 0 };
        let dates = uploader.more_dates.saturating_add(1).min(uploader.open);
        let set =
            times(Renewal::Key) * SEATS as u32 + if uploader.is_split { origin as u32 } else { 0 };
        let number = set
            .wrapping_mul(uploader.open.div_ceil(dates))
            .wrapping_add(slot / dates);
        let age = (slot % dates + times(Renewal::Date).wrapping_mul(dates)) % 1800;
        let published = ORIGIN + span.start - Duration::from_secs(age.into());
        let own = population::count(plan) - population::HONEST;
        let (key, mut descriptor) = match uploader.keys {
            Keys::Others => {
                let honest = &self.uploads.honest;
                return Some((
                    honest.iter().rev().cycle().nth(slot as usize)?.clone(),
                    sender,
                ));
            }
            Keys::New => {
                let [_, _, high, low] = (number / ranges).to_be_bytes();
                let ip = Ipv4Addr::new(20, (number % ranges) as u8, low, 100 + high % 100);
                let port = if uploader.answers == Answers::All {
                    9001
                } else {
                    GONE_PORT
                };
                population::newcomer(number, SocketAddrV4::new(ip, port), published)
            }
            Keys::Listed | Keys::Unchanged => {
                let (key, descriptor) =
                    population::listed(population::HONEST + number % own, published);
                (key.clone(), descriptor)
            }
        };
        if uploader.keys != Keys::Unchanged {
            match uploader.revisions {
                Revisions::Timed => descriptor.profile.revision = revision::at(ORIGIN + span.start),
                Revisions::Last => descriptor.profile.revision = u32::MAX - 2,
            }
            renew(&mut descriptor, 1 + times(Renewal::Revision));
            descriptor.profile.policy = policy(uploader.ports, descriptor.profile.onion_key);
        }
        descriptor.profile.standing = uploader.standing;
        let answers = uploader.keys != Keys::New || uploader.answers != Answers::None;
        *self
            .facts
            .relays
            .hostile
            .entry(descriptor.profile.identity)
            .or_default() |= answers;
        let forger = population::listed(0, published).0;
        Some((
            descriptor.sign(
                &self.network,
                if uploader.is_forged { forger } else { &key },
            ),
            sender,
        ))
    }
}

fn renew(descriptor: &mut Descriptor, revisions: u32) {
    let profile = &mut descriptor.profile;
    profile.revision = profile.revision.saturating_add(revisions);
    profile.onion_key = PublicKey(Digest::of_value(&(profile.identity, revisions)).0);
}

/// A policy that hardly any other relay has.
fn policy(ports: u32, seed: PublicKey) -> ExitPolicy {
    let steps = seed.0.iter().cycle().take(ports.min(160) as usize);
    let ports = steps.scan(10_000, |port, step| {
        *port += 2 + u32::from(*step);
        Some(port.to_string())
    });
    let text = format!("accept:{}", ports.collect::<Vec<_>>().join(","));
    text.parse().unwrap_or_else(|_| ExitPolicy::reject_all())
}
