//! The revision and date that it signs, which are the authorities' time.

use lanternway_announce::{Margin, PATIENCE};
use lanternway_format::admission::Left;
use lanternway_format::{
    AuthoritiesTime, Descriptor, Handover, KeyCertificate, RelayCertificate, RelayCertificateError,
    Seat, Timestamp, ToldTime,
};
use tokio::time::timeout;

use super::world::*;
use super::*;

/// The skew and a second.
const MARGIN: Duration = Duration::from_secs(3);
const LEAP: i64 = 64;

#[tokio::test(start_paused = true)]
async fn revision_and_date_are_the_authorities_time_whatever_its_own_clock_and_counter_say() {
    for time in [system_time() + DAY, system_time() - DAY] {
        let world = World::at(time);
        assert_eq!(world.first_try(world.agent(41)).await, Ok(0));
        assert_eq!(world.uploads.lock().unwrap()[0].0.published, world.start.0);
    }
}

#[tokio::test(start_paused = true)]
async fn it_signs_once_five_have_told_the_time_and_nothing_on_the_word_of_four() {
    let mut world = World::new();
    world.ahead_s[..4].fill(None);
    assert_eq!(world.outcome().await, Ok(0));
    world.uploads.lock().unwrap().clear();
    world.ahead_s[4] = None;
    let cause = world.outcome().await.unwrap_err();
    assert!(
        cause.contains("authority8: it told the time, but too few"),
        "{cause}"
    );
    assert!(world.uploads.lock().unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn two_liars_and_a_wrong_clock_do_not_move_the_time_though_they_answer_first() {
    for wrong in [-600, 600] {
        let mut world = World::new();
        world.ahead_s[..3].fill(Some(wrong));
        assert_eq!(world.outcome().await, Ok(0));
    }
}

#[tokio::test(start_paused = true)]
async fn clocks_that_are_far_apart_beside_silent_ones_give_their_median() {
    let mut world = World::new();
    world.ahead_s = [-40, -20, 0, 20, 40, 0, 0, 0, 0].map(Some);
    world.reached = &[0, 1, 2, 3, 4];
    world.passing = |_, _, _, _| None;
    assert_eq!(world.outcome().await, Ok(0));
    assert_eq!(
        world.uploads.lock().unwrap()[0].1,
        world.start.0 + 2 * PATIENCE
    );
}

#[tokio::test(start_paused = true)]
async fn one_authority_is_enough_and_gets_the_upload_first() {
    let mut world = World::new();
    world.reached = &[5];
    assert_eq!(world.outcome().await, Ok(0));
    assert_eq!(world.uploads.lock().unwrap()[0].1, world.start.0 + PATIENCE);
}

#[tokio::test(start_paused = true)]
async fn a_liar_that_passes_on_nothing_keeps_no_time_from_an_agent_that_reaches_one_more() {
    let mut world = World::new();
    world.reached = &[0, 5];
    world.passing = |world, origin, seat, nonce| (origin != 0).then(|| world.tell(seat, nonce));
    assert!(world.outcome().await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn an_origin_can_neither_replay_the_time_nor_tell_it_for_others() {
    let mut world = World::new();
    world.reached = &[0];
    let lies: [fn(&World, u16, u16, Digest) -> _; 2] = [
        |world, _, seat, _| Some(world.tell(seat, ToldTime::nonce([0; 32]))),
        |world, origin, _, nonce| Some(world.tell(origin, nonce)),
    ];
    for passing in lies {
        world.passing = passing;
        world.outcome().await.unwrap_err();
        assert!(world.uploads.lock().unwrap().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn keys_that_expired_over_two_hours_ago_by_its_own_clock_tell_no_time() {
    fn until<const MINUTES_AGO: u32>(
        world: &World,
        _: u16,
        seat: u16,
        nonce: Digest,
    ) -> Option<mock::Reply> {
        let mut signer = world.net.signers[usize::from(seat)].clone();
        let identity = &world.net.identities[usize::from(seat)];
        let span = Timestamp(0)..system_time() - MINUTES_AGO * mock::PERIOD;
        signer.certificate = KeyCertificate::issue(identity, signer.key.public(), 1, 0, span);
        Some(world.tell_as(&signer, seat, nonce))
    }
    let mut world = World::at(system_time() - DAY);
    (world.reached, world.passing) = (&[0], until::<118>);
    assert!(world.outcome().await.is_ok());
    world.passing = until::<122>;
    assert!(world.outcome().await.is_err());
}

/// The first `count` seats go to newcomers at their leavers' addresses, and a list records that.
fn replace_seats(world: &mut World, count: u8) {
    let (founding, network) = (world.net.clone(), world.net.network.clone());
    let mut body = founding.body(Period(5), None, Vec::new());
    for seat in 0..count {
        let (index, identity) = (usize::from(seat), testing::key("newcomer", seat.into()));
        let mut member = network.founders().members()[index].clone();
        (member.name, member.identity) = (format!("new{seat}").parse().unwrap(), identity.public());
        let mut handover = Handover {
            epoch: Epoch(u32::from(seat) + 1),
            from: Period(u64::from(seat) + 1),
            seat: Seat(seat),
            member,
            approvals: Vec::new(),
        };
        for (seat, identity) in (0..).zip(&world.net.identities) {
            handover.approve(network.id(), Seat(seat), identity);
        }
        body.handovers.push(handover);
        world.net.signers[index] = testing::signer(&identity, 1, 0);
        world.net.identities[index] = identity;
    }
    let keys = world.net.body(Period(5), None, Vec::new()).keys;
    let list = world.net.sign(lanternway_format::Body { keys, ..body });
    world.published = Some(list);
}

#[tokio::test(start_paused = true)]
async fn a_network_file_from_before_five_hand_overs_leads_to_the_time() {
    let mut world = World::new();
    replace_seats(&mut world, 5);
    assert_eq!(world.outcome().await, Ok(0));
}

#[tokio::test(start_paused = true)]
async fn it_waits_for_a_revision_that_is_just_ahead_and_counts_on_from_one_that_is_far_ahead() {
    for (ahead_s, waited_s, leap) in [
        (-1, 0, 0),
        (0, 1, 0),
        (3, 4, 0),
        (4, 0, LEAP),
        (9_000_000, 0, LEAP),
    ] {
        let world = World::new();
        let agent = world.agent(world.revision(ahead_s));
        assert_eq!(world.first_try(agent).await, Ok(ahead_s + 1 + leap));
        let (descriptor, came) = world.uploads.lock().unwrap()[0].clone();
        let due = world.start.0 + waited_s * SECOND;
        assert_eq!((descriptor.published, came), (due, due));
    }
}

#[tokio::test(start_paused = true)]
async fn two_conflicts_make_it_sign_a_later_second_and_nothing_ahead() {
    let mut world = World::new();
    world.script = |seat, seconds| match (seat, seconds) {
        (0, _) => Answer::Conflict(1000),
        (1, ..=2) => Answer::Conflict(2),
        (_, ..=2) => BUSY,
        _ => GOOD,
    };
    assert!(world.in_the_end(None).await.is_some());
    world.assert_nothing_was_ahead();
}

#[tokio::test(start_paused = true)]
async fn conflicts_are_believed_for_a_margin_and_beyond_that_with_a_list() {
    let mut world = World::new();
    world.script = known::<3>;
    assert_eq!(world.outcome().await, Ok(4));
    world.assert_nothing_was_ahead();
    for script in [known::<4> as fn(_, _) -> _, known::<7200>] {
        let world = World {
            script,
            ..World::new()
        };
        assert_eq!(world.in_the_end(None).await, None);
        world.assert_nothing_was_ahead();
    }

    let mut world = World::new();
    world.script = known::<9_000_000>;
    assert_eq!(world.in_the_end(None).await, None);
    world.assert_nothing_was_ahead();
    let mut entry = testing::entry(0);
    entry.profile.revision = world.revision(8_999_999);
    let mut dropped = world.net.body(Period(5), None, Vec::new());
    let (period, entries) = (Period(4), vec![(entry.id(), entry.profile.revision)]);
    dropped.add_left(Period(1), &[Left { period, entries }]);
    for body in [world.net.body(Period(5), None, vec![entry]), dropped] {
        world.published = Some(world.net.sign(body));
        assert_eq!(
            world.in_the_end(world.published.clone()).await,
            Some(9_000_001 + LEAP)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_is_repeated_for_a_quarter_of_an_hour_and_then_signed_anew() {
    let mut world = World::new();
    world.script = |_, _| BUSY;
    let run = world
        .agent(0)
        .run(|| None, |_| ControlFlow::<()>::Continue(()));
    timeout(20 * mock::PERIOD, run).await.unwrap_err();
    let uploads = world.uploads.lock().unwrap();
    let age = |it: &Descriptor| it.published.since(world.start.0).as_secs();
    let mut signed = Vec::from_iter(uploads.iter().map(|(it, _)| (world.seconds(it), age(it))));
    signed.dedup();
    assert!(matches!(signed[..], [(0, 0), (1, 900..930)]), "{signed:?}");
}

#[tokio::test(start_paused = true)]
async fn it_ends_a_margin_after_a_signature_without_a_receipt_and_at_once_otherwise() {
    assert_eq!(
        AuthoritiesTime::margin(World::new().net.network.schedule()),
        MARGIN
    );
    let scripts: [fn(u16, i64) -> Answer; 3] = [
        |_, _| GOOD,
        |_, _| Answer::Status(403, "rejected"),
        |_, _| Answer::Silence,
    ];
    for (script, wait) in scripts.into_iter().zip([Duration::ZERO, MARGIN, MARGIN]) {
        let world = World {
            script,
            ..World::new()
        };
        (world.agent(0))
            .run_within(SECOND, || None, |_| ControlFlow::Break(()))
            .await;
        assert_eq!(world.start.1.elapsed(), wait);
    }
    let world = World {
        script: scripts[1],
        ..World::new()
    };
    world.outcome().await.unwrap_err();
    assert_eq!(world.start.1.elapsed(), MARGIN);
}

/// The first is told the time by the fastest clocks, and the next by the slowest.
#[tokio::test(start_paused = true)]
async fn a_command_outranks_one_that_was_stopped_before_it_on_another_machine() {
    let mut world = World::new();
    (world.ahead_s, world.script) = ([Some(2); 9], |_, _| Answer::Silence);
    let margin = Margin::default();
    let run = (world.agent(0).keeping(margin.clone())).run(|| None, |_| ControlFlow::Break(()));
    timeout(SECOND / 10, run).await.unwrap_err();
    margin.wait().await;
    let kept = world.seconds(&world.uploads.lock().unwrap()[0].0);
    (world.ahead_s, world.script) = ([Some(0); 9], |_, _| GOOD);
    assert!(world.outcome().await.unwrap() > kept);
}

impl World {
    /// A signing key of relay 0, whose last revision is so many seconds after the start.
    fn signing_key(&self, last_s: i64, expires: Timestamp) -> Arc<Certified> {
        let (key, last) = (testing::key("signing", 0).public(), self.revision(last_s));
        let sign = |it: &_| testing::key("relay", 0).sign(it);
        Certified(RelayCertificate::issue(
            &self.net.network,
            key,
            last,
            expires,
            sign,
        ))
        .into()
    }
}

struct Certified(RelayCertificate);

impl lanternway_announce::Identity for Certified {
    fn public(&self) -> PublicKey {
        testing::key("relay", 0).public()
    }

    fn sign(&self, statement: &lanternway_format::Statement) -> lanternway_format::Signature {
        testing::key("signing", 0).sign(statement)
    }

    fn certificate(&self) -> Option<RelayCertificate> {
        Some(self.0)
    }
}

/// The first command gets no receipt, or one for its first upload alone. The next has only the list.
#[tokio::test(start_paused = true)]
async fn past_a_future_revision_a_command_outranks_all_that_an_earlier_one_has_signed() {
    const FUTURE: i64 = 9_000_000;
    let scripts: [fn(u16, i64) -> Answer; 2] = [
        |_, seconds| Answer::Conflict(seconds.max(FUTURE) as u32),
        |_, seconds| if seconds == FUTURE + 1 { GOOD } else { BUSY },
    ];
    for (script, listed) in scripts.into_iter().zip([FUTURE, FUTURE + 1]) {
        let mut world = World {
            script,
            ..World::new()
        };
        let first = world.agent(world.revision(FUTURE));
        let report = |it: Event<'_>| match it {
            Event::Failed { .. } => ControlFlow::<()>::Continue(()),
            other => panic!("{other:?}"),
        };
        first.run_within(mock::PERIOD, || None, report).await;
        let kept = world.signed().into_iter().max().unwrap();
        world.script = |_, _| GOOD;
        let next = world.first_try(world.agent(world.revision(listed))).await;
        assert!(kept > FUTURE + 1 && next.unwrap() > kept);
    }
}

/// By this machine's clock, which is a day slow, neither key has expired.
#[tokio::test(start_paused = true)]
async fn it_signs_and_notes_nothing_that_its_key_cannot_have_and_goes_on_with_the_next_key() {
    let world = World::new();
    let (now, far) = (world.now(), world.now() + 90 * DAY);
    for (unfit, expected) in [
        (
            world.signing_key(-1, far),
            RelayCertificateError::Superseded,
        ),
        (
            world.signing_key(99, now),
            RelayCertificateError::Expired(now),
        ),
    ] {
        let (sender, noted) = std::sync::mpsc::channel();
        let agent = (world.agent(0)).noting_revisions(move |it| sender.send(it).unwrap());
        let key = agent.key();
        key.replace(unfit);
        let mut causes = Vec::new();
        let report = |event: Event<'_>| match event {
            Event::CannotSign(cause) => {
                causes.push((cause, noted.try_iter().count()));
                key.replace(world.signing_key(99, far));
                ControlFlow::Continue(())
            }
            Event::Acknowledged(it, _) => ControlFlow::Break(it.certificate().is_some()),
            other => panic!("{other:?}"),
        };
        assert!(agent.run(|| None, report).await);
        assert_eq!(causes, [(expected, 0)]);
    }
}
