//! `audit log` among servers that lie.

use lanternway_format::{DocumentId, Flags, Height, Period, Seat, VoidPeriods, testing};
use lanternway_log::{Leaves, Origin};
use lanternway_net::wire;
use serde_json::Value;

use crate::saved::{PARENT, SAVED, Saved};
use crate::stand_in::{GONE, StandIn};
use crate::support::{fail, run};

#[test]
fn false_leaves_are_passed_over_and_only_an_authoritys_own_false_checkpoint_accuses_it() {
    let saved = Saved::round(Flags::empty(), |_| {});
    let key = |seat: u8| testing::key("checkpoint", seat.into());
    let child = saved.doctored(&saved.child, |body| body.continue_log(Some(&saved.parent)));
    let child = saved.net.trust().verify(child).unwrap();
    let mut body = saved.net.body(Period(PARENT + 2), Some(&child), Vec::new());
    body.continue_log(Some(&child));
    body.add_checkpoint_keys(&(0..9).map(|it| (Seat(it), key(it).public())).collect());
    let newest = saved.net.sign(body);
    let (first, parent) = (Height(PARENT), saved.parent.id());
    let twin = DocumentId {
        digest: newest.digest(),
        ..parent
    };
    let mut file = saved.net.network.file().clone();
    for (seat, member) in (0..).zip(&mut file.authorities) {
        let (ids, signer) = match seat {
            0 | 1 => (vec![twin], key(0)),
            2 => (vec![parent, child.id(), newest.id()], key(2)),
            4 => (vec![parent; 1000], key(4)),
            _ => (vec![parent], key(seat)),
        };
        let (leaves, server) = (Leaves::new(first, ids), StandIn::start(PARENT + 2, 404));
        let note =
            Origin::new(&saved.net.network, &member.identity, first).sign(leaves.head(), &signer);
        server.serve_newest(&newest);
        server.serve(&wire::log_path(first, wire::CHECKPOINT), note);
        let bundle = "tile/entries/000.p/1";
        server.serve(&wire::log_path(first, bundle), leaves.tile(bundle).unwrap());
        member.url = server.url;
    }
    saved.write("network.toml", file.to_toml());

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
    fail(saved.dir(), &line, 1, "Get the new network file");
}
