//! `quota`: says, or sets, how much each vehicle may save.

use std::num::NonZeroU32;

use authority::Paths;
use wire::MAX_REPORT_BYTES;

use crate::{consent::Consent, group::Target, text};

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
    consent: Consent,
    #[command(flatten)]
    target: Target,
}

impl Quota {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let mut group = self.target.connect(paths)?;
        let present = group.current_directory()?.quota;
        let quota = directory::Quota {
            reports_per_s: self.reports_per_s.unwrap_or(present.reports_per_s),
            bytes_per_s: self.bytes_per_s.unwrap_or(present.bytes_per_s),
            backlog: self.backlog.unwrap_or(present.backlog),
        };
        // Probes are under no quota, so `status` would go on saying that reports are taken.
        if let Some(rate) = self
            .bytes_per_s
            .filter(|rate| (rate.get() as usize) < MAX_REPORT_BYTES)
        {
            self.consent.ask(&format!(
                "That could hold back every vehicle: at {} a second, one report of the longest size takes {} s.",
                text::count(rate.get(), "byte"),
                MAX_REPORT_BYTES.div_ceil(rate.get() as usize)
            ))?;
        }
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
