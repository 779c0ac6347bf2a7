//! Every server has a name whose IPv6 address is dead.

use std::process::Command;
use std::time::Instant;

use lanternway_testnet::{Plan, Ports};

use crate::net::{Net, PERIOD, sleep_until};
use crate::support::succeed;

const INSIDE: &str = "LANTERNWAY_TEST_NAMESPACE";
/// A network and a `/etc/hosts` of the test's own. What goes to the IPv6 address is never answered.
const SET_UP: &str = "set -e
    ip link set lo up
    ip link add near type veth peer name far
    ip link set near up; ip link set far up
    ip address add 2001:db8::2/64 dev near nodad
    ip neighbour add 2001:db8::1 lladdr 02:00:00:00:00:01 dev near
    printf '2001:db8::1 both.test\n127.0.0.1 both.test\n' > \"$1\"
    mount --bind \"$1\" /etc/hosts
    exec \"$0\" --include-ignored --nocapture names::";
/// Each lookup then waits four seconds for a name server, which is longer than a server has to answer.
const SLOW_LOOKUPS: &str = "set -e
    printf 'nameserver 127.0.0.1\noptions timeout:4 attempts:1\n' > resolv.conf
    echo 'hosts: dns files' > nsswitch.conf
    for file in resolv.conf nsswitch.conf; do mount --bind $file /etc/$file; done";

#[test]
#[ignore = "needs unshare and ip"]
fn every_role_works_though_the_first_address_of_each_name_is_dead() {
    if std::env::var_os(INSIDE).is_none() {
        let hosts = tempfile::NamedTempFile::new().unwrap();
        let mut again = Command::new("unshare");
        again.args(["--map-root-user", "--net", "--mount", "sh", "-c", SET_UP]);
        again
            .arg(std::env::current_exe().unwrap())
            .arg(hosts.path());
        return assert!(again.env(INSIDE, "1").status().unwrap().success());
    }
    let mut found = std::net::ToSocketAddrs::to_socket_addrs("both.test:1").unwrap();
    assert!(found.next().unwrap().is_ipv6());

    let mut ports = Ports::default();
    let mut plan = Plan::loopback(3 * PERIOD, 1, &mut ports).unwrap();
    let authorities = plan.authorities.iter_mut();
    let listeners = authorities.flat_map(|each| [&mut each.public, &mut each.peer]);
    for listener in listeners.chain([&mut plan.caches[0].public]) {
        listener.announced = format!("both.test:{}", listener.listen.port());
    }
    let net = Net::start_as(&plan, ports);
    let cache = &net.testnet.caches()[0];
    let (relay, _) = net.upload_once("relay", "");
    net.await_everyone(cache);
    let listed = net.await_document(cache, "the relay", |list| {
        list.body().entry(&relay).is_some()
    });
    sleep_until(listed.body().valid_after);

    let fetch = format!(
        "fetch --network network.toml --state client --from {}",
        cache.url
    );
    for via in ["snapshot", "delta"] {
        let start = Instant::now();
        let fetched = succeed(net.dir(), &fetch);
        eprintln!("{via} in {:?}: {fetched}", start.elapsed());
        assert_eq!(fetched["via"], via);
        assert_eq!(fetched["transport"], "datagram");
        sleep_until(
            net.await_document(cache, "a later list", |_| true)
                .body()
                .valid_after,
        );
    }

    let _silent = std::net::UdpSocket::bind("127.0.0.1:53").unwrap();
    let mut slowed = Command::new("sh");
    assert!(
        slowed
            .args(["-c", SLOW_LOOKUPS])
            .current_dir(net.dir())
            .status()
            .unwrap()
            .success()
    );
    std::thread::scope(|scope| {
        for command in ["status", "audit chain"] {
            let dir = net.dir();
            scope.spawn(move || succeed(dir, &format!("{command} --network network.toml")));
        }
    });
}
