use std::io::{BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::process::{Child, Command, Stdio};

use fantoccini::{Client, ClientBuilder, Locator};
use hyper_util::client::legacy::connect::HttpConnector;
use lanternway_format::Period;
use lanternway_testnet::{Plan, Ports};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use super::audit::{tell_authority9, two_votes_of_authority7};
use super::status::give_key_with_20_days_left;
use super::{NETWORK, assert_has, await_alert, move_authority5};
use crate::clocks::{Hosts, set_clocks};
use crate::net::{Net, PERIOD, await_some};
use crate::support::{run, succeed};

const PHONE_WIDTH: u32 = 375;
const HOSTILE: &str = r#""><script>document.title='run'</script><img src=x>"#;

/// `chromedriver`. Left to choose, it takes a port that is free for IPv6, and fails if IPv4 has it in use.
struct Driver {
    child: Child,
    url: String,
    _ports: Ports,
}

impl Driver {
    fn start() -> Self {
        let (mut command, mut ports) = (Command::new("chromedriver"), Ports::default());
        let mut child = command
            .arg(format!("--port={}", ports.free().unwrap().port()))
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let mut lines = BufReader::new(child.stdout.as_mut().unwrap()).lines();
        let port = lines.find_map(|line| {
            let port = line.ok()?.split_once("successfully on port ")?.1.to_owned();
            port.trim_end_matches('.').parse::<u16>().ok()
        });
        Self {
            child,
            url: format!("http://127.0.0.1:{}", port.unwrap()),
            _ports: ports,
        }
    }

    async fn browser(&self, is_root: bool) -> Client {
        let flags = "--headless --disable-gpu --disable-quic --no-first-run --disable-sync \
                     --disable-background-networking --disable-component-update";
        let flags = flags
            .split_whitespace()
            .chain(is_root.then_some("--no-sandbox"));
        let options = json!({
            "args": flags.collect::<Vec<_>>(),
            "mobileEmulation": { "deviceMetrics": { "width": PHONE_WIDTH, "height": 1500, "pixelRatio": 1 } },
        });
        let mut builder = ClientBuilder::new(HttpConnector::new());
        builder.capabilities(
            [("goog:chromeOptions".into(), options)]
                .into_iter()
                .collect(),
        );
        builder.connect(&self.url).await.unwrap()
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

/// A browser window the size of a phone's screen.
pub struct Browser {
    client: Client,
    runtime: Runtime,
    _driver: Driver,
}

impl Browser {
    pub fn open(net: &Net) -> Self {
        let is_root = net.dir().metadata().unwrap().uid() == 0;
        let (driver, runtime) = (Driver::start(), Runtime::new().unwrap());
        Self {
            client: runtime.block_on(driver.browser(is_root)),
            runtime,
            _driver: driver,
        }
    }

    pub fn show(&self, url: &str) {
        self.runtime.block_on(self.client.goto(url)).unwrap();
    }

    fn run(&self, expression: &str) -> Value {
        self.runtime.block_on(evaluate(&self.client, expression))
    }

    /// Waits, without loading the page again, and checks that it needs no scrolling sideways.
    #[track_caller]
    pub fn await_text(&self, selector: &str, part: &str) -> String {
        let script = format!(
            "return [document.querySelector('{selector}').innerText, document.documentElement.scrollWidth]"
        );
        let (text, width) = await_some(&format!("`{part}` in {selector}"), || {
            let found = self
                .runtime
                .block_on(self.client.execute(&script, Vec::new()));
            let (text, width): (String, u32) = serde_json::from_value(found.ok()?).ok()?;
            text.contains(part).then_some((text, width))
        });
        assert!(
            width <= PHONE_WIDTH || selector == "body",
            "{width} pixels wide"
        );
        text
    }

    /// Saves a screenshot in the folder that `LANTERNWAY_SCREENSHOTS` names, if it is set.
    pub fn photograph(&self, name: &str) {
        self.runtime.block_on(photograph(&self.client, name));
    }
}

impl Drop for Browser {
    /// Killing the driver would leave the browser running.
    fn drop(&mut self) {
        let _ = self.runtime.block_on(self.client.clone().close());
    }
}

async fn photograph(browser: &Client, name: &str) {
    if let Ok(folder) = std::env::var("LANTERNWAY_SCREENSHOTS") {
        let picture = browser.screenshot().await.unwrap();
        std::fs::write(format!("{folder}/{name}.png"), picture).unwrap();
    }
}

async fn text(browser: &Client, selector: &str) -> String {
    let element = browser.wait().for_element(Locator::Css(selector)).await;
    element.unwrap().text().await.unwrap()
}

async fn click(browser: &Client, selector: &str) {
    browser
        .find(Locator::Css(selector))
        .await
        .unwrap()
        .click()
        .await
        .unwrap();
}

async fn evaluate(browser: &Client, expression: &str) -> Value {
    browser
        .execute(&format!("return {expression}"), Vec::new())
        .await
        .unwrap()
}

async fn search(browser: &Client, url: &str, query: &str) -> String {
    browser.goto(&format!("{url}/?q=nobody")).await.unwrap();
    let field = browser.find(Locator::Css("input")).await.unwrap();
    field.clear().await.unwrap();
    field.send_keys(query).await.unwrap();
    click(browser, "button").await;
    let changed = Locator::Css("input:not([value=nobody])");
    browser.wait().for_element(changed).await.unwrap();
    text(browser, "#results").await
}

async fn browse(browser: &Client, url: &str, relay: &str) {
    browser.goto(url).await.unwrap();
    assert_has(&text(browser, "#alerts").await, "authority9 was missing");
    // A phone shows one column in place of each authority's.
    assert_has(&text(browser, "#seats").await, "authority9: no vote");
    let cell = "document.querySelector('#seats td.critical:last-child').textContent";
    assert_has(evaluate(browser, cell).await.as_str().unwrap(), "no vote");
    click(browser, "#steps summary").await;
    assert_has(&text(browser, "#steps").await, "prepare");
    let drawn = "[...document.querySelectorAll('svg path')].map(line => line.getTotalLength() > 0)";
    assert_eq!(evaluate(browser, drawn).await, json!(vec![true; 6]));
    let loaded =
        "performance.getEntriesByType('resource').map(each => each.name).slice(0, 2).sort()";
    assert_eq!(
        evaluate(browser, loaded).await,
        json!([format!("{url}/live.js"), format!("{url}/style.css")])
    );
    assert_eq!(
        evaluate(
            browser,
            "getComputedStyle(document.querySelector('header')).display"
        )
        .await,
        "flex"
    );

    // Were any markup to get through, the policy would still not let it run.
    let injected = "document.body.append(Object.assign(document.createElement('script'), \
                    { text: 'window.ran = true' })) || window.ran";
    assert_eq!(evaluate(browser, injected).await, Value::Null);

    let found = search(browser, url, "HERO").await;
    photograph(browser, "search").await;
    for part in [
        &relay[..16],
        "Listed: ",
        "Running yes",
        "the median of",
        "in the list of period",
    ] {
        assert_has(&found, part);
    }
    assert_has(&search(browser, url, &relay[..2]).await, "heron");
    assert_has(&search(browser, url, relay).await, "heron");
    assert_has(&search(browser, url, HOSTILE).await, HOSTILE);
    assert_eq!(
        evaluate(
            browser,
            "document.querySelectorAll('body script, img').length"
        )
        .await,
        0
    );
    assert_eq!(
        evaluate(browser, "document.querySelector('input').value").await,
        HOSTILE
    );

    let width = evaluate(browser, "document.documentElement.scrollWidth").await;
    assert_eq!(width, PHONE_WIDTH);
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn the_health_page_works_in_a_browser() {
    let mut net = Net::start(0);
    let all = net.authorities.clone();
    let _running = net.start_relay("heron");
    let document = net.await_document(&all[0], "the relay", |document| {
        document.body().relays().any(|relay| relay.is_usable())
    });
    let relay = document.body().entries[0].profile.identity;
    net.cluster.process(&all[8]).unwrap().pause();
    await_alert(&net, &all[0], "authority9 was missing");

    let relay = relay.to_string();
    let browser = Browser::open(&net);
    // A slow round before the pause can raise that alert too.
    browser.show(&all[0].url);
    browser.await_text("#seats", "authority9: no vote");
    browser
        .runtime
        .block_on(browse(&browser.client, &all[0].url, &relay));
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_page_left_open_follows_an_outage_through_expiry_and_recovery() {
    let mut net = Net::start(1);
    let all = net.authorities.clone();
    let browser = Browser::open(&net);
    browser.show(&format!("{}/?q=heron", all[0].url));
    browser.run("document.querySelector('input').value = 'half typ'");
    browser.run("document.querySelector('#steps').open = true");
    browser.await_text("#outlook", "The network can take 3 more failures");
    browser.await_text("#outlook.good", "current until");
    browser.await_text("#caches", "1 of 1 asked had a current list");
    browser.photograph("well");

    net.cluster.kill(&all[5..]);
    browser.await_text(
        "#outlook.critical",
        "it takes 6 authorities, and 5 are working",
    );
    browser.await_text(
        "#outlook.critical",
        "Clients have no usable list: that of period",
    );
    browser.await_text(
        "#caches",
        "0 of 1 asked had a current list, 1 with no usable list",
    );
    browser.await_text("#plots figure:last-child b", "period");
    browser.photograph("expired");
    assert_eq!(
        browser.run("document.querySelector('input').value"),
        "half typ"
    );
    assert_eq!(browser.run("document.querySelector('#steps').open"), true);
    let people = run(net.dir(), &format!("status {NETWORK}")).stdout;
    assert_has(&people, "Clients have no usable list");

    // One that starts now can't even open a round, and still knows why.
    net.cluster.kill(&all[..1]);
    browser.await_text("#lost:not([hidden])", "out of date");
    browser.photograph("lost");
    net.cluster.start(&all[..1]).unwrap();
    browser.await_text("#lost[hidden]", "");
    browser.await_text("#alerts", "authority6, authority7, authority8, authority9");
    browser.await_text("#outlook", "Clients have no usable list");

    net.cluster.start(&all[5..6]).unwrap();
    browser.await_text("#outlook.warning", "The network can take no more failures");
    browser.await_text("#reboot", "not safe to reboot");
    browser.show(&net.testnet.caches()[0].url);
    browser.await_text("body", "serving period");
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn the_page_says_until_when_a_stale_list_stays_usable() {
    let mut ports = Ports::default();
    let plan = Plan::loopback(PERIOD * 2, 0, &mut ports).unwrap();
    let mut net = Net::start_as(&plan, ports);
    let all = net.authorities.clone();
    let browser = Browser::open(&net);
    net.cluster.kill(&all[5..]);
    browser.show(&all[0].url);
    let line = browser.await_text("#outlook.critical", "Clients have the stale list of period");
    let newest = succeed(net.dir(), &format!("status {NETWORK}"))["newest"].as_u64();
    let end = net.schedule().usable_until(Period(newest.unwrap()));
    assert_has(&line, &format!("usable until {end} (in "));
}

#[test]
#[ignore = "needs chromium, chromedriver and libfaketime"]
fn each_alert_appears_on_the_page_and_a_mended_fault_leaves_it() {
    let mut net = Net::start(0);
    let all = net.authorities.clone();
    let mut hosts = Hosts::default();
    net.cluster.kill(&all[..1]);
    hosts.start(&all[..1], 0);
    let browser = Browser::open(&net);
    browser.show(&all[0].url);
    let alert = |text| browser.await_text("#alerts", text);
    browser.await_text("#reboot", "safe to reboot");

    hosts.fill_disk(&all[0], true);
    alert("This authority: its disk refuses writes");
    hosts.fill_disk(&all[0], false);
    alert("Nothing needs attention");

    set_clocks(&all[..1], -7200);
    alert("This authority: its system clock jumped 2 hours back");
    hosts.start(&all[..1], -7200);
    browser.show(&all[0].url);
    alert("This authority: its clock is 2 hours behind its peers'");
    set_clocks(&all[..1], 0);
    alert("Nothing needs attention");

    give_key_with_20_days_left(&all[1]);
    move_authority5(&net, "http://127.0.0.1:1", Period(9000));
    let proof = two_votes_of_authority7(&net);
    let stop = tell_authority9(&mut net, proof);
    alert("the signing key of authority2 expires in 20 days");
    alert("a hand-over is pending: seat 4, of authority5, to authority5");
    alert("authority7 signed two conflicting messages");
    browser.await_text("#conduct", "authority7 signed two different");
    browser.photograph("alerts");
    stop();
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn an_update_keeps_the_scroll_the_selection_and_the_focus() {
    let net = Net::start(0);
    let browser = Browser::open(&net);
    browser.show(&net.authorities[0].url);
    browser.run("document.querySelector('#steps').open = true");
    browser.run("document.querySelector('#steps .scroll').scrollLeft = 30");
    browser.run("document.querySelector('#steps summary').focus()");
    browser.run("getSelection().selectAllChildren(document.querySelector('#rounds h2'))");
    let rounds = || browser.run("document.querySelector('#seats').innerText");
    let before = rounds();
    await_some("an update", || (rounds() != before).then_some(()));
    let kept = "[document.querySelector('#steps .scroll').scrollLeft, document.activeElement.nodeName, String(getSelection())]";
    assert_eq!(browser.run(kept), json!([30, "SUMMARY", "Rounds"]));
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn a_caches_page_gives_no_verdict_once_it_is_old() {
    let mut net = Net::start(1);
    let (browser, caches) = (Browser::open(&net), net.testnet.caches().to_vec());
    let shows = |part, but_not| assert!(!browser.await_text("#headline", part).contains(but_not));
    browser.show(&caches[0].url);
    browser.await_text("#seen", "As seen at 2");
    shows("attention", "out of date");
    net.cluster.kill(&caches);
    shows("out of date", "attention");
    browser.run("document.body.style.minHeight = '500vh'");
    browser.run("scrollTo(0, 2 * innerHeight)");
    let top = browser.run("document.querySelector('#headline').getBoundingClientRect().top");
    assert_eq!(top, 0, "it has scrolled out of sight");
    let key = browser.run("document.querySelector('code').textContent");
    browser.run("getSelection().selectAllChildren(document.querySelector('code'))");
    net.cluster.start(&caches).unwrap();
    shows("attention", "out of date");
    assert_eq!(browser.run("getSelection().toString()"), key);
}
