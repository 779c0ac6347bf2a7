//! Plays a script in a test.

use lanternway_protocol::{Input, Message};
use lanternway_world::Check;

use crate::{
    check::{Fault, play},
    script::*,
    story::Story,
};

/// Any breach of an invariant fails too. A network that waits for peers publishes nothing, so that wait fails every test of publication.
#[track_caller]
pub fn assert_free_of(faults: &[Fault], script: &str) {
    let mut found = play(&script.parse().unwrap());
    let must_publish =
        (faults.iter()).any(|it| matches!(it, Fault::Stopped | Fault::Late | Fault::RoundLost));
    found.retain(|fault, _| {
        faults.contains(fault)
            || fault.is_breach()
            || must_publish && matches!(fault, Fault::Stopped | Fault::AwaitsPeers)
    });
    assert!(found.is_empty(), "{found:#?}");
}

pub fn after(script: &str) -> Story {
    after_excusing(&[], script)
}

/// The same for a story that goes beyond the faults that the promises assume.
pub fn after_excusing(excused: &'static [Check], script: &str) -> Story {
    let script: Script = script.parse().unwrap();
    let mut story = Story::new(script.start, excused);
    story.play(&script.moves);
    story
}

pub fn one_move(text: &str) -> Move {
    format!("1 0 {text}").parse::<Script>().unwrap().moves[0]
}

/// A liar sends it.
pub fn tell(story: &mut Story, host: usize, message: Message) {
    let (from, bytes) = (story.id(7), message.encode());
    story.give(host, Input::Message { from, bytes });
}
