//! Audits of a saved history, true and doctored.

use std::fs;
use std::path::Path;
use std::time::Duration;

use lanternway_format::admission::Left;
use lanternway_format::{
    BatchHeader, Body, Descriptor, Epoch, Flags, Height, Period, Receipt, Stamp, Standing,
    VoidPeriods, binary, revision::FIRST_TIMED, testing,
};
use lanternway_net::system_time;
use lanternway_protocol::Evidence;

use crate::checks::{failed, not_checked};
use crate::saved::{PARENT, SAVED, Saved};
use crate::stand_in::StandIn;
use crate::support::{fail, run, succeed};

/// A round that lists relay 1.
fn listing() -> Saved {
    Saved::round(Flags::RUNNING | Flags::VALID, |body| {
        body.entries.push(testing::entry(1));
    })
}

#[test]
fn a_merge_is_repeated_and_doctored_votes_or_documents_are_caught() {
    let saved = listing();
    let (dir, line) = (saved.dir(), format!("audit merge {SAVED}"));
    let audit = succeed(dir, &line);
    assert_eq!(audit["digest"], saved.child.digest().to_string());
    assert_eq!(audit["repeated"], true);

    let bytes = binary::seal(&saved.evidence);
    let refused = |cause, edit: fn(&mut Evidence)| {
        let mut evidence: Evidence = binary::open(&bytes).unwrap();
        edit(&mut evidence);
        saved.put_evidence(&binary::seal(&evidence));
        not_checked(dir, &line, cause);
    };
    refused("not what was signed", |it| {
        it.votes[0].content = it.votes[1].content.clone()
    });
    refused("not the votes that the document names", |it| {
        it.votes.truncate(8)
    });
    refused("signatures are not good", |it| it.votes.truncate(5));
    saved.put_evidence(&bytes[..100]);
    not_checked(dir, &line, "cut short");
    saved.put_evidence(&bytes);

    saved.put(&saved.doctored(&saved.child, |body| body.entries[0].weight = 777_000));
    failed(dir, &line, "is not the merge of its votes");
    failed(dir, &line, " 777000 ");
    let both = format!("{line} --from localhost:1");
    fail(dir, &both, 2, "cannot be used with");
}

#[test]
fn the_chain_is_walked_and_a_fork_a_forgery_or_a_hole_is_caught() {
    let saved = listing();
    let (dir, line) = (saved.dir(), format!("audit chain {SAVED} --to {PARENT}"));
    let chain = succeed(dir, &line);
    assert!(chain["documents"] == 2 && chain["reaches_first"] == false);

    let fork = saved.doctored(&saved.parent, |body| body.entries.clear());
    saved.put(&fork);
    failed(dir, &line, "the chain forks");
    saved.put(&fork.with_signatures(saved.parent.signatures().to_vec()));
    fail(dir, &line, 1, "signature");
    saved.put(&saved.parent);

    saved.put(&saved.doctored(&saved.child, |body| body.height = body.height.after(5)));
    failed(dir, &line, "their heights are");
    fs::remove_file(dir.join(format!("{PARENT}.txt"))).unwrap();
    not_checked(dir, &line, "whose parent is not to be had");
}

/// Leaves in the folder a descriptor of this relay, and six stamps that promise it from that period.
fn promise(saved: &Saved, relay: u32, from: Period, edit: impl FnOnce(&mut Descriptor)) -> Receipt {
    let network = &saved.net.network;
    let mut descriptor = testing::descriptor(relay, system_time());
    edit(&mut descriptor);
    let descriptor = descriptor.sign(network, &testing::key("relay", relay.into()));
    let receipt = saved.net.receipt(descriptor.digest(), from, 6);
    saved.write("descriptor", descriptor.bytes());
    saved.write("receipt", receipt.to_bytes());
    receipt
}

