//! What date an agent signs after authorities have said that its clock is behind its key's last upload.

use lanternway_format::Timestamp;

use super::*;

const HOUR: Duration = Duration::from_secs(3600);

/// The first seats refuse what is dated before `least`, and show this proof. The others give receipts as `rest` says.
/// Returns the date of the first upload that gets one within a minute.
async fn date_of_receipt(
    refusing: u16,
    least: Timestamp,
    proof: impl FnOnce(&TestNetwork) -> SignedDescriptor,
    rest: fn(u16, u32) -> Answer,
) -> Option<Timestamp> {
    let authorities = Authorities::new(rest);
    let network = authorities.network.clone();
    let advice = wire::format_least_date(least.0, proof(&network).bytes());
    let description = testing::descriptor(0, system_time()).into();
    let agent = mock::agent(&network, description, move |seat, _, body| {
        let upload = SignedDescriptor::parse(body.clone()).unwrap();
        if seat >= refusing || upload.descriptor().published >= least {
            return authorities.reply(seat, body);
        }
        let reply = Response::builder().status(409).header(wire::REVISION, 0);
        (reply
            .header(wire::LEAST_DATE, &advice)
            .body(Full::default()))
        .ok()
    });
    let report = |event: Event<'_>| match event {
        Event::Acknowledged(signed, _) => ControlFlow::Break(signed.descriptor().published),
        _ => ControlFlow::Continue(()),
    };
    (tokio::time::timeout(mock::PERIOD, agent.run(|| None, report)).await).ok()
}

fn signed(net: &TestNetwork, relay: u32, signer: u64, date: Timestamp) -> SignedDescriptor {
    testing::descriptor(relay, date).sign(&net.network, &testing::key("relay", signer))
}

#[tokio::test(start_paused = true)]
async fn a_slow_clock_gives_way_to_the_date_of_its_keys_last_upload() {
    let least = system_time() + HOUR;
    let proof = |net: &_| signed(net, 0, 0, least);
    assert_eq!(
        date_of_receipt(9, least, proof, |_, _| GOOD).await,
        Some(least)
    );
    let only_one = |seat, _| if seat == 0 { GOOD } else { Answer::Silence };
    assert_eq!(
        date_of_receipt(1, least, proof, only_one).await,
        Some(least)
    );
}

#[tokio::test(start_paused = true)]
async fn liars_get_no_date_signed_that_its_key_has_not_or_that_authorities_would_refuse() {
    let now = system_time();
    let at_the_second_try = |_, revision| match revision {
        1 => Answer::Status(503, "no quorum"),
        _ => GOOD,
    };
    for (least, relay, signer, date) in [
        (now + HOUR, 0, 0, now),
        (now + HOUR, 1, 1, now + HOUR),
        (now + HOUR, 0, 1, now + HOUR),
        (now + 3 * HOUR, 0, 0, now + 3 * HOUR),
    ] {
        let proof = |net: &_| signed(net, relay, signer, date);
        let date = date_of_receipt(2, least, proof, at_the_second_try).await;
        assert!(date.unwrap() <= system_time());
    }
}
