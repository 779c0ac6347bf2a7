use std::future::poll_fn;

use tokio::task::JoinHandle;

use super::*;

const CAPACITY_KB_S: u32 = 12_500;
const SNAPSHOT_BYTES: usize = 680_000;
const DELTA_BYTES: usize = 4500;

fn start() -> Arc<Uplink> {
    let uplink = Uplink::new(CAPACITY_KB_S, 1024);
    let running = uplink.clone();
    tokio::spawn(async move { running.run().await });
    uplink
}

/// Sends a reply to a reader that keeps up; yields the promised and the whole time.
async fn send(uplink: &Arc<Uplink>, bytes: usize) -> Option<JoinHandle<(f64, f64)>> {
    uplink.charge_exchange(0);
    let mut transfer = uplink.admit(match bytes {
        SNAPSHOT_BYTES => Size::Large,
        _ => Size::of_delta(bytes),
    })?;
    let start = Instant::now();
    let task = tokio::spawn(async move {
        let mut left = bytes;
        while left > 0 {
            left -= poll_fn(|context| transfer.poll_turn(context, left)).await;
        }
        (
            transfer.expected_wait.as_secs_f64(),
            start.elapsed().as_secs_f64(),
        )
    });
    tokio::task::yield_now().await;
    Some(task)
}

async fn fill(uplink: &Arc<Uplink>) -> Vec<JoinHandle<(f64, f64)>> {
    let mut tasks = Vec::new();
    while let Some(task) = send(uplink, SNAPSHOT_BYTES).await {
        tasks.push(task);
    }
    tasks
}

