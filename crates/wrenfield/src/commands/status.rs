//! `status`: how the group is doing, and what to do if it is not well.

use std::io::{self, Write};

use authority::Paths;

use crate::{group::Target, overview::Overview};

/// Show the servers, the shards, and what needs attention
///
/// Under COPIES, (4) is a replica that is down or behind, and +7 one that is still being copied. SAVED,
/// HANDSHAKES and REFUSED count what reached each server since it started. LASTS is how long its free
/// disk space would last at the rate at which its data has lately grown.
#[derive(clap::Args)]
pub struct Status {
    /// Print everything as JSON, with each server's counters
    #[arg(long)]
    json: bool,
    /// List healthy servers and shards too, however many there are
    #[arg(long, conflicts_with = "json")]
    all: bool,
    #[command(flatten)]
    target: Target,
}

impl Status {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let overview = Overview::gather(&mut self.target.connect(paths)?, paths)?;
        let page = if self.json {
            serde_json::to_string_pretty(&overview)? + "\n"
        } else {
            overview.render(self.all)
        };
        Ok(io::stdout().write_all(page.as_bytes())?)
    }
}
