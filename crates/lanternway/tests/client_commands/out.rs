//! What a reader of `--out` gets.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{MetadataExt, symlink};
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use lanternway_files::Draft;
use lanternway_format::{Document, Period, UnverifiedLean};
use lanternway_net::system_time;

use crate::support::{command, fail, succeed};
use crate::tap::{OnDatagrams, OnStreams};
use crate::{FETCH, HOUR, Running, Site};

const FOLLOW: &str = "follow --network network.toml --state state --out list.txt";

fn eventually(mut holds: impl FnMut() -> bool) -> bool {
    (0..1000).any(|_| {
        sleep(Duration::from_millis(10));
        holds()
    })
}

fn start(dir: &Path, line: &str) -> Running {
    Running(command(dir, line).stdout(Stdio::null()).spawn().unwrap())
}

fn assert_ends_at_a_signal(follow: &mut Running) {
    let signal = format!("kill -TERM {}", follow.0.id());
    assert!(
        Command::new("sh")
            .args(["-c", &signal])
            .status()
            .unwrap()
            .success()
    );
    assert!(eventually(|| follow.0.try_wait().unwrap().is_some()));
    assert!(follow.0.wait().unwrap().success());
}

fn with_a_list_each_second() -> Site {
    let site = Site::new(Duration::from_secs(1));
    (1..90).for_each(|period| drop(site.publish(period, 5)));
    site
}

/// A list that no server has.
fn unserved(site: &Site, period: u64) -> Document {
    (site.test).sign(site.test.body(Period(period), None, Vec::new()))
}

/// Puts such a list into the file, as another client might.
fn plant(site: &Site, period: u64) {
    fs::write(
        site.folder.path().join("list.txt"),
        unserved(site, period).text(),
    )
    .unwrap();
}

fn make_pipe(path: &Path) {
    assert!(Command::new("mkfifo").arg(path).status().unwrap().success());
}

/// Keeps clients from the file, as another client does.
fn take_turn(dir: &Path) -> File {
    let turn = File::create(dir.join(".list.txt.lock")).unwrap();
    turn.lock().unwrap();
    turn
}

/// A shell in a namespace of its own. `$0` is the program.
fn with_own_mounts(site: &Site, script: &str) -> Command {
    let mut shell = Command::new("unshare");
    shell.args(["--map-root-user", "--mount", "sh", "-c", script]);
    shell.arg(crate::support::PROGRAM).current_dir(&site.folder);
    shell
}

#[test]
#[ignore = "long"]
fn a_late_reader_of_a_pipe_gets_the_list_then_in_use_and_a_signal_ends_the_wait() {
    let site = with_a_list_each_second();
    let (dir, pipe) = (site.folder.path(), site.folder.path().join("list.txt"));
    make_pipe(&pipe);
    let mut follow = start(dir, FOLLOW);
    let read = || UnverifiedLean::parse(&site.list()).unwrap().period();
    let (first, schedule) = (read(), site.test.network.schedule());
    sleep(
        schedule
            .valid_after(Period(first.0 + 7))
            .since(system_time()),
    );
    let asked = system_time();
    schedule
        .check_usable(read().min(schedule.period_at(asked)), asked)
        .unwrap();

    sleep(2 * schedule.length);
    assert_ends_at_a_signal(&mut follow);
}

#[test]
fn a_file_behind_a_link_is_replaced_whole_and_the_link_stays() {
    let site = Site::new(HOUR);
    let dir = site.folder.path();
    fs::create_dir(dir.join("lists")).unwrap();
    symlink("lists/link", dir.join("list.txt")).unwrap();
    symlink("file", dir.join("lists/link")).unwrap();
    let old = site.publish(9, 5);
    succeed(dir, FETCH);
    let (mut reader, mut read) = (File::open(dir.join("list.txt")).unwrap(), Vec::new());
    let new = site.publish(10, 5);
    succeed(dir, FETCH);
    reader.read_to_end(&mut read).unwrap();
    assert!(read == old.text()[..] && site.list() == new.text()[..]);
    assert!(dir.join("list.txt").is_symlink() && dir.join("lists/link").is_symlink());
}

