//! Leaves, tiles and checkpoints. `.ci/transparency` has outside tools judge the formats.

use std::time::Duration;

use lanternway_format::{
    Body, Digest, DocumentId, Height, Network, Period, SecretKey, Timestamp, UnverifiedDocument,
    VoidPeriods, testing::TestNetwork,
};
use lanternway_log::{Bundle, CheckpointError, FalseLeaves, Leaves, Origin, Verdict};

fn id(period: u64) -> DocumentId {
    DocumentId {
        period: Period(period),
        digest: Digest::of_value(&period),
    }
}

fn leaves(periods: impl IntoIterator<Item = u64>) -> Leaves {
    Leaves::new(Height::FIRST, periods.into_iter().map(id))
}

#[test]
fn only_a_documents_ancestors_lead_to_its_log_line() {
    let (mut ancestors, mut parent) = (leaves([]), None);
    for height in 1..40 {
        let mut body = Body {
            period: Period(height),
            height: Height(height),
            ..Body::default()
        };
        assert_eq!(ancestors.check(&body), Err(FalseLeaves::NoLog(body.period)));
        body.continue_log(parent.as_ref());
        assert_eq!(ancestors.check(&body), Ok(()));
        let shifted = Leaves::new(Height(2), ancestors.ids().to_vec());
        let mut short = ancestors.clone();
        short.truncate(height.saturating_sub(2));
        for wrong in [shifted, short, leaves(1..height)]
            .iter()
            .filter(|_| height > 1)
        {
            assert_eq!(wrong.check(&body), Err(FalseLeaves::Root(body.period)));
        }
        ancestors.extend([parent
            .insert(UnverifiedDocument::new(body, Vec::new()))
            .id()]);
    }
}

#[test]
fn a_list_is_logged_in_a_gap_contradicted_or_outside_the_log() {
    let log = leaves([3, 4, 7]);
    let twin = DocumentId {
        period: Period(4),
        ..id(9)
    };
    assert_eq!(log.verdict(id(2)), Verdict::Earlier);
    assert_eq!(log.verdict(id(3)), Verdict::Logged { index: 0 });
    assert_eq!(log.verdict(twin), Verdict::Contradicted { logged: id(4) });
    assert_eq!(log.verdict(id(5)), Verdict::Gap);
    assert_eq!(log.verdict(id(7)), Verdict::Logged { index: 2 });
    assert_eq!(log.verdict(id(8)), Verdict::Later);
    assert_eq!(leaves([]).verdict(id(1)), Verdict::Later);
}

#[test]
fn bundles_carry_every_earlier_size_of_a_log_and_a_short_one_is_refused() {
    let log = leaves(1..=600);
    for size in [0, 1, 255, 256, 257, 512, 600] {
        let read = |it: Bundle| it.read(&log.tile(&it.path()).unwrap()).unwrap();
        let ids = Vec::from_iter(Bundle::all(size).flat_map(read));
        assert_eq!(ids, log.ids()[..size as usize]);
    }
    let last = Bundle::all(600).last().unwrap();
    assert_eq!(last.path(), "tile/entries/002.p/88");
    let bytes = log.tile(&last.path()).unwrap();
    assert_eq!(
        last.read(&bytes[..bytes.len() - 1]),
        Err(FalseLeaves::Malformed(599))
    );
    let longest = leaves(u64::MAX - 255..=u64::MAX).tile("tile/entries/000");
    assert_eq!(longest.unwrap().len(), Bundle::MAX_BYTES);
}

#[test]
fn a_tile_is_served_only_by_its_own_path_and_once_the_log_has_all_of_it() {
    let log = leaves(1..=600);
    for (path, hashes) in [("0/001", 256), ("0/002.p/88", 88), ("1/000.p/2", 2)] {
        assert_eq!(
            log.tile(&format!("tile/{path}")).unwrap().len(),
            32 * hashes
        );
    }
    let refused = "0/002 0/002.p/89 1/000.p/3 2/000.p/1 entries/002 0/000.p/0 0/000.p/256 0/000.p/257 \
        64/000 255/000 8/0/000 data/000 0/0 0/x000/000 00/000 0/000/ 0/x018/x446/x744/x073/x709/x551/615";
    for path in refused.split(' ') {
        assert_eq!(log.tile(&format!("tile/{path}")), None, "{path}");
    }
}

#[test]
fn saved_leaves_are_read_whatever_ends_their_lines() {
    let log = leaves(1..=3);
    let read = |text: &str| Leaves::parse(Height::FIRST, text).map(|it| it.head());
    assert_eq!(read(&log.text()), Ok(log.head()));
    assert_eq!(
        read(&(log.text().replace('\n', " \r\n") + "\n")),
        Ok(log.head())
    );
    assert_eq!(
        read(&(log.text() + "4 x\n")),
        Err(FalseLeaves::Malformed(3))
    );
}

#[test]
fn a_checkpoint_opens_only_under_its_key_and_its_origin() {
    let network = TestNetwork::new(Timestamp::from_secs(60), Duration::from_secs(60)).network;
    let [key, other] = [[1; 32], [2; 32]].map(SecretKey::from_seed);
    let (public, head) = (key.public(), leaves(1..=3).head());
    let origin = Origin::new(&network, &public, Height::FIRST);
    let note = origin.sign(head, &key);
    assert_eq!(origin.open(&note, &public), Ok(head));
    assert_eq!(
        origin.open(&note, &other.public()),
        Err(CheckpointError::Signature)
    );
    let grown = String::from_utf8_lossy(&note).replace("\n3\n", "\n4\n");
    assert_eq!(
        origin.open(grown.as_bytes(), &public),
        Err(CheckpointError::Signature)
    );
    assert_eq!(
        origin.open(&note[..90], &public),
        Err(CheckpointError::Malformed)
    );

    let mut voided = network.file().clone();
    let (first, last) = (Period(9), Period(9));
    voided.void.push(VoidPeriods { first, last });
    for another in [
        Origin::new(&network, &other.public(), Height::FIRST),
        Origin::new(&network, &public, Height(2)),
        Origin::new(&Network::new(voided).unwrap(), &public, Height::FIRST),
    ] {
        assert!(matches!(
            another.open(&note, &public),
            Err(CheckpointError::Origin { .. })
        ));
    }
}

#[test]
fn an_origin_tells_which_periods_are_void_however_the_file_spells_them() {
    let net = TestNetwork::new(Timestamp::from_secs(60), Duration::from_secs(60));
    let origin = |runs: &[(u64, u64)]| {
        let mut file = net.network.file().clone();
        file.void
            .extend(runs.iter().map(|&(first, last)| VoidPeriods {
                first: Period(first),
                last: Period(last),
            }));
        Origin::new(
            &Network::new(file).unwrap(),
            &net.identities[0].public(),
            Height::FIRST,
        )
    };
    // A voiding of the wrong periods is undone, and as many others take leaves back.
    assert_ne!(origin(&[(90, 92)]), origin(&[(9, 11)]));
    assert_eq!(origin(&[(11, 11), (9, 10), (9, 9)]), origin(&[(9, 11)]));
}
