//! A link's streams, against a scripted web server in virtual time. Pulls that bring bytes are tested on the lab's links.

use std::ops::Range;
use std::sync::Mutex;

use lanternway_format::{Form, Period};
use lanternway_net::pull::{Status, Verdict};
use lanternway_net::{Connecting, Datagrams, Endpoint, Moving};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, DuplexStream};
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::*;
use crate::driver::{Mailbox, News};
use crate::machine::LinkId;

const ROUND_TRIP: Duration = Duration::from_millis(100);
const BODY_BYTES: u64 = 400_000;
const WHOLE: [Range<u64>; 2] = [0..1, 1..BODY_BYTES];

#[derive(Clone, Copy, PartialEq)]
enum Conduct {
    Honest,
    /// It closes after each reply, and doesn't say so.
    Closing,
    IgnoresRanges,
    /// It has only the snapshot in use, under the path of an update.
    FileServer,
    /// Each connection ends after this many bytes of bodies.
    Resets(u64),
    /// The same in silence.
    FallsSilent(u64),
    /// The same at 16 kB, and its first connection pauses for half a second before that.
    PausesAndFallsSilent,
    /// Its first connection pauses after 20 kB, and the others take this long to begin.
    Pauses(Duration, Duration),
    /// Its first connection is silent after one reply, and then knows no snapshot's path. The others never answer.
    ForgetsAfterSilence,
    SendsOtherRange,
    /// It states the right range and the greatest length, and sends more than that range.
    SendsTooMuch,
    HasOtherPeriod,
    Busy,
}

/// The ranges that each connection was asked for.
type Asked = Arc<Mutex<Vec<Vec<Range<u64>>>>>;

struct Web(Conduct, Asked);

impl Transport for Web {
    fn connect<'a>(&'a self, _server: &'a Endpoint) -> Connecting<'a> {
        Box::pin(async {
            let (near, far) = tokio::io::duplex(4096);
            let number = self.1.lock().unwrap().len();
            self.1.lock().unwrap().push(Vec::new());
            sleep(ROUND_TRIP).await;
            tokio::spawn(serve(self.0, far, number, self.1.clone()));
            Ok(Box::new(near) as _)
        })
    }
}

fn byte_at(offset: u64) -> u8 {
    (offset % 251) as u8
}

/// Sends a megabyte a second.
async fn serve(conduct: Conduct, far: DuplexStream, number: usize, asked: Asked) -> io::Result<()> {
    let (mut far, mut sent_bytes) = (BufReader::new(far), 0);
    sleep(ROUND_TRIP).await;
    loop {
        let mut request = String::new();
        while !request.ends_with("\r\n\r\n") {
            if far.read_line(&mut request).await? == 0 {
                return Ok(());
            }
        }
        let range = request.split_once("bytes=").unwrap().1.lines().next();
        let (first, last) = range.unwrap().split_once('-').unwrap();
        let range = first.parse().unwrap()..last.parse::<u64>().unwrap() + 1;
        asked.lock().unwrap()[number].push(range.clone());
        let (status, range) = match conduct {
            Conduct::IgnoresRanges => (200, 0..BODY_BYTES),
            Conduct::FileServer if request.starts_with("GET /v1/snapshot/") => (404, 0..1),
            Conduct::ForgetsAfterSilence if request.starts_with("GET /v1/snapshot/") => {
                if number > 0 {
                    std::future::pending::<()>().await;
                } else if sent_bytes > 0 {
                    sleep(Duration::from_secs(5)).await;
                }
                if sent_bytes > 0 {
                    (404, 0..1)
                } else {
                    (206, range)
                }
            }
            Conduct::SendsOtherRange => (206, range.start + 1..range.end),
            Conduct::Busy => (503, 0..1),
            _ => (206, range),
        };
        if let (Conduct::Pauses(_, others), 1..) = (conduct, number) {
            sleep(others).await;
        }
        let sends_more = conduct == Conduct::SendsTooMuch;
        let head = format!(
            "HTTP/1.1 {status} -\r\nlanternway-period: {}\r\ncontent-length: {}\r\n\
             content-range: bytes {}-{}/{BODY_BYTES}\r\n\r\n",
            7 + u8::from(conduct == Conduct::HasOtherPeriod),
            if sends_more {
                u64::MAX - 2
            } else {
                range.end - range.start
            },
            range.start,
            range.end - 1,
        );
        far.write_all(head.as_bytes()).await?;
        for packet in
            Vec::from_iter((range.start..range.end + 50_000 * u64::from(sends_more)).map(byte_at))
                .chunks(1000)
        {
            match conduct {
                Conduct::Resets(most) if sent_bytes >= most => return Ok(()),
                Conduct::FallsSilent(most) if sent_bytes >= most => std::future::pending().await,
                Conduct::PausesAndFallsSilent if sent_bytes >= 16_000 => {
                    std::future::pending().await
                }
                Conduct::PausesAndFallsSilent if (number, sent_bytes) == (0, 5000) => {
                    sleep(5 * ROUND_TRIP).await
                }
                Conduct::Pauses(pause, _) if (number, sent_bytes) == (0, 20_000) => {
                    sleep(pause).await
                }
                _ => sleep(Duration::from_millis(1)).await,
            }
            far.write_all(packet).await?;
            sent_bytes += packet.len() as u64;
        }
        if conduct == Conduct::Closing {
            return Ok(());
        }
    }
}

