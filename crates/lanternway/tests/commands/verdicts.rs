//! One table for all audits. Each is run against servers, from the folder which that run saved, and on an archive's folder.

use std::fs;
use std::time::Duration;

use lanternway_archive::Store;
use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{
    Body, Digest, Document, Epoch, Flags, Network, Period, Seat, SecretKey, Signer, VoidPeriods,
    binary,
};
use lanternway_log::{Bundle, Leaves, Origin};
use lanternway_merge::MERGE_VERSION;
use lanternway_net::{system_time, wire};
use lanternway_protocol::{Claim, Equivocation, Evidence, Topic};
use serde_json::Value;
use tempfile::TempDir;

use crate::stand_in::StandIn;
use crate::support::run;
use crate::votes::votes;

const HOUR: Duration = Duration::from_hours(1);
const PRESENT: u64 = 30;
const AUDITS: [&str; 6] = [
    "merge",
    "chain",
    "log",
    "receipt .",
    "split held",
    "proof proof",
];

/// The answers, in the order of [`AUDITS`]: Passed, Failed or Not checked. `audit proof` reads no folder.
///
/// `split` and `proof` are handed evidence, and pass if that holds. No archive has the checkpoints that `log` needs.
macro_rules! table {
    ($($scene:ident: $live:literal, $archive:literal;)*) => {$(
        #[test]
        fn $scene() {
            scenes::$scene().assert_answers($live, $archive);
        }
    )*};
}

table! {
    //                                          live and saved, archive
    an_honest_network:                          "PPPPNP", "PPNPN";
    one_liar:                                   "PPFPNP", "PPNPN";
    a_lying_quorum:                             "FPPFPP", "FPNFP";
    a_key_that_was_revoked_long_before:         "PPPPNN", "PPNPN";
    a_key_that_has_been_revoked_since:          "PPPPNN", "PPNPN";
    a_key_that_has_expired_since:               "PPPPNN", "PPNPN";
    missing_votes:                              "NPPPNP", "NNNPN";
    votes_without_their_uploads:                "NPPPNP", "NFNPN";
    a_voiding:                                  "PPPPNN", "PPNPN";
    a_voiding_and_an_old_network_file:          "NNNNNN", "NNNNN";
    a_voiding_long_past_and_an_old_network_file: "PNNNNP", "PNNNN";
    an_undone_voiding:                          "PPPPNP", "PPNPN";
}

#[test]
fn a_list_that_names_an_undone_voiding_can_be_merged_again() {
    let world = scenes::an_undone_voiding();
    world.write_archive();
    assert_eq!(world.answer("merge --period 6 --saved archive"), 'P');
}

#[test]
fn void_twins_in_an_archive_still_prove_a_split() {
    let mut world = scenes::a_voiding();
    let mut body = Body::clone(world.void_lists[0].0.body());
    body.entries.clear();
    body.commit_to_parts();
    let twin = world.net.sign(body);
    world.write("held", world.void_lists[0].0.to_text());
    world.void_lists.push((twin, None));
    world.serve();
    world.write_archive();
    assert_eq!(world.answer("split held --saved archive"), 'P');
}

/// An archive that stopped before the voiding has nothing that tells of it.
#[test]
fn void_lists_alone_break_no_receipt() {
    let mut world = World::new();
    world.grow(2..=4);
    world.grow_void(2000);
    world.promise(2, 9);
    world.write_archive();
    assert_eq!(world.answer("receipt . --saved archive"), 'N');
}

mod scenes {
    use super::*;

    pub fn an_honest_network() -> World {
        let mut world = World::new();
        world.grow(2..=6);
        world
    }

    pub fn one_liar() -> World {
        World {
            false_checkpoint: Some(Seat(8)),
            ..an_honest_network()
        }
    }

    /// It drops a relay from the list in which that was due, and has shown somebody the true one.
    pub fn a_lying_quorum() -> World {
        let mut world = an_honest_network();
        let (true_one, evidence) = world.chain.pop().unwrap();
        let mut body = Body::clone(true_one.body());
        body.entries.clear();
        body.commit_to_parts();
        world.chain.push((world.net.sign(body), evidence));
        world.write("held", true_one.to_text());
        world.promise(1, 6);
        world
    }

    fn renewed(mut world: World, revokes_below: u32) -> World {
        world.net.signers[8] = testing::signer(&world.net.identities[8], 2, revokes_below);
        world.grow(7..=PRESENT);
        world
    }

    pub fn a_key_that_was_revoked_long_before() -> World {
        let world = an_honest_network();
        world.accuse(&world.net.signers[8], PRESENT);
        renewed(world, 2)
    }

    /// Its thief can name any period.
    pub fn a_key_that_has_been_revoked_since() -> World {
        renewed(an_honest_network(), 2)
    }

