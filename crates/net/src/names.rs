//! Turns host names into addresses, so that a name that gets no answer delays no other.
//!
//! The system's resolver blocks a thread, can't be cancelled, and takes many seconds to give up on a
//! silent name server. Callers that tried again meanwhile would fill any pool of threads. So a name has
//! at most one lookup under way in a process, on a thread of its own, and all who ask share it.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs as _};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use std::{io, process, thread};

use tokio::sync::watch;
use tokio::time::timeout;

use crate::{Endpoint, Host};

/// How long a lookup may take before the addresses that the name last had are used.
const PATIENCE: Duration = Duration::from_millis(500);

/// So many processes, each forked from the one before, have a table of their own. Later ones share the last.
const GENERATIONS: usize = 16;

static SYSTEM: Names = Names::new(|name| Ok((name, 0).to_socket_addrs()?.collect()));

impl Endpoint {
    /// The addresses that the name has now, in the system's order.
    pub async fn look_up(&self) -> io::Result<Vec<SocketAddr>> {
        self.find(async |name| SYSTEM.join(name)?.0.end().await)
            .await
    }

    /// Where to reach the server. While its name fails or is slow, that is where it last was, since a
    /// server may well outlast its name server or ours.
    pub async fn addresses(&self) -> io::Result<Vec<SocketAddr>> {
        self.find(async |name| SYSTEM.addresses(name).await).await
    }

    /// Waits until [`addresses`](Self::addresses) has some to give at once.
    pub(crate) async fn await_first_lookup(&self) -> io::Result<()> {
        let found = self.find(async |name| SYSTEM.first(name).await).await;
        found.map(drop)
    }

    async fn find<'a, F: Future<Output = Found>>(
        &'a self,
        by_name: impl FnOnce(&'a Arc<str>) -> F,
    ) -> Found {
        let mut found = match &self.host {
            Host::Ip(ip) => vec![SocketAddr::new(*ip, 0)],
            Host::Name(name) => by_name(name).await?,
        };
        found.iter_mut().for_each(|each| each.set_port(self.port));
        Ok(found)
    }
}

type Found = io::Result<Vec<SocketAddr>>;

struct Names {
    resolver: fn(&str) -> Found,
    /// Each with the id of its process, or 0. A fork may copy its parent's while that is locked.
    tables: [(AtomicU32, Mutex<Table>); GENERATIONS],
}

/// Only a program's own files and signed hand-overs name hosts, so this stays small.
type Table = BTreeMap<Arc<str>, Name>;

#[derive(Default)]
struct Name {
    last: Option<Vec<SocketAddr>>,
    has_failed: bool,
    under_way: Option<Lookup>,
}

#[derive(Clone)]
struct Lookup {
    /// The child of a fork has none of its parent's threads, and must not wait for one.
    process: u32,
    started: Instant,
    found: watch::Receiver<Option<Found>>,
}

impl Names {
    const fn new(resolver: fn(&str) -> Found) -> Self {
        Self {
            resolver,
            tables: [const { (AtomicU32::new(0), Mutex::new(Table::new())) }; GENERATIONS],
        }
    }

    async fn addresses(&'static self, name: &Arc<str>) -> Found {
        let (lookup, last) = self.join(name)?;
        let Some(last) = last else {
            return lookup.end().await;
        };
        Ok(lookup.end_soon().await.unwrap_or(last))
    }

    /// Only a name's first lookup is waited out, so that a silent name holds a command up once.
    async fn first(&'static self, name: &Arc<str>) -> Found {
        let known = (self.known().get(name)).map(|it| (it.last.clone(), it.has_failed));
        match known.unwrap_or_default() {
            (Some(last), _) => Ok(last),
            (None, true) => self.join(name)?.0.end_soon().await,
            (None, false) => self.join(name)?.0.end().await,
        }
    }

    /// The name's lookup, which starts now if none is under way, and the last addresses that it had.
    fn join(&'static self, name: &Arc<str>) -> io::Result<(Lookup, Option<Vec<SocketAddr>>)> {
        let mut known = self.known();
        let entry = known.entry(name.clone()).or_default();
        let lookup = match &entry.under_way {
            Some(lookup) if lookup.process == process::id() => lookup.clone(),
            _ => entry.under_way.insert(self.start(name.clone())?).clone(),
        };
        Ok((lookup, entry.last.clone()))
    }

    fn start(&'static self, name: Arc<str>) -> io::Result<Lookup> {
        let (tell, found) = watch::channel(None);
        thread::Builder::new()
            .name("lookup".into())
            .spawn(move || {
                let found = (self.resolver)(&name);
                let mut known = self.known();
                let entry = known.entry(name).or_default();
                entry.under_way = None;
                match &found {
                    Ok(addresses) => entry.last = Some(addresses.clone()),
                    Err(_) => entry.has_failed = true,
                }
                tell.send_replace(Some(found));
            })?;
        Ok(Lookup {
            process: process::id(),
            started: Instant::now(),
            found,
        })
    }

