//! The client for Kotlin and Swift. UniFFI generates their code from this file and the records.

use std::collections::HashMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};

use crate::session::signals::Mask;
use crate::{
    App, Choice, Details, ErrandGuard, Failure, Hop, Keys, Options, Path, Reach, Refresh, Relay,
    Route, Session, SharedRandom, Status,
};

/// Fetches and verifies the list, and keeps it current on a thread of its own. Any thread may use it.
#[derive(uniffi::Object)]
struct Client(Session);

#[uniffi::export]
impl Client {
    /// Reads the state folder, and doesn't wait for a list.
    #[uniffi::constructor]
    fn new(options: Options) -> Result<Self, Failure> {
        Session::open(options).map(Self)
    }

    /// Brings the client up to the current period, even if it is dormant.
    async fn refresh(self: Arc<Self>) -> Result<Refresh, Failure> {
        self.run(|app| async move { app.refresh().await }).await
    }

    /// Refreshes and stores the result, all within this time, and leaves the client dormant. If the time runs out, the next
    /// call goes on from what has come. Unless it fails, the state folder isn't locked afterwards.
    async fn refresh_within(self: Arc<Self>, limit_ms: u32) -> Result<Status, Failure> {
        self.run(|app| async move { app.refresh_within(limit_ms).await })
            .await
    }

    /// Waits until a list of a later period is in use. With 0, any list will do.
    async fn list_after(self: Arc<Self>, period: u64) -> Result<Status, Failure> {
        self.run(|app| async move { Ok(app.list_after(period).await) })
            .await
    }

    /// What the client holds, and how it fares.
    fn status(&self) -> Result<Status, Failure> {
        Ok(self.0.app()?.status())
    }

    /// A path from the first of the client's guards that fits the route.
    fn path(&self, route: &Route) -> Result<Path, Failure> {
        self.0.app()?.path(route)
    }

    /// One hop.
    fn choose(&self, choice: &Choice) -> Result<Hop, Failure> {
        self.0.app()?.choose(choice)
    }

    /// What a hop must authenticate with, given the proof that it sent, if it needs one.
    fn keys(&self, hop: &Hop, proof: Vec<u8>) -> Result<Keys, Failure> {
        self.0.app()?.keys(&hop.target, &proof)
    }

    /// For the app's proxy, while no list is usable: the guards of which one may connect to `server` for the client.
    fn errand_guards(&self, server: &str) -> Result<Vec<ErrandGuard>, Failure> {
        self.0.app()?.errand_guards(server)
    }

    /// Checks the onion key that such a guard has authenticated with. Name `server` to it only after that.
    fn accept_errand_guard(
        &self,
        server: &str,
        address: &str,
        onion_key: &str,
    ) -> Result<(), Failure> {
        self.0
            .app()?
            .accept_errand_guard(server, address, onion_key)
    }

    /// The three guards that the client prefers among those that it can use, the best first.
    fn guards(&self) -> Result<Vec<Relay>, Failure> {
        self.0.app()?.guards()
    }

    /// The relays that paths may use.
    fn relays(&self) -> Result<Vec<Relay>, Failure> {
        self.0.app()?.relays()
    }

    /// The one among them that has this id or first address.
    fn relay(&self, name: &str) -> Result<Option<Relay>, Failure> {
        self.0.app()?.relay(name)
    }

    /// The list's shared random value.
    fn random(&self) -> Result<SharedRandom, Failure> {
        self.0.app()?.random()
    }

    /// Up to `count` relays that are responsible for `key` by that value, the first choice first.
    /// It fails if the value wasn't drawn, unless the options accept that.
    fn responsible_for(&self, key: Vec<u8>, count: u32) -> Result<Vec<Relay>, Failure> {
        self.0.app()?.responsible_for(&key, count)
    }

    /// Fetches the annex. Where relays prove their keys, that needs whole lists.
    async fn details(self: Arc<Self>) -> Result<Vec<Details>, Failure> {
        self.run(|app| async move { app.details().await }).await
    }