#[test]
fn a_list_in_the_file_is_not_replaced_by_an_earlier_one_or_by_itself() {
    let site = Site::new(HOUR);
    let (dir, list) = (site.folder.path(), site.folder.path().join("list.txt"));
    let old = site.publish(9, 5);
    let body = || site.test.body(Period(10), None, Vec::new());
    let later = site.test.sign(body());
    fs::write(&list, later.text()).unwrap();
    assert_eq!(succeed(dir, FETCH)["period"], 10);
    assert!(site.list() == later.text()[..]);

    fs::write(&list, site.test.sign_by(body(), 0..5).text()).unwrap();
    assert_eq!(succeed(dir, FETCH)["period"], 9);
    let file = list.metadata().unwrap().ino();
    succeed(dir, FETCH);
    assert!(site.list() == old.text()[..] && list.metadata().unwrap().ino() == file);
}

#[test]
fn a_later_list_stays_though_a_slow_clock_has_not_reached_it_unless_it_is_far_ahead() {
    let site = Site::new(HOUR);
    site.publish(10, 5);
    for (planted, left) in [(11, 11), (12, 12), (13, 10)] {
        plant(&site, planted);
        assert_eq!(succeed(site.folder.path(), FETCH)["period"], left);
    }
}

#[test]
fn another_lists_annex_goes_from_beside_a_later_list() {
    let site = Site::new(HOUR);
    let (dir, line) = (site.folder.path(), format!("{FETCH} --annex"));
    site.publish(9, 5);
    assert_eq!(succeed(dir, &line)["annex"], true);
    let entries = Vec::from_iter((20..25).map(lanternway_format::testing::entry));
    let later = site.test.sign(site.test.body(Period(10), None, entries));
    fs::write(dir.join("list.txt"), later.text()).unwrap();
    assert_eq!(succeed(dir, &line)["period"], 10);
    assert!(site.list() == later.text()[..] && !dir.join("list.txt.annex").exists());
}

#[test]
fn a_list_of_the_far_future_that_this_run_never_held_is_removed() {
    let site = Site::new(HOUR);
    let dir = site.folder.path();
    site.publish(1, 5);
    plant(&site, 30);
    fail(dir, FETCH, 1, "expired");
    assert!(!dir.join("list.txt").exists());

    plant(&site, 30);
    let _follow = start(dir, FOLLOW);
    assert!(eventually(|| !dir.join("list.txt").exists()));
}

/// This client's clock may be the wrong one.
#[test]
fn such_a_list_stays_while_too_few_servers_tell_the_time() {
    let site = Site::new(HOUR);
    let dir = site.folder.path();
    plant(&site, 30);
    fail(dir, &format!("{FETCH} --socks5 127.0.0.1:1"), 1, "");
    assert!(dir.join("list.txt").exists());

    let server = site.caches[0].profile.ipv4.unwrap();
    let one = format!("{FETCH} --from http://{server}");
    site.publish(1, 5);
    fail(dir, &one, 1, "expired");
    assert!(
        dir.join("list.txt").exists(),
        "one server's word was enough"
    );
}

#[test]
fn another_lists_annex_goes_before_the_new_list_comes() {
    let site = Site::new(HOUR);
    let (dir, line) = (site.folder.path(), format!("{FETCH} --annex"));
    site.publish(9, 5);
    assert_eq!(succeed(dir, &line)["annex"], true);
    let new = site.publish(10, 5);
    site.meddle(OnDatagrams::Pass, OnStreams::Hold);
    let _fetch = start(dir, &line);
    assert!(eventually(|| site.list() == new.text()[..]));
    assert!(!dir.join("list.txt.annex").exists());
}

#[test]
fn a_later_run_fetches_only_what_has_changed_in_the_annex_unless_its_files_are_damaged() {
    let site = Site::new(HOUR);
    let (dir, line) = (site.folder.path(), format!("{FETCH} --annex"));
    let annex = dir.join("list.txt.annex");
    let longest_reply = |list: Document| {
        site.taps.iter().for_each(|tap| drop(tap.take()));
        succeed(dir, &line);
        assert!(std::fs::read(&annex).unwrap() == list.annex_text());
        let replies = site.taps.iter().flat_map(|tap| tap.take());
        let length = |seen| match seen {
            crate::tap::Seen::Stream { reply, .. } => reply.len(),
            _ => 0,
        };
        replies.map(length).max().unwrap()
    };
    let whole = longest_reply(site.publish(8, 1000));
    let changes = longest_reply(site.publish(9, 1000));
    assert!(changes * 5 < whole, "{changes} of {whole}");
    std::fs::write(&annex, "damaged").unwrap();
    assert!(longest_reply(site.publish(10, 1000)) > changes * 5);
}

