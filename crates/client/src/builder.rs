//! Setting up a [`Client`].

use std::path::PathBuf;
use std::sync::Arc;

use lanternway_files::config::FileError;
use lanternway_format::{LeanDocument, Network, Timestamp, Trust};

use crate::holding::Holding;
use crate::opening::Found;
use crate::pins::Pins;
use crate::time::Clock;
use crate::{Client, Mirror, Progress, Reach, Roots, Router, Source};
use crate::{
    client::{Carrier, Routed, Routing, Settings},
    derived::Derivations,
    save_queue::Spawn,
};
use lanternway_download::Policy;
use lanternway_net::{Direct, Endpoint, Transport, system_time};

/// The choices for a [`Client`]. By default it connects directly. It needs a [`state_dir`](Self::state_dir).
#[must_use]
pub struct Builder {
    settings: Settings,
    state_dir: Option<PathBuf>,
    is_in_memory: bool,
    holding: Option<LeanDocument>,
    reach: Reach,
}

impl Builder {
    pub(crate) fn new(network: Arc<Network>) -> Self {
        let settings = Settings {
            network,
            transport: Arc::new(Direct),
            errands: Arc::default(),
            routing: Routing::default(),
            policy: Policy::default(),
            clock: Clock::new(Arc::new(system_time)),
            checks_clock: false,
            is_relay: false,
            holding: Holding::default(),
            derived: Derivations::default(),
            pins: Pins::default(),
            store: None,
            only: None,
            mirrors: Vec::new(),
            lasting_mirrors: Vec::new(),
            roots: Roots::default(),
            first: None,
            on_progress: Box::new(drop),
            spawn: crate::waiting::new_thread,
            #[cfg(feature = "testing")]
            blocks_on_saves: false,
        };
        Self {
            settings,
            state_dir: None,
            is_in_memory: false,
            holding: None,
            reach: Reach::default(),
        }
    }

    /// Keeps the guards and the newest documents in this folder, so that a restart shows the client to
    /// nobody new, and costs a delta or nothing.
    pub fn state_dir(mut self, folder: impl Into<PathBuf>) -> Self {
        self.state_dir = Some(folder.into());
        self
    }

    /// Does without a folder, unless one is given. Each start then draws new guards, and each is another chance for an
    /// attacker to be one. So it is only for a program that hides no user, such as a relay or a test.
    pub fn in_memory(mut self) -> Self {
        self.is_in_memory = true;
        self
    }

    /// Opens every connection with `transport`. If it is slow to connect, also set
    /// [`Policy::TUNNELLED`].
    pub fn transport(mut self, transport: impl Transport + 'static) -> Self {
        self.settings.transport = Arc::new(transport);
        self.settings.routing = Routing::Transport;
        self
    }

    /// Opens every connection through the network, with `router`, and sets [`Policy::TUNNELLED`].
    ///
    /// No server then sees the client, however long it sleeps. The state folder must have had a usable list once.
    pub fn router(self, router: impl Router + 'static) -> Self {
        self.routed(Carrier::Router(Box::new(router)))
    }

    /// The same for a router behind a proxy, which can ask [`Client::errand_to`] while no list is usable.
    pub fn proxy(self, proxy: impl Transport + 'static) -> Self {
        self.routed(Carrier::Proxy(Box::new(proxy)))
    }

    fn routed(self, carrier: Carrier) -> Self {
        let errands = self.settings.errands.clone();
        let routing = match carrier {
            Carrier::Router(_) => Routing::Router,
            Carrier::Proxy(_) => Routing::Proxy,
        };
        let mut builder = self.transport(Routed { errands, carrier });
        builder.settings.routing = routing;
        builder.policy(Policy::TUNNELLED)
    }

    /// Sets the patience and the limits of each download.
    pub fn policy(mut self, policy: Policy) -> Self {
        self.settings.policy = policy;
        self
    }

    /// Asks this server and no other.
    pub fn only(mut self, server: Endpoint) -> Self {
        self.settings.only = Some(vec![server]);
        self
    }

    /// Asks these servers and mirrors, and none that the network file or a list names.
    pub fn only_from(mut self, sources: impl IntoIterator<Item = Source>) -> Self {
        let servers = self.settings.only.get_or_insert_default();
        for source in sources {
            match source {
                Source::Server(server) if servers.contains(&server) => {}
                Source::Server(server) => servers.push(server),
                Source::Mirror(mirror) => {
                    self.settings.mirrors.push(mirror.clone());
                    self.settings.lasting_mirrors.push(mirror);
                }
            }
        }
        self
    }

    /// Asks these mirrors first, and the servers only if they lack the list. [`Client::set_mirrors`] changes them.
    pub fn mirrors(mut self, mirrors: impl IntoIterator<Item = Mirror>) -> Self {
        self.settings.mirrors.extend(mirrors);
        self
    }

