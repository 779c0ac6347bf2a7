//! Operators order a merge version with the shipped commands.

use crate::net::{Net, sleep_until};
use crate::support::{fail, succeed};

const CURRENT: &str = "--network network.toml --document document";

#[test]
#[ignore = "long"]
fn six_approvals_order_a_merge_version_once() {
    let net = Net::start(0);
    let (dir, first) = (net.dir(), &net.authorities[0]);
    let before = net.await_everyone(first);
    std::fs::write(dir.join("document"), before.text()).unwrap();
    let draft = |merge| format!("merge-order draft {CURRENT} --merge {merge} --out draft");
    fail(dir, &draft(99), 1, "can't run merge version 99");
    fail(dir, &draft(2), 1, "can't run merge version 2");
    let from = succeed(dir, &draft(8))["from"].as_u64().unwrap();

    let approve = |node: &lanternway_testnet::Node| {
        let (identity, out) = (node.identity_file(), format!("{}.approval", node.name));
        let identity = identity.display();
        succeed(
            dir,
            &format!("merge-order approve {CURRENT} --identity {identity} --out {out} draft"),
        );
        out
    };
    let approvals: Vec<_> = net.authorities[3..].iter().map(approve).collect();
    let install = |approvals: &[String]| {
        let (keys, files) = (first.keys_dir(), approvals.join(" "));
        format!(
            "merge-order install {CURRENT} --keys {} {files}",
            keys.display()
        )
    };
    fail(dir, &install(&approvals[1..]), 1, "5 approvals and needs 6");
    succeed(dir, &install(&approvals));

    let after = net.await_document(&net.authorities[8], "the order", |document| {
        document.body().merge_plan.is_some()
    });
    assert_eq!(after.body().merge_plan.unwrap().ordered_from.0, from);
    // The authorities tell what the old document can't.
    sleep_until(after.body().valid_until);
    fail(dir, &install(&approvals), 1, "carried out already");
    std::fs::write(dir.join("document"), after.text()).unwrap();
    fail(dir, &install(&approvals), 1, "carried out already");

    let status = succeed(dir, "status --network network.toml").to_string();
    assert!(
        status.matches(r#""merge_versions":[3,4,5,6,7,8]"#).count() >= 9,
        "{status}"
    );
}
