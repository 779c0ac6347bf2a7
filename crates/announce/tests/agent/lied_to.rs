//! The agent against one lying authority, which it asks first, in virtual time.
//!
//! Each fault has a test, and a control that leaves out the one thing that brings it about.

use std::ops::ControlFlow;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use http_body_util::Full;
use hyper::Response;
use lanternway_announce::{Agent, Event, PATIENCE};
use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{
    Document, Entry, Epoch, Height, KeyCertificate, Period, PublicKey, Receipt, SignedDescriptor,
    Standing,
};
use lanternway_net::{system_time, wire};

use crate::mock::{self, PERIOD, Reply, stamp};

/// The network is about this many periods old.
const NOW: Period = Period(10_000);

type Script = dyn Fn(&TestNetwork, u16, &SignedDescriptor) -> Reply + Send + Sync;

#[derive(Clone)]
struct Authorities {
    net: TestNetwork,
    script: Arc<Script>,
    /// Their newest list.
    published: Arc<Mutex<Option<Document>>>,
}

impl Authorities {
    fn new(
        script: impl Fn(&TestNetwork, u16, &SignedDescriptor) -> Reply + Send + Sync + 'static,
    ) -> Self {
        let genesis = system_time() - PERIOD * (NOW.0 as u32 - 1);
        let net = mock::network(genesis);
        let script = Arc::new(script);
        Self {
            net,
            script,
            published: Arc::default(),
        }
    }

    fn agent(&self, standing: Standing) -> Agent {
        let mut descriptor = testing::descriptor(0, system_time());
        descriptor.profile.standing = standing;
        let (authorities, published) = (self.clone(), self.published.clone());
        let published = move || published.lock().unwrap().clone();
        mock::agent_beside(
            &self.net,
            descriptor.into(),
            published,
            move |seat, _, body| Some(authorities.reply(seat, body)),
        )
    }

    /// It shows that every key of serial 0 was revoked long ago.
    fn document(&self, period: Period, entries: Vec<Entry>) -> Document {
        let mut body = self.net.body(period, None, entries);
        body.height = Height(period.0);
        for record in &mut body.keys {
            (record.revoked_below, record.revoked_since) = (1, Height(6000));
        }
        self.net.sign(body)
    }

    fn publish(&self, document: Document) {
        *self.published.lock().unwrap() = Some(document);
    }

    fn reply(&self, seat: u16, body: Bytes) -> Reply {
        (self.script)(&self.net, seat, &SignedDescriptor::parse(body).unwrap())
    }
}

fn ok(receipt: Receipt) -> Reply {
    Response::new(receipt.to_bytes().into())
}

/// Seats 0 and 1 lie. They also have a key of each of seats 2 to 5, which was revoked 4,000 documents ago.
/// If the keys have expired, each was good for one period, a thousand apart. No honest authority has heard of
/// the upload.
async fn who_acknowledges_a_retirement(
    date: (Period, Height),
    have_expired: bool,
) -> (String, Period) {
    let authorities = Authorities::new(move |net, seat, upload| {
        let mut receipt = net.receipt(upload.digest(), NOW.next(), 6);
        if seat == 0 {
            (receipt.batch.period, receipt.batch.height) = date;
            let forged = |seat: u8| {
                let mut signer = net.signers[usize::from(seat)].clone();
                if seat < 2 {
                    return stamp(net, &receipt.batch, seat, &signer, NOW.next());
                }
                let then = match have_expired {
                    true => Period(1000 * u64::from(seat)),
                    false => NOW.next(),
                };
                let schedule = net.network.schedule();
                let span = schedule.cut(then)..schedule.valid_until(then);
                let identity = &net.identities[usize::from(seat)];
                signer.key = testing::key("leaked", seat.into());
                signer.certificate =
                    KeyCertificate::issue(identity, signer.key.public(), 0, 0, span);
                stamp(net, &receipt.batch, seat, &signer, then)
            };
            receipt.stamps = (0..6).map(forged).collect();
        }
        match seat {
            1 => Response::builder()
                .status(503)
                .body(Full::default())
                .unwrap(),
            _ => ok(receipt),
        }
    });
    let newest = authorities.document(NOW, vec![mock::entry()]);
    authorities.publish(newest.clone());
    let report = |event: Event<'_>| match event {
        Event::Acknowledged(_, it) => {
            ControlFlow::Break((it.authority.to_string(), it.listed_from))
        }
        other => panic!("{other:?}"),
    };
    let agent = authorities.agent(Standing::Retired);
    agent.run(|| Some(newest.clone()), report).await
}

