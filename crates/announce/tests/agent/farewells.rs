//! How an agent ranks its start against a farewell from another folder.

use std::cell::Cell;

use lanternway_format::admission::Left;
use lanternway_format::{Body, Height, VoidPeriods, revision};

use super::world::*;
use super::*;

/// What one voiding adds to revisions.
const LEAD_S: i64 = 366 * 86_400;

/// A revocation has put its key's revisions this many seconds ahead.
const REVOKED_S: i64 = 9_000_000;

/// Authorities that answer uploads by this script, after so many voidings that the agent's file lacks.
fn world_with(script: fn(u16, i64) -> Answer, voidings: usize) -> World {
    World {
        script,
        lead_s: revision::lead_of(voidings).as_secs() as u32,
        ..World::new()
    }
}

/// The script of authorities that take the agent's first upload, and then a farewell of so many seconds.
fn known_later<const SECONDS: i64>(seat: u16, seconds: i64) -> Answer {
    match seconds {
        0 => GOOD,
        _ => known::<SECONDS>(seat, seconds),
    }
}

/// A list that shows the farewell of these seconds, in an entry or else in a `left` line.
fn showing(world: &World, period: u64, farewell_s: i64, is_dropped: bool) -> Document {
    let (mut entry, period) = (testing::entry(0), Period(period));
    let revision = world.revision(farewell_s);
    (entry.profile.standing, entry.profile.revision) = (Standing::Leaving, revision);
    let entries = vec![(entry.id(), revision)];
    let listed = Vec::from_iter((!is_dropped).then_some(entry));
    let mut body = world.net.body(period, None, listed);
    if is_dropped {
        body.add_left(Period(1), &[Left { period, entries }]);
    }
    world.net.sign(body)
}

/// A farewell was signed two seconds after the agent's start, and has a receipt that no list shows yet.
#[tokio::test(start_paused = true)]
async fn no_change_or_renewal_of_a_running_agent_outranks_a_later_farewell() {
    let world = world_with(known_later::<2>, 0);
    let description = Description::from(testing::descriptor(0, system_time()));
    let agent = world.agent_for(description.clone());
    let key = agent.key();
    let operate = async {
        for _ in 0..10 {
            tokio::time::sleep(10 * SECOND).await;
            description.edit(|it| it.bandwidth += 1);
            key.replace(Arc::new(testing::key("relay", 0)));
        }
    };
    tokio::select! {
        () = agent.run(|| None, |_| ControlFlow::Continue(())) => unreachable!(),
        () = operate => assert_eq!(world.signed(), [0, 1]),
    }
}

/// Whether an agent stands down for a listed farewell of these seconds, if it first reaches the authorities two minutes
/// after its start. They have so many voidings that its file lacks.
async fn yields_to<const FAREWELL_S: i64>(voidings: usize) -> bool {
    yields_in(world_with(known::<FAREWELL_S>, voidings), FAREWELL_S).await
}

async fn yields_in(world: World, farewell_s: i64) -> bool {
    let list = showing(&world, 7, farewell_s, false);
    yields_with(world, list).await
}

async fn yields_with(world: World, list: Document) -> bool {
    let agent = world.agent(0);
    tokio::time::sleep(2 * mock::PERIOD).await;
    stands_down(agent, || Some(list.clone())).await
}

/// Whether it does that, or else gets a receipt.
async fn stands_down(agent: Agent, newest: impl Fn() -> Option<Document>) -> bool {
    let report = |event: Event<'_>| match event {
        Event::Failed { .. } => ControlFlow::Continue(()),
        Event::Withdrawn(_) | Event::MaybeWithdrawn(_) => ControlFlow::Break(true),
        _ => ControlFlow::Break(false),
    };
    let outcome = agent.run_within(mock::PERIOD, newest, report);
    outcome.await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn an_agent_that_was_cut_off_from_its_start_yields_to_a_farewell_since() {
    for voidings in [0, 1] {
        assert!(yields_to::<30>(voidings).await && !yields_to::<0>(voidings).await);
    }
    assert!(yields_to::<REVOKED_S>(0).await);
    // Its file is out of date, and the farewell is from its very start.
    assert!(!yields_to::<LEAD_S>(1).await);
}

