//! Apps that run for seconds at a time, behind sources that are slow.

use std::time::Duration;

use tokio::time::timeout;

use super::{A, B, Scene, mirror};
use crate::mock::Conduct::{Honest, Trickling};
use crate::mock::{Cache, Conduct};

const WAKING: Duration = Duration::from_secs(10);

impl Scene {
    fn serve(&self, conduct: Conduct) {
        let content = self.world.only(&self.list(100));
        (0..6).for_each(|it| drop(self.net.links.put(it, Cache::new(&content, conduct))));
    }

    /// How many processes it takes to get a list, if each is killed after a waking.
    async fn wakings(&self, named: &[&str]) -> Option<usize> {
        let folder = tempfile::tempdir().unwrap();
        for count in 1..=12 {
            let client = self.client().state_dir(folder.path()).blocking_on_saves();
            let client = client.mirrors(named.iter().flat_map(|it| mirror(it)));
            let client = client.build().unwrap();
            if let Ok(Ok(_)) = timeout(WAKING, client.refresh()).await {
                return Some(count);
            }
        }
        None
    }

    /// Both mirrors have the list, and send a kilobyte in this time.
    fn throttle(&self, time_per_kb: Duration) {
        for site in [&self.net.a, &self.net.b] {
            site.publish(&self.history, 90, 100);
            site.state().time_per_kb = time_per_kb;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn each_slow_mirror_of_the_apps_costs_one_waking() {
    for named in [&[A][..], &[A, B]] {
        let scene = Scene::new(&[]);
        scene.throttle(Duration::from_millis(1900));
        scene.serve(Honest);
        let wakings = scene.wakings(named).await;
        assert!(
            wakings.is_some_and(|it| it <= named.len() + 1),
            "{wakings:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn slow_servers_cost_one_waking() {
    let scene = Scene::new(&[A]);
    scene.publish(100);
    scene.serve(Trickling);
    assert_eq!(scene.wakings(&[]).await, Some(2));
}

#[tokio::test(start_paused = true)]
async fn a_slow_line_keeps_to_the_mirror_whose_parts_it_has() {
    for _ in 0..8 {
        let mut scene = Scene::new(&[A, B]);
        scene.net.refuses = true;
        scene.throttle(Duration::from_millis(600));
        let wakings = scene.wakings(&[]).await;
        assert!(wakings.is_some_and(|it| it > 2), "{wakings:?}");
        let asked = [&scene.net.a, &scene.net.b].map(|it| it.state().connections > 0);
        assert_ne!(asked[0], asked[1]);
    }
}
