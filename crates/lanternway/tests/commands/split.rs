//! Two lists for one period.

use std::fs;
use std::time::Duration;

use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{
    Body, Epoch, Handover, Period, Seat, Timestamp, UnverifiedDocument, VoidPeriods,
};
use lanternway_net::wire;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::stand_in::StandIn;
use crate::support::{fail, run, succeed};

const AUDIT: &str = "audit split --network network.toml";

/// One side of a split: its committee, its keys and its list.
#[derive(Clone)]
struct Side(TestNetwork, Body);

impl Side {
    fn both() -> [Self; 2] {
        let net = TestNetwork::new(Timestamp::from_secs(1_700_000_000), Duration::from_hours(1));
        [1, 2].map(|relay| {
            Self(
                net.clone(),
                net.body(Period(9), None, vec![testing::entry(relay)]),
            )
        })
    }

    /// Gives a seat to the authority of this number, under the name of that one.
    fn hand_over(&mut self, seat: u8, identity: u64, name: u64) {
        let (Self(net, body), identity) = (self, testing::key("authority", identity));
        let epoch = body.handovers.len() as u32 + 1;
        let mut handover = Handover {
            epoch: Epoch(epoch),
            from: Period(epoch.into()),
            seat: Seat(seat),
            member: testing::member(name, &identity),
            approvals: Vec::new(),
        };
        for (seat, identity) in (0..).zip(&net.identities) {
            handover.approve(net.network.id(), Seat(seat), identity);
        }
        body.handovers.push(handover);
        net.signers[usize::from(seat)] = testing::signer(&identity, 1, 0);
        net.identities[usize::from(seat)] = identity;
    }

    fn renew(&mut self, seat: usize, revokes_below: u32) {
        self.0.signers[seat] = testing::signer(&self.0.identities[seat], 2, revokes_below);
    }

    fn sign(&self, seats: std::ops::Range<u8>) -> UnverifiedDocument {
        self.0.sign_by(self.1.clone(), seats)
    }
}

/// Seats 3, 4 and 5 sign both.
fn folder([a, b]: &[Side; 2]) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    let write = |name, bytes: &[u8]| fs::write(folder.path().join(name), bytes).unwrap();
    write("network.toml", a.0.network.file().to_toml().as_bytes());
    write("a", a.sign(0..6).text());
    write("b", b.sign(3..9).text());
    folder
}

fn audit(sides: &[Side; 2]) -> Value {
    let folder = folder(sides);
    let [one, other] =
        ["a b", "b a"].map(|files| succeed(folder.path(), &format!("{AUDIT} {files}")));
    for field in ["signers", "revoked"] {
        let [one, other] = [&one, &other].map(|it| it[field].as_array().unwrap());
        assert!(one.len() == other.len() && one.iter().all(|it| other.contains(it)));
    }
    one
}

#[test]
fn those_that_signed_both_are_named_whichever_keys_they_used_unless_one_was_revoked() {
    let mut sides = Side::both();
    assert_eq!(
        audit(&sides)["signers"],
        json!(["authority3", "authority4", "authority5"])
    );
    sides[1].renew(3, 0);
    sides[1].renew(4, 2);
    // The second list invents a revocation, to excuse its first signer.
    sides[0].renew(3, 0);
    sides[1].0.signers[3] = testing::signer(&sides[1].0.identities[3], 3, 0);
    sides[1].1.keys[3].revoked_below = 3;
    let found = audit(&sides);
    assert_eq!(found["signers"], json!(["authority3", "authority5"]));
    assert_eq!(found["revoked"], json!(["authority4"]));
}

#[test]
fn nobody_is_blamed_for_a_seat_or_a_name_that_changed_hands() {
    let mut sides = Side::both();
    sides[1].hand_over(3, 20, 3);
    assert_eq!(
        audit(&sides)["signers"],
        json!(["authority4", "authority5"])
    );
    // It returns in another seat, under an honest member's name.
    sides[1].hand_over(8, 3, 8);
    assert_eq!(
        audit(&sides)["signers"],
        json!(["authority3", "authority4", "authority5"])
    );

    let mut sides = Side::both();
    for side in &mut sides {
        side.hand_over(3, 20, 20);
        side.hand_over(4, 21, 4);
    }
    assert_eq!(
        audit(&sides)["signers"],
        json!(["authority20", "authority4 of hand-over 2", "authority5"])
    );
}

#[test]
fn what_is_no_split_names_nobody_and_a_voided_split_stays_one() {
    let sides = Side::both();
    let (folder, [a, b]) = (folder(&sides), sides);
    let refused = |list: UnverifiedDocument, cause| {
        fs::write(folder.path().join("c"), list.text()).unwrap();
        fail(folder.path(), &format!("{AUDIT} a c"), 1, cause);
    };
    refused(a.sign(3..9), "both are the same list");
    refused(b.sign(0..5), "it has 5 signatures");
    refused(
        b.sign(0..0)
            .with_signatures(a.sign(0..6).signatures().into()),
        "does not verify",
    );
    refused(
        a.0.sign_by(a.0.body(Period(10), None, Vec::new()), 0..6),
        "periods 9 and 10",
    );

    let (mut file, first, last) = (a.0.network.file().clone(), Period(9), Period(9));
    file.void.push(VoidPeriods { first, last });
    fs::write(folder.path().join("network.toml"), file.to_toml()).unwrap();
    assert_eq!(succeed(folder.path(), &format!("{AUDIT} a b"))["period"], 9);
}

