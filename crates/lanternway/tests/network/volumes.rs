//! Folders as containers have them.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt as _;
use std::path::Path;
use std::time::Duration;

use lanternway_net::http::get;
use lanternway_testnet::{Plan, Ports, Process};

use crate::net::{Net, await_some, request};
use crate::support::{PROGRAM, command};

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
#[ignore = "long"]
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

#[test]
fn no_other_server_takes_an_authoritys_data_folder_even_while_that_is_down() {
    let mut ports = Ports::default();
    let plan = Plan::loopback(Duration::from_secs(3600), 1, &mut ports).unwrap();
    let mut net = Net::found(&plan, ports);
    let authority = [net.authorities[0].clone()];
    net.cluster.start(&authority).unwrap();
    await_some("an answer", || request(&authority[0].url, get("/health")));
    net.cluster.kill(&authority);
    let words = authority[0].command(Path::new(PROGRAM));
    let config = words.iter().find(|it| it.ends_with(".toml")).unwrap();
    let config = lanternway_authority::Config::load(config.as_ref()).unwrap();
    let data = config.data_dir.display();
    let cache = format!(
        "network = 'network.toml'\nkeys = 'keys'\ndata_dir = '{data}'\nlisten = '127.0.0.1:9'"
    );
    fs::write(net.dir().join("cache.toml"), cache).unwrap();
    for line in [
        "cache --config cache.toml".into(),
        format!("relay --network network.toml --dir {data} --listen 127.0.0.1:0"),
        format!("archive --network network.toml --dir {data} --listen 127.0.0.1:0"),
        format!("mirror --network network.toml --out {data}"),
    ] {
        let (mut command, log) = (command(net.dir(), &line), net.dir().join("log"));
        command.stderr(fs::File::create(&log).unwrap());
        let mut other = Process::spawn(command).unwrap();
        assert_eq!(await_some(&line, || other.exit_status()).code(), Some(1));
        let log = fs::read_to_string(log).unwrap();
        assert!(log.contains("an authority's data_dir"), "{line}: {log}");
    }
}
