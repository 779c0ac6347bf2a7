//! The lists in the state folder. Most are stored as their changes from the one before.
//!
//! | File | Has |
//! |---|---|
//! | `document-N` | A whole list |
//! | `document-N.from-M` | A list, as its changes from that of period `M` |
//! | `document-N.map`, `document-N.map.from-M` | The same for a map. Clients of both forms may share the folder |
//! | `base-N`, with the same endings | Any of these, of a list that is given up, while a later one needs it |
//! | `document-N.unused` | Nothing. It says that this list hasn't come into use |
//!
//! A file appears whole or not at all, and a list is given up only after a newer one is durable. So a kill at any
//! moment can't set the folder back. No list is believed without being verified again.
//!
//! Nor can a second client, however long either is paused. One that removes files first renames them as bases, and
//! only then looks which are needed. One that writes changes makes their draft, and puts it in place only if their
//! base is then still held. So either the first sees the draft, or the second sees the renaming, and stores its
//! list whole. Between a client of maps and one of lists, a pause can still cost a download.

use std::collections::BTreeSet;
use std::path::PathBuf;

use lanternway_files::Draft;
use lanternway_files::config::FileError;
use lanternway_files::fs::{self, File};
use lanternway_format::{
    Form, LeanDocument, Period, Purpose, Statement, Timestamp, Trust, UnverifiedLean, VerifyError,
};

use super::names::{Listing, Name};
use super::{Store, chain, remove};
use crate::lists::Lists;
use crate::memory::Base;

const UNUSED_SUFFIX: &str = ".unused";
/// Of one period's, the first that is good is loaded.
const FORMS: [Form; 2] = [Form::List, Form::Map];

impl Store {
    /// The newest good document and, unless that has come into use, the one before it.
    pub fn load(&self, trust: &Trust, base: Base, now: Timestamp) -> Result<Lists, FileError> {
        loop {
            let periods = self.periods();
            let mut unread = periods.iter().rev();
            let mut load_next = |like: Option<&UnverifiedLean>| {
                let load = |period: &Period| self.load_period(*period, trust, like).transpose();
                unread.find_map(load).transpose()
            };
            let mut lists = Lists {
                next: load_next(None)?,
                ..Lists::default()
            };
            if let Some(newest) = lists.newest_period() {
                let schedule = trust.network().schedule();
                let is_marked = fs::exists(&self.unused_path(newest));
                let is_early = now < schedule.valid_after(newest);
                if is_early || is_marked {
                    // A base is kept after a later list has come into use, and so is no sign that none has.
                    let may_be_used =
                        |it: &LeanDocument| is_marked || base != Base::Earlier(Some(it.period()));
                    lists.current = load_next(lists.next.as_deref())?.filter(may_be_used);
                }
                // Earlier releases left no mark, but removed the earlier list at the switch.
                lists.is_next_unused = is_marked || lists.current.is_some();
            }
            // Another client may have replaced the files while they were read.
            if self.periods() == periods {
                return Ok(lists);
            }
        }
    }

    /// Whether a start would find a later list than `period`. A damaged or void file is none.
    pub fn has_good_after(&self, period: Option<Period>, trust: &Trust) -> bool {
        let mut held = self.periods().into_iter();
        held.any(|it| Some(it) > period && !matches!(self.load_period(it, trust, None), Ok(None)))
    }

    pub fn has(&self, period: Period) -> bool {
        self.periods().contains(&period)
    }

    pub fn has_as(&self, period: Period, form: Form) -> bool {
        self.listing(form).held().contains(&period)
    }

    /// It shares what it can with the list that is `like` it.
    pub fn load_period(
        &self,
        period: Period,
        trust: &Trust,
        like: Option<&UnverifiedLean>,
    ) -> Result<Option<LeanDocument>, FileError> {
        let load = |form| self.load_as(period, form, trust, like).transpose();
        FORMS.into_iter().find_map(load).transpose()
    }

