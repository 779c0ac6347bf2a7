//! What can happen to an authority's folders between two starts, and whether it must then count as lost.
//!
//! Each history is played with and without birth times. Its verdict must hold through a start on a full disk too.

mod earlier;
mod upgrades;
mod verdicts;

use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt as _,
    path::PathBuf,
    process::Command,
    thread::{scope, sleep},
};

use tempfile::TempDir;

use self::{Step::*, Tool::*, Verdict::*, What::*};
use super::{file_id::HIDES_BIRTHS, tests::Folders, *};

/// Longer than the kernel's tick, so that no two steps have one time.
const TICK: Duration = Duration::from_millis(20);
/// Longer than the store allows for the writing of a file.
const WHILE: Duration = Duration::from_millis(5100);

#[derive(Clone, Copy, Debug)]
enum Step {
    /// This release runs, and makes a promise.
    Run,
    /// It runs, and reaches no peer.
    Trial,
    /// It starts, and can write nothing in the data folder.
    FullDisk,
    /// A start ends as soon as the data folder names it.
    CutAfterData,
    /// A run ends between a promise and its marker.
    CutBeforeMarker,
    /// The mode of every file is set between two promises of one run.
    ChmodInRun,
    /// A backup is made between two promises of one run.
    BackUpInRun,
    /// A start ends before the protocol has stored anything.
    CutBeforeProtocol,
    /// A document is written into, long after it was made.
    DamageDocument,
    /// The records' file of changes is removed, as by a script that knows only the database.
    RemoveChanges,
    /// It loses its second half, which passes for a write that a crash has cut short.
    CutChanges,
    Run0_4,
    /// Release 0.4 starts, and can write nothing in the data folder.
    FullDisk0_4,
    /// As [`BackUpInRun`], under release 0.4.
    BackUpIn0_4,
    Run0_3,
    /// Release 0.3 runs with another `runtime_dir`.
    Elsewhere0_3,
    RemoveTripwire,
    Reboot,
    Chmod,
    RenameFolders,
    /// `data_dir` goes to another disk.
    MoveData,
    MoveKeys,
    /// A backup of both folders is made with `cp -a`, and a while passes.
    BackUp,
    Restore(What, Tool),
    /// What follows is on the other of two hosts, which share the backup.
    OtherHost,
    /// The other host's records come here, in a file that gets their inode number. Only a birth could show that.
    TakeInode,
}

#[derive(Clone, Copy, Debug)]
enum What {
    Records,
    Data,
    DataAndLastRun,
    Both,
}

#[derive(Clone, Copy, Debug)]
enum Tool {
    /// Into the old files.
    Cp,
    /// The same, with the backup's times.
    CpA,
    /// After the old files are removed.
    RmCp,
    /// New files with the backup's times are renamed into place.
    Rsync,
}

const TOOLS: [Tool; 4] = [Cp, CpA, RmCp, Rsync];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Verdict {
    Kept,
    Lost,
}

struct World {
    here: Folders,
    other: Folders,
    backup: TempDir,
}

