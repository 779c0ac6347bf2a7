//! The keeper, on a real folder and among made-up peers.

use std::{
    fs,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use futures_util::FutureExt as _;
use lanternway_format::{
    Body, Network, Period, Timestamp, UnverifiedDocument, VoidPeriods, testing::TestNetwork,
};
use tempfile::TempDir;

use super::*;

struct World {
    network: Network,
    data_dir: TempDir,
    chain: Vec<UnverifiedDocument>,
    /// How many of the latest documents the authority holds.
    held: usize,
    peers: Vec<Leaves>,
    requests: AtomicUsize,
}

impl World {
    fn new(periods: impl IntoIterator<Item = u64>) -> Self {
        let mut world = Self {
            network: Network::clone(
                &TestNetwork::new(Timestamp::from_secs(60), Duration::from_secs(60)).network,
            ),
            data_dir: tempfile::tempdir().unwrap(),
            chain: Vec::new(),
            held: usize::MAX,
            peers: Vec::new(),
            requests: AtomicUsize::new(0),
        };
        periods.into_iter().for_each(|it| world.publish(it, 5));
        world
    }

    fn publish(&mut self, period: u64, merge_version: u32) {
        let parent = self.chain.last();
        let mut body = Body {
            period: Period(period),
            height: Height(self.chain.len() as u64 + 1),
            parent: parent.map(UnverifiedDocument::id),
            final_before_gap: parent.map(|it| it.unverified_body().final_height()),
            merge_version,
            ..Body::default()
        };
        if merge_version >= 5 {
            body.continue_log(parent);
        }
        self.chain.push(UnverifiedDocument::new(body, Vec::new()));
    }

    fn start(&self) -> Keeper {
        Keeper::open(self.data_dir.path(), &self.network)
    }

    /// The periods in each log that is published, once the keeper has seen the newest document.
    fn step(&self, keeper: &mut Keeper) -> Vec<Vec<u64>> {
        let newest = self.chain.last().unwrap().unverified_body();
        let _shows_below = keeper.follow(newest, self).now_or_never().unwrap();
        keeper.save().unwrap();
        let periods = |log: Arc<Leaves>| log.ids().iter().map(|id| id.period.0).collect();
        keeper
            .published(newest)
            .into_values()
            .map(periods)
            .collect()
    }

    fn leaves(&self) -> Leaves {
        Leaves::new(Height::FIRST, self.chain.iter().map(UnverifiedDocument::id))
    }
}

impl Sources for World {
    fn parent_of(&self, child: DocumentId) -> Option<DocumentId> {
        let mut held = self.chain.iter().rev().take(self.held);
        held.find(|it| it.id() == child)?.unverified_body().parent
    }

    fn peers(&self) -> Vec<Endpoint> {
        let url = |port| format!("http://127.0.0.1:{port}").parse().unwrap();
        (1..=self.peers.len()).map(url).collect()
    }

    async fn get(&self, peer: &Endpoint, path: &str) -> Option<Bytes> {
        self.requests.fetch_add(1, Relaxed);
        let log = &self.peers[self.peers().iter().position(|it| it == peer)?];
        let tile = log.tile(path.strip_prefix(&wire::log_path(log.first(), ""))?);
        tile.map(Bytes::from)
    }
}

#[test]
fn leaves_outlast_their_documents_and_restarts_with_no_peers_help() {
    let mut world = World::new(1..=254);
    world.step(&mut world.start());
    world.held = 0;
    for period in 255..260 {
        world.publish(period, 5);
        assert_eq!(world.step(&mut world.start()), [Vec::from_iter(1..period)]);
    }
}

#[test]
fn only_final_leaves_are_published_and_none_is_taken_back() {
    let mut world = World::new([1, 2, 3]);
    let mut keeper = world.start();
    assert_eq!(world.step(&mut keeper), [[1, 2]]);
    world.publish(5, 5);
    assert_eq!(world.step(&mut keeper), [[1, 2]]);
    world.chain.truncate(2);
    world.publish(7, 5);
    assert_eq!(world.step(&mut keeper), [[1, 2]]);
    world.publish(8, 5);
    assert_eq!(world.step(&mut keeper), [[1, 2, 7]]);
}

#[test]
fn an_empty_or_damaged_disk_is_mended_by_the_one_peer_whose_leaves_are_true() {
    let mut world = World::new(1..=600);
    world.held = 3;
    for _first_empty_and_then_damaged in 0..2 {
        let mut keeper = world.start();
        let mut bent = world.leaves().ids().to_vec();
        bent[300].digest.0[0] ^= 1;
        world.peers = vec![
            Leaves::new(Height::FIRST, bent),
            World::new(1..500).leaves(),
        ];
        assert!(world.step(&mut keeper).is_empty());
        world.peers.push(world.leaves());
        assert_eq!(world.step(&mut keeper), [Vec::from_iter(1..600)]);

        world.requests.store(0, Relaxed);
        assert_eq!(world.step(&mut world.start()), [Vec::from_iter(1..600)]);
        assert_eq!(world.requests.load(Relaxed), 0);
        fs::write(world.data_dir.path().join("log/1/1"), "damaged").unwrap();
    }
}

#[test]
fn an_old_document_costs_no_stored_leaf() {
    let mut world = World::new(1..=9);
    world.step(&mut world.start());
    let later = world.chain.split_off(4);
    let mut keeper = world.start();
    assert_eq!(world.step(&mut keeper), [[1, 2, 3]]);
    world.chain.extend(later);
    world.held = 0;
    assert_eq!(world.step(&mut keeper), [Vec::from_iter(1..9)]);
}

#[test]
fn a_voiding_takes_back_the_leaves_that_only_void_documents_made_final() {
    let mut world = World::new([1, 2, 4, 5, 6, 7]);
    assert_eq!(world.step(&mut world.start()), [[1, 2, 4, 5, 6]]);
    let replaced = Leaves::new(Height(3), world.leaves().ids()[2..5].to_vec());
    let mut file = world.network.file().clone();
    let (first, last) = (Period(5), Period(7));
    file.void.push(VoidPeriods { first, last });
    world.network = Network::new(file).unwrap();
    world.chain.truncate(3);
    assert_eq!(world.step(&mut world.start()), [[1]]);
    world.chain.truncate(2);
    world.publish(8, 5);
    world.publish(9, 5);
    assert_eq!(world.step(&mut world.start()), [[1, 2, 8]]);
    let aside = format!("log/1/replaced-6-{:.16}", replaced.ids()[2].digest);
    let aside = fs::read_to_string(world.data_dir.path().join(aside));
    assert_eq!(aside.unwrap(), replaced.text());
}

#[test]
fn a_log_that_an_order_has_ended_stays_beside_the_next() {
    let mut world = World::new(1..=3);
    world.step(&mut world.start());
    world.publish(4, 4);
    assert_eq!(world.step(&mut world.start()), [[1, 2]]);
    world.publish(5, 5);
    world.publish(6, 5);
    assert_eq!(world.step(&mut world.start()), [[1, 2], [4, 5]]);
}

#[test]
fn an_ended_log_is_recovered_by_its_last_checkpoint_from_the_one_peer_whose_leaves_are_true() {
    let (mut world, identity) = (World::new(1..=3), PublicKey([1; 32]));
    let (log, heads) = (
        world.leaves(),
        SignedHeads::in_folder(world.data_dir.path()),
    );
    let origin = Origin::new(&world.network, &identity, Height::FIRST);
    heads.advance(&origin, &log, identity).unwrap();
    world.publish(4, 4);
    let head = heads.all(&world.network, &identity)[&Height::FIRST];
    let recover = |world: &World| {
        keeper::recover(Height::FIRST, head, world)
            .now_or_never()
            .unwrap()
    };
    world.peers = vec![World::new(7..=9).leaves(), World::new(1..=2).leaves()];
    assert!(recover(&world).is_none());
    world.peers.push(log);
    let mut keeper = world.start();
    keeper.restore(recover(&world).unwrap());
    keeper.restore(World::new(1..=2).leaves());
    world.step(&mut keeper);
    assert_eq!(world.step(&mut world.start()), [[1, 2, 3]]);
}

#[test]
fn an_ended_log_has_no_leaf_that_only_void_documents_made_final() {
    for last_before in [5, 7] {
        let mut world = World::new([1, 2].into_iter().chain(4..=last_before));
        world.step(&mut world.start());
        let mut file = world.network.file().clone();
        let (first, last) = (Period(5), Period(7));
        file.void.push(VoidPeriods { first, last });
        world.network = Network::new(file).unwrap();
        // The disk is from before all this, and its authority may have signed the leaves 1, 2 and 8 since.
        world.chain.truncate(2);
        for (period, merge_version) in [(8, 5), (9, 5), (10, 4)] {
            world.publish(period, merge_version);
        }
        assert_eq!(world.step(&mut world.start()), [[1]]);
    }
}

#[test]
fn a_log_is_signed_only_if_it_extends_all_that_were_under_its_origin() {
    let (world, anew) = (World::new(1..=3), World::new(7..=9));
    let advance = |first, log: Leaves| {
        let origin = Origin::new(&world.network, &PublicKey([1; 32]), Height(first));
        let heads = SignedHeads::in_folder(world.data_dir.path());
        (heads.advance(&origin, &log, PublicKey([2; 32]))).map(|signed| signed == Some(origin))
    };
    assert!(advance(1, world.leaves()).unwrap());
    assert!(!advance(1, World::new(1..=2).leaves()).unwrap());
    assert!(
        advance(1, anew.leaves())
            .unwrap_err()
            .cause
            .contains("two chains")
    );
    assert!(advance(2, anew.leaves()).unwrap());
    assert!(advance(1, world.leaves()).unwrap());
    assert!(advance(1, World::new(1..=4).leaves()).unwrap());
}

#[test]
fn a_member_whose_seat_is_to_be_handed_over_is_still_asked() {
    let url = "http://127.0.0.1:2";
    let net = TestNetwork::with(Timestamp::from_secs(60), Duration::from_secs(60), |file| {
        file.authorities[0].url = url.into();
    });
    let handovers = net
        .lapsing_with_handover(Period(9))
        .body()
        .handovers
        .clone();
    let trust = net.trust().extended(&handovers).unwrap();
    let peers = peers_of(net.identities[1].public(), &trust, Epoch::FOUNDING);
    assert!(peers.contains(&url.parse().unwrap()));
}
