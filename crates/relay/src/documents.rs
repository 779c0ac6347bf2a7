//! The documents from which the agent learns of its listing.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::panic::resume_unwind;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use lanternway_client::{Client, Directory, RefreshError, Unusable, WrongClock};
use lanternway_format::{
    AgeError, Document, LeanDocument, Network, Period, Span, Timestamp, Trust,
};
use lanternway_net::system_time;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use tracing::{debug, warn};

use crate::RelayError;
use crate::proofs::{Prover, Trees, warn_of_unsaved};

/// Far more than making and saving a proof takes.
const SLOW_PROOF: std::time::Duration = std::time::Duration::from_secs(10);

const SET_IT_RIGHT: &str = "set it right, though the agent goes by the authorities' time";

pub(crate) struct Documents {
    client: Client,
    clock_lead: ClockLead,
    /// The last list in use whose annex has come.
    newest: watch::Sender<Option<Document>>,
    trees: Trees,
    /// What came of the latest fetches of missed lists, so that the relays of a host make each once.
    missed: tokio::sync::Mutex<BTreeMap<Period, Option<LeanDocument>>>,
}

/// How far this machine's clock is ahead, in milliseconds. By a fast clock every document has expired, and
/// by a slow one each is fetched too late for its key proof.
///
/// Only the authorities can set the agent behind the machine's clock. Other servers can bring it back to
/// that, or take it ahead for as long as its newest list is current, which costs it no list.
#[derive(Clone, Default)]
struct ClockLead(Arc<Mutex<i64>>);

impl ClockLead {
    fn get(&self) -> MutexGuard<'_, i64> {
        self.0.lock().expect("no holder panics")
    }

    fn now(&self) -> Timestamp {
        Timestamp(system_time().0.saturating_sub_signed(*self.get()))
    }

    /// Takes up evidence against the corrected clock. Returns what is left of it for the client to report.
    /// `stale_from` is when the newest list goes stale.
    fn correct(
        &self,
        evidence: Option<WrongClock>,
        is_settled: bool,
        stale_from: Timestamp,
    ) -> Option<WrongClock> {
        let mut lead = self.get();
        let corrected = match evidence? {
            WrongClock::Ahead(by) => {
                let most = if is_settled { i64::MAX } else { (*lead).max(0) };
                lead.saturating_add(Span::from(by).0).min(most)
            }
            WrongClock::Behind(by) | WrongClock::ProvenBehind(by) => {
                let least = Span::between(stale_from, system_time()).0.min(*lead).min(0);
                lead.saturating_sub(Span::from(by).0).max(least)
            }
        };
        if std::mem::replace(&mut *lead, corrected) == corrected {
            return evidence;
        }
        let whole = Duration::from_millis(corrected.unsigned_abs());
        match corrected {
            0 => {}
            1.. => warn!("{}; {SET_IT_RIGHT}", WrongClock::Ahead(whole)),
            _ => warn!("{}; {SET_IT_RIGHT}", WrongClock::Behind(whole)),
        }
        None
    }
}

impl Documents {
    /// Without a folder they are held in memory only.
    pub fn open(network: Arc<Network>, dir: Option<PathBuf>) -> Result<Self, RelayError> {
        let clock_lead = ClockLead::default();
        let lead = clock_lead.clone();
        let mut builder = Client::builder(network)
            .in_memory()
            .checking_clock()
            .for_relay()
            .clock(move || lead.now());
        if let Some(dir) = dir {
            builder = builder.state_dir(dir);
        }
        Ok(Self {
            client: builder
                .build()
                .map_err(|it| RelayError::Client(it.into()))?,
            clock_lead,
            newest: watch::Sender::default(),
            trees: Trees::default(),
            missed: Default::default(),
        })
    }

    fn correct_clock(&self, evidence: Option<WrongClock>, is_settled: bool) -> Option<WrongClock> {
        let schedule = self.client.network().schedule();
        let stale_from = self.newest_period().map(|it| schedule.valid_until(it));
        (self.clock_lead).correct(evidence, is_settled, stale_from.unwrap_or_default())
    }

    pub fn newest(&self) -> Option<Document> {
        self.newest.borrow().clone()
    }

    /// The same, while clients would take it.
    pub fn usable(&self) -> Option<Document> {
        self.newest().filter(|it| self.is_usable(it.period()))
    }

    fn is_usable(&self, period: Period) -> bool {
        self.client.now() <= self.client.network().schedule().usable_until(period)
    }

    /// What tells who the authorities are, by the newest list held at that moment, of whatever age.
    pub fn trust(&self) -> impl Fn() -> Trust + Send + Sync + use<> {
        let client = self.client.clone();
        move || client.trust()
    }

