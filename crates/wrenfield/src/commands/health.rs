//! `health`: whether this machine should announce the anycast address.

use std::{
    net::{Ipv4Addr, Ipv6Addr},
    path::PathBuf,
};

use anyhow::bail;
use api::{Client, Credentials};

use crate::{group::PROBE_TIMEOUT, overview::ailment};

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
        let daemon::Config { id, credentials_dir, listen, .. } = daemon::Config::load(&self.config)?;
        let mut address = listen.api;
        if address.ip().is_unspecified() {
            address.set_ip(if address.is_ipv4() {
                Ipv4Addr::LOCALHOST.into()
            } else {
                Ipv6Addr::LOCALHOST.into()
            });
        }
        let client = Client::new(&Credentials::load(&credentials_dir)?, address);
        if let Some(ailment) = ailment(client.with_timeout(PROBE_TIMEOUT).health()?) {
            bail!("server {id} {ailment}");
        }
        println!("server {id} is healthy");
        Ok(())
    }
}
