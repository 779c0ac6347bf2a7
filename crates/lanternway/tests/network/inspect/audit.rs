use std::fs;
use std::path::Path;
use std::time::Duration;

use lanternway_format::{
    Body, Digest, Document, Epoch, Period, Purpose, Receipt, Seat, UnverifiedDocument, binary,
};
use lanternway_protocol::{Action, Claim, Equivocation, Evidence, Input, Message, Node, Now};
use tokio_util::sync::CancellationToken;

use super::{NETWORK, assert_has, await_alert, get, items, move_authority5};
use crate::net::{Net, await_some};
use crate::support::{fail, run, succeed};

/// What a quorum of liars could sign in place of a true document.
fn doctored(net: &Net, document: &Document, edit: impl FnOnce(&mut Body)) -> UnverifiedDocument {
    let mut body = Body::clone(document.body());
    edit(&mut body);
    let unsigned = UnverifiedDocument::new(body, Vec::new());
    let statement =
        (net.testnet.network()).statement(Purpose::Document, unsigned.period(), unsigned.digest());
    let sign = |seat: u8| signer(net, seat).endorse(Seat(seat), &statement);
    unsigned.with_signatures((0..6).map(sign).collect())
}

fn signer(net: &Net, seat: u8) -> lanternway_format::Signer {
    net.authorities[usize::from(seat)]
        .keyring()
        .signer()
        .unwrap()
}

/// Runs `check` while the file holds other bytes.
fn with_file(file: &Path, bytes: &[u8], check: impl FnOnce()) {
    let original = fs::read(file).unwrap();
    fs::write(file, bytes).unwrap();
    check();
    fs::write(file, original).unwrap();
}

/// Runs `check` while the file holds another document, and its annex is beside it.
fn with_document(file: &Path, document: &UnverifiedDocument, check: impl FnOnce()) {
    let annex = file.with_extension("annex");
    with_file(file, document.text(), || {
        with_file(&annex, &document.annex_text(), check)
    });
}

/// A document with nine votes that lists an uploaded relay.
fn listing(net: &Net) -> Document {
    let (relay, _) = net.upload_once("relay", "");
    net.await_document(&net.authorities[0], "the relay", |document| {
        document.body().entry(&relay).is_some() && document.body().voters.len() == 9
    })
}

#[test]
fn a_merge_is_repeated_and_doctored_votes_or_documents_are_caught() {
    let net = Net::start(0);
    let document = listing(&net);
    let (dir, period) = (net.dir(), document.period());
    let audit = succeed(
        dir,
        &format!("audit merge {NETWORK} --period {period} --save saved"),
    );
    assert_eq!(audit["digest"], document.digest().to_string());
    let offline = format!("audit merge {NETWORK} --period {period} --saved saved");
    assert_eq!(succeed(dir, &offline)["voters"], audit["voters"]);

    let file = dir.join(format!("saved/{period}.evidence"));
    let bytes = fs::read(&file).unwrap();
    let refused = |cause, edit: fn(&mut Evidence)| {
        let mut evidence: Evidence = binary::open(&bytes).unwrap();
        edit(&mut evidence);
        with_file(&file, &binary::seal(&evidence), || {
            fail(dir, &offline, 1, cause)
        });
    };
    refused("not what was signed", |it| {
        it.votes[0].content = it.votes[1].content.clone()
    });
    refused("not the votes that the document names", |it| {
        it.votes.truncate(8)
    });
    refused("signatures are not good", |it| it.votes.truncate(5));
    with_file(&file, &bytes[..100], || fail(dir, &offline, 1, "cut short"));

    let heavier = doctored(&net, &document, |body| body.entries[0].weight = 777_000);
    with_document(&dir.join(format!("saved/{period}.txt")), &heavier, || {
        fail(dir, &offline, 1, "is not the merge of its votes");
        fail(dir, &offline, 1, " 777000 ");
    });
    fail(
        dir,
        &format!("audit merge {NETWORK} --period 99999"),
        1,
        "no document of period 99999",
    );
    fail(
        dir,
        &format!("{offline} --from localhost:1"),
        2,
        "cannot be used with",
    );
}

