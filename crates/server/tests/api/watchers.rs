//! Clients that wait for a late list, in virtual time.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use lanternway_net::datagram::{Exchange, Progress, WATCH_LEASE};
use lanternway_net::seal::{Ask, Question};
use lanternway_server::Limits;
use tokio::time::sleep;

use crate::carried::{NOW, Wire, client};
use crate::support::*;

struct Crowd {
    wire: Arc<Wire>,
    clients: BTreeMap<SocketAddr, Exchange>,
}

fn question() -> Question {
    Question::new(&server_key().public(), &Ask::update(NOW)).unwrap()
}

fn calls(heard: &[Progress]) -> usize {
    heard
        .iter()
        .filter(|it| matches!(it, Progress::Called(_)))
        .count()
}

impl Crowd {
    fn new(wire: &Arc<Wire>, addresses: impl IntoIterator<Item = SocketAddr>) -> Self {
        Self::asking(&Ask::update(NOW), wire, addresses)
    }

    fn asking(
        ask: &Ask,
        wire: &Arc<Wire>,
        addresses: impl IntoIterator<Item = SocketAddr>,
    ) -> Self {
        let question = Question::new(&server_key().public(), ask).unwrap();
        let exchange = |address| (address, Exchange::new(question.clone()));
        Self {
            wire: wire.clone(),
            clients: addresses.into_iter().map(exchange).collect(),
        }
    }

    /// Each sends these datagrams. Returns all that is heard in the next moment.
    async fn send(&mut self, datagrams: impl Fn(&Exchange) -> Vec<Vec<u8>>) -> Vec<Progress> {
        let each = self
            .clients
            .iter()
            .flat_map(|(from, it)| std::iter::repeat(*from).zip(datagrams(it)));
        let replies = self.wire.exchange(Vec::from_iter(each)).await;
        let read = |(to, reply): (_, Vec<u8>)| self.clients.get_mut(&to).unwrap().handle(&reply);
        replies.into_iter().map(read).collect()
    }

    async fn watch(&mut self) -> Vec<Progress> {
        self.send(|it| vec![it.watch()]).await
    }

    /// Gives the server the list. Returns how many of these are called in so many moments, whoever else is there.
    async fn count_called(&self, moments: usize) -> usize {
        self.wire.publish.lock().unwrap().as_mut().unwrap()();
        let mut called = BTreeSet::new();
        for _ in 0..moments {
            let heard = self.wire.exchange([]).await.into_iter().map(|it| it.0);
            called.extend(heard.filter(|to| self.clients.contains_key(to)));
        }
        called.len()
    }

    /// Returns how many are confirmed.
    async fn begin(&mut self) -> usize {
        self.watch().await;
        let heard = [self.watch().await, self.listen(3).await].concat();
        heard
            .iter()
            .filter(|it| matches!(it, Progress::Placed(_)))
            .count()
    }

    async fn listen(&mut self, moments: usize) -> Vec<Progress> {
        let mut heard = Vec::new();
        for _ in 0..moments {
            heard.extend(self.send(|_| Vec::new()).await);
        }
        heard
    }

