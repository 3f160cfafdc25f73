//! The network between servers, made in user space so that it needs neither root nor `netem`.
//!
//! Each server advertises an address at which a relay listens. Relays are processes, because 480
//! servers' connections need more open files than one process is commonly allowed.

mod datagrams;
mod pipe;
mod relay;
#[cfg(test)]
mod tests;
mod uplink;

use std::{
    collections::HashMap,
    io::{BufRead, BufReader, Write},
    net::{IpAddr, SocketAddr},
    path::PathBuf,
    process::{Child, Command, Stdio},
    thread,
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::host::Scratch;
pub use datagrams::DatagramRelay;
pub use relay::serve_standard_input;
pub use uplink::Uplink;

/// Every server that the run will ever have, and how far apart they are.
#[derive(Clone, Serialize, Deserialize)]
pub struct Map {
    pub nodes: Vec<Node>,
    /// By the sites at the two ends.
    pub one_way: Vec<Vec<Duration>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Node {
    /// An index into `Map::one_way`.
    pub site: usize,
    /// Where its peers call it.
    pub front: SocketAddr,
    /// Where it really listens. It makes its own calls from this IP address.
    pub behind: SocketAddr,
    /// The file of its [`Uplink`], if that will ever be slowed.
    pub uplink: Option<PathBuf>,
}

/// Whatever one of these nodes sends to one of those is lost. Both are indexes into `Map::nodes`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Cut {
    pub from: Vec<usize>,
    pub to: Vec<usize>,
}

pub struct Network {
    relays: Vec<Child>,
}

impl Map {
    pub fn nodes_by_address(&self) -> HashMap<IpAddr, usize> {
        self.nodes
            .iter()
            .map(|node| node.behind.ip())
            .zip(0..)
            .collect()
    }

    /// By node.
    pub fn open_uplinks(&self) -> anyhow::Result<Vec<Option<Uplink>>> {
        let open = |node: &Node| node.uplink.as_deref().map(Uplink::open).transpose();
        self.nodes.iter().map(open).collect()
    }

    fn delay(&self, from: usize, to: usize) -> Duration {
        self.one_way[self.nodes[from].site][self.nodes[to].site]
    }
}

impl Network {
    /// Each relay is this program again. `file_limit` is how many files a process may open.
    pub fn start(scratch: &Scratch, map: &Map, file_limit: u64) -> anyhow::Result<Self> {
        let nodes = map.nodes.len();
        // Two sockets a connection, one from every peer, and as many again for copies and redials.
        let files_per_node = 4 * nodes as u64 + 32;
        ensure!(
            file_limit >= files_per_node,
            "{nodes} servers need {files_per_node} open files a process, but the hard limit is {file_limit}; \
             raise it (`ulimit -Hn`)"
        );
        let for_files = nodes.div_ceil((file_limit / files_per_node) as usize);
        let for_speed = thread::available_parallelism()?
            .get()
            .div_ceil(4)
            .min(nodes);
        let count = for_files.max(for_speed);

        let mut relays = Vec::new();
        for first in 0..count {
            let mut command = Command::new(std::env::current_exe()?);
            let mut relay = scratch.spawn(
                command
                    .arg("drill-relay")
                    .stdin(Stdio::piped())
                    .stdout(Stdio::piped()),
            )?;
            tell(
                &mut relay,
                &(map, Vec::from_iter((first..nodes).step_by(count))),
            )?;
            let answer = BufReader::new(relay.stdout.take().expect("it is piped"))
                .lines()
                .next();
            answer.context("a relay of the network between servers did not start")??;
            relays.push(relay);
        }
        Ok(Self { relays })
    }

    /// Replaces all the cuts.
    pub fn set_cuts(&mut self, cuts: &[&Cut]) -> anyhow::Result<()> {
        self.relays
            .iter_mut()
            .try_for_each(|relay| tell(relay, &cuts))
    }

    /// A dead relay looks to the servers like a partition that the workload never asked for.
    pub fn ensure_running(&mut self) -> anyhow::Result<()> {
        for relay in &mut self.relays {
            if let Some(status) = relay.try_wait()? {
                bail!("a relay of the network between servers ended ({status})");
            }
        }
        Ok(())
    }
}

fn tell(relay: &mut Child, message: &impl Serialize) -> anyhow::Result<()> {
    let line = serde_json::to_string(message)? + "\n";
    let input = relay.stdin.as_mut().expect("it is piped");
    input
        .write_all(line.as_bytes())
        .context("a relay of the network between servers is gone")
}
