//! Logs, on standard error.

use std::io::{self, IsTerminal};

use clap::{Args, ValueEnum};
use tracing::level_filters::LevelFilter;

use crate::spool::Stream;

#[derive(Args)]
#[command(next_help_heading = "Output", about = None)]
pub struct Options {
    /// The least important messages to log: off, error, warn, info, debug or trace
    #[arg(
        long,
        global = true,
        value_name = "LEVEL",
        default_value = "info",
        env = "LANTERNWAY_LOG"
    )]
    log_level: LevelFilter,
    /// Log as text, or as one JSON object a line
    #[arg(long, global = true, value_name = "FORMAT", default_value = "text")]
    log_format: Format,
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    Text,
    Json,
}

impl Options {
    pub fn install(&self) {
        let logs = tracing_subscriber::fmt()
            .with_max_level(self.log_level)
            .with_writer(|| Stream::Error)
            // Reporting a failed write would panic, and a full log disk must not stop a node.
            .log_internal_errors(false);
        match self.log_format {
            Format::Text => logs
                .with_ansi(io::stderr().is_terminal())
                .with_target(false)
                .init(),
            Format::Json => logs.json().flatten_event(true).init(),
        }
    }
}
