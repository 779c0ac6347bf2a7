//! The least p99 that some links could give some clients.
//!
//! A wait is ruled out if, in some span of time, some pool of links would have to send more than it can, though
//! the hundredth of each class that needs the most is excused. Times are seconds, and speeds bytes a second.

/// The share of a class that a p99 leaves out.
const EXCUSED: f64 = 0.01;
/// A wait that is ruled out even at this length counts as never ending.
const LONGEST_S: f64 = 10_000.0;
/// The search ends when it has the wait within this share.
const PRECISION: f64 = 0.005;
/// Spans begin where these shares of the clients could first be sent anything.
const SPAN_STARTS: [f64; 5] = [0.0, 0.03, 0.1, 0.2, 0.3];
/// They end where these shares of a class must have been sent everything.
const SPAN_ENDS: [f64; 6] = [0.25, 0.5, 0.7, 0.9, 0.97, 1.0];

/// What one client needs.
#[derive(Clone, Copy, Debug)]
pub struct Need {
    /// When its wait begins.
    pub since_s: f64,
    /// When its first byte could leave a server.
    pub ready_s: f64,
    /// From when its last byte leaves a server until it has the list.
    pub after_s: f64,
    pub bytes: f64,
    /// Of its own line. It may be infinite.
    pub speed: f64,
    /// The first pool that has every server which it may ask.
    pub pool: usize,
}

/// Clients whose waits are judged together.
pub struct Class {
    pub needs: Vec<Need>,
    /// How many clients each need stands for.
    pub weight: f64,
}

/// Some servers' links, taken as one.
pub struct Pool {
    /// The sum of their speeds from each time on, in order.
    pub speeds: Vec<(f64, f64)>,
    /// It has all the servers of the pools from this one up to itself.
    pub first_inner: usize,
}

/// The least p99 of the first class, while each of the others has the p99 beside it.
pub fn least_wait(class: &Class, others: &[(&Class, f64)], pools: &[Pool]) -> f64 {
    let allows = |wait_s| are_allowed(&[&[(class, wait_s)], others].concat(), pools);
    if !allows(LONGEST_S) {
        return f64::INFINITY;
    }
    let (mut low, mut high) = (0.001, LONGEST_S);
    while high > low * (1.0 + PRECISION) {
        let middle = f64::sqrt(low * high);
        (low, high) = match allows(middle) {
            true => (low, middle),
            false => (middle, high),
        };
    }
    low
}

/// One client's bytes, which must all leave between two times.
struct Task<'a> {
    need: &'a Need,
    due_s: f64,
}

/// A class's tasks, and how many more of them may be left undone.
struct Duty<'a> {
    tasks: Vec<Task<'a>>,
    spare: usize,
    weight: f64,
}

fn are_allowed(waits: &[(&Class, f64)], pools: &[Pool]) -> bool {
    let duties = waits.iter().map(|(class, wait_s)| duty(class, *wait_s));
    let Some(duties) = duties.collect::<Option<Vec<_>>>() else {
        return false;
    };
    (pools.iter().enumerate()).all(|(index, pool)| pool.can_do(index, &duties))
}

/// `None` if too many would miss this wait even with all servers to themselves.
fn duty(class: &Class, wait_s: f64) -> Option<Duty<'_>> {
    let task = |need| Task {
        need,
        due_s: need.since_s + wait_s - need.after_s,
    };
    let is_possible = |it: &Task| it.need.ready_s + it.need.bytes / it.need.speed <= it.due_s;
    let tasks = Vec::from_iter(class.needs.iter().map(task).filter(is_possible));
    let excused = (class.needs.len() as f64 * EXCUSED) as usize;
    Some(Duty {
        spare: excused.checked_sub(class.needs.len() - tasks.len())?,
        weight: class.weight,
        tasks,
    })
}

impl Pool {
    fn can_do(&self, index: usize, duties: &[Duty]) -> bool {
        let is_inside = |task: &&Task| (self.first_inner..=index).contains(&task.need.pool);
        let inside = duties
            .iter()
            .map(|duty| duty.tasks.iter().filter(is_inside));
        let inside = Vec::from_iter(inside.map(Vec::from_iter));
        let ready = inside.iter().flatten().map(|task| task.need.ready_s);
        let starts = quantiles(ready, &SPAN_STARTS);
        let ends = |tasks: &Vec<&Task>| quantiles(tasks.iter().map(|it| it.due_s), &SPAN_ENDS);
        let fits = |start: f64, end: f64| {
            let of_class = |(duty, tasks): (&Duty, &Vec<&Task>)| {
                let mut bytes = Vec::from_iter(tasks.iter().map(|it| it.bytes_within(start, end)));
                let kept = bytes.len().saturating_sub(duty.spare);
                if kept < bytes.len() {
                    bytes.select_nth_unstable_by(kept, f64::total_cmp);
                }
                bytes[..kept].iter().sum::<f64>() * duty.weight
            };
            duties.iter().zip(&inside).map(of_class).sum::<f64>() <= self.bytes_within(start, end)
        };
        let mut ends = inside.iter().flat_map(ends);
        ends.all(|end| {
            starts
                .iter()
                .all(|start| *start >= end || fits(*start, end))
        })
    }