#[test]
fn a_list_sent_to_standard_output_in_a_file_is_all_that_is_there() {
    let site = Site::new(HOUR);
    let (dir, list) = (site.folder.path(), site.publish(10, 5));
    let mut fetch = command(dir, &FETCH.replace("list.txt", "/dev/stdout"));
    fetch.stdout(File::create(dir.join("list.txt")).unwrap());
    assert!(fetch.status().unwrap().success() && site.list() == list.text()[..]);
}

#[test]
fn a_bad_proxy_is_wrong_usage_and_its_password_is_not_shown() {
    let site = Site::new(HOUR);
    let (dir, line) = (
        site.folder.path(),
        format!("{FETCH} --socks5 ftp://a:secret@b:1"),
    );
    fail(dir, &line, 2, "--socks5");
    let said = command(dir, &line).output().unwrap().stderr;
    assert!(!String::from_utf8_lossy(&said).contains("secret"));
}

#[test]
fn follow_goes_on_when_its_standard_output_is_full() {
    let site = with_a_list_each_second();
    let dir = site.folder.path();
    let full = File::options().write(true).open("/dev/full").unwrap();
    let mut follow = command(dir, FOLLOW);
    let _follow = Running(follow.stdout(full).spawn().unwrap());
    assert!(eventually(|| dir.join("list.txt").exists()));
    let first = site.list();
    assert!(eventually(|| site.list() != first));
}

#[test]
#[ignore = "long"]
fn follow_gets_the_annex_of_a_stale_list_once_the_sources_agree_on_it() {
    let site = Site::new(Duration::from_secs(4));
    let (dir, stale) = (site.folder.path(), site.publish(9, 5));
    (site.taps[1..].iter()).for_each(|tap| tap.set(OnDatagrams::Drop, OnStreams::Hold));
    let _follow = start(dir, &format!("{FOLLOW} --annex"));
    assert!(eventually(|| dir.join("list.txt").exists()));
    site.meddle(OnDatagrams::Pass, OnStreams::Pass);
    let annex = || fs::read(dir.join("list.txt.annex"));
    assert!(eventually(
        || annex().is_ok_and(|it| it == stale.annex_text())
    ));
}

/// The test is the other client, and writes a later list while it has the turn.
#[test]
fn a_client_looks_at_the_file_only_when_another_has_finished_with_it() {
    let site = Site::new(HOUR);
    let dir = site.folder.path();
    site.publish(9, 5);
    succeed(dir, FETCH);
    let later = unserved(&site, 10);
    fs::remove_file(dir.join("list.txt")).unwrap();
    let turn = take_turn(dir);
    let mut fetch = start(dir, FETCH);
    sleep(Duration::from_secs(1));
    assert!(!dir.join("list.txt").exists());
    fs::write(dir.join("list.txt"), later.text()).unwrap();
    turn.unlock().unwrap();
    assert!(fetch.0.wait().unwrap().success() && site.list() == later.text()[..]);
}

/// The test is a client that is paused between its look at the file and its write.
#[test]
#[ignore = "long"]
fn a_paused_client_does_not_set_the_file_back() {
    let site = Site::new(HOUR);
    let dir = site.folder.path();
    let [old, new] = [9, 10].map(|period| site.publish(period, 5));
    let draft = Draft::write(&dir.join("list.txt"), old.text()).unwrap();
    let _turn = take_turn(dir);
    succeed(dir, FETCH);
    assert!(!draft.commit().unwrap() && site.list() == new.text()[..]);
}

/// The test is a client that is paused between its look at an expired list and its removal.
#[test]
fn a_paused_client_does_not_remove_a_newer_list() {
    let site = Site::new(HOUR);
    let (dir, list) = (site.folder.path(), site.folder.path().join("list.txt"));
    let [expired, new] = [2, 10].map(|period| site.publish(period, 5));
    fs::write(&list, expired.text()).unwrap();
    let removal = Draft::removal(&list).unwrap();
    succeed(dir, FETCH);
    assert!(!removal.commit().unwrap() && site.list() == new.text()[..]);
}

