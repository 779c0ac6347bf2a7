//! Keeps one relay or cache listed.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use lanternway_format::admission::MAX_DATE_ERROR;
use lanternway_format::{
    Descriptor, Document, Entry, ExitPolicy, Network, Nickname, Period, Profile, PublicKey, Role,
    SecretKey, SignedDescriptor, Standing, Timestamp, Trust, Word,
};
use lanternway_net::{Tcp, Transport};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::{Acknowledgement, NoReceipt, upload_to_any};

/// How long one authority has before the next is asked as well.
pub const PATIENCE: Duration = Duration::from_secs(2);
const FIRST_RETRY: Duration = Duration::from_millis(250);
const MAX_LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// Uploads a descriptor until it has a receipt, and again whenever a document lacks it.
///
/// A listing lasts for as long as the probes are answered, so nothing is uploaded on a timer.
pub struct Agent {
    trust: Trust,
    key: SecretKey,
    signed: SignedDescriptor,
    first_choice: Option<Word>,
    transport: Arc<dyn Transport>,
}

/// What an [`Agent`] has to tell.
#[derive(Debug)]
pub enum Event<'a> {
    /// This descriptor has a verified receipt.
    Acknowledged(&'a SignedDescriptor, &'a Acknowledgement),
    /// Every authority was tried in vain. They will be tried again.
    Failed {
        /// How each failed.
        error: &'a NoReceipt,
        /// See [`NoReceipt::is_refusal`].
        is_refusal: bool,
    },
    /// This period's document is the first to list it since the receipt, or changes its flags.
    Listed(Period, &'a Entry),
    /// This period's document lacks it, so it will be uploaded again.
    Missing(Period),
}

impl Agent {
    /// An agent for `descriptor`, whose identity must be `key`'s. It raises the revision as needed.
    pub fn new(network: Arc<Network>, key: SecretKey, descriptor: Descriptor) -> Self {
        let signed = descriptor.sign(&network, &key);
        Self {
            trust: Trust::new(network),
            key,
            signed,
            first_choice: None,
            transport: Arc::new(Tcp),
        }
    }

    /// Tries this authority before the others, which are tried in random order.
    #[must_use]
    pub fn prefer(self, authority: Option<Word>) -> Self {
        Self {
            first_choice: authority,
            ..self
        }
    }

    /// Opens connections with `transport` instead of directly.
    #[must_use]
    pub fn through(self, transport: Arc<dyn Transport>) -> Self {
        Self { transport, ..self }
    }

