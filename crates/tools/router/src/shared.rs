//! The state that the router's threads share.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::{
        Mutex, MutexGuard, RwLock, RwLockReadGuard, RwLockWriteGuard,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use udp::{Options, Socket};

use crate::{
    Counters, Further, Server,
    table::{Refusal, Table},
};

const NOT_POISONED: &str = "no thread of the router has panicked";

/// What the threads have in common. Forwarders take each lock once a batch.
pub struct Shared {
    pub address: SocketAddr,
    pub bulk_address: Option<SocketAddr>,
    pub further: Vec<Further>,
    servers_use_ipv4: bool,
    started: Instant,
    table: RwLock<Table>,
    counters: Mutex<Counters>,
    stopping: AtomicBool,
}

impl Shared {
    pub fn new(
        address: SocketAddr,
        bulk_address: Option<SocketAddr>,
        further: Vec<Further>,
        servers_use_ipv4: bool,
    ) -> Self {
        let (table, counters, stopping) = Default::default();
        Self {
            address,
            bulk_address,
            further,
            servers_use_ipv4,
            started: Instant::now(),
            table,
            counters,
            stopping,
        }
    }

    pub fn now(&self) -> Duration {
        self.started.elapsed()
    }

    pub fn stop(&self) {
        self.stopping.store(true, Ordering::Relaxed);
    }

    pub fn is_stopping(&self) -> bool {
        self.stopping.load(Ordering::Relaxed)
    }

    pub fn table(&self) -> RwLockReadGuard<'_, Table> {
        self.table.read().expect(NOT_POISONED)
    }

    pub fn table_mut(&self) -> RwLockWriteGuard<'_, Table> {
        self.table.write().expect(NOT_POISONED)
    }

    pub fn counters(&self) -> MutexGuard<'_, Counters> {
        self.counters.lock().expect(NOT_POISONED)
    }

    pub fn add_server(&self, server: Server) -> Result<(), Refusal> {
        if server.address.is_ipv4() != self.servers_use_ipv4 {
            return Err(Refusal::WrongIpVersion(server.address));
        }
        self.table_mut().add_server(server)
    }

    pub fn socket_towards_servers(&self, offload: bool) -> io::Result<Socket> {
        let any: IpAddr = if self.servers_use_ipv4 {
            Ipv4Addr::UNSPECIFIED.into()
        } else {
            Ipv6Addr::UNSPECIFIED.into()
        };
        Socket::bind(
            (any, 0).into(),
            Options {
                gso: offload,
                gro: offload,
                ..Options::default()
            },
        )
    }
}
