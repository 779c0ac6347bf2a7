//! What each authority voted for, and alerts on disagreement.

use lanternway_format::{Body, RequiredVersion, Word};
use lanternway_merge::{Opinion, Vote};
use serde_json::json;

use super::{list::GOOD, *};
use crate::{Survey, list_metrics};

fn word(text: impl ToString) -> Word {
    text.to_string().parse().unwrap()
}

impl Scene {
    /// Publishes a list of 400 relays. Each seat's vote agrees with it on every flag, until `edit` has had it.
    fn vote(&mut self, list: fn(&mut Body), edit: impl Fn(usize, &mut Vote)) -> Survey {
        self.publish(400, list);
        let list = self.state.list.borrow().clone().unwrap();
        let members = self.net.network.founders().members().iter().enumerate();
        let votes = Vec::from_iter(members.map(|(seat, member)| {
            let mut vote = Vote::new(self.net.signers[seat].certificate);
            vote.listed = vec![
                Opinion {
                    known: Flags::all(),
                    set: GOOD,
                    ..Opinion::default()
                };
                400
            ];
            edit(seat, &mut vote);
            (&member.name, vote)
        }));
        let survey = Survey::of_votes(&list, Some(&list), &votes, 2);
        assert!(survey.fits(9));
        assert_eq!(
            serde_json::from_value::<Survey>(json!(survey)).unwrap(),
            survey
        );
        self.state.record().add_survey(survey.clone());
        survey
    }
}

#[test]
fn a_parameter_that_all_vote_for_and_that_does_not_appear_is_a_warning() {
    let mut scene = Scene::new();
    scene.vote(
        |_| {},
        |seat, vote| vote.settings.params = [(word("window"), 100 + seat as u32 / 3 * 10)].into(),
    );
    scene.assert_alert("warning", "`param window` is voted for, and isn't in the list: 100 by authority0, authority1, authority2; 110 by authority3");
}

#[test]
fn dissent_on_a_setting_or_sanction_is_a_notice_until_more_dissent_than_can_lie() {
    for (dissenters, level) in [(2, "notice"), (3, "warning")] {
        let mut scene = Scene::new();
        scene.vote(
            |list| list.int_params = [(word("bias"), 0)].into(),
            |seat, vote| {
                vote.settings.int_params =
                    [(word("bias"), Some(-i32::from(seat < dissenters)))].into();
                vote.listed[0].set.set(Flags::BAD_EXIT, seat < dissenters);
            },
        );
        scene.assert_alert(
            level,
            "`int-param bias` is 0 in the list, and some vote otherwise: -1 by authority0",
        );
        scene.assert_alert(
            level,
            "authorities disagree on 1 of 1 sanctions, such as `bad-exit` for",
        );
    }
}

#[test]
fn a_vote_to_unset_is_met_by_absence_and_a_version_that_a_vote_leaves_out_is_voted_against() {
    let mut scene = Scene::new();
    let survey = scene.vote(
        |list| list.recommended_versions = [word("0.5.0")].into(),
        |seat, vote| {
            let settings = &mut vote.settings;
            settings.params = [(word("gone"), 0)].into();
            settings.int_params = [(word("gone"), None)].into();
            settings.required_version = Some(RequiredVersion {
                version: word(u8::from(seat == 8)),
                from: Timestamp(0),
            });
            settings.recommended_versions = (seat == 0).then(Default::default);
        },
    );
    assert_eq!((survey.settings.total, survey.settings.disputed), (4, 2));
    let row = json!({ "keyword": "recommended-version", "name": "0.5.0", "listed": "set", "votes": [{ "value": "unset", "by": ["authority0"] }] });
    assert!(survey.settings.rows.iter().any(|it| json!(it) == row));
}

#[test]
fn one_that_votes_apart_on_a_flag_for_two_lists_is_named() {
    let mut scene = Scene::new();
    // The merge withholds `Stable` by a rule of its own, which is nobody's dissent.
    let withheld = |list: &mut Body| {
        list.entries
            .iter_mut()
            .for_each(|it| it.flags -= Flags::STABLE)
    };
    let odd = |seat, vote: &mut Vote| match seat {
        1 => vote.listed[..41]
            .iter_mut()
            .for_each(|it| it.set -= Flags::GUARD),
        2 => vote.listed[..40]
            .iter_mut()
            .for_each(|it| it.set -= Flags::GUARD),
        3 => vote
            .listed
            .iter_mut()
            .for_each(|it| it.known -= Flags::GUARD),
        4 => vote.listed.fill(Opinion::default()),
        _ => {}
    };
    scene.vote(withheld, odd);
    assert!(scene.page().contains(WELL));
    scene.vote(withheld, odd);
    assert_eq!(
        scene.warnings(),
        [
            "authority1 doesn't vote as most do on Guard for 41 of 400 relays",
            "authority4 doesn't vote as most do on Running for 400 of 400 relays",
        ]
    );
}

#[test]
fn having_a_scanner_or_none_unlike_most_excuses_only_the_flags_that_go_by_weight() {
    for few_measure in [false, true] {
        let mut scene = Scene::new();
        let odd = |seat, vote: &mut Vote| {
            for opinion in &mut vote.listed[..100] {
                opinion.measured = Some((seat < 3) == few_measure);
                opinion.set ^= match seat {
                    0 | 3 => Flags::FAST | Flags::GUARD,
                    1 => Flags::STABLE,
                    _ => Flags::empty(),
                };
            }
        };
        scene.vote(|_| {}, odd);
        scene.vote(|_| {}, odd);
        assert_eq!(
            scene.warnings(),
            [
                "authority1 doesn't vote as most do on Stable for 100 of 400 relays",
                "authority3 doesn't vote as most do on Fast for 100, Guard for 100 of 400 relays",
            ]
        );
    }
}

#[test]
fn two_liars_full_votes_raise_no_warning_hide_nobodys_and_leave_the_replies_small() {
    let mut scene = Scene::new();
    let survey = scene.vote(
        |_| {},
        |seat, vote| {
            let settings = &mut vote.settings;
            let names = || (0..64).map(|number| word(format!("{seat}{number:039}")));
            if seat < 2 {
                settings.params = names().map(|name| (name, u32::MAX)).collect();
                settings.int_params = names().map(|name| (name, Some(i32::MIN))).collect();
                settings.recommended_versions = Some(names().collect());
                settings.recommended_relay_versions = Some(names().collect());
                let own = &mut vote.listed[..399];
                own.iter_mut()
                    .for_each(|it| it.set ^= Flags::VALID | Flags::BAD_EXIT);
            } else if seat == 8 {
                settings.recommended_relay_versions = Some([word("zebra")].into());
                vote.listed[399].set -= Flags::VALID;
            }
        },
    );
    assert_eq!(
        (survey.settings.total, survey.voters[0].rejects),
        (513, 399)
    );
    assert!(
        survey
            .sanctions
            .shown()
            .iter()
            .any(|it| it.by == [word("authority8")])
    );
    let (page, families) = (scene.page(), Families::default());
    list_metrics::of_survey(&families, &survey);
    assert!(page.contains(WELL) && page.contains("zebra"));
    assert_eq!(scene.status().alerts.len(), 6);
    let sizes = [page.len(), families.text().len()];
    assert!(sizes.iter().all(|bytes| *bytes < 24 << 10), "{sizes:?}");
}
