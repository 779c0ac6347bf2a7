//! Lists that hide a revocation, and the authorities' word on which list is theirs.

mod passed_on;

use std::ops::Range;

use lanternway_format::{Body, Height, Signer, Testimony, Timestamp};

use super::revoked::{Origin, assert_unchecked, outcome};
use super::*;

const NOW: Period = Period(100);
/// The height of the first list that revokes the stolen keys.
const REVOKED: u64 = 98;

/// Seats 0 and 1 lie, and the receipts of seat 0 have stamps by the stolen keys.
#[derive(Clone)]
struct World {
    net: TestNetwork,
    /// The lists that the honest hold, oldest first.
    chain: Vec<Document>,
    /// What the liars hold in their place.
    liars_list: Option<Document>,
    /// The seats whose first signing keys were stolen.
    stolen: Range<u8>,
    /// The period of the liar's receipt.
    dated: Period,
    /// The authorities' clock.
    now: Timestamp,
    /// What the path writes as the newest period in each answer, with no signature.
    forged: Option<Period>,
    /// The seats that the agent reaches.
    reached: Range<u16>,
    /// Whether no authority gives out a list.
    sheds_downloads: bool,
}

impl World {
    fn new(stolen: Range<u8>) -> Self {
        let genesis = system_time() - mock::PERIOD * (NOW.0 as u32 - 1);
        let net = mock::network(genesis);
        let mut world = Self {
            now: net.network.schedule().valid_after(NOW),
            net,
            chain: Vec::new(),
            liars_list: None,
            stolen,
            dated: NOW.next(),
            forged: None,
            reached: 0..9,
            sheds_downloads: false,
        };
        world.chain = vec![world.revoking(NOW)];
        world
    }

    fn body(&self, period: Period) -> Body {
        let mut body = self.net.body(period, None, Vec::new());
        body.height = Height(period.0);
        body
    }

    fn unaware(&self, period: Period) -> Document {
        self.net.sign(self.body(period))
    }

    fn revoking(&self, period: Period) -> Document {
        let mut body = self.body(period);
        for seat in self.stolen.clone() {
            let key = &mut body.keys[usize::from(seat)];
            (key.revoked_below, key.revoked_since) = (1, Height(REVOKED));
        }
        self.net.sign(body)
    }

    /// The network as the liars can sign for it.
    fn forgers(&self) -> TestNetwork {
        let mut net = self.net.clone();
        for seat in self.stolen.clone().map(usize::from) {
            net.signers[seat] = testing::signer(&net.identities[seat], 0, 0);
        }
        net
    }

    fn reply(&self, seat: u16, path: &str, body: Bytes) -> Option<mock::Reply> {
        self.reached.contains(&seat).then_some(())?;
        if let Ok(upload) = SignedDescriptor::parse(body.clone()) {
            let receipt = match seat {
                0 => self.forgers().receipt(upload.digest(), self.dated, 6),
                _ => self.net.receipt(upload.digest(), NOW.next(), 6),
            };
            return Some(Response::new(receipt.to_bytes().into()));
        }
        let held = self.held_by(seat);
        if let Some(question) = path.strip_prefix(wire::TESTIMONY_PREFIX) {
            return Some(match question.parse() {
                Ok(nonce) if self.forged.is_none() => {
                    self.testify(&self.net.signers[usize::from(seat)], held, &nonce)
                }
                _ => mock::refusal(404),
            });
        }
        let newest = held.last().map_or(Period(0), |it| it.period());
        if path.starts_with(wire::NEXT_PREFIX) {
            return Some(mock::newest_is(self.forged.unwrap_or(newest)));
        }
        let forged = self.forged.map(|it| self.unaware(it));
        let mut lists = forged.iter().chain(held);
        let list = lists.find(|it| path == wire::document_path(it.period().0));
        let reply = (list.filter(|_| !self.sheds_downloads)).map(|it| it.text().to_vec());
        let status = if reply.is_some() { 200 } else { 400 };
        let reply = Response::builder()
            .status(status)
            .body(reply.unwrap_or_default().into());
        reply.ok()
    }

    fn held_by(&self, seat: u16) -> &[Document] {
        match &self.liars_list {
            Some(list) if seat < 2 => std::slice::from_ref(list),
            _ => &self.chain,
        }
    }

    fn in_use<'a>(&self, held: &'a [Document]) -> Option<&'a Document> {
        let present = self.net.network.schedule().period_at(self.now);
        held.iter().rfind(|it| it.period() <= present)
    }

    fn testify(&self, signer: &Signer, held: &[Document], nonce: &Digest) -> mock::Reply {
        let testimony = Testimony {
            now_s: self.now.as_secs(),
            newest: held.last().map(|it| it.id()),
            in_use: self.in_use(held).map(|it| it.id()),
        };
        Response::new(testimony.sign(&self.net.network, signer, nonce).into())
    }

    /// Whose receipt an agent with this list takes. That is the same whether it announces, leaves or retires.
    async fn outcome(&self, held: Option<Document>) -> Result<Origin, String> {
        let mut outcomes = Vec::new();
        for standing in [Standing::Active, Standing::Leaving, Standing::Retired] {
            let (world, mut descriptor) = (self.clone(), testing::descriptor(0, system_time()));
            descriptor.profile.standing = standing;
            let agent = mock::agent_of(&self.net, descriptor.into(), move |seat, path, body| {
                world.reply(seat, path, body)
            });
            outcomes.push(outcome(agent, || held.clone()).await);
        }
        assert!(outcomes.iter().all(|it| *it == outcomes[0]), "{outcomes:?}");
        outcomes.remove(0)
    }
}