impl World {
    fn play(&mut self, step: Step) {
        let here = &self.here;
        let [keys, data] = [&here.config.keys, &here.config.data_dir].map(PathBuf::clone);
        match step {
            Run => here.promise(&mut here.start(), true),
            Trial => drop(here.start()),
            FullDisk => here.start_on_a_full_disk(),
            CutAfterData => here.cut_after_data(),
            CutBeforeMarker => here.promise(&mut here.start(), false),
            ChmodInRun => {
                let mut run = here.start();
                here.promise(&mut run, true);
                here.chmod();
                here.promise(&mut run, true);
            }
            BackUpInRun => {
                let mut run = here.start();
                here.promise(&mut run, true);
                self.play(BackUp);
                self.here.promise(&mut run, true);
            }
            CutBeforeProtocol => drop(here.open().unwrap()),
            DamageDocument => {
                let document = data.join(DOCUMENTS_FOLDER).join("1.snapshot");
                folders::claim(document.parent().unwrap()).unwrap();
                fs::write(&document, "document").unwrap();
                sleep(WHILE);
                fs::write(&document, "damaged").unwrap();
            }
            RemoveChanges => fs::remove_file(tail::path_of(&here.disk())).unwrap(),
            CutChanges => {
                let path = tail::path_of(&here.disk());
                let changes = fs::read(&path).unwrap();
                fs::write(path, &changes[..changes.len() / 2]).unwrap();
            }
            Run0_4 => here.run_0_4(true),
            FullDisk0_4 => here.run_0_4(false),
            BackUpIn0_4 => {
                here.run_0_4(true);
                self.play(BackUp);
                self.here.promise_in_0_4();
            }
            Run0_3 => here.run_0_3(),
            Elsewhere0_3 => {
                let other = here.journal().with_file_name("other");
                let usual = self.here.config.runtime_dir.replace(other);
                self.play(Run0_3);
                self.here.config.runtime_dir = usual;
            }
            RemoveTripwire => fs::remove_file(keys.join("tripwire.pledge")).unwrap(),
            Reboot => drop(fs::remove_file(here.journal())),
            Chmod => here.chmod(),
            RenameFolders => {
                let config = &mut self.here.config;
                for folder in [&mut config.keys, &mut config.data_dir] {
                    fs::rename(&*folder, folder.with_extension("new")).unwrap();
                    folder.set_extension("new");
                }
            }
            MoveData => {
                self.here.config.data_dir.set_extension("new");
                cp("-a", &data, &self.here.config.data_dir);
            }
            MoveKeys => {
                self.here.config.keys.set_extension("new");
                cp("-a", &keys, &self.here.config.keys);
            }
            BackUp => {
                cp("-a", &keys, &self.backup.path().join("keys"));
                cp("-a", &data, &self.backup.path().join("data"));
                sleep(WHILE);
            }
            Restore(what, tool) => {
                let from = |name| self.backup.path().join(name);
                match what {
                    Records => put(tool, &from("data").join(DISK_FILE), &here.disk()),
                    _ => put(tool, &from("data"), &data),
                }
                let name = "last-run";
                match what {
                    Both => put(tool, &from("keys"), &keys),
                    DataAndLastRun => put(tool, &from("keys").join(name), &keys.join(name)),
                    Records | Data => {}
                }
            }
            OtherHost => {
                std::mem::swap(&mut self.here, &mut self.other);
            }
            TakeInode => fs::rename(self.other.disk(), here.disk()).unwrap(),
        }
        sleep(TICK);
    }
}

fn cp(option: &str, from: &Path, to: &Path) {
    let status = Command::new("cp").arg(option).args([from, to]).status();
    assert!(status.unwrap().success());
}

fn put(tool: Tool, from: &Path, to: &Path) {
    if from.is_dir() {
        folders::claim(to).unwrap();
        for name in fs::read_dir(from)
            .unwrap()
            .map(|it| it.unwrap().file_name())
        {
            put(tool, &from.join(&name), &to.join(name));
        }
        return;
    }
    match tool {
        Cp => cp("--", from, to),
        CpA => cp("-a", from, to),
        RmCp => {
            folders::remove(to).unwrap();
            cp("--", from, to);
        }
        Rsync => {
            cp("-a", from, &to.with_extension("part"));
            fs::rename(to.with_extension("part"), to).unwrap();
        }
    }
}

/// What the protocol would read: the counts in the three places.
fn counts(stored: &Stored) -> [Option<u8>; 3] {
    PLACES.map(|place| Some(stored.get(&(place, MARKER_KEY.into()))?[0]))
}

const PLACES: [StoragePlace; 3] = [
    StoragePlace::Disk,
    StoragePlace::Keys,
    StoragePlace::Journal,
];

