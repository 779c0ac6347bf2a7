//! Who makes way when a listener is full.

use std::sync::Mutex;
use std::time::Duration;

use lanternway_net::accept::{self, Room};
use tokio::sync::oneshot::{self, error::TryRecvError};

/// Connects from each host in turn to a listener with room for three. Says which are left open.
async fn survivors(hosts: &[&str], is_ours: impl Fn(usize) -> bool, after: Duration) -> Vec<usize> {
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
    let serve = |(number, open), _, waiting: std::sync::Arc<accept::PeerWait>| {
        if is_ours(number) {
            waiting.stop();
        }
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
    assert_eq!(survivors(&hosts, |_| false, SECOND).await, [0, 3, 4]);
    let hosts = ["127.0.0.1", "127.0.0.2", "127.0.0.3", "127.0.0.4"];
    assert_eq!(survivors(&hosts, |_| false, SECOND).await, [1, 2, 3]);
}

#[tokio::test(start_paused = true)]
async fn a_connection_that_waits_on_us_is_never_cut() {
    let (hosts, is_ours) = (["127.0.0.1"; 5], |number| number == 0);
    assert_eq!(survivors(&hosts, is_ours, 9 * SECOND).await, [0, 3, 4]);
    assert_eq!(survivors(&hosts, is_ours, 12 * SECOND).await, [0]);
}
