//! The votes behind a list, as JSON.

use std::collections::BTreeMap;

use http::StatusCode;
use lanternway_format::{
    Digest, DocumentId, Fallback, Fingerprint, Flags, Nickname, Profile, Seat, Trust,
};
use lanternway_merge::{Opinion, Settings};
use lanternway_protocol::Evidence;
use serde::Serialize;
use serde_json::{Value, json};

use super::queries::Refusal;
use crate::Store;
use crate::index::parameters;

/// What the voters say of the network. Nine votes on every relay would be too long for one reply.
#[derive(Serialize)]
pub struct Votes {
    #[serde(flatten)]
    list: DocumentId,
    votes: Vec<Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    relays: Option<Vec<Ballot>>,
}

/// One voter's opinion of a relay or a cache.
#[derive(Serialize)]
struct Ballot {
    id: Fingerprint,
    nickname: Nickname,
    upload: Option<Digest>,
    yes: Vec<&'static str>,
    no: Vec<&'static str>,
    weight: Option<u32>,
    measured: Option<bool>,
}

/// The store has checked these votes' signatures.
pub fn of(store: &Store, id: DocumentId, query: &str) -> Result<Votes, Refusal> {
    let mut wanted = None;
    let set = |name: &str, value: &str| {
        wanted = Some(value.trim().to_owned());
        (name == "authority")
            .then_some(())
            .ok_or("authority".into())
    };
    parameters(query, set).map_err(|cause| (StatusCode::BAD_REQUEST, cause))?;
    let missing = |cause: String| (StatusCode::NOT_FOUND, cause);
    let stored = || {
        let parent = match store.catalog().parent(id) {
            Some(parent) => Some(store.list(parent)?),
            None => None,
        };
        let evidence = Evidence::decode(&store.votes(id)?).ok()?;
        let trust = Trust::behind(
            store.network().clone(),
            &store.list_near(id, parent.as_ref())?,
            parent.as_ref(),
        );
        Some((evidence, parent, trust.ok()?))
    };
    let (evidence, parent, trust) =
        stored().ok_or(missing("this archive doesn't have those votes".into()))?;
    let name_of = |seat: Seat| trust.committee().members()[seat.index()].name.as_str();
    let mut votes = Votes {
        list: id,
        votes: Vec::new(),
        relays: None,
    };
    for signed in &evidence.votes {
        let name = name_of(signed.signed.seat());
        if wanted.as_ref().is_some_and(|it| it != name) {
            continue;
        }
        let vote = (signed.open(&trust, parent.as_deref()))
            .map_err(|error| missing(format!("this release can't read those votes: {error}")))?;
        votes
            .votes
            .push(summary(name, &vote.uploads, &vote.settings));
        if wanted.is_some() {
            let uploads = evidence.unchecked_uploads(&trust);
            let uploads = BTreeMap::from_iter(uploads.map(|it| (it.digest(), it)));
            let entries = parent.iter().flat_map(|it| &it.body().entries);
            let listed =
                (entries.zip(&vote.listed)).map(|(entry, it)| ballot(&entry.profile, None, it));
            let newcomers = vote.newcomers.iter().filter_map(|it| {
                Some(ballot(
                    uploads.get(&it.upload)?.profile(),
                    Some(it.upload),
                    &it.opinion,
                ))
            });
            votes.relays = Some(listed.chain(newcomers).collect());
        }
    }
    if votes.votes.is_empty() {
        let voters = Vec::from_iter(evidence.votes.iter().map(|it| name_of(it.signed.seat())));
        return Err(missing(format!("the voters were {}", voters.join(", "))));
    }
    Ok(votes)
}

fn summary(authority: &str, uploads: &impl Serialize, settings: &Settings) -> Value {
    // Each is named, so that no new opinion is left out unnoticed. Keys, shares and void periods are no opinions.
    let Settings {
        params,
        int_params,
        recommended_versions,
        recommended_relay_versions,
        required_version,
        fallbacks,
        merge,
        sealing_key: _,
        checkpoint_key: _,
        random: _,
        void: _,
    } = settings;
    let fallbacks = (fallbacks.clone())
        .map(|all| Vec::from_iter(all.into_iter().map(|(url, keys)| Fallback { url, keys })));
    json!({
        "authority": authority,
        "uploads": uploads,
        "params": params,
        "int_params": int_params,
        "recommended_versions": recommended_versions,
        "recommended_relay_versions": recommended_relay_versions,
        "required_version": required_version,
        "fallbacks": fallbacks,
        "merge_versions": merge.versions,
    })
}

fn ballot(profile: &Profile, upload: Option<Digest>, opinion: &Opinion) -> Ballot {
    let names = |flags: Flags| flags.names().collect();
    Ballot {
        id: profile.identity.id(),
        nickname: profile.nickname,
        upload,
        yes: names(opinion.known & opinion.set),
        no: names(opinion.known - opinion.set),
        weight: opinion.weight,
        measured: opinion.measured,
    }
}

#[test]
fn a_vote_shows_its_fallbacks_and_tells_none_from_an_abstention() {
    let shown = |fallbacks| {
        let settings = Settings {
            fallbacks,
            ..Settings::default()
        };
        summary("a", &(), &settings)["fallbacks"].take()
    };
    let Fallback { url, keys } = "http://a.test:80".to_owned().try_into().unwrap();
    assert_eq!(
        shown(Some([(url, keys)].into())),
        json!(["http://a.test:80"])
    );
    assert_eq!(
        [shown(Some([].into())), shown(None)],
        [json!([]), json!(null)]
    );
}
