use super::{NETWORK, assert_has, await_alert, await_status, get};
use crate::net::Net;
use crate::support::run;

#[test]
#[ignore = "long"]
fn a_divided_vote_is_shown_with_its_camps() {
    let net = Net::start(0);
    let all = net.authorities.clone();
    for (node, value) in all.iter().zip([100, 110, 120].into_iter().cycle()) {
        node.configure(toml::toml! { params = { window = value } })
            .unwrap();
    }
    await_alert(&net, &all[0], "`param window` is voted for, and isn't in");
    await_status(&net, &all[0], "three camps", |status| {
        let votes = &status["votes"];
        let camps = votes["settings"]["rows"][0]["votes"].as_array()?;
        (camps.len() == 3).then_some(())
    });
    assert_has(&get(&all[0], "/").1, "<th>param window</th><td>unset</td>");
    assert_has(&get(&all[0], "/metrics").1, r#"name="param window"} 1"#);
    let line = format!("status {NETWORK} --from {}", all[0].url);
    assert_has(&run(net.dir(), &line).stdout, "param window  unset");
}
