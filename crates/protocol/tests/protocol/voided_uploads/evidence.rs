//! Release 0.3 kept no reserve, so the uploads of its void documents come back from their evidence.

use lanternway_format::{Period, VoidPeriods, testing::TestNetwork};
use lanternway_protocol::{Evidence, StoragePlace::Journal, Topic, reserve_void_evidence};

use crate::rig::*;

#[test]
fn the_start_that_voids_a_document_takes_its_uploads_from_its_evidence() {
    let mut rig = Rig::new();
    let evidence = |rig: &Rig, period, relay| Evidence {
        period: Period(period),
        votes: Vec::new(),
        certificates: vec![rig.certificate(rig.relay(relay))],
    };
    let mut kept =
        [(591, 1), (700, 2), (300, 3)].map(|(period, relay)| evidence(&rig, period, relay));
    let mut vote = rig.vote(1, |_| {});
    vote.signed.claim.topic = Topic::Vote {
        parent: Period(300),
    };
    kept[0].votes.push(vote);
    let reserve = |rig: &mut Rig| {
        let read = |period| kept.iter().find(|it| it.period == period).cloned();
        let periods = kept.iter().map(|it| it.period);
        let network = rig.net.network.clone();
        reserve_void_evidence(&mut rig.stored, &network, periods, read).unwrap();
    };
    rig.set_all_clocks(580 * PERIOD.as_millis() as i64);
    rig.restart_without(&[Journal]);
    // The second run builds on the first, and the third was voided on an earlier day.
    rig.net = TestNetwork::with(GENESIS, PERIOD, |file| {
        let void = |(first, last)| VoidPeriods {
            first: Period(first),
            last: Period(last),
        };
        file.void = [(300, 300), (580, 600), (700, 700)].map(void).into();
    });
    rig.set_all_clocks(0);
    reserve(&mut rig);
    rig.restart();
    rig.wait_for_cut();
    let mut owed = [0, 2].map(|it| upload_of(&kept[it].certificates[0]));
    owed.sort();
    assert_eq!(rig.opened_vote().uploads, owed);

    let before = rig.stored.clone();
    reserve(&mut rig);
    assert_eq!(rig.stored, before);
}