    /// Runs until `report` breaks.
    ///
    /// `newest` gives the newest verified document, if there is one yet. From it the agent
    /// learns of its listing, and of authorities that replaced those in the network file.
    pub async fn run<T>(
        mut self,
        newest: impl Fn() -> Option<Document>,
        mut report: impl FnMut(Event<'_>) -> ControlFlow<T>,
    ) -> T {
        loop {
            if let ControlFlow::Break(result) = self.get_listed(&newest, &mut report).await {
                return result;
            }
            self.revise_above(self.revision());
        }
    }

    /// Gets a receipt, then watches the documents until one lacks the descriptor.
    async fn get_listed<T>(
        &mut self,
        newest: &impl Fn() -> Option<Document>,
        report: &mut impl FnMut(Event<'_>) -> ControlFlow<T>,
    ) -> ControlFlow<T> {
        let period_length = self.trust.network().schedule().length;
        let mut retry = FIRST_RETRY;
        let acknowledgement = loop {
            if let Some(document) = newest() {
                self.learn(&document);
            }
            match self.upload().await {
                Ok(acknowledgement) => break acknowledgement,
                Err(error) => report(Event::Failed {
                    error: &error,
                    is_refusal: error.is_refusal(&self.trust),
                })?,
            }
            // At random, so that the relays that an outage held up don't all return together.
            let pause = retry.mul_f64(rand::rng().random_range(0.5..1.0));
            tokio::time::sleep(pause).await;
            retry = (retry * 2).min(period_length / 4).max(FIRST_RETRY);
        };
        report(Event::Acknowledged(&self.signed, &acknowledgement))?;

        let (mut unseen, mut flags) = (acknowledgement.listed_from, None);
        loop {
            if let Some(document) = newest().filter(|document| document.period() >= unseen) {
                unseen = document.period().next();
                let entry = document.body().entry(&self.key.public());
                let Some(entry) = entry.filter(|entry| entry.profile.revision >= self.revision())
                else {
                    return report(Event::Missing(document.period()));
                };
                if flags.replace(entry.flags) != Some(entry.flags) {
                    report(Event::Listed(document.period(), entry))?;
                }
            }
            tokio::time::sleep((period_length / 20).min(MAX_LOOK_INTERVAL)).await;
        }
    }

    fn learn(&mut self, document: &Document) {
        self.trust.learn(document);
        if let Some(Entry { profile, .. }) = document.body().entry(&self.key.public())
            && profile.revision >= self.revision()
            && profile != self.signed.profile()
        {
            self.revise_above(profile.revision);
        }
    }

    /// Tries every authority, and once more if they ask for a higher revision.
    async fn upload(&mut self) -> Result<Acknowledgement, NoReceipt> {
        if Timestamp::now().since(self.signed.descriptor().published) > MAX_DATE_ERROR / 2 {
            self.revise_above(self.revision());
        }
        let error = match self.try_each_authority().await {
            Ok(acknowledgement) => return Ok(acknowledgement),
            Err(error) => error,
        };
        let conflicts = error.conflicts();
        if conflicts.is_empty() {
            return Err(error);
        }
        // A liar could name the last revision there is, and so retire this key for good. Only a
        // figure that an honest authority reaches is believed; else the revision creeps up.
        let vouched = conflicts.get(self.trust.committee().liars()).copied();
        self.revise_above(vouched.unwrap_or(0).max(self.revision()));
        self.try_each_authority().await
    }

    async fn try_each_authority(&self) -> Result<Acknowledgement, NoReceipt> {
        let mut authorities: Vec<_> = self.trust.committee().members().iter().collect();
        authorities.shuffle(&mut rand::rng());
        authorities.sort_by_key(|authority| Some(&authority.name) != self.first_choice.as_ref());
        upload_to_any(
            &*self.transport,
            &self.trust,
            &authorities,
            &self.signed,
            PATIENCE,
        )
        .await
    }

    fn revision(&self) -> u32 {
        self.signed.profile().revision
    }

    fn revise_above(&mut self, revision: u32) {
        let mut descriptor = self.signed.descriptor().clone();
        descriptor.profile.revision = revision.saturating_add(1);
        descriptor.published = Timestamp::now();
        self.signed = descriptor.sign(self.trust.network(), &self.key);
    }
}

/// The first descriptor of this release at these addresses: no exit, no family, no onion key.
///
/// Of several addresses of one IP version, the last counts.
pub fn describe(
    role: Role,
    identity: PublicKey,
    nickname: Nickname,
    addresses: &[SocketAddr],
    bandwidth: u32,
) -> Descriptor {
    let mut profile = Profile {
        role,
        identity,
        revision: 1,
        nickname,
        onion_key: PublicKey::default(),
        ipv4: None,
        ipv6: None,
        version: env!("CARGO_PKG_VERSION")
            .parse()
            .expect("a version is a word"),
        policy: ExitPolicy::reject_all(),
        family: None,
        probe_port: None,
        contact: None,
        standing: Standing::Active,
    };
    for address in addresses {
        match *address {
            SocketAddr::V4(address) => profile.ipv4 = Some(address),
            SocketAddr::V6(address) => profile.ipv6 = Some(address),
        }
    }
    Descriptor {
        profile,
        published: Timestamp::now(),
        bandwidth,
        family_proof: None,
    }
}

/// Keeps a cache listed, and logs how that goes. The caller answers probes at `address`.
pub async fn announce_cache(
    network: Arc<Network>,
    key: SecretKey,
    address: SocketAddr,
    nickname: Nickname,
    capacity_kb_s: u32,
    newest: impl Fn() -> Option<Document>,
) -> Infallible {
    let descriptor = describe(
        Role::Cache,
        key.public(),
        nickname,
        &[address],
        capacity_kb_s,
    );
    let report = |event: Event<'_>| {
        event.log();
        ControlFlow::Continue(())
    };
    Agent::new(network, key, descriptor)
        .run(newest, report)
        .await
}

impl Event<'_> {
    /// Writes it to the log.
    pub fn log(&self) {
        match self {
            Self::Acknowledged(
                descriptor,
                Acknowledgement {
                    authority,
                    listed_from,
                    ..
                },
            ) => {
                let revision = descriptor.profile().revision;
                tracing::info!(%authority, revision, listed_from = listed_from.0, "the upload has a receipt");
            }
            Self::Failed { error, .. } => tracing::warn!("{error}"),
            Self::Listed(period, entry) => {
                tracing::info!(period = period.0, flags = %entry.flags, weight = entry.weight, "listed");
            }
            Self::Missing(period) => {
                tracing::warn!(period = period.0, "not listed; uploading again")
            }
        }
    }
}