fn count(place: StoragePlace, count: u8) -> Change {
    let (key, value) = (MARKER_KEY.into(), Some(vec![count].into()));
    Change { place, key, value }
}

/// As the protocol's `Memory` judges what the store gives it.
fn judge(stored: &Stored) -> Verdict {
    let [count, marked, journaled] = counts(stored);
    let is_lost = stored.contains_key(&(StoragePlace::Disk, COPIED_KEY.into()))
        || Some(count.unwrap_or(0)) < marked.max(journaled);
    if is_lost { Lost } else { Kept }
}

impl Folders {
    /// Stores what the protocol does at its start, and returns the count too.
    fn start(&self) -> (Store, u8) {
        let (mut store, stored) = self.open().unwrap();
        let highest = counts(&stored).into_iter().flatten().max().unwrap_or(0);
        let mut changes = Vec::from(PLACES.map(|place| count(place, highest)));
        changes.retain(|it| it.place != StoragePlace::Keys || highest == 0);
        changes.push(tests::change(StoragePlace::Disk, COPIED_KEY, None));
        store.apply(&changes).unwrap();
        (store, highest)
    }

    fn promise(&self, (store, last): &mut (Store, u8), is_marked: bool) {
        *last += 1;
        let changes = PLACES.map(|place| count(place, *last));
        (store.apply(&changes[..if is_marked { 3 } else { 1 }])).unwrap();
    }

    fn cut_after_data(&self) {
        let obstacle = self.config.data_dir.join(table::NEW_FOLDER);
        folders::claim(&self.config.data_dir).unwrap();
        fs::write(&obstacle, "").unwrap();
        let (mut store, _) = self.open().unwrap();
        fs::remove_file(obstacle).unwrap();
        let marker = self.config.keys.join(MARKER_KEY);
        let before = marker.with_extension("before");
        fs::hard_link(&marker, &before).unwrap();
        let content = fs::read(&marker).unwrap();
        store.apply(&[]).unwrap();
        marker::unspend(&before, &content);
        fs::rename(before, marker).unwrap();
    }

    fn chmod(&self) {
        sleep(WHILE);
        for folder in [&self.config.keys, &self.config.data_dir] {
            for file in fs::read_dir(folder).unwrap() {
                fs::set_permissions(file.unwrap().path(), Permissions::from_mode(0o700)).unwrap();
            }
        }
    }
}

const ALWAYS: &[bool] = &[true, false];
const WITH_BIRTHS: &[bool] = &[true];
const WITHOUT_BIRTHS: &[bool] = &[false];

/// Plays each history, and each again with a start on a full disk at its end.
fn assert_all(expected: Verdict, births: &[bool], histories: &[&[Step]]) {
    let play = |steps: &[Step], has_births: bool| {
        HIDES_BIRTHS.set(!has_births);
        let mut world = World {
            here: Folders::in_memory(),
            other: Folders::in_memory(),
            backup: TempDir::new_in("/dev/shm").unwrap(),
        };
        steps.iter().for_each(|step| world.play(*step));
        let verdict = judge(&world.here.open().unwrap().1);
        (verdict != expected).then(|| format!("{verdict:?}, births {has_births}: {steps:?}"))
    };
    let wrong: Vec<_> = scope(|scope| {
        let mut plays = Vec::new();
        for steps in histories {
            for steps in [steps.to_vec(), [steps, &[FullDisk][..]].concat()] {
                for has_births in births {
                    let steps = steps.clone();
                    plays.push(scope.spawn(move || play(&steps, *has_births)));
                }
            }
        }
        (plays.into_iter().filter_map(|it| it.join().unwrap())).collect()
    });
    assert!(wrong.is_empty(), "wrongly {}", wrong.join("\nwrongly "));
}

fn with_each_tool(check: impl Fn(Tool) + Copy + Send) {
    scope(|scope| {
        for tool in TOOLS {
            scope.spawn(move || check(tool));
        }
    });
}
