//! What releases 0.3 and 0.4 write. A committed folder is always a copy, so only these can make an original.
//! `checker/outside/test_upgrade.py` plays the main histories with the real release 0.4.

use lanternway_files::config;
use lanternway_net::Clock;
use redb::{Database, TableDefinition};
use serde::Serialize;

use super::*;
use crate::store::{
    file_id::FileId,
    tests::{IDENTITY, NETWORK},
};

impl Folders {
    pub(super) fn run_0_4(&self, has_room: bool) {
        let (label, keys) = (self.label_journal(), &self.config.keys);
        let mut disk = Table::open(&self.disk()).unwrap();
        let before = disk.label().map(|it| it.run).filter(|_| !has_room);
        let runs = Bytes::from(binary::seal(&(label.run, before)));
        Marker::new(keys, "last-run").write(&runs).unwrap();
        if !has_room {
            return self.change_journal("relabeling", &runs);
        }
        disk.set_label(&label).unwrap();
        drop(disk);
        self.promise_in_0_4();
        let set = config::write_atomically_with(&keys.join("tripwire.pledge"), |file| {
            let content = (FileId::of(&file.metadata()?), label.run);
            std::io::Write::write_all(file, &binary::seal(&(&content, Digest::of_value(&content))))
        });
        set.unwrap();
    }

    pub(super) fn promise_in_0_4(&self) {
        let mut disk = Table::open(&self.disk()).unwrap();
        let count = Bytes::from(vec![
            disk.records().get(MARKER_KEY).map_or(1, |it| it[0] + 1),
        ]);
        disk.apply(&[(MARKER_KEY, Some(&count))].into()).unwrap();
        let summed_in = (disk.commits(), disk.label().unwrap().run);
        drop(disk);
        self.note("summed-in", &summed_in);
        self.note("made-as", &FileId::of(&self.disk().metadata().unwrap()));
        Marker::new(&self.config.keys, MARKER_KEY)
            .write(&count)
            .unwrap();
        self.change_journal(MARKER_KEY, &count);
    }

    /// It gives the tripwire a checksum, and labels the data in place.
    pub(super) fn run_0_3(&self) {
        let (label, keys) = (self.label_journal(), &self.config.keys);
        if let Ok(bare) = fs::read(keys.join("tripwire.pledge")) {
            pledges::write(keys, "tripwire", Some(&bare)).unwrap();
        }
        match self.disk().exists() {
            true => self.note("label", &label),
            false => Table::open(&self.disk())
                .unwrap()
                .set_label(&label)
                .unwrap(),
        }
    }

    fn label_journal(&self) -> Label {
        claim_all(
            &self.config,
            self.journal().parent().unwrap(),
            NETWORK,
            IDENTITY,
        )
        .unwrap();
        let label = Label {
            network: NETWORK,
            identity: IDENTITY,
            boot: folders::boot_id(),
            run: Clock::system().now(),
        };
        Table::open(&self.journal())
            .unwrap()
            .set_label(&label)
            .unwrap();
        self.change_journal("clock", &Bytes::new());
        label
    }

    fn change_journal(&self, key: &str, value: &Bytes) {
        let mut journal = Table::open(&self.journal()).unwrap();
        journal.apply(&[(key, Some(value))].into()).unwrap();
        let count_file = self.journal().with_file_name(COUNT_FILE);
        checked::write(&count_file, &binary::seal(&journal.commits())).unwrap();
    }

    /// Sets a single value in the data folder's file, in place.
    pub fn note(&self, name: &str, value: &impl Serialize) {
        let database = Database::open(self.disk()).unwrap();
        let transaction = database.begin_write().unwrap();
        let table = transaction.open_table(TableDefinition::<(), &[u8]>::new(name));
        table.unwrap().insert((), &binary::seal(value)[..]).unwrap();
        transaction.commit().unwrap();
    }
}
