//! A lying origin makes a receipt of three honest stamps, two liars', and one by a key that was revoked long before.

use lanternway_format::{
    BatchHeader, Document, Epoch, Period, Receipt, Revoked, Seat, SignedDescriptor, Stamp, Trust,
    testing,
};
use lanternway_protocol::{
    Input, Message,
    message::{Acceptance, Batch, Certificate},
};

use crate::{
    rig::*,
    rounds::{DEADLINE, secs},
};

const THREE: [usize; 3] = [1, 2, 3];

/// The seats that the liars stamp for. They have the first key of seat 0.
const FORGED: [usize; 3] = [0, 7, 8];

struct Forgery {
    upload: SignedDescriptor,
    receipt: Receipt,
    /// What a relay knows that has no list, and one that has the newest.
    new_relay: Trust,
    current_relay: Trust,
    /// The list that the receipt names.
    promised: Document,
}

impl Forgery {
    /// Whether the receipt passes by what a relay knows, and the list then lacks the upload.
    fn deceives(&self, relay: &Trust) -> bool {
        let taken = (self.receipt).verify_for(relay, &self.upload, Revoked::ForGood);
        taken.is_ok() && !self.promised.body().supersedes(self.upload.profile())
    }
}

/// Seat 8 sends each of these a message, and gets their answers.
fn ask(
    nine: &mut Nine,
    seats: &[usize],
    message: &Message,
    upload: &SignedDescriptor,
) -> Vec<Message> {
    nine.heard.clear();
    let (from, profile) = (nine.net.signers[8].identity, upload.profile());
    for &seat in seats {
        let bytes = message.encode();
        nine.give_now(seat, Input::Message { from, bytes });
        let address = profile.address().unwrap();
        nine.give_now(seat, probed(profile.identity, address, true));
    }
    nine.wait(secs(1));
    nine.heard_by(8).cloned().collect()
}

/// So many documents after the one with the revocation, three are cut off. The batch is dated `lead` documents after it.
fn forge(documents: u64, lead: u64) -> Option<Forgery> {
    let mut nine = Nine::without(&[], |_| 0);
    let key = testing::signer(&nine.net.identities[0], 2, 2);
    nine.give_now(0, Input::NewKey(key));
    let period = Period(START + 2 + documents);
    nine.wait_until(nine.cut(period.0) - secs(5));
    let newest = nine.newest(1);
    let since = newest.body().revocations().next().unwrap().since;
    assert_eq!(newest.body().height, since.after(documents));
    nine.connect(|from, to, it| {
        THREE.contains(&from) == THREE.contains(&to)
            || matches!(it, Message::Accept { .. } | Message::Stamp { .. })
    });

    let net = nine.net.clone();
    let upload = first_upload(1, nine.time()).sign(&net.network, &testing::key("relay", 1));
    let header = BatchHeader {
        epoch: Epoch(0),
        origin: Seat(8),
        period,
        height: since.after(lead),
        descriptors: vec![upload.digest()],
    };
    let batch = Batch {
        header: header.clone(),
        descriptors: vec![upload.bytes().clone()],
    };
    let sign = |seat: usize, statement| net.signers[seat].endorse(Seat(seat as u8), statement);

    let statement = Acceptance::statement(&net.network, period, header.digest(), 1);
    let accept = |seat| Acceptance {
        mask: 1,
        endorsement: sign(seat, &statement),
    };
    let mut acceptances = Vec::from([7, 8].map(accept));
    for answer in ask(
        &mut nine,
        &[1, 2, 3, 4],
        &Message::Admit(batch.clone()),
        &upload,
    ) {
        acceptances.extend(find!([answer], Message::Accept { acceptance, .. } => acceptance));
    }
    acceptances.retain(|it| it.mask == 1);
    acceptances.sort_by_key(|it| it.endorsement.seat);

    let selection = BatchHeader::selection(header.digest(), 1);
    let statement = Stamp::statement(&net.network, selection, period);
    let stamp = |seat| Stamp {
        from: period,
        endorsement: sign(seat, &statement),
    };
    let mut stamps = Vec::from(FORGED.map(stamp));
    let hold = Message::Hold(Certificate { batch, acceptances });
    for answer in ask(&mut nine, &THREE, &hold, &upload) {
        stamps.extend(find!([answer], Message::Stamp { stamp, .. } => stamp));
    }
    stamps.sort_by_key(|it| it.endorsement.seat);

    nine.wait_until(nine.cut(period.0) + DEADLINE);
    let promised = nine.newest(4);
    assert_eq!(promised.period(), period);
    let mut current_relay = net.trust();
    current_relay.learn(&newest);
    (stamps.len() == 6).then(|| Forgery {
        upload,
        receipt: Receipt {
            batch: header,
            mask: 1,
            stamps,
        },
        new_relay: net.trust(),
        current_relay,
        promised,
    })
}

#[test]
fn a_relay_with_the_newest_list_takes_no_stamp_by_a_finally_revoked_key_however_low_the_batch_is_dated()
 {
    for documents in [1, 4, 6] {
        let forgery = forge(documents, 3).expect("the three have stamped");
        assert!(!forgery.deceives(&forgery.current_relay), "{documents}");
    }
}

#[test]
fn a_batch_in_which_a_revoked_key_counts_is_not_stamped_seven_documents_after_the_revocation() {
    assert!(forge(7, 3).is_none());
}

// Nothing in a receipt tells of a revocation, which is why an agent reports none before it has a current list.
#[test]
fn only_a_list_shows_that_a_stamp_of_a_truly_dated_batch_is_by_a_finally_revoked_key() {
    let forgery = forge(10, 10).expect("the three have stamped");
    assert!(forgery.deceives(&forgery.new_relay));
    assert!(!forgery.deceives(&forgery.current_relay));
}
