//! Asking one mirror, and what the client makes of its answer.

use bytes::Bytes;
use std::pin::pin;

use lanternway_codec::mirror::{self, Base, Folder, Head, Update, Want};
use lanternway_download::{MirrorVisit, Offence, Prefix, unless_mishap};
use lanternway_format::{Digest, Document, DocumentId, Form, LeanDocument, Period, Trust};
use lanternway_net::time::Instant;

use super::race::Haul;
use crate::assembler::Assembler;
use crate::{Client, Mirror, Progress, Via};
use crate::{
    annex::{SILENT_PATIENCES, SLOW},
    lease::Lease,
};

/// So much of the name of a snapshot's start tells which mirror sent it.
const MIRROR_BYTES: usize = 16;

/// A mirror's folder, as this client reads it.
struct Reader<'a> {
    client: &'a Client,
    mirror: &'a Mirror,
    visit: MirrorVisit<'a>,
    lease: &'a Lease,
    base: Option<DocumentId>,
    /// What it is asked for.
    form: Form,
    began: Instant,
    newest_named: Option<Period>,
}

impl Client {
    /// The lists up to `seen` are passed over.
    pub(super) async fn ask_mirror(
        &self,
        mirror: &Mirror,
        wanted: Period,
        lease: &Lease,
        seen: Option<Period>,
    ) -> Haul {
        let mut reader = Reader::new(self, mirror, lease);
        let read = unless_mishap(pin!(async {
            let assembler = reader.update(wanted, seen).await;
            if !assembler.needs_whole {
                return assembler;
            }
            self.0.settings.holding.ask_for_whole();
            reader.update(wanted, seen).await
        }))
        .await;
        let assembler = read.unwrap_or_else(|mishap| {
            reader.visit.blame(mishap.into());
            Assembler::new(self, wanted, lease)
        });
        let Assembler { via, premature, .. } = assembler;
        let mut report = reader.visit.report;
        report.source = (via != Via::Unchanged || !premature.is_empty()).then(|| mirror.into());
        let vouchers = report.faults.iter().filter_map(|it| match it.offence {
            Offence::Stale { newest } => Some((Some(mirror.into()), newest)),
            _ => None,
        });
        Haul {
            vouchers: vouchers.collect(),
            visited: vec![mirror.clone()],
            via,
            report,
            premature,
            newest_named: reader.newest_named,
        }
    }

    pub(crate) async fn annex_from_mirror(
        &self,
        mirror: &Mirror,
        list: &LeanDocument,
        base: Option<&Document>,
    ) -> Result<Document, String> {
        // The request names the period, which beyond a lag of one is more than the bucket.
        let is_hidden = list.period().next() < self.schedule().period_at(self.now())
            && self.held().mirrors.first_list != Some(list.id())
            && !self.is_stale_news(list);
        if is_hidden {
            return Err("it wasn't asked, as it would learn how old the list is".into());
        }
        // A base would show that the client held the parent.
        let base = base.filter(|_| !self.is_stale_news(list));
        let (trust, lease) = (
            Trust::new(self.0.settings.network.clone()),
            Lease::default(),
        );
        let (reader, nonce) = (
            &mut Reader::new(self, mirror, &lease),
            crate::random::random(),
        );
        match unless_mishap(pin!(mirror::annex(reader, &trust, list, base, nonce))).await {
            Ok(whole) => whole.map_err(|error| error.to_string()),
            Err(mishap) => Err(mishap.to_string()),
        }
    }
}

impl<'a> Reader<'a> {
    fn new(client: &'a Client, mirror: &'a Mirror, lease: &'a Lease) -> Self {
        let settings = &client.0.settings;
        let visit = MirrorVisit::new(
            mirror,
            &*settings.transport,
            &settings.roots,
            &settings.policy,
            client.now(),
        );
        Self {
            client,
            mirror,
            visit,
            lease,
            base: None,
            form: Form::List,
            began: Instant::now(),
            newest_named: None,
        }
    }

