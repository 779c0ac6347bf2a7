//! The documents from before the run, so that clients can be behind from its first period on.

use std::collections::HashMap;
use std::path::PathBuf;

use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{
    Document, Entry, Flags, Height, Period, PublicKey, Role, UnverifiedDocument,
};
use lanternway_judge::MAX_UNMEASURED_WEIGHT;
use lanternway_log::Leaves;
use lanternway_merge::{MERGE_VERSION, position_weights, record_tenure, round_weight};
use lanternway_net::{Clock, system_time};
use lanternway_server::Archive;
use lanternway_testnet::Node;
use lanternway_testnet::swarm::{Population, Relay, Scanner};

use crate::bodies::Bodies;
use crate::record::Recorder;
use crate::relay_model::RelayModel;
use crate::scenario::Servers;
use crate::scenario::crowd;
use crate::stage::Stage;
use crate::{held_lists, layout, nginx};

/// One for each authority that has a bandwidth file in this round.
pub fn scanners(stage: &Stage, round: u32) -> Vec<Scanner> {
    let settings = &stage.scenario.settings(round).authorities;
    let measuring = stage
        .prepared
        .authorities()
        .iter()
        .enumerate()
        .filter(|(seat, _)| settings.has_bandwidth_file(*seat));
    measuring
        .map(|(_, node)| Scanner {
            authority: node.name.clone(),
            noise: settings.noise,
        })
        .collect()
}

/// The archive of the history, which each of a host's nodes gets a copy of.
pub fn folder(stage: &Stage) -> PathBuf {
    stage.network_dir().join("history")
}

/// The history's last document, if there is one and this host has nodes.
pub fn last(stage: &Stage) -> anyhow::Result<Option<UnverifiedDocument>> {
    let archive = Archive::open(&folder(stage), &stage.network, Clock::system())?;
    Ok(archive
        .newest()
        .map(|document| UnverifiedDocument::clone(&document)))
}

/// Signs the history, stores it in its [`folder`], and returns its log. Every host gets the same bytes.
pub fn build(stage: &Stage, record: Option<(&Bodies, &Recorder)>) -> anyhow::Result<Leaves> {
    let (mut first, mut ancestors) = (None, Vec::new());
    let archive = Archive::open(&folder(stage), &stage.network, Clock::system())?;
    archive.keep_long_history();
    let (mut documents, mut held) = (Vec::new(), held_lists::Writer::new(stage));
    sign(stage, 0, |document| {
        let period = document.period();
        if let Some((bodies, recorder)) = record {
            bodies.annex(period, &document.annex_text())?;
            recorder.record_at(
                stage.schedule().cut(period).min(system_time()),
                bodies.served(period, document.text())?,
            );
        }
        archive.insert(document.clone())?;
        held.add(&document)?;
        first = document.body().log_start();
        ancestors.extend(document.body().parent);
        if stage.scenario.run.servers == Servers::Nginx {
            documents.push(document);
        }
        Ok(())
    })?;
    nginx::write_files(stage, &documents)?;
    Ok(Leaves::new(first.unwrap_or(Height::FIRST), ancestors))
}

/// Signs the history's documents, and then any that are left up to `last_round`'s. Those are as
/// the authorities would make them, if they saw every change at once.
pub fn sign(
    stage: &Stage,
    last_round: u32,
    mut each: impl FnMut(Document) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let signers = stage
        .prepared
        .authorities()
        .iter()
        .map(|node| node.keyring().signer());
    let signing = TestNetwork {
        network: stage.network.clone(),
        identities: Vec::new(),
        signers: signers.collect::<Result<_, _>>()?,
    };
    let (mut others, scanners) = (cache_entries(stage)?, scanners(stage, 1));
    others.extend(crowd::founders(&stage.scenario.crowds));
    let mut period = Period(stage.period(1).0 - u64::from(stage.scenario.run.history));
    let mut parent: Option<Document> = None;
    // Few weights change in a period, and each takes a hash for every scanner.
    let mut voted = HashMap::new();
    let mut sign_next = |population: &Population| {
        let relays = population.listed().map(|relay| Entry {
            weight: *(voted.entry((relay.profile.identity, relay.weight)))
                .or_insert_with(|| voted_weight(relay, &scanners)),
            ..relay.entry()
        });
        let mut body = signing.body(
            period,
            parent.as_ref(),
            relays.chain(others.iter().cloned()).collect(),
        );
        body.height = population.height();
        body.params.clone_from(&stage.scenario.run.params);
        body.position_weights = position_weights(&body.entries);
        body.merge_version = MERGE_VERSION;
        lanternway_format::testing::add_changing_lines(&mut body, parent.as_deref());
        if stage.scenario.proves_keys() {
            testing::prove_keys(&mut body);
        }
        if let Some(parent) = &parent {
            record_tenure(&stage.network, parent.body(), &mut body);
        }
        body.commit_to_parts();
        let document = signing.sign(body);
        each(document.clone())?;
        (parent, period) = (Some(document), period.next());
        Ok(())
    };
    let mut model = RelayModel::new(stage, &mut sign_next)?;
    for round in stage.scenario.run.last_prebuilt() + 1..=last_round {
        if round <= stage.scenario.run.periods {
            model.advance(round)?;
        }
        model.population().map(&mut sign_next).transpose()?;
    }
    Ok(())
}

/// The median of the scanners, as the merge takes it, or with none what the relay's word is worth.
fn voted_weight(relay: &Relay, scanners: &[Scanner]) -> u32 {
    let mut measured: Vec<u32> = scanners
        .iter()
        .map(|scanner| scanner.measure(relay))
        .collect();
    measured.sort_unstable();
    round_weight(
        measured
            .get(measured.len() / 2)
            .copied()
            .unwrap_or(relay.weight.min(MAX_UNMEASURED_WEIGHT)),
    )
}

fn cache_entries(stage: &Stage) -> anyhow::Result<Vec<Entry>> {
    let caches = stage.prepared.caches();
    let entry = |(index, cache): (usize, &Node)| {
        let capacity =
            stage
                .scenario
                .settings(1)
                .caches
                .advertised(index, caches.len(), stage.layout.seed);
        let address = layout::resolve(&cache.url)?.into();
        let mut descriptor = lanternway_announce::describe(
            Role::Cache,
            layout::cache_key(cache)?.public(),
            cache.name.parse()?,
            &[address],
            capacity,
        );
        // nginx can open no sealed question, so it is listed without a key.
        descriptor.profile.onion_key = match stage.scenario.run.servers {
            Servers::Caches => cache.sealing_key()?.public(),
            Servers::Nginx | Servers::TorSizes => PublicKey([0; 32]),
        };
        Ok(Entry {
            flags: Flags::RUNNING | Flags::VALID,
            weight: round_weight(capacity),
            ..Entry::new(descriptor.profile)
        })
    };
    caches.iter().enumerate().map(entry).collect()
}
