//! Loopback addresses for one run: server 3.2 is at `127.x.(y + 3).2`, for a block `x.y` of its own.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};

use anyhow::Context;
use authority::RouterPlan;
use config::server::Listen;
use workload::ServerName;

use crate::network::Node;

// All below 32768, where the kernel starts handing out ports to outgoing connections.
const CLAIM_PORT: u16 = 21_400;
const VEHICLES_PORT: u16 = 21_401;
const PEERS_PORT: u16 = 21_402;
const RELAY_PORT: u16 = 21_403;
const API_PORT: u16 = 21_404;

/// Room for 60 sites, and for the router as site 0.
const BLOCK_SITES: u8 = 64;

/// A server's number is the last byte of its address.
pub const MAX_PER_SITE: u16 = 254;

pub struct Addresses {
    block: [u8; 2],
    /// Bound for as long as the run lasts, so that other drills look elsewhere.
    _claim: UdpSocket,
}

impl Addresses {
    pub fn claim() -> anyhow::Result<Self> {
        let claim = |_| {
            // `wrenfield up` keeps below 127.64, and vehicles from 127.128 up.
            let block = [
                rand::random_range(64..128),
                BLOCK_SITES * rand::random_range(0..4),
            ];
            let address = (Ipv4Addr::new(127, block[0], block[1], 1), CLAIM_PORT);
            UdpSocket::bind(address).ok().map(|socket| Self {
                block,
                _claim: socket,
            })
        };
        (0..100)
            .find_map(claim)
            .context("cannot bind in 127.0.0.0/8; is the loopback interface up?")
    }

    pub fn router(&self) -> RouterPlan {
        let router = ServerName { site: 0, number: 1 };
        RouterPlan {
            listen: self.of(router, VEHICLES_PORT),
            control: self.of(router, API_PORT),
            // Attackers go straight to the servers, posing as a router.
            also_from: vec![Ipv4Addr::LOCALHOST.into()],
        }
    }

    pub fn listen(&self, server: ServerName) -> Listen {
        let [vehicles, peers, api] =
            [VEHICLES_PORT, PEERS_PORT, API_PORT].map(|port| self.of(server, port));
        Listen {
            vehicles,
            peers,
            api,
        }
    }

    pub fn node(&self, server: ServerName) -> Node {
        let (front, behind) = (self.of(server, RELAY_PORT), self.of(server, PEERS_PORT));
        Node {
            site: usize::from(server.site) - 1,
            front,
            behind,
            uplink: None,
        }
    }

    /// Where datagrams for a server go if a relay is to slow its replies.
    pub fn datagram_relay(&self, server: ServerName) -> SocketAddr {
        self.of(server, RELAY_PORT)
    }

    /// The addresses of a site's servers, as a route names them.
    pub fn subnet(&self, site: usize) -> String {
        format!(
            "127.{}.{}.0/24",
            self.block[0],
            usize::from(self.block[1]) + site
        )
    }

    fn of(&self, server: ServerName, port: u16) -> SocketAddr {
        (
            [
                127,
                self.block[0],
                self.block[1] + server.site as u8,
                server.number as u8,
            ],
            port,
        )
            .into()
    }
}
