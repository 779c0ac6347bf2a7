//! The production rules, on a test network that is told to follow them.

use lanternway_format::{Document, Role};

use crate::net::{Net, await_some, relay_command};
use crate::support::{run, succeed};

#[test]
#[ignore = "long"]
fn a_relay_past_its_budget_is_told_so_and_a_cache_earns_capacity_by_serving() {
    let net = Net::start(1);
    let authority = &net.authorities[0];
    let _founder = net.start_relay("founder");
    let set = |rate: u32| {
        for node in &net.authorities {
            let settings = toml::toml! {
                [params]
                production-rules = 1
                founding-documents = 1
                narrow-burst-bytes = 130
                narrow-rate-bytes = rate
            };
            node.configure(settings).unwrap();
        }
        net.await_document(authority, "the rules, and a founder", |document| {
            let body = document.body();
            body.param("narrow-rate-bytes") == Some(rate) && body.relays().count() > 0
        })
    };
    set(1);
    net.upload_once("second", "");
    let late = run(
        net.dir(),
        &format!("{} --once --timeout 3s", relay_command("late")),
    );
    assert_eq!(late.code, Some(1));
    assert!(
        late.stderr.contains("127.0.0.0/24 has used its budget"),
        "{late:?}"
    );
    let key = lanternway_files::config::read_or_create_key(&net.dir().join("late/identity.key"));
    let explain = |relay: &str| {
        run(
            net.dir(),
            &format!("explain --network network.toml {relay}"),
        )
        .stdout
    };
    let id = key.unwrap().public().id().to_string();
    await_some("the refusal in an explanation", || {
        explain(&id).contains("(narrow-rate-bytes)").then_some(())
    });

    set(100);
    let _late = net.start_relay("late");
    let listed = await_some("the late relay", || {
        Some(explain("late")).filter(|text| text.contains("is listed"))
    });
    for words in [
        "Guard needs 192 (guard-age)",
        "127.0.0.0/24 takes",
        "68 of its own 68 bytes",
    ] {
        assert!(listed.contains(words), "{listed}");
    }

    // Several sweeps have passed since the rules changed, so a failed download would show.
    let capacity = |document: &Document| {
        let mut entries = document.body().entries.iter();
        entries
            .find(|entry| entry.profile.role == Role::Cache)
            .map(|cache| cache.weight)
    };
    net.await_document(authority, "a cache with capacity", |document| {
        capacity(document) > Some(0)
    });
    succeed(net.dir(), "fetch --network network.toml --state client");
}
