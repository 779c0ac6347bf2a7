//! Version 1 of the descriptor, which stored certificates and relays' folders may hold.

use std::net::{SocketAddrV4, SocketAddrV6};

use serde::{Deserialize, Serialize};

use crate::{
    Descriptor, ExitPolicy, Nickname, Profile, PublicKey, Role, Signature, Standing, Timestamp,
    Word,
};

#[derive(Serialize, Deserialize)]
pub(crate) struct DescriptorV1 {
    role: Role,
    identity: PublicKey,
    revision: u32,
    nickname: Nickname,
    onion_key: PublicKey,
    ipv4: Option<SocketAddrV4>,
    ipv6: Option<SocketAddrV6>,
    version: Word,
    policy: ExitPolicy,
    family: Option<PublicKey>,
    published: Timestamp,
    bandwidth: u32,
    family_proof: Option<Signature>,
}

impl From<DescriptorV1> for Descriptor {
    fn from(old: DescriptorV1) -> Self {
        Self {
            profile: Profile {
                role: old.role,
                identity: old.identity,
                revision: old.revision,
                nickname: old.nickname,
                onion_key: old.onion_key,
                ipv4: old.ipv4,
                ipv6: old.ipv6,
                version: old.version,
                policy: old.policy,
                family: old.family,
                probe_port: None,
                contact: None,
                standing: Standing::Active,
                extras: Default::default(),
            },
            published: old.published,
            bandwidth: old.bandwidth,
            family_proof: old.family_proof,
        }
    }
}
