//! Guards, their addresses and their pins, where a save is cut short or a file can't be read.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::sync::Mutex;

use lanternway_client::{Client, ProofError};
use lanternway_format::LeanDocument;
use lanternway_format::testing::key;

use crate::proofs::{at, first_hop, guards, holding, list, proof, relays, start};

const FILES: [&str; 4] = ["guards", "guard-addresses", "guard-pins", "guard-periods"];

/// Has the first guard prove its id.
fn greet(client: &Client, list: &LeanDocument) -> Result<(), ProofError> {
    let guard = first_hop(&client.directory().unwrap());
    client.keys_of(&guard, &proof(list, &guard)).map(drop)
}

/// A later list, in which a stranger has the address of this client's first guard.
fn usurped(client: &Client) -> LeanDocument {
    let (mut relays, drawn) = (relays(), guards(&client.directory().unwrap()));
    at(&mut relays, drawn[0]).profile.identity = key("usurper", 0).public();
    list(2, relays, true)
}

fn assert_refuses_the_stranger(list: &LeanDocument, folder: &Path) {
    let greeted = greet(&start(list, folder).0, list);
    assert!(matches!(greeted, Err(ProofError::OtherGuard(_))));
}

/// Permissions don't stop root, but a link to itself fails even a `stat`.
fn make_unreadable(file: &Path) {
    fs::rename(file, file.with_extension("away")).unwrap();
    symlink(file, file).unwrap();
}

fn bring_back(file: &Path) {
    let _ = fs::remove_dir(file);
    fs::rename(file.with_extension("away"), file).unwrap();
}

/// A write that fails leaves what a kill just before it would.
#[test]
fn a_save_that_stops_at_any_file_as_key_proofs_go_off_costs_no_guard() {
    for name in &FILES[..2] {
        let (folder, map) = (tempfile::tempdir().unwrap(), list(1, relays(), true));
        let drawn = guards(&start(&map, folder.path()).1);
        let (lock, whole) = (folder.path().join("lock"), list(2, relays(), false));
        fs::remove_file(&lock).unwrap();
        let (file, now) = (folder.path().join(name), whole.body().valid_after);
        let unblocked = Mutex::new(Some(file.clone()));
        // A save reads the clock after the folder, and before it writes.
        let blocking = move || {
            if let Some(file) = unblocked.lock().unwrap().take_if(|_| lock.exists()) {
                fs::rename(&file, file.with_extension("away")).unwrap();
                fs::create_dir(&file).unwrap();
                fs::create_dir(file.with_file_name("document-2")).unwrap();
            }
            now
        };
        let client = holding(&whole).state_dir(folder.path()).clock(blocking);
        client.build().unwrap();
        bring_back(&file);
        assert_eq!(guards(&start(&map, folder.path()).1), drawn, "{name}");
    }
}

/// Release 0.5 writes the addresses after the guards.
#[tokio::test]
async fn a_client_that_starts_between_two_writes_of_another_takes_its_guards() {
    let (map, [first, shared]) = (
        list(1, relays(), true),
        [(); 2].map(|()| tempfile::tempdir().unwrap()),
    );
    let drawn = guards(&start(&map, first.path()).1);
    let write = |name| fs::copy(first.path().join(name), shared.path().join(name)).unwrap();
    write("guards");
    let now = map.body().valid_after;
    let second = Client::builder(crate::proofs::network().network).clock(move || now);
    let second = second.state_dir(shared.path()).build().unwrap();
    write("guard-addresses");
    second.import(&map.to_text()).await.unwrap();
    assert_eq!(guards(&second.directory().unwrap()), drawn);
}

#[tokio::test]
async fn one_save_brings_back_whichever_files_of_guards_were_removed() {
    for removed in 1..1 << FILES.len() {
        let (folder, map) = (tempfile::tempdir().unwrap(), list(1, relays(), true));
        let (client, _) = start(&map, folder.path());
        greet(&client, &map).unwrap();
        client.flush().await.unwrap();
        for (_, name) in (0..).zip(FILES).filter(|(bit, _)| removed >> bit & 1 == 1) {
            fs::remove_file(folder.path().join(name)).unwrap();
        }
        client.flush().await.unwrap();
        assert_refuses_the_stranger(&usurped(&client), folder.path());
    }
}

