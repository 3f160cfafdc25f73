//! `quota`: says, or sets, how much each vehicle may save.

use std::num::NonZeroU32;

use authority::Paths;

use crate::{group::Target, text};

/// Show or set how much each vehicle may save; what is left out stays as it is
#[derive(clap::Args)]
pub struct Quota {
    /// Reports a second, in the long run
    #[arg(long)]
    reports_per_s: Option<NonZeroU32>,
    /// Bytes of reports a second, in the long run
    #[arg(long)]
    bytes_per_s: Option<NonZeroU32>,
    /// Reports that a vehicle may save at once when it comes back into coverage
    #[arg(long)]
    backlog: Option<u32>,
    #[command(flatten)]
    target: Target,
}

impl Quota {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let mut group = self.target.connect(paths)?;
        let present = group.ask(api::Client::directory)?.quota;
        let quota = directory::Quota {
            reports_per_s: self.reports_per_s.unwrap_or(present.reports_per_s),
            bytes_per_s: self.bytes_per_s.unwrap_or(present.bytes_per_s),
            backlog: self.backlog.unwrap_or(present.backlog),
        };
        // Even if it looks unchanged, since the server that was asked may have an old directory.
        if self.reports_per_s.is_some() || self.bytes_per_s.is_some() || self.backlog.is_some() {
            group.finish(|server| server.set_quota(quota))?;
        }
        let backlog_bytes = quota.burst().as_secs_f64() * f64::from(quota.bytes_per_s.get());
        println!(
            "each vehicle may save {} and {} a second, and a backlog of {} or {}",
            text::count(quota.reports_per_s.get(), "report"),
            text::count(quota.bytes_per_s.get(), "byte"),
            text::count(quota.backlog, "report"),
            text::count(backlog_bytes.round() as u64, "byte"),
        );
        Ok(())
    }
}
