//! The health page's plots, as inline SVG.

use maud::{Markup, html};

use super::{Outcome, Sample};

const WIDTH: f64 = 520.0;
const HEIGHT: f64 = 150.0;
const LEFT: f64 = 84.0;
const RIGHT: f64 = WIDTH - 10.0;
const TOP: f64 = 10.0;
const BOTTOM: f64 = HEIGHT - 24.0;

/// A line through each period's value, with a red band on each period that has no document.
/// The scale includes `anchor`, if there is one.
pub fn plot(
    title: &str,
    samples: &[Sample],
    value: impl Fn(&Sample) -> Option<i64>,
    anchor: Option<i64>,
    label: impl Fn(i64) -> String,
) -> Markup {
    let values = || samples.iter().filter_map(&value);
    let scale = || values().chain(anchor);
    let low = scale().min().unwrap_or(0);
    let high = scale().max().unwrap_or(0).max(low + 1);
    let step = (RIGHT - LEFT) / samples.len().max(1) as f64;
    let edge = |index: usize| (LEFT + step * index as f64).round();
    let x = |index: usize| (LEFT + step * (index as f64 + 0.5)).round();
    let y =
        |value: i64| (BOTTOM - (BOTTOM - TOP) * (value - low) as f64 / (high - low) as f64).round();

    let (mut line, mut pen) = (String::new(), None);
    for (index, sample) in samples.iter().enumerate() {
        let point = value(sample).map(|value| (x(index), y(value)));
        match (pen, point) {
            // A stroke of no length, so that a lone value shows as a dot.
            (None, Some((x, y))) => line += &format!("M{x} {y}h0"),
            (Some(_), Some((x, y))) => line += &format!("L{x} {y}"),
            _ => {}
        }
        pen = point;
    }
    let lacks_document =
        |sample: &Sample| matches!(sample.outcome, Outcome::Missed | Outcome::Overdue);
    // An older period's value would pass for the present one's.
    let latest = samples
        .iter()
        .rfind(|sample| sample.outcome != Outcome::Open);
    let headline = latest.map(|sample| match value(sample) {
        Some(value) => label(value),
        None => format!("(period {}: {})", sample.period, sample.outcome),
    });
    html! {
        figure {
            figcaption { (title) @if let Some(headline) = headline { b { (headline) } } }
            svg viewBox={ "0 0 " (WIDTH) " " (HEIGHT) } role="img" aria-label=(title) {
                @for (index, _) in samples.iter().enumerate().filter(|(_, sample)| lacks_document(sample)) {
                    rect x=(edge(index)) y=(TOP) width=(edge(index + 1) - edge(index)) height=(BOTTOM - TOP) {}
                }
                @for level in [low, high].into_iter().chain(anchor.filter(|anchor| (low + 1..high).contains(anchor))) {
                    line x1=(LEFT) x2=(RIGHT) y1=(y(level)) y2=(y(level)) {}
                    text x=(LEFT - 6.0) y=(y(level) + 4.0) text-anchor="end" { (label(level)) }
                }
                path d=(line) {}
                @if let (Some(first), Some(last)) = (samples.first(), samples.last()) {
                    text x=(LEFT) y=(HEIGHT - 6.0) { "period " (first.period) }
                    text x=(RIGHT) y=(HEIGHT - 6.0) text-anchor="end" { (last.period) }
                }
            }
        }
    }
}