#[test]
fn a_receipt_is_found_honoured_pending_broken_or_forged() {
    let saved = listing();
    let (dir, line) = (saved.dir(), format!("audit receipt {SAVED} ."));
    let due = saved.child.period();
    promise(&saved, 1, due.next(), |_| {});
    assert_eq!(not_checked(dir, &line, "not yet due")["verdict"], "pending");

    let mut backdated = promise(&saved, 1, due.next(), |_| {});
    (backdated.stamps.iter_mut()).for_each(|stamp| stamp.from = due);
    saved.write("receipt", backdated.to_bytes());
    failed(dir, &line, "stamps are not good");

    promise(&saved, 1, due, |it| it.profile.revision += 1);
    failed(dir, &line, "the receipt was not honoured: authority");
    promise(&saved, 1, due, |_| {});
    assert_eq!(succeed(dir, &line)["verdict"], "honoured");
    saved.put(&saved.doctored(&saved.child, |body| body.entries.clear()));
    failed(dir, &line, "has no such relay");
}

/// Leaves in the folder a network file with so many void periods, well after its documents.
fn declare_void(saved: &Saved, periods: u64) -> VoidPeriods {
    let (first, last) = (Period(PARENT + 30), Period(PARENT + 29 + periods));
    let mut file = saved.net.network.file().clone();
    file.void.push(VoidPeriods { first, last });
    saved.write("network.toml", file.to_toml());
    VoidPeriods { first, last }
}

#[test]
fn a_receipt_that_was_given_among_void_periods_is_judged_by_the_true_documents() {
    let saved = listing();
    let (dir, line) = (saved.dir(), format!("audit receipt {SAVED} ."));
    let VoidPeriods { first, last } = declare_void(&saved, 3);
    let mut newest = saved.child.clone();
    let mut publish_empty = |period| {
        newest = (saved.net).sign(saved.net.body(period, Some(&newest), Vec::new()));
        saved.put(&newest);
    };
    // The relay has been dropped since.
    publish_empty(Period(PARENT + 2));
    for from in [first, last.next()] {
        promise(&saved, 1, from, |_| {});
        assert_eq!(succeed(dir, &line)["verdict"], "honoured");
    }

    promise(&saved, 2, first, |_| {});
    assert_eq!(not_checked(dir, &line, "is due in")["verdict"], "pending");
    publish_empty(last.next());
    not_checked(dir, &line, "too old to check");
    // This one is older than the descriptor, so no document is missing that could have listed it.
    let published =
        |it: &mut Descriptor| it.published = it.published + Duration::from_secs(60 * PARENT);
    promise(&saved, 2, first, published);
    failed(dir, &line, "the receipt was not honoured");
}

#[test]
fn a_void_receipt_stays_honoured_when_its_relay_is_dropped_and_returns() {
    let saved = listing();
    let (dir, line) = (saved.dir(), format!("audit receipt {SAVED} ."));
    let first = declare_void(&saved, 3).first;
    let mut newest = saved.child.clone();
    for (after, entries) in [(2, vec![]), (33, vec![]), (34, vec![testing::entry(1)])] {
        let body = (saved.net).body(Period(PARENT + after), Some(&newest), entries);
        newest = saved.net.sign(body);
        saved.put(&newest);
    }
    promise(&saved, 1, first, |_| {});
    assert_eq!(succeed(dir, &line)["verdict"], "honoured");

    // Without the document that honoured it, nobody can be blamed.
    fs::remove_file(dir.join(format!("{}.txt", saved.child.period()))).unwrap();
    not_checked(dir, &line, "too old to check");
}

#[test]
fn nobody_is_blamed_if_a_voiding_has_brought_back_a_former_entry_of_that_revision() {
    let saved = listing();
    let (dir, line) = (saved.dir(), format!("audit receipt {SAVED} ."));
    let void = declare_void(&saved, 3);
    let former = saved.child.body().entries.clone();
    let body = (saved.net).body(void.last.next(), Some(&saved.child), former);
    saved.put(&saved.net.sign(body));
    promise(&saved, 1, void.first, |it| {
        it.profile.standing = Standing::Leaving;
        it.published = it.published + Duration::from_secs(60 * PARENT);
    });
    not_checked(dir, &line, "no authority need be at fault");
}

