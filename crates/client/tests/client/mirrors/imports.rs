//! Lists that are carried in by hand.

use lanternway_client::ImportError;

use super::*;

#[tokio::test(start_paused = true)]
async fn an_imported_list_is_stored_and_an_expired_one_is_still_a_base() {
    for period in [95, 99] {
        let (scene, state) = (Scene::new(&[]), tempfile::tempdir().unwrap());
        let client = || scene.from(&[A]).state_dir(state.path()).build().unwrap();
        assert!(
            client()
                .import(scene.list(period).text())
                .await
                .unwrap()
                .is_new
        );
        assert_eq!(client().directory().is_ok(), period == 99);
        assert_eq!(scene.net.a.state().connections, 0);
        scene.publish(100);
        assert_eq!(
            outcome(&client().refresh().await.unwrap()),
            (100, Via::Delta)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_early_or_false_list_changes_nothing() {
    let scene = Scene::new(&[]);
    let client = scene.from(&[A]).holding(scene.list(99)).build().unwrap();
    assert!(!client.import(scene.list(98).text()).await.unwrap().is_new);
    let early = client.import(scene.list(103).text()).await;
    assert!(matches!(early, Err(ImportError::Early(_))), "{early:?}");
    let weak = scene
        .world
        .test
        .sign_by(Body::clone(scene.list(100).body()), 0..5);
    assert!(matches!(
        client.import(weak.text()).await,
        Err(ImportError::Verify(_))
    ));
    let half = client.import(&scene.list(100).text()[..5000]).await;
    assert!(matches!(half, Err(ImportError::Parse(_))), "{half:?}");
    assert_eq!(client.newest_period(), Some(Period(99)));
}

#[tokio::test(start_paused = true)]
async fn a_list_is_read_as_an_editor_or_a_mail_program_leaves_it() {
    let scene = Scene::new(&[]);
    let text = String::from_utf8(scene.list(100).text().to_vec()).unwrap();
    for saved in [
        format!("\u{feff}{}", text.replace('\n', "\r\n")),
        text.trim_end().into(),
        text.replace('\n', "  \n"),
        format!("\n{text}\n\n"),
    ] {
        let client = scene.from(&[A]).build().unwrap();
        client.import(saved.as_bytes()).await.unwrap();
        assert_eq!(
            client.directory().unwrap().document().unwrap().text(),
            &text
        );
    }
}

#[tokio::test(start_paused = true)]
async fn the_list_in_use_is_taken_by_a_client_that_has_only_the_next() {
    let (scene, state) = (Scene::new(&[]), tempfile::tempdir().unwrap());
    let client = || scene.from(&[A]).state_dir(state.path()).build().unwrap();
    for (period, is_new) in [(101, true), (99, false), (100, true), (100, false)] {
        let imported = client().import(scene.list(period).text()).await.unwrap();
        assert_eq!(imported.is_new, is_new, "{period}");
    }
    assert_eq!(client().directory().unwrap().period(), Period(100));
    assert_eq!(client().newest_period(), Some(Period(101)));
}

#[tokio::test(start_paused = true)]
async fn a_twin_is_refused_and_the_list_held_is_kept_as_evidence() {
    for (held, is_kept) in [(99, true), (100, false)] {
        let (scene, state) = (Scene::new(&[]), tempfile::tempdir().unwrap());
        let client = || scene.from(&[A]).state_dir(state.path()).build().unwrap();
        client().import(scene.list(held).text()).await.unwrap();
        let twin = client().import(scene.world.document(99).text()).await;
        assert!(
            matches!(twin, Err(ImportError::Split(Period(99)))),
            "{twin:?}"
        );
        let kept = client()
            .splits()
            .pop()
            .map(|it| (it.document.id(), it.is_confirmed));
        assert_eq!(kept, is_kept.then(|| (scene.list(99).id(), true)));
        assert_eq!(client().directory().unwrap().period(), Period(held));
    }
}
