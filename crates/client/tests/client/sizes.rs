//! One source can't make a client read or expand far more than the list that it holds.

use std::time::Duration;

use bytes::Bytes;
use lanternway_client::AnnexError;
use lanternway_codec::DecodeError;
use lanternway_download::machine::{Action, Answer, Download, Event};
use lanternway_download::{Guards, Job, Offence, Policy};
use lanternway_format::testing::entry;
use lanternway_format::{Document, Form, Period, limits::MAX_PART_BYTES};
use lanternway_net::seal::Outline;

use crate::mock::{Cache, Conduct::Honest, Links, address};
use crate::sim::{self, HUGE_BASE, Net};
use crate::world::World;

/// A properly signed list of 12 MB, whose snapshot has under 250 kB.
fn swollen(world: &World) -> Document {
    let mut entries: Vec<_> = (0..4000).map(entry).collect();
    for entry in &mut entries {
        entry.extension = format!(" {}", "x".repeat(2800)).parse().unwrap();
    }
    world.test.sign(world.test.body(Period(100), None, entries))
}

#[tokio::test(start_paused = true)]
async fn an_update_expands_far_past_the_list_held_only_if_a_witness_agrees_with_the_guard() {
    for witness_agrees in [false, true] {
        let (world, links) = (World::new([address(1)]), Links::default());
        let swollen = world.only(&swollen(&world));
        let witnessed = match witness_agrees {
            true => swollen.clone(),
            false => world.up_to(99),
        };
        links.put(0, Cache::new(&swollen, Honest));
        links.put(1, Cache::new(&witnessed, Honest));
        let client = world.client().transport(links);
        let client = client.first_choice(address(0).into());
        let client = client.holding(world.document(99)).build().unwrap();
        let refresh = client.refresh().await.unwrap();
        assert_eq!(refresh.directory.period() == Period(100), witness_agrees);
        let first_fault = &refresh.report.faults[0].offence;
        assert!(matches!(first_fault, Offence::Outsized), "{first_fault}");
    }
}

/// Fetches the annex of `list` from fallbacks, each of which answers with these bytes.
async fn annex_from(
    list: impl Fn(&World) -> Document,
    answers: &[Option<Vec<u8>>],
) -> Result<Document, AnnexError> {
    let count = answers.len() as u16;
    let (world, links) = (World::new((0..count).map(address)), Links::default());
    let list = list(&world);
    for (number, answer) in (0..).zip(answers) {
        let true_annex = || lanternway_codec::encode_annex(None, &list);
        let annex = Some(answer.clone().unwrap_or_else(true_annex).into());
        links.put(
            number,
            Cache {
                annex,
                ..Cache::new(&world.only(&list), Honest)
            },
        );
    }
    let client = world
        .client()
        .transport(links)
        .holding(list)
        .build()
        .unwrap();
    client.with_annex(&client.directory().unwrap(), None).await
}

