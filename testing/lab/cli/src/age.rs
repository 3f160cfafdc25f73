//! `age`: the benchmark of a shard with a long history.

use std::path::PathBuf;

use crate::product::Product;

/// Fill one shard on this machine as a month would, and measure its queries, restarts, failover and rebuilding
#[derive(clap::Args)]
pub struct Age {
    /// Where the logs go. The servers' disks are here during the run: about 70 bytes a report
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[arg(long, default_value_t = 100_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    reports: u64,
    /// How many hours to spread them over. Each but the last ends in a flush
    #[arg(long, default_value_t = 30 * 24, value_parser = clap::value_parser!(u64).range(2..))]
    hours: u64,
    /// How many send them. The default is one shard's share of 2 million on 480 servers
    #[arg(long, default_value_t = 4167, value_parser = clap::value_parser!(u16).range(2..=60_000))]
    vehicles: u16,
    /// Move all but the last day to an S3-compatible server, which is started for the run, and end with a restore from it
    // It ages a group as one with an archive would. The gain was not measured. Off by default, since the run then needs
    // an S3-compatible server. Turn it on to measure reads of archived history. See journal/a-shard-of-five-years.md.
    #[arg(long)]
    archive: bool,
    #[command(flatten)]
    product: Product,
}

impl Age {
    pub fn run(self) -> anyhow::Result<()> {
        let Self {
            out,
            reports,
            hours,
            vehicles,
            archive,
            product,
        } = self;
        drill::Age {
            reports,
            hours,
            vehicles,
            archive,
            out,
            program: product.find()?,
        }
        .run()
    }
}
