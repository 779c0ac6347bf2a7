//! Takes what is said of others from all accounts together, since the one that is shown may be a liar's.

use std::collections::{BTreeMap, BTreeSet};

use lanternway_monitor::{Alert, Level, LinkFaults, Status};

use super::{Account, Accounts};

/// The account, with only the alerts and faulty links that some honest authority names, and with every alert that
/// most name. It stays as it is if too few have answered to tell.
pub(super) fn status(agreed: &Account, accounts: &Accounts) -> Status {
    let (mut status, liars) = (agreed.status.clone(), agreed.sitting.liars());
    let all = Vec::from_iter(accounts.answered().map(|(_, it)| &it.status));
    if all.len() <= 2 * liars {
        return status;
    }
    let mut wordings = BTreeMap::<_, Vec<_>>::new();
    for (gist, alert) in all.iter().flat_map(|it| on_others(it)) {
        wordings.entry(gist).or_default().push(alert);
    }
    let is_honest = |alert: &Alert| {
        wordings
            .get(&gist(alert))
            .is_some_and(|it| it.len() > liars)
    };
    (status.alerts).retain(|alert| alert.own || is_honest(alert));
    let shown = on_others(&agreed.status);
    for (gist, mut alike) in wordings {
        if alike.len() > all.len() / 2 && !shown.contains_key(&gist) {
            alike.sort_by_key(|alert| &alert.text);
            status.alerts.push(alike[alike.len() / 2].clone());
        }
    }
    status.links = LinkFaults::shared_by(&Vec::from_iter(all.iter().map(|it| &it.links)), liars);
    status.alerts.extend(status.links.alerts());
    status
}

/// Links are left out, since they are counted one by one.
fn on_others(status: &Status) -> BTreeMap<(Level, Vec<&str>), &Alert> {
    let links = BTreeSet::from_iter(status.links.lines());
    let alerts = (status.alerts.iter()).filter(|it| !it.own && !links.contains(&it.text));
    alerts.map(|alert| (gist(alert), alert)).collect()
}

/// What honest authorities that see one fault all say: the first clause, up to its first figure.
fn gist(alert: &Alert) -> (Level, Vec<&str>) {
    let clause = alert.text.split([':', ';', ',']).next().unwrap_or_default();
    let is_word = |it: &&str| !it.starts_with(|first: char| first.is_ascii_digit());
    // "The last round" and "the last 2 rounds" are one fault.
    let words = clause
        .split(' ')
        .take_while(is_word)
        .filter(|it| *it != "round");
    (alert.level, words.collect())
}