#[tokio::test]
async fn a_file_that_cannot_be_read_at_the_start_costs_no_guard_and_no_pin() {
    for name in FILES {
        let (folder, map) = (tempfile::tempdir().unwrap(), list(1, relays(), true));
        let (client, directory) = start(&map, folder.path());
        greet(&client, &map).unwrap();
        client.flush().await.unwrap();
        make_unreadable(&folder.path().join(name));
        let (client, meanwhile) = start(&map, folder.path());
        assert_eq!(guards(&meanwhile), [], "{name}");
        assert!(client.flush().await.unwrap_err().path.ends_with(name));
        bring_back(&folder.path().join(name));
        client.flush().await.unwrap();
        assert_eq!(guards(&client.directory().unwrap()), guards(&directory));
        assert_refuses_the_stranger(&usurped(&client), folder.path());
    }
}

#[tokio::test]
async fn a_pin_that_another_client_has_stored_holds_from_the_first_contact() {
    let (folder, map) = (tempfile::tempdir().unwrap(), list(1, relays(), true));
    let (first, _) = start(&map, folder.path());
    let later = usurped(&first);
    let (second, _) = start(&later, folder.path());
    greet(&first, &map).unwrap();
    first.flush().await.unwrap();
    assert!(matches!(
        greet(&second, &later),
        Err(ProofError::OtherGuard(_))
    ));
}

#[tokio::test]
async fn importing_a_list_again_succeeds_only_once_it_is_stored() {
    let folder = tempfile::tempdir().unwrap();
    let (client, _) = start(&list(1, relays(), false), folder.path());
    let blocked = ["document-2", "document-2.from-1"].map(|it| folder.path().join(it));
    blocked.iter().for_each(|it| fs::create_dir(it).unwrap());
    let text = list(2, relays(), false).to_text();
    for _ in 0..2 {
        client.import(&text).await.unwrap_err();
    }
    blocked.iter().for_each(|it| fs::remove_dir(it).unwrap());
    client.import(&text).await.unwrap();
    assert!(blocked.iter().any(|it| it.is_file()));
}

#[tokio::test]
#[ignore = "long"]
async fn a_pin_that_is_not_stored_in_time_is_reported() {
    let (folder, map) = (tempfile::tempdir().unwrap(), list(1, relays(), true));
    let (client, _) = start(&map, folder.path());
    let pipe = crate::stalls::stall(folder.path());
    greet(&client, &map).unwrap();
    let during_the_stall = client.unsaved();
    fs::write(pipe, "").unwrap();
    assert_eq!(
        during_the_stall.unwrap().cause,
        "its disk has taken over 4 s"
    );
    client.flush().await.unwrap();
    assert!(client.unsaved().is_none());
    assert_refuses_the_stranger(&usurped(&client), folder.path());
}

#[test]
fn a_client_of_whole_lists_refuses_a_stranger_at_a_guard_that_it_never_contacted() {
    let folder = tempfile::tempdir().unwrap();
    let client = holding(&list(1, relays(), true)).whole_lists();
    let later = usurped(&client.state_dir(folder.path()).build().unwrap());
    let client = holding(&later).whole_lists().state_dir(folder.path());
    assert!(
        greet(&client.build().unwrap(), &later).is_err(),
        "a stranger passed for the guard"
    );
}

#[tokio::test]
async fn guards_that_have_ids_need_no_other_file() {
    for name in &FILES[1..] {
        let (folder, whole) = (tempfile::tempdir().unwrap(), list(1, relays(), false));
        let drawn = guards(&start(&whole, folder.path()).1);
        let file = folder.path().join(name);
        let _ = fs::File::create_new(&file);
        make_unreadable(&file);
        assert_eq!(guards(&start(&whole, folder.path()).1), drawn, "{name}");
        // With no whole list to say where they are, a map must not get others drawn.
        fs::remove_file(folder.path().join("document-1")).unwrap();
        let by_map = guards(&start(&list(2, relays(), true), folder.path()).1);
        assert!(by_map.iter().all(|it| drawn.contains(it)), "{name}");
    }
}

