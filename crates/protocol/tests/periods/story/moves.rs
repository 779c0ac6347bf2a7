//! What each move of a script does.

use std::time::Duration;

use lanternway_format::{
    Handover, KeyCertificate, Period, Rank, RankedHandover, Seat, Signer, Timestamp, binary,
    testing,
};
use lanternway_protocol::{Input, StoragePlace, Stored};
use lanternway_world::{Disk, Restart};

use super::{LEAD, Story};
use crate::{relics, script::*};

impl Story {
    /// The host that four have pledged this one's seat to, or else itself.
    pub fn successor(&self, host: usize) -> usize {
        let mut pledged = (self.handovers.values()).filter(|it| it.2.iter().count() >= 4);
        let handover = pledged.find(|(leaver, ..)| self.id(*leaver) == self.id(host));
        handover.map_or(host, |(_, heir, _)| *heir)
    }

    pub(super) fn back_up(&mut self) {
        for (part, host) in self.cast.iter_mut().zip(&self.world.hosts) {
            part.backups.push(host.back_up());
        }
    }

    pub fn make(&mut self, it: Move) {
        let Move {
            verb,
            hosts,
            number,
            ..
        } = it;
        self.trace(|| format!("MOVE {verb} {:?} {number}", Vec::from_iter(hosts.iter())));
        match verb {
            Verb::Cut | Verb::Alone | Verb::Deaf | Verb::Mute | Verb::Down => {
                self.split(verb, hosts)
            }
            Verb::First => self.talk_to[0] = hosts,
            Verb::Second => self.talk_to[1] = hosts,
            Verb::Hide => hosts.iter().for_each(|host| self.hidden[host] |= number),
            Verb::Handover => self.hand_over(hosts, number),
            Verb::Brisk => (self.is_brisk, self.outside) = (true, HONEST.without(FOUNDERS)),
            Verb::Stolen => {
                self.back_up();
                (0..2).for_each(|host| self.make_on(host, Verb::Revoke, 0));
                self.start += 2;
                self.play_until(self.cut(1) - LEAD);
                (THIEVES.iter()).for_each(|host| self.make_on(host, Verb::Steal, 0));
            }
            Verb::Expired => {
                let withdrawal = relics::approved(&self.net, 1_000_000, 0);
                let all = (FOUNDERS | FACES).iter();
                all.for_each(|host| self.give(host, Input::Handover(withdrawal.clone())));
            }
            Verb::Skip => self.start += number,
            Verb::Astray => self.go_astray(number as u32),
            Verb::Void => self.void(),
            Verb::Version => *self = Self::of_version(self.start, self.excused, number as u32),
            Verb::Heal => {
                self.void();
                (self.is_brisk, self.outside) = (false, Hosts(0));
                self.waiting.clear();
                FACES.iter().for_each(|face| self.stop(face));
                self.split(Verb::Down, hosts);
                let held = HONEST
                    .iter()
                    .filter_map(|host| self.hosts[host].newest().cloned());
                for document in Vec::from_iter(held.filter(|_| number == 1)) {
                    for handover in &document.body().handovers {
                        if let Some(&(leaver, heir, _)) = self.handovers.get(&handover.digest())
                            && leaver != heir
                        {
                            self.stop(leaver);
                        }
                    }
                }
                for host in HONEST.iter() {
                    // A report must not blame what ended with the faults.
                    self.cast[host].last_trouble.clear();
                    if let Some(key) = self.cast[host].reported.take() {
                        self.give_key(host, key);
                    }
                }
            }
            _ => hosts
                .iter()
                .for_each(|host| self.make_on(host, verb, number)),
        }
        self.relink();
    }

