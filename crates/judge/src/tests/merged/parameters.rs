//! What liars can do to a parameter while operators change it.

use super::*;

#[tokio::test(start_paused = true)]
async fn two_liars_cannot_lower_a_parameter_that_three_honest_authorities_are_raising() {
    let guard_age = async |honest: Range<usize>| {
        let mut chain = Chain::new([]);
        for (seats, value) in [(0..2, 1), (honest, 240)] {
            chain.set(seats, |policy| {
                policy.settings.params = [(GUARD_AGE.name.parse().unwrap(), value)].into()
            });
        }
        chain.round(&[]).await;
        Rules::after(&chain.net.network, Some(chain.body())).get(GUARD_AGE)
    };
    assert_eq!([guard_age(2..4).await, guard_age(2..7).await], [192, 240]);
    let age = guard_age(2..5).await;
    assert!((192..=240).contains(&age), "guard-age is {age}");
}
