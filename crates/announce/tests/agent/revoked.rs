//! Receipts that come while the agent has no list, or one from before a revocation.

use lanternway_format::{DocumentId, Height, Receipt};
use tokio::time::Instant;

use super::*;

/// The period of the newest list, unless there is a gap.
const NOW: Period = Period(100);

/// Seat 0 lies: its receipts have a stamp by the key that seat 5 had at first.
#[derive(Clone)]
struct World {
    net: TestNetwork,
    published: Option<Document>,
    /// The period that each seat names as that of its newest list, if it answers.
    names: fn(u16, Period) -> Option<Period>,
    /// Whether a seat sends the list, or stays silent.
    serves: fn(u16) -> bool,
    /// The period of the liar's stamp.
    liars_period: Period,
    standing: Standing,
    questions: Arc<Mutex<Vec<String>>>,
}

impl World {
    fn new() -> Self {
        let mut world = Self {
            net: mock::network(system_time() - mock::PERIOD * (NOW.0 as u32 - 1)),
            published: None,
            names: |_, newest| Some(newest),
            serves: |_| true,
            liars_period: NOW.next(),
            standing: Standing::Active,
            questions: Arc::default(),
        };
        world.published = Some(world.list(NOW, 90));
        world
    }

    /// A list of a chain without gaps, in which that key is revoked from this height on.
    fn list(&self, period: Period, since: u64) -> Document {
        let mut body = self.net.body(period, None, Vec::new());
        body.height = Height(period.0);
        if since <= period.0 {
            (body.keys[5].revoked_below, body.keys[5].revoked_since) = (1, Height(since));
        }
        self.net.sign(body)
    }

    fn receipt(&self, seat: u16, upload: Digest) -> Receipt {
        let net = &self.net;
        let mut receipt = net.receipt(upload, NOW.next(), 0);
        receipt.batch.height =
            (self.published.as_ref()).map_or(Height::ZERO, |it| it.body().height);
        let stamp = |by: u8| {
            let (signer, from) = match (seat, by) {
                (0, 0) => (net.signers[0].clone(), self.liars_period),
                (0, 5) => (testing::signer(&net.identities[5], 0, 0), NOW.next()),
                _ => (net.signers[usize::from(by)].clone(), NOW.next()),
            };
            mock::stamp(net, &receipt.batch, by, &signer, from)
        };
        receipt.stamps = (0..6).map(stamp).collect();
        receipt
    }

    fn reply(&self, seat: u16, path: &str, body: Bytes) -> Option<mock::Reply> {
        if let Ok(upload) = SignedDescriptor::parse(body) {
            return Some(Response::new(
                self.receipt(seat, upload.digest()).to_bytes().into(),
            ));
        }
        self.questions.lock().unwrap().push(path.into());
        let published = self.published.as_ref();
        if path.starts_with(wire::TESTIMONY_PREFIX) {
            let period = (self.names)(seat, published.map_or(Period(0), |it| it.period()))?;
            let digest = published.map_or_else(Digest::default, |it| it.digest());
            let named = (period > Period(0)).then_some(DocumentId { period, digest });
            return mock::testimony(&self.net, seat, path, named);
        }
        let is_sent =
            |it: &&Document| (self.serves)(seat) && path == wire::document_path(it.period().0);
        Some(Response::new(
            published.filter(is_sent)?.text().to_vec().into(),
        ))
    }

    fn agent(&self) -> Agent {
        let (world, mut descriptor) = (self.clone(), testing::descriptor(0, system_time()));
        descriptor.profile.standing = self.standing;
        mock::agent_of(&self.net, descriptor.into(), move |seat, path, body| {
            world.reply(seat, path, body)
        })
    }

    async fn outcome(&self, held: Option<Document>) -> Result<Origin, String> {
        outcome(self.agent(), || held.clone()).await
    }
}

#[derive(Debug, PartialEq)]
pub enum Origin {
    Liar,
    Honest,
}

/// Whose receipt is reported first, or the first failure. It checks that no other receipt was noted.
pub async fn outcome(
    agent: Agent,
    newest: impl Fn() -> Option<Document>,
) -> Result<Origin, String> {
    let (sender, noted) = std::sync::mpsc::channel();
    let agent = agent.noting_receipts(None, move |_, it| {
        sender.send(it.authority.clone()).unwrap()
    });
    let report = |event: Event<'_>| match event {
        Event::Acknowledged(_, it) => ControlFlow::Break(Ok(it.authority.clone())),
        Event::Failed {
            error,
            is_refusal: false,
            ..
        } => ControlFlow::Break(Err(error.to_string())),
        other => panic!("{other:?}"),
    };
    let reported = agent.run(newest, report).await;
    assert_eq!(
        Vec::from_iter(noted.try_iter()),
        Vec::from_iter(reported.clone())
    );
    reported.map(|name| match name.as_str() {
        "authority0" => Origin::Liar,
        _ => Origin::Honest,
    })
}

pub fn assert_unchecked(outcome: Result<Origin, String>) {
    let cause = outcome.unwrap_err();
    assert!(cause.contains("new enough to check its stamps"), "{cause}");
}

#[tokio::test(start_paused = true)]
async fn a_relay_with_no_list_takes_no_stamp_by_a_finally_revoked_key() {
    for standing in [Standing::Active, Standing::Leaving, Standing::Retired] {
        let world = World {
            standing,
            ..World::new()
        };
        assert_eq!(world.outcome(None).await, Ok(Origin::Honest));
    }
}

#[tokio::test(start_paused = true)]
async fn control_a_stamp_by_a_key_that_no_list_revokes_counts() {
    let mut world = World::new();
    world.published = Some(world.list(NOW, u64::MAX));
    assert_eq!(world.outcome(None).await, Ok(Origin::Liar));
}