#[tokio::test(start_paused = true)]
async fn expired_and_revoked_keys_make_no_receipt_for_a_batch_that_is_dated_long_ago() {
    let (authority, from) = who_acknowledges_a_retirement((Period(1), Height(0)), true).await;
    assert_ne!(
        authority, "authority0",
        "taken as a promise for period {from}"
    );
}

#[tokio::test(start_paused = true)]
async fn control_expired_and_revoked_keys_make_no_receipt_for_a_batch_that_is_dated_now() {
    for have_expired in [false, true] {
        let date = (NOW.next(), Height(NOW.0));
        let (authority, _) = who_acknowledges_a_retirement(date, have_expired).await;
        assert_ne!(authority, "authority0");
    }
}

#[tokio::test(start_paused = true)]
async fn revoked_keys_make_no_receipt_for_a_batch_of_a_low_height() {
    let (authority, _) = who_acknowledges_a_retirement((NOW.next(), Height(0)), false).await;
    assert_ne!(authority, "authority0");
}

/// The first receipt that an agent takes, and from whom. Seat 0 gives one of this epoch, and the others of the
/// last. The document with the hand-overs has been published, and the agent may have it.
async fn first_receipt(epochs: u32, first_epoch: u32, has_document: bool) -> Option<String> {
    let authorities = Authorities::new(move |net, seat, upload| {
        let epoch = Epoch(if seat == 0 { first_epoch } else { epochs });
        ok(mock::first_receipt(
            net,
            epoch,
            upload.digest(),
            NOW.next(),
            6,
        ))
    });
    let document = authorities.net.after_moves(NOW, epochs);
    authorities.publish(document.clone());
    let report = |event: Event<'_>| match event {
        Event::Acknowledged(_, it) => ControlFlow::Break(Some(it.authority.to_string())),
        _ => ControlFlow::Break(None),
    };
    let newest = || has_document.then(|| document.clone());
    authorities
        .agent(Standing::Retired)
        .run(newest, report)
        .await
}

#[tokio::test(start_paused = true)]
async fn a_new_committees_receipt_is_taken_before_its_first_document_is_in_use() {
    assert_eq!(first_receipt(1, 1, false).await.unwrap(), "authority0");
}

#[tokio::test(start_paused = true)]
async fn a_silent_authority_does_not_hold_up_a_new_committees_receipt() {
    let net = mock::network(system_time() - PERIOD * NOW.0 as u32);
    let (document, signing) = (net.after_moves(NOW, 1), net.clone());
    let description = testing::descriptor(0, system_time()).into();
    let agent =
        mock::agent_of(
            &net,
            description,
            move |seat, path, body| match SignedDescriptor::parse(body) {
                _ if seat < 2 => None,
                Ok(it) => Some(ok(mock::first_receipt(
                    &signing,
                    Epoch(1),
                    it.digest(),
                    NOW.next(),
                    6,
                ))),
                Err(_) => mock::testimony(&signing, seat, path, Some(document.id()))
                    .or_else(|| mock::about_list(Some(&document), path)),
            },
        );
    let report = |event: Event<'_>| ControlFlow::Break(matches!(event, Event::Acknowledged(..)));
    let outcome = tokio::time::timeout(5 * PATIENCE, agent.run(|| None, report)).await;
    assert_eq!(outcome, Ok(true));
}

#[tokio::test(start_paused = true)]
async fn only_the_last_two_committees_make_a_receipt() {
    assert_eq!(first_receipt(2, 1, true).await.unwrap(), "authority0");
    assert_ne!(first_receipt(2, 0, true).await.unwrap(), "authority0");
}

