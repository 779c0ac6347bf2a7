//! Whether clients get the fallbacks and mirrors that this authority votes for.

use lanternway_format::{Body, Fallbacks, Network};
use lanternway_merge::Version;

/// A sentence on each way in which they don't.
pub(crate) fn unmet(network: &Network, wanted: Option<&Fallbacks>, list: &Body) -> Vec<String> {
    let Some(wanted) = wanted else {
        return Vec::new();
    };
    let cause = match Version::of(list) < Version::V7 {
        true => "that takes merge version 7",
        false => "a change takes a majority that votes alike",
    };
    let mut all = wanted.clone();
    all.extend(list.fallbacks.clone());
    let differing = (all.keys()).filter(|url| wanted.get(url) != list.fallbacks.get(url));
    let urls = Vec::from_iter(differing.map(|it| it.as_str())).join(", ");
    let difference = format!("its `fallbacks` and the newest list's differ in {urls}; {cause}");
    let private = (wanted.keys()).filter_map(|url| network.check_reachable(url.as_str()).err());
    (private.map(|it| format!("clients ignore one of its `fallbacks`: {it}")))
        .chain((!urls.is_empty()).then_some(difference))
        .collect()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lanternway_format::testing::TestNetwork;
    use lanternway_format::{Period, Timestamp};

    use super::*;

    #[test]
    fn a_fallback_that_is_not_listed_or_is_private_is_named() {
        let test = TestNetwork::with(Timestamp::from_secs(60), Duration::from_secs(60), |file| {
            file.test_network = false;
        });
        let only = |url: &str| Fallbacks::from([(url.parse().unwrap(), Default::default())]);
        let mut list = test.body(Period(1), None, Vec::new());
        (list.merge_version, list.fallbacks) = (7, only("http://a.test:80"));
        let said = |wanted| unmet(&test.network, wanted, &list).join("\n");
        let private = only("http://10.0.0.1:80");
        assert_eq!([said(None), said(Some(&list.fallbacks))], ["", ""]);
        assert!(said(Some(&private)).contains("is a private address"));
        assert!(said(Some(&private)).contains("in http://10.0.0.1:80, http://a.test:80; a change"));
    }
}
