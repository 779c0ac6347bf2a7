//! One source can't make a client read or expand far more than the list that it holds.

use lanternway_client::download::Offence;
use lanternway_format::testing::entry;
use lanternway_format::{Document, Period};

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
