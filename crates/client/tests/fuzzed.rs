//! Inputs that fuzzing found.

use lanternway_net::Endpoint;

#[test]
fn a_bracket_inside_a_host_name_is_refused() {
    for text in ["j[::]:1", "a[b]:80"] {
        let error = text.parse::<Endpoint>().unwrap_err().to_string();
        assert!(error.ends_with("expected host:port or http://host:port"));
    }
}
