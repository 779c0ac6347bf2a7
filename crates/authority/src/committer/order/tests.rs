use std::time::Duration;

use lanternway_format::{Period, PublicKey, Timestamp, testing::TestNetwork};
use lanternway_protocol::{
    Message,
    StoragePlace::{Disk, Journal, Keys},
};

use super::*;

const STAMP: bool = false;
const VOTE: bool = true;

fn store(place: StoragePlace, key: &str, holds_round: bool) -> Action {
    Action::Store {
        place,
        key: key.into(),
        value: None,
        holds_round,
    }
}

fn send(message: &Message) -> Action {
    send_past(0, message)
}

fn send_past(passes: usize, message: &Message) -> Action {
    Action::Send {
        to: PublicKey::default(),
        lane: message.lane(),
        bytes: message.encode(),
        passes,
    }
}

/// A promise's stores, and then one message of the round and one about uploads.
fn promise(holds_round: bool) -> Vec<Action> {
    vec![
        store(Disk, "memory", holds_round),
        store(
            Journal,
            if holds_round { "vote" } else { "stamp" },
            holds_round,
        ),
        store(Keys, MARKER_KEY, holds_round),
        send(&Message::Cut(Period(1))),
        send(&Message::AskReserve(vec![Default::default()])),
    ]
}

impl Order {
    fn after_turn(&mut self, actions: Vec<Action>) -> String {
        self.handle_turn(actions);
        self.after_writes([0; 3])
    }

    fn after_writes(&mut self, [records, markers, documents]: [usize; 3]) -> String {
        self.handle_durable(Writes {
            records,
            markers,
            documents,
        });
        let name = |action| match action {
            Action::Store { key, .. } => key,
            Action::Send { lane, .. } => format!("{lane:?}"),
            _ => "Publish".into(),
        };
        Vec::from_iter(self.take_due().actions.into_iter().map(name)).join(" ")
    }
}

#[test]
fn the_round_passes_an_uploads_writes_and_its_stamp_waits_for_the_marker() {
    let mut order = Order::default();
    assert_eq!(order.after_turn(promise(STAMP)), "memory marker Round");
    assert_eq!(
        order.after_turn(vec![store(Journal, "round", true)]),
        "round"
    );
    assert_eq!(order.after_writes([1, 0, 0]), "stamp");
    assert!(!order.is_idle());
    assert_eq!(order.after_writes([0, 1, 0]), "Uploads");
    assert!(order.is_idle());
}

#[test]
fn nothing_is_said_after_a_vote_until_it_and_all_before_it_are_durable() {
    let mut order = Order::default();
    order.after_turn(promise(STAMP));
    assert_eq!(order.after_turn(promise(VOTE)), "memory marker");
    assert_eq!(order.after_writes([1, 1, 0]), "stamp Uploads");
    assert_eq!(order.after_writes([1, 0, 0]), "vote");
    assert_eq!(order.after_writes([0, 1, 0]), "Round Uploads");
}

#[test]
fn a_signature_waits_for_its_own_record_and_for_no_marker() {
    let mut order = Order::default();
    order.after_turn(promise(STAMP));
    let signing = vec![store(Disk, "signed", true), send(&Message::Cut(Period(1)))];
    assert_eq!(order.after_turn(signing), "signed");
    assert_eq!(order.after_writes([1, 0, 0]), "stamp");
    assert_eq!(order.after_writes([1, 0, 0]), "Round");
}

#[test]
fn the_journals_counts_keep_their_order_while_markers_are_late() {
    let mut order = Order::default();
    order.after_turn([STAMP, STAMP, VOTE].map(promise).concat());
    assert_eq!(order.after_writes([3, 0, 0]), "stamp stamp vote");
}

#[test]
fn a_document_is_served_during_an_uploads_sync_and_stored_before_any_later_record() {
    let net = TestNetwork::new(Timestamp::from_secs(1_800_000_000), Duration::from_secs(60));
    let document = net.sign(net.body(Period(1), None, Vec::new()));
    let mut order = Order::default();
    order.after_turn(promise(STAMP));
    let publishing = vec![Action::Publish(document), store(Disk, "listed", false)];
    assert_eq!(order.after_turn(publishing), "Publish");
    assert_eq!(order.after_writes([1, 1, 0]), "stamp Uploads");
    assert_eq!(order.after_writes([0, 0, 1]), "listed");
}

#[test]
fn after_a_failed_write_the_round_waits_too() {
    let mut order = Order::default();
    order.after_turn(vec![store(Disk, "upload", false)]);
    order.handle_failure();
    assert_eq!(
        order.after_turn(vec![send(&Message::Ping { nonce: 0 })]),
        ""
    );
    assert_eq!(order.after_writes([1, 0, 0]), "Round");
}

#[test]
fn a_message_that_passes_the_latest_stores_waits_for_all_before_them() {
    let outcomes = [0, 1, 2, 3, 4, 99].map(|passes| {
        let mut order = Order::default();
        let count = |holds| [store(Disk, "memory", holds), store(Keys, MARKER_KEY, holds)];
        order.after_turn([count(STAMP), count(VOTE)].concat());
        let at_once = order.after_turn(vec![send_past(passes, &Message::AskReserve(Vec::new()))]);
        let later = [[1, 0, 0], [0, 1, 0], [1, 0, 0], [0, 1, 0]].map(|it| order.after_writes(it));
        [at_once]
            .into_iter()
            .chain(later)
            .position(|it| it == "Uploads")
    });
    assert_eq!(outcomes, [4, 3, 2, 1, 0, 0].map(Some));
}

#[test]
fn nothing_passes_a_store_that_has_failed() {
    let mut order = Order::default();
    order.after_turn(vec![store(Disk, "memory", STAMP)]);
    order.handle_failure();
    assert_eq!(
        order.after_turn(vec![send_past(1, &Message::AskReserve(Vec::new()))]),
        ""
    );
    assert_eq!(order.after_writes([1, 0, 0]), "Uploads");
}

#[test]
fn nothing_is_said_until_a_document_whose_write_has_failed_is_durable() {
    let net = TestNetwork::new(Timestamp::from_secs(1_800_000_000), Duration::from_secs(60));
    let document = net.sign(net.body(Period(1), None, Vec::new()));
    let mut order = Order::default();
    assert_eq!(order.after_turn(vec![Action::Publish(document)]), "Publish");
    order.handle_failure();
    let ping = send(&Message::Ping { nonce: 0 });
    assert_eq!(order.after_turn(vec![ping]), "");
    assert_eq!(order.after_writes([0, 0, 1]), "Round");
}
