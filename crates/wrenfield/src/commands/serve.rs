//! `server` and `router`: the parts of a group, each run from its configuration file.

use std::path::PathBuf;

use authority::Paths;

use crate::logging;

/// Run the router that stands in for anycast
#[derive(clap::Args)]
pub struct Router {
    /// Its configuration, as `init` wrote it [default: router.toml in the group's directory]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

impl Router {
    pub fn run(self, paths: &Paths) -> anyhow::Result<()> {
        let config = router::Config::load(&self.config.unwrap_or_else(|| paths.router_config()))?;
        logging::start()?;
        match router::run(config)? {}
    }
}