/// The test has the turn, so the client gets no further than its preparations.
#[test]
fn a_client_removes_an_expired_list_in_a_way_that_can_be_cancelled() {
    let site = Site::new(HOUR);
    let (dir, list) = (site.folder.path(), site.folder.path().join("list.txt"));
    fs::write(&list, site.publish(2, 5).text()).unwrap();
    let turn = take_turn(dir);
    let mut fetch = start(dir, FETCH);
    let drafts = || {
        let paths = fs::read_dir(dir).unwrap().map(|it| it.unwrap().path());
        paths.filter(|it| it.extension().is_some_and(|it| it == "draft"))
    };
    assert!(eventually(|| drafts().count() == 2));
    Draft::cancel_others(&list, &[]);
    turn.unlock().unwrap();
    assert!(!fetch.0.wait().unwrap().success());
    assert!(!list.exists() && drafts().count() == 0);
}

#[test]
fn what_a_kill_left_beside_the_file_is_removed_and_nothing_else() {
    let site = Site::new(HOUR);
    let dir = site.folder.path();
    site.publish(10, 5);
    for name in ["list.txt", "list.txt.annex"] {
        std::mem::forget(Draft::write(&dir.join(name), b"half").unwrap());
    }
    for name in [".list.txt.lock", ".list.txt.20270106"] {
        fs::write(dir.join(name), "").unwrap();
    }
    succeed(dir, FETCH);
    let names = fs::read_dir(dir).unwrap().map(|it| it.unwrap().file_name());
    let hidden = Vec::from_iter(names.filter(|it| it.to_string_lossy().starts_with('.')));
    assert_eq!(hidden, [".list.txt.20270106"]);
}

#[test]
fn another_programs_lock_on_the_folder_is_not_waited_for() {
    let site = Site::new(HOUR);
    let dir = site.folder.path();
    site.publish(10, 5);
    let folder = File::open(dir).unwrap();
    folder.lock().unwrap();
    let began = Instant::now();
    assert_eq!(succeed(dir, &format!("{FETCH} --annex"))["annex"], true);
    // It would be waited for three times, for three seconds each.
    assert!(began.elapsed() < Duration::from_secs(9));
}

#[test]
fn a_list_sent_to_standard_output_in_a_pipe_is_all_that_is_there() {
    let site = Site::new(HOUR);
    let (dir, list) = (site.folder.path(), site.publish(10, 5));
    let fetch = command(dir, &FETCH.replace("list.txt", "/dev/stdout")).output();
    let fetch = fetch.unwrap();
    assert!(fetch.status.success() && fetch.stdout == list.text()[..]);
}

#[test]
#[ignore = "long"]
fn a_stalled_reader_of_a_pipe_gets_no_part_of_a_list_joined_to_another() {
    let site = Site::new(Duration::from_secs(1));
    let (dir, pipe) = (site.folder.path(), site.folder.path().join("list.txt"));
    // Each is longer than a pipe holds.
    let lists = Vec::from_iter((1..60).map(|period| site.publish(period, 700)));
    make_pipe(&pipe);
    let _follow = start(dir, FOLLOW);
    let (mut reader, mut read) = (File::open(&pipe).unwrap(), vec![0]);
    reader.read_exact(&mut read).unwrap();
    sleep(Duration::from_secs(6));
    reader.read_to_end(&mut read).unwrap();
    assert!(lists.iter().any(|list| read.starts_with(list.text())));
}

#[test]
#[ignore = "long"]
fn follow_goes_on_and_can_be_stopped_when_nobody_reads_what_it_prints() {
    let site = with_a_list_each_second();
    let dir = site.folder.path();
    let (mut full, _unread) = UnixStream::pair().unwrap();
    full.set_nonblocking(true).unwrap();
    while full.write(b"\n").is_ok() {}
    full.set_nonblocking(false).unwrap();
    let full = || OwnedFd::from(full.try_clone().unwrap());
    let line = format!("{FOLLOW} --log-level debug");
    let follow = command(dir, &line).stdout(full()).stderr(full()).spawn();
    let mut follow = Running(follow.unwrap());
    assert!(eventually(|| dir.join("list.txt").exists()));
    for _ in 0..2 {
        let list = site.list();
        assert!(eventually(|| site.list() != list));
    }
    assert_ends_at_a_signal(&mut follow);
}

