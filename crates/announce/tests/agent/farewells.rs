//! How an agent ranks its start against a farewell from another folder.

use lanternway_format::revision;

use super::world::*;
use super::*;

/// A farewell was signed two seconds after the agent's start, and has a receipt that no list shows yet.
#[tokio::test(start_paused = true)]
async fn no_change_or_renewal_of_a_running_agent_outranks_a_later_farewell() {
    let mut world = World::new();
    world.script = |_, seconds| match seconds {
        1..=2 => Answer::Conflict(2),
        _ => GOOD,
    };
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
async fn yields_to<const FAREWELL_S: u32>(voidings: usize) -> bool {
    yields_in::<FAREWELL_S>(World::new(), voidings).await
}

async fn yields_in<const FAREWELL_S: u32>(mut world: World, voidings: usize) -> bool {
    world.lead_s = revision::lead_of(voidings).as_secs() as u32;
    world.script = |_, seconds| match seconds <= FAREWELL_S.into() {
        true => Answer::Conflict(FAREWELL_S),
        false => GOOD,
    };
    let mut left = testing::entry(0);
    (left.profile.standing, left.profile.revision) =
        (Standing::Leaving, world.revision(FAREWELL_S.into()));
    let list = world.net.sign(world.net.body(Period(7), None, vec![left]));
    let agent = world.agent(0);
    tokio::time::sleep(2 * mock::PERIOD).await;
    let report = |event: Event<'_>| match event {
        Event::Failed { .. } => ControlFlow::Continue(()),
        Event::Withdrawn(_) | Event::MaybeWithdrawn(_) => ControlFlow::Break(true),
        _ => ControlFlow::Break(false),
    };
    let outcome = agent.run_within(mock::PERIOD, || Some(list.clone()), report);
    outcome.await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn an_agent_that_was_cut_off_from_its_start_yields_to_a_farewell_since() {
    for voidings in [0, 1] {
        assert!(yields_to::<30>(voidings).await && !yields_to::<0>(voidings).await);
    }
    assert!(yields_to::<9_000_000>(0).await);
    // Its file is out of date, and the farewell is from its very start.
    assert!(!yields_to::<{ 366 * 86_400 }>(1).await);
}

#[tokio::test(start_paused = true)]
async fn a_question_that_is_answered_late_does_not_date_the_start_later() {
    let through_one = || World {
        reached: &[0],
        ..World::new()
    };
    assert!(yields_in::<5>(through_one(), 0).await);
    assert!(!yields_in::<0>(through_one(), 0).await);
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
