//! Both liars report the same error: on either side of each tolerance, a period, or as far as a clock goes.
//! A clock that is behind tempts a restarted peer into a round again; one that is ahead tempts it
//! to sit out.

use std::time::Duration;

use lanternway_protocol::Message;
use rand::Rng as _;

use crate::{
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
};

const TICK: Duration = Duration::from_millis(1);

pub(super) struct FalseClock;

impl Behaviour for FalseClock {
    fn send(&mut self, cabal: &mut Cabal, mut letter: Letter) -> Option<Letter> {
        if let Message::Pong { clock, .. } | Message::UnreadyPong { clock, .. } =
            &mut letter.message
        {
            let (schedule, mut agreed) = (cabal.schedule(), cabal.agreed("clock"));
            let errors = [
                schedule.skew() - TICK,
                schedule.skew() + TICK,
                schedule.skew() * 2 - TICK,
                schedule.skew() * 2 + TICK,
                schedule.length,
                Duration::from_millis(u64::MAX),
            ];
            let error = errors[agreed.random_range(0..errors.len())];
            *clock = if agreed.random() {
                *clock + error
            } else {
                *clock - error
            };
        }
        Some(letter)
    }
}