    fn bytes_within(&self, start: f64, end: f64) -> f64 {
        let untils = self.speeds.iter().skip(1).map(|(from, _)| *from);
        let spans = self.speeds.iter().zip(untils.chain([f64::INFINITY]));
        let bytes = |((from, speed), until): (&(f64, f64), f64)| {
            speed * (until.min(end) - from.max(start)).max(0.0)
        };
        spans.map(bytes).sum()
    }
}

impl Task<'_> {
    /// What its line can't take before the span or after it.
    fn bytes_within(&self, start: f64, end: f64) -> f64 {
        let outside_s = (start - self.need.ready_s).max(0.0) + (self.due_s - end).max(0.0);
        match outside_s > 0.0 {
            true => (self.need.bytes - self.need.speed * outside_s).max(0.0),
            false => self.need.bytes,
        }
    }
}

fn quantiles(values: impl Iterator<Item = f64>, shares: &[f64]) -> Vec<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    let last = values.len().saturating_sub(1) as f64;
    let at = |share: &f64| values.get((share * last) as usize).copied();
    shares.iter().filter_map(at).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const AT_ONCE: Need = Need {
        since_s: 0.0,
        ready_s: 0.0,
        after_s: 0.0,
        bytes: 1000.0,
        speed: f64::INFINITY,
        pool: 0,
    };

    fn class(groups: &[(usize, Need)]) -> Class {
        let needs = groups.iter().flat_map(|(count, need)| vec![*need; *count]);
        Class {
            needs: needs.collect(),
            weight: 1.0,
        }
    }

    fn pool(speeds: &[(f64, f64)]) -> Pool {
        Pool {
            speeds: speeds.to_vec(),
            first_inner: 0,
        }
    }

    #[track_caller]
    fn assert_near(wait_s: f64, expected_s: f64) {
        let share = wait_s / expected_s;
        assert!((0.99..=1.0).contains(&share), "{wait_s} for {expected_s}");
    }

    #[test]
    fn the_hundredth_that_needs_the_most_is_excused_and_no_more() {
        let large = Need {
            bytes: 1e6,
            ..AT_ONCE
        };
        let pools = [pool(&[(0.0, 1000.0)])];
        let least =
            |small, count| least_wait(&class(&[(small, AT_ONCE), (count, large)]), &[], &pools);
        assert_near(least(99, 1), 99.0);
        assert_near(least(98, 2), 1098.0);
    }

    #[test]
    fn round_trips_and_a_slow_line_count_beside_idle_servers() {
        let far = Need {
            ready_s: 0.2,
            after_s: 0.3,
            speed: 500.0,
            ..AT_ONCE
        };
        assert_near(
            least_wait(&class(&[(10, far)]), &[], &[pool(&[(0.0, 1e9)])]),
            2.5,
        );
    }

    #[test]
    fn clients_of_thin_guards_wait_though_other_caches_are_idle() {
        let pools = [pool(&[(0.0, 1000.0)]), pool(&[(0.0, 1e6)])];
        let free = Need { pool: 1, ..AT_ONCE };
        assert_near(
            least_wait(&class(&[(10, AT_ONCE), (10, free)]), &[], &pools),
            10.0,
        );
        assert_near(least_wait(&class(&[(20, free)]), &[], &pools), 0.02);
    }

    #[test]
    fn another_class_takes_its_bytes_only_if_they_are_due() {
        let (one, other) = (class(&[(5, AT_ONCE)]), class(&[(3, AT_ONCE)]));
        let pools = [pool(&[(0.0, 1000.0)])];
        assert_near(least_wait(&one, &[(&other, 3.0)], &pools), 8.0);
        assert_near(least_wait(&one, &[(&other, 100.0)], &pools), 5.0);
    }

    #[test]
    fn nothing_is_sent_while_no_link_lives() {
        let pools = [pool(&[
            (0.0, 1000.0),
            (2.0, 0.0),
            (7.0, 1000.0),
            (9.0, 0.0),
        ])];
        assert_near(least_wait(&class(&[(3, AT_ONCE)]), &[], &pools), 8.0);
        assert_eq!(
            least_wait(&class(&[(5, AT_ONCE)]), &[], &pools),
            f64::INFINITY
        );
    }
}