#[tokio::test(start_paused = true)]
async fn a_question_that_is_answered_late_does_not_date_the_start_later() {
    let through_one = |script| World {
        reached: &[0],
        ..world_with(script, 0)
    };
    assert!(yields_in(through_one(known::<5>), 5).await);
    assert!(!yields_in(through_one(known::<0>), 0).await);
}

#[tokio::test(start_paused = true)]
async fn an_agent_that_continues_a_command_signs_just_above_its_receipt() {
    let (world, command) = (World::new(), lanternway_announce::Command::default());
    for expected in [0, 1] {
        tokio::time::sleep(mock::PERIOD).await;
        let agent = world.agent(0).continuing(command.clone());
        assert_eq!(world.first_try(agent).await, Ok(expected));
    }
}

/// It starts in period 5, and first reaches the authorities in period 9, whose list shows a farewell. They serve this
/// earlier list, once it has stood down for so many. Returns for how many it did, unless that doesn't end.
async fn returns_after(
    (period, farewell_s): (u64, i64),
    is_dropped: bool,
    withheld_for: usize,
) -> Option<usize> {
    let world = world_with(known::<REVOKED_S>, 0);
    let (agent, doubts) = (world.agent(0), Cell::new(0));
    tokio::time::sleep(4 * mock::PERIOD).await;
    let earlier = showing(&world, period, farewell_s, is_dropped);
    let serve = || {
        (world.earlier.lock().unwrap())
            .extend((doubts.get() == withheld_for).then(|| earlier.clone()))
    };
    serve();
    let lists = [9, 10, 11, 12].map(|it| showing(&world, it, REVOKED_S, is_dropped));
    let newest = || Some(lists[doubts.get().min(3)].clone());
    let report = |event: Event<'_>| {
        match event {
            Event::MaybeWithdrawn(_) => {
                doubts.update(|it| it + 1);
                serve();
            }
            Event::Failed { .. } => {}
            Event::Acknowledged(..) => return ControlFlow::Break(doubts.get()),
            other => panic!("{other:?}"),
        }
        ControlFlow::Continue(())
    };
    let outcome = agent.run_within(mock::PERIOD, newest, report).await;
    assert!(outcome.is_some() || world.signed().iter().all(|it| *it < REVOKED_S));
    outcome
}

