//! Audits of an archive's folder.

use bytes::Bytes;
use lanternway_archive::Store;
use lanternway_format::{BatchHeader, Digest, Epoch, Flags, Period, Seat, binary, testing};
use lanternway_protocol::message::{Acceptance, Batch, Certificate, SignedVote};
use lanternway_protocol::{Evidence, check_votes};

use crate::checks::{failed, not_checked};
use crate::saved::{PARENT, SAVED, Saved};
use crate::support::succeed;
use crate::votes::votes;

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
    passing_over(None, lists, held)
}

/// The same, with a chain that may leave out one list.
fn passing_over(
    left_out: Option<u64>,
    lists: u64,
    held: impl Fn(u64) -> bool,
) -> (Saved, &'static str) {
    let saved = Saved::round(Flags::VALID, |_| {});
    let (net, mut parent) = (&saved.net, None);
    let store = Store::open(&saved.dir().join("archive"), net.network.clone()).unwrap();
    for period in 1..=lists {
        let evidence = votes(
            net,
            Period(period),
            parent.as_ref(),
            Flags::VALID,
            |_, _| {},
        );
        let mut body = net.body(Period(period), parent.as_ref(), Vec::new());
        body.votes = evidence.votes_digest();
        let list = net.sign(body);
        store.add(&list).unwrap();
        if held(period) {
            store
                .add_votes(list.id(), &binary::seal(&evidence))
                .unwrap();
        }
        if Some(period) != left_out {
            parent = Some(list);
        }
    }
    (saved, "audit chain --network network.toml --saved archive")
}