#[test]
fn evidence_survives_a_restart_and_a_damaged_copy_is_passed_over() {
    let mut net = Net::start(0);
    let all = net.authorities.clone();
    let period = listing(&net).period();
    let files = all
        .iter()
        .map(|node| node.data_dir().join(format!("evidence/{period}")));
    let saved = await_some("a quorum's evidence on disk", || {
        Some(
            files
                .clone()
                .filter(|file| file.exists())
                .collect::<Vec<_>>(),
        )
        .filter(|saved| saved.len() >= 6)
    });
    net.cluster.kill(&all);
    let damaged = files.clone().position(|file| file == saved[0]).unwrap();
    fs::write(&saved[0], [1, 2, 3]).unwrap();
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
fn the_chain_is_walked_and_a_fork_a_forgery_or_a_hole_is_caught() {
    let net = Net::start(0);
    let node = &net.authorities[0];
    let middle = listing(&net);
    let last = net.await_document(node, "a later document", |_| true);
    let (dir, period) = (net.dir(), middle.period());
    let chain = succeed(dir, &format!("audit chain {NETWORK} --save saved"));
    assert_eq!(chain["reaches_first"], true);
    assert!(chain["documents"].as_u64().unwrap() >= last.body().height.0);
    let offline = format!("audit chain {NETWORK} --saved saved --to 1");
    assert_eq!(succeed(dir, &offline)["documents"], chain["documents"]);

    let file = dir.join(format!("saved/{period}.txt"));
    let fork = doctored(&net, &middle, |body| body.entries.clear());
    with_document(&file, &fork, || fail(dir, &offline, 1, "the chain forks"));
    let forged = fork.with_signatures(middle.signatures().to_vec());
    with_document(&file, &forged, || fail(dir, &offline, 1, "signature"));

    let newest = Period(chain["newest"].as_u64().unwrap());
    let newest = await_some("the newest", || net.document(node, newest));
    let jump = doctored(&net, &newest, |body| body.height = body.height.after(5));
    let newest_file = dir.join(format!("saved/{}.txt", newest.period()));
    with_document(&newest_file, &jump, || {
        fail(dir, &offline, 1, "their heights are")
    });
    fs::remove_file(file).unwrap();
    fail(dir, &offline, 1, "whose parent is not to be had");
}

#[test]
fn a_receipt_is_found_honoured_pending_broken_or_forged() {
    let net = Net::start(0);
    let (dir, node) = (net.dir(), &net.authorities[0]);
    let before = net.await_document(node, "a document", |_| true);
    let (_, from) = net.upload_once("relay", "");
    net.await_document(node, "the promised period", |document| {
        document.period() > from
    });
    let audit = succeed(dir, &format!("audit receipt {NETWORK} relay --save saved"));
    assert_eq!(audit["verdict"], "honoured");

    let due = net
        .document(node, Period(audit["period"].as_u64().unwrap()))
        .unwrap();
    let offline = format!("audit receipt {NETWORK} relay --saved saved");
    let censored = doctored(&net, &due, |body| body.entries.clear());
    with_document(
        &dir.join(format!("saved/{}.txt", due.period())),
        &censored,
        || {
            fail(dir, &offline, 1, "the receipt was not honoured: authority");
        },
    );

    let file = dir.join("relay/receipt");
    let mut backdated = Receipt::parse(&fs::read(&file).unwrap()).unwrap();
    backdated
        .stamps
        .iter_mut()
        .for_each(|stamp| stamp.from = before.period());
    with_file(&file, &backdated.to_bytes(), || {
        fail(dir, &offline, 1, "stamps are not good")
    });

    fs::create_dir(dir.join("early")).unwrap();
    fs::write(
        dir.join(format!("early/{}.txt", before.period())),
        before.text(),
    )
    .unwrap();
    fs::write(
        dir.join(format!("early/{}.annex", before.period())),
        before.annex_text(),
    )
    .unwrap();
    let early = succeed(dir, &format!("audit receipt {NETWORK} relay --saved early"));
    assert_eq!(early["verdict"], "pending");
}

#[test]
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
    succeed(dir, &format!("audit merge {NETWORK}"));
    succeed(dir, &format!("audit chain {NETWORK} --to 1"));
    assert_eq!(
        succeed(dir, &format!("audit receipt {NETWORK} relay"))["verdict"],
        "honoured"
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

#[test]
fn evidence_saved_in_format_1_is_still_checked() {
    let dir = Path::new(concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/fixtures/evidence-v1"
    ));
    let audit = succeed(dir, &format!("audit merge {NETWORK} --saved ."));
    assert_eq!(items(&audit["voters"]).count(), 9);
    assert!(audit["uploads"].as_u64() > Some(0));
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
fn a_proof_of_equivocation_is_served_and_verified_and_a_false_one_is_refused() {
    let mut net = Net::start(0);
    let (all, audit) = (net.authorities.clone(), format!("audit proof {NETWORK}"));
    assert_has(
        &run(net.dir(), &audit).stdout,
        "No authority that answered holds",
    );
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
    assert_eq!(succeed(net.dir(), &audit)["proofs"], convictions);
    let link = format!(
        "href=\"/v1/proof/{}\"",
        convictions[0]["id"].as_str().unwrap()
    );
    assert_has(&get(&all[8], "/").1, &link);
    stop();
}
