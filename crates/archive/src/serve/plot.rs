//! A relay's weight and flags over time, as inline SVG. The labels are outside it, so they keep their size on a phone.

use lanternway_format::{Flags, Period, Schedule};
use maud::{Markup, html};

use crate::Point;

/// From the first point to the end of period `last`. One unit across is a period.
pub fn plot(history: &[Point], last: Period, schedule: &Schedule) -> Markup {
    let Some(first) = history.first() else {
        return html! {};
    };
    let x = |period: Period| period.0.saturating_sub(first.period.0);
    let highest = history.iter().map(|it| it.weight).fold(1, u32::max);
    // The area under `height`, which is from 0 to 1.
    let area = |label: &str, height: &dyn Fn(&Point) -> f64| {
        let step = |it: &Point| format!("H{}V{:.3}", x(it.period), 1.0 - height(it));
        let (steps, width) = (String::from_iter(history.iter().map(step)), x(last.next()));
        html! {
            svg viewBox={ "0 0 " (width) " 1" } preserveAspectRatio="none" role="img" aria-label=(label) {
                path d={ "M0 1" (steps) "H" (width) "V1z" } {}
            }
        }
    };
    html! {
        figure {
            div.scale { span { (highest) } b { "Weight, kB/s" } span { "0" } }
            (area("Weight", &|it| f64::from(it.weight) / f64::from(highest)))
            span { "Listed" } (area("Listed", &|it| it.listed.into()))
            @for (name, flag) in Flags::NAMES.into_iter().zip(Flags::all()) {
                span { (name) } (area(name, &|it| it.flags.contains(flag).into()))
            }
            figcaption {
                span { "period " (first.period) br; (first.time) }
                span { "period " (last) br; (schedule.valid_until(last)) }
            }
        }
    }
}