    async fn update(&mut self, wanted: Period, seen: Option<Period>) -> Assembler<'a> {
        let client = self.client;
        let asking = Assembler::new(client, wanted, self.lease);
        let (base, held) = (asking.base.as_ref(), asking.newest);
        self.base = base.map(|it| it.id());
        // As from a cache, a client that is up to date takes the next list.
        let target = held.map_or(wanted, |it| it.next().max(wanted));
        let base = match base {
            Some(list) => {
                (client.floor_of(list.id(), target).await).map(|floor| Base { list, floor })
            }
            None => None,
        };
        let first_form = if asking.may_ask_for_map && !self.has_begun_whole_list() {
            Form::Map
        } else {
            Form::List
        };
        let given = client.held().mirrors.given.get(self.mirror).copied();
        self.form = base.map_or(first_form, |it| it.list.form());
        let want = Want {
            trust: &asking.trust,
            base,
            form: self.form,
            wanted: target,
            present: (client.schedule()).period_at(client.0.settings.clock.machine_time()),
            given: (given.filter(|it| Some(*it) <= held)).max(seen.filter(|it| *it < wanted)),
            nonce: crate::random::random(),
        };
        let update = mirror::update(self, want).await;
        if let (None, Ok(Update::List { document, .. })) = (&asking.base, &update) {
            client.held().mirrors.first_list = Some(document.id());
        }
        if let (Some(base), Ok(Update::List { document, .. })) = (self.base, &update)
            && document.period() < wanted
            && client.is_new_to_bucket(base, document.period())
            && client.is_agreed(1)
        {
            client.held().mirrors.stale_news = Some((document.id(), wanted));
        }
        if let Ok(Update::List {
            document,
            is_from_snapshot: true,
        }) = &update
        {
            (client.held().mirrors.given).insert(self.mirror.clone(), document.period());
        }
        // Another source may have brought a list meanwhile.
        let mut assembler = Assembler {
            began: self.began,
            resumed: matches!(
                update,
                Ok(Update::List {
                    is_from_snapshot: true,
                    ..
                })
            )
            .then_some(wanted),
            ..Assembler::new(client, wanted, self.lease)
        };
        let newest = match update {
            Ok(Update::List {
                document,
                is_from_snapshot,
            }) => Some(assembler.take(
                document,
                if is_from_snapshot {
                    Via::Snapshot
                } else {
                    Via::Delta
                },
            )),
            Ok(Update::Nothing { newest }) => newest,
            Err(error) => {
                self.visit.blame(error.into());
                return assembler;
            }
        };
        if assembler.via != Via::Unchanged {
            self.forget_start(true);
        }
        if let Some((early, _)) = assembler.premature.first() {
            self.visit.blame(Offence::Premature(early.period()));
        } else if assembler.newest < Some(wanted) && !assembler.needs_whole {
            self.visit.blame(Offence::Stale { newest });
        }
        assembler
    }

    /// What one mirror has sent is never resumed at another, or the two could recognise the client. So the name begins
    /// with whose it is, and with what that was asked for.
    fn name_of(&self, snapshot: Digest) -> Digest {
        let mut name = Digest::of_value(&self.mirror.to_string());
        name.0[MIRROR_BYTES..].copy_from_slice(&snapshot.0[MIRROR_BYTES..]);
        name.0[MIRROR_BYTES] = (self.form == Form::Map).into();
        name
    }

    /// Whether this mirror was asked for more than the map before, and has begun to send it. No other source is told so.
    fn has_begun_whole_list(&self) -> bool {
        let held = self.client.held();
        let own = &Digest::of_value(&self.mirror.to_string()).0[..MIRROR_BYTES];
        let is_own_list =
            |it: &Prefix| it.outline.0.starts_with(own) && it.outline.0[MIRROR_BYTES] == 0;
        self.client.0.settings.holding.is_whole
            && held.base().is_none()
            && held.prefix.as_ref().is_some_and(is_own_list)
    }

    /// Forgets the start that this mirror has sent, of whichever snapshot.
    ///
    /// A client of whole lists may be sent a map first, so one of the other form goes only if `is_done`.
    fn forget_start(&self, is_done: bool) {
        let own = self.name_of(Digest([0; 32]));
        let own = &own.0[..MIRROR_BYTES + usize::from(!is_done)];
        let start = (self.client.held().prefix).take_if(|it| it.outline.0.starts_with(own));
        if start.is_some() {
            self.client.start_save();
        }
    }
}

impl Folder for Reader<'_> {
    type Error = Offence;

    async fn open(
        &mut self,
        path: &str,
        from_byte: usize,
        last_byte: Option<usize>,
    ) -> Result<Head, Offence> {
        self.visit.open(path, from_byte, last_byte).await
    }

    async fn read(&mut self, into: &mut Vec<u8>) -> Result<bool, Offence> {
        self.visit.read(into).await
    }

    fn may_be_cut(&self, offence: &Offence) -> bool {
        self.visit.may_be_cut(offence)
    }

    fn hang_up(&mut self) {
        self.visit.hang_up();
    }

    fn kept(&mut self, snapshot: Digest) -> Vec<u8> {
        let prefix = self.client.held().prefix.clone();
        let own = prefix.filter(|it| it.outline == self.name_of(snapshot));
        if own.is_none() {
            self.forget_start(false);
        }
        own.map_or(Vec::new(), |it| it.bytes.into())
    }

    fn keep(&mut self, snapshot: Digest, start: &[u8]) {
        let outline = self.name_of(snapshot);
        if start.is_empty() {
            self.client
                .held()
                .prefix
                .take_if(|it| it.outline == outline);
        } else if !self.client.would_displace_list(Some(start)) {
            // At once, since the program may be killed at any moment.
            let bytes = Bytes::copy_from_slice(start);
            self.client.held().prefix = Some(Prefix {
                outline,
                bytes,
                goal: None,
            });
            (self.lease).handle_part(&mut self.client.held().mirrors.precedence);
            self.client.start_save();
        }
    }

    fn progress(&mut self, received_bytes: usize, total_bytes: usize) {
        let settings = &self.client.0.settings;
        if self.began.elapsed() < SLOW {
            self.lease
                .renew(settings.policy.patience * SILENT_PATIENCES);
        }
        (settings.on_progress)(Progress {
            received_bytes: received_bytes as u64,
            total_bytes: Some(total_bytes as u64),
        });
    }

    fn note_newest(&mut self, period: Option<Period>) {
        self.newest_named = period;
    }

    fn note_misfit(&mut self, disputes: bool) {
        if let Some(base) = self.base {
            self.client.held().mirrors.hide(base).is_disputed |= disputes;
        }
    }
}
