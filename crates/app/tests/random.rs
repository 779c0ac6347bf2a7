//! Every other language gets its responsible relays from here.

use std::time::Duration;

use lanternway_app::{App, Failure, Options};
use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{Flags, Period, Random, Timestamp};

#[test]
fn a_value_that_was_not_drawn_names_relays_only_if_the_options_accept_it() {
    let test = TestNetwork::new(Timestamp::from_secs(60), Duration::from_secs(60));
    let mut body = test.body(Period(1), None, vec![testing::entry(1)]);
    body.entries[0].flags |= Flags::STABLE;
    body.random = Some(Random::default());
    let (list, now) = (test.sign(body), || Timestamp::from_secs(60));
    let [by_default, accepted] = [Options::default().accepts_undrawn_random, true].map(|accepts| {
        let options = Options {
            network: test.network.file().to_toml(),
            accepts_undrawn_random: accepts,
            ..Options::default()
        };
        let app = App::open_with(options, |it| it.holding(list.clone()).clock(now));
        app.unwrap().responsible_for(b"key", 4)
    });
    assert!(matches!(by_default, Err(Failure::NoRelay(why)) if why.contains("didn't draw")));
    assert_eq!(accepted.unwrap().len(), 1);
}