#[test]
fn show_does_not_call_a_split_good() {
    let folder = folder(&Side::both());
    let shown = run(folder.path(), "show --network network.toml a b").stdout;
    assert!(
        shown.contains("THIS IS A SPLIT") && !shown.contains("good"),
        "{shown}"
    );
    assert_eq!(succeed(folder.path(), "show a b")["split"], true);
    assert_eq!(succeed(folder.path(), "show a a")["split"], false);
}

#[test]
fn the_twin_is_found_though_the_first_server_has_the_same_list() {
    let sides = Side::both();
    let (folder, mut file) = (folder(&sides), sides[0].0.network.file().clone());
    for Side(net, body) in sides {
        let (server, list) = (StandIn::start(9, 404), net.sign(body));
        server.serve_newest(&list);
        server.serve(&wire::document_path(9), list.to_text());
        file.fallbacks.push(server.url);
    }
    let dir = folder.path();
    fs::write(dir.join("network.toml"), file.to_toml()).unwrap();
    let found = succeed(dir, &format!("{AUDIT} --save twin a"));
    assert_eq!(found["signers"].as_array().unwrap().len(), 6);
    assert_eq!(succeed(dir, &format!("{AUDIT} a twin/9.txt")), found);
    fail(
        dir,
        &format!("{AUDIT} --from {} a", file.fallbacks[0]),
        1,
        "no twin was found",
    );
}

#[test]
fn a_key_that_has_since_expired_or_been_revoked_proves_nothing_against_its_owner() {
    let mut sides = Side::both();
    let until = sides[1].1.valid_until;
    sides[1].0.signers[3] = testing::expiring_signer(&sides[1].0.identities[3], until);
    let (folder, [mut later, twin]) = (folder(&sides), sides);
    let (dir, server) = (folder.path(), StandIn::start(10, 404));
    let text = run(dir, &format!("{AUDIT} a b")).stdout;
    assert!(
        text.contains("; authority4, authority5 signed both; keys of authority3"),
        "{text}"
    );

    later.renew(4, 2);
    let mut body = later.0.body(Period(10), None, Vec::new());
    body.keys[4].revoked_below = 2;
    server.serve_newest(&later.0.sign(body));
    server.serve(&wire::document_path(9), twin.sign(3..9).text().to_vec());
    let found = succeed(dir, &format!("{AUDIT} --from {} a", server.url));
    assert_eq!(found["doubtful"], json!(["authority3", "authority4"]));
}

#[test]
fn show_pairs_the_relays_of_two_maps_by_address_though_their_ranks_shift() {
    let (sides, family) = (Side::both(), testing::key("family", 0).public());
    let (folder, net) = (folder(&sides), &sides[0].0);
    for (name, period, numbers) in [("a", 1, vec![2, 3, 4, 6]), ("b", 2, vec![1, 2, 3, 4])] {
        let entries = numbers.into_iter().map(|number| {
            let mut entry = testing::entry(number);
            entry.profile.ipv4 = None;
            entry.profile.ipv6 = format!("[2001:db8::{number}]:443").parse().ok();
            entry.profile.family = (number == 3 || number == 4).then_some(family);
            entry.weight = if number == 2 { period } else { 10 * number };
            entry
        });
        let mut body = net.body(Period(period.into()), None, entries.collect());
        body.commit_to_parts();
        let map = net.sign(body).lean().to_map().unwrap();
        fs::write(folder.path().join(name), map.to_text()).unwrap();
    }
    let shown = succeed(folder.path(), "show a b");
    assert_eq!(
        shown["counts"],
        json!({ "added": 1, "removed": 1, "changed": 1 })
    );
    assert_eq!(shown["added"][0]["ipv6"], "[2001:db8::1]:443");
    assert_eq!(shown["removed"][0]["ipv6"], "[2001:db8::6]:443");
    assert_eq!(
        shown["changed"][0]["fields"],
        json!({ "weight": { "old": 1, "new": 2 } })
    );
}

#[test]
fn show_has_the_nicknames_of_whichever_list_has_its_annex() {
    let sides = Side::both();
    let folder = folder(&sides);
    fs::write(
        folder.path().join("b.annex"),
        sides[1].sign(3..9).annex_text(),
    )
    .unwrap();
    let shown = succeed(folder.path(), "show a b");
    assert_eq!(shown["added"][0]["nickname"], "relay2");
    assert_eq!(shown["removed"][0]["nickname"], Value::Null);
}
