//! `audit log` among servers that lie.

use lanternway_format::{
    Document, DocumentId, Flags, Height, NetworkFile, Period, Seat, SecretKey, VoidPeriods, testing,
};
use lanternway_log::{Leaves, Origin};
use lanternway_net::wire;
use serde_json::Value;

use crate::checks::not_checked;
use crate::saved::{PARENT, SAVED, Saved};
use crate::stand_in::{GONE, StandIn};
use crate::support::{run, succeed};

fn key(seat: u8) -> SecretKey {
    testing::key("checkpoint", seat.into())
}

/// The log of the newest of three lists begins with the first, which is final.
fn logged() -> (Saved, [Document; 2]) {
    let saved = Saved::round(Flags::empty(), |_| {});
    let child = saved.doctored(&saved.child, |body| body.continue_log(Some(&saved.parent)));
    let child = saved.net.trust().verify(child).unwrap();
    let mut body = saved.net.body(Period(PARENT + 2), Some(&child), Vec::new());
    body.continue_log(Some(&child));
    body.add_checkpoint_keys(&(0..9).map(|it| (Seat(it), key(it).public())).collect());
    let newest = saved.net.sign(body);
    (saved, [child, newest])
}

/// Authorities that each serve these leaves, with a checkpoint under this key.
fn serve(
    saved: &Saved,
    newest: &Document,
    log_of: impl Fn(u8) -> (Vec<DocumentId>, SecretKey),
) -> NetworkFile {
    let (first, mut file) = (Height(PARENT), saved.net.network.file().clone());
    for (seat, member) in (0..).zip(&mut file.authorities) {
        let (ids, signer) = log_of(seat);
        let (leaves, server) = (Leaves::new(first, ids), StandIn::start(PARENT + 2, 404));
        let note =
            Origin::new(&saved.net.network, &member.identity, first).sign(leaves.head(), &signer);
        server.serve_newest(newest);
        server.serve(&wire::log_path(first, wire::CHECKPOINT), note);
        let bundle = "tile/entries/000.p/1";
        server.serve(&wire::log_path(first, bundle), leaves.tile(bundle).unwrap());
        member.url = server.url;
    }
    saved.write("network.toml", file.to_toml());
    file
}

#[test]
fn the_log_passes_only_on_the_checkpoints_of_a_quorum() {
    let ((saved, [_, newest]), line) = (logged(), "audit log --network network.toml");
    let signed_by = |honest: u8| {
        let signer = |seat| key(if seat < honest { seat } else { 9 });
        serve(&saved, &newest, |seat| {
            (vec![saved.parent.id()], signer(seat))
        })
    };
    signed_by(6);
    succeed(saved.dir(), line);
    let members = signed_by(5).authorities;
    not_checked(saved.dir(), line, "too few authorities");
    succeed(saved.dir(), &format!("{line} --from {}", members[4].url));
    not_checked(
        saved.dir(),
        &format!("{line} --from {}", members[5].url),
        "too few",
    );
}

#[test]
fn a_list_of_which_the_log_says_nothing_is_not_checked() {
    let ((saved, [_, newest]), line) = (logged(), "audit log --network network.toml");
    serve(&saved, &newest, |seat| (vec![saved.parent.id()], key(seat)));
    succeed(saved.dir(), &format!("{line} {PARENT}.txt"));
    for (period, cause) in [(PARENT - 1, "before the log"), (PARENT + 2, "isn't final")] {
        saved.put(
            &saved
                .net
                .sign(saved.net.body(Period(period), None, Vec::new())),
        );
        not_checked(saved.dir(), &format!("{line} {period}.txt"), cause);
    }
}

#[test]
fn false_leaves_are_passed_over_and_only_an_authoritys_own_false_checkpoint_accuses_it() {
    let (saved, [child, newest]) = logged();
    let parent = saved.parent.id();
    let twin = DocumentId {
        digest: newest.digest(),
        ..parent
    };
    let mut file = serve(&saved, &newest, |seat| match seat {
        0 | 1 => (vec![twin], key(0)),
        2 => (vec![parent, child.id(), newest.id()], key(2)),
        4 => (vec![parent; 1000], key(4)),
        _ => (vec![parent], key(seat)),
    });

    let outcome = run(saved.dir(), "audit log --network network.toml --json");
    assert!(
        outcome.code == Some(1) && outcome.stderr.contains("another history"),
        "{outcome:#?}"
    );
    let report: Value = serde_json::from_str(&outcome.stdout).unwrap();
    let findings = [0, 1, 2, 3].map(|seat| &report["checkpoints"][seat]["finding"]);
    assert_eq!(findings, ["contradicts", "missing", "ahead", "agrees"]);
    assert_eq!(report["faults"].as_array().unwrap().len(), 2);

    file.authorities[8].url = GONE.into();
    saved.write("network.toml", file.to_toml());
    let text = run(saved.dir(), "audit log --network network.toml").stdout;
    assert!(text.contains("authority8: no checkpoint"), "{text}");

    file.authorities[0].url = GONE.into();
    saved.write("network.toml", file.to_toml());
    let outcome = run(saved.dir(), "audit log --network network.toml");
    assert!(
        outcome.code == Some(1) && outcome.stderr.contains("more lists than there can be"),
        "{outcome:#?}"
    );
    assert_eq!(report["checkpoints"][4]["finding"], "overlong");
}

#[test]
fn a_void_list_is_not_called_passed_over_under_an_old_network_file() {
    let saved = Saved::round(Flags::empty(), |_| {});
    let (first, last) = (saved.child.period(), saved.child.period());
    let mut body = saved.net.body(last.next(), Some(&saved.parent), Vec::new());
    body.continue_log(Some(&saved.parent));
    (body.voidings.0).insert(VoidPeriods { first, last }, body.height);
    saved.put(&saved.net.sign(body));
    saved.write(
        "log",
        Leaves::new(Height(PARENT), [saved.parent.id()]).text(),
    );
    let line = format!("audit log {SAVED} {last}.txt");
    not_checked(saved.dir(), &line, "Get the new network file");
}