    /// The newest period held, in use or not.
    pub fn newest_period(&self) -> Option<Period> {
        self.client.newest_period()
    }

    /// The period of the only list held, if that isn't valid yet, as by a slow clock none is.
    pub fn early_period(&self) -> Option<Period> {
        match self.client.directory() {
            Err(Unusable::Age(AgeError::NotYetValid { period, .. })) => Some(period),
            _ => None,
        }
    }

    /// The list in use, fetched now.
    pub async fn refresh(&self) -> Option<Directory> {
        self.catch_up_with_an_undoing().await;
        let refresh = match self.client.refresh().await {
            Err(RefreshError::NoList(error)) if error.clock.is_some() => {
                if let Some(wrong) = self.correct_clock(error.clock, error.clock_settled) {
                    warn!("{wrong}; {SET_IT_RIGHT}");
                }
                self.client.refresh().await
            }
            refresh => refresh,
        };
        Some(refresh.ok()?.directory)
    }

    /// The held list may name a voiding that was undone since, and the client would then refuse every true list.
    ///
    /// The network file can't settle that, as it may just be older than the voiding. The authorities are asked only once a
    /// cache has shown a list of such a period, so a voiding that stands costs them nothing.
    async fn catch_up_with_an_undoing(&self) {
        let network = self.client.network();
        let present = network.schedule().period_at(self.client.now());
        if self.client.trust().is_void(present)
            && !network.is_void(present)
            && let Some(held) = self.client.lists().pop()
            && let Some(list) = crate::missed::fetch(&self.client, &held, present).await
        {
            self.client.take_if_voiding_is_undone(&list).await;
        }
    }

    /// Follows the lists, and their annexes as soon as `annex_is_wanted`.
    pub async fn follow(&self, annex_is_wanted: impl Future<Output = ()>) -> Infallible {
        // A network that has published nothing yet still takes uploads, so no list is at first no fault.
        let period = self.client.network().schedule().length;
        let mut quiet_until = Instant::now() + 2 * period;
        let following = self.client.clone().follow_with(|refresh| match refresh {
            Ok(mut refresh) => {
                refresh.clock = self.correct_clock(refresh.clock, refresh.clock_settled);
                refresh.log();
            }
            Err(RefreshError::NoList(error)) => {
                let is_due = error.network_starts.is_none() && Instant::now() >= quiet_until;
                if is_due || error.suggests_upgrade() {
                    quiet_until = Instant::now() + period;
                    warn!("the agent can't see whether the relay is listed: {error}");
                } else {
                    debug!("{error}");
                }
                self.correct_clock(error.clock, error.clock_settled);
            }
        });
        let annexes = async {
            annex_is_wanted.await;
            loop {
                let held = self.newest().map(|document| document.period());
                // The list in use is an earlier one once the client has given up void ones.
                let _ = timeout(period / 8, self.client.directory_after(held)).await;
                if let Ok(directory) = self.client.directory()
                    && !self.take_annex(&directory).await
                {
                    tokio::time::sleep(period / 8).await;
                }
            }
        };
        // Twice in a prover's pause, so that its next try is a new one.
        let forgetting = async {
            loop {
                tokio::time::sleep(period / 16).await;
                self.trees.forget();
                self.missed.lock().await.clear();
            }
        };
        let undoings = async {
            loop {
                self.catch_up_with_an_undoing().await;
                tokio::time::sleep(period / 4).await;
            }
        };
        tokio::select! {
            never = following => never,
            never = undoings => never,
            never = forgetting => never,
            never = annexes => never,
        }
    }

    /// Waits until the newest list is in the folder, so that the next run needs only a delta. Lists must be followed meanwhile.
    pub async fn stored(&self) {
        loop {
            let shown = self.client.lists().last().map(|list| list.id());
            if shown.map(|list| list.period) >= self.client.trust().newest().map(|it| it.period) {
                return;
            }
            self.client.lists_changed(shown).await;
        }
    }

    /// Gives `prover` each list as soon as it has come, which is before clients switch to it.
    pub async fn keep_proved(&self, mut prover: Prover) -> Infallible {
        let mut earlier = None;
        prover.trees = self.trees.clone();
        loop {
            let lists = self.client.lists();
            let newest = lists.last().map(|list| list.id());
            let in_use = lists.first().cloned();
            let all = Vec::from_iter(earlier.take().into_iter().chain(lists));
            let update = move || {
                prover.update(&all);
                prover
            };
            // A large list takes long enough to delay the answers to probes.
            let mut update = tokio::task::spawn_blocking(update);
            let patience = self.client.network().schedule().length;
            let updated = match tokio::time::timeout(patience.min(SLOW_PROOF), &mut update).await {
                Ok(updated) => updated,
                Err(_) => {
                    warn_of_unsaved("the disk has not finished the write");
                    update.await
                }
            };
            prover = match updated {
                Ok(prover) => prover,
                Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
                Err(_) => std::future::pending().await, // The runtime is shutting down.
            };
            earlier = tokio::select! {
                () = self.client.lists_changed(newest) => None,
                missed = self.missed_list_or_pause(&prover, in_use) => missed,
            };
        }
    }

