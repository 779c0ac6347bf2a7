//! What liars and absences add to a delta, with the simulated relays and scanners, the real merge
//! and the real codec. `--nocapture` prints the figures.

use std::{collections::HashMap, thread, time::Duration};

use lanternway_format::{
    Body, Digest, Period, PublicKey, Seat, Timestamp, UnverifiedDocument, testing::TestNetwork,
};
use lanternway_merge::{Ballot, Opinion, QuietVotes, Vote, merge, round_weight};
use lanternway_testnet::swarm::{Addressing, Churn, Population, Scanner};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};

const RELAYS: usize = 8000;
const WARM_UP: u64 = 40;
const PERIODS: u64 = 30;
const LIARS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    Calm,
    /// Each authority misses 15% of the rounds.
    Absences,
    /// Two vote three times the listed weight, then a third of it.
    Liars,
    LiarsAndAbsences,
    /// The liars lead every round, and merge their own votes with those of four others.
    LeadingLiars,
}

#[derive(Clone, Copy)]
struct Figures {
    delta_bytes: f64,
    /// The mean distance of listed weights from true ones, as a share.
    error: f64,
}

struct Authority {
    scanner: Scanner,
    /// Each relay's true weight when it was last measured, and the result.
    measured: HashMap<PublicKey, (u32, u32)>,
    quiet: QuietVotes,
}

impl Trouble {
    fn has_liars(self) -> bool {
        !matches!(self, Self::Calm | Self::Absences)
    }

    /// The seats that vote, and those of them whose votes are merged.
    fn seats(self, rng: &mut StdRng) -> (Vec<usize>, Vec<usize>) {
        let mut all: Vec<usize> = (0..9).collect();
        match self {
            Self::Calm | Self::Liars => (all.clone(), all),
            Self::LeadingLiars => {
                all[LIARS..].shuffle(rng);
                (all.clone(), all[..6].to_vec())
            }
            Self::Absences | Self::LiarsAndAbsences => loop {
                let mut present = all.clone();
                present.retain(|seat| self.has_liars() && *seat < LIARS || rng.random_bool(0.85));
                if present.len() >= 6 {
                    return (present.clone(), present);
                }
            },
        }
    }
}

