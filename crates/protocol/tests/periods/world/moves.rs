//! What each move of a script does.

use lanternway_format::{
    Handover, KeyCertificate, Period, Rank, RankedHandover, Seat, Signer, Timestamp, binary,
    testing,
};
use lanternway_protocol::{Input, StoragePlace, Stored};

use super::{Host, LEAD, World};
use crate::{relics, script::*};

impl World {
    /// The host that four have pledged this one's seat to, or else itself.
    pub fn successor<'a>(&'a self, host: &'a Host) -> &'a Host {
        let mut pledged = (self.handovers.values()).filter(|it| it.2.iter().count() >= 4);
        let handover = pledged.find(|(leaver, ..)| self.hosts[*leaver].id == host.id);
        handover.map_or(host, |(_, heir, _)| &self.hosts[*heir])
    }

    pub(super) fn back_up(&mut self) {
        for host in &mut self.hosts {
            (host.backups).push((host.stored.clone(), host.newest.clone()));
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
                self.wait_until(self.cut(1) - LEAD);
                (THIEVES.iter()).for_each(|host| self.make_on(host, Verb::Steal, 0));
            }
            Verb::Expired => {
                let withdrawal = relics::approved(&self.net, 1_000_000, 0);
                let all = Hosts(FOUNDERS.0 | FACES.0).iter();
                all.for_each(|host| self.give(host, Input::Handover(withdrawal.clone())));
            }
            Verb::Skip => self.start += number,
            Verb::Astray => self.go_astray(number as u32),
            Verb::Void => self.void(),
            Verb::Version => *self = Self::of_version(self.start, number as u32),
            Verb::Heal => {
                self.void();
                (self.is_brisk, self.outside) = (false, Hosts(0));
                self.waiting.clear();
                FACES.iter().for_each(|face| self.hosts[face].node = None);
                self.split(Verb::Down, hosts);
                let held = HONEST
                    .iter()
                    .filter_map(|host| self.hosts[host].newest.clone());
                for document in Vec::from_iter(held.filter(|_| number == 1)) {
                    for handover in &document.body().handovers {
                        if let Some(&(leaver, heir, _)) = self.handovers.get(&handover.digest())
                            && leaver != heir
                        {
                            self.hosts[leaver].node = None;
                        }
                    }
                }
                for host in HONEST.iter() {
                    // A report must not blame what ended with the faults.
                    self.hosts[host].last_trouble.clear();
                    if let Some(key) = self.hosts[host].reported.take() {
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
            if verb == Verb::Down && away.has(host) {
                self.hosts[host].node = None;
            } else if self.hosts[host].node.is_none() {
                self.start(host);
            }
        }
    }

    fn make_on(&mut self, host: usize, verb: Verb, number: u64) {
        let is_of_keys = |(place, _): &(StoragePlace, String)| *place == StoragePlace::Keys;
        let is_journal = |(place, _): &(StoragePlace, String)| *place == StoragePlace::Journal;
        let own = &mut self.hosts[host];
        match verb {
            Verb::Forget => {
                let side = self.talk_to[usize::from(SECOND_FACES.has(host))];
                let side = side.iter().filter(|it| self.hosts[*it].is_founded);
                let theirs = side.filter_map(|it| self.hosts[it].newest.clone());
                let oldest = theirs.min_by_key(|it| it.period());
                let own = &mut self.hosts[host];
                own.newest = oldest.or(own.newest.take());
                // A liar sits nothing out.
                let floor = (StoragePlace::Journal, "floor".to_string());
                own.stored = Stored::from([(floor, binary::seal(&Period(1)).into())]);
                own.backdates = number == 2 && !THIEVES.has(host);
                if number > 0 {
                    own.keys.truncate(1);
                }
                if own.backdates {
                    let key = self.next_key(host, false);
                    self.hosts[host].keys.push(key);
                }
            }
            Verb::Show => {
                let mut all = self.record.documents.values().rev();
                if let Some(document) = all.nth(number as usize).cloned() {
                    self.give(host, Input::Document((*document).clone()));
                }
                return;
            }
            Verb::Leak => {
                if let Some(bytes) = self.overheard.clone() {
                    let from = self.hosts[7].id;
                    self.give_after(40, host, Input::Message { from, bytes });
                }
                return;
            }
            Verb::Forge => return self.give(host, relics::forgery(&self.net, number)),
            Verb::Lurk => {
                let (seat, round) = (
                    Seat(host as u8 - 13),
                    self.network().schedule().round_at(self.time),
                );
                if !self.hosts[host].is_founded
                    && self.record.is_revoked_before(seat, round.previous())
                {
                    self.make_on(host, Verb::Steal, 1);
                }
                return;
            }
            Verb::Lapse => {
                let schedule = *self.network().schedule();
                let until = schedule.valid_until(Period(schedule.round_at(self.time).0 + number));
                let mut key = self.next_key(host, true);
                let (identity, serial) = (&self.hosts[host].identity, key.certificate.serial);
                let span = Timestamp(0)..until;
                key.certificate =
                    KeyCertificate::issue(identity, key.key.public(), serial, serial, span);
                self.hosts[host].keys = vec![key];
                self.hosts[host].reported = Some(self.next_key(host, false));
            }
            Verb::Kill => {}
            Verb::Steal => {
                (own.is_founded, own.is_off_path) = (true, number == 1);
                self.start(host);
                return self.make_on(host, Verb::Forget, 1);
            }
            Verb::Reboot | Verb::Clock => {
                own.stored.retain(|name, _| !is_journal(name));
                if verb == Verb::Clock {
                    own.clock_ahead_ms = number;
                }
            }
            Verb::OldDisk | Verb::Snapshot => {
                let stays = |name: &_| verb == Verb::OldDisk && is_of_keys(name);
                let (mut old, newest) =
                    own.backups[own.backups.len().saturating_sub(number as usize)].clone();
                old.retain(|name, _| !stays(name) && !is_journal(name));
                own.stored.retain(|name, _| stays(name));
                own.stored.extend(old);
                own.newest = newest;
            }
            Verb::Wipe => {
                (own.stored).retain(|name, _| is_of_keys(name) || number == 1 && is_journal(name));
                own.newest = None;
            }
            Verb::Rotate | Verb::Revoke => {
                let key = self.next_key(host, verb == Verb::Revoke);
                return self.give_key(host, key);
            }
            Verb::Report => {
                let key = self.next_key(number as usize, true);
                let (identity, certificate) = (key.identity, key.certificate);
                self.hosts[number as usize].reported = Some(key);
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

    fn next_key(&mut self, host: usize, revokes: bool) -> Signer {
        self.count += 1;
        let serial = self.count as u32;
        let below = if revokes { serial } else { 0 };
        testing::signer(&self.hosts[host].identity, serial, below)
    }

    pub fn give_key(&mut self, host: usize, key: Signer) {
        self.hosts[host].keys.push(key.clone());
        self.give(host, Input::NewKey(key));
    }

    /// Operators approve a hand-over that follows the newest document which an honest authority has.
    fn hand_over(&mut self, installers: Hosts, number: u64) {
        let all = HONEST
            .iter()
            .filter_map(|host| self.hosts[host].newest.clone());
        let all = all.filter(|it| it.period() > relics::LAST);
        let Some(newest) = all.max_by_key(|it| it.period()) else {
            return;
        };
        let trust = (self.net.trust().extended(&newest.body().handovers)).unwrap();
        let (committee, seat) = (trust.committee(), Seat((number % 9) as u8));
        let host_of = |seat: Seat| {
            let id = committee.member(seat).unwrap().identity;
            self.hosts.iter().position(|it| it.id == id).unwrap()
        };
        let was_seated = |host: &usize| {
            (newest.body().handovers.iter()).any(|it| it.member.identity == self.hosts[*host].id)
        };
        let mut spare = [11, 12];
        spare.rotate_left(number as usize % 2);
        let spare = spare.into_iter().find(|it| !was_seated(it));
        let heir = spare.filter(|_| number < 9).unwrap_or(host_of(seat));
        let mut member = testing::member(heir as u64, &self.hosts[heir].identity);
        self.count += 1;
        member.peer = format!("127.0.0.1:{}", 1000 + self.count % 60_000);
        let handover = Handover {
            epoch: committee.epoch().next(),
            from: Period(self.network().schedule().round_at(self.time).0 + 2),
            seat,
            member,
            approvals: Vec::new(),
        };
        let parties = (host_of(seat), heir, Hosts(0));
        let (number, approvals) = (self.count, Vec::new());
        let mut ranked = RankedHandover {
            handover,
            rank: Rank { number, approvals },
        };
        for seat in committee.seats().take(6) {
            ranked.approve(
                self.network().id(),
                seat,
                &self.hosts[host_of(seat)].identity,
            );
        }
        self.handovers.insert(ranked.handover.digest(), parties);
        if !self.hosts[heir].is_founded {
            (self.hosts[heir].is_founded, self.hosts[heir].newest) = (true, Some(newest));
            if self.partition.0 != Verb::Down || !self.partition.1.has(heir) {
                self.start(heir);
            }
        }
        let told = Hosts(installers.0 | Hosts::one(heir).without(Hosts(0x7ff)).0);
        (told.iter()).for_each(|host| self.give(host, Input::Handover(ranked.clone())));
    }
}