#[test]
fn a_void_list_is_taken_out_of_the_file_by_fetch_and_by_follow() {
    let site = Site::new(HOUR);
    let (dir, list) = (site.folder.path(), site.folder.path().join("list.txt"));
    let void = unserved(&site, 10);
    let network = File::options().append(true).open(dir.join("network.toml"));
    writeln!(network.unwrap(), "[[void]]\nfirst = 10\nlast = 10").unwrap();
    fs::write(&list, void.text()).unwrap();
    fail(dir, FETCH, 1, "no valid document");
    assert!(!list.exists());

    fs::write(&list, void.text()).unwrap();
    let _follow = start(dir, FOLLOW);
    assert!(eventually(|| !list.exists()));
}

#[test]
fn no_room_for_the_annex_ends_neither_fetch_nor_follow() {
    let site = Site::new(HOUR);
    let (dir, line) = (site.folder.path(), format!("{FETCH} --annex"));
    let list = site.publish(10, 5);
    symlink("/dev/full", dir.join("list.txt.annex")).unwrap();
    assert_eq!(succeed(dir, &line)["annex"], false);
    assert!(site.list() == list.text()[..]);

    let mut follow = command(dir, &line.replace("fetch", "follow"));
    let log = File::create(dir.join("log")).unwrap();
    let mut follow = Running(follow.stderr(log).spawn().unwrap());
    let log = || fs::read_to_string(dir.join("log")).unwrap();
    assert!(eventually(|| log().contains("No space left")));
    sleep(Duration::from_millis(200));
    assert!(follow.0.try_wait().unwrap().is_none());
}

#[test]
#[ignore = "needs unshare"]
fn an_outdated_annex_gives_up_its_room_to_the_next_list() {
    let site = Site::new(HOUR);
    let list = site.publish(10, 5);
    let fetch = FETCH.replace("list.txt", "small/list.txt");
    let script = format!(
        "mkdir small && mount -t tmpfs -o size=64k none small || exit 2
        cat /dev/zero > small/list.txt.annex
        \"$0\" {fetch} --annex && cp small/list.txt list.txt"
    );
    let outcome = with_own_mounts(&site, &script).output().unwrap();
    assert!(outcome.status.success(), "{outcome:?}");
    assert!(site.list() == list.text()[..]);
}

#[test]
#[ignore = "needs unshare"]
fn a_mounted_file_gets_the_list_even_in_a_read_only_folder() {
    let site = Site::new(HOUR);
    let (dir, list) = (site.folder.path(), site.publish(10, 5));
    fs::create_dir(dir.join("root")).unwrap();
    for mode in ["rw", "ro"] {
        fs::write(dir.join("list.txt"), "longer than a list".repeat(9999)).unwrap();
        let script = format!(
            "mount -t tmpfs tmpfs root && touch root/list && mount --bind list.txt root/list \
             && mount -o remount,bind,{mode} root && exec \"$0\" {}",
            FETCH.replace("list.txt", "root/list")
        );
        let mut container = with_own_mounts(&site, &script);
        let ended = container.output().unwrap();
        assert!(ended.status.success(), "{ended:?}");
        assert!(site.list() == list.text()[..]);
    }
}

/// Runs a command whose `file` is mounted by itself.
fn with_mounted(file: &str, site: &Site, line: &str) -> Running {
    let script = format!("mount --bind {file} {file} && exec \"$0\" {line} 2>log");
    let mut container = with_own_mounts(site, &script);
    Running(container.stdout(Stdio::null()).spawn().unwrap())
}

#[test]
#[ignore = "needs unshare"]
fn a_mounted_file_is_not_changed_under_its_readers_lock_and_follow_waits_for_that() {
    // The first of these has expired, and the second is only outdated.
    for period in [2, 9] {
        let site = Site::new(HOUR);
        let (dir, old) = (site.folder.path(), site.publish(period, 5));
        let new = site.publish(10, 5);
        fs::write(dir.join("list.txt"), old.text()).unwrap();
        let reader = File::open(dir.join("list.txt")).unwrap();
        reader.lock_shared().unwrap();
        let _follow = with_mounted("list.txt", &site, FOLLOW);
        let log = || fs::read_to_string(dir.join("log")).unwrap_or_default();
        assert!(eventually(|| log().contains("holds its lock")), "{}", log());
        assert!(site.list() == old.text()[..], "{}", log());
        drop(reader);
        assert!(eventually(|| site.list() == new.text()[..]), "{}", log());
    }
}

