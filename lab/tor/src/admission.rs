//! Whether the authorities would admit a population and its changes, judged offline.

use lanternway_format::{
    Body, Digest, Entry, Network, Nickname, Period, Profile, PublicKey, Seat, SignedDescriptor,
    Timestamp, UnverifiedDocument,
    admission::{self, Crowding, params::Rules},
    testing::TestNetwork,
};
use lanternway_merge::{
    Ballot, Opinion, Vote,
    budget::{Budgets, Part},
};

use crate::Relay;

/// A relay that would not be listed as it wants to be.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Refusal {
    pub nickname: Nickname,
    pub cause: String,
}

impl Refusal {
    fn of(profile: &Profile, cause: String) -> Self {
        Self {
            nickname: profile.nickname,
            cause,
        }
    }
}

/// The relays that the default rules refuse when all found a network at once: size, signatures, date, address
/// class, the limits on an address, and the budgets. Only the probe is left out.
pub fn refusals(relays: &[Relay], network: &Network, now: Timestamp) -> Vec<Refusal> {
    let mut crowding = Crowding::new(&Rules::after(network, None));
    let mut budgets = Budgets::new(network);
    let mut admit = |relay: &Relay| -> anyhow::Result<()> {
        let upload = relay.descriptor(network, now).sign(network, &relay.key);
        let received = SignedDescriptor::parse(upload.bytes().clone())?;
        received.verify(network)?;
        admission::check(received.descriptor(), network, now)?;
        crowding.add(received.profile().address())?;
        spend(&mut budgets, None, received.profile())
    };
    let refusal = |relay: &Relay| {
        let error = admit(relay).err()?;
        Some(Refusal::of(&relay.entry.profile, error.to_string()))
    };
    relays.iter().filter_map(refusal).collect()
}

/// The relays whose upload is over a budget, when all that follow `parent` come at once.
pub fn refused_changes(relays: &[Relay], network: &Network, parent: &Body) -> Vec<Refusal> {
    let uploads = relays.iter().filter(|relay| relay.uploads);
    over_budget(
        uploads.map(|relay| relay.entry.profile.clone()),
        network,
        parent,
        "in its hour",
    )
}

/// The entries that are over a budget, when all get a new key and a new version at once.
pub fn refused_rekeys(network: &Network, body: &Body) -> Vec<Refusal> {
    let rekeyed = body.entries.iter().map(|entry| Profile {
        onion_key: PublicKey(Digest::of(&entry.profile.onion_key.0).0),
        version: "10.10.10-fixed".parse().expect("a word"),
        ..entry.profile.clone()
    });
    over_budget(rekeyed, network, body, "when all get new keys")
}

/// The relays whose second address a new network's merge withholds, though it answers.
pub fn withheld_addresses(test: &TestNetwork, body: &Body) -> Vec<Refusal> {
    let claimed = |entry: &Entry| Entry {
        second_confirmed: false,
        idle_since: None,
        ..entry.clone()
    };
    let entries: Vec<_> = body.entries.iter().map(claimed).collect();
    let answers = Opinion {
        second_answers: Some(true),
        ..Opinion::default()
    };
    let vote = Vote {
        listed: vec![answers; entries.len()],
        ..Vote::new(test.signers[0].certificate)
    };
    let parent = UnverifiedDocument::new(test.body(Period(1), None, entries), Vec::new());
    let ballot = |seat: Seat| Ballot {
        seat,
        digest: Digest::default(),
        vote: &vote,
    };
    let ballots: Vec<_> = test.network.founders().seats().map(ballot).collect();
    let merged = lanternway_merge::merge(&test.network, Period(2), Some(&parent), &ballots, []);
    let is_withheld = |entry: &&Entry| {
        entry.is_usable() && entry.profile.second_address().is_some() && !entry.second_confirmed
    };
    let withheld = merged.entries.iter().filter(is_withheld);
    withheld
        .map(|entry| Refusal::of(&entry.profile, "its second address is withheld".into()))
        .collect()
}

fn over_budget(
    profiles: impl Iterator<Item = Profile>,
    network: &Network,
    parent: &Body,
    when: &str,
) -> Vec<Refusal> {
    let mut budgets = Budgets::new(network);
    budgets.advance(network, parent, []);
    let refusal = |profile: Profile| {
        let error = spend(&mut budgets, parent.entry(&profile.identity), &profile).err()?;
        Some(Refusal::of(&profile, format!("{when}, {error}")))
    };
    profiles.filter_map(refusal).collect()
}

fn spend(budgets: &mut Budgets, listed: Option<&Entry>, profile: &Profile) -> anyhow::Result<()> {
    let change = budgets.price(listed, &[], profile);
    budgets.check(change, Part::Origin)?;
    budgets.spend(change);
    Ok(())
}