    fn split(&mut self, verb: Verb, away: Hosts) {
        assert!(away.iter().count() <= 3 && away.without(HONEST) == Hosts(0));
        (self.partition, self.hidden) = ((verb, away), [0; HOSTS]);
        let mut pledged = Vec::from_iter(
            self.handovers
                .values()
                .filter(|it| it.2.iter().count() >= 4),
        );
        pledged.retain(|(leaver, heir, _)| self.is_brisk && leaver != heir);
        for (leaver, heir, _) in pledged {
            self.outside =
                Hosts(self.outside.0 | 1 << leaver & HONEST.0).without(Hosts::one(*heir));
        }
        for host in HONEST.iter() {
            if verb == Verb::Down && away.contains(host) {
                self.stop(host);
            } else if self.hosts[host].node.is_none() {
                self.start(host);
            }
        }
    }

    fn make_on(&mut self, host: usize, verb: Verb, number: u64) {
        match verb {
            Verb::Forget => {
                let side = self.talk_to[usize::from(SECOND_FACES.contains(host))];
                let side = side.iter().filter(|it| self.cast[*it].is_founded);
                let theirs = side.filter_map(|it| self.hosts[it].newest().cloned());
                let oldest = theirs.min_by_key(|it| it.period());
                let (own, part) = (&mut self.world.hosts[host], &mut self.cast[host]);
                if let Some(oldest) = oldest {
                    own.documents = vec![oldest];
                }
                // A liar sits nothing out.
                let floor = (StoragePlace::Journal, "floor".to_string());
                own.stored = Stored::from([(floor, binary::seal(&Period(1)).into())]);
                part.backdates = number == 2 && !THIEVES.contains(host);
                if number > 0 {
                    part.keys.truncate(1);
                }
                if part.backdates {
                    let key = self.next_key(host, false);
                    self.cast[host].keys.push(key);
                }
            }
            Verb::Show => {
                let shown = self.checker.documents.all().nth_back(number as usize);
                if let Some(document) = shown.cloned() {
                    self.give(host, Input::Document((*document).clone()));
                }
                return;
            }
            Verb::Leak => {
                if let Some(bytes) = self.overheard.clone() {
                    self.deliver_after(Duration::from_millis(40), (7, host), bytes);
                }
                return;
            }
            Verb::Forge => return self.give(host, relics::forgery(&self.net, number)),
            Verb::Lurk => {
                let (seat, round) = (
                    Seat(host as u8 - 13),
                    self.network().schedule().round_at(self.time()),
                );
                if !self.cast[host].is_founded && self.is_revoked_before(seat, round.previous()) {
                    self.make_on(host, Verb::Steal, 1);
                }
                return;
            }
            Verb::Lapse => {
                let schedule = *self.network().schedule();
                let until = schedule.valid_until(Period(schedule.round_at(self.time()).0 + number));
                let mut key = self.next_key(host, true);
                let (identity, serial) = (&self.cast[host].identity, key.certificate.serial);
                let span = Timestamp(0)..until;
                key.certificate =
                    KeyCertificate::issue(identity, key.key.public(), serial, serial, span);
                self.cast[host].keys = vec![key];
                self.cast[host].reported = Some(self.next_key(host, false));
            }
            Verb::Kill => {}
            Verb::Steal => {
                let part = &mut self.cast[host];
                (part.is_founded, part.is_off_path) = (true, number == 1);
                self.start(host);
                return self.make_on(host, Verb::Forget, 1);
            }
            Verb::Reboot => self.lose(host, Restart::reboot(Disk::Kept), 0),
            Verb::Clock => {
                self.cast[host].skew_ms = number;
                self.lose(host, Restart::reboot(Disk::Kept), 0);
            }
            Verb::OldDisk => self.lose(host, Restart::reboot(Disk::Old), number),
            Verb::Snapshot => self.lose(host, Restart::reboot(Disk::Snapshot), number),
            Verb::Wipe => {
                let (reboots, disk) = (number != 1, Disk::Empty);
                self.lose(host, Restart { reboots, disk }, 0);
            }
            Verb::Rotate | Verb::Revoke => {
                let key = self.next_key(host, verb == Verb::Revoke);
                return self.give_key(host, key);
            }
            Verb::Report => {
                let key = self.next_key(number as usize, true);
                let (identity, certificate) = (key.identity, key.certificate);
                self.cast[number as usize].reported = Some(key);
                return self.give(
                    host,
                    Input::Revocation {
                        identity,
                        certificate,
                    },
                );
            }
            Verb::Upload | Verb::Elsewhere | Verb::Leave | Verb::Retire => {
                return self.run_command(host, number as u32, verb);
            }
            Verb::Repost => return self.repost(host, number as usize),
            Verb::Order => return self.order(host, number as u32),
            _ => unreachable!(),
        }
        if self.hosts[host].node.is_some() {
            self.start(host);
        }
    }