    /// After the pause, a fetch that failed and a folder that couldn't be written are tried again.
    async fn missed_list_or_pause(
        &self,
        prover: &Prover,
        in_use: Option<LeanDocument>,
    ) -> Option<LeanDocument> {
        let schedule = self.client.network().schedule();
        if let Some(in_use) = in_use {
            let missed = prover.missed(in_use.period()).into_iter();
            for period in missed.filter(|it| self.is_usable(*it)) {
                let mut fetched = self.missed.lock().await;
                let list = match fetched.get(&period) {
                    Some(list) => list.clone(),
                    None => crate::missed::fetch(&self.client, &in_use, period).await,
                };
                fetched.insert(period, list.clone());
                if list.is_some() {
                    return list;
                }
            }
        }
        tokio::time::sleep(schedule.length / 8).await;
        None
    }

    /// Makes a list the [`newest`](Self::newest), and returns whether its annex came.
    ///
    /// Only the annex shows the relay's revision. After the first, each comes as a small delta.
    pub async fn take_annex(&self, directory: &Directory) -> bool {
        let base = (self.newest()).filter(|it| it.period() <= directory.period());
        let whole = self.client.with_annex(directory, base.as_ref()).await;
        let whole = whole.inspect_err(|error| debug!("{error}"));
        (whole.map(|document| self.newest.send_replace(Some(document)))).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use lanternway_format::testing::{self, TestNetwork};
    use lanternway_format::{ToldTime, VoidPeriods};
    use lanternway_net::wire;
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    use super::*;

    const PERIOD: Duration = Duration::from_secs(16);

    #[test]
    fn only_the_authorities_set_the_agents_clock_back() {
        for (is_settled, expected) in [(false, Duration::ZERO), (true, PERIOD)] {
            let lead = ClockLead::default();
            lead.correct(Some(WrongClock::Ahead(PERIOD)), is_settled, system_time());
            assert_eq!(*lead.get(), Span::from(expected).0);
        }
    }

    #[test]
    fn a_slow_clock_is_corrected_but_never_past_the_newest_list() {
        let (lead, stale_from) = (ClockLead::default(), system_time() + 100 * PERIOD);
        let hear = |evidence| lead.correct(Some(evidence), false, stale_from);
        hear(WrongClock::Behind(PERIOD));
        assert_eq!(*lead.get(), -Span::from(PERIOD).0);
        hear(WrongClock::Behind(1000 * PERIOD));
        assert!(*lead.get() >= -Span::from(100 * PERIOD).0);
        hear(WrongClock::Ahead(1000 * PERIOD));
        assert_eq!(*lead.get(), 0);
    }

    #[test]
    #[ignore = "long"]
    fn a_proof_whose_write_stalls_is_warned_of() {
        let log = tempfile::NamedTempFile::new().unwrap();
        let subscriber = tracing_subscriber::fmt().with_writer(log.reopen().unwrap());
        let _logging = tracing::subscriber::set_default(subscriber.finish());
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder
            .enable_all()
            .max_blocking_threads(1)
            .build()
            .unwrap();
        let (_stall, disk) = std::sync::mpsc::channel::<()>();
        runtime.spawn_blocking(move || disk.recv());
        let (period, folder) = (Duration::from_secs(1), tempfile::tempdir().unwrap());
        let prover = Prover::open(testing::entry(0).id(), folder.path().into(), <_>::default());
        runtime.block_on(async {
            let documents = Documents::open(TestNetwork::new(system_time(), period).network, None);
            let documents = documents.unwrap();
            tokio::select! {
                biased;
                never = documents.keep_proved(prover) => match never {},
                () = async { tokio::time::sleep(2 * period).await } => {}
            }
        });
        let said = std::fs::read_to_string(&log).unwrap();
        assert!(said.contains("has not finished the write"), "{said}");
    }

    /// Sends the whole annex of `list`, and has nothing else.
    async fn answer(server: &TcpListener, list: &Document) -> std::io::Result<()> {
        let (mut stream, mut head) = (BufReader::new(server.accept().await?.0), String::new());
        while stream.read_line(&mut head).await? > 2 {}
        let path = wire::annex_update_path(list.period().0, 0);
        let (status, body) = match head.split(' ').nth(1) == Some(&path) {
            true => (200, lanternway_codec::encode_annex(None, list)),
            false => (404, Vec::new()),
        };
        let head = format!(
            "HTTP/1.1 {status} -\r\ncontent-length: {}\r\n\r\n",
            body.len()
        );
        stream.write_all(&[head.as_bytes(), &body].concat()).await
    }

    /// The client remembers only the void lists that it held last, and their annexes may never have come.
    #[tokio::test]
    #[ignore = "long"]
    async fn the_list_in_use_replaces_a_later_one_that_the_client_no_longer_knows_of() {
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", server.local_addr().unwrap());
        let net = TestNetwork::with(system_time(), PERIOD, |file| {
            (file.authorities.iter_mut()).for_each(|member| member.url = url.clone());
        });
        let [list, void] =
            [1, 1000].map(|it| net.sign(net.body(Period(it), None, vec![testing::entry(0)])));
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("document-1"), list.text()).unwrap();
        let documents = Documents::open(net.network.clone(), Some(folder.path().into())).unwrap();
        documents.newest.send_replace(Some(void));
        let serve = async {
            loop {
                let _ = answer(&server, &list).await;
            }
        };
        let mut newest = documents.newest.subscribe();
        tokio::select! {
            never = serve => never,
            never = documents.follow(async {}) => match never {},
            _ = timeout(3 * PERIOD, newest.changed()) => {}
        }
        assert_eq!(documents.newest().unwrap().id(), list.id());
    }