    /// A damaged file only costs a download. Another network's is somebody's state, and is left alone.
    fn load_as(
        &self,
        period: Period,
        form: Form,
        trust: &Trust,
        like: Option<&UnverifiedLean>,
    ) -> Result<Option<LeanDocument>, FileError> {
        let files = self.files_of(period, form);
        let Some(path) = files.last() else {
            return Ok(None);
        };
        let damage = match chain::read(&files, like) {
            Ok(document) => match trust.verify(document.clone()) {
                Ok(document) => return Ok(Some(document)),
                Err(error @ VerifyError::OtherNetwork { .. }) if is_as_signed(&document) => {
                    let cause = format!("{error}; give each network its own state folder");
                    return Err(FileError::new(path, cause));
                }
                // Only earlier periods are tidied away, and this one may be years ahead.
                Err(VerifyError::Void(_)) => {
                    let _ = self.forget(|it| it == period);
                    return Ok(None);
                }
                Err(error) => FileError::new(path, error),
            },
            // Another client has renamed one of them.
            Err(_) if self.files_of(period, form) != files => {
                return self.load_as(period, form, trust, like);
            }
            Err(error) => FileError::new(path, error),
        };
        tracing::warn!("ignoring a damaged file: {damage}");
        Ok(None)
    }

    pub fn save(&self, document: &LeanDocument, is_unused: bool) -> Result<(), FileError> {
        self.make_folder()?;
        let (period, form) = (document.period(), document.form());
        if is_unused {
            // Without the mark, the worst is a wait for the top of the period.
            let _ = File::create(self.unused_path(period));
        }
        let is_stored = match self.listing(form).held().range(..=period).next_back() {
            // It is another client's, or damaged.
            Some(same) if *same == period => chain::has(&self.files_of(period, form), document),
            Some(earlier) => self.save_changes(*earlier, document)?,
            None => false,
        };
        if is_stored {
            return Ok(());
        }
        let path = self.path(Name::whole(period, form));
        let draft = || Draft::write_with(&path, |file| chain::write_whole(document, file));
        match self.with_room(draft)?.commit()? {
            true => Ok(()),
            false => Err(FileError::new(&path, "another client removed its draft")),
        }
    }

    /// Writes a draft. If that fails, it is given the room of the lists' drafts, which kills may have left.
    ///
    /// No other failure is a reason for that, since some of them may be other clients' saves.
    pub(super) fn with_room(
        &self,
        draft: impl Fn() -> Result<Draft, FileError>,
    ) -> Result<Draft, FileError> {
        draft().or_else(|_| {
            for file in self.file_names().unwrap_or_default() {
                if Draft::target_name(&file).and_then(Name::parse).is_some() {
                    let _ = remove(&self.folder.join(file));
                }
            }
            draft()
        })
    }

    /// Returns `false` if the list must be stored whole.
    fn save_changes(&self, from: Period, document: &LeanDocument) -> Result<bool, FileError> {
        let Some(file) = chain::next_file(&self.files_of(from, document.form()), document) else {
            return Ok(false);
        };
        let name = Name {
            from: Some(from),
            ..Name::whole(document.period(), document.form())
        };
        let draft = self.with_room(|| Draft::write(&self.path(name), &file))?;
        Ok(self.has_as(from, document.form()) && draft.commit()?)
    }

    pub fn mark_used(&self, period: Period) -> Result<(), FileError> {
        remove(&self.unused_path(period))
    }

    /// Gives up the lists of these periods, with their marks and what interrupted writes of them left.
    pub fn forget(&self, unwanted: impl Fn(Period) -> bool) -> Result<(), FileError> {
        for file in self.file_names()? {
            let path = self.folder.join(&file);
            // Release 0.3 gave its temporary files other endings than a draft has.
            let draft = file.strip_prefix('.').and_then(|it| it.split('.').next());
            let beside = draft.or(file.strip_suffix(UNUSED_SUFFIX));
            match Name::parse(beside.unwrap_or(&file)).filter(|it| unwanted(it.period)) {
                Some(_) if beside.is_some() => remove(&path)?,
                Some(mut name) if !name.is_base => {
                    name.is_base = true;
                    match fs::rename(&path, self.path(name)) {
                        Err(error) if fs::exists(&path) => {
                            return Err(FileError::new(&path, error));
                        }
                        _ => {}
                    }
                }
                _ => {}
            }
        }
        (self.unneeded(None)?.into_iter()).try_for_each(|name| self.remove_base(name))
    }