/// A port that answers each pull with a status, and from which no piece comes.
struct Statuses {
    /// How many pieces it says that it has sent. Without a number it is silent.
    sent_below: Option<u32>,
    /// If it seems to have begun slowly: the wait that it told of.
    slow_after: Option<Duration>,
    owed: tokio::sync::Semaphore,
}

impl Datagrams for Statuses {
    fn send<'a>(&'a self, datagram: &'a [u8]) -> Moving<'a> {
        self.owed.add_permits(self.sent_below.is_some().into());
        Box::pin(async { Ok(datagram.len()) })
    }

    fn recv<'a>(&'a self, buffer: &'a mut [u8]) -> Moving<'a> {
        Box::pin(async {
            let owed = self.owed.try_acquire();
            let (Ok(owed), Some(sent_below)) = (owed, self.sent_below) else {
                return std::future::pending().await;
            };
            owed.forget();
            let status = Status {
                id: [0; 4],
                token: [1; 8],
                sent_below,
                verdict: Verdict::Wait(0),
            }
            .to_bytes();
            buffer[..status.len()].copy_from_slice(&status);
            Ok(status.len())
        })
    }
}

async fn run_pull(sent_below: Option<u32>, slow_after: Option<Duration>) -> Run {
    let statuses = Statuses {
        sent_below,
        slow_after,
        owed: tokio::sync::Semaphore::new(0),
    };
    run_with(Conduct::Honest, &WHOLE, None, Some(statuses)).await
}

struct Run {
    /// How the link ended, if it did.
    end: Option<Event>,
    missing_bytes: u64,
    wire_bytes: u64,
    took: Duration,
    asked: Vec<Vec<Range<u64>>>,
}

/// Wants the whole body, and withdraws a range once so many bytes have come.
async fn run(conduct: Conduct, withdrawal: Option<(u64, Range<u64>)>) -> Run {
    run_with(conduct, &WHOLE, withdrawal, None).await
}

async fn run_with(
    conduct: Conduct,
    wanted: &[Range<u64>],
    mut withdrawal: Option<(u64, Range<u64>)>,
    statuses: Option<Statuses>,
) -> Run {
    let (web, start) = (Web(conduct, Asked::default()), Instant::now());
    let mailbox = &Mailbox::new(start, Period(7), Form::List, false);
    let (id, form) = (LinkId(1), Form::List);
    let server = Server {
        endpoint: "127.0.0.1:9".parse().unwrap(),
        second: None,
        key: None,
    };
    let route = Route::new(&web, server, &Policy::DIRECT, Outbox { id, mailbox });
    let ((sender, orders), mut missing) = (mpsc::unbounded_channel(), Wanted::default());
    let pull = statuses.map(|statuses| {
        let (wait, pull) = (
            statuses.slow_after,
            Pull::new(Arc::new(statuses), route.outbox),
        );
        let Some(wait) = wait else {
            return pull;
        };
        let mut line = mailbox.line();
        (line.first_pulled, line.pulled_bytes, line.left_bytes) = (Some(start), 1000, BODY_BYTES);
        pull.after_answer(1000, wait, None)
    });
    mailbox.puller().open(id, [0; 4], 7);
    let mut link =
        pin!(Carrier::new(route, Subject::Snapshot { period: 7, form }, pull).run(orders));
    for range in wanted {
        missing.add(range.clone());
        mailbox.puller().want(id, narrow(range.clone()));
        sender.send(Order::Want(range.clone())).unwrap();
    }
    let (mut end, mut total_bytes) = (None, 0);
    while end.is_none() && missing.bytes() > 0 && start.elapsed() < Duration::from_secs(60) {
        for (_, pull) in mailbox.puller().poll_transmit(mailbox.now()) {
            sender.send(Order::Pull(pull)).unwrap();
        }
        tokio::select! {
            result = &mut link => end = result.err().map(Event::Failed),
            () = sleep(Duration::from_millis(1)) => {}
        }
        for (_, news) in mailbox.take() {
            match news {
                News::Event(Event::Chunk {
                    offset,
                    bytes,
                    wire_bytes,
                }) => {
                    assert!(
                        (offset..)
                            .zip(&bytes)
                            .all(|(at, byte)| byte_at(at) == *byte)
                    );
                    missing.remove(&(offset..offset + bytes.len() as u64));
                    total_bytes += wire_bytes as u64;
                }
                News::Event(event @ Event::Answer(_)) => end = Some(event),
                _ => {}
            }
        }
        if let Some((_, range)) = withdrawal.take_if(|(after, _)| *after <= total_bytes) {
            missing.remove(&range);
            sender.send(Order::Withdraw(range)).unwrap();
        }
    }
    Run {
        end,
        missing_bytes: missing.bytes(),
        wire_bytes: total_bytes,
        took: start.elapsed(),
        asked: web.1.lock().unwrap().clone(),
    }
}