/// The command that audits a receipt of this revision of relay 2, which is due after a voiding or `is_voided`. The
/// lists from then on have the relay under these revisions and nicknames, and the receipt's is "returned".
fn returned(revision: u32, is_voided: bool, lists: &[Option<(u32, &str)>]) -> (Saved, String) {
    let saved = listing();
    let void = declare_void(&saved, 3);
    let mut newest = saved.child.clone();
    let first = void.last.0 + if is_voided { 1 } else { 2 };
    for (period, listed) in (first..).zip(lists) {
        let entry = listed.map(|(revision, name)| {
            let mut entry = testing::entry(2);
            (entry.profile.revision, entry.profile.nickname) = (revision, name.parse().unwrap());
            entry
        });
        let body = (saved.net).body(Period(period), Some(&newest), Vec::from_iter(entry));
        newest = saved.net.sign(body);
        saved.put(&newest);
    }
    let from = if is_voided { void.first } else { Period(first) };
    promise(&saved, 2, from, |it| {
        (it.profile.revision, it.profile.nickname) = (revision, "returned".parse().unwrap());
        it.published = it.published + Duration::from_secs(60 * PARENT);
    });
    (saved, format!("audit receipt {SAVED} ."))
}

#[test]
fn a_voided_return_that_is_listed_late_is_not_called_unlisted() {
    let (saved, line) = returned(1, true, &[Some((1, "former")), None, Some((1, "returned"))]);
    let audit = failed(
        saved.dir(),
        &line,
        "listed late, though no authority need be",
    );
    assert!(audit["verdict"] == "late" && audit["period"] == 133 && audit["shown_in"] == 135);
}

#[test]
fn a_voided_return_that_no_list_shows_is_not_called_honoured() {
    let (saved, line) = returned(1, true, &[Some((3, "former")), None]);
    assert_eq!(
        not_checked(saved.dir(), &line, "came later")["verdict"],
        "rival"
    );
}

#[test]
fn a_higher_revision_honours_a_receipt_if_it_surely_came_later() {
    for (revision, is_voided) in [(1, false), (FIRST_TIMED, true)] {
        let (saved, line) = returned(revision, is_voided, &[Some((revision + 1, "later"))]);
        assert_eq!(succeed(saved.dir(), &line)["verdict"], "honoured");
    }
}

#[test]
fn nobody_is_blamed_if_an_entry_of_as_high_a_revision_has_left() {
    let (saved, line) = returned(FIRST_TIMED, false, &[None]);
    let leave = |revision| {
        let mut body = saved.net.body(Period(134), Some(&saved.child), Vec::new());
        let (period, entries) = (body.period, vec![(testing::entry(2).id(), revision)]);
        body.add_left(Period(1), &[Left { period, entries }]);
        saved.put(&saved.net.sign(body));
    };
    leave(FIRST_TIMED);
    not_checked(saved.dir(), &line, "as dropped at revision");
    leave(FIRST_TIMED - 1);
    failed(saved.dir(), &line, "not honoured");
}

#[test]
fn the_stampers_of_an_upload_that_is_listed_late_are_named() {
    let shown = Some((1, "returned"));
    let (saved, line) = returned(1, false, &[None, shown, shown]);
    let audit = failed(saved.dir(), &line, "not honoured: authority0");
    assert!(audit["verdict"] == "late" && audit["period"] == 134 && audit["shown_in"] == 135);
}

#[test]
fn a_void_committees_receipt_does_not_pass_though_its_upload_is_listed() {
    let saved = listing();
    let mut receipt = promise(&saved, 1, declare_void(&saved, 3).first, |_| {});
    receipt.batch.epoch = Epoch(1);
    saved.write("receipt", receipt.to_bytes());
    let audit = not_checked(
        saved.dir(),
        &format!("audit receipt {SAVED} ."),
        "its stamps",
    );
    assert_eq!(audit["verdict"], "listed");
}

#[test]
fn a_void_receipt_stays_good_when_a_stamper_revokes_its_key_after_it() {
    let saved = listing();
    let (dir, line) = (saved.dir(), format!("audit receipt {SAVED} ."));
    let void = declare_void(&saved, 30);
    let publish = |since, edit: &dyn Fn(&mut Body)| {
        let mut body = Body::clone(saved.child.body());
        (body.keys[0].revoked_below, body.keys[0].revoked_since) = (u32::MAX, Height(since));
        edit(&mut body);
        saved.put(&saved.net.sign_by(body, 1..9));
    };
    let list = |body: &mut Body| body.entries = vec![testing::entry(2)];
    promise(&saved, 2, void.first, |_| {});
    publish(PARENT + 1, &list);
    assert_eq!(succeed(dir, &line)["verdict"], "honoured");
    publish(PARENT - 3, &list);
    failed(dir, &line, "stamps are not good");

    // One that no document shows is not called forged either.
    publish(PARENT + 1, &|body| {
        body.voidings.0 = [(void, body.height)].into()
    });
    assert_eq!(not_checked(dir, &line, "is due in")["verdict"], "pending");
}