    /// After a pause this may be the name of a later file. So it is moved out of the way before the last look.
    fn remove_base(&self, name: Name) -> Result<(), FileError> {
        let (path, unique) = (self.path(name), crate::random::random::<u32>());
        let aside = self.folder.join(format!(".{name}.{unique:08x}.gone"));
        if fs::rename(&path, &aside).is_err() {
            // It has gone, or a full disk has no room for the longer name.
            return remove(&path);
        }
        if !self.unneeded(Some(name)).is_ok_and(|it| it.contains(&name)) {
            let _ = fs::rename(&aside, &path);
        }
        remove(&aside)
    }

    /// The bases that no list needs, among those in the folder and one `more`.
    fn unneeded(&self, more: Option<Name>) -> Result<Vec<Name>, FileError> {
        let files = self.file_names()?;
        let names = files
            .iter()
            .filter_map(|file| match Draft::target_name(file) {
                Some(target) => Name::parse(target).filter(|it| it.from.is_some()),
                None => Name::parse(file),
            })
            .chain(more);
        let listing = |form| Listing(names.clone().filter(|it| it.form == form).collect());
        Ok(FORMS.map(|form| listing(form).unneeded()).concat())
    }

    fn periods(&self) -> BTreeSet<Period> {
        FORMS
            .into_iter()
            .flat_map(|form| self.listing(form).held())
            .collect()
    }

    fn files_of(&self, period: Period, form: Form) -> Vec<PathBuf> {
        let chain = self.listing(form).chain(period).into_iter();
        chain.map(|name| self.path(name)).collect()
    }

    fn listing(&self, form: Form) -> Listing {
        let files = self.file_names().unwrap_or_default();
        let names = files.iter().filter_map(|it| Name::parse(it));
        Listing(names.filter(|it| it.form == form).collect())
    }

    fn file_names(&self) -> Result<Vec<String>, FileError> {
        let entries = fs::read_dir(&self.folder).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let mut entries = entries.map_err(|error| FileError::new(&self.folder, error))?;
        entries.retain(|it| !it.file_type().is_ok_and(|kind| kind.is_dir()));
        Ok(Vec::from_iter(
            entries.iter().flat_map(|it| it.file_name().into_string()),
        ))
    }

    fn path(&self, name: Name) -> PathBuf {
        self.folder.join(name.to_string())
    }

    fn unused_path(&self, period: Period) -> PathBuf {
        (self.folder).join(format!(
            "{}{UNUSED_SUFFIX}",
            Name::whole(period, Form::List)
        ))
    }
}

