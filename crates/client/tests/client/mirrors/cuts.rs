//! A path that ends each connection after so many bytes, whichever files it has carried.

use super::site::Cut;
use super::*;

async fn assert_list_comes(scene: &Scene, cut: Cut) {
    scene.net.a.state().cut = Some(cut);
    let client = scene.from(&[A]).build().unwrap();
    let got = client.refresh().await.map(|it| it.directory.period().0);
    assert_eq!(got.map_err(|it| it.to_string()), Ok(100), "{cut:?}");
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_comes_though_the_recipe_has_nearly_used_up_its_connection() {
    let scene = Scene::new(&[]);
    scene.publish(100);
    // A recipe of one list is short, so these headers stand for the deltas of a longer one.
    let headers = |url: &str| {
        format!(
            "x: {}\r\n",
            "x".repeat(if url.contains("list/") { 6000 } else { 1 })
        )
    };
    scene.net.a.state().headers = Some(Box::new(headers));
    for (after_bytes, is_silent) in [(9000, false), (9000, true)] {
        let cut = Cut {
            after_bytes,
            record_bytes: 1,
            is_silent,
        };
        assert_list_comes(&scene, cut).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_comes_in_pieces_where_no_record_of_full_length_passes() {
    let scene = Scene::new(&[]);
    scene.publish(100);
    for after_bytes in [4500, 8500, 16_000] {
        for is_silent in [false, true] {
            let cut = Cut {
                after_bytes,
                record_bytes: 16 << 10,
                is_silent,
            };
            assert_list_comes(&scene, cut).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_reply_that_falls_silent_is_resumed_on_a_new_connection_after_one_wait() {
    let scene = Scene::new(&[]);
    scene.publish(100);
    let longest = scene
        .net
        .a
        .state()
        .files
        .values()
        .map(Vec::len)
        .max()
        .unwrap();
    let began = tokio::time::Instant::now();
    let cut = Cut {
        after_bytes: longest * 3 / 4,
        record_bytes: 1,
        is_silent: true,
    };
    assert_list_comes(&scene, cut).await;
    assert!(began.elapsed().as_secs() < 15, "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the silence ended the visit")]
async fn a_connection_that_falls_silent_before_the_first_byte_is_replaced() {
    let scene = Scene::new(&[]);
    scene.publish(100);
    scene.net.a.state().cut = Some(Cut {
        after_bytes: 0,
        record_bytes: 1,
        is_silent: true,
    });
    let mend = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        scene.net.a.state().cut = None;
    };
    let client = scene.from(&[A]).build().unwrap();
    let (first, ()) = tokio::join!(client.refresh(), mend);
    assert_eq!(outcome(&client.refresh().await.unwrap()).0, 100);
    first.expect("the silence ended the visit");
}

/// The mirror's reply to a range past the end would be taken for more of the file.
#[tokio::test(start_paused = true)]
async fn a_file_that_ends_with_a_piece_is_not_asked_for_beyond_its_end() {
    for length in [4096, 4097, 8192, 8193].map(|it| it + 8192) {
        let scene = Scene::new(&[]);
        scene.publish(100);
        (scene.net.a.state().files).insert("v1/list/100/map-new.bin".into(), vec![0; length]);
        scene.net.a.state().cut = Some(Cut {
            after_bytes: 4500,
            record_bytes: 16 << 10,
            is_silent: false,
        });
        let _ = scene.from(&[A]).build().unwrap().refresh().await;
        let requests = &scene.net.a.state().requests;
        let starts = requests.iter().filter(|it| it.0.ends_with("map-new.bin"));
        let last = starts.map(|it| it.1).max().unwrap();
        assert!((length - 4096..length).contains(&last), "{length}: {last}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_mirror_that_hangs_up_on_every_request_gets_only_three_more() {
    let scene = Scene::new(&[]);
    scene.publish(100);
    scene.net.a.state().cut = Some(Cut {
        after_bytes: 0,
        record_bytes: 1,
        is_silent: false,
    });
    scene
        .from(&[A])
        .build()
        .unwrap()
        .refresh()
        .await
        .unwrap_err();
    assert_eq!(scene.net.a.take_paths().len(), 4);
}
