use std::fs;
use std::time::Duration;

use lanternway_format::{Digest, Document, Epoch, Period, Seat, binary};
use lanternway_protocol::{Action, Claim, Equivocation, Input, Message, Node, Now};
use tokio_util::sync::CancellationToken;

use super::{NETWORK, assert_has, await_alert, get, items, move_authority5};
use crate::checks::failed;
use crate::net::{Net, await_some};
use crate::support::{fail, run, succeed};

fn signer(net: &Net, seat: u8) -> lanternway_format::Signer {
    net.authorities[usize::from(seat)]
        .keyring()
        .signer()
        .unwrap()
}

/// A document with nine votes that lists an uploaded relay.
fn listing(net: &Net) -> Document {
    let (relay, _) = net.upload_once("relay", "");
    net.await_document(&net.authorities[0], "the relay", |document| {
        document.body().entry(&relay).is_some() && document.body().voters.len() == 9
    })
}

#[test]
#[ignore = "long"]
fn evidence_survives_a_restart_and_a_damaged_copy_is_passed_over() {
    let mut net = Net::start(0);
    let all = net.authorities.clone();
    let period = listing(&net).period();
    let files = all
        .iter()
        .map(|node| node.data_dir().join(format!("evidence/{period}")));
    // One that lacked a copy would fetch a sound one after the restart, and might be asked before the damaged one.
    await_some("everyone's evidence on disk", || {
        files.clone().all(|file| file.exists()).then_some(())
    });
    // Until the next round opens, a restart would mend the copy from the journal.
    net.await_document(&all[0], "a later round with all nine", |document| {
        document.period() > period && document.body().voters.len() == 9
    });
    net.cluster.kill(&all);
    let (damaged, file) = files.enumerate().next().unwrap();
    fs::write(file, [1, 2, 3]).unwrap();
    net.cluster.start(&all).unwrap();
    net.await_everyone(&all[0]);

    let audit = format!("audit merge {NETWORK} --period {period}");
    fail(
        net.dir(),
        &format!("{audit} --from {}", all[damaged].url),
        1,
        "the evidence can't be read",
    );
    // It is asked first unless another has just published.
    await_some("the damaged copy to be named", || {
        let report = succeed(net.dir(), &audit);
        let address = all[damaged].listens[0].to_string();
        items(&report["faults"])
            .find(|fault| fault.as_str().unwrap().contains(&address))
            .map(drop)
    });
}

#[test]
#[ignore = "long"]
fn an_authority_that_lost_its_disk_fetches_the_votes_again_and_takes_no_false_ones() {
    let mut net = Net::start(0);
    let all = net.authorities.clone();
    net.await_everyone(&all[0]);
    let (relay, _) = net.upload_once("relay", "");
    let last = net.await_document(&all[0], "the relay", |it| it.body().entry(&relay).is_some());
    net.await_document(&all[0], "a later list", |it| it.period() > last.period());
    let file = |seat: usize, period| all[seat].data_dir().join(format!("evidence/{period}"));
    // All peers but one give the first list's votes for every other, and that one has lost those of the first.
    net.cluster.kill(&all[8..]);
    fs::remove_dir_all(all[8].data_dir()).unwrap();
    let periods = Vec::from_iter((1..=last.period().0).filter(|it| file(0, *it).exists()));
    for (seat, period) in (1..8).flat_map(|seat| periods[1..].iter().map(move |it| (seat, *it))) {
        fs::copy(file(0, periods[0]), file(seat, period)).unwrap();
    }
    fs::remove_file(file(0, periods[0])).unwrap();
    net.cluster.start(&all[8..]).unwrap();

    for (seat, periods) in [(8, &periods[..]), (0, &periods[..1])] {
        for period in periods {
            await_some("the votes", || file(seat, *period).exists().then_some(()));
            let from = &all[seat].url;
            succeed(
                net.dir(),
                &format!("audit merge {NETWORK} --period {period} --from {from}"),
            );
        }
    }
}