/// Whether the keys that a document names signed these very bytes, whoever those keys belong to.
/// That tells another network's document from one of ours whose `network` line is damaged.
fn is_as_signed(document: &UnverifiedLean) -> bool {
    let statement = Statement {
        purpose: Purpose::Document,
        network: document.unverified_body().network,
        period: document.unverified_body().period,
        subject: document.digest(),
    };
    let mut signatures = document.signatures().iter();
    signatures.any(|each| each.certificate.key.verify(&statement, &each.signature))
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::io::Write as _;
    use std::time::Duration;

    use lanternway_format::testing::{TestNetwork, entry};

    use super::*;

    struct Rig {
        test: TestNetwork,
        folder: tempfile::TempDir,
        store: Store,
    }

    impl Rig {
        /// It has stored the lists of periods 1 and 2.
        fn new() -> Self {
            let folder = tempfile::tempdir().unwrap();
            let rig = Self {
                test: TestNetwork::new(Timestamp::from_secs(60), Duration::from_secs(60)),
                store: Store::open(folder.path().into()).unwrap(),
                folder,
            };
            (1..3).for_each(|period| rig.store.save(&rig.list(period), false).unwrap());
            rig
        }

        fn list(&self, period: u64) -> LeanDocument {
            let entries = (0..500).map(entry).collect();
            (self
                .test
                .sign(self.test.body(Period(period), None, entries)))
            .lean()
        }

        fn load(&self, period: u64) -> Option<LeanDocument> {
            (self
                .store
                .load_period(Period(period), &self.test.trust(), None))
            .unwrap()
        }

        /// A pipe in the base's place pauses the save of period 3 once it has chosen that base.
        /// The pipe is gone by `meanwhile`, which is given the base's bytes.
        fn save_paused(&self, meanwhile: impl FnOnce(&[u8])) -> Result<(), FileError> {
            let base = self.folder.path().join("document-2.from-1");
            let bytes = fs::read(&base).unwrap();
            fs::remove_file(&base).unwrap();
            let made = std::process::Command::new("mkfifo").arg(&base).status();
            assert!(made.unwrap().success());
            std::thread::scope(|threads| {
                let saving = threads.spawn(|| self.store.save(&self.list(3), false));
                let mut pipe = File::create(&base).unwrap();
                fs::remove_file(&base).unwrap();
                meanwhile(&bytes);
                pipe.write_all(&bytes).unwrap();
                drop(pipe);
                saving.join().unwrap()
            })
        }
    }

    #[test]
    fn a_list_whose_base_is_removed_during_its_save_is_stored_whole() {
        let rig = Rig::new();
        rig.save_paused(|_| {}).unwrap();
        assert_eq!(rig.load(3), Some(rig.list(3)));
    }

    /// Release 0.4 takes the binary form for damage, and writes the same list over it.
    #[test]
    fn changes_still_apply_to_a_base_that_has_become_text() {
        let rig = Rig::new();
        fs::write(rig.folder.path().join("document-1"), rig.list(1).to_text()).unwrap();
        assert!(rig.load(2) == Some(rig.list(2)));
    }

    #[test]
    fn a_client_that_is_paused_before_a_removal_spares_a_later_base_of_that_name() {
        let rig = Rig::new();
        let path = |name| rig.folder.path().join(name);
        fs::remove_file(path("document-2.from-1")).unwrap();
        fs::rename(path("document-1"), path("base-1")).unwrap();
        let doomed = rig.store.unneeded(None).unwrap()[0];
        for period in 1..3 {
            rig.store.save(&rig.list(period), false).unwrap();
            rig.store.forget(|it| it.0 < period).unwrap();
        }
        rig.store.remove_base(doomed).unwrap();
        assert!(rig.load(2) == Some(rig.list(2)));
    }

    /// Whoever found such a list would give up the earlier ones for it, and the folder would be left with none.
    #[test]
    fn a_save_that_is_cut_short_shows_no_list_on_a_base_that_is_about_to_be_removed() {
        let rig = Rig::new();
        let path = |name| rig.folder.path().join(name);
        // The whole list then can't be written, as after a kill or on a full disk.
        fs::create_dir(path("document-3")).unwrap();
        let give_up = |bytes: &[u8]| fs::write(path("base-2.from-1"), bytes).unwrap();
        rig.save_paused(give_up).unwrap_err();
        assert!(rig.load(3).is_none());
    }

    #[test]
    fn other_drafts_are_removed_only_for_one_that_cannot_be_written() {
        let rig = Rig::new();
        let path = |name| rig.folder.path().join(name);
        let other = Draft::write(&path("document-9"), b"half a list").unwrap();
        fs::create_dir(path("document-3.from-2")).unwrap();
        rig.store.save(&rig.list(3), false).unwrap_err();
        assert!(!other.is_cancelled());
        let on_a_small_disk = || match other.is_cancelled() {
            true => Draft::write(&path("document-4"), b"a list"),
            false => Err(FileError::new(&path("document-4"), "no room")),
        };
        rig.store.with_room(on_a_small_disk).unwrap();
    }

    #[test]
    fn a_base_is_kept_for_changes_that_are_still_a_draft() {
        let rig = Rig::new();
        let changes = chain::next_file(&rig.store.files_of(Period(2), Form::List), &rig.list(3));
        let path = rig.folder.path().join("document-3.from-2");
        let draft = Draft::write(&path, &changes.unwrap()).unwrap();
        rig.store.forget(|period| period < Period(3)).unwrap();
        assert!(draft.commit().unwrap());
        assert!(rig.load(3) == Some(rig.list(3)));
    }
}
