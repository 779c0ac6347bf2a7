//! Clients that have been away for over a week, or that finish an earlier update, at a server that keeps a month.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use lanternway_client::{Client, Via};
use lanternway_codec::{encode_lean, peek, split_steps};
use lanternway_format::testing::{self, TestNetwork, entry};
use lanternway_format::{Body, Document, Form, Period, Role};
use lanternway_net::http::post;
use lanternway_net::seal::{AnswerKind, Ask, Extent, Outline, Question};
use lanternway_net::{Clock, wire};
use lanternway_server::{Archive, Follower, Gate, LONG_HISTORY_DOCUMENTS, Limits, Server};
use tempfile::TempDir;

use crate::following::follow;
use crate::support::*;

/// One server, which is the only fallback and the only listed cache.
struct World {
    test: TestNetwork,
    host: Host,
    documents: Vec<Document>,
}

impl World {
    /// One of 1,000 relays is replaced in each period. `finish` may change who signs from then on.
    fn new(
        periods: impl IntoIterator<Item = u64>,
        now: u32,
        finish: impl Fn(&mut TestNetwork, &mut Body),
    ) -> Self {
        let address = free_address();
        let mut test = network_at(now, |file| {
            file.fallbacks = vec![format!("http://{address}").parse().unwrap()];
        });
        let host = Host::closed(address, &test, &[], Limits::default());
        host.archive.keep_long_history();
        host.gate.open();
        let (mut entries, mut documents) = (relays(1000), Vec::new());
        let cache = &mut entries[0].profile;
        (cache.role, cache.onion_key) = (Role::Cache, server_key().public());
        cache.ipv4 = address.to_string().parse().ok();
        for period in periods {
            entries[1 + period as usize % 999] = entry(1000 + period as u32);
            let mut body = test.body(Period(period), documents.last(), entries.clone());
            finish(&mut test, &mut body);
            // Lists have from six to nine signatures.
            let signed = test.sign_by(body, 0..6 + (period / 24 % 4) as u8);
            let document = test.trust().verify(signed).unwrap();
            host.archive.insert(document.clone()).unwrap();
            documents.push(document);
        }
        Self {
            test,
            host,
            documents,
        }
    }

    fn of(periods: RangeInclusive<u32>) -> Self {
        let now = *periods.end();
        Self::new(periods.map(u64::from), now, |_, _| {})
    }

    fn document(&self, period: u64) -> &Document {
        let mut documents = self.documents.iter();
        documents.find(|it| it.period().0 == period).unwrap()
    }

    /// Has a client that holds the list of this period get the newest. Returns the client, and how that came.
    async fn come_back(&self, held: u64) -> (Client, Via, Form) {
        let client = Client::builder(self.test.network.clone()).in_memory();
        let client = client.holding(self.document(held).clone()).build().unwrap();
        let refresh = client.refresh().await.unwrap();
        let list = refresh.directory.document().unwrap();
        assert_eq!(list.id(), self.documents.last().unwrap().id(), "{held}");
        (client, refresh.via, list.form())
    }

    /// The reply as it is read, and its length.
    async fn reply(&self, what: &Ask) -> (lanternway_net::seal::ReplyReader, usize) {
        let question = Question::new(&server_key().public(), what).unwrap();
        let request = post(wire::SEALED_PATH, question.bytes().to_vec().into());
        let reply = ask(self.host.address, request).await.into_body();
        let mut reader = question.reader();
        reader.push(&reply).unwrap();
        (reader, reply.len())
    }

    /// Whether the answer is the snapshot's outline, its delta, and the length of the reply.
    async fn answer(&self, what: &Ask) -> (bool, Vec<u8>, usize) {
        let (mut reader, length) = self.reply(what).await;
        let is_snapshot = matches!(reader.answer().unwrap().kind, AnswerKind::Outline(_));
        let delta = reader.take_delta().unwrap_or_default();
        (is_snapshot, delta.into(), length)
    }
}

fn after(held: u64, wanted: u64) -> Ask {
    Ask::update(held).padded(wanted, 0, Extent::ALL)
}

#[tokio::test]
#[ignore = "long"]
async fn a_list_is_a_base_for_32_days_and_the_length_shows_only_its_bucket() {
    let world = World::new(1..=801, 800, |_, _| {});
    assert_eq!(world.host.archive.periods().len(), LONG_HISTORY_DOCUMENTS);
    for bucket in [167..=192, 193..=384, 385..=768] {
        let mut lengths = BTreeSet::new();
        for lag in bucket {
            let (is_snapshot, update, length) = world.answer(&after(800 - lag, 800)).await;
            let direct = encode_lean(Some(world.document(800 - lag)), world.document(800));
            assert!(!is_snapshot && update.len() < direct.len() + 2500, "{lag}");
            lengths.insert(length);
        }
        assert_eq!(lengths.len(), 1, "{lengths:?}");
    }
    assert!(world.answer(&after(31, 800)).await.0);
}