/// The newest list makes the revocation of its parent final. The agent has that parent, or the list before.
#[tokio::test(start_paused = true)]
async fn a_relay_with_an_old_list_takes_no_stamp_by_a_key_whose_revocation_has_just_become_final() {
    let mut world = World::new();
    world.published = Some(world.list(NOW, 99));
    for held in [98, 99] {
        let held = world.list(Period(held), 99);
        assert_eq!(world.outcome(Some(held)).await, Ok(Origin::Honest));
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_with_the_newest_list_waits_for_no_other_and_asks_each_authority_twice_at_most() {
    let (world, start) = (World::new(), Instant::now());
    assert_eq!(
        world.outcome(world.published.clone()).await,
        Ok(Origin::Honest)
    );
    assert_eq!(start.elapsed(), Duration::ZERO);
    assert!(world.questions.lock().unwrap().len() <= 2 * 9);
}

#[tokio::test(start_paused = true)]
async fn the_owners_list_vouches_as_soon_as_it_comes() {
    let world = World::new();
    let second = Duration::from_secs(1);
    for is_by_trust in [false, true] {
        let (start, list, net) = (Instant::now(), world.list(NOW, 90), world.net.clone());
        let newest = move || (start.elapsed() >= second).then(|| list.clone());
        let outcome = if is_by_trust {
            let trust = move || {
                let mut trust = net.trust();
                newest().inspect(|it| trust.learn(it));
                trust
            };
            outcome(world.agent().trusting(trust), || None).await
        } else {
            outcome(world.agent(), newest).await
        };
        assert_eq!(outcome, Ok(Origin::Honest));
        assert!(start.elapsed() < 2 * second);
    }
}

#[tokio::test(start_paused = true)]
async fn no_receipt_is_reported_while_the_list_is_kept_from_the_relay() {
    let world = World {
        serves: |_| false,
        ..World::new()
    };
    assert_unchecked(world.outcome(None).await);
}

#[tokio::test(start_paused = true)]
async fn two_that_name_a_list_and_stall_it_do_not_keep_it_from_the_relay() {
    let names: [fn(u16, Period) -> Option<Period>; 2] = [
        |seat, newest| (seat < 8).then_some(newest),
        |seat, newest| Some(if seat < 2 { newest.next() } else { newest }),
    ];
    // The holders are asked in a random order.
    for names in names.repeat(100) {
        let world = World {
            names,
            serves: |seat| seat >= 2,
            ..World::new()
        };
        let start = Instant::now();
        assert_eq!(world.outcome(None).await, Ok(Origin::Honest));
        assert!(start.elapsed() < 4 * lanternway_announce::PATIENCE);
    }
}

#[tokio::test(start_paused = true)]
async fn six_authorities_show_that_there_is_no_list_yet_and_five_do_not() {
    let mut world = World {
        published: None,
        ..World::new()
    };
    // The others name a list that they never send.
    world.names = |seat, none| Some(if seat < 6 { none } else { NOW });
    assert_eq!(world.outcome(None).await, Ok(Origin::Liar));
    world.names = |seat, none| Some(if seat < 5 { none } else { NOW });
    assert_unchecked(world.outcome(None).await);
}

#[tokio::test(start_paused = true)]
async fn after_an_outage_the_last_list_vouches_though_it_has_expired() {
    let mut world = World::new();
    world.published = Some(world.list(Period(50), 40));
    for held in [
        None,
        Some(world.list(Period(39), 40)),
        world.published.clone(),
    ] {
        assert_eq!(world.outcome(held).await, Ok(Origin::Honest));
    }
}

#[tokio::test(start_paused = true)]
async fn answers_that_deny_a_list_count_for_nothing_against_the_height_of_the_stamped_batch() {
    let mut world = World {
        names: |_, _| Some(Period(0)),
        ..World::new()
    };
    world.published = Some(world.list(Period(3), u64::MAX));
    assert_eq!(world.outcome(None).await, Ok(Origin::Liar));
    world.published = Some(world.list(Period(4), u64::MAX));
    assert_unchecked(world.outcome(None).await);
}

#[tokio::test(start_paused = true)]
async fn a_stamp_that_a_liar_dates_late_does_not_keep_a_receipt_from_being_checked() {
    let mut world = World {
        liars_period: Period(NOW.0 + 6),
        ..World::new()
    };
    world.published = Some(world.list(NOW, u64::MAX));
    assert_eq!(
        world.outcome(world.published.clone()).await,
        Ok(Origin::Liar)
    );
}

#[tokio::test(start_paused = true)]
async fn a_relay_with_no_list_takes_no_receipt_from_a_committee_that_has_left() {
    let mut world = World::new();
    world.published = Some(world.net.after_moves(NOW, 2));
    let cause = world.outcome(None).await.unwrap_err();
    assert!(cause.contains("epoch 0, which has handed over"), "{cause}");
}

/// Seat 1 alone has a list, which revokes a key that is in use and lists none above it.
#[tokio::test(start_paused = true)]
async fn a_list_with_revocations_that_no_merge_makes_shuts_out_no_receipt() {
    let mut world = World {
        names: |seat, it| (seat == 1).then_some(it),
        ..World::new()
    };
    let mut body = world.net.body(Period(50), None, Vec::new());
    (body.keys[1].revoked_below, body.keys[1].revoked_since) = (9, Height::FIRST);
    world.published = Some(world.net.sign(body));
    let cause = world.outcome(None).await.unwrap_err();
    assert!(!cause.contains("is revoked"), "{cause}");
}