    /// Takes from a host what this restart does. An old disk is that of so many rounds ago.
    fn lose(&mut self, host: usize, restart: Restart, rounds: u64) {
        let backups = &self.cast[host].backups;
        let backup = backups.get(backups.len().saturating_sub(rounds as usize));
        (self.world.hosts[host]).lose(restart, backup.cloned().unwrap_or_default());
    }

    /// Whether a document before this period has made a revocation of the seat's first key final.
    fn is_revoked_before(&self, seat: Seat, period: Period) -> bool {
        let mut earlier = self
            .checker
            .documents
            .all()
            .filter(|it| it.period() < period);
        earlier.any(|it| {
            let (mut all, height) = (it.body().revocations(), it.body().final_height());
            all.any(|it| it.seat == seat && it.since <= height)
        })
    }

    fn next_key(&mut self, host: usize, revokes: bool) -> Signer {
        let serial = self.serial() as u32;
        let below = if revokes { serial } else { 0 };
        testing::signer(&self.cast[host].identity, serial, below)
    }

    pub fn give_key(&mut self, host: usize, key: Signer) {
        self.cast[host].keys.push(key.clone());
        self.give(host, Input::NewKey(key));
    }

    /// Operators approve a hand-over that follows the newest document which an honest authority has.
    fn hand_over(&mut self, installers: Hosts, number: u64) {
        let all = HONEST
            .iter()
            .filter_map(|host| self.hosts[host].newest().cloned());
        let all = all.filter(|it| it.period() > relics::LAST);
        let Some(newest) = all.max_by_key(|it| it.period()) else {
            return;
        };
        let serial = self.serial();
        let trust = (self.net.trust().extended(&newest.body().handovers)).unwrap();
        let (committee, seat) = (trust.committee(), Seat((number % 9) as u8));
        let host_of = |seat: Seat| {
            let id = committee.member(seat).unwrap().identity;
            (0..HOSTS).find(|host| self.id(*host) == id).unwrap()
        };
        let was_seated = |host: &usize| {
            (newest.body().handovers.iter()).any(|it| it.member.identity == self.id(*host))
        };
        let mut spare = [11, 12];
        spare.rotate_left(number as usize % 2);
        let spare = spare.into_iter().find(|it| !was_seated(it));
        let heir = spare.filter(|_| number < 9).unwrap_or(host_of(seat));
        let mut member = testing::member(heir as u64, &self.cast[heir].identity);
        member.peer = format!("127.0.0.1:{}", 1000 + serial % 60_000);
        let handover = Handover {
            epoch: committee.epoch().next(),
            from: Period(self.network().schedule().round_at(self.time()).0 + 2),
            seat,
            member,
            approvals: Vec::new(),
        };
        let parties = (host_of(seat), heir, Hosts(0));
        let (number, approvals) = (serial, Vec::new());
        let mut ranked = RankedHandover {
            handover,
            rank: Rank { number, approvals },
        };
        for seat in committee.seats().take(6) {
            ranked.approve(
                self.network().id(),
                seat,
                &self.cast[host_of(seat)].identity,
            );
        }
        self.handovers.insert(ranked.handover.digest(), parties);
        if !self.cast[heir].is_founded {
            (self.cast[heir].is_founded, self.hosts[heir].documents) = (true, vec![newest]);
            if self.partition.0 != Verb::Down || !self.partition.1.contains(heir) {
                self.start(heir);
            }
        }
        let told = installers | Hosts::one(heir).without(Hosts(0x7ff));
        (told.iter()).for_each(|host| self.give(host, Input::Handover(ranked.clone())));
    }
}
