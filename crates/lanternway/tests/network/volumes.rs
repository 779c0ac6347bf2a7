//! Folders as containers have them.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt as _;
use std::path::Path;
use std::time::Duration;

use lanternway_net::http::get;
use lanternway_testnet::{Plan, Ports, Process};

use crate::net::{Net, await_some, request};
use crate::support::PROGRAM;

#[test]
#[ignore = "needs unshare"]
fn an_authority_starts_though_it_cannot_open_the_parent_of_its_folders() {
    let mut net = Net::alone();
    let node = net.authorities[0].clone();
    net.cluster.kill(std::slice::from_ref(&node));
    let parent = net.dir().join(&node.name);
    let set_mode = |mode| fs::set_permissions(&parent, Permissions::from_mode(mode)).unwrap();
    set_mode(0o100);
    // Root could open any folder.
    let mut words = vec!["unshare".into(), "--map-user=1".into()];
    words.extend(node.command(Path::new(PROGRAM)));
    let mut authority = Process::start(&words, &node.log_file()).unwrap();
    await_some("an answer", || {
        assert_eq!(authority.exit_status(), None);
        request(&node.url, get("/health"))
    });
    set_mode(0o700);
}

#[test]
fn an_idle_authority_ends_when_its_runtime_folder_is_cleaned_and_not_only_at_the_cut() {
    let mut ports = Ports::default();
    let plan = Plan::loopback(Duration::from_secs(3600), 0, &mut ports).unwrap();
    let mut net = Net::found(&plan, ports);
    let node = net.authorities[0].clone();
    net.cluster
        .claim_ports(std::slice::from_ref(&node))
        .unwrap();
    let words = node.command(Path::new(PROGRAM));
    let mut authority = Process::start(&words, &node.log_file()).unwrap();
    await_some("an answer", || request(&node.url, get("/health")));
    // The writes of its start would notice too.
    std::thread::sleep(Duration::from_secs(2));
    let config = words.iter().find(|it| it.ends_with(".toml")).unwrap();
    let config = lanternway_authority::Config::load(config.as_ref()).unwrap();
    fs::remove_dir_all(config.runtime_dir.unwrap()).unwrap();
    assert!(!await_some("its end", || authority.exit_status()).success());
    assert!(
        fs::read_to_string(node.log_file())
            .unwrap()
            .contains("is gone")
    );
}