#[test]
#[ignore = "long"]
fn audits_and_status_follow_a_handover() {
    let net = Net::start(0);
    let (dir, node) = (net.dir(), &net.authorities[0]);
    net.upload_once("relay", "");
    let moved = format!("localhost:{}", net.authorities[4].listens[0].port());
    move_authority5(&net, &format!("http://{moved}"), net.next_round().next());
    let mut first = net.await_document(node, "the hand-over", |document| {
        document.body().handovers.len() == 1
    });
    while let Some(earlier) = net.document(node, first.body().parent.unwrap().period)
        && earlier.body().handovers.len() == 1
    {
        first = earlier;
    }
    net.await_document(node, "its successor", |_| true);

    succeed(
        dir,
        &format!("audit merge {NETWORK} --period {}", first.period()),
    );
    let audit = |words: &str| {
        let folder = words.split(' ').next().unwrap();
        let found = succeed(dir, &format!("audit {words} {NETWORK} --save {folder}"));
        let again = succeed(dir, &format!("audit {words} {NETWORK} --saved {folder}"));
        assert_eq!(found, again);
        found
    };
    let merge = audit("merge");
    let period = Period(merge["period"].as_u64().unwrap());
    let merged = await_some("that document", || net.document(node, period));
    assert_eq!(merge["digest"], merged.digest().to_string());
    let chain = audit("chain --to 1");
    assert_eq!(chain["reaches_first"], true);
    assert!(chain["documents"].as_u64().unwrap() > first.body().height.0);
    assert_eq!(audit("receipt relay")["verdict"], "honoured");
    fail(
        dir,
        &format!("audit merge {NETWORK} --period 99999"),
        1,
        "no document of period 99999",
    );
    let status = succeed(dir, &format!("status {NETWORK}"));
    let answer = items(&status["answers"])
        .find(|answer| answer["server"] == moved)
        .unwrap();
    assert_eq!(
        (&answer["name"], answer["failure"].is_null()),
        (&"authority5".into(), true)
    );
}

/// An honest authority that hears of a proof from its peers.
struct Told(lanternway_protocol::Authority, Message);

impl Node for Told {
    fn handle(&mut self, input: Input, now: Now) {
        if let Input::Message { from, .. } = input {
            self.0.handle(
                Input::Message {
                    from,
                    bytes: self.1.encode(),
                },
                now,
            );
        }
        self.0.handle(input, now);
    }

    fn poll_action(&mut self) -> Option<Action> {
        self.0.poll_action()
    }

    fn time(&self) -> Option<Now> {
        self.0.time()
    }

    fn wakeup(&self) -> Duration {
        self.0.wakeup()
    }
}

pub fn two_votes_of_authority7(net: &Net) -> Equivocation {
    let vote = |subject: &[u8]| {
        let claim = Claim {
            topic: lanternway_protocol::Topic::Vote { parent: Period(0) },
            epoch: Epoch(0),
            period: Period(1),
            subject: Digest::of(subject),
        };
        claim.sign(net.testnet.network(), &signer(net, 6), Seat(6))
    };
    Equivocation {
        first: vote(b"one"),
        second: vote(b"another"),
    }
}

/// Runs it in this process, where it is handed the proof. Returns what stops it.
pub fn tell_authority9(net: &mut Net, proof: Equivocation) -> impl FnOnce() + use<> {
    let all = net.authorities.clone();
    net.cluster.kill(&all[8..]);
    let (stop, config) = (CancellationToken::new(), all[8].config_file());
    let (stopped, message) = (stop.clone(), Message::Equivocation(Box::new(proof)));
    let told = std::thread::spawn(move || {
        let running = lanternway_authority::run(
            &config,
            |honest, _| Box::new(Told(honest, message)),
            stopped,
        );
        tokio::runtime::Runtime::new().unwrap().block_on(running)
    });
    get(&all[8], "/health");
    move || {
        stop.cancel();
        told.join().unwrap().unwrap();
    }
}

#[test]
#[ignore = "long"]
fn a_proof_of_equivocation_is_served_and_verified_and_a_false_one_is_refused() {
    let mut net = Net::start(0);
    let (all, audit) = (net.authorities.clone(), format!("audit proof {NETWORK}"));
    assert_has(
        &run(net.dir(), &audit).stdout,
        "No authority that answered holds",
    );
    net.await_document(&all[0], "a list", |_| true);
    let Equivocation { first, second } = two_votes_of_authority7(&net);

    let mut framed = second;
    framed.claim.subject = Digest::of(b"never signed");
    for (second, cause) in [
        (first, "not one authority's different answers"),
        (framed, "signature"),
    ] {
        fs::write(
            net.dir().join("proof"),
            binary::seal(&Equivocation { first, second }),
        )
        .unwrap();
        fail(net.dir(), &format!("{audit} proof"), 1, cause);
    }
    let proof = Equivocation { first, second };
    fs::write(net.dir().join("proof"), binary::seal(&proof)).unwrap();
    let convictions = succeed(net.dir(), &format!("{audit} proof"))["proofs"].clone();
    assert_eq!(convictions[0]["accused"], "authority7");

    let stop = tell_authority9(&mut net, proof);
    await_alert(&net, &all[8], "authority7 signed two conflicting messages");
    let found = failed(net.dir(), &audit, "authority7 signed conflicting");
    assert_eq!(found["proofs"], convictions);
    let link = format!(
        "href=\"/v1/proof/{}\"",
        convictions[0]["id"].as_str().unwrap()
    );
    assert_has(&get(&all[8], "/").1, &link);
    stop();
}
