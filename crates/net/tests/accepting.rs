//! Who makes way when a listener is full.

use std::sync::Mutex;
use std::time::Duration;

use lanternway_net::accept::{self, PeerWait, Room};
use tokio::sync::oneshot::{self, error::TryRecvError};

/// Connects from each host in turn to a listener with room for three. Says which are left open.
async fn survivors(hosts: &[&str], mark: impl Fn(usize, &PeerWait), after: Duration) -> Vec<usize> {
    let (mut arriving, mut ends) = (Vec::new(), Vec::new());
    for (number, host) in hosts.iter().enumerate() {
        let (open, end) = oneshot::channel::<()>();
        arriving.insert(0, ((number, open), format!("{host}:9").parse().unwrap()));
        ends.push(end);
    }
    let arriving = Mutex::new(arriving);
    let accept = || async {
        let next = arriving.lock().unwrap().pop();
        match next {
            Some(next) => Ok(next),
            None => std::future::pending().await,
        }
    };
    let serve = |(number, open), _, waiting: std::sync::Arc<PeerWait>| {
        mark(number, &waiting);
        async move {
            let _open = open;
            std::future::pending().await
        }
    };
    let room = Room {
        max_connections: 3,
        patience: Duration::from_secs(10),
    };
    let look = async {
        tokio::time::sleep(after).await;
        (0..hosts.len())
            .filter(|number| ends[*number].try_recv() == Err(TryRecvError::Empty))
            .collect()
    };
    tokio::select! {
        never = accept::run(room, accept, serve, |_| {}) => match never {},
        open = look => open,
    }
}

const SECOND: Duration = Duration::from_secs(1);

#[tokio::test(start_paused = true)]
async fn the_oldest_from_the_busiest_host_makes_way() {
    let hosts = ["127.0.0.1", "[::1]", "[::2]", "[::3]", "[::4]"];
    assert_eq!(survivors(&hosts, |_, _| {}, SECOND).await, [0, 3, 4]);
    let hosts = ["127.0.0.1", "127.0.0.2", "127.0.0.3", "127.0.0.4"];
    assert_eq!(survivors(&hosts, |_, _| {}, SECOND).await, [1, 2, 3]);
}

#[tokio::test(start_paused = true)]
async fn a_connection_that_waits_on_us_outlasts_idle_ones_and_never_times_out() {
    let hosts = ["127.0.0.1"; 5];
    let mark = |number, waiting: &PeerWait| {
        if number == 0 {
            waiting.stop();
        }
    };
    assert_eq!(survivors(&hosts, mark, 9 * SECOND).await, [0, 3, 4]);
    assert_eq!(survivors(&hosts, mark, 12 * SECOND).await, [0]);
}

#[tokio::test(start_paused = true)]
async fn a_range_whose_connections_all_wait_on_us_still_makes_way() {
    let floods = [
        ["10.0.0.1", "10.0.0.1", "10.0.0.1"],
        ["10.0.0.1", "10.0.0.2", "10.0.0.3"],
        ["10.0.1.1", "10.0.2.1", "10.0.3.1"],
    ];
    for flood in floods {
        let hosts = [&flood[..], &["10.1.0.1"], &flood, &flood].concat();
        let mark = |number, waiting: &PeerWait| {
            if number != 3 {
                waiting.stop_for_work();
            }
        };
        assert!(survivors(&hosts, mark, SECOND).await.contains(&3));
    }
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_gets_in_among_its_own_hosts_long_waits() {
    let mark = |number, waiting: &PeerWait| {
        if number < 4 {
            waiting.stop();
        }
    };
    assert_eq!(survivors(&["10.0.0.1"; 5], mark, SECOND).await, [0, 3, 4]);
}

#[tokio::test(start_paused = true)]
async fn a_pool_keeps_its_place_against_any_number_of_ranges() {
    let hosts: Vec<_> = (1..50).map(|range| format!("{range}.0.0.1")).collect();
    let hosts: Vec<_> = hosts.iter().map(String::as_str).collect();
    let mark = |number, waiting: &PeerWait| waiting.join_pool(u8::from(number == 0));
    assert_eq!(survivors(&hosts, mark, SECOND).await, [0, 47, 48]);
}

/// The filter applies to this test's thread alone.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn without_ipv6_the_wildcard_means_every_ipv4_address() {
    use seccompiler::{
        BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
        SeccompRule,
    };
    let family = libc::AF_INET6 as u64;
    let is_ipv6 = SeccompCondition::new(0, SeccompCmpArgLen::Dword, SeccompCmpOp::Eq, family);
    let rule = SeccompRule::new(vec![is_ipv6.unwrap()]).unwrap();
    let filter = SeccompFilter::new(
        [(libc::SYS_socket, vec![rule])].into(),
        SeccompAction::Allow,
        SeccompAction::Errno(libc::EAFNOSUPPORT as u32),
        std::env::consts::ARCH.try_into().unwrap(),
    );
    let program = BpfProgram::try_from(filter.unwrap()).unwrap();
    // An emulator may have no filters, and then there is nothing to test.
    if seccompiler::apply_filter(&program).is_err() {
        return;
    }
    let address = accept::listen_address("[::]:9030").await.unwrap();
    assert_eq!(address.to_string(), "0.0.0.0:9030");
    let error = accept::listen_address("[::1]:9030").await.unwrap_err();
    assert_eq!(error.to_string(), "this machine has no IPv6");
}

#[tokio::test(start_paused = true)]
async fn a_handler_that_panics_at_once_ends_only_its_connection() {
    let mark = |number, _: &PeerWait| assert_ne!(number, 1);
    assert_eq!(survivors(&["127.0.0.1"; 3], mark, SECOND).await, [0, 2]);
}
