//! Binds the router's sockets and starts its threads.

use std::{
    convert::Infallible,
    io,
    net::{SocketAddr, TcpListener, TcpStream},
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
    time::Duration,
};

use udp::{Options, Socket};

use crate::{
    Config, ConfigError, Further, control, forwarder::Forwarder, liveness::Timing, prober,
    shared::Shared,
};

/// Runs a router until the process ends, or one of its sockets fails.
pub fn run(config: Config) -> Result<Infallible, StartError> {
    let router = Router::start(config)?;
    tracing::info!(address = %router.address(), control = %router.control_address(), "routing");
    Err(router
        .failures
        .recv()
        .expect("the router holds a sender")
        .into())
}

/// A running router. Dropping it stops it.
pub struct Router {
    shared: Arc<Shared>,
    control_address: SocketAddr,
    threads: Vec<JoinHandle<()>>,
    failed: mpsc::Sender<io::Error>,
    failures: mpsc::Receiver<io::Error>,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("the router's list of servers is wrong: {0}")]
    Servers(String),
    #[error(
        "cannot listen on {address}: {cause}; set the router's `{key}` to a free address of this machine"
    )]
    Bind {
        key: &'static str,
        address: SocketAddr,
        cause: io::Error,
    },
    #[error("the router failed: {0}")]
    System(#[from] io::Error),
}

impl Router {
    pub fn start(config: Config) -> Result<Self, StartError> {
        config.check()?;
        let bind = |key, address: SocketAddr| {
            let options = Options {
                packet_info: address.ip().is_unspecified(),
                gso: true,
                gro: true,
                ..Options::default()
            };
            Socket::bind_shared(address, options, config.threads).map_err(|cause| {
                StartError::Bind {
                    key,
                    address,
                    cause,
                }
            })
        };
        let vehicle_sockets = bind("listen", config.listen)?;
        let bulk_sockets = config
            .bulk_listen
            .map_or(Ok(Vec::new()), |address| bind("bulk_listen", address))?;
        let (mut further, mut further_sockets) = (Vec::new(), Vec::new());
        for Further { listen, sites } in config.further {
            let sockets = bind("further.listen", listen)?;
            let listen = sockets[0].local_addr();
            further_sockets.extend(sockets.into_iter().map(|it| (it, Some(sites.clone()))));
            further.push(Further { listen, sites });
        }
        let listener = TcpListener::bind(config.control).map_err(|cause| StartError::Bind {
            key: "control",
            address: config.control,
            cause,
        })?;

        let servers_use_ipv4 = config
            .servers
            .first()
            .map_or(config.listen, |server| server.address)
            .is_ipv4();
        let shared = Arc::new(Shared::new(
            vehicle_sockets[0].local_addr(),
            bulk_sockets.first().map(Socket::local_addr),
            further,
            servers_use_ipv4,
        ));
        for server in config.servers {
            shared
                .add_server(server)
                .map_err(|refusal| StartError::Servers(refusal.to_string()))?;
        }

        let (failed, failures) = mpsc::channel();
        let control_address = listener.local_addr()?;
        let mut router = Self {
            shared,
            control_address,
            threads: Vec::new(),
            failed,
            failures,
        };
        let home_sockets = vehicle_sockets.into_iter().chain(bulk_sockets);
        for (socket, announcers) in home_sockets.map(|it| (it, None)).chain(further_sockets) {
            let towards_servers = router.shared.socket_towards_servers(true)?;
            let forwarder = Forwarder::new(socket, towards_servers, announcers)?;
            router.spawn("forward", move |shared| forwarder.run(shared))?;
        }
        let socket = router.shared.socket_towards_servers(false)?;
        let in_site_ms = config.converge_in_site_ms.unwrap_or(u64::MAX);
        let timings = [in_site_ms.min(config.converge_ms), config.converge_ms].map(|ms| Timing {
            converge: Duration::from_millis(ms),
        });
        router.spawn("probe", move |shared| prober::run(&socket, timings, shared))?;
        router.spawn("control", move |shared| control::serve(&listener, shared))?;
        Ok(router)
    }

    /// Where vehicles send.
    pub fn address(&self) -> SocketAddr {
        self.shared.address
    }

    /// Where else they may.
    pub fn further(&self) -> &[Further] {
        &self.shared.further
    }

    pub fn control_address(&self) -> SocketAddr {
        self.control_address
    }

    fn spawn(
        &mut self,
        name: &str,
        work: impl FnOnce(&Arc<Shared>) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let (shared, failed) = (self.shared.clone(), self.failed.clone());
        self.threads
            .push(thread::Builder::new().name(name.into()).spawn(move || {
                if let Err(error) = work(&shared) {
                    failed.send(error).ok();
                }
            })?);
        Ok(())
    }
}

impl Drop for Router {
    fn drop(&mut self) {
        self.shared.stop();
        // Wakes the control thread from `accept`.
        TcpStream::connect(self.control_address).ok();
        for thread in self.threads.drain(..) {
            thread.join().ok();
        }
    }
}
