use std::io::{BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::process::{Child, Command, Stdio};

use fantoccini::{Client, ClientBuilder, Locator};
use futures_util::FutureExt;
use hyper_util::client::legacy::connect::HttpConnector;
use serde_json::{Value, json};

use super::{assert_has, await_alert};
use crate::net::Net;

const HOSTILE: &str = r#""><script>document.title='run'</script><img src=x>"#;

/// `chromedriver`, on a port of its choice.
struct Driver(Child, String);

impl Driver {
    fn start() -> Self {
        let mut command = Command::new("chromedriver");
        let mut child = command
            .arg("--port=0")
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let mut lines = BufReader::new(child.stdout.as_mut().unwrap()).lines();
        let port = lines.find_map(|line| {
            let port = line.ok()?.split_once("successfully on port ")?.1.to_owned();
            port.trim_end_matches('.').parse::<u16>().ok()
        });
        Self(child, format!("http://127.0.0.1:{}", port.unwrap()))
    }

    async fn browser(&self, is_root: bool) -> Client {
        let flags = "--headless --disable-gpu --disable-quic --no-first-run --disable-sync \
                     --disable-background-networking --disable-component-update";
        let flags = flags
            .split_whitespace()
            .chain(is_root.then_some("--no-sandbox"));
        let options = json!({ "args": flags.collect::<Vec<_>>() });
        let mut builder = ClientBuilder::new(HttpConnector::new());
        builder.capabilities(
            [("goog:chromeOptions".into(), options)]
                .into_iter()
                .collect(),
        );
        builder.connect(&self.1).await.unwrap()
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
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
    browser.goto(url).await.unwrap();
    let field = browser.find(Locator::Css("input")).await.unwrap();
    field.send_keys(query).await.unwrap();
    click(browser, "button").await;
    text(browser, "#results").await
}

async fn browse(browser: &Client, url: &str, relay: &str) {
    browser.goto(url).await.unwrap();
    assert_has(&text(browser, "#alerts").await, "authority9 was missing");
    assert_has(
        &text(browser, "#rounds td.critical:last-child").await,
        "no vote",
    );
    click(browser, "#steps summary").await;
    assert_has(&text(browser, "#steps").await, "prepare");
    let drawn = "[...document.querySelectorAll('svg path')].map(line => line.getTotalLength() > 0)";
    assert_eq!(evaluate(browser, drawn).await, json!([true, true]));
    let loaded = "performance.getEntriesByType('resource').map(each => each.name)";
    assert_eq!(
        evaluate(browser, loaded).await,
        json!([format!("{url}/style.css")])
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

    assert_has(&search(browser, url, "HERO").await, relay);
    assert_has(&search(browser, url, relay).await, "heron");
    assert_has(&search(browser, url, HOSTILE).await, HOSTILE);
    assert_eq!(
        evaluate(browser, "document.querySelectorAll('script, img').length").await,
        0
    );
    assert_eq!(
        evaluate(browser, "document.querySelector('input').value").await,
        HOSTILE
    );

    browser.set_window_size(400, 800).await.unwrap();
    assert_eq!(
        evaluate(
            browser,
            "document.documentElement.scrollWidth <= innerWidth"
        )
        .await,
        true
    );
}

#[test]
#[ignore = "needs chromium and chromedriver"]
fn the_health_page_works_in_a_browser() {
    let mut net = Net::start(0);
    let all = net.authorities.clone();
    let (relay, from) = net.upload_once("heron", "");
    net.await_document(&all[0], "the relay", |document| document.period() >= from);
    net.cluster.process(&all[8]).unwrap().pause();
    await_alert(&net, &all[0], "authority9 was missing");

    let is_root = net.dir().metadata().unwrap().uid() == 0;
    let driver = Driver::start();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (browser, relay) = (driver.browser(is_root).await, relay.to_string());
        let browsing = std::panic::AssertUnwindSafe(browse(&browser, &all[0].url, &relay));
        let outcome = browsing.catch_unwind().await;
        // Killing the driver would leave the browser running.
        browser.close().await.unwrap();
        outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    });
}
