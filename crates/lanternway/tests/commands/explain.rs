//! Causes that a running network takes too long to reach, explained from a saved folder.

use std::fs;
use std::time::Duration;

use lanternway_format::admission::params::PER_IPV4;
use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{Body, Document, Entry, Epoch, Flags, Height, Period, binary};
use lanternway_merge::{Opinion, Settings, Vote};
use lanternway_net::system_time;
use lanternway_protocol::message::SignedVote;
use lanternway_protocol::{Claim, Evidence};
use serde_json::Value;

use crate::support::succeed;

/// The period, and the height, of the document that is voted on.
const PARENT: u64 = 100;

/// What `explain` says of `relay` after a round in which all nine vote `flags` for every entry.
fn explain(relay: &str, flags: Flags, edit_parent: impl FnOnce(&mut Body)) -> Value {
    let net = TestNetwork::new(system_time(), Duration::from_secs(60));
    let grandparent = net.sign(net.body(Period(PARENT - 1), None, Vec::new()));
    let mut body = net.body(Period(PARENT), Some(&grandparent), Vec::new());
    body.height = Height(PARENT);
    edit_parent(&mut body);
    body.entries.sort_by_key(|entry| entry.profile.identity);
    let parent = net.sign(body);
    let evidence = unanimous(&net, &parent, flags);
    let merged = evidence.recompute(&net.trust(), Some(&parent)).unwrap();
    let child = net.sign(Body::clone(merged.document.unverified_body()));

    let folder = tempfile::tempdir().unwrap();
    let save = |name: &str, bytes: &[u8]| fs::write(folder.path().join(name), bytes).unwrap();
    save("network.toml", net.network.file().to_toml().as_bytes());
    for document in [&parent, &child] {
        save(&format!("{}.txt", document.period()), document.text());
        save(
            &format!("{}.annex", document.period()),
            &document.annex_text(),
        );
    }
    let name = format!("{}.evidence", child.period());
    save(&name, &binary::seal(&evidence));
    let line = format!("explain --network network.toml --saved . {relay}");
    succeed(folder.path(), &line)
}

fn unanimous(net: &TestNetwork, parent: &Document, flags: Flags) -> Evidence {
    let (period, entries) = (parent.period().next(), &parent.body().entries);
    let opinion = Opinion {
        known: Flags::all(),
        set: flags,
        ..Opinion::default()
    };
    let seats = net.network.founders().seats().zip(&net.signers);
    let votes = seats.map(|(seat, signer)| {
        let vote = Vote {
            certificate: signer.certificate,
            handover: None,
            next_handover: None,
            revocations: Vec::new(),
            uploads: Vec::new(),
            listed: vec![opinion; entries.len()],
            newcomers: Vec::new(),
            settings: Settings::default(),
        };
        let content = vote.encode(entries);
        let claim = Claim {
            topic: lanternway_protocol::Topic::Vote {
                parent: parent.period(),
            },
            epoch: Epoch(0),
            period,

            subject: SignedVote::subject(seat, period, Some(parent.id()), &content),
        };
        SignedVote {
            signed: claim.sign(&net.network, signer, seat),
            parent: Some(parent.id()),
            content: content.into(),
        }
    });
    Evidence {
        period,
        votes: votes.collect(),
        certificates: Vec::new(),
    }
}

#[test]
fn an_idle_relay_is_warned_of_and_then_said_to_be_dropped() {
    let idle_for = |documents: u64| {
        explain("relay1", Flags::VALID, |body| {
            body.entries.push(Entry {
                flags: Flags::VALID,
                idle_since: Some(Height(PARENT + 1 - documents)),
                ..testing::entry(1)
            });
        })
    };
    let last = idle_for(Entry::IDLE_DOCUMENTS - 1);
    assert_eq!(last["listed"], true);
    let reason = last["reason"].as_str().unwrap();
    assert!(
        reason.ends_with("dropped from the next document"),
        "{reason}"
    );

    let dropped = idle_for(Entry::IDLE_DOCUMENTS);
    assert_eq!(dropped["listed"], false);
    assert_eq!(
        dropped["reason"],
        "it was dropped with this document, after 24 without Running or an upload"
    );
}

#[test]
fn a_relay_past_its_address_limit_is_told_why_it_lacks_valid() {
    let valid = |relay: &str, limit: u32| {
        let explanation = explain(relay, Flags::RUNNING | Flags::VALID, |body| {
            let (incumbent, mut second) = (testing::entry(1), testing::entry(2));
            second.profile.ipv4 = incumbent.profile.ipv4;
            second.flags = Flags::RUNNING;
            body.entries = vec![incumbent, second];
            body.params.insert(PER_IPV4.name.parse().unwrap(), limit);
        });
        let mut flags = explanation["flags"].as_array().unwrap().iter();
        let valid = flags.find(|tally| tally["flag"] == "Valid").unwrap();
        assert_eq!(valid["yes"], 9);
        let reason = valid["reason"].as_str().unwrap().to_owned();
        (valid["set"] == true, reason)
    };
    let crowded = "taken away: too many relays share its address";
    assert_eq!(valid("relay2", 1), (false, crowded.into()));
    assert_eq!(valid("relay1", 1), (true, "unchanged".into()));
    assert_eq!(valid("relay2", 2), (true, "changed by a majority".into()));
}
