use lanternway_model::suite::{self, Verdict};

#[test]
#[ignore = "long"]
fn the_rules_allow_one_document_a_period() {
    for case in suite::quick() {
        let verdict = case.check(1);
        assert!(
            matches!(verdict, Verdict::Safe { .. }),
            "{case:?}: {verdict:?}"
        );
    }
}

#[test]
#[ignore = "long"]
fn breaking_any_rule_allows_two() {
    for case in suite::broken() {
        let verdict = case.check(1);
        assert!(
            matches!(verdict, Verdict::Violated { .. }),
            "{case:?}: {verdict:?}"
        );
    }
}
