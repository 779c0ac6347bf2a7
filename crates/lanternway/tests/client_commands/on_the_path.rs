//! What someone between a client and its caches can see and do.

use std::collections::HashSet;
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Duration;

use lanternway_net::datagram::{DATAGRAM_BYTES, Incoming};
use lanternway_net::seal::QUESTION_BYTES;

use crate::support::{command, fail, succeed};
use crate::tap::{OnDatagrams, OnStreams, Seen, split};
use crate::{FETCH, HOUR, Site};

/// Every client that has been refused on a stream says this alike.
const WILL_WAIT: &str = "lanternway-wait: 30000";

/// The client holds period 9, and the caches have 10.
fn one_period_behind() -> Site {
    let site = Site::new(HOUR);
    site.hold(&site.publish(9, 50));
    site.publish(10, 50);
    site
}

/// What the path saw, with each question once. A client that is one period behind sends it in two
/// parts, which must come from one port and differ only in their number and their padding.
fn exchanges(site: &Site) -> Vec<Seen> {
    let is_second =
        |seen: &Seen| matches!(seen, Seen::Datagram { bytes, .. } if bytes[..2] == [1, 1]);
    let (seconds, rest): (Vec<_>, Vec<_>) = site.seen().into_iter().partition(is_second);
    for mut second in seconds {
        if let Seen::Datagram { bytes, .. } = &mut second {
            // Only the last part is short. A client that has fallen further behind sends more.
            let is_third = |seen: &Seen| matches!(seen, Seen::Datagram { bytes: it, .. } if it[..2] == [1, 2] && it[2..10] == bytes[2..10]);
            let is_last = !rest.iter().any(is_third);
            assert_eq!(bytes.len(), if is_last { 406 } else { DATAGRAM_BYTES });
            bytes.resize(DATAGRAM_BYTES, 0);
            bytes[1] = 0;
        }
        assert!(rest.contains(&second));
    }
    rest
}

/// Checks that all is sealed, and is the same for every client but for its question. Returns those.
fn questions(site: &Site) -> Vec<Vec<u8>> {
    let question = |seen| match seen {
        Seen::Datagram { bytes, .. } => {
            let (question, padding) = bytes[2..].split_at(QUESTION_BYTES);
            assert_eq!((bytes.len(), &bytes[..2]), (DATAGRAM_BYTES, &[1, 0][..]));
            // Every client says in the same way that it would take a token, and has none.
            let (token, zeros) = padding.split_at(8);
            assert_eq!(token, [0xff; 8]);
            // Every client says that it reads lines, and spares two fragments.
            assert!(zeros[..2] == [1, 2] && zeros[2..].iter().all(|byte| *byte == 0));
            question.to_vec()
        }
        Seen::Stream { request, reply } => {
            let (head, question) = split(&request).unwrap();
            let lines: Vec<_> = head
                .lines()
                .filter(|it| !it.starts_with("host:") && *it != WILL_WAIT)
                .collect();
            let expected = [
                "POST /v1/sealed HTTP/1.1",
                "connection: close",
                "content-length: 80",
            ];
            assert_eq!(lines, expected);
            for header in split(&reply).unwrap().0.lines().skip(1) {
                let name = header.split(':').next().unwrap();
                assert!(
                    ["connection", "content-length", "date"].contains(&name),
                    "{header}"
                );
            }
            question.to_vec()
        }
    };
    // A probe holds nothing but a random id.
    let is_probe = |seen: &Seen| matches!(seen, Seen::Datagram { bytes, .. } if matches!(Incoming::parse(bytes), Some(Incoming::Probe(_))));
    let mut questions: Vec<Vec<u8>> = Vec::new();
    for seen in exchanges(site).into_iter().filter(|seen| !is_probe(seen)) {
        match seen {
            // A knock holds nothing but its number and the id of a question that went before it.
            Seen::Datagram { bytes, .. } if bytes[0] == 2 => {
                assert_eq!(bytes[9..], [2, 0, 0, 0, 0, 0, 0]);
                assert!(questions.iter().any(|it| it[1..8] == bytes[2..9]));
            }
            seen => questions.push(question(seen)),
        }
    }
    questions
}

