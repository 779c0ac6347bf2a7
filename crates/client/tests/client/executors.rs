//! The client in a program that has no Tokio runtime.

use lanternway_client::{Period, Reach};
use smol::future::FutureExt;

use crate::mock::{Cache, Conduct::Honest};
use crate::world::World;

/// A cache on a runtime of its own, which no client's thread enters.
fn serve(world: &World) -> (tokio::runtime::Runtime, std::net::SocketAddr) {
    let list = world.document(100);
    let annex = Some(lanternway_codec::encode_annex(None, &list).into());
    let cache = Cache::new(&world.only(&list), Honest);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let address = runtime.block_on(Cache { annex, ..cache }.listen("127.0.0.1:0"));
    (runtime, address)
}

#[test]
fn every_call_works_under_a_bare_block_on() {
    let (world, state) = (World::new([]), tempfile::tempdir().unwrap());
    let (_runtime, cache) = serve(&world);
    let builder = world.client().state_dir(state.path()).only(cache.into());
    let client = builder.build().unwrap();
    // Unlike `smol::block_on`, it has no timers and no poller.
    smol::future::block_on(async {
        let directory = client.refresh().await.unwrap().directory;
        assert_eq!(client.directory_after(None).await.period(), Period(100));
        let whole = client.with_annex(&directory, None).await.unwrap();
        assert_eq!(whole.body(), world.document(100).body());
        let reach = Reach::default().ports([443]);
        client.set_reach(reach).await.unwrap();
        client.flush().await.unwrap();
    });
    assert!(state.path().join("document-100").is_file());
}

#[test]
fn a_task_of_smol_follows_the_list() {
    let world = World::new([]);
    let (_runtime, cache) = serve(&world);
    let client = world.client().only(cache.into()).build().unwrap();
    let following = async { match smol::spawn(client.clone().follow()).await {} };
    let directory = smol::block_on(client.directory_after(None).or(following));
    assert_eq!(directory.period(), Period(100));
}

#[test]
fn a_runtime_without_timers_is_done_without() {
    let client = crate::world::World::new([]).client().build().unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().build();
    runtime.unwrap().block_on(client.flush()).unwrap();
}

#[test]
fn a_list_comes_whichever_driver_the_runtime_lacks() {
    use tokio::runtime::Builder;
    let world = World::new([]);
    let (_runtime, cache) = serve(&world);
    let drivers: [fn(&mut Builder) -> &mut Builder; 3] =
        [Builder::enable_time, Builder::enable_io, |it| it];
    for enable in drivers {
        let state = tempfile::tempdir().unwrap();
        let client = world.client().state_dir(state.path()).only(cache.into());
        let runtime = enable(&mut Builder::new_current_thread()).build().unwrap();
        let refresh = runtime.block_on(client.build().unwrap().refresh()).unwrap();
        assert!(refresh.directory.period() == Period(100) && refresh.unsaved.is_none());
    }
}
