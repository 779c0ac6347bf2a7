//! Seeded fuzzing of a whole server and of a whole download, in virtual time.
//!
//! Both outlast a panic, so this program counts panics itself. `SEEDS=1000..5000` runs other seeds than the usual ones.

mod dice;
mod hostile;
mod stranger;
mod world;

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Once;

use lanternway_download::{Offence, Outcome};

use crate::dice::Dice;
use crate::hostile::{Conduct, Hostile};
use crate::world::{Chain, NOW, World};

/// Runs a case for each seed on this thread, and fails at the first one in which anything panics.
fn for_seeds(usual: Range<u64>, case: impl AsyncFn(Dice)) {
    thread_local!(static PANICS: RefCell<Vec<String>> = RefCell::default());
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let print = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            PANICS.with_borrow_mut(|panics| panics.push(panic.to_string()));
            print(panic);
        }));
    });
    let seeds = std::env::var("SEEDS").map_or(usual, |text| {
        let (first, end) = text.split_once("..").expect("a range such as 0..100");
        first.parse().unwrap()..end.parse().unwrap()
    });
    for seed in seeds {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_time().start_paused(true).build().unwrap();
        let run = std::panic::AssertUnwindSafe(|| runtime.block_on(case(Dice::new(seed))));
        let _counted = std::panic::catch_unwind(run);
        drop(runtime);
        assert_eq!(PANICS.take(), [""; 0], "seed {seed}");
    }
}

fn no_stranger_makes_it_panic(chain: &Chain) {
    for_seeds(0..8, async |dice| {
        let world = World::new(chain, &dice);
        for round in 0..150 {
            if round == 100 {
                world.publish_next();
            }
            stranger::visit(&world, &dice).await;
        }
        // The strangers' replies have had their turns by then.
        tokio::time::sleep(std::time::Duration::from_secs(120)).await;
        let honest = Hostile::new(&world, &dice, Conduct::Honest);
        let report = world.download(&honest, &dice, 0).await;
        assert_eq!(report.outcome, Outcome::Current, "{report:?}");
    });
}

#[test]
fn no_stranger_makes_a_server_panic() {
    no_stranger_makes_it_panic(&Chain::new(false));
}

#[test]
fn no_stranger_makes_a_server_of_maps_panic() {
    no_stranger_makes_it_panic(&Chain::new(true));
}

fn no_server_makes_a_download_panic(chain: &Chain) {
    for_seeds(0..8, async |dice| {
        let world = World::new(chain, &dice);
        for _ in 0..12 {
            let share = dice.pick(&[0.02, 0.1, 0.3, 0.8]);
            let hostile = Hostile::new(&world, &dice, Conduct::Spoils(share));
            let held = dice.pick(&[0, 0, 1, 1, NOW - 1, NOW]);
            world.download(&hostile, &dice, held).await;
        }
    });
}

#[test]
fn no_server_makes_a_download_of_a_list_panic() {
    no_server_makes_a_download_panic(&Chain::new(false));
}

#[test]
fn no_server_makes_a_download_of_a_map_panic() {
    no_server_makes_a_download_panic(&Chain::new(true));
}

#[test]
fn a_server_that_has_lost_a_deltas_base_is_not_called_wrong_whatever_carries_its_answer() {
    let (chain, forgotten) = (Chain::new(false), std::cell::Cell::new(0));
    for_seeds(0..30, async |dice| {
        let world = World::new(&chain, &dice);
        let restarted = Hostile::new(&world, &dice, Conduct::ForgetsBase);
        let report = world.download(&restarted, &dice, 1).await;
        let is_wrong = |it: &Offence| matches!(it, Offence::WrongRange | Offence::Wrong(_));
        let has_wrong = report.faults.iter().any(|it| is_wrong(&it.offence));
        assert!(!has_wrong, "{report:?}");
        forgotten.set(forgotten.get() + restarted.forgotten_by_datagram());
    });
    assert!(forgotten.get() > 0, "no range was asked for by datagram");
}

#[tokio::test(start_paused = true)]
async fn a_bug_that_one_reply_sets_off_costs_only_its_source() {
    let (chain, dice) = (Chain::new(false), Dice::new(0));
    let world = World::new(&chain, &dice);
    for conduct in [Conduct::MeetsBugInLink, Conduct::MeetsBugInReceiver] {
        let servers = Hostile::new(&world, &dice, conduct);
        let report = world.download(&servers, &dice, NOW - 1).await;
        assert_eq!(report.outcome, Outcome::Current, "{report:?}");
        let is_named = |it: &lanternway_download::Fault| it.to_string().contains("(a bug)");
        // After a failure by datagram, the same source is asked on a stream.
        let has_met_bug = servers.has_met_bug_in_link() || report.faults.iter().any(is_named);
        assert!(has_met_bug, "{report:?}");
    }
}
