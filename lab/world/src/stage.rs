//! How a world goes on, and the part that each kind of test has in that.

use std::{iter, time::Duration};

use bytes::Bytes;
use lanternway_format::{PublicKey, Timestamp};
use lanternway_protocol::{Action, Input, Message, Node as _};

use crate::World;

/// What surrounds a world's authorities: their links, and any peers that are played by hand.
pub trait Stage {
    /// The world.
    fn world(&mut self) -> &mut World;

    /// Decides the fate of a message that a host sends to these peers. Whatever isn't delivered is lost.
    fn carry(&mut self, from: usize, to: &[PublicKey], bytes: &Bytes, message: &Message);

    /// Sees each input that has come its way, even if no process runs to take it.
    fn before_input(&mut self, _host: usize, _input: &Input) {}

    /// Sees each action before it is performed.
    fn before_action(&mut self, _host: usize, _action: &Action) {}

    /// Lets this much time pass.
    fn wait(&mut self, time: Duration) {
        let end = self.world().monotonic() + time;
        while self.step(end) {}
    }

    /// Lets time pass until this true time.
    fn wait_until(&mut self, time: Timestamp) {
        let time = time.since(self.world().time());
        self.wait(time);
    }

    /// Lets one host take the next turn. If none is due by this [monotonic](World::monotonic) time, goes on to
    /// that, and returns false.
    fn step(&mut self, end: Duration) -> bool {
        let Some((host, inputs)) = self.world().next_turn(end) else {
            return false;
        };
        inputs.iter().for_each(|it| self.before_input(host, it));
        self.take_turn(host, inputs);
        true
    }

    /// Gives a host these inputs and a tick at once, and performs its actions.
    fn take_turn(&mut self, host: usize, inputs: impl IntoIterator<Item = Input>) {
        let inputs = inputs.into_iter().filter(|it| !matches!(it, Input::Tick));
        for input in inputs.chain([Input::Tick]) {
            self.world().handle(host, input);
        }
        self.perform_actions(host);
    }

    /// Performs all that a host has to do.
    fn perform_actions(&mut self, host: usize) {
        let Some(node) = &mut self.world().hosts[host].node else {
            return;
        };
        let mut actions = Vec::from_iter(iter::from_fn(|| node.poll_action()))
            .into_iter()
            .peekable();
        while let Some(action) = actions.next() {
            self.before_action(host, &action);
            let Action::Send { to, bytes, .. } = action else {
                self.world().perform(host, action);
                continue;
            };
            // A broadcast is read once.
            let mut peers = vec![to];
            let is_same =
                |it: &Action| matches!(it, Action::Send { bytes: same, .. } if *same == bytes);
            while let Some(action @ Action::Send { to, .. }) = actions.next_if(is_same) {
                self.before_action(host, &action);
                peers.push(to);
            }
            match Message::decode(&bytes) {
                Ok(message) => {
                    self.world().checker.sent(host, &message);
                    self.carry(host, &peers, &bytes, &message);
                }
                Err(error) => self.world().checker.sent_unreadable(host, &error),
            }
        }
        self.world().judge();
    }
}