#[test]
fn a_void_committees_receipt_that_no_document_shows_is_called_neither_good_nor_bad() {
    let saved = listing();
    let mut receipt = promise(&saved, 2, declare_void(&saved, 3).first, |_| {});
    receipt.batch.epoch = Epoch(1);
    saved.write("receipt", receipt.to_bytes());
    let line = format!("audit receipt {SAVED} .");
    not_checked(saved.dir(), &line, "the receipt can't be checked");
}

#[test]
fn a_source_from_before_a_hand_over_does_not_call_the_new_committees_stamps_bad() {
    let saved = listing();
    let mut receipt = promise(&saved, 2, Period(PARENT + 9), |_| {});
    receipt.batch.epoch = Epoch(1);
    saved.write("receipt", receipt.to_bytes());
    let line = format!("audit receipt {SAVED} .");
    not_checked(saved.dir(), &line, "the receipt can't be checked yet");
}

#[test]
fn a_document_that_was_passed_over_honours_no_receipt() {
    let saved = listing();
    let (dir, line) = (saved.dir(), format!("audit receipt {SAVED} ."));
    let rival = saved
        .net
        .body(Period(PARENT + 2), Some(&saved.parent), Vec::new());
    saved.put(&saved.net.sign(rival));
    promise(&saved, 1, saved.child.period(), |_| {});
    failed(dir, &line, "the receipt was not honoured");
}

#[test]
fn a_receipt_that_is_older_than_every_document_is_not_checked_and_says_whether_its_upload_is_listed()
 {
    let saved = listing();
    let (dir, line) = (saved.dir(), format!("audit receipt {SAVED} ."));
    promise(&saved, 1, Period(PARENT - 50), |_| {});
    assert_eq!(not_checked(dir, &line, "in time")["verdict"], "listed");
    promise(&saved, 2, Period(PARENT - 50), |_| {});
    not_checked(dir, &line, "too old to check");
}

#[test]
fn another_descriptor_of_the_same_revision_honours_no_receipt_and_blames_nobody() {
    let saved = listing();
    let (dir, line) = (saved.dir(), format!("audit receipt {SAVED} ."));
    promise(&saved, 1, saved.child.period(), |it| {
        it.profile.standing = Standing::Leaving
    });
    let audit = not_checked(dir, &line, "has another descriptor of that revision");
    assert!(audit["verdict"] == "rival" && !audit.to_string().contains("authority0"));
}

#[test]
fn nobody_is_blamed_for_a_receipt_whose_keys_were_revoked_before_its_period() {
    let saved = listing();
    let (dir, line) = (saved.dir(), format!("audit receipt {SAVED} ."));
    let mut body = Body::clone(saved.child.body());
    (body.keys[0].revoked_below, body.keys[0].revoked_since) = (u32::MAX, Height(50));
    saved.put(&saved.net.sign_by(body, 1..9));
    let mut forged = promise(&saved, 2, saved.child.period(), |_| {});
    forged.batch.height = Height::ZERO;
    let selection = BatchHeader::selection(forged.batch.digest(), forged.mask);
    for (stamp, signer) in forged.stamps.iter_mut().zip(&saved.net.signers) {
        let statement = Stamp::statement(&saved.net.network, selection, stamp.from);
        stamp.endorsement = signer.endorse(stamp.endorsement.seat, &statement);
    }
    saved.write("receipt", forged.to_bytes());
    failed(dir, &line, "stamps are not good");
}

#[test]
fn a_retirement_is_honoured_by_retiring_the_key_and_not_by_any_revision() {
    let retire_2 = |body: &mut Body| {
        body.entries.push(testing::entry(1));
        body.retired.insert(testing::entry(2).id(), 0);
    };
    let saved = Saved::round(Flags::RUNNING | Flags::VALID, retire_2);
    let (dir, line) = (saved.dir(), format!("audit receipt {SAVED} ."));
    let retire = |it: &mut Descriptor| it.profile.standing = Standing::Retired;

    promise(&saved, 2, saved.child.period(), retire);
    assert_eq!(succeed(dir, &line)["verdict"], "honoured");
    promise(&saved, 1, saved.child.period(), retire);
    failed(dir, &line, "promised to retire");
}

