//! The network between sites, packet by packet, so that the kernel's own TCP meets queues and loss, and so does UDP.
//!
//! Each site has a TUN device, to which all that its servers send to other sites is routed, and a thread that
//! carries those packets. It takes the place of the relays of `network`, which need no namespace but lose nothing.

mod carrier;
mod links;
#[cfg(test)]
mod tests;

use std::{
    fmt::Write,
    sync::Arc,
    thread::{self, JoinHandle},
};

use anyhow::{Context, ensure};
use check::record::{Time, WanTotals};

use crate::{addresses::Addresses, host::PrivateNetwork, network::Map};
pub use links::Links;

/// What a device holds while its thread waits for a core: a quarter of a second at 1 Gbit/s.
const DEVICE_QUEUE_PACKETS: usize = 20_000;

pub struct Wan {
    /// The carriers end when this is dropped.
    pub links: Arc<Links>,
    carriers: Vec<JoinHandle<()>>,
    network: PrivateNetwork,
}

pub struct Routes<'a> {
    pub addresses: &'a Addresses,
    pub congestion_control: &'a str,
    /// Whether packets within a site are carried too, for a fault of single servers to act on.
    pub within_sites: bool,
}

impl Wan {
    /// Its links have no limit and no loss until they are set.
    pub fn start(
        network: PrivateNetwork,
        map: Map,
        routes: &Routes,
        seed: u64,
    ) -> anyhow::Result<Self> {
        let sites = map.one_way.len();
        let links = Arc::new(Links::new(map, seed)?);
        let start = |site| -> anyhow::Result<_> {
            let (tunnel, links) = (network.tunnel(&device(site))?, Arc::downgrade(&links));
            let thread = thread::Builder::new().name(device(site));
            Ok(thread.spawn(move || {
                if let Err(error) = carrier::carry(&tunnel, &links) {
                    eprintln!("cannot carry the packets of site {site}: {error}");
                }
            })?)
        };
        let carriers = (1..=sites).map(start).collect::<Result<_, _>>()?;
        network.configure(&routes.script(sites)?).with_context(|| {
            format!(
                "cannot route between sites; does this kernel have {}?",
                routes.congestion_control
            )
        })?;
        Ok(Self {
            links,
            carriers,
            network,
        })
    }

    pub fn totals(&self) -> anyhow::Result<WanTotals> {
        Ok(WanTotals {
            at: Time::now(),
            sites: self.links.totals(),
            overruns: self.network.overruns()?,
        })
    }

    /// A dead carrier looks to the servers like a partition that the workload never asked for.
    pub fn ensure_running(&self) -> anyhow::Result<()> {
        ensure!(
            !self.carriers.iter().any(JoinHandle::is_finished),
            "a link between sites ended"
        );
        Ok(())
    }
}

impl Routes<'_> {
    /// Every address here is local, so the kernel must be made to look at a site's own table before its local one.
    fn script(&self, sites: usize) -> anyhow::Result<String> {
        let mut script = "rule add pref 100 lookup local\nrule del pref 0\n".to_owned();
        for site in 1..=sites {
            let (device, subnet) = (device(site), self.addresses.subnet(site));
            writeln!(
                script,
                "link set {device} txqueuelen {DEVICE_QUEUE_PACKETS} up"
            )?;
            // `iif lo` is what was sent from here, and not what a carrier has handed back.
            writeln!(script, "rule add pref 1 iif lo from {subnet} lookup {site}")?;
            for to in (1..=sites).filter(|&to| to != site || self.within_sites) {
                writeln!(
                    script,
                    "route add {} dev {device} table {site} congctl {}",
                    self.addresses.subnet(to),
                    self.congestion_control
                )?;
            }
        }
        Ok(script)
    }
}

fn device(site: usize) -> String {
    format!("site{site}")
}