#[tokio::test(start_paused = true)]
async fn control_the_liars_receipt_counts_while_no_list_revokes_its_keys() {
    let mut world = World::new(2..6);
    (world.chain, world.dated) = (vec![world.unaware(NOW)], Period(51));
    assert_eq!(world.outcome(None).await, Ok(Origin::Liar));
}

#[tokio::test(start_paused = true)]
async fn the_path_hides_no_revocation_by_forging_plain_answers() {
    let (mut world, before) = (World::new(5..6), Period(REVOKED - 1));
    world.forged = Some(before);
    assert_unchecked(world.outcome(Some(world.unaware(before))).await);
}

#[tokio::test(start_paused = true)]
async fn a_void_list_of_the_future_hides_no_revocation() {
    let world = World::new(5..6);
    let void = world.unaware(Period(1000));
    assert_eq!(world.outcome(Some(void)).await, Ok(Origin::Honest));
}

#[tokio::test(start_paused = true)]
async fn a_void_list_just_before_the_newest_hides_no_revocation() {
    let mut world = World::new(5..6);
    world.chain = vec![world.revoking(NOW.previous()), world.revoking(NOW.next())];
    assert_eq!(
        world.outcome(Some(world.unaware(NOW))).await,
        Ok(Origin::Honest)
    );
}

#[tokio::test(start_paused = true)]
async fn a_void_list_keeps_no_receipt_from_a_network_that_has_no_true_one() {
    let mut world = World::new(0..0);
    (world.chain, world.dated) = (Vec::new(), Period(1));
    let void = world.unaware(Period(1000));
    assert_eq!(world.outcome(Some(void)).await, Ok(Origin::Liar));
}

#[tokio::test(start_paused = true)]
async fn four_stolen_keys_gain_nothing_by_dating_a_receipt_back() {
    let mut world = World::new(2..6);
    world.dated = Period(51);
    let old = world.unaware(Period(50));
    assert_eq!(world.outcome(Some(old)).await, Ok(Origin::Honest));
}

#[tokio::test(start_paused = true)]
async fn four_stolen_keys_gain_nothing_by_signing_a_list_of_their_own() {
    for period in [NOW, NOW.next()] {
        let mut world = World::new(2..6);
        let twin = world.forgers().sign_by(world.body(period), 0..6);
        world.liars_list = Some(world.net.trust().verify(twin).unwrap());
        for held in [None, world.liars_list.clone()] {
            assert_eq!(world.outcome(held).await, Ok(Origin::Honest));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn six_authorities_confirm_a_list_and_five_do_not() {
    let mut world = World::new(5..6);
    let held = world.chain.last().cloned();
    world.reached = 0..6;
    assert_eq!(world.outcome(held.clone()).await, Ok(Origin::Honest));
    world.reached = 0..5;
    assert_unchecked(world.outcome(held).await);
}

/// Until then the revocation isn't final, and its thief is one of the liars.
#[tokio::test(start_paused = true)]
async fn the_list_in_use_is_enough_beside_the_next_until_that_one_is_in_use() {
    let mut world = World::new(5..6);
    world.chain = vec![world.unaware(NOW), world.revoking(NOW.next())];
    let (held, top) = (world.chain.first().cloned(), world.now + mock::PERIOD);
    world.now = top - Duration::from_secs(1);
    assert_eq!(world.outcome(held.clone()).await, Ok(Origin::Liar));
    world.now = top;
    assert_eq!(world.outcome(held).await, Ok(Origin::Honest));
}

/// Seats 0 to 5 have stamped. Those that confirm could be two liars, a thief on the path, and
/// three that were cut off before the revocation.
#[tokio::test(start_paused = true)]
async fn once_a_later_list_could_be_final_only_the_stampers_confirm_one() {
    let mut world = World::new(5..6);
    world.chain = vec![world.unaware(NOW)];
    let (held, schedule) = (world.chain.first().cloned(), *world.net.network.schedule());
    let (second, skew) = (Duration::from_secs(1), schedule.skew());
    let (start, end) = (
        schedule.cut(NOW) - skew,
        schedule.cut(Period(NOW.0 + 2)) - skew,
    );
    for (now, is_timely) in [
        (start - 2 * second, false),
        (start - second, true),
        (end - 2 * second, true),
        (end - second, false),
    ] {
        (world.now, world.reached) = (now, 0..6);
        assert!(world.outcome(held.clone()).await.is_ok());
        world.reached = 3..9;
        assert_eq!(world.outcome(held.clone()).await.is_ok(), is_timely);
    }
}
