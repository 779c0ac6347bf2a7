//! Fetching the annex.

use std::sync::Arc;

use bytes::Bytes;
use lanternway_format::Period;
use lanternway_format::testing::entry;
use tokio::time::Instant;

use crate::mock::{Cache, Conduct, Links, address};
use crate::world::World;

/// `docs/client.md` gives 100 kbit/s as enough for a first download.
#[tokio::test(start_paused = true)]
async fn a_link_that_carries_the_list_carries_its_annex() {
    for bytes_per_s in [50_000, 12_500] {
        let world = World::new((0..3).map(address));
        let mut relays = Vec::from_iter((0..8000).map(entry));
        for relay in &mut relays {
            relay.profile.contact = Some(relay.id().to_string()[..16].parse().unwrap());
        }
        let list = world.test.sign(world.test.body(Period(100), None, relays));
        let annex = Bytes::from(lanternway_codec::encode_annex(None, &list));
        assert!(annex.len() < 330_000, "{}", annex.len());
        let links = Links {
            downlink: Some((bytes_per_s, Arc::new(Instant::now().into()))),
            ..Links::default()
        };
        for number in 0..3 {
            let (cache, annex) = (
                Cache::new(&world.only(&list), Conduct::Honest),
                annex.clone(),
            );
            let annex = Some(annex);
            links.put(number, Cache { annex, ..cache });
        }
        let client = world.client().transport(links).build().unwrap();
        let directory = client.refresh().await.unwrap().directory;
        let whole = client.with_annex(&directory, None).await;
        assert_eq!(whole.map(drop).map_err(|it| it.to_string()), Ok(()));
    }
}