    fn known(&self) -> MutexGuard<'_, Table> {
        let own = process::id();
        let claim = |owner: &AtomicU32| owner.compare_exchange(0, own, Relaxed, Relaxed);
        let is_own = |(owner, _): &&_| claim(owner).err().is_none_or(|it| it == own);
        let [earlier @ .., last] = &self.tables;
        let (_, table) = earlier.iter().find(is_own).unwrap_or(last);
        table.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Lookup {
    async fn end_soon(self) -> Found {
        let patience = PATIENCE.saturating_sub(self.started.elapsed());
        let slow = |_| io::Error::other("no name server has answered for its name");
        timeout(patience, self.end()).await.map_err(slow)?
    }

    async fn end(mut self) -> Found {
        let found = self.found.wait_for(Option::is_some).await;
        match found.as_deref().ok().and_then(Option::as_ref) {
            Some(Ok(addresses)) => Ok(addresses.clone()),
            Some(Err(error)) => Err(io::Error::new(error.kind(), error.to_string())),
            None => Err(io::Error::other("the lookup ended with no result")),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU8, AtomicUsize, Ordering::SeqCst};

    use super::*;

    fn at(host: u8) -> Vec<SocketAddr> {
        vec![SocketAddr::from(([127, 0, 0, host], 0))]
    }

    fn never() -> Found {
        loop {
            thread::park();
        }
    }

    #[tokio::test]
    async fn a_silent_name_is_looked_up_once_however_many_ask_and_delays_no_other() {
        static SILENT_LOOKUPS: AtomicUsize = AtomicUsize::new(0);
        static NAMES: Names = Names::new(|name| match name {
            "silent" => {
                SILENT_LOOKUPS.fetch_add(1, SeqCst);
                never()
            }
            _ => Ok(at(1)),
        });
        let (silent, sound) = ("silent".into(), "sound".into());
        // More than the threads of a runtime's blocking pool.
        for _ in 0..600 {
            let attempt = timeout(Duration::ZERO, NAMES.addresses(&silent));
            assert!(attempt.await.is_err());
        }
        assert_eq!(NAMES.addresses(&sound).await.unwrap(), at(1));
        while SILENT_LOOKUPS.load(SeqCst) == 0 {
            thread::yield_now();
        }
        assert_eq!(SILENT_LOOKUPS.load(SeqCst), 1);
    }

    #[tokio::test]
    async fn a_forked_child_does_not_wait_for_a_lock_that_its_parent_held() {
        static NAMES: Names = Names::new(|_| Ok(at(1)));
        std::mem::forget(NAMES.known());
        NAMES.tables[0].0.store(process::id() + 1, SeqCst);
        assert_eq!(NAMES.addresses(&"peer".into()).await.unwrap(), at(1));
    }

    #[tokio::test]
    async fn a_slow_first_lookup_is_waited_out_and_one_after_a_failure_is_not() {
        static FAILURES: AtomicUsize = AtomicUsize::new(0);
        static NAMES: Names = Names::new(|name| match name {
            "slow" => {
                thread::sleep(2 * PATIENCE);
                Ok(at(1))
            }
            _ if FAILURES.fetch_add(1, SeqCst) == 0 => Err(io::Error::other("no such name")),
            _ => never(),
        });
        assert_eq!(NAMES.first(&"slow".into()).await.unwrap(), at(1));
        for cause in ["no such name", "no name server has answered"] {
            let error = NAMES.first(&"dead".into()).await.unwrap_err();
            assert!(error.to_string().starts_with(cause), "{error}");
        }
    }

    #[tokio::test]
    async fn a_name_is_followed_when_it_moves_and_keeps_its_addresses_when_it_fails_or_is_silent() {
        const FAILS: u8 = 0;
        const SILENT: u8 = 255;
        static ANSWER: AtomicU8 = AtomicU8::new(FAILS);
        static NAMES: Names = Names::new(|_| match ANSWER.load(SeqCst) {
            FAILS => Err(io::Error::other("no such name")),
            SILENT => never(),
            host => Ok(at(host)),
        });
        let name = "peer".into();
        let error = NAMES.addresses(&name).await.unwrap_err();
        assert_eq!(error.to_string(), "no such name");
        for host in [1, 2] {
            ANSWER.store(host, SeqCst);
            assert_eq!(NAMES.join(&name).unwrap().0.end().await.unwrap(), at(host));
        }
        for answer in [FAILS, SILENT] {
            ANSWER.store(answer, SeqCst);
            assert_eq!(NAMES.addresses(&name).await.unwrap(), at(2));
        }
    }
}