    pub fn a_key_that_has_expired_since() -> World {
        let world = an_honest_network();
        world.accuse(
            &testing::expiring_signer(&world.net.identities[8], system_time() - HOUR),
            3,
        );
        world
    }

    pub fn missing_votes() -> World {
        let mut world = an_honest_network();
        world.chain[4..]
            .iter_mut()
            .for_each(|(_, evidence)| *evidence = None);
        world
    }

    pub fn votes_without_their_uploads() -> World {
        let mut world = an_honest_network();
        let (list, _) = world.chain.pop().unwrap();
        let evidence = votes(
            &world.net,
            list.period(),
            Some(world.newest()),
            Flags::VALID,
            |_, vote| {
                vote.uploads = vec![Digest::of(b"upload")];
            },
        );
        let mut body = Body::clone(list.body());
        body.votes = evidence.votes_digest();
        world.chain.push((world.net.sign(body), Some(evidence)));
        world
    }

    /// The clocks jumped to this period. The receipt is from after the voiding, and the proof is about a void period.
    fn voided(first: u64) -> World {
        let mut world = World::new();
        world.grow(2..=4);
        world.voided = Some(world.grow_void(first));
        world.grow(8..=11);
        world.promise(1, 9);
        world.accuse(&world.net.signers[8], first);
        world
    }

    pub fn a_voiding() -> World {
        World {
            is_file_new: true,
            ..voided(2000)
        }
    }

    pub fn a_voiding_and_an_old_network_file() -> World {
        voided(2000)
    }

    /// The newest lists no longer name it. Checkpoints still do, and so do the lists that audits go back to.
    pub fn a_voiding_long_past_and_an_old_network_file() -> World {
        let mut world = voided(5);
        let voided = world.voided.take();
        world.grow(12..=14);
        world.voided = voided;
        world.accuse(&world.net.signers[8], 13);
        world
    }

    /// The last list to name it was passed over. The receipt is due in another that names it.
    pub fn an_undone_voiding() -> World {
        let (mut world, first, last) = (World::new(), Period(10), Period(11));
        world.grow(2..=4);
        world.voided = Some(VoidPeriods { first, last });
        world.grow(5..=7);
        world.void_lists = Vec::from_iter(world.chain.pop());
        world.voided = None;
        world.grow(8..=13);
        world.promise(1, 6);
        world
    }
}

pub struct World {
    net: TestNetwork,
    chain: Vec<(Document, Option<Evidence>)>,
    /// Only the archive has these.
    void_lists: Vec<(Document, Option<Evidence>)>,
    /// What the votes name.
    voided: Option<VoidPeriods>,
    /// Whether the auditor's network file names it too.
    is_file_new: bool,
    false_checkpoint: Option<Seat>,
    folder: TempDir,
}

fn checkpoint_key(seat: Seat) -> SecretKey {
    testing::key("checkpoint", seat.0.into())
}

impl World {
    /// A first list with relay 1, a receipt for that, and a proof against the last seat.
    fn new() -> Self {
        let net = TestNetwork::new(system_time() - HOUR * (PRESENT as u32 - 1), HOUR);
        let evidence = votes(&net, Period(1), None, Flags::VALID, |_, _| {});
        let mut body = net.body(Period(1), None, vec![testing::entry(1)]);
        (body.votes, body.merge_version) = (evidence.votes_digest(), MERGE_VERSION);
        body.continue_log(None);
        body.commit_to_parts();
        let world = Self {
            chain: vec![(net.sign(body), Some(evidence))],
            net,
            void_lists: Vec::new(),
            voided: None,
            is_file_new: false,
            false_checkpoint: None,
            folder: TempDir::new().unwrap(),
        };
        world.write("network.toml", world.net.network.file().to_toml());
        world.write("held", world.newest().to_text());
        world.promise(1, 3);
        world.accuse(&world.net.signers[8], 3);
        world
    }

    fn newest(&self) -> &Document {
        &self.chain.last().unwrap().0
    }

    fn grow(&mut self, periods: impl Iterator<Item = u64>) {
        for period in periods.map(Period) {
            let (net, parent) = (&self.net, Some(self.newest()));
            let evidence = votes(
                net,
                period,
                parent,
                Flags::RUNNING | Flags::VALID,
                |seat, vote| {
                    vote.settings.merge.versions = [MERGE_VERSION].into();
                    vote.settings.checkpoint_key = Some(checkpoint_key(seat).public());
                    vote.settings.void = self.voided.into_iter().collect();
                },
            );
            let merged = evidence
                .recompute(&net.trust(), parent.map(|it| &**it))
                .unwrap();
            let list = net.sign(Body::clone(merged.document.unverified_body()));
            self.chain.push((list, Some(evidence)));
        }
    }

    fn grow_void(&mut self, first: u64) -> VoidPeriods {
        let (kept, last) = (self.chain.len(), first + 2);
        self.grow(first..=last);
        self.void_lists = self.chain.split_off(kept);
        VoidPeriods {
            first: Period(first),
            last: Period(last),
        }
    }

