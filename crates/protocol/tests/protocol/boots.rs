//! What peers can show a host that has rebooted or been upgraded, since it tells them of each such start.

use lanternway_format::{KeyCertificate, Timestamp};
use lanternway_protocol::{COPIED_KEY, Message, StoragePlace};

use crate::{memory::*, relays::ALL, rig::*};

fn reboot(nine: &mut Nine, host: usize) {
    restore(nine, host, back_up(nine, host), false);
}

/// It stamps and votes nothing after the snapshot, so only its number shows that it has run.
#[test]
fn a_snapshot_from_before_a_reboot_is_lost() {
    for reboots in [1, 2] {
        let mut nine = nine();
        let snapshot = back_up(&nine, 0);
        nine.split(&[&ALL[..6]]);
        for _ in 0..reboots {
            reboot(&mut nine, 0);
            nine.wait(millis(2000));
        }
        restore(&mut nine, 0, snapshot, false);
        assert_waits_for_a_sixth_peer(&mut nine);
    }
}

#[test]
fn a_host_is_lost_if_its_clone_has_run_while_it_was_stopped() {
    for is_reboot in [false, true] {
        let mut nine = nine();
        nine.stop(0);
        let clone = nine.add(nine.net.signers[0].clone(), None);
        let disk = back_up(&nine, 0);
        restore(&mut nine, clone, disk, false);
        nine.split(&[&[clone, 1, 2, 3, 4, 5]]);
        nine.wait(millis(2000));
        nine.stop(clone);
        nine.split(&[&ALL[..6]]);
        match is_reboot {
            true => reboot(&mut nine, 0),
            false => nine.restart(0),
        }
        assert_waits_for_a_sixth_peer(&mut nine);
    }
}

#[test]
fn a_restart_does_not_count_as_a_boot() {
    let mut rig = Rig::new();
    let mut restart_without = |lost: &[StoragePlace]| {
        rig.restart_without(lost);
        let tenure = find!(rig.sent(1), Message::CatchUp { tenure, .. } => tenure);
        tenure.flatten().unwrap().number.boots
    };
    let boots = [&[][..], &[StoragePlace::Journal], &[]].map(&mut restart_without);
    assert_eq!(boots, [1, 2, 2]);
}

#[test]
fn one_that_has_kept_its_memory_asks_without_a_number_that_peers_would_refuse() {
    let mut rig = Rig::new();
    let (mut signer, identity) = (rig.net.signers[0].clone(), &rig.net.identities[0]);
    let span = Timestamp(0)..rig.time() - 3 * PERIOD;
    signer.certificate = KeyCertificate::issue(identity, signer.key.public(), 1, 0, span);
    rig.start_as(signer).unwrap();
    let tenure = find!(rig.sent(1), Message::CatchUp { tenure, .. } => tenure);
    assert_eq!(tenure, Some(None));
}

#[test]
fn six_that_upgrade_by_rebooting_twice_have_kept_their_memory() {
    let mut nine = before_the_upgrade();
    nine.split(&[&ALL[..6]]);
    for host in 0..6 {
        for _ in 0..2 {
            reboot(&mut nine, host);
            nine.wait(millis(1000));
        }
    }
    assert!(publish(&mut nine, &ALL[..6]));
}

/// Seats 0 to 5 upgrade, and seat 0 then goes back to a backup from which it boots so many times unheard.
fn upgrade_and_restore(is_backup_of_0_4: bool, boots: usize) {
    let mut nine = before_the_upgrade();
    if is_backup_of_0_4 {
        nine.restart(0);
        nine.wait(RESEND);
    }
    let mut backup = back_up(&nine, 0);
    if is_backup_of_0_4 {
        mark_as_copy(&mut backup.stored);
    }
    nine.split(&[&ALL[..6]]);
    (0..6).for_each(|host| nine.restart(host));
    nine.wait(millis(3000));
    nine.split(&[]);
    restore(&mut nine, 0, backup, false);
    for _ in 1..boots {
        nine.wait(RESEND);
        reboot(&mut nine, 0);
    }
    nine.restart(6);
    assert_waits_for_a_sixth_peer(&mut nine);
}

#[test]
fn a_backup_of_release_0_3_is_lost_though_it_boots_more_often_than_its_original() {
    upgrade_and_restore(false, 3);
}

#[test]
fn a_backup_from_between_the_upgrade_and_the_first_catching_up_is_lost() {
    upgrade_and_restore(true, 1);
}

#[test]
fn a_known_copy_of_release_0_3_is_lost_once_though_no_peer_has_a_number() {
    let mut nine = before_the_upgrade();
    let copied = (StoragePlace::Disk, COPIED_KEY.into());
    nine.hosts[0].stored.insert(copied, Default::default());
    (0..9).for_each(|host| nine.restart(host));
    assert_waits_for_a_sixth_peer(&mut nine);
    nine.restart(0);
    assert!(publish(&mut nine, &ALL[..6]));
}

/// Seat 6 answers and takes no part in the round, so that needs seat 0. With fewer peers, another host could have run unseen.
#[test]
fn one_that_restarts_at_a_cut_while_lost_takes_part_if_six_peers_had_its_number() {
    for peers in [5, 6] {
        let mut nine = nine();
        let round = nine.newest(1).period().next();
        nine.lose(|from, _, it| from == 6 && it.round_claim().is_some());
        nine.split(&[&ALL[..=peers]]);
        nine.wait_until(nine.cut(round.0) - millis(8000));
        nine.wipe(0);
        nine.wait(millis(8500));
        nine.split(&[&ALL[..7]]);
        nine.restart(0);
        nine.wait(millis(30_000));
        assert_eq!(nine.newest(1).period() == round, peers == 6);
    }
}
