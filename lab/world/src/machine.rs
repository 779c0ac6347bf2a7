//! What outlasts an authority's process, and what a restart can take of that.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use lanternway_format::{Document, Network, Period, Signer, Timestamp};
use lanternway_protocol::{Judge, Now, Start, StoragePlace, Stored};

/// An authority's key, folders and system clock.
pub struct Machine {
    /// The key that it starts with.
    pub signer: Signer,
    /// Its records.
    pub stored: Stored,
    /// Its archive, oldest first.
    pub documents: Vec<Document>,
    /// How far its system clock is from the true time.
    pub clock_ahead_ms: i64,
}

/// A copy of a machine's folders.
#[derive(Clone, Default)]
pub struct Backup {
    /// The records.
    pub stored: Stored,
    /// The archive.
    pub documents: Vec<Document>,
}

/// What a machine comes back with.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Restart {
    /// Whether the machine went down too, and the journal with it.
    pub reboots: bool,
    /// Its data folder.
    pub disk: Disk,
}

/// A data folder at a restart.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Disk {
    /// All that was synced, and perhaps some of what wasn't.
    Kept,
    /// A backup.
    Old,
    /// Nothing.
    Empty,
    /// A backup that takes the key folder back too.
    Snapshot,
}

impl Restart {
    /// Only the process ends.
    pub const PROCESS: Self = Self {
        reboots: false,
        disk: Disk::Kept,
    };

    /// The machine goes down, and comes back with this disk.
    pub const fn reboot(disk: Disk) -> Self {
        let reboots = true;
        Self { reboots, disk }
    }
}

impl Machine {
    /// One with empty folders and a right clock.
    pub fn new(signer: Signer) -> Self {
        Self {
            signer,
            stored: Stored::new(),
            documents: Vec::new(),
            clock_ahead_ms: 0,
        }
    }

    /// The newest document that it has published or started with.
    pub fn newest(&self) -> Option<&Document> {
        self.documents.last()
    }

    /// The period of that document, or 0.
    pub fn serves(&self) -> Period {
        self.newest().map_or(Period(0), |it| it.period())
    }

    /// What its clocks show at this true time.
    pub fn clocks(&self, time: Timestamp, monotonic: Duration) -> Now {
        let wall = Timestamp(time.0.saturating_add_signed(self.clock_ahead_ms));
        Now { wall, monotonic }
    }

    /// What an authority starts with here.
    pub fn boot(
        &self,
        network: &Arc<Network>,
        judge: impl Judge + 'static,
        seed: [u8; 32],
        now: Now,
    ) -> Start {
        Start {
            network: network.clone(),
            signer: self.signer.clone(),
            judge: Box::new(judge),
            stored: self.stored.clone(),
            document: self.newest().map(|it| (**it).clone()),
            seed,
            now,
        }
    }

    /// Keeps a record, or with `None` forgets it. Returns the one that was there.
    pub fn write(&mut self, name: (StoragePlace, String), value: Option<Bytes>) -> Option<Bytes> {
        match value {
            Some(value) => self.stored.insert(name, value),
            None => self.stored.remove(&name),
        }
    }

    /// Copies its folders.
    pub fn back_up(&self) -> Backup {
        Backup {
            stored: self.stored.clone(),
            documents: self.documents.clone(),
        }
    }

    /// Loses what this restart takes. An old disk or a snapshot goes back to the backup, which others ignore.
    pub fn lose(&mut self, restart: Restart, backup: Backup) {
        if restart.reboots {
            (self.stored).retain(|(place, _), _| *place != StoragePlace::Journal);
        }
        let backup = match restart.disk {
            Disk::Kept => return,
            Disk::Empty => Backup::default(),
            Disk::Old | Disk::Snapshot => backup,
        };
        let goes_back = |place: &StoragePlace| match place {
            StoragePlace::Disk => true,
            StoragePlace::Keys => restart.disk == Disk::Snapshot,
            StoragePlace::Journal => false,
        };
        self.stored.retain(|(place, _), _| !goes_back(place));
        let old = backup.stored.into_iter();
        (self.stored).extend(old.filter(|((place, _), _)| goes_back(place)));
        self.documents = backup.documents;
    }
}