    /// The authority in this seat gives `list` to whoever asks, and signs that it uses the one of `in_use`.
    async fn testify(
        server: &TcpListener,
        net: &TestNetwork,
        seat: usize,
        list: &Document,
        in_use: Period,
    ) -> std::io::Result<()> {
        let (mut stream, mut head) = (BufReader::new(server.accept().await?.0), String::new());
        while stream.read_line(&mut head).await? > 2 {}
        let (time, lead_s) = (system_time(), 0);
        let body = match head.split_once(wire::TESTIMONY_PREFIX) {
            Some((_, nonce)) => {
                let told = ToldTime {
                    time,
                    lead_s,
                    in_use,
                };
                told.sign(
                    &net.network,
                    &net.signers[seat],
                    &nonce[..64].parse().unwrap(),
                )
            }
            None => lanternway_codec::encode_lean(None, &list.lean()),
        };
        let (name, period, length) = (wire::PERIOD, list.period(), body.len());
        let head =
            format!("HTTP/1.1 200 -\r\n{name}: {period}\r\ncontent-length: {length}\r\n\r\n");
        stream.write_all(&[head.as_bytes(), &body].concat()).await
    }

    /// The agent holds list 100, which voids all that follow. In period 120 each server offers a list of that, and all
    /// but `dissenters` authorities use it. Gives the newest period that the agent then holds.
    async fn after_sleeping_into_a_voiding(dissenters: impl Fn(&Trust) -> usize) -> Option<Period> {
        let (mut servers, hour) = (Vec::new(), Duration::from_secs(3600));
        for _ in 0..9 {
            servers.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
        }
        let net = TestNetwork::with(system_time() - 119 * hour - hour / 4, hour, |file| {
            for (member, server) in file.authorities.iter_mut().zip(&servers) {
                member.url = format!("http://{}", server.local_addr().unwrap());
            }
        });
        let [mut held, later] =
            [100, 120].map(|it| net.body(Period(it), None, vec![testing::entry(0)]));
        let (first, last) = (Period(101), Period(9000));
        (held.voidings.0).insert(VoidPeriods { first, last }, held.height);
        let (held, later) = (net.sign(held), net.sign(later));
        for (seat, server) in servers.into_iter().enumerate() {
            let in_use = if seat < dissenters(&net.trust()) {
                &held
            } else {
                &later
            }
            .period();
            let (net, later) = (net.clone(), later.clone());
            tokio::spawn(async move {
                loop {
                    let _ = testify(&server, &net, seat, &later, in_use).await;
                }
            });
        }
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("document-100"), held.text()).unwrap();
        let documents = Documents::open(net.network.clone(), Some(folder.path().into())).unwrap();
        documents.refresh().await;
        documents.newest_period()
    }

    #[tokio::test]
    async fn an_agent_that_has_missed_the_undoing_of_a_voiding_takes_the_list_that_a_quorum_uses() {
        let newest = after_sleeping_into_a_voiding(|trust| 9 - trust.committee().quorum());
        assert_eq!(newest.await, Some(Period(120)));
    }

    #[tokio::test]
    async fn an_agent_with_an_old_file_takes_no_void_list_on_the_word_of_fewer() {
        let newest = after_sleeping_into_a_voiding(|trust| 10 - trust.committee().quorum());
        assert_eq!(newest.await, Some(Period(100)));
    }
}
