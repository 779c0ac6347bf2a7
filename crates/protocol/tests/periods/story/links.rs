//! Who reaches whom, and what the liars keep back.

use std::time::Duration;

use bytes::Bytes;
use lanternway_format::{PublicKey, Purpose};
use lanternway_protocol::Message;

use super::Story;
use crate::script::*;

impl Story {
    fn reaches(&self, from: usize, to: usize) -> bool {
        let (sender, receiver) = (&self.hosts[from], &self.hosts[to]);
        let lets_in = |host: usize, other: usize| {
            FACES.contains(host) || self.cast[host].roster.contains(&self.id(other))
        };
        if sender.node.is_none()
            || receiver.node.is_none()
            || self.id(from) == self.id(to)
            || !lets_in(from, to)
            || !lets_in(to, from)
        {
            return false;
        }
        if self.outside.contains(from) || self.outside.contains(to) {
            return false;
        }
        let (verb, away) = self.partition;
        let talks = |face, other| {
            let pair = usize::from(SECOND_FACES.contains(face));
            self.talk_to[pair].contains(other) || [FIRST_FACES, SECOND_FACES][pair].contains(other)
        };
        match (away.contains(from), away.contains(to)) {
            _ if FACES.contains(from) => talks(from, to),
            _ if FACES.contains(to) => talks(to, from),
            (false, false) => true,
            (true, true) => verb != Verb::Alone,
            (true, false) => verb == Verb::Deaf,
            (false, true) => verb == Verb::Mute,
        }
    }

    /// Tells both ends of each link that has come up.
    pub(super) fn relink(&mut self) {
        for from in 0..HOSTS {
            let now = Hosts::from_iter((0..HOSTS).filter(|to| self.reaches(from, *to)));
            for to in now.without(self.links[from]).iter() {
                self.connect_after(Duration::from_millis(1), from, to);
                self.connect_after(Duration::from_millis(1), to, from);
            }
            self.links[from] = now;
        }
    }

    pub(super) fn notice(&mut self, host: usize, message: &Message) {
        if HONEST.contains(host) {
            self.tap.iter_mut().for_each(|it| it.push(message.clone()));
        }
        let is_news = !matches!(
            message,
            Message::Pong { .. }
                | Message::UnreadyPong { .. }
                | Message::Holdings { .. }
                | Message::HoldingsAndAccepted { .. }
        );
        if let Some(step) = step_of(message).filter(|_| is_news) {
            (self.due).extend(self.waiting.extract_if(.., |it| it.when == When::On(step)));
        }
    }

    pub(super) fn send(&mut self, host: usize, to: PublicKey, bytes: &Bytes, message: &Message) {
        for other in self.links[host].iter() {
            // The liars can pass on whatever goes to all. Of a question with a nonce they have only their own.
            let is_passed_on = self.cast[other].is_off_path
                && HONEST.contains(host)
                && matches!(message, Message::Ping { .. } | Message::CatchUp { .. });
            if self.id(if is_passed_on { 7 } else { other }) != to {
                continue;
            }
            if FACES.contains(other)
                && HONEST.contains(host)
                && matches!(message, Message::Handover { .. })
            {
                self.overheard = Some(bytes.clone());
            }
            let is_hidden = |step: Step| {
                (FACES.contains(host) || FACES.contains(other))
                    && self.hidden[other] >> step as u64 & 1 == 1
            };
            let mut bytes = bytes.clone();
            if step_of(message).is_some_and(is_hidden) {
                let mut message = message.clone();
                match &mut message {
                    Message::Pong { newest, .. }
                    | Message::UnreadyPong { newest, .. }
                    | Message::Holdings { newest, .. }
                    | Message::HoldingsAndAccepted { newest, .. } => *newest = None,
                    _ => continue,
                }
                bytes = message.encode();
            }
            let latency = Duration::from_millis([40, 40, 80][(host + other) % 3]);
            self.deliver_after(latency, (host, other), bytes);
        }
    }
}

fn step_of(message: &Message) -> Option<Step> {
    Some(match message {
        Message::Vote(_) | Message::VoteInBrief(_) => Step::Vote,
        Message::Propose(_) => Step::Propose,
        Message::ViewChange(_) | Message::NewView(_) => Step::ViewChange,
        Message::Decided(_) => Step::Decided,
        Message::Claim(signed) => match signed.claim.purpose() {
            Purpose::Vote => Step::Vote,
            Purpose::Prepare | Purpose::Vouch => Step::Prepare,
            Purpose::Commit => Step::Commit,
            Purpose::Document => Step::Document,
            _ => return None,
        },
        Message::Published { .. }
        | Message::Pong { .. }
        | Message::UnreadyPong { .. }
        | Message::Holdings { .. }
        | Message::HoldingsAndAccepted { .. } => Step::Document,
        Message::Body { signatures, .. } if !signatures.is_empty() => Step::Document,
        Message::Handover { .. } | Message::Approved(_) => Step::Handover,
        Message::Revocation { .. } => Step::Revocation,
        Message::Stamp { .. } | Message::Told(_) => Step::Stamp,
        _ => return None,
    })
}
