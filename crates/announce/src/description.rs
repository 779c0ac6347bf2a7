//! What a relay or cache wants listed, which may change while it runs.

use std::net::SocketAddr;

use lanternway_format::{Descriptor, ExitPolicy, Nickname, Profile, PublicKey, Role, Standing};
use lanternway_net::system_time;
use tokio::sync::watch;

/// The descriptor that an [`Agent`](crate::Agent) keeps listed. Clones share it.
#[derive(Clone, Debug)]
pub struct Description(watch::Sender<Descriptor>);

impl Description {
    /// A copy of it. The agent signs a date and revision of its own, and this revision is the least.
    pub fn get(&self) -> Descriptor {
        self.0.borrow().clone()
    }

    /// The address that answers to probes must name.
    pub fn address(&self) -> Option<SocketAddr> {
        self.0.borrow().profile.address()
    }

    /// Edits it, and says whether that changed anything. If so, the agent uploads it at once.
    pub fn edit(&self, edit: impl FnOnce(&mut Descriptor)) -> bool {
        self.0.send_if_modified(|descriptor| {
            let before = descriptor.clone();
            edit(descriptor);
            *descriptor != before
        })
    }

    /// Wakes at each change from now on.
    pub fn changes(&self) -> watch::Receiver<Descriptor> {
        self.0.subscribe()
    }
}

impl From<Descriptor> for Description {
    fn from(descriptor: Descriptor) -> Self {
        Self(watch::Sender::new(descriptor))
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
        extras: Default::default(),
    };
    set_addresses(&mut profile, addresses);
    Descriptor {
        profile,
        published: system_time(),
        bandwidth,
        family_proof: None,
    }
}

/// Gives a profile these addresses and no others. Of several of one IP version, the last counts.
pub fn set_addresses(profile: &mut Profile, addresses: &[SocketAddr]) {
    (profile.ipv4, profile.ipv6) = (None, None);
    for address in addresses {
        match *address {
            SocketAddr::V4(address) => profile.ipv4 = Some(address),
            SocketAddr::V6(address) => profile.ipv6 = Some(address),
        }
    }
}
