use std::sync::Arc;
use std::time::Duration;

use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{Document, Entry, Role};
use tempfile::TempDir;

use super::*;
use crate::Store;

/// Period 1 begins at midnight on 4 January 2027.
struct Scene {
    net: TestNetwork,
    store: Arc<Store>,
    shared: Shared,
    _folder: TempDir,
}

impl Scene {
    fn new() -> Self {
        let (hour, folder) = (Duration::from_hours(1), TempDir::new().unwrap());
        let midnight: Timestamp = "2027-01-04T00:00:00Z".parse().unwrap();
        let first = TestNetwork::new(midnight, hour);
        let early = first
            .network
            .schedule()
            .valid_after(Period(1))
            .since(midnight);
        let net = TestNetwork::new(midnight - early, hour);
        let shared = Shared::open(folder.path(), net.network.clone(), Vec::new()).unwrap();
        // These lists are old, and the network has ended.
        let sources = shared.progress().sources();
        (sources.iter()).for_each(|it| shared.progress().news.note(it, None));
        Self {
            net,
            store: shared.store.clone(),
            shared,
            _folder: folder,
        }
    }

    fn sign(&self, period: u64, parent: Option<&Document>, entries: Vec<Entry>) -> Document {
        (self.net).sign(self.net.body(Period(period), parent, entries))
    }

    /// Each list has as many relays as its period's number.
    fn add(
        &self,
        periods: impl IntoIterator<Item = u64>,
        parent: Option<&Document>,
    ) -> Vec<Document> {
        let mut chain = Vec::new();
        for period in periods {
            let entries = (0..period as u32).map(testing::entry).collect();
            chain.push(self.sign(period, chain.last().or(parent), entries));
            self.store.add(chain.last().unwrap()).unwrap();
        }
        chain
    }

    fn totals(&self, query: &str) -> Result<Vec<u8>, Refusal> {
        while self.shared.index.advance().unwrap() {}
        Ok(totals(&self.shared, query)?.0)
    }
}

fn relays(shared: &Shared, query: &str) -> Result<Vec<u8>, Refusal> {
    Ok(super::relays(shared, query)?.0)
}

fn column(table: &Result<Vec<u8>, Refusal>, name: &str) -> Vec<String> {
    let mut reader = csv::Reader::from_reader(&table.as_ref().unwrap()[..]);
    let place = reader
        .headers()
        .unwrap()
        .iter()
        .position(|it| it == name)
        .unwrap();
    Vec::from_iter(reader.records().map(|row| row.unwrap()[place].to_owned()))
}

#[test]
fn totals_add_up_each_group_and_leave_caches_out() {
    let (scene, mut entries) = (Scene::new(), Vec::from_iter((0..4).map(testing::entry)));
    (entries[0].flags, entries[0].weight) = (Flags::GUARD | Flags::RUNNING, 70);
    entries[1].profile.role = Role::Cache;
    for entry in &mut entries[2..] {
        entry.profile.ipv6 = Some("[2001:db8::1]:1".parse().unwrap());
    }
    entries[2].second_confirmed = true;
    scene.store.add(&scene.sign(1, None, entries)).unwrap();
    let table = scene.totals("");
    for (name, value) in [
        ("time", "2027-01-04T00:00:00Z"),
        ("caches", "1"),
        ("relays", "3"),
        ("relays_weight", "2070"),
        ("ipv6", "1"),
        ("guard", "1"),
        ("guard_weight", "70"),
        ("valid", "2"),
    ] {
        assert_eq!(column(&table, name), [value], "{name}");
    }
}

#[test]
fn totals_take_dates_times_and_periods_and_have_lists_that_were_passed_over() {
    let scene = Scene::new();
    let chain = scene.add([23, 24, 25, 48, 49], None);
    let relays = |query| column(&scene.totals(query), "relays");
    assert_eq!(relays("from=2027-01-05&until=2027-01-05"), ["25", "48"]);
    assert_eq!(
        relays("from=24&until=2027-01-05T02:30:00+02:00"),
        ["24", "25"]
    );
    scene.add([50, 51], Some(&chain[3]));
    assert_eq!(relays("from=48"), ["48", "49", "50", "51"]);
    for query in ["from=monday", "from=2&until=1", "from=1&from=2", "every=2"] {
        assert_eq!(scene.totals(query).unwrap_err().0, StatusCode::BAD_REQUEST);
    }
}

#[test]
fn totals_are_refused_while_some_lists_are_not_indexed() {
    let scene = Scene::new();
    scene.add(1..=70, None);
    assert!(scene.shared.index.advance().unwrap());
    let refused = totals(&scene.shared, "").map(drop);
    assert_eq!(refused.unwrap_err().0, StatusCode::SERVICE_UNAVAILABLE);
}

#[test]
fn a_date_gives_the_list_in_use_and_never_the_one_before_a_hole() {
    let scene = Scene::new();
    let chain = scene.add([2, 3, 25], None);
    scene.add([30], Some(&scene.sign(27, chain.last(), Vec::new())));
    let periods = |query| column(&relays(&scene.shared, query), "period");
    assert_eq!(periods("at=2027-01-05"), ["25"; 25]);
    assert_eq!(periods("at=4"), ["3"; 3]);
    assert_eq!(periods("nickname=RELAY29"), ["30"]);
    for query in ["at=1", "at=27", "at=31", "at=2020-01-01"] {
        assert_eq!(
            relays(&scene.shared, query).unwrap_err().0,
            StatusCode::NOT_FOUND,
            "{query}"
        );
    }
    let (_, cause) = relays(&scene.shared, "at=2027-01-03").unwrap_err();
    assert!(cause.contains("before the network began"), "{cause}");
    assert_eq!(
        relays(&scene.shared, "limit=5").unwrap_err().0,
        StatusCode::BAD_REQUEST
    );
}

#[test]
fn a_contact_stays_text_in_one_cell() {
    let (scene, mut entry) = (Scene::new(), testing::entry(0));
    entry.profile.contact = Some(r#"=SUM(1,"2")"#.parse().unwrap());
    scene.store.add(&scene.sign(1, None, vec![entry])).unwrap();
    assert_eq!(
        column(&relays(&scene.shared, ""), "contact"),
        [r#"'=SUM(1,"2")"#]
    );
}

#[test]
fn a_contact_starts_no_formula_whichever_sign_splits_the_cells() {
    let (scene, mut entry) = (Scene::new(), testing::entry(0));
    let contact = r#"ops-1@example.org;=1+1;"+2| -3,@A1:＝4 ;; =5"#;
    entry.profile.contact = Some(contact.parse().unwrap());
    scene.store.add(&scene.sign(1, None, vec![entry])).unwrap();
    let shown = column(&relays(&scene.shared, ""), "contact").remove(0);
    assert!(shown.starts_with("ops-1@example.org;") && shown.replace('\'', "") == contact);
    for separator in [';', ',', '|', ' ', ':'] {
        let mut cells = shown.split(separator).map(|it| it.trim_matches([' ', '"']));
        assert!(!cells.any(|it| it.starts_with(FORMULA_SIGNS)), "{shown}");
    }
}