    async fn publish(&mut self) -> Vec<Progress> {
        self.wire.publish.lock().unwrap().as_mut().unwrap()();
        self.listen(10).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_watch_costs_one_agreement_however_long_it_lasts_and_its_call_lets_the_client_join() {
    let mut crowd = Crowd::new(&Wire::with_server(), [client(2, 2)]);
    for _ in 0..10 {
        assert_eq!(crowd.begin().await, 1);
        sleep(WATCH_LEASE / 2).await;
    }
    assert_eq!(crowd.wire.agreements.load(Relaxed), 1);
    let [Progress::Called(token)] = crowd.publish().await[..] else {
        panic!("no call");
    };
    crowd
        .clients
        .insert(client(2, 2), Exchange::proved(question(), token));
    let heard = crowd.send(|it| it.join([0])).await;
    assert!(matches!(heard.last(), Some(Progress::Done(_, body)) if !body.is_empty()));
}

#[tokio::test(start_paused = true)]
async fn nobody_is_called_who_is_unproved_has_left_or_has_stopped_renewing() {
    for case in ["unproved", "left", "stopped"] {
        let mut crowd = Crowd::new(&Wire::with_server(), [client(2, 2)]);
        crowd.watch().await;
        if case != "unproved" {
            assert_eq!(crowd.begin().await, 1);
        }
        match case {
            "left" => drop(crowd.send(|it| it.join([])).await),
            "stopped" => sleep(WATCH_LEASE * 3 / 2).await,
            _ => {}
        }
        assert_eq!(crowd.publish().await, [], "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn calls_keep_pace_with_the_link_but_a_renewal_draws_one_at_once() {
    let (wire, gate) = Wire::with_closed_server(Limits {
        capacity_kb_s: 100,
        ..Limits::default()
    });
    gate.open();
    let mut crowd = Crowd::new(&wire, (2..52).map(|range| client(range, 2)));
    crowd.begin().await;
    crowd.listen(100).await;
    let confirmed = crowd.watch().await.len();
    assert_eq!(confirmed, 50);
    // The link carries about 12 deltas in that time.
    let at_first = calls(&crowd.publish().await);
    assert!((12..40).contains(&at_first), "{at_first}");
    let later = [crowd.watch().await, crowd.listen(1).await].concat();
    assert!(at_first + calls(&later) >= confirmed, "{}", later.len());
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn one_range_has_half_of_the_watches_at_most() {
    let (wire, mut confirmed) = (Wire::with_server(), 0);
    for first in (1..33_000).step_by(250) {
        let ports = first..first + 250;
        confirmed += Crowd::new(&wire, ports.map(|port| client(222, port)))
            .begin()
            .await;
    }
    assert_eq!(confirmed, 32_768);
    assert_eq!(Crowd::new(&wire, [client(2, 2)]).begin().await, 1);
}

#[tokio::test(start_paused = true)]
async fn one_ranges_idle_watches_hold_up_no_other_ranges_calls() {
    let wire = Wire::with_server();
    let mut crowd = Crowd::new(&wire, (2..42).map(|range| client(range, 2)));
    assert_eq!(crowd.begin().await, 40);
    for first in (1..30_000).step_by(250) {
        let ports = first..first + 250;
        Crowd::new(&wire, ports.map(|port| client(222, port)))
            .begin()
            .await;
    }
    wire.publish.lock().unwrap().as_mut().unwrap()();
    let mut called = Vec::new();
    while called.len() < 1000 {
        let heard = wire.exchange(Vec::new()).await;
        called.extend(heard.iter().map(|(to, _)| crowd.clients.contains_key(to)));
    }
    assert_eq!(called[..41].iter().filter(|it| **it).count(), 40);
}

#[tokio::test(start_paused = true)]
async fn a_call_that_finds_no_room_is_sent_later() {
    let (wire, gate) = Wire::with_closed_server(Limits {
        capacity_kb_s: 100,
        ..Limits::default()
    });
    gate.open();
    let mut crowd = Crowd::new(&wire, (2..22).map(|range| client(range, 2)));
    crowd.begin().await;
    crowd.listen(100).await;
    assert_eq!(crowd.watch().await.len(), 20);
    wire.publish.lock().unwrap().as_mut().unwrap()();
    let (padded, mut called) = (
        Exchange::new(question()).request(0).to_vec(),
        BTreeSet::new(),
    );
    for moment in 0..200 {
        let flood = (0..if moment < 20 { 2000 } else { 0 })
            .map(|port| (client(222, 2000 + port), padded.clone()));
        let heard = wire.exchange(Vec::from_iter(flood)).await;
        let all = heard.iter().map(|(to, _)| *to);
        called.extend(all.filter(|to| crowd.clients.contains_key(to)));
    }
    assert_eq!(called.len(), 20);
}

#[tokio::test(start_paused = true)]
async fn a_call_is_repeated_twice_unless_the_client_comes_or_leaves() {
    for (case, repeats) in [("lost", 2), ("comes", 0), ("leaves", 0)] {
        let mut crowd = Crowd::new(&Wire::with_server(), [client(2, 2)]);
        crowd.begin().await;
        assert_eq!(calls(&crowd.publish().await), 1);
        match case {
            "comes" => drop(crowd.send(|it| it.join([0])).await),
            "leaves" => drop(crowd.send(|it| it.join([])).await),
            _ => {}
        }
        assert_eq!(calls(&crowd.listen(120).await), repeats, "{case}");
        assert_eq!(crowd.listen(500).await, [], "{case}");
    }
}

/// This server builds nothing that is asked for after the list has come.
#[tokio::test(start_paused = true)]
async fn a_delta_that_is_not_built_holds_up_no_other_call() {
    let wire = Wire::with_server();
    let rare = Ask {
        annex: NOW + 1,
        ..Ask::update(1)
    };
    let mut others = Crowd::asking(&rare, &wire, (100..120).map(|range| client(range, 2)));
    let mut crowd = Crowd::new(&wire, (2..32).map(|range| client(range, 2)));
    assert_eq!((others.begin().await, crowd.begin().await), (20, 30));
    assert_eq!(crowd.count_called(10).await, 30);
}

#[tokio::test(start_paused = true)]
async fn calls_slow_down_beside_a_line_and_do_not_stop() {
    let (wire, gate) = Wire::with_closed_server(Limits {
        capacity_kb_s: 100,
        ..Limits::default()
    });
    gate.open();
    let mut crowd = Crowd::new(&wire, (2..52).map(|range| client(range, 2)));
    crowd.begin().await;
    crowd.listen(100).await;
    let behind = (100..250).map(|range| client(range, 2));
    let mut line = Crowd::asking(&Ask::update(NOW - 1), &wire, behind);
    line.send(|it| vec![it.knock(0).into()]).await;
    line.send(|it| it.join([0])).await;
    // The link carries about 24 deltas in that time.
    let called = crowd.count_called(20).await;
    assert!((3..12).contains(&called), "{called}");
}
