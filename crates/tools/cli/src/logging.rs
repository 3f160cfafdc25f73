//! The log of a process that runs until it is stopped.

use std::{
    env,
    io::{self, IsTerminal},
};

use anyhow::Context;
use tracing_subscriber::{filter::Targets, prelude::*};

/// Libraries speak only when something is wrong.
const DEFAULT_FILTER: &str = "warn,wrenfield=info";

#[derive(clap::Args)]
pub struct Logging {
    /// How to log to standard error. For more detail, set WRENFIELD_LOG=debug
    #[arg(long, value_enum, value_name = "FORMAT", default_value_t = Format::Text, env = "WRENFIELD_LOG_FORMAT")]
    log_format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Text,
    /// One object a line
    Json,
}

impl Logging {
    /// From now on the process also outlives the signals of a tool that rotates logs.
    pub fn start(&self) -> anyhow::Result<()> {
        crate::signals::ignore_reloads();
        let filter: Targets = env::var("WRENFIELD_LOG")
            .as_deref()
            .unwrap_or(DEFAULT_FILTER)
            .parse()
            .with_context(|| {
                format!("WRENFIELD_LOG should look like `debug` or `{DEFAULT_FILTER}`")
            })?;
        let queue = host::stderr::Queue::start()?;
        let lines = tracing_subscriber::fmt::layer().with_writer(move || queue.clone());
        let lines = match self.log_format {
            Format::Text => lines.with_ansi(io::stderr().is_terminal()).boxed(),
            Format::Json => lines.json().flatten_event(true).boxed(),
        };
        Ok(tracing_subscriber::registry()
            .with(lines)
            .with(filter)
            .try_init()?)
    }
}