    fn write(&self, name: &str, bytes: impl AsRef<[u8]>) {
        fs::write(self.folder.path().join(name), bytes).unwrap();
    }

    fn promise(&self, relay: u32, from: u64) {
        let made = self.net.network.schedule().valid_after(Period(from - 1));
        let descriptor = testing::descriptor(relay, made);
        let descriptor = descriptor.sign(&self.net.network, &testing::key("relay", relay.into()));
        self.write(
            "receipt",
            self.net
                .receipt(descriptor.digest(), Period(from), 6)
                .to_bytes(),
        );
        self.write("descriptor", descriptor.bytes());
    }

    fn accuse(&self, signer: &Signer, period: u64) {
        let [first, second] = [&b"one"[..], b"another"].map(|subject| {
            let claim = Claim {
                topic: Topic::Document,
                epoch: Epoch(0),
                period: Period(period),
                subject: Digest::of(subject),
            };
            claim.sign(&self.net.network, signer, Seat(8))
        });
        self.write("proof", binary::seal(&Equivocation { first, second }));
    }

    fn write_archive(&self) {
        let store = Store::open(
            &self.folder.path().join("archive"),
            self.net.network.clone(),
        )
        .unwrap();
        for (list, evidence) in self.chain.iter().chain(&self.void_lists) {
            store.add(list).unwrap();
            (evidence.iter()).for_each(|it| store.add_votes(list.id(), &binary::seal(it)).unwrap());
        }
    }

    /// Starts nine servers, and writes the network file that names them.
    fn serve(&self) {
        let (mut file, newest) = (self.net.network.file().clone(), self.newest().body());
        file.void.extend(self.voided);
        let network = Network::new(file.clone()).unwrap();
        file.void.retain(|_| self.is_file_new);
        let first = newest.log_start().unwrap();
        let ids = Vec::from_iter(self.chain.iter().map(|(list, _)| list.id()));
        let leaves = |count: u64| Leaves::new(first, ids[..count as usize].iter().copied());
        let all = leaves(newest.final_leaves());
        for (seat, member) in (0..).map(Seat).zip(&mut file.authorities) {
            let server = StandIn::start(newest.period.0, 404);
            server.serve_newest(self.newest());
            for (place, (list, evidence)) in self.chain.iter().enumerate() {
                let period = list.period().0;
                server.serve(&wire::document_path(period), list.to_text());
                server.serve(&wire::annex_path(period), list.annex_text());
                if let Some(evidence) = evidence {
                    server.serve(&format!("/v1/evidence/{period}"), binary::seal(evidence));
                }
                if let Some((parent, _)) = self.chain[..place].last() {
                    server.serve(
                        &format!("/v1/before/{period}"),
                        lanternway_codec::encode(None, parent),
                    );
                }
            }
            for path in (1..=all.size()).flat_map(Bundle::all).map(|it| it.path()) {
                server.serve(&wire::log_path(first, &path), all.tile(&path).unwrap());
            }
            let head = match self.false_checkpoint == Some(seat) {
                true => Leaves::new(first, [ids[1]]).head(),
                false => all.head(),
            };
            let origin = Origin::new(&network, &member.identity, first);
            server.serve(
                &wire::log_path(first, wire::CHECKPOINT),
                origin.sign(head, &checkpoint_key(seat)),
            );
            member.url = server.url;
        }
        self.write("network.toml", file.to_toml());
    }

    fn answer(&self, audit: &str) -> char {
        let outcome = run(
            self.folder.path(),
            &format!("audit {audit} --network network.toml --json"),
        );
        let report: Value = serde_json::from_str(&outcome.stdout).unwrap();
        let answer = report["check"].as_str().unwrap().to_uppercase().remove(0);
        assert_eq!(outcome.code, Some(i32::from(answer != 'P')), "{outcome:#?}");
        // An audit that couldn't check blames nobody.
        let cause = report["error"].as_str().unwrap_or("");
        assert!(
            answer != 'N' || !(0..9).any(|it| cause.contains(&format!("authority{it}"))),
            "{cause}"
        );
        println!("{audit}: {answer} {cause}");
        answer
    }

    #[track_caller]
    fn assert_answers(&self, live: &str, archive: &str) {
        self.serve();
        self.write_archive();
        let with = |options: &str| {
            let each = AUDITS[..5].iter().zip(0..);
            String::from_iter(each.map(|(audit, number)| {
                self.answer(&format!(
                    "{audit} {}",
                    options.replace('#', &number.to_string())
                ))
            }))
        };
        let found = [
            with("--save kept#") + &self.answer(AUDITS[5]).to_string(),
            with("--saved kept#"),
            with("--saved archive"),
        ];
        assert_eq!(found, [live, &live[..5], archive]);
    }
}