    /// Recognises mirrors by these certificate authorities instead of the system's.
    pub fn tls_roots(mut self, roots: Roots) -> Self {
        self.settings.roots = roots;
        self
    }

    /// Makes this cache the first directory guard, whether or not the list names it. That choice isn't stored.
    /// A client that asks [only](Self::only_from) some sources has no guards, and refuses it.
    pub fn first_choice(mut self, cache: Endpoint) -> Self {
        self.settings.first = Some(cache);
        self
    }

    /// Starts paths only at guards that this program can connect to.
    pub fn reach(mut self, reach: Reach) -> Self {
        self.reach = reach;
        self
    }

    /// Calls `observe` as the bytes of a long download come, as in a cold start. It must not block.
    pub fn on_progress(mut self, observe: impl Fn(Progress) + Send + Sync + 'static) -> Self {
        self.settings.on_progress = Box::new(observe);
        self
    }

    /// Has `spawn` start each thread on which a call that isn't `async` uses the state folder. It may outlast that call.
    #[doc(hidden)]
    pub fn threads(mut self, spawn: Spawn) -> Self {
        self.settings.spawn = spawn;
        self
    }

    /// Saves on the caller's thread, so that a test in virtual time follows from its seed.
    #[cfg(feature = "testing")]
    pub fn blocking_on_saves(mut self) -> Self {
        self.settings.blocks_on_saves = true;
        self
    }

    /// Reads the time from `clock` instead of the system's.
    pub fn clock(mut self, clock: impl Fn() -> Timestamp + Send + Sync + 'static) -> Self {
        self.settings.clock = Clock::new(Arc::new(clock));
        self
    }

    /// Also lets the authorities settle whether the clock is fast, when a list seems overdue by it.
    ///
    /// That gives evidence which no cache can forge: see [`Refresh::clock_settled`](crate::Refresh). It is
    /// off because it shows each client with a fast clock to the authorities, once a period. Turn it on in
    /// a program that corrects its clock. See `journal/bugs/only-the-authorities-settle-the-time.md`.
    pub fn checking_clock(mut self) -> Self {
        self.settings.checks_clock = true;
        self
    }

    /// Holds each list whole, also where relays [prove their keys](crate::Directory::proves_keys).
    ///
    /// That gives the signed text, the annex and every relay's id. It is off because no path needs them there, and
    /// a new client would fetch about seven times the bytes. Turn it on in a program that shows or serves lists.
    /// See `journal/design/the-map-client.md`.
    pub fn whole_lists(mut self) -> Self {
        self.settings.holding.is_whole = true;
        self
    }

    /// Holds [whole lists](Self::whole_lists), and fetches each before most clients do if relays prove their keys.
    ///
    /// A relay so has its proof before a client asks for it. It is off because it spreads the downloads over a
    /// quarter of the time. Turn it on only in a relay's agent. See `journal/design/key-proofs.md`.
    pub fn for_relay(mut self) -> Self {
        self.settings.is_relay = true;
        self.whole_lists()
    }

    /// Starts with this document, such as one shipped with the program, unless the state folder
    /// has a newer one. It names caches, and for 768 periods it is a base for deltas.
    ///
    /// # Panics
    /// If the document was verified for another network.
    pub fn holding(mut self, document: impl Into<LeanDocument>) -> Self {
        let document = document.into();
        assert_eq!(
            document.body().network,
            self.settings.network.id(),
            "another network's document"
        );
        self.holding = Some(document);
        self
    }

    /// Refuses choices that are missing, or that would be dropped. The error has the choice's name in place of a path.
    #[doc(hidden)]
    pub fn check(&self) -> Result<(), FileError> {
        let refuse = |name: &str, cause| Err(FileError::new(name.as_ref(), cause));
        if self.state_dir.is_none() && !self.is_in_memory {
            let cure = "give a folder in which the guards outlast a restart, or call `in_memory` to draw new ones each time";
            return refuse("state_dir", cure);
        }
        if self.settings.first.is_some() && self.settings.only.is_some() {
            return refuse(
                "first_choice",
                "it can't be used with `only` or `only_from`",
            );
        }
        Ok(())
    }

    /// Makes the client. It reads and verifies the state folder, stores any guards that it draws, and
    /// connects to nothing. It fails if the reading takes over 20 s.
    pub fn build(self) -> Result<Client, FileError> {
        self.check()?;
        let trust = Trust::new(self.settings.network.clone());
        let Settings {
            clock,
            spawn,
            holding,
            ..
        } = &self.settings;
        let read =
            |folder| Found::in_time(folder, trust.clone(), clock.now(), holding.is_whole, *spawn);
        let found = self.state_dir.map(read).transpose()?.unwrap_or_default();
        let client = Client::new(self.settings, trust, found, self.holding, self.reach);
        client.errands().serve(&client);
        Ok(client)
    }
}

impl Client {
    /// Starts to set up a client of this network.
    pub fn builder(network: impl Into<Arc<Network>>) -> Builder {
        Builder::new(network.into())
    }
}