#[tokio::test(start_paused = true)]
async fn a_revoked_key_that_was_cut_off_returns_only_if_a_list_from_its_start_shows_the_farewell() {
    for is_dropped in [false, true] {
        for (earlier, expected) in [
            ((5, REVOKED_S), Some(0)),
            // The list in use at its start was stale.
            ((2, REVOKED_S), Some(0)),
            ((6, REVOKED_S), None),
            // Its operator has said farewell again since.
            ((5, REVOKED_S - 1), None),
        ] {
            assert_eq!(returns_after(earlier, is_dropped, 0).await, expected);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn to_withhold_that_list_only_delays_its_return() {
    assert_eq!(returns_after((5, REVOKED_S), false, 2).await, Some(2));
}

/// A host makes a new agent for a section whose folder is moved.
#[tokio::test(start_paused = true)]
async fn an_agent_that_continues_one_in_doubt_stays_out_until_that_list_clears_it() {
    let (world, command) = (World::new(), lanternway_announce::Command::default());
    tokio::time::sleep(4 * mock::PERIOD).await;
    let first_event = async |list: Document| {
        let report = |event: Event<'_>| match event {
            Event::Failed { .. } => ControlFlow::Continue(()),
            other => ControlFlow::Break(matches!(other, Event::MaybeWithdrawn(_))),
        };
        let agent = world.agent(0).continuing(command.clone());
        agent.run(|| Some(list.clone()), report).await
    };
    let mut refusing = world.clone();
    refusing.script = |_, _| Answer::Conflict(REVOKED_S as u32);
    let list = showing(&world, 9, REVOKED_S, false);
    let doubts = |event: Event<'_>| match event {
        Event::MaybeWithdrawn(_) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    let agent = refusing.agent(0).continuing(command.clone());
    agent.run(|| Some(list.clone()), doubts).await;

    let forgetful = world.net.sign(world.net.body(Period(40), None, Vec::new()));
    assert!(first_event(forgetful.clone()).await);
    (world.earlier.lock().unwrap()).push(showing(&world, 5, REVOKED_S, false));
    assert!(!first_event(forgetful).await);
}

/// The authorities' time goes on for ten periods, and no clock of the agent's machine does.
#[tokio::test(start_paused = true)]
async fn a_pause_that_its_machine_does_not_count_leaves_a_dated_start_where_it_was() {
    let world = world_with(known::<30>, 0);
    let failures = Cell::new(0);
    let report = |event: Event<'_>| {
        failures.update(|it| it + 1);
        match event {
            Event::Failed { .. } => *world.unnoticed.lock().unwrap() = 10 * mock::PERIOD,
            other => return ControlFlow::Break(format!("{other:?}")),
        }
        ControlFlow::Continue(())
    };
    let list = showing(&world, 15, 30, false);
    let newest = || (failures.get() >= 2).then(|| list.clone());
    let outcome = world.agent(0).run(newest, report).await;
    assert_eq!(outcome, "Withdrawn(Period(15))");
}

/// A farewell that was signed meanwhile then outranks it.
#[tokio::test(start_paused = true)]
async fn an_agent_whose_machine_slept_before_its_first_answer_still_ranks_at_its_start() {
    fn sleep(world: &World) {
        let mut unnoticed = world.unnoticed.lock().unwrap();
        lanternway_announce::pretend_to_sleep(10 * mock::PERIOD - *unnoticed);
        *unnoticed = 10 * mock::PERIOD;
    }
    let world = World::new();
    let agent = world.agent(0);
    sleep(&world);
    assert_eq!(world.first_try(agent).await, Ok(0));

    // It falls asleep in the middle of its question.
    let mut world = World::new();
    world.reached = &[0];
    world.passing = |world, _, seat, nonce| {
        sleep(world);
        Some(world.tell(seat, nonce))
    };
    assert_eq!(world.outcome().await, Ok(0));
}

/// Its file lacks the voiding, which may have come before its start or after.
#[tokio::test(start_paused = true)]
async fn after_a_slow_start_it_has_its_starts_rank_under_the_lead_once_a_receipt_allows_that() {
    let world = world_with(|_, _| GOOD, 1);
    let agent = world.agent(0);
    tokio::time::sleep(2 * mock::PERIOD).await;
    assert_eq!(world.first_try(agent).await, Ok(LEAD_S));
    assert_eq!(world.signed(), [0, LEAD_S]);
}

/// The same list, if it names a voiding of this period and the next, which came with the list so many before it.
fn after_voiding(world: &World, list: &Document, first: Period, lists_ago: u64) -> Document {
    let (mut body, last) = (Body::clone(list.body()), first.next());
    let run = VoidPeriods { first, last };
    body.height = Height(4);
    body.voidings.0.insert(run, body.height.before(lists_ago));
    body.add_past_voidings(&[run].into());
    world.net.sign(body)
}

/// The agent starts in period 6, a minute after a farewell that no list shows yet. It has the list of this period,
/// which may remember the network's one voiding from so many lists ago. Returns what it signs at its first try.
async fn signs_at_once(link_is_late_by: Duration, list: Option<(u64, u64)>) -> Vec<i64> {
    let world = world_with(known::<LEAD_S>, 1);
    let list = list.map(|(period, lists_ago)| {
        let plain = world.net.body(Period(period), None, Vec::new());
        after_voiding(&world, &world.net.sign(plain), Period(900), lists_ago)
    });
    tokio::time::sleep(mock::PERIOD).await;
    let agent = world.agent(0);
    tokio::time::sleep(link_is_late_by).await;
    (agent.run(|| list.clone(), |_| ControlFlow::Break(()))).await;
    world.signed()
}

#[tokio::test(start_paused = true)]
async fn a_slow_start_after_a_voiding_passes_an_earlier_farewell_at_once() {
    let signed = signs_at_once(2 * mock::PERIOD, Some((6, 1))).await;
    assert_eq!(signed, [LEAD_S + 60]);
}

/// A later farewell may have been signed before the voiding in either. The list that first names one may be late.
#[tokio::test(start_paused = true)]
async fn it_takes_no_lead_from_a_list_that_may_have_come_after_its_start() {
    for list in [(7, 1), (6, 0)] {
        assert_eq!(signs_at_once(2 * mock::PERIOD, Some(list)).await, [60]);
    }
}

/// A known limit, since nothing that is signed then dates the voiding.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it must wait for a list")]
async fn a_slow_start_passes_it_at_once_though_no_earlier_list_remembers_the_voiding() {
    let passes = async |late| signs_at_once(late, None).await == [LEAD_S + 60];
    assert!(passes(Duration::ZERO).await, "the control failed");
    assert!(passes(2 * mock::PERIOD).await, "it must wait for a list");
}

/// So it is with every true list, for six periods after a receipt that names a void one.
#[tokio::test(start_paused = true)]
async fn it_passes_no_farewell_in_a_list_that_its_first_receipt_does_not_cover() {
    let world = world_with(known_later::<30>, 0);
    let description = Description::from(testing::descriptor(0, system_time()));
    let (agent, has_left) = (world.agent_for(description.clone()), Cell::new(false));
    let list = showing(&world, 3, 30, false);
    let operate = async {
        tokio::time::sleep(40 * SECOND).await;
        has_left.set(true);
        description.edit(|it| it.bandwidth += 1);
        tokio::time::sleep(2 * mock::PERIOD).await;
    };
    let newest = || has_left.get().then(|| list.clone());
    tokio::select! {
        () = agent.run(newest, |_| ControlFlow::Continue(())) => unreachable!(),
        () = operate => assert_eq!(world.signed(), [0, 1]),
    }
}

/// The authorities' clocks were an hour ahead when it was signed, and those periods have been voided since.
#[tokio::test(start_paused = true)]
async fn an_agent_that_was_cut_off_yields_to_a_farewell_of_a_void_time() {
    assert!(yields_to::<3600>(1).await);
}

/// Under the lead, such a farewell looks older than the agent's start. It is that, if the void time was another.
#[tokio::test(start_paused = true)]
async fn it_yields_to_one_of_a_void_time_that_was_most_of_a_year_ahead() {
    const AHEAD_S: i64 = LEAD_S - 86_400;
    for (void_s, expected) in [(AHEAD_S, true), (AHEAD_S - 3600, false)] {
        let world = world_with(known::<AHEAD_S>, 1);
        let first = Period(5 + void_s as u64 / 60);
        let list = after_voiding(&world, &showing(&world, 7, AHEAD_S, false), first, 1);
        assert_eq!(yields_with(world, list).await, expected);
    }
}

/// The list that first names a voiding is made once operators have acted, which may be long after its cut.
#[tokio::test(start_paused = true)]
async fn it_yields_to_one_of_a_void_time_in_a_list_that_was_cut_before_its_start() {
    for (lists_ago, expected) in [(0, true), (1, false)] {
        let world = world_with(known::<3600>, 1);
        let list = showing(&world, 5, 3600, false);
        let list = after_voiding(&world, &list, Period(65), lists_ago);
        world.earlier.lock().unwrap().push(list.clone());
        assert_eq!(yields_with(world, list).await, expected);
    }
}

/// It was told the time at its start, but got no receipt before the accident, the farewell and the voiding.
#[tokio::test(start_paused = true)]
async fn it_yields_to_one_of_a_void_time_just_after_a_prompt_start() {
    let before = world_with(|_, _| BUSY, 0);
    let list = after_voiding(&before, &showing(&before, 7, 3600, false), Period(65), 1);
    let (agent, after) = agent_across_a_voiding(&before, known::<3600>);
    let newest = || (after.start.1.elapsed() >= 40 * SECOND).then(|| list.clone());
    assert!(stands_down(agent, newest).await);
}

/// Its file may be newer than the lead at its start, under which a later farewell was signed.
#[tokio::test(start_paused = true)]
async fn after_a_slow_start_it_takes_no_lead_from_its_file() {
    let mut world = world_with(known::<30>, 1);
    let mut file = world.net.network.file().clone();
    let (first, last) = (Period(900), Period(900));
    file.void = vec![VoidPeriods { first, last }];
    world.net.network = Arc::new(lanternway_format::Network::new(file).unwrap());
    assert!(yields_in(world, 30).await);
}

/// An agent whose authorities have a voiding 20 s after its start and then follow this script, and those.
fn agent_across_a_voiding(before: &World, script: fn(u16, i64) -> Answer) -> (Agent, World) {
    agent_told_late(before, script, Duration::ZERO)
}

/// The same, if its questions for the time are refused for so long after the voiding.
fn agent_told_late(
    before: &World,
    script: fn(u16, i64) -> Answer,
    late: Duration,
) -> (Agent, World) {
    let mut after = before.clone();
    (after.script, after.lead_s) = (script, LEAD_S as u32);
    let (earlier, later) = (before.clone(), after.clone());
    let description = testing::descriptor(0, system_time()).into();
    let agent = mock::bare_agent(
        &before.net,
        description,
        move |seat, path, body| match earlier.start.1.elapsed().checked_sub(20 * SECOND) {
            None => earlier.reply(seat, path, body),
            Some(since) if since < late && mock::time_question(path).is_some() => {
                Some(mock::refusal(503))
            }
            Some(_) => later.reply(seat, path, body),
        },
    );
    (agent, after)
}

/// A voiding comes between its tries, and its origin then repeats a receipt from before a later farewell.
#[tokio::test(start_paused = true)]
async fn a_receipt_allows_only_the_lead_that_had_been_told_when_it_signed() {
    let (agent, after) = agent_across_a_voiding(&world_with(|_, _| BUSY, 0), |_, _| GOOD);
    assert!(!stands_down(agent, || None).await);
    assert_eq!(after.signed(), [0]);
}

/// The seconds of a farewell from just after that voiding. By a clock from before, it is ahead of the time.
const AFTER_VOIDING_S: i64 = LEAD_S + 20;

/// The list with that farewell reaches the agent before the new time does, and would be early enough to clear it.
async fn assert_yields_though_told_late(script: fn(u16, i64) -> Answer, late: Duration) {
    let before = world_with(|_, _| BUSY, 0);
    let list = showing(&before, 7, AFTER_VOIDING_S, false);
    let list = after_voiding(&before, &list, Period(65), 1);
    let (agent, after) = agent_told_late(&before, script, late);
    let newest = || (after.start.1.elapsed() >= 20 * SECOND).then(|| list.clone());
    let report = |event: Event<'_>| match event {
        Event::Failed { .. } | Event::Acknowledged(..) => ControlFlow::Continue(()),
        other => ControlFlow::Break(format!("{other:?}")),
    };
    let outcome = agent.run_within(3 * mock::PERIOD, newest, report).await;
    assert!(after.signed().iter().all(|it| *it < AFTER_VOIDING_S));
    assert_eq!(outcome.unwrap(), "Withdrawn(Period(7))");
}

