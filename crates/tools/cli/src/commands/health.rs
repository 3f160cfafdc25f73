//! `health`: whether this machine should announce the anycast address.

use std::path::PathBuf;

use anyhow::bail;
use api::{Client, Credentials};

use crate::{
    group::{PROBE_TIMEOUT, own_api_address},
    overview::ailment,
};

/// Exit 0 if routes should lead to this machine's server, and 1 if not: for BIRD or ExaBGP
///
/// It asks with the server's own credentials, and waits at most 2 seconds.
#[derive(clap::Args)]
pub struct Health {
    /// The server's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl Health {
    pub fn run(self) -> anyhow::Result<()> {
        let config @ daemon::Config { id, .. } = daemon::Config::load(&self.config)?;
        let client = Client::new(
            &Credentials::load(&config.credentials_dir)?,
            own_api_address(&config),
        );
        if let Some(ailment) = ailment(client.with_timeout(PROBE_TIMEOUT).health()?) {
            bail!("server {id} {ailment}");
        }
        println!("server {id} is healthy");
        Ok(())
    }
}
