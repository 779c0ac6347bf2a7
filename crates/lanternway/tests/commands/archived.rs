//! Audits of an archive's folder.

use lanternway_archive::{Store, check_votes};
use lanternway_format::{BatchHeader, Epoch, Flags, Period, Seat, binary, testing};
use lanternway_protocol::message::{Acceptance, Batch, Certificate};

use crate::checks::{failed, not_checked};
use crate::saved::{PARENT, SAVED, Saved};
use crate::support::succeed;

#[test]
fn a_period_of_a_year_ago_whose_keys_have_expired_is_audited_and_explained_offline() {
    let saved = Saved::round_of_last_year(Flags::RUNNING | Flags::VALID, |body| {
        body.entries.push(testing::entry(1))
    });
    let (dir, net, child) = (saved.dir(), &saved.net, &saved.child);
    let store = Store::open(&dir.join("archive"), net.network.clone()).unwrap();
    let later = net.sign(net.body(child.period().next(), Some(child), Vec::new()));
    for list in [&saved.parent, child, &later] {
        store.add(list).unwrap();
    }
    store
        .add_votes(child.id(), &binary::seal(&saved.evidence))
        .unwrap();

    let line = |words: &str| format!("{words} --network network.toml --saved archive");
    let then = |words| succeed(dir, &line(&format!("{words} --period {}", child.period())));
    assert_eq!(then("audit merge")["repeated"], true);
    assert_eq!(then("explain relay1")["votes"].as_array().unwrap().len(), 9);
    assert_eq!(succeed(dir, &line("audit chain"))["documents"], 3);

    let twin = saved.doctored(child, |body| body.entries.clear());
    store.add(&net.trust().verify(twin).unwrap()).unwrap();
    assert_eq!(then("audit merge")["digest"], child.digest().to_string());
    failed(dir, &line("audit chain"), "two lists for period 101");
    assert_eq!(
        succeed(dir, &line("audit split 101.txt"))["signers"][5],
        "authority5"
    );
}

/// An archive of so many lists, with the votes of some, and the command that audits it.
fn with_votes(lists: u64, held: impl Fn(u64) -> bool) -> (Saved, &'static str) {
    let saved = Saved::round(Flags::VALID, |_| {});
    let (net, mut parent) = (&saved.net, None);
    let store = Store::open(&saved.dir().join("archive"), net.network.clone()).unwrap();
    for period in 1..=lists {
        let list = net.sign(net.body(Period(period), parent.as_ref(), Vec::new()));
        let list = parent.insert(list);
        store.add(list).unwrap();
        if held(period) {
            store.add_votes(list.id(), b"votes").unwrap();
        }
    }
    (saved, "audit chain --network network.toml --saved archive")
}

#[test]
fn an_archive_whose_votes_are_gone_is_not_checked_unless_none_are_expected() {
    let (saved, line) = with_votes(12, |_| false);
    let audit = not_checked(saved.dir(), line, "votes of 11 of these lists");
    assert_eq!(audit["documents"], 12);
    let audit = succeed(saved.dir(), &format!("{line} --votes-from 12"));
    assert!(audit["votes_from"].is_null());

    not_checked(
        saved.dir(),
        &format!("{line} --save kept"),
        "lacks the votes",
    );
    not_checked(
        saved.dir(),
        "audit chain --network network.toml --saved kept",
        "didn't finish",
    );
}

#[test]
#[ignore = "long"]
fn only_votes_that_parity_would_have_named_may_be_older_than_an_archive() {
    let (saved, line) = with_votes(40, |period| period > 3 && period < 40);
    assert_eq!(succeed(saved.dir(), line)["votes_from"], 4);
    succeed(saved.dir(), &format!("{line} --to 4"));
    not_checked(
        saved.dir(),
        &format!("{line} --to 3"),
        "the latest of period 3",
    );

    let (saved, line) = with_votes(40, |period| period > 4 && period < 40);
    not_checked(saved.dir(), line, "the latest of period 4");
    let (saved, line) = with_votes(40, |period| period != 2);
    not_checked(saved.dir(), line, "the latest of period 2");
}

#[test]
fn a_saved_chain_has_the_votes_that_its_lists_name() {
    let mut saved = Saved::round(Flags::VALID, |_| {});
    succeed(
        saved.dir(),
        &format!("audit chain {SAVED} --to {PARENT} --save copy"),
    );
    let merge = succeed(
        saved.dir(),
        "audit merge --network network.toml --saved copy",
    );
    assert_eq!(merge["repeated"], true);

    saved.evidence.votes[0].content = "other".into();
    for cause in ["not what was signed", "other votes"] {
        let votes = binary::seal(&saved.evidence);
        let checked = check_votes(
            &saved.net.network,
            &votes,
            &saved.child,
            Some(&saved.parent),
        );
        assert!(checked.unwrap_err().to_string().contains(cause));
        saved.evidence.votes.remove(0);
    }
}

#[test]
fn votes_are_kept_without_the_true_certificates_that_a_liar_pads_them_with() {
    let saved = Saved::round(Flags::VALID, |_| {});
    let (net, parent) = (&saved.net, saved.parent.body());
    let upload =
        testing::descriptor(1, parent.valid_after).sign(&net.network, &testing::key("relay", 1));
    let header = BatchHeader {
        epoch: Epoch(0),
        origin: Seat(0),
        period: parent.period,
        height: parent.height,
        descriptors: vec![upload.digest()],
    };
    let statement = Acceptance::statement(&net.network, header.period, header.digest(), 1);
    let accept = |seat: u8| Acceptance {
        mask: 1,
        endorsement: net.signers[usize::from(seat)].endorse(Seat(seat), &statement),
    };
    let descriptors = vec![upload.bytes().clone()];
    let certificate = Certificate {
        batch: Batch {
            header,
            descriptors,
        },
        acceptances: (0..6).map(accept).collect(),
    };
    let mut padded = saved.evidence.clone();
    padded.certificates = vec![certificate; 3];
    let kept = check_votes(
        &net.network,
        &binary::seal(&padded),
        &saved.child,
        Some(&saved.parent),
    );
    assert!(kept.unwrap() == binary::seal(&saved.evidence));
}