#[test]
#[ignore = "needs unshare"]
fn an_expired_list_goes_though_its_mounted_annex_is_locked() {
    let site = Site::new(HOUR);
    let list = site.folder.path().join("list.txt");
    fs::write(&list, site.publish(2, 5).text()).unwrap();
    let mut annex = File::create(list.with_added_extension("annex")).unwrap();
    annex.write_all(b"old").unwrap();
    annex.lock_shared().unwrap();
    let mut fetch = with_mounted("list.txt.annex", &site, FETCH);
    assert!(!fetch.0.wait().unwrap().success());
    assert!(!list.exists());
}

/// A kill can end a write between any two pages. Here a limit ends it, and the kill comes before the clearing up.
fn kill_in_a_mounted_write(site: &Site) {
    fs::write(site.folder.path().join("list.txt"), "").unwrap();
    let script = format!(
        "mount --bind list.txt list.txt && exec strace -f -P list.txt \
         -e inject=ftruncate:error=EIO:signal=KILL:when=2 prlimit --fsize=1000 \"$0\" {FETCH}"
    );
    let mut container = with_own_mounts(site, &script);
    let ended = container.output().unwrap();
    assert_eq!(ended.status.signal(), Some(9), "{ended:?}");
}

#[test]
#[ignore = "needs unshare and strace"]
fn what_a_kill_leaves_in_a_mounted_file_does_not_begin_as_a_list_and_goes_at_the_next_run() {
    for run in ["fetch", "follow"] {
        let site = Site::new(HOUR);
        site.publish(10, 5);
        kill_in_a_mounted_write(&site);
        assert_eq!(site.list()[0], 0);
        let offline = FETCH.replace("fetch", run) + " --socks5 127.0.0.1:1";
        let _next = with_mounted("list.txt", &site, &offline);
        assert!(eventually(|| site.list().is_empty()), "{run}");
    }
}

/// After a power cut, the first byte could otherwise be on the disk without the rest.
#[test]
#[ignore = "needs unshare and strace"]
fn a_mounted_file_is_synced_before_its_first_byte() {
    let site = Site::new(HOUR);
    let dir = site.folder.path();
    site.publish(10, 5);
    fs::write(dir.join("list.txt"), "").unwrap();
    let script = format!(
        "mount --bind list.txt list.txt && exec strace -f -qq -P list.txt -o calls \
         -e write,fsync,fdatasync \"$0\" {FETCH}"
    );
    let mut container = with_own_mounts(&site, &script);
    assert!(container.output().unwrap().status.success());
    let calls = fs::read_to_string(dir.join("calls")).unwrap();
    let are_syncs = Vec::from_iter(calls.lines().map(|it| it.contains("sync(")));
    assert!(are_syncs.ends_with(&[false, true, false, true]), "{calls}");
}

/// No program can prevent it: see "A kill while a mounted file is written" in docs/proven-limits.md.
#[test]
#[ignore = "needs unshare and strace"]
#[should_panic(expected = "part of a list")]
fn a_kill_leaves_a_mounted_file_whole_or_empty() {
    let site = Site::new(HOUR);
    let list = site.publish(10, 5);
    kill_in_a_mounted_write(&site);
    let left = site.list();
    assert!(left.is_empty() || left == list.text()[..], "part of a list");
}

#[test]
fn both_commands_warn_that_there_is_no_map() {
    for run in ["fetch", "follow"] {
        let site = Site::new(HOUR);
        let (dir, _) = (site.folder.path(), site.publish(10, 5));
        let mut client = command(dir, &(FETCH.replace("fetch", run) + " --map"));
        client.stderr(File::create(dir.join("log")).unwrap());
        let _client = Running(client.stdout(Stdio::null()).spawn().unwrap());
        let log = || fs::read_to_string(dir.join("log")).unwrap();
        assert!(
            eventually(|| log().contains("the whole list is held")),
            "{run}"
        );
    }
}
