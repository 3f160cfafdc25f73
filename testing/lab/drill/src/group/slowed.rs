//! What stands between the network and a server whose sending is to be slowed.

use std::{
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    thread::JoinHandle,
};

use crate::network::{DatagramRelay, Uplink};

pub struct Slowed {
    pub uplink: Arc<Uplink>,
    /// By which the relays of its connections find that uplink.
    pub file: PathBuf,
    /// Where vehicles' datagrams for it must be sent.
    pub front: SocketAddr,
    pub relay: JoinHandle<io::Result<()>>,
}

impl Slowed {
    pub fn start(dir: &Path, front: SocketAddr, server: SocketAddr) -> anyhow::Result<Self> {
        let file = dir.join("uplink");
        let uplink = Arc::new(Uplink::create(&file)?);
        Ok(Self {
            relay: DatagramRelay::start(front, server, &uplink)?,
            uplink,
            file,
            front,
        })
    }
}