#[tokio::test]
#[ignore = "long"]
async fn a_client_comes_back_through_a_handover_and_the_revocation_of_every_key() {
    for form in [Form::List, Form::Map] {
        let world = World::new(1..=340, 340, |test, body| {
            let lapsing = test.lapsing_with_handover(Period(100));
            let serial = body.period.0 as u32 / 10;
            let mut identities = test.identities.clone();
            if body.period.0 >= 100 {
                identities[0] = testing::key("authority", 9);
                body.handovers.clone_from(&lapsing.body().handovers);
            }
            let signer = |identity| testing::signer(identity, serial, serial);
            let signers = Vec::from_iter(identities.iter().map(signer));
            let renewed = TestNetwork {
                signers,
                ..test.clone()
            };
            body.keys = renewed.body(body.period, None, Vec::new()).keys;
            (body.keys.iter_mut()).for_each(|key| key.revoked_below = serial);
            if form == Form::Map {
                testing::prove_keys(body);
            }
            *test = renewed;
        });
        // The second is a milestone itself, and the last has the hand-over in its first step.
        for held in [4, 24, 25, 97] {
            let (client, via, held_form) = world.come_back(held).await;
            assert_eq!((via, held_form), (Via::Delta, form), "{held}");
            assert_eq!(client.trust().handovers().len(), 1);
        }
    }
}

#[tokio::test]
async fn a_first_step_leads_past_a_gap_and_only_to_one_who_reads_it() {
    let world = World::new((20..=30).chain(50..=52).chain(220..=221), 221, |_, _| {});
    for (held, via) in [(20, Some(24)), (24, Some(50)), (51, Some(220))] {
        let (_, update, _) = world.answer(&after(held, 221)).await;
        let first = split_steps(&update).unwrap();
        assert_eq!(first.map(|it| peek(&it[0]).unwrap().period.0), via);
        assert_eq!(world.come_back(held).await.1, Via::Delta);
        let of_release_0_5 = Ask {
            takes_steps: false,
            ..after(held, 221)
        };
        let (_, update, _) = world.answer(&of_release_0_5).await;
        assert_eq!(peek(&update).unwrap().base, Some(Period(held)));
    }
}

#[tokio::test]
async fn a_map_whose_milestone_has_none_is_followed_by_the_snapshot() {
    let world = World::new([22, 24, 221], 221, |_, body| {
        if body.period.0 != 24 {
            testing::prove_keys(body);
        }
    });
    let (_, via, form) = world.come_back(22).await;
    assert_eq!((via, form), (Via::Snapshot, Form::Map));
}

#[tokio::test]
async fn a_cache_that_starts_sends_snapshots_until_it_has_built_its_first_steps_unasked() {
    let mut world = World::new([22, 24, 221], 221, |_, _| {});
    let (folder, network) = (world.host.folder.path(), &world.test.network);
    let (archive, worker) = Archive::open_stepped(folder, network, Clock::system()).unwrap();
    archive.keep_long_history();
    let server = Server::bind(free_address(), archive.clone(), Limits::default()).unwrap();
    let server = server.with_key(server_key());
    world.host.address = server.local_addr();
    server.gate().open();
    tokio::spawn(server.serve(|_| async { http::Response::default() }));
    let work = async {
        loop {
            worker.catch_up();
            tokio::task::yield_now().await;
        }
    };
    let snapshot = wire::update_path(0);
    tokio::select! {
        _ = fetch(world.host.address, &snapshot) => {}
        () = work => {}
    }
    archive.build_ahead();
    assert!(world.answer(&after(22, 221)).await.0);
    worker.catch_up();
    assert!(!world.answer(&after(22, 221)).await.0);
}

/// A month of single deltas would fill a cache's memory, so no request may have one built.
#[tokio::test]
#[ignore = "long"]
async fn no_single_delta_starts_from_a_list_over_a_week_old() {
    let world = World::of(1..=200);
    for held in [1, 32] {
        let of_release_0_5 = Ask {
            takes_steps: false,
            ..after(held, 200)
        };
        for what in [of_release_0_5, after(held, held + 1), Ask::update(held)] {
            assert!(world.answer(&what).await.0, "{what:?}");
        }
        let annex = format!("{}200/{held}", wire::ANNEX_UPDATE_PREFIX);
        for path in [wire::update_path(held), format!("/v1/next/{held}"), annex] {
            let body = fetch(world.host.address, &path).await.into_body();
            assert_eq!(peek(&body).unwrap().base, None, "{path}");
        }
    }
}

