use std::fs;

use lanternway_files::keyring::{handover_text, read_handover};
use lanternway_format::{Member, Sealing, Seat};
use tempfile::tempdir;

use crate::founding::{found, init};
use crate::handover::{CURRENT, write_document};
use crate::support::{fail, run, succeed};

fn assemble(founders: &str, vacant: u8) -> String {
    let files = Vec::from_iter(founders.chars().map(|name| format!("{name}.toml"))).join(" ");
    format!(
        "network assemble --name demo --genesis 2026-01-01T00:00:00Z --vacant {vacant} --out {founders}{vacant} {files}"
    )
}

#[test]
fn vacant_seats_come_last_and_leave_a_member_to_spare() {
    let folder = tempdir().unwrap();
    let dir = folder.path();
    found(dir);
    let made = succeed(dir, &assemble("abcdefg", 2));
    assert_eq!((&made["quorum"], &made["liars"]), (&6.into(), &2.into()));
    assert_eq!(made["without_sealing_key"].as_array().unwrap().len(), 0);
    let network = lanternway_files::read_network(&dir.join("abcdefg2")).unwrap();
    for seat in [Seat(7), Seat(8)] {
        let member = network.founders().member(seat).unwrap();
        assert_eq!(*member, Member::vacancy(seat));
        assert_eq!(network.sealing(seat, member, None), Sealing::Unknown);
    }
    fail(dir, &assemble("abcdef", 3), 1, "only 6 of the 9 seats");
    fail(dir, &assemble("abcd", 5), 1, "only 4 of the 9 seats");
    fail(dir, &assemble("abcd", 31), 1, "there are 35 authorities");
    assert!(!dir.join("abcdef3").exists());
}

#[test]
fn a_small_network_is_told_that_it_cannot_grow() {
    let folder = tempdir().unwrap();
    found(folder.path());
    for (founders, vacant, is_told) in [("abcde", 0, true), ("abcdefgh", 1, false)] {
        let said = run(folder.path(), &assemble(founders, vacant)).stderr;
        assert_eq!(said.contains("never have more than 5"), is_told, "{said}");
    }
}

#[test]
fn two_of_nine_seats_can_be_vacated_and_filled_again() {
    let folder = tempdir().unwrap();
    let dir = folder.path();
    found(dir);
    write_document(dir, |_| {});
    let network = lanternway_files::read_network(&dir.join("network.toml")).unwrap();
    let draft = |name: &str, to: &str, from: u64| {
        format!("handover draft {CURRENT} --replace {name} {to} --from {from} --out draft-{name}")
    };
    let approve = |by: &str, name: &str| {
        format!(
            "handover approve {CURRENT} --identity {by}/offline/identity.key --out {name}-by-{by} draft-{name}"
        )
    };
    let mut done = Vec::new();
    for (name, from) in [("i", 2), ("h", 3)] {
        succeed(dir, &draft(name, "--vacant", from));
        let approvals = ["a", "b", "c", "d", "e", "f"].map(|by| {
            succeed(dir, &approve(by, name));
            format!("{name}-by-{by}")
        });
        let approvals = approvals.join(" ");
        succeed(
            dir,
            &format!("handover combine {CURRENT} --out {name}-done {approvals}"),
        );
        let finished = read_handover(&dir.join(format!("{name}-done")), &network).unwrap();
        done.push(finished.handover);
        write_document(dir, |body| body.handovers = done.clone());
    }
    fail(dir, &draft("g", "--vacant", 4), 1, "only 6 of the 9 seats");
    fail(dir, &draft("vacant-8", "--vacant", 4), 1, "vacant already");

    succeed(dir, &init("j"));
    let filled = succeed(dir, &draft("vacant-8", "--with j.toml", 4));
    assert_eq!(filled["incoming"]["name"], "j");

    // An approver doesn't rely on the drafter's program.
    let mut third = read_handover(&dir.join("draft-vacant-8"), &network).unwrap();
    (third.handover.seat, third.handover.member) = (Seat(6), Member::vacancy(Seat(6)));
    fs::write(dir.join("draft-g"), handover_text(&network, &third)).unwrap();
    fail(dir, &approve("a", "g"), 1, "only 6 of the 9 seats");
}
