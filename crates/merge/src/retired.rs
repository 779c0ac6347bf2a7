//! Merges the keys that are retired for good.

use std::collections::{BTreeMap, BTreeSet};

use lanternway_format::{
    Body, Digest, Fingerprint, SignedDescriptor, Standing, limits::MAX_RETIRED,
};

use crate::Version;

/// The retired keys of `body`, with those that these uploads retire. Takes out the uploads of unlisted
/// ones, which were never probed and get no entry.
pub(crate) fn merge(
    version: Version,
    old: &Body,
    body: &Body,
    uploads: &mut BTreeMap<Fingerprint, &SignedDescriptor>,
) -> BTreeMap<Fingerprint, u32> {
    let (mut retired, mut added) = (old.retired.clone(), BTreeSet::new());
    uploads.retain(|id, upload| {
        let profile = upload.profile();
        if profile.standing != Standing::Retired {
            return true;
        }
        let listed = old.entry(&profile.identity);
        let age = listed.map_or(0, |entry| body.height.since(entry.listed_since));
        retired.insert(*id, u32::try_from(age).unwrap_or(u32::MAX));
        added.insert(*id);
        listed.is_some()
    });
    // Those that served the shortest are forgotten first, so that throwaway keys can't push out
    // one that a thief could make use of.
    let claim_to_stay = |(id, age): (&Fingerprint, &u32)| match version {
        Version::V3 => (false, *age, Digest::default(), *id),
        // A receipt promises that this document shows the retirement. Among equals a lot decides, since
        // a party that chose its ids could otherwise make another's the next to go.
        _ => (
            added.contains(id),
            *age,
            Digest::of_value(&(body.parent, id)),
            *id,
        ),
    };
    if let Some(excess @ 1..) = retired.len().checked_sub(MAX_RETIRED) {
        let mut claims: Vec<_> = retired.iter().map(claim_to_stay).collect();
        claims.sort_unstable();
        for (.., id) in &claims[..excess] {
            retired.remove(id);
        }
    }
    retired
}