#[test]
fn evidence_saved_in_format_1_has_its_signatures_checked_and_not_its_merge() {
    let dir = Path::new(concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/fixtures/evidence-v1"
    ));
    let audit = not_checked(dir, &format!("audit merge {SAVED}"), "only the release");
    assert_eq!(audit["voters"].as_array().unwrap().len(), 9);
    assert!(audit["uploads"].as_u64() > Some(0));
}

/// Servers that hold the newest document alone. The first `failing` answer 500 to all else.
fn serve(saved: &Saved, failing: usize) -> Vec<StandIn> {
    let mut servers = Vec::new();
    let mut file = saved.net.network.file().clone();
    for (seat, member) in file.authorities.iter_mut().enumerate() {
        let server = StandIn::start(PARENT + 1, if seat < failing { 500 } else { 404 });
        server.serve_newest(&saved.child);
        member.url.clone_from(&server.url);
        servers.push(server);
    }
    file.fallbacks.clear();
    saved.write("network.toml", file.to_toml());
    servers
}

/// The same, with the parent too.
fn serve_both(saved: &Saved, failing: usize) {
    for server in serve(saved, failing) {
        let parent = lanternway_codec::encode(None, &saved.parent);
        server.serve("/v1/before/101", parent);
    }
}

#[test]
fn a_single_document_is_a_chain_only_for_one_who_asked_for_no_more() {
    let (saved, line) = (listing(), "audit chain --network network.toml");
    serve(&saved, 0);
    not_checked(saved.dir(), line, "whose parent is not to be had");
    let audit = succeed(saved.dir(), &format!("{line} --to 101"));
    assert_eq!(audit["check"], "passed");
    not_checked(
        saved.dir(),
        &format!("{line} --to 102"),
        "earlier than was asked",
    );
}

#[test]
fn a_few_failing_servers_are_named_and_fail_no_audit_but_most_do() {
    let (saved, line) = (listing(), "audit chain --network network.toml");
    serve_both(&saved, 4);
    let faults = &succeed(saved.dir(), line)["faults"];
    assert_eq!(faults.as_array().unwrap().len(), 4);
    serve_both(&saved, 5);
    not_checked(saved.dir(), line, "it answered 500");
}

#[test]
fn a_saved_folder_repeats_the_merge_that_was_saved() {
    let saved = listing();
    let later = Period(PARENT + 5);
    saved.put(&saved.net.sign(saved.net.body(later, None, Vec::new())));
    let audit = succeed(saved.dir(), &format!("audit merge {SAVED}"));
    assert_eq!(audit["period"], PARENT + 1);
}

#[test]
fn a_saved_folder_repeats_the_audit_of_a_receipt_without_the_relays_folder() {
    let (saved, audit) = (listing(), "audit receipt --network network.toml");
    serve(&saved, 0);
    promise(&saved, 1, saved.child.period(), |_| {});
    succeed(saved.dir(), &format!("{audit} --save kept ."));
    let again = succeed(saved.dir(), &format!("{audit} --saved kept kept"));
    assert_eq!(again["verdict"], "honoured");
}

#[test]
fn a_chain_that_builds_on_a_void_period_fails_its_audit() {
    let (saved, line) = (listing(), "audit chain --network network.toml");
    serve_both(&saved, 0);
    let text = run(saved.dir(), line).stdout;
    assert!(text.contains("period 99, is no longer kept"), "{text}");

    serve(&saved, 0);
    let network = lanternway_files::read_network(&saved.dir().join("network.toml")).unwrap();
    let (mut file, first, last) = (network.file().clone(), Period(PARENT), Period(PARENT));
    file.void.push(VoidPeriods { first, last });
    saved.write("network.toml", file.to_toml());
    let cause = "period 101 builds on period 100, which the network file declares void";
    failed(saved.dir(), line, cause);
}

