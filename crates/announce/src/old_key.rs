//! An onion key or an address that stays listed because its successor gets no receipt.

use std::net::SocketAddr;

use lanternway_format::admission::{Prefix, Width};
use lanternway_format::{Body, Descriptor, Profile, Standing};

/// Whether the next documents show an onion key that `own` has replaced. `promised` is the last descriptor
/// that has a receipt.
pub(crate) fn stays_listed(body: &Body, own: &Profile, promised: Option<&Descriptor>) -> bool {
    last_known(body, own, promised).is_some_and(|last| is_rekeyed(last, own))
}

/// `own` without the changes that need room, if it has those and a new onion key, or has moved inside its wide range.
pub(crate) fn replaced_alone(
    body: &Body,
    own: &Descriptor,
    promised: Option<&Descriptor>,
) -> Option<Descriptor> {
    let last = last_known(body, &own.profile, promised)
        .filter(|it| is_rekeyed(it, &own.profile) || has_moved_nearby(it, &own.profile))?;
    // To change the family has a price, which may not fit in the allowance beside the key's. But only a
    // descriptor that named the old one has its consent.
    let family_of = promised
        .filter(|it| it.profile.family == last.family)
        .unwrap_or(own);
    let profile = Profile {
        nickname: last.nickname,
        // Without IPv4 it is the first address.
        ipv6: own.profile.ipv4.map_or(own.profile.ipv6, |_| last.ipv6),
        version: last.version.clone(),
        policy: last.policy.clone(),
        contact: last.contact.clone(),
        extras: last.extras.clone(),
        // A first family takes room in any case.
        family: last.family.and(family_of.profile.family),
        ..own.profile.clone()
    };
    (profile != own.profile).then(|| Descriptor {
        family_proof: profile.family.and(family_of.family_proof),
        profile,
        ..own.clone()
    })
}

/// What the next documents show of a listed relay. A document lags the receipts.
pub(crate) fn last_known<'a>(
    body: &'a Body,
    own: &Profile,
    promised: Option<&'a Descriptor>,
) -> Option<&'a Profile> {
    let listed = &body.entry(&own.identity)?.profile;
    Some(
        promised
            .map(|it| &it.profile)
            .filter(|it| it.revision > listed.revision)
            .unwrap_or(listed),
    )
}

/// Whether clients would come to `own` with a key that it has replaced.
fn is_rekeyed(last: &Profile, own: &Profile) -> bool {
    last.onion_key != own.onion_key
        && (last.address(), own.standing) == (own.address(), Standing::Active)
}

/// Whether it has moved, and needs no room for that.
fn has_moved_nearby(last: &Profile, own: &Profile) -> bool {
    let range = |it: SocketAddr| Prefix::of(it.ip(), Width::Wide);
    let (from, to) = (last.address(), own.address());
    from != to && from.map(range) == to.map(range) && own.standing == Standing::Active
}
