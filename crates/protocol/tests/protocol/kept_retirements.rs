//! A retirement that an origin has had accepted, and then keeps to itself, takes effect at once or never.

use lanternway_format::{Seat, SignedDescriptor, Standing, admission::MAX_DATE_ERROR};

use crate::rig::*;

fn with_retirement() -> (Rig, SignedDescriptor) {
    let rig = Rig::with(|body| list(body, [0, 1]));
    let retirement = rig.profile(1, |it| it.standing = Standing::Retired);
    (rig, retirement)
}

fn posts_within_a_minute(rig: &mut Rig) -> usize {
    rig.forget();
    rig.wait(millis(60_000));
    let mut posts = Vec::from_iter(rig.batches().iter().map(|it| it.header.digest()));
    posts.dedup();
    posts.len()
}

#[test]
fn an_authority_that_accepted_it_has_it_stamped_even_after_a_restart() {
    for restarts in [false, true] {
        let (mut rig, retirement) = with_retirement();
        assert!(rig.accepts(&retirement));
        if restarts {
            rig.restart();
        }
        assert_eq!(posts_within_a_minute(&mut rig), 1);
        let refusal = rig.upload(&rig.revision(1, 2)).err();
        assert_eq!(refusal, Some(lanternway_protocol::UploadError::Retired));
    }
}

#[test]
fn one_that_its_origin_has_had_stamped_is_not_posted() {
    let (mut rig, retirement) = with_retirement();
    assert!(rig.accepts(&retirement));
    rig.hold(&rig.certificate(retirement)).unwrap();
    assert_eq!(posts_within_a_minute(&mut rig), 0);
}

/// Or a partition that ended would retire a relay whose operator had long given up.
#[test]
fn without_a_quorum_it_is_given_up_soon_after_its_date_has_run_out() {
    let (mut rig, retirement) = with_retirement();
    rig.script(1..=8, |peer| peer.accepts = false);
    assert!(rig.accepts(&retirement));
    rig.stop_for(MAX_DATE_ERROR);
    rig.restart();
    assert!(posts_within_a_minute(&mut rig) > 0);
    rig.wait(millis(300_000));
    assert_eq!(posts_within_a_minute(&mut rig), 0);
}

/// A liar may gather its acceptances in the last moment.
#[test]
fn one_that_has_just_run_out_is_accepted_once_three_origins_offer_it() {
    for (minutes_over, expected) in [(1, [0, 0, 0, 1]), (6, [0; 4])] {
        let (mut rig, _) = with_retirement();
        let stale = rig.descriptor(1, |it| {
            it.profile.standing = Standing::Retired;
            it.published = it.published - MAX_DATE_ERROR - millis(minutes_over * 60_000);
        });
        let accepted = [1, 2, 1, 3].map(|seat| {
            let mut batch = rig.batch(std::slice::from_ref(&stale));
            batch.header.origin = Seat(seat);
            rig.offer(&batch).unwrap()
        });
        assert_eq!(accepted, expected);
    }
}
