//! When each identity key was last proved.

use lanternway_format::KeyCertificate;

use super::*;

const DAY: Duration = Duration::from_secs(86_400);

/// The first peers sign with keys that were made so many days ago, and last for ten years.
fn proved_days_ago(days: &[i64]) -> Scene {
    let mut scene = Scene::new();
    for (seat, days) in (1..).zip(days) {
        let made = Timestamp(scene.now.0.saturating_add_signed(-days * 86_400_000));
        let span = made - KeyCertificate::BACKDATING..made + DAY * 3650;
        let (identity, signer) = (&scene.net.identities[seat], &mut scene.net.signers[seat]);
        signer.certificate = KeyCertificate::issue(identity, signer.key.public(), 1, 0, span);
    }
    scene.play_round(0..9, |_| {});
    scene
}

#[test]
fn an_identity_key_is_named_120_days_after_its_last_certificate() {
    proved_days_ago(&[119]).assert_well();
    proved_days_ago(&[120]).assert_alert(
        "warning",
        "the identity key of authority1 was last proved 120 days ago",
    );
}

#[test]
fn keys_that_stay_unproved_are_critical_before_they_prevent_a_hand_over() {
    for harmless in [&[240, 240][..], &[240, 240, 239]] {
        assert!(!proved_days_ago(harmless).page().contains("too few"));
    }
    proved_days_ago(&[240, 240, 240]).assert_alert(
        "critical",
        "too few identity keys may be left: a hand-over takes 6, and without those of authority1, authority2, authority3 there are 6",
    );
}

#[test]
fn a_certificate_from_a_clock_that_was_ahead_proves_nothing() {
    let mut scene = proved_days_ago(&[200]);
    scene.play_round(0..9, |body| body.keys[1].certificate.from = u32::MAX.into());
    scene.assert_alert("warning", "the identity key of authority1 was last proved");
}