#[tokio::test(start_paused = true)]
async fn a_list_that_comes_before_the_new_time_does_not_clear_a_farewell() {
    assert_yields_though_told_late(known::<AFTER_VOIDING_S>, Duration::ZERO).await;
}

#[tokio::test(start_paused = true)]
async fn a_refusal_that_comes_before_the_new_time_does_not_lift_it_over_a_farewell() {
    assert_yields_though_told_late(known::<AFTER_VOIDING_S>, mock::PERIOD).await;
}

/// Its origin repeats a receipt from before the farewell.
#[tokio::test(start_paused = true)]
async fn a_receipt_that_comes_before_the_new_time_does_not_clear_a_farewell() {
    assert_yields_though_told_late(|_, _| GOOD, mock::PERIOD).await;
}

/// By a clock that has stood still, the farewell is ahead.
#[tokio::test(start_paused = true)]
async fn a_list_that_comes_first_after_an_uncounted_pause_does_not_clear_a_farewell() {
    let world = world_with(known::<60>, 0);
    let list = showing(&world, 7, 60, false);
    let newest = || {
        (world.start.1.elapsed() >= SECOND).then(|| {
            *world.unnoticed.lock().unwrap() = 2 * mock::PERIOD;
            list.clone()
        })
    };
    assert!(stands_down(world.agent(0), newest).await);
}

/// A known limit. It hears just what it would if it had started an hour after the farewell.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it undid the farewell")]
async fn an_agent_that_is_first_told_the_time_by_clocks_that_are_ahead_yields_to_a_farewell() {
    let yields = async |ahead_s| {
        let mut world = world_with(known::<30>, 0);
        world.ahead_s = [Some(ahead_s); 9];
        yields_in(world, 30).await
    };
    assert!(yields(0).await, "the control failed");
    assert!(yields(3600).await, "it undid the farewell");
}