/// `notice` is the chance in each period that a scanner notices a changed weight.
fn run(trouble: Trouble, notice: f64, quiet: bool) -> Figures {
    let test = TestNetwork::new(Timestamp::from_secs(1_800_000_000), Duration::from_secs(60));
    let mut rng = StdRng::seed_from_u64(1);
    let mut population = Population::new(RELAYS, [1; 32], Addressing::unserved());
    let authority = |seat| Authority {
        scanner: Scanner {
            authority: format!("authority{seat}"),
            noise: Scanner::NOISE,
        },
        measured: HashMap::new(),
        quiet: QuietVotes::default(),
    };
    let mut authorities: Vec<_> = (0..9).map(authority).collect();
    let mut listed: HashMap<PublicKey, u32> = HashMap::new();
    let mut last: Option<Body> = None;
    let (mut delta_bytes, mut error) = (0.0, 0.0);
    for height in 1..=WARM_UP + PERIODS {
        population.step(&Churn::default());
        let mut relays: Vec<_> = population.listed().collect();
        relays.sort_by_key(|relay| relay.profile.identity);
        let mut body = test.body(Period(height), None, population.entries());
        body.height = population.height();
        for entry in &mut body.entries {
            entry.weight = listed.get(&entry.profile.identity).copied().unwrap_or(0);
        }
        let (voting, merged) = trouble.seats(&mut rng);
        let mut votes = HashMap::new();
        for (seat, authority) in authorities.iter_mut().enumerate() {
            let mut opinions = Vec::new();
            for (relay, entry) in relays.iter().zip(&body.entries) {
                let identity = relay.profile.identity;
                let measure = || (relay.weight, authority.scanner.measure(relay));
                let known = authority.measured.entry(identity).or_insert_with(measure);
                if known.0 != relay.weight && rng.random_bool(notice) {
                    *known = measure();
                }
                let weight = match (trouble.has_liars() && seat < LIARS, height % 2) {
                    (true, 0) => entry.weight * 3,
                    (true, _) => entry.weight / 3,
                    _ if quiet && voting.contains(&seat) => {
                        (authority.quiet).vote(identity, Period(height), entry.weight, known.1)
                    }
                    _ => known.1,
                };
                opinions.push(Opinion {
                    weight: Some(round_weight(weight)),
                    ..Opinion::default()
                });
            }
            votes.insert(seat, vote(&test, opinions));
        }
        let ballot = |seat: &usize| Ballot {
            seat: Seat(*seat as u8),
            digest: Digest::of_value(&(seat, height)),
            vote: &votes[seat],
        };
        let ballots: Vec<_> = merged.iter().map(ballot).collect();
        let parent = UnverifiedDocument::new(body.clone(), Vec::new());
        for entry in merge(&test.network, Period(height), Some(&parent), &ballots, []).entries {
            listed.insert(entry.profile.identity, entry.weight);
        }
        for entry in &mut body.entries {
            entry.weight = listed[&entry.profile.identity];
        }
        if height > WARM_UP {
            let signed = test.sign_by(body.clone(), 0..9);
            let base = last.clone().map(|last| test.sign_by(last, []));
            delta_bytes += lanternway_codec::encode_lean(base.as_deref(), &signed).len() as f64;
            let distances = relays.iter().zip(&body.entries).map(|(relay, entry)| {
                (f64::from(entry.weight.max(1)) / f64::from(relay.weight))
                    .ln()
                    .abs()
            });
            error += distances.sum::<f64>() / relays.len() as f64;
        }
        last = Some(body);
    }
    Figures {
        delta_bytes: delta_bytes / PERIODS as f64,
        error: error / PERIODS as f64,
    }
}

fn vote(test: &TestNetwork, listed: Vec<Opinion>) -> Vote {
    Vote {
        listed,
        ..Vote::new(test.signers[0].certificate)
    }
}

/// Runs each kind of trouble, and prints its figures beside the calm ones, which come first.
fn table(notice: f64, quiet: bool) -> [Figures; 5] {
    use Trouble::{Absences, Calm, LeadingLiars, Liars, LiarsAndAbsences};
    let troubles = [Calm, Absences, Liars, LiarsAndAbsences, LeadingLiars];
    let runs = troubles.map(|trouble| thread::spawn(move || run(trouble, notice, quiet)));
    let figures = runs.map(|run| run.join().unwrap());
    for (trouble, Figures { delta_bytes, error }) in troubles.iter().zip(figures) {
        println!(
            "notice {notice:4} quiet {quiet:5} {:17} {delta_bytes:6.0} B  {:.2} times calm  error {:.1}%",
            format!("{trouble:?}"),
            delta_bytes / figures[0].delta_bytes,
            error * 100.0
        );
    }
    figures
}

#[test]
#[ignore = "long"]
fn liars_and_absences_add_at_most_a_fifth_to_a_delta_and_calm_weights_lose_nothing() {
    let (plain, quiet) = (table(1.0, false), table(1.0, true));
    assert!(plain[2].delta_bytes > 3.0 * plain[0].delta_bytes);
    for figures in quiet {
        assert!(figures.delta_bytes <= 1.2 * quiet[0].delta_bytes);
    }
    assert!(quiet[0].error <= plain[0].error + 0.001);
}

#[test]
#[ignore = "long"]
fn scanners_that_lag_leave_liars_little_more() {
    let (plain, quiet) = (table(0.25, false), table(0.25, true));
    for figures in quiet {
        assert!(figures.delta_bytes <= 1.3 * quiet[0].delta_bytes);
    }
    assert!(quiet[0].error <= plain[0].error + 0.005);
}
