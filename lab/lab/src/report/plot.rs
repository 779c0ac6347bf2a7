//! A picture of several runs' waits: the share of clients still waiting at each time.

use std::path::{Path, PathBuf};

use anyhow::Context;
use lanternway_herd::Histogram;
use plotters::coord::Shift;
use plotters::prelude::*;
use serde::{Deserialize, Serialize};

use crate::scenario::Servers;

/// Colours that stay apart for most kinds of colour blindness.
const COLOURS: [RGBColor; 4] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
];
const LEAST_SHARE: f64 = 0.001;

/// The part of a report that is drawn.
#[derive(Serialize, Deserialize)]
pub struct Drawn {
    pub servers: Servers,
    pub warm_waits: Histogram,
    pub cold_waits: Histogram,
}

/// Draws the reports in `files` as an SVG image at `out`.
pub fn draw(files: &[PathBuf], out: &Path) -> anyhow::Result<()> {
    let read = |file: &PathBuf| anyhow::Ok(serde_json::from_slice(&std::fs::read(file)?)?);
    let read = |file| read(file).with_context(|| file.display().to_string());
    let outcomes: Vec<Drawn> = files.iter().map(read).collect::<Result<_, _>>()?;

    let image = SVGBackend::new(out, (1000, 420)).into_drawing_area();
    image.fill(&WHITE)?;
    let (left, right) = image.split_horizontally(500);
    panel(&left, "Warm clients", &outcomes, |drawn| &drawn.warm_waits)?;
    panel(&right, "Cold clients", &outcomes, |drawn| &drawn.cold_waits)?;
    Ok(image.present()?)
}

fn panel(
    area: &DrawingArea<SVGBackend<'_>, Shift>,
    title: &str,
    outcomes: &[Drawn],
    waits: fn(&Drawn) -> &Histogram,
) -> anyhow::Result<()> {
    let seconds = (0.05..100.0).log_scale();
    let mut chart = ChartBuilder::on(area)
        .caption(title, ("sans-serif", 20))
        .margin(16)
        .x_label_area_size(40)
        .y_label_area_size(60)
        .build_cartesian_2d(seconds, (LEAST_SHARE..1.0).log_scale())?;
    chart
        .configure_mesh()
        .light_line_style(TRANSPARENT)
        .label_style(("sans-serif", 15))
        .x_desc("seconds after asking")
        .y_desc("still waiting")
        .x_label_formatter(&f64::to_string)
        .y_label_formatter(&|share| format!("{}%", share * 100.0))
        .draw()?;
    for (outcome, colour) in outcomes.iter().zip(COLOURS.into_iter().cycle()) {
        let waits = waits(outcome);
        let shares = (0..=300).map(|step| LEAST_SHARE.powf(f64::from(step) / 300.0));
        let points = shares.map(|share| (waits.quantile(1.0 - share), share));
        let points = points.filter(|(wait, _)| wait.is_finite());
        let name = match outcome.servers {
            Servers::Caches => "Lanternway",
            Servers::Nginx => "nginx, our bytes",
            Servers::TorSizes => "nginx, Tor's sizes",
        };
        let style = colour.stroke_width(2);
        chart
            .draw_series(LineSeries::new(points, style))?
            .label(format!("{name}: p99 {:.1} s", waits.quantile(0.99)))
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
    }
    chart
        .configure_series_labels()
        .position(SeriesLabelPosition::LowerLeft)
        .label_font(("sans-serif", 15))
        .background_style(WHITE.mix(0.9))
        .draw()?;
    Ok(())
}
