//! This machine's server, as it is seen at each anycast address and through its API.

use std::{
    io,
    net::{SocketAddr, UdpSocket},
    path::Path,
    time::{Duration, Instant},
};

use api::{Client, Credentials};
use daemon::SelfProbe;
use directory::Layout;
use socket2::{Domain, Socket, Type};

use super::Fitness;
use crate::group::own_api_address;

pub const PROBE_EVERY: Duration = Duration::from_millis(100);
/// A server that has answered no probe for this long is asked through its API. That tells one that has stopped from one
/// whose socket is overflowing. Only a server that sends no [beats](super::pulse) is judged so.
const ASK_API_AFTER: Duration = Duration::from_millis(600);
const API_TIMEOUT: Duration = Duration::from_millis(600);

pub struct OwnServer {
    pub config: daemon::Config,
    pub api: Client,
    pub founding_layout: Layout,
    probe: SelfProbe,
    addresses: Vec<Probed>,
    /// The last answer at any address, unless the port has been found closed since.
    last_answer: Option<(Instant, Fitness)>,
}

struct Probed {
    address: SocketAddr,
    /// Connected, so it takes no answer from another address. A vehicle's NAT would take none either.
    socket: Option<UdpSocket>,
    answered_at: Option<Instant>,
}

impl OwnServer {
    pub fn load(file: &Path) -> anyhow::Result<Self> {
        let config = daemon::Config::load(file)?;
        let founding = daemon::read_founding_file(&config.founding_file)?;
        let addresses = config.anycast.ips().map(|ip| Probed {
            address: SocketAddr::new(ip, config.listen.vehicles.port()),
            socket: None,
            answered_at: None,
        });
        Ok(Self {
            api: Client::for_an_operator(
                &Credentials::load(&config.credentials_dir)?,
                own_api_address(&config),
            ),
            probe: SelfProbe::new(&founding, config.id),
            founding_layout: founding.layout,
            addresses: addresses.collect(),
            last_answer: None,
            config,
        })
    }

    /// Reads the files again, and keeps what is known of the addresses that remain. Their sockets are made anew, since
    /// each is tied to a source address that the machine may have lost.
    pub fn reload(&mut self, file: &Path) -> anyhow::Result<()> {
        let new = Self::load(file)?;
        anyhow::ensure!(
            !new.config.anycast.is_empty(),
            "its anycast addresses have gone"
        );
        let old = std::mem::replace(self, new);
        self.last_answer = old.last_answer;
        for known in old.addresses {
            if let Some(same) = self
                .addresses
                .iter_mut()
                .find(|it| it.address == known.address)
            {
                same.answered_at = known.answered_at;
            }
        }
        Ok(())
    }

    /// Takes the answers to earlier probes, and sends one more to each address. It never waits.
    pub fn probe(&mut self) {
        for probed in &mut self.addresses {
            match probed.exchange(&self.probe) {
                Ok(None) => {}
                Ok(Some(fitness)) => {
                    probed.answered_at = Some(Instant::now());
                    self.last_answer = Some((Instant::now(), fitness));
                }
                Err(error) => {
                    (probed.socket, probed.answered_at) = (None, None);
                    if error.kind() == io::ErrorKind::ConnectionRefused {
                        self.last_answer = None;
                    }
                }
            }
        }
    }

    /// Its peers ask it, and do not withdraw their routes in its favour.
    pub fn tell_of_no_route(&self) {
        let last_to_answer = self.addresses.iter().max_by_key(|it| it.answered_at);
        if let Some(socket) = last_to_answer.and_then(|it| it.socket.as_ref()) {
            socket.send(&self.probe.word_of_no_route()).ok();
        }
    }

    pub fn request_for_beats(&self) -> Vec<u8> {
        self.probe.request_for_beats()
    }

    pub fn fitness(&self) -> Fitness {
        match self.last_answer {
            Some((at, fitness)) if at.elapsed() < ASK_API_AFTER => fitness,
            _ => Fitness::of(&self.api.with_timeout(API_TIMEOUT)),
        }
    }

    /// The anycast addresses at which it has not answered within `span`.
    pub fn unanswered(&self, span: Duration) -> impl Iterator<Item = SocketAddr> {
        let is_unanswered = move |it: &&Probed| it.answered_at.is_none_or(|at| at.elapsed() > span);
        self.addresses
            .iter()
            .filter(is_unanswered)
            .map(|it| it.address)
    }
}

impl Probed {
    fn exchange(&mut self, probe: &SelfProbe) -> io::Result<Option<Fitness>> {
        let socket = match &self.socket {
            Some(socket) => socket,
            None => self.socket.insert(connect(self.address)?),
        };
        let (mut buffer, mut fitness) = ([0; 32], None);
        loop {
            match socket.recv(&mut buffer).map(|length| &buffer[..length]) {
                Ok(answer) if answer == SelfProbe::answer(true) => fitness = Some(Fitness::Healthy),
                Ok(answer) if answer == SelfProbe::answer(false) => {
                    fitness = Some(Fitness::Unhealthy)
                }
                Ok(_) => {}
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        socket.send(probe.question())?;
        Ok(fitness)
    }
}

/// If this machine lacks the address, its probes get no further than the first router.
fn connect(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = Socket::new(
        Domain::for_address(address),
        Type::DGRAM.nonblocking(),
        None,
    )?;
    match address {
        SocketAddr::V4(_) => socket.set_ttl_v4(1)?,
        SocketAddr::V6(_) => socket.set_unicast_hops_v6(1)?,
    }
    socket.connect(&address.into())?;
    Ok(socket.into())
}
