//! A peer's message on its own, and the evidence that an auditor reads.

#![no_main]

use std::sync::LazyLock;

use lanternway_format::{Document, Trust, binary};
use lanternway_fuzz::run::{Recorder, Run};
use lanternway_protocol::{Certified, Evidence, Message};

static KNOWN: LazyLock<(Trust, Vec<Document>)> = LazyLock::new(|| {
    let honest = &mut ();
    let world = Run::play(0, honest).world;
    (
        world.net.trust(),
        world.checker.documents.all().cloned().collect(),
    )
});

fn run(input: &[u8]) {
    let (trust, documents) = &*KNOWN;
    if let Ok(message) = Message::decode(input) {
        assert_eq!(Message::decode(&message.encode()).as_ref(), Ok(&message));
        match message {
            Message::Hold(certificate) => drop(Certified::check(&certificate, trust)),
            Message::Equivocation(proof) => drop(proof.verify(trust)),
            Message::Decided(quorum) => drop(quorum.check(trust)),
            _ => {}
        }
    }
    if let Ok(evidence) = binary::open::<Evidence>(input) {
        let parent = documents
            .iter()
            .rfind(|parent| parent.period() < evidence.period);
        let _ = evidence.recompute(trust, parent.map(|parent| &**parent));
    }
}

fn seeds() -> Vec<Vec<u8>> {
    let evidence = Run::play(0, &mut ()).evidence;
    let messages = Recorder::of(0).sent.into_iter().map(Vec::from);
    evidence.iter().map(binary::seal).chain(messages).collect()
}

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("message", seeds()), |input: &[u8]| run(input));