#[tokio::test(start_paused = true)]
async fn an_annex_expands_far_past_the_list_held_only_if_two_witnesses_agree_or_one_alone_answers()
{
    // The annex has 11 MB of text, and is short on the wire.
    let list = |world: &World| {
        let mut entries: Vec<_> = (0..4000).map(entry).collect();
        for entry in &mut entries {
            entry.annex_extension = format!(" {}", "x".repeat(2800)).parse().unwrap();
        }
        world.test.sign(world.test.body(Period(100), None, entries))
    };
    let error = annex_from(list, &[None, Some(vec![0xff])])
        .await
        .unwrap_err();
    let is_too_large = |it: &String| it.ends_with(&DecodeError::DocumentTooLarge.to_string());
    assert!(error.faults.iter().any(is_too_large), "{error}");
    annex_from(list, &[None]).await.unwrap();
    annex_from(list, &[None, None]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn one_servers_annex_is_not_read_far_past_the_list_held() {
    for (length, is_too_long) in [(1_500_000, false), (1_700_000, true)] {
        let answers = [Some(vec![0xff; length])];
        let error = annex_from(|world| world.document(100), &answers)
            .await
            .unwrap_err();
        assert_eq!(
            error.faults[0].contains("longer than the limit"),
            is_too_long,
            "{error}"
        );
    }
}

#[test]
fn a_huge_delta_is_not_read_on_the_word_of_guards_alone() {
    use sim::Conduct::{Honest, Silent};
    let mut net = Net::of(&[Honest, Honest, Honest, Honest, Silent]);
    net.held_bytes = 1_200_000;
    let run = net.download(Some(HUGE_BASE), 0);
    net.conducts[4] = Honest;
    assert_eq!(
        net.download(Some(HUGE_BASE), 0).report.wire_bytes,
        3_000_000
    );
    assert_eq!(run.report.wire_bytes, 0);
}

/// The price of that rule: anyone can list caches.
#[test]
#[should_panic(expected = "it needs a witness")]
fn a_list_that_has_grown_over_fourfold_comes_from_guards_alone() {
    use sim::Conduct::{Honest, Silent};
    let mut net = Net::of(&[Honest, Honest, Honest, Honest, Silent]);
    net.held_bytes = 1_200_000;
    let report = net.download(Some(HUGE_BASE), 0).report;
    assert!(report.source.is_some(), "it needs a witness");
}

#[test]
fn a_huge_outline_from_one_fallback_is_not_fetched_while_another_has_a_usual_one() {
    use sim::Conduct::{DrippingAs, Honest};
    for seed in 0..8 {
        let mut net = Net::without_guards(&[DrippingAs(100), Honest]);
        (net.listed, net.fallbacks) = (Vec::new(), vec![0, 1]);
        net.held_bytes = 0;
        let wire_bytes = net.cold(seed).report.wire_bytes;
        assert_eq!(wire_bytes, sim::SNAPSHOT_BYTES as u64, "seed {seed}");
    }
}

/// One download from fallbacks that answer at once. `describe` gives the first one's outline each
/// time that it is asked. It sends the first blocks of each, and then says that it has a newer one.
/// The others have no list. Returns where each range that was asked for starts.
fn ranges_asked_for(
    fallbacks: usize,
    is_only: bool,
    describe: impl Fn(usize) -> Outline,
) -> Vec<u64> {
    let mut net = Net::without_guards(&vec![sim::Conduct::Honest; fallbacks]);
    (net.fallbacks, net.keyed) = ((0..fallbacks).collect(), false);
    let (caches, first) = (net.caches(false), address(0).into());
    let caches = if is_only { caches.only(&first) } else { caches };
    let job = Job {
        policy: &Policy::TUNNELLED,
        ..Job::new(&caches, None, Period(sim::WANTED))
    };
    let mut guards = Guards::default();
    let mut download = Download::new(job, &mut guards);
    let (mut now, mut servers) = (Duration::ZERO, std::collections::HashMap::new());
    let (mut told, mut starts) = (0, Vec::new());
    while let Some(timeout) = download.poll_timeout() {
        let (id, range) = match download.poll_action() {
            Some(Action::Ask { id, .. }) => (id, None),
            Some(Action::Pull {
                id, server, range, ..
            }) => {
                servers.insert(id, server.endpoint);
                (id, Some(range))
            }
            Some(Action::Connect { id, server }) => {
                servers.insert(id, server.endpoint);
                continue;
            }
            Some(_) => continue,
            None => {
                now = timeout;
                download.handle_timeout(now);
                continue;
            }
        };
        let mut tell = |event| download.handle_event(now, id, event, &mut sim::Comparer(&[0]));
        match range {
            _ if is_authority(&servers[&id]) => tell(Event::Failed(Offence::Status(500))),
            _ if servers[&id] != first => tell(Event::Answer(Answer::Unchanged(None))),
            Some(range) => {
                starts.push(range.start);
                if range.start == 0 {
                    let (offset, wire_bytes) = (0, 200_000);
                    let bytes = Bytes::from(vec![0; wire_bytes]);
                    tell(Event::Chunk {
                        offset,
                        bytes,
                        wire_bytes,
                    });
                }
                tell(Event::Answer(Answer::Unchanged(Some(Period(
                    sim::WANTED + 1,
                )))));
            }
            None => {
                tell(Event::Answer(Answer::Outline(describe(told))));
                told += 1;
            }
        }
    }
    starts
}

fn is_authority(server: &lanternway_net::Endpoint) -> bool {
    server.port >= address(5000).port()
}

fn zeros(length: usize) -> Outline {
    Outline::of_parts(sim::WANTED, &vec![0; length], 0, &[])
}

#[test]
fn the_blocks_of_a_story_are_dropped_when_its_source_tells_another() {
    let first_blocks = |lengths: [usize; 2]| {
        let starts = ranges_asked_for(1, false, |told| zeros(lengths[told % 2]));
        starts.iter().filter(|start| **start == 0).count()
    };
    assert_eq!(first_blocks([500_000, 500_000]), 1);
    // Were both kept, neither would be read from its start again.
    assert!(first_blocks([500_000, 600_000]) > 2);
}

#[test]
fn a_lone_server_is_believed_up_to_what_any_reader_takes_and_only_if_no_other_answers() {
    for (fallbacks, is_only, length, is_read) in [
        (1, false, MAX_PART_BYTES, true),
        (1, false, MAX_PART_BYTES + 1, false),
        (2, false, 8 << 20, false),
        (1, true, MAX_PART_BYTES, true),
        (1, true, MAX_PART_BYTES + 1, false),
    ] {
        let outline = zeros(length);
        let of_map = Outline {
            form: Form::Map,
            ..outline.clone()
        };
        let starts = ranges_asked_for(fallbacks, is_only, |_| of_map.clone());
        assert_eq!(!starts.is_empty(), is_read);
        let starts = ranges_asked_for(fallbacks, is_only, |_| outline.clone());
        assert_eq!(
            !starts.is_empty(),
            is_read,
            "{fallbacks}, {is_only}, {length}"
        );
    }
}
