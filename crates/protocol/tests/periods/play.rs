//! Plays a script in a test.

use lanternway_protocol::{Input, Message};

use crate::{
    check::{Fault, play},
    script::*,
    world::World,
};

/// A network that waits for peers publishes nothing, so that wait fails every test of publication.
#[track_caller]
pub fn assert_free_of(faults: &[Fault], script: &str) {
    let mut found = play(&script.parse().unwrap());
    let must_publish =
        (faults.iter()).any(|it| matches!(it, Fault::Stopped | Fault::Late | Fault::RoundLost));
    found.retain(|fault, _| {
        faults.contains(fault)
            || faults.contains(&Fault::Receipt) && matches!(fault, Fault::Lost | Fault::Displaced)
            || must_publish && matches!(fault, Fault::Stopped | Fault::AwaitsPeers)
    });
    assert!(found.is_empty(), "{found:#?}");
}

pub fn after(script: &str) -> World {
    let script: Script = script.parse().unwrap();
    let mut world = World::new(script.start);
    world.play(&script.moves);
    world
}

pub fn one_move(text: &str) -> Move {
    format!("1 0 {text}").parse::<Script>().unwrap().moves[0]
}

/// A liar sends it.
pub fn tell(world: &mut World, host: usize, message: Message) {
    let (from, bytes) = (world.hosts[7].id, message.encode());
    world.give(host, Input::Message { from, bytes });
}
