//! `health`: whether this machine should announce the anycast addresses.

use std::{
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use anyhow::bail;
use config::anycast::ANYCAST_FILE;

use crate::{
    anycast::own_server::{OwnServer, PROBE_EVERY},
    group::PROBE_TIMEOUT,
    overview::ailment,
    text,
};

/// Exit 0 if routes should lead to this machine's server, and 1 if not
///
/// The server must say that it is healthy, and answer a datagram at each anycast address. This asks with the server's
/// own credentials, and waits at most 2 seconds. With BIRD, run `wrenfield announce` instead.
#[derive(clap::Args)]
pub struct Health {
    /// The server's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl Health {
    pub fn run(self) -> anyhow::Result<()> {
        let mut server = OwnServer::load(&self.config)?;
        let (id, deadline) = (server.config.id, Instant::now() + PROBE_TIMEOUT);
        server.probe();
        if let Some(ailment) = ailment(server.api.with_timeout(PROBE_TIMEOUT).health()?) {
            bail!("server {id} {ailment}");
        }
        loop {
            server.probe();
            let Some(address) = server.unanswered(Duration::MAX).next() else {
                break;
            };
            if Instant::now() >= deadline {
                bail!(
                    "server {id} does not answer at the anycast address {address}; give this machine that address \
                     (`ip address add {} dev lo`), let its firewall pass that UDP port, and restart the server if it \
                     was started before it had this {ANYCAST_FILE}",
                    address.ip()
                );
            }
            thread::sleep(PROBE_EVERY / 4);
        }

        let daemon::Config {
            anycast,
            listen,
            behind_router,
            ..
        } = server.config;
        if !anycast.is_empty() {
            println!(
                "server {id} is healthy, and answers at {}",
                text::list(anycast.ips())
            );
            return Ok(());
        }
        println!("server {id} is healthy");
        if behind_router.is_none() && !listen.vehicles.ip().is_unspecified() {
            eprintln!(
                "note: it hears vehicles only at {}. For anycast it needs the {ANYCAST_FILE} that `wrenfield init --update` writes",
                listen.vehicles
            );
        }
        Ok(())
    }
}
