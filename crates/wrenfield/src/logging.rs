//! The log of a process that runs until it is stopped.

use std::{
    env,
    io::{self, IsTerminal},
};

use anyhow::Context;
use tracing_subscriber::{filter::Targets, prelude::*};

/// Libraries speak only when something is wrong.
const DEFAULT_FILTER: &str = "warn,wrenfield=info";

/// Logs to standard error, as much as `WRENFIELD_LOG` asks for.
pub fn start() -> anyhow::Result<()> {
    let filter: Targets = env::var("WRENFIELD_LOG")
        .as_deref()
        .unwrap_or(DEFAULT_FILTER)
        .parse()
        .with_context(|| format!("WRENFIELD_LOG should look like `debug` or `{DEFAULT_FILTER}`"))?;
    let lines =
        tracing_subscriber::fmt::layer().with_writer(io::stderr).with_ansi(io::stderr().is_terminal());
    Ok(tracing_subscriber::registry().with(lines).with(filter).try_init()?)
}
