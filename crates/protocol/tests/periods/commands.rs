//! Adds to a script what tests the order of uploads: shared keys, farewells, long waits, voidings and merge versions.

use crate::{draw::Dice, script::*};

/// A listed and an unlisted key that are timed, and the same that count.
const RELAYS: [u64; 6] = [0, 0, 6, 6, 2, 8];

/// After so many periods a farewell's entry has been dropped.
const PERIODS_TO_DROP: u64 = 26;

pub fn add_to(script: &mut Script, dice: &mut Dice, has_snapshots: bool) {
    let heal = script.moves.pop().expect("a script ends with the heal");
    let relays = [dice.pick(&RELAYS), dice.pick(&RELAYS)];
    let (voidings, versions) = (dice.pick(&[0, 0, 30]), dice.pick(&[0, 0, 0, 30]));
    let (mut is_astray, mut voided, mut skips) = (false, 0, 0);
    if versions > 0 {
        let (round, when, verb, hosts) = (0, When::At(0), Verb::Version, Hosts(0));
        script.moves.insert(
            0,
            Move {
                round,
                when,
                verb,
                hosts,
                number: 6,
            },
        );
    }
    for round in 1..heal.round {
        let mut add = |ms, verb, hosts, number| {
            let when = When::At(ms);
            script.moves.push(Move {
                round,
                when,
                verb,
                hosts,
                number,
            });
        };
        let (relay, mut ms) = (dice.pick(&relays), dice.below(36_000) as i64 - 20_000);
        for _ in 0..dice.below(4) {
            let verb = dice.pick(&[Verb::Upload, Verb::Elsewhere, Verb::Elsewhere, Verb::Leave]);
            add(
                ms,
                verb,
                dice.some(1, (FOUNDERS | FACES).without(THIEVES)),
                relay,
            );
            ms += dice.pick(&[200, 700, 3000, 3000]);
        }
        for _ in 0..dice.below(3) {
            let (ms, kept) = (dice.below(58_000) as i64 - 20_000, 100 * dice.below(4));
            add(
                ms,
                Verb::Repost,
                dice.some(1, FOUNDERS),
                kept + dice.pick(&relays),
            );
        }
        if has_snapshots && dice.percent(30) {
            add(
                ms,
                Verb::Snapshot,
                dice.some(1, FOUNDERS),
                1 + dice.below(2),
            );
        }
        if dice.percent(versions) {
            add(30_000, Verb::Order, FOUNDERS, 6 + dice.below(2));
        }
        if dice.percent(if is_astray { 40 } else { voidings }) {
            voided += u64::from(is_astray);
            is_astray = !is_astray;
            let verb = if is_astray { Verb::Astray } else { Verb::Void };
            add(
                35_000,
                verb,
                Hosts(0),
                dice.pick(&[0, 500 * (voided + 1)]) * u64::from(is_astray),
            );
        }
        if skips < 2 && dice.percent(15) {
            skips += 1;
            // Most long waits begin with farewells, and have lists that can drop those.
            if dice.percent(70) {
                add(20_000, Verb::Cut, dice.some(2, FOUNDERS), 0);
                add(20_000, Verb::First, HONEST, 0);
                (relays.iter())
                    .for_each(|it| add(33_000, Verb::Leave, dice.some(1, FOUNDERS), *it));
            }
            add(
                39_000,
                Verb::Skip,
                Hosts(0),
                dice.pick(&[14, PERIODS_TO_DROP, PERIODS_TO_DROP]),
            );
        }
    }
    script.moves.sort_by_key(|it| it.round);
    script.moves.push(heal);
}
