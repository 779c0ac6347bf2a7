//! An onion key that stays listed because its successor gets no receipt.

use lanternway_format::{Body, Profile, Standing};

/// Whether the next documents show an onion key that `own` has replaced. `promised` is the last profile
/// that has a receipt.
pub(crate) fn stays_listed(body: &Body, own: &Profile, promised: Option<&Profile>) -> bool {
    last_known(body, own, promised).is_some_and(|last| is_rekeyed(last, own))
}

/// The profile `own` without the changes that need room, if it has those and a new onion key.
pub(crate) fn replaced_alone(
    body: &Body,
    own: &Profile,
    promised: Option<&Profile>,
) -> Option<Profile> {
    let last = last_known(body, own, promised).filter(|last| is_rekeyed(last, own))?;
    let profile = Profile {
        nickname: last.nickname,
        version: last.version.clone(),
        policy: last.policy.clone(),
        contact: last.contact.clone(),
        // A first family takes room. Another takes none, and we lack the old one's consent.
        family: last.family.and(own.family),
        ..own.clone()
    };
    (profile != *own).then_some(profile)
}

/// What the next documents show of a listed relay. A document lags the receipts.
fn last_known<'a>(
    body: &'a Body,
    own: &Profile,
    promised: Option<&'a Profile>,
) -> Option<&'a Profile> {
    let listed = &body.entry(&own.identity)?.profile;
    Some(
        promised
            .filter(|it| it.revision > listed.revision)
            .unwrap_or(listed),
    )
}

/// Whether clients would come to `own` with a key that it has replaced.
fn is_rekeyed(last: &Profile, own: &Profile) -> bool {
    last.onion_key != own.onion_key
        && (last.address(), own.standing) == (own.address(), Standing::Active)
}
