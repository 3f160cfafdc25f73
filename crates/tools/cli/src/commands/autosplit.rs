//! `autosplit`: says, or sets, when shards split by themselves.

use std::num::NonZeroU32;

use authority::Paths;

use crate::{group::Target, text};

/// Show or set when shards split by themselves; what is left out stays as it is
#[derive(clap::Args)]
pub struct Autosplit {
    /// Replicas move to even out the load either way
    switch: Option<Switch>,
    /// A shard that takes fewer reports a second is not split for its load
    #[arg(long)]
    min_reports_per_s: Option<NonZeroU32>,
    /// Nothing splits or moves for a load that has not lasted this many seconds, or 12 if that is more
    #[arg(long)]
    window_s: Option<NonZeroU32>,
    #[command(flatten)]
    target: Target,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Switch {
    On,
    Off,
}

impl Autosplit {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let mut group = self.target.connect(paths)?;
        let present = group.current_directory()?.autosplit;
        let settings = directory::Autosplit {
            enabled: self.switch.map_or(present.enabled, |it| it == Switch::On),
            min_reports_per_s: self.min_reports_per_s.unwrap_or(present.min_reports_per_s),
            window_s: self.window_s.unwrap_or(present.window_s),
        };
        // Even if it looks unchanged, since the server that was asked may have an old directory.
        if self.switch.is_some() || self.min_reports_per_s.is_some() || self.window_s.is_some() {
            group.finish(|server| server.set_autosplit(settings))?;
        }
        if settings.enabled {
            println!(
                "a shard splits by itself once it has taken far more than its share, and at least {} a second, for {} s",
                text::count(settings.min_reports_per_s.get(), "report"),
                settings.window().as_secs(),
            );
        } else {
            println!("shards split only when you run `wrenfield split`");
        }
        Ok(())
    }
}