#[tokio::test]
#[ignore = "long"]
async fn a_new_cache_fetches_the_month_from_another() {
    let (world, folder) = (World::of(1..=200), TempDir::new().unwrap());
    let archive = Archive::open(folder.path(), &world.test.network, Clock::system()).unwrap();
    archive.keep_long_history();
    let follower = Follower::new(world.test.network, archive.clone(), Gate::default(), None);
    let following = tokio::spawn(async move { match follower.run().await {} });
    for count in (20..=200).step_by(20) {
        eventually("it has more", async || archive.periods().len() >= count).await;
    }
    following.abort();
}

fn to_goal(held: u64, goal: u64) -> Ask {
    Ask {
        goal: Some(goal),
        ..after(held, if held == 0 { 0 } else { goal })
    }
}

/// The bytes must be those that were sent when the goal was in use, or what a client has kept is of no use.
#[tokio::test]
#[ignore = "long"]
async fn an_update_to_an_earlier_list_is_what_it_was_for_a_week() {
    let now = World::of(1..=360);
    for held in [100, 197, 199] {
        let (_, delta, _) = now.answer(&to_goal(held, 200)).await;
        assert!(delta == encode_lean(Some(now.document(held)), now.document(200)));
    }
    let [_, last] = split_steps(&now.answer(&to_goal(20, 200)).await.1)
        .unwrap()
        .unwrap();
    assert!(last == encode_lean(Some(now.document(24)), now.document(200)));
    let mut lengths = BTreeSet::new();
    for held in 152..=175 {
        lengths.insert(now.answer(&to_goal(held, 200)).await.2);
    }
    assert_eq!(lengths.len(), 1);
    for (goal, period) in [(200, 200), (193, 193), (192, 360), (361, 360)] {
        let outline = fetch(now.host.address, &wire::outline_path(Some(goal))).await;
        assert_eq!(Outline::from_bytes(outline.body()).unwrap().period, period);
    }
    let snapshot = fetch(now.host.address, &wire::snapshot_path(200)).await;
    assert!(*snapshot.body() == encode_lean(None, now.document(200)));
}

#[tokio::test]
async fn every_kind_of_delta_names_its_base_and_only_to_one_who_asks() {
    let periods = (20..=30).chain(196..=200).chain(215..=221);
    let world = World::new(periods, 221, |_, body| testing::prove_keys(body));
    let asks = [
        after(218, 221),
        after(20, 221),
        to_goal(197, 200),
        to_goal(20, 200),
    ];
    for (ask, form) in asks
        .iter()
        .flat_map(|it| [(it, Form::List), (it, Form::Map)])
    {
        for wants_base in [false, true] {
            let ask = Ask {
                form,
                wants_base,
                ..ask.clone()
            };
            let (reader, _) = world.reply(&ask).await;
            let AnswerKind::Blocks(blocks) = &reader.answer().unwrap().kind else {
                panic!("no delta for {ask:?}");
            };
            let base = wants_base.then(|| world.document(ask.held).digest());
            assert_eq!(blocks.base, base, "{ask:?}");
        }
    }
}

#[tokio::test]
async fn a_goal_that_cannot_be_built_is_passed_over() {
    let world = World::new([10, 20, 40], 40, |_, body| {
        if body.period.0 != 20 {
            testing::prove_keys(body);
        }
    });
    let for_map = Ask {
        form: Form::Map,
        ..to_goal(10, 20)
    };
    assert_eq!(peek(&world.answer(&for_map).await.1).unwrap().period.0, 40);
}

#[tokio::test]
async fn no_step_and_no_earlier_snapshot_outlasts_the_twin_that_it_was_built_from() {
    let truth = World::new([20, 24, 100, 198, 199, 200], 200, |_, _| {});
    let (test, mut documents) = (truth.test.clone(), vec![truth.document(20).clone()]);
    for period in [24, 100, 198, 199] {
        documents.push(test.sign(test.body(Period(period), documents.last(), relays(999))));
    }
    let host = Host::open(&test, &documents, Limits::default());
    host.archive.keep_long_history();
    let cache = World {
        test,
        host,
        documents,
    };
    let answers_as = async |world: &World| {
        let update = cache.answer(&after(20, 200)).await.1;
        let [first, _] = split_steps(&update).unwrap().unwrap();
        let snapshot = fetch(cache.host.address, &wire::snapshot_path(100)).await;
        assert!(first == encode_lean(Some(world.document(20)), world.document(24)));
        assert!(*snapshot.body() == encode_lean(None, world.document(100)));
    };
    answers_as(&cache).await;
    let following = follow(&cache.test, &cache.host);
    eventually("it is on the true chain", async || {
        let held = cache.host.archive.load(Period(24)).ok().flatten();
        held.is_some_and(|it| it.id() == truth.document(24).id())
    })
    .await;
    following.abort();
    answers_as(&truth).await;
}