#[tokio::test(start_paused = true)]
async fn large_replies_finish_in_order_and_when_promised() {
    let uplink = start();
    let one_s = SNAPSHOT_BYTES as f64 / uplink.stated_bytes_per_s;
    let tasks = fill(&uplink).await;
    assert!(
        (1000..1024).contains(&tasks.len()),
        "{} admitted",
        tasks.len()
    );
    for task in tasks {
        let (promised_s, took_s) = task.await.unwrap();
        // Admitting them all at once is itself traffic, which lengthens the promises a little.
        assert!(
            (took_s - promised_s - one_s).abs() < 0.02 + 0.03 * promised_s,
            "{promised_s} {took_s}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_reply_passes_a_full_queue() {
    let uplink = start();
    let _large = fill(&uplink).await;
    let (_, took_s) = send(&uplink, DELTA_BYTES).await.unwrap().await.unwrap();
    assert!(took_s < 0.003, "{took_s}");
}

#[tokio::test(start_paused = true)]
async fn a_lasting_flood_of_small_replies_shortens_the_queue_of_large_ones() {
    let uplink = start();
    for _ in 0..30_000 {
        for _ in 0..3 {
            send(&uplink, DELTA_BYTES).await;
        }
        tokio::time::advance(TICK).await;
    }
    let queued_s = (fill(&uplink).await.len() * SNAPSHOT_BYTES) as f64
        / (uplink.stated_bytes_per_s * KEPT_SHARE);
    assert!((60.0..64.0).contains(&queued_s), "{queued_s}");
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_refusals_does_not_starve_an_admitted_reply() {
    let uplink = start();
    let snapshot = send(&uplink, SNAPSHOT_BYTES).await.unwrap();
    for _ in 0..300 {
        (0..100).for_each(|_| uplink.charge_exchange(100));
        tokio::time::advance(TICK).await;
    }
    assert!(snapshot.is_finished());
}

#[tokio::test(start_paused = true)]
async fn a_reply_that_is_abandoned_leaves_the_queue() {
    let uplink = start();
    for task in fill(&uplink).await {
        task.abort();
        assert!(task.await.is_err());
    }
    assert_eq!(uplink.backlog_bytes(), [0; 3]);
}

#[tokio::test(start_paused = true)]
async fn three_times_too_many_small_replies_leave_the_link_full_and_waits_short() {
    let uplink = start();
    let _large = fill(&uplink).await;
    let [_, _, large_before] = uplink.backlog_bytes();
    let mut admitted = Vec::new();
    for _ in 0..2000 {
        for _ in 0..8 {
            admitted.extend(send(&uplink, DELTA_BYTES).await);
        }
        tokio::time::advance(TICK).await;
    }
    let [small_left, _, large_left] = uplink.backlog_bytes();
    let link_bytes = uplink.stated_bytes_per_s * 2.0;
    let large = (large_before - large_left) as f64 / link_bytes;
    let small = (admitted.len() * DELTA_BYTES - small_left) as f64 / link_bytes;
    assert!((0.10..0.15).contains(&large), "large replies had {large}");
    assert!((0.75..0.82).contains(&(small + large)), "{small} + {large}");
    for task in admitted {
        assert!(task.await.unwrap().1 < 0.06);
    }
}

#[tokio::test(start_paused = true)]
async fn a_backlog_of_datagrams_does_not_shut_streams_out() {
    let uplink = Uplink::new(CAPACITY_KB_S, 8);
    let mut queued = Vec::new();
    while uplink.has_small_room(2.0) {
        let mut transfer = uplink.join_datagrams();
        let _ = transfer.poll_turn(&Context::from_waker(Waker::noop()), DELTA_BYTES);
        queued.push(transfer);
    }
    assert!(uplink.admit(Size::Small).is_some());
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_probes_leaves_room_to_refuse_three_times_what_the_link_serves() {
    let uplink = Uplink::new(CAPACITY_KB_S, 1024);
    for _ in 0..1000 {
        while uplink.charge_advice(Advice::Wait, datagram_cost(11)) {}
        for _ in 0..20 {
            assert!(uplink.charge_advice(Advice::Refusal, datagram_cost(9)));
        }
        tokio::time::advance(TICK).await;
    }
}

#[tokio::test(start_paused = true)]
async fn long_deltas_pass_snapshots_which_keep_their_share_and_all_finish_when_promised() {
    const LONG_DELTA_BYTES: usize = 130_000;
    let uplink = start();
    for _ in 0..100 {
        send(&uplink, SNAPSHOT_BYTES).await;
    }
    let [_, _, large_before] = uplink.backlog_bytes();
    let mut deltas = Vec::new();
    for _ in 0..200 {
        deltas.push(send(&uplink, LONG_DELTA_BYTES).await.unwrap());
    }
    let last_snapshot = send(&uplink, SNAPSHOT_BYTES).await.unwrap();
    for delta in deltas {
        let (promised_s, took_s) = delta.await.unwrap();
        assert!(took_s < promised_s * 1.2 + 0.03, "{promised_s} {took_s}");
    }
    let large_bytes = (large_before + SNAPSHOT_BYTES - uplink.backlog_bytes()[2]) as f64;
    let share = large_bytes / (large_bytes + (200 * LONG_DELTA_BYTES) as f64);
    assert!((0.11..0.14).contains(&share), "snapshots had {share}");
    let (promised_s, took_s) = last_snapshot.await.unwrap();
    assert!((took_s - promised_s).abs() < 0.2, "{promised_s} {took_s}");
}

#[tokio::test(start_paused = true)]
async fn late_followers_go_first_on_an_eighth_of_the_link_and_take_nothing_from_those_that_waited()
{
    let uplink = Uplink::new(CAPACITY_KB_S, 1024);
    while uplink.admit_follower(DELTA_BYTES, false).is_some() {}
    assert!(uplink.admit_follower(DELTA_BYTES, true).is_some());
    tokio::time::advance(Duration::from_secs(1)).await;
    let admitted = std::iter::from_fn(|| uplink.admit_follower(DELTA_BYTES, false)).count();
    let share = (admitted * DELTA_BYTES) as f64 / uplink.stated_bytes_per_s;
    assert!((0.12..0.13).contains(&share), "{share}");
}