#[tokio::test]
async fn a_client_with_an_older_list_does_not_move_a_guard_back() {
    let folder = tempfile::tempdir().unwrap();
    let (dormant, directory) = start(&list(1, relays(), false), folder.path());
    let mut moved = relays();
    let guard = &mut at(&mut moved, guards(&directory)[0]).profile;
    guard.ipv4.iter_mut().for_each(|it| it.set_port(7));
    guard.ipv6.iter_mut().for_each(|it| it.set_port(7));
    let drawn = guards(&start(&list(2, moved.clone(), false), folder.path()).1);
    dormant.flush().await.unwrap();
    let (_, by_map) = start(&list(3, moved, true), folder.path());
    assert_eq!(guards(&by_map), drawn);
}

#[test]
fn a_client_of_whole_lists_takes_the_guard_that_it_drew() {
    let whole = list(1, relays(), true);
    greet(&holding(&whole).whole_lists().build().unwrap(), &whole).unwrap();
}

#[test]
fn only_those_who_may_write_the_folder_can_read_the_guards() {
    let chmod =
        |path: &Path, mode| fs::set_permissions(path, PermissionsExt::from_mode(mode)).unwrap();
    for (of_folder, expected) in [(0o755, 0o600), (0o775, 0o640), (0o777, 0o644)] {
        let (folder, map) = (tempfile::tempdir().unwrap(), list(1, relays(), true));
        let files = FILES.map(|it| folder.path().join(it));
        let modes = || {
            files
                .each_ref()
                .map(|it| it.metadata().unwrap().permissions().mode() & 0o644)
        };
        chmod(folder.path(), of_folder);
        let (client, directory) = start(&map, folder.path());
        greet(&client, &map).unwrap();
        // The umask may allow less.
        assert_eq!(modes().map(|it| it | expected), [expected; 4]);
        // As earlier releases left them.
        files.iter().for_each(|it| chmod(it, 0o644));
        assert_eq!(guards(&start(&map, folder.path()).1), guards(&directory));
        assert_eq!(modes(), [expected; 4]);
    }
}

#[test]
#[ignore = "needs setfacl"]
fn those_with_whom_the_folder_is_shared_can_read_the_guards() {
    let run = |program, flags: &str, path: &Path| {
        let mut command = std::process::Command::new(program);
        let output = command.arg(flags).arg(path).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    let map = list(1, relays(), true);
    for (of_folder, expected) in [
        (
            "--set=u::rwx,u:61002:rwx,u:61003:rx,g::rx,g:62000:rwx,o::rx",
            "user::rw- user:61002:r-- user:61003:--- group::--- group:62000:r-- mask::r-- other::---",
        ),
        // This folder keeps strangers out by itself.
        (
            "--set=u::rwx,g::rwx,o::-",
            "user::rw- group::r-- other::r--",
        ),
    ] {
        // A new folder, one that an earlier release wrote, and one that is shared only now.
        for earlier_mode in [None, Some(0o644), Some(0o600)] {
            let folder = tempfile::tempdir().unwrap();
            let files = FILES.map(|it| folder.path().join(it));
            let visit = || {
                let client = start(&map, folder.path()).0;
                greet(&client, &map).unwrap();
                smol::block_on(client.flush()).unwrap();
            };
            if let Some(mode) = earlier_mode {
                visit();
                for file in &files {
                    fs::set_permissions(file, PermissionsExt::from_mode(mode)).unwrap();
                }
            }
            run("setfacl", of_folder, folder.path());
            visit();
            for file in &files {
                let found = run("getfacl", "-cn", file).trim().replace('\n', " ");
                assert_eq!(found, expected, "{earlier_mode:?}");
            }
        }
    }
}

/// As on Android, where the standard library has no lock.
#[test]
fn clients_that_start_together_without_a_lock_share_their_guards() {
    let map = list(1, relays(), true);
    for _ in 0..20 {
        let (folder, together) = (tempfile::tempdir().unwrap(), std::sync::Barrier::new(2));
        fs::create_dir(folder.path().join("lock")).unwrap();
        let draw = || {
            let builder = holding(&map).state_dir(folder.path());
            together.wait();
            let client = builder.build().unwrap();
            while smol::block_on(client.flush()).is_err() {}
            guards(&client.directory().unwrap())
        };
        let drawn =
            std::thread::scope(|it| [it.spawn(draw), it.spawn(draw)].map(|it| it.join().unwrap()));
        let stored = guards(&start(&map, folder.path()).1);
        assert_eq!(drawn, [stored.clone(), stored]);
    }
}
