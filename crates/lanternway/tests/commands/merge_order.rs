//! Which merge orders the commands approve and install.

use std::fs;
use std::path::Path;

use lanternway_files::{config::read_key, merge_order};
use lanternway_format::{MergePlan, Period, Seat, testing};
use tempfile::{TempDir, tempdir};

use crate::founding::{NAMES, found};
use crate::handover::{CURRENT, write_document, write_document_ahead, write_newest};
use crate::support::{fail, succeed};

fn founded() -> TempDir {
    let folder = tempdir().unwrap();
    found(folder.path());
    write_move(folder.path(), 6, 7);
    folder
}

/// Writes the document of a network that has moved from one version to another.
fn write_move(dir: &Path, before: u32, next: u32) {
    write_newest(dir, |body| {
        body.merge_version = next;
        body.merge_plan = Some(MergePlan {
            next,
            highest: next,
            ordered_from: Period(0),
            before: Some(before),
        });
    });
}

/// Drafts an order, and moves its first and last periods.
fn draft(dir: &Path, file: &str, later: i64, longer: u64) {
    succeed(
        dir,
        &format!("merge-order draft {CURRENT} --merge 6 --out {file}"),
    );
    let network = lanternway_files::read_network(&dir.join("network.toml")).unwrap();
    let mut order = merge_order::read(&dir.join(file), &network).unwrap();
    (order.from.0, order.until.0) = (
        order.from.0.strict_add_signed(later),
        order.until.0 + longer,
    );
    merge_order::write(&dir.join(file), &network, &order).unwrap();
}

fn approve(name: &str, file: &str) -> String {
    format!(
        "merge-order approve {CURRENT} --identity {name}/offline/identity.key --out {name}-{file} {file}"
    )
}

/// Has six operators approve a draft, and returns the command that installs it.
fn approved(dir: &Path, file: &str) -> String {
    let mut command = format!("merge-order install {CURRENT} --keys a/keys");
    for name in &NAMES[..6] {
        succeed(dir, &approve(name, file));
        command += &format!(" {name}-{file}");
    }
    command
}

#[test]
fn an_earlier_order_does_not_replace_a_later_one() {
    let folder = founded();
    let dir = folder.path();
    let [earlier, later] = [("earlier", -2), ("later", 0)].map(|(file, periods)| {
        draft(dir, file, periods, 0);
        approved(dir, file)
    });
    for install in [&earlier, &later, &later] {
        succeed(dir, install);
    }
    let installed = || fs::read(merge_order::installed_path(&dir.join("a/keys"))).unwrap();
    let before = installed();
    fail(dir, &earlier, 1, "holds a later order");
    assert_eq!(installed(), before);
}

#[test]
fn an_order_that_is_drafted_on_an_old_document_passes_all_that_can_have_been_carried_out() {
    let folder = founded();
    let dir = folder.path();
    let old = write_document_ahead(dir, -5, |body| body.merge_version = 7).period();
    let order = succeed(
        dir,
        &format!("merge-order draft {CURRENT} --merge 8 --out order"),
    );
    assert!(order["from"].as_u64() > Some(old.0 + 5));
}

#[test]
fn an_order_from_a_clock_that_is_ahead_is_not_installed() {
    let folder = founded();
    let dir = folder.path();
    draft(dir, "early", 2, 0);
    fail(dir, &approved(dir, "early"), 1, "check the clocks");
}

#[test]
fn an_order_that_lasts_more_than_seven_days_is_not_approved() {
    let folder = founded();
    draft(folder.path(), "lasting", 0, 100);
    fail(
        folder.path(),
        &approve("a", "lasting"),
        1,
        "more than seven days",
    );
}

/// Adds to an order the approval of a key that no longer holds `seat`.
fn add_a_leavers_approval(dir: &Path, path: &Path, seat: u8) {
    let network = lanternway_files::read_network(&dir.join("network.toml")).unwrap();
    let mut order = merge_order::read(path, &network).unwrap();
    order.approve(network.id(), Seat(seat), &testing::key("leaver", 0));
    merge_order::write(path, &network, &order).unwrap();
}

#[test]
fn a_leavers_approval_counts_for_nothing_and_spoils_no_other() {
    let folder = founded();
    let dir = folder.path();
    draft(dir, "order", 0, 0);
    let six = approved(dir, "order");
    // Its seat's new holder is one of the six.
    add_a_leavers_approval(dir, &dir.join("order"), 5);
    let seven = format!("{six} order");
    let five = seven.replace(" f-order", "");
    fail(dir, &five, 1, "has 5 approvals and needs 6");
    assert_eq!(
        succeed(dir, &seven)["approved_by"],
        serde_json::json!(NAMES[..6])
    );
}

#[test]
fn a_later_order_with_a_leavers_approval_is_not_replaced_either() {
    let folder = founded();
    let dir = folder.path();
    draft(dir, "earlier", -2, 0);
    draft(dir, "later", 0, 0);
    succeed(dir, &approved(dir, "later"));
    add_a_leavers_approval(dir, &merge_order::installed_path(&dir.join("a/keys")), 8);
    fail(dir, &approved(dir, "earlier"), 1, "holds a later order");
}

#[test]
fn an_order_that_would_not_keep_the_network_at_its_version_is_refused() {
    let folder = founded();
    write_document(folder.path(), |body| body.merge_version = 3);
    let draft = format!("merge-order draft {CURRENT} --merge 3 --out early");
    fail(folder.path(), &draft, 1, "wouldn't keep it there");
}

#[test]
fn no_command_takes_an_order_back_to_a_version_that_would_drop_capabilities() {
    let folder = founded();
    let dir = folder.path();
    // As release 0.5 drafted it.
    draft(dir, "old", 0, 0);
    let network = lanternway_files::read_network(&dir.join("network.toml")).unwrap();
    let mut order = merge_order::read(&dir.join("old"), &network).unwrap();
    for (before, next) in [(3, 4), (3, 6), (4, 5), (4, 6)] {
        write_move(dir, before, next);
        (order.version, order.approvals) = (before, Vec::new());
        for (seat, name) in (0..).zip(NAMES) {
            let key = read_key(&dir.join(name).join("offline/identity.key")).unwrap();
            order.approve(network.id(), Seat(seat), &key);
        }
        merge_order::write(&dir.join("old"), &network, &order).unwrap();
        for line in [
            format!("merge-order draft {CURRENT} --merge {before} --out new"),
            approve("a", "old"),
            format!("merge-order install {CURRENT} --keys a/keys old"),
        ] {
            fail(dir, &line, 1, "would drop relays' capabilities");
        }
    }
    write_move(dir, 5, 6);
    succeed(
        dir,
        &format!("merge-order draft {CURRENT} --merge 5 --out new"),
    );
}