#[test]
fn the_votes_of_a_passed_over_list_count_as_any_others() {
    let (saved, line) = passing_over(Some(3), 5, |_| true);
    assert_eq!(succeed(saved.dir(), line)["votes_from"], 1);
    let files = std::fs::read_dir(saved.dir().join("archive/lists/0")).unwrap();
    let is_it = |name: &str| name.starts_with("3-") && name.ends_with(".votes");
    let file = (files.flatten()).find(|it| is_it(&it.file_name().to_string_lossy()));
    let file = file.unwrap().path();
    std::fs::write(&file, "other bytes").unwrap();
    failed(saved.dir(), line, "votes of period 3 are damaged");
    std::fs::remove_file(file).unwrap();
    not_checked(saved.dir(), line, "the latest of period 3");
    for option in ["--to 4", "--votes-from 4"] {
        let audit = succeed(saved.dir(), &format!("{line} {option}"));
        assert_eq!(audit["votes_from"], 4);
    }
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
fn an_archive_that_lacks_its_oldest_votes_passes_only_if_its_keeper_says_so() {
    let (saved, line) = with_votes(40, |period| period > 3 && period < 40);
    for options in ["", "--to 3", "--votes-from 3"] {
        not_checked(
            saved.dir(),
            &format!("{line} {options}"),
            "the latest of period 3",
        );
    }
    for options in ["--to 4", "--votes-from 4"] {
        assert_eq!(
            succeed(saved.dir(), &format!("{line} {options}"))["votes_from"],
            4
        );
    }
    let (saved, line) = with_votes(40, |period| period > 4 && period < 40);
    not_checked(saved.dir(), line, "the latest of period 4");
    let (saved, line) = with_votes(40, |period| period != 2);
    not_checked(saved.dir(), line, "the latest of period 2");
}

#[test]
fn votes_that_cannot_be_read_now_are_not_called_damaged() {
    let (saved, line) = with_votes(3, |_| true);
    let files = std::fs::read_dir(saved.dir().join("archive/lists/0")).unwrap();
    let mut files = files.map(|it| it.unwrap().path());
    let file = files.find(|it| it.extension().unwrap() == "votes").unwrap();
    std::fs::remove_file(&file).unwrap();
    // A folder in its place gives a system error at each read.
    std::fs::create_dir(&file).unwrap();
    not_checked(saved.dir(), line, "can't be read");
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

/// A true certificate for an upload with this content.
fn certified(saved: &Saved, digest: Digest, content: Bytes) -> Certificate {
    let (net, parent) = (&saved.net, saved.parent.body());
    let header = BatchHeader {
        epoch: Epoch(0),
        origin: Seat(0),
        period: parent.period,
        height: parent.height,
        descriptors: vec![digest],
    };
    let statement = Acceptance::statement(&net.network, header.period, header.digest(), 1);
    let accept = |seat: u8| Acceptance {
        mask: 1,
        endorsement: net.signers[usize::from(seat)].endorse(Seat(seat), &statement),
    };
    Certificate {
        batch: Batch {
            header,
            descriptors: vec![content],
        },
        acceptances: (0..6).map(accept).collect(),
    }
}

#[test]
fn votes_are_kept_with_an_upload_of_a_later_format_if_a_quorum_accepted_it() {
    let saved = Saved::round(Flags::VALID, |_| {});
    let (net, content) = (&saved.net, Bytes::from_static(b"\x7f a later format"));
    let certificate = certified(&saved, Digest::of(&content), content.clone());
    // The list after an order back has a known version, and may have such an upload too.
    for merge_version in [saved.child.body().merge_version, u32::MAX] {
        let mut evidence = saved.naming(Digest::of(&content));
        let list = saved.doctored(&saved.child, |body| {
            (body.votes, body.merge_version) = (evidence.votes_digest(), merge_version);
        });
        let list = net.trust().verify(list).unwrap();
        let check = |evidence: &Evidence| {
            let votes = binary::seal(evidence);
            check_votes(&net.network, &votes, &list, Some(&saved.parent))
        };
        evidence.certificates = vec![certificate.clone()];
        assert!(check(&evidence).unwrap() == binary::seal(&evidence));

        let mut altered = evidence.clone();
        altered.certificates[0].batch.descriptors[0] = Bytes::from_static(b"\x7f another");
        assert!(check(&altered).is_err());
        evidence.certificates[0].acceptances[0].endorsement.seat = Seat(8);
        assert!(check(&evidence).is_err());
    }
}

#[test]
fn votes_of_a_later_format_are_kept_for_the_list_after_an_order_back() {
    let saved = Saved::round(Flags::VALID, |_| {});
    let net = &saved.net;
    for (parents_version, is_kept) in [(u32::MAX, true), (saved.child.body().merge_version, false)]
    {
        let parent = saved.doctored(&saved.parent, |body| body.merge_version = parents_version);
        let (parent, mut evidence) = (net.trust().verify(parent).unwrap(), saved.evidence.clone());
        for (vote, signer) in evidence.votes.iter_mut().zip(&net.signers) {
            let (seat, mut claim) = (vote.signed.seat(), vote.signed.claim);
            (vote.parent, vote.content) = (Some(parent.id()), "a later format".into());
            claim.subject = SignedVote::subject(seat, claim.period, vote.parent, &vote.content);
            vote.signed = claim.sign(&net.network, signer, seat);
        }
        let list = saved.doctored(&saved.child, |body| {
            (body.parent, body.votes) = (Some(parent.id()), evidence.votes_digest());
        });
        let (list, votes) = (net.trust().verify(list).unwrap(), binary::seal(&evidence));
        let kept = check_votes(&net.network, &votes, &list, Some(&parent));
        assert_eq!(kept.ok(), is_kept.then_some(votes));
    }
}

#[test]
fn votes_are_kept_without_the_true_certificates_that_a_liar_pads_them_with() {
    let saved = Saved::round(Flags::VALID, |_| {});
    let (net, parent) = (&saved.net, saved.parent.body());
    let upload =
        testing::descriptor(1, parent.valid_after).sign(&net.network, &testing::key("relay", 1));
    let certificate = certified(&saved, upload.digest(), upload.bytes().clone());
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