    /// The network's parameters. None is zero.
    fn params(&self) -> Result<HashMap<String, u32>, Failure> {
        self.0.app()?.params()
    }

    /// The parameters that may be zero or negative.
    fn int_params(&self) -> Result<HashMap<String, i32>, Failure> {
        self.0.app()?.int_params()
    }

    /// The list's signed text, or the map's if only that is held.
    fn document(&self) -> Result<String, Failure> {
        self.0.app()?.document()
    }

    /// The signed text of the list of this period among the status's splits.
    fn split_document(&self, period: u64) -> Result<Option<String>, Failure> {
        Ok(self.0.app()?.split_document(period))
    }

    /// Takes the MMDB files by which wishes find relays' countries and autonomous systems. An empty one stands for none.
    fn set_geography(&self, countries: Vec<u8>, systems: Vec<u8>) -> Result<(), Failure> {
        self.0.app()?.set_geography(countries, systems)
    }

    /// Starts paths only at guards that the app can connect to.
    async fn set_reach(self: Arc<Self>, reach: Reach) -> Result<(), Failure> {
        self.run(|app| async move { app.set_reach(reach).await })
            .await
    }

    /// A dormant client sends nothing by itself. On waking it catches up at once.
    fn set_dormant(&self, dormant: bool) -> Result<(), Failure> {
        self.0.app().map(|app| app.set_dormant(dormant))
    }

    /// Replaces the mirrors that the option `mirrors` named.
    fn set_mirrors(&self, urls: Vec<String>) -> Result<(), Failure> {
        self.0.app()?.set_mirrors(&urls)
    }

    /// Verifies and holds a list that was shipped or carried in. Returns whether it is newer than the one held.
    async fn import_list(self: Arc<Self>, text: Vec<u8>) -> Result<bool, Failure> {
        self.run(|app| async move { app.import_list(&text).await })
            .await
    }

    /// Has the client add this to the system's time, in place of any earlier offset.
    fn set_clock_offset(&self, offset_ms: i64) -> Result<(), Failure> {
        self.0.app()?.set_clock_offset(offset_ms)
    }

    /// Stores what is held. A dormant client holds no lock afterwards.
    async fn flush(self: Arc<Self>) -> Result<(), Failure> {
        self.run(|app| async move { app.flush().await }).await
    }
}

/// Keeps sockets out of a VPN's own tunnel.
#[uniffi::export(callback_interface)]
trait SocketProtector: Send + Sync {
    /// Returns whether the socket with this descriptor may be used, as `VpnService.protect` does. It must not block.
    fn protect(&self, socket: i32) -> bool;
}

/// Shows each new socket of every client in this process to `protector`, before it connects.
#[uniffi::export]
fn protect_sockets(protector: Option<Box<dyn SocketProtector>>) {
    crate::protect_sockets(
        protector.map(|it| Arc::new(move |socket: u64| it.protect(socket as i32)) as _),
    );
}

impl Client {
    /// It lets go of the client, or `close` would stop nothing while a call is pending.
    fn run<T, F>(
        self: Arc<Self>,
        call: impl FnOnce(App) -> F,
    ) -> impl Future<Output = Result<T, Failure>>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Failure>> + Send + 'static,
    {
        let mut task = self.0.start(call);
        poll_fn(move |context| {
            let waker = Waker::from(Arc::new(Elsewhere(
                context.waker().clone(),
                Mask::current(),
            )));
            Pin::new(&mut task).poll(&mut Context::from_waker(&waker))
        })
    }
}

/// Wakes the caller from a new thread. A coroutine without a dispatcher goes on in the thread that wakes it, and
/// would keep the client's own from following the list. That thread is then the caller's, so it gets the caller's signals.
struct Elsewhere(Waker, Mask);

impl Wake for Elsewhere {
    fn wake(self: Arc<Self>) {
        let (caller, mask) = (self.0.clone(), self.1);
        let go_on = move || {
            mask.apply();
            caller.wake();
        };
        if std::thread::Builder::new().spawn(go_on).is_err() {
            self.0.wake_by_ref();
        }
    }
}