/// Runs an agent through these documents' entries, one a period from its receipt on, and then through 100 more
/// like the last. Returns how many receipts it got.
async fn receipts_during(authorities: &Authorities, lists: &[Vec<Entry>]) -> usize {
    authorities.publish(authorities.document(NOW, Vec::new()));
    let mut receipts = 0;
    let report = |event: Event<'_>| {
        receipts += usize::from(matches!(event, Event::Acknowledged(..)));
        match receipts {
            2 => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        }
    };
    let publish = async {
        for at in 0..lists.len() + 100 {
            tokio::time::sleep(PERIOD).await;
            let entries = lists[at.min(lists.len() - 1)].clone();
            authorities.publish(authorities.document(Period(NOW.0 + 1 + at as u64), entries));
        }
    };
    let agent = authorities.agent(Standing::Active);
    tokio::select! {
        () = agent.run(|| authorities.published.lock().unwrap().clone(), report) => {}
        () = publish => {}
    }
    receipts
}

/// The liar gives five honest stamps, and dates its own as it likes. The relay is listed, and later dropped.
async fn receipts_of_a_dropped_relay(liars_period: Period) -> usize {
    let authorities = Authorities::new(move |net, seat, upload| {
        let mut receipt = net.receipt(upload.digest(), NOW.next(), 6);
        if seat == 0 {
            receipt.stamps[0] = stamp(net, &receipt.batch, 0, &net.signers[0], liars_period);
        }
        ok(receipt)
    });
    receipts_during(&authorities, &[vec![mock::entry()], Vec::new()]).await
}

#[tokio::test(start_paused = true)]
async fn a_dropped_relay_uploads_again_though_a_liar_dated_its_stamp_ten_years_ahead() {
    let receipts = receipts_of_a_dropped_relay(Period(NOW.0 + 5_000_000)).await;
    assert_eq!(receipts, 2, "100 documents lacked it");
}

#[tokio::test(start_paused = true)]
async fn control_a_dropped_relay_uploads_again() {
    assert_eq!(receipts_of_a_dropped_relay(NOW.next()).await, 2);
}

/// An earlier run of the agent signed revision 2 with the old onion key, and got no receipt, so its folder
/// didn't keep it. A liar did, and has it listed. This run answers the probes at that very address.
async fn receipts_once_an_earlier_runs_descriptor_is_listed(is_running: bool) -> usize {
    let authorities =
        Authorities::new(|net, _, upload| ok(net.receipt(upload.digest(), NOW.next(), 6)));
    let mut old = mock::entry();
    (old.profile.revision, old.profile.onion_key) = (mock::revision(2), PublicKey([7; 32]));
    old.flags.set(lanternway_format::Flags::RUNNING, is_running);
    receipts_during(&authorities, &[vec![mock::entry()], vec![old]]).await
}

#[tokio::test(start_paused = true)]
async fn it_replaces_an_old_onion_key_that_is_listed_at_its_own_address() {
    let receipts = receipts_once_an_earlier_runs_descriptor_is_listed(true).await;
    assert_eq!(
        receipts, 2,
        "100 documents listed a key that it doesn't have"
    );
}

#[tokio::test(start_paused = true)]
async fn control_it_replaces_an_old_onion_key_in_an_entry_that_is_not_running() {
    let receipts = receipts_once_an_earlier_runs_descriptor_is_listed(false).await;
    assert_eq!(receipts, 2);
}

/// The highest revision that it signs in ten minutes in which no authority finds a quorum.
async fn revisions_without_a_quorum(liars_status: u16) -> u32 {
    let highest = Arc::new(AtomicU32::new(0));
    let seen = highest.clone();
    let authorities = Authorities::new(move |_, seat, upload| {
        seen.fetch_max(mock::nth(upload), Relaxed);
        let reply = Response::builder().status(if seat == 0 { liars_status } else { 503 });
        (reply.header(wire::REVISION, 1).body(Full::default())).unwrap()
    });
    let agent = authorities.agent(Standing::Active);
    let running = agent.run(|| None, |_| ControlFlow::<()>::Continue(()));
    assert!(tokio::time::timeout(10 * PERIOD, running).await.is_err());
    highest.load(Relaxed)
}

#[tokio::test(start_paused = true)]
async fn one_liars_409_does_not_make_it_sign_the_16_revisions_that_may_wait() {
    let revisions = revisions_without_a_quorum(409).await;
    assert!(revisions < 16, "{revisions}");
}

#[tokio::test(start_paused = true)]
async fn control_without_a_409_it_keeps_its_revision() {
    assert_eq!(revisions_without_a_quorum(503).await, 1);
}
