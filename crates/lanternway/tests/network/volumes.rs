//! Folders as containers have them.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt as _;
use std::path::Path;

use lanternway_net::http::get;
use lanternway_testnet::Process;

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