#[test]
fn a_capture_of_refreshes_and_annexes_holds_no_period_and_no_eight_bytes_twice() {
    let (site, mut pieces) = (Site::new(HOUR), HashSet::new());
    let (old, _new) = (site.publish(9, 50), site.publish(10, 50));
    for datagrams in [OnDatagrams::Pass, OnDatagrams::Drop].repeat(2) {
        site.hold(&old);
        site.meddle(datagrams, OnStreams::Pass);
        let fetched = succeed(site.folder.path(), &format!("{FETCH} --annex"));
        assert_eq!(fetched["via"], "delta");
        // Or the next run wouldn't ask for it.
        std::fs::remove_file(site.folder.path().join("list.txt.annex")).unwrap();
        let questions = questions(&site);
        assert!(questions.len() >= 2);
        for piece in questions.iter().flat_map(|question| question.windows(8)) {
            assert!(pieces.insert(piece.to_vec()));
        }
    }
}

#[test]
fn a_running_client_asks_from_a_new_port_each_time() {
    let site = Site::new(Duration::from_secs(1));
    follow_for_three_lists(&site, "");
    let port = |seen| match seen {
        // A slow answer draws knocks and a join, which belong to their question's port.
        Seen::Datagram { port, bytes, .. } if bytes[..2] == [1, 0] => Some(port),
        _ => None,
    };
    let ports: Vec<_> = exchanges(&site).into_iter().filter_map(port).collect();
    // The system may draw a port again by chance.
    let distinct = HashSet::<_>::from_iter(&ports).len();
    assert!(distinct >= 2 && distinct > ports.len() / 2, "{ports:?}");
}

#[test]
fn no_forgery_brings_plain_text_or_leaves_it_stale_while_one_stream_is_untouched() {
    let statuses = [200, 204, 301, 400, 404, 405, 503];
    let forgeries = [OnDatagrams::SayBusy, OnDatagrams::SayUnreadable];
    std::thread::scope(|scope| {
        for (status, datagrams) in statuses
            .into_iter()
            .flat_map(|it| forgeries.map(|on| (it, on)))
        {
            scope.spawn(move || {
                let site = one_period_behind();
                site.meddle(datagrams, OnStreams::Say(status));
                site.taps[usize::from(status) % 3].set(datagrams, OnStreams::Pass);
                let fetched = succeed(site.folder.path(), FETCH);
                assert_eq!(fetched["period"], 10, "{status}, {datagrams:?}: {fetched}");
                assert!(!questions(&site).is_empty());
            });
        }
    });
}

#[test]
fn an_annex_that_is_on_disk_is_kept_while_no_server_gives_it() {
    let (site, fetch) = (one_period_behind(), format!("{FETCH} --annex"));
    assert_eq!(succeed(site.folder.path(), &fetch)["annex"], true);
    site.meddle(OnDatagrams::Pass, OnStreams::Say(404));
    assert_eq!(succeed(site.folder.path(), &fetch)["annex"], true);
}

#[test]
fn a_withheld_annex_keeps_no_old_list_in_the_file() {
    let site = one_period_behind();
    site.meddle(OnDatagrams::Pass, OnStreams::Say(404));
    let annex = site.folder.path().join("list.txt.annex");
    std::fs::write(&annex, "of an older list").unwrap();
    let fetched = succeed(site.folder.path(), &format!("{FETCH} --annex"));
    assert!(fetched["annex"] == false && !annex.exists(), "{fetched}");
    assert!(site.list() == site.archive.newest().unwrap().text()[..]);

    let site = Site::new(Duration::from_secs(1));
    site.meddle(OnDatagrams::Pass, OnStreams::Hold);
    let periods = follow_for_three_lists(&site, "--annex");
    // Each server is given 20 s for the annex.
    assert!(periods[2] - periods[0] < 20, "{periods:?}");
}

#[test]
#[ignore = "long"]
fn a_list_that_expires_while_its_annex_is_withheld_is_not_left_in_the_file() {
    let site = Site::new(Duration::from_secs(2));
    site.hold(&site.publish(10, 5));
    site.meddle(OnDatagrams::Pass, OnStreams::Hold);
    let dir = site.folder.path();
    fail(dir, &format!("{FETCH} --annex"), 1, "expired");
    assert!(!dir.join("list.txt").exists());
}

fn follow_for_three_lists(site: &Site, options: &str) -> Vec<u64> {
    let documents: Vec<_> = (9..120).map(|period| site.publish(period, 5)).collect();
    site.hold(&documents[0]);
    let follow = format!("{} {options}", FETCH.replace("fetch", "follow"));
    let mut follow = command(site.folder.path(), &follow);
    let mut child = follow.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let period = |line: String| line.split([' ', ':']).nth(1)?.parse().ok();
    let periods = lines.by_ref().take(3).map(|line| period(line.ok()?));
    let periods: Option<_> = periods.collect();
    child.kill().unwrap();
    child.wait().unwrap();
    periods.unwrap()
}