#[test]
fn a_false_parts_line_or_log_fails_the_audit_of_the_chain() {
    let saved = listing();
    let line = format!("audit chain {SAVED} --to {PARENT}");
    let refused = |cause, edit: fn(&mut Body)| {
        saved.put(&saved.doctored(&saved.child, edit));
        failed(saved.dir(), &line, cause);
    };
    refused("`parts` line is false", |body| {
        body.commit_to_parts();
        body.entries[0].weight += 1;
    });
    refused("`log` line is not its parent's log", |body| {
        body.unknown_annex_lines.clear();
        body.continue_log(None);
        body.commit_to_parts();
    });
}

#[test]
fn a_server_that_has_failed_is_asked_last() {
    let saved = listing();
    let mut file = saved.net.network.file().clone();
    let [failing, sound] = [500, 404].map(|status| StandIn::start(PARENT + 1, status));
    for server in [&failing, &sound] {
        server.serve_newest(&saved.child);
    }
    sound.serve(
        "/v1/before/101",
        lanternway_codec::encode(None, &saved.parent),
    );
    sound.serve("/v1/evidence/101", binary::seal(&saved.evidence));
    file.fallbacks = vec![failing.url, sound.url];
    saved.write("network.toml", file.to_toml());
    let faults = &succeed(saved.dir(), "audit merge --network network.toml")["faults"];
    assert_eq!(faults.as_array().unwrap().len(), 1);
}

#[test]
fn a_saved_audit_is_repeated_though_another_has_saved_later_lists_there() {
    let saved = listing();
    let first = succeed(saved.dir(), &format!("audit chain {SAVED} --save kept"));
    let later = Period(PARENT + 5);
    saved.put(&saved.net.sign(saved.net.body(later, None, Vec::new())));
    succeed(saved.dir(), &format!("audit merge {SAVED} --save kept"));
    let again = succeed(
        saved.dir(),
        "audit chain --network network.toml --saved kept",
    );
    assert_eq!(again, first);
}

#[test]
fn nobody_is_blamed_for_a_receipt_of_void_periods_that_the_network_file_lacks() {
    let saved = listing();
    let (first, last) = (Period(PARENT + 30), Period(PARENT + 32));
    let mut body = saved.net.body(last.next(), Some(&saved.child), Vec::new());
    body.voidings
        .0
        .insert(VoidPeriods { first, last }, body.height);
    saved.put(&saved.net.sign(body));
    promise(&saved, 1, first, |_| {});
    not_checked(
        saved.dir(),
        &format!("audit receipt {SAVED} ."),
        "Get the new network file",
    );
}

#[test]
fn a_saved_audit_is_replaced_by_a_finding_and_not_by_an_audit_that_came_to_no_verdict() {
    let saved = listing();
    let dir = saved.dir();
    promise(&saved, 1, saved.child.period(), |_| {});
    let save = |audit: &str| format!("audit {audit} {SAVED} --save kept");
    let repeat = |audit: &str| format!("audit {audit} --network network.toml --saved kept");
    fail(
        dir,
        &format!("explain nobody {SAVED} --save kept"),
        1,
        "matches",
    );
    assert!(!dir.join("kept/merge.period").exists());
    let first = ["merge", "chain", "receipt ."].map(|it| succeed(dir, &save(it)));

    let after = |parent, period| (saved.net).sign(saved.net.body(period, Some(parent), Vec::new()));
    let missing = after(&saved.child, Period(PARENT + 2));
    saved.put(&after(&missing, Period(PARENT + 3)));
    let newest = format!("merge --period {}", PARENT + 3);
    not_checked(dir, &save(&newest), "not to be had");
    fail(dir, &save("chain --to 1"), 1, "");
    let mut forged = promise(&saved, 2, saved.child.period(), |_| {});
    forged.stamps.truncate(2);
    saved.write("receipt", forged.to_bytes());
    failed(dir, &save("receipt ."), "stamps are not good");
    let again = ["merge", "chain", "receipt kept"].map(|it| succeed(dir, &repeat(it)));
    assert_eq!(again, first);

    saved.put(&saved.doctored(&missing, |body| body.entries.push(testing::entry(2))));
    failed(dir, &save("chain"), "the chain forks");
    failed(dir, &repeat("chain"), "the chain forks");
}