/// Two neighbours, and two ranges apart.
const RUNS: [Range<u64>; 4] = [
    0..50_000,
    50_000..100_000,
    200_000..250_000,
    300_000..350_000,
];

#[tokio::test(start_paused = true)]
async fn each_run_of_wanted_bytes_is_one_request_on_one_connection() {
    let run = run_with(Conduct::Honest, &RUNS, None, None).await;
    assert_eq!((run.missing_bytes, run.wire_bytes), (0, 200_000));
    assert_eq!(
        run.asked,
        [[0..100_000, 200_000..250_000, 300_000..350_000]]
    );
}

#[tokio::test(start_paused = true)]
async fn a_stream_takes_over_from_a_pull_that_is_silent_or_loses_every_piece() {
    for sent_below in [None, Some(3)] {
        let run = run_pull(sent_below, None).await;
        assert_eq!((run.missing_bytes, run.asked.len()), (0, 1));
        assert!(run.took < Duration::from_secs(2), "{:?}", run.took);
    }
}

#[tokio::test(start_paused = true)]
async fn a_pull_that_waits_in_a_line_costs_no_stream_however_late_it_is() {
    assert!(run_pull(Some(0), None).await.asked.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_slow_pull_is_raced_unless_its_cache_has_told_of_a_line() {
    let raced = run_pull(Some(0), Some(Duration::ZERO)).await;
    assert_eq!((raced.wire_bytes, raced.asked.len()), (BODY_BYTES, 1));
    for wait_ms in [50, 500] {
        let run = run_pull(Some(0), Some(Duration::from_millis(wait_ms))).await;
        assert!(run.asked.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_short_withdrawal_is_read_through_and_a_long_one_ends_the_connection() {
    let short = run(Conduct::Honest, Some((100_000, 110_000..120_000))).await;
    assert_eq!((short.wire_bytes, short.asked.len()), (BODY_BYTES, 1));
    let long = run(Conduct::Honest, Some((100_000, 110_000..190_000))).await;
    assert_eq!((long.missing_bytes, long.asked.len()), (0, 2));
    assert!(long.wire_bytes < 325_000, "{}", long.wire_bytes);
}

#[tokio::test(start_paused = true)]
async fn simple_web_servers_send_each_byte_once() {
    for (conduct, wire_bytes) in [
        (Conduct::Closing, 200_000),
        (Conduct::FileServer, 200_000),
        (Conduct::IgnoresRanges, 350_000),
    ] {
        let run = run_with(conduct, &RUNS, None, None).await;
        assert_eq!((run.missing_bytes, run.wire_bytes), (0, wire_bytes));
        assert!(run.asked.len() <= 3, "{:?}", run.asked);
    }
}

#[tokio::test(start_paused = true)]
async fn where_flows_are_cut_several_short_ones_bring_the_body() {
    for conduct in [Conduct::Resets(16_000), Conduct::FallsSilent(16_000)] {
        let run = run(conduct, None).await;
        assert_eq!((run.missing_bytes, run.wire_bytes), (0, BODY_BYTES));
        // One at a time would take 7 s.
        assert!(run.took < Duration::from_millis(2500), "{:?}", run.took);
        assert!(run.asked.len() < 40, "{:?}", run.asked);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cut_is_still_found_soon_after_a_pause_that_was_none() {
    let run = run(Conduct::PausesAndFallsSilent, None).await;
    assert_eq!(run.missing_bytes, 0);
    assert!(run.took < Duration::from_secs(5), "{:?}", run.took);
}

#[tokio::test(start_paused = true)]
async fn a_server_that_sends_a_little_on_each_connection_is_given_up() {
    let run = run(Conduct::Resets(2000), None).await;
    assert!(matches!(run.end, Some(Event::Failed(Offence::Http(_)))));
    assert_eq!(run.asked.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_pause_costs_one_more_request_and_the_paused_connection_keeps_its_place() {
    let [pause, others] = [2, 10].map(Duration::from_secs);
    let run = run(Conduct::Pauses(pause, others), None).await;
    assert_eq!((run.missing_bytes, run.wire_bytes), (0, BODY_BYTES));
    assert_eq!(run.asked[1..].concat().len(), 1);
    assert!(run.took < pause + Duration::from_secs(1), "{:?}", run.took);
}

#[tokio::test(start_paused = true)]
async fn once_a_silent_flow_has_gone_on_the_link_no_longer_keeps_flows_short() {
    let run = run(
        Conduct::Pauses(Duration::from_millis(700), Duration::ZERO),
        None,
    )
    .await;
    // Short flows to the end would be 27.
    assert!(run.asked.len() < 16, "{:?}", run.asked);
    assert_eq!(run.missing_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn a_silent_flow_that_goes_on_with_a_404_is_replaced_as_any_other_is() {
    let wanted = [0..16_000, 100_000..116_000];
    let run = run_with(Conduct::ForgetsAfterSilence, &wanted, None, None).await;
    assert!(run.end.is_none(), "{:?}", run.end);
    assert_eq!(run.missing_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn a_refusal_another_period_or_another_range_ends_the_link() {
    let end = async |conduct| run(conduct, None).await.end.unwrap();
    assert!(matches!(
        end(Conduct::Busy).await,
        Event::Answer(Answer::Busy(_))
    ));
    assert!(matches!(
        end(Conduct::HasOtherPeriod).await,
        Event::Answer(Answer::Unchanged(Some(Period(8))))
    ));
    assert!(matches!(
        end(Conduct::SendsOtherRange).await,
        Event::Failed(Offence::WrongRange)
    ));
}

#[tokio::test(start_paused = true)]
async fn a_reply_is_read_no_further_than_its_range_whatever_length_it_states() {
    let run = run_with(Conduct::SendsTooMuch, &RUNS, None, None).await;
    assert!(matches!(run.end, Some(Event::Failed(Offence::WrongRange))));
    assert_eq!(run.wire_bytes, 100_000);
}

/// The lab's sockets keep a waker that the kernel's forget, so only this shows a wait that is dropped.
#[tokio::test]
async fn a_datagram_on_a_real_socket_wakes_its_link() {
    let bind = || tokio::net::UdpSocket::bind("127.0.0.1:0");
    let (near, far) = (bind().await.unwrap(), bind().await.unwrap());
    near.connect(far.local_addr().unwrap()).await.unwrap();
    far.connect(near.local_addr().unwrap()).await.unwrap();
    let web = Web(Conduct::Honest, Asked::default());
    let mailbox = &Mailbox::new(Instant::now(), Period(7), Form::List, false);
    let (id, form) = (LinkId(1), Form::List);
    let server = Server {
        endpoint: far.local_addr().unwrap().into(),
        second: None,
        key: None,
    };
    let route = Route::new(&web, server, &Policy::DIRECT, Outbox { id, mailbox });
    let pull = Pull::new(Arc::new(near), route.outbox);
    mailbox.puller().open(id, [0; 4], 7);
    mailbox.puller().want(id, 0..1000);
    mailbox.puller().poll_transmit(mailbox.now());
    let carrier = Carrier::new(route, Subject::Snapshot { period: 7, form }, Some(pull));
    let refusal = Status {
        id: [0; 4],
        token: [1; 8],
        sent_below: 0,
        verdict: Verdict::Lacks,
    };
    // From a task of its own, so that nothing else wakes this one.
    tokio::spawn(async move { far.send(&refusal.to_bytes()).await });
    let (_sender, orders) = mpsc::unbounded_channel();
    tokio::select! {
        biased;
        () = sleep(Duration::from_secs(20)) => panic!("it was never woken"),
        ended = carrier.run(orders) => ended.unwrap(),
    }
}
