//! The blocking client's socket, and which of the group's addresses it sends to.

use std::{
    io,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4, UdpSocket},
    time::Duration,
};

/// How long an address may leave a datagram unanswered before the next is tried.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);
const MAX_PATIENCE: Duration = Duration::from_secs(16);

/// The kernel sends nothing to port 0.
const NOWHERE: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0));

pub struct Uplink {
    pub socket: UdpSocket,
    /// The first is in use.
    addresses: Vec<SocketAddr>,
    unanswered_since: Option<Duration>,
    /// It doubles at each move, so that the slowest link settles on an address in the end.
    patience: Duration,
}

impl Uplink {
    pub fn new(mut addresses: Vec<SocketAddr>) -> io::Result<Self> {
        Ok(Self {
            socket: bind_for_first_usable(&mut addresses)?,
            addresses,
            unanswered_since: None,
            patience: FIRST_PATIENCE,
        })
    }

    /// Whatever it sends is lost.
    pub fn unaddressed() -> io::Result<Self> {
        Self::new(vec![NOWHERE])
    }

    pub fn address(&self) -> SocketAddr {
        self.addresses[0]
    }

    pub fn send(&mut self, datagram: &[u8], now: Duration) {
        let since = *self.unanswered_since.get_or_insert(now);
        if now >= since + self.patience {
            self.move_on();
            self.unanswered_since = Some(now);
            self.patience = MAX_PATIENCE.min(2 * self.patience);
        }
        // No route is what being out of coverage looks like. It is a loss, and is retried as one.
        let _ = self.socket.send_to(datagram, self.address());
    }

    pub fn note_answer(&mut self) {
        self.unanswered_since = None;
    }

    fn move_on(&mut self) {
        let was_ipv4 = self.address().is_ipv4();
        self.addresses.rotate_left(1);
        if self.address().is_ipv4() != was_ipv4 {
            match bind_for_first_usable(&mut self.addresses) {
                Ok(socket) => self.socket = socket,
                Err(_) => self.addresses.rotate_right(1),
            }
        }
    }
}

/// Rotates past the addresses of a family that this machine lacks.
fn bind_for_first_usable(addresses: &mut [SocketAddr]) -> io::Result<UdpSocket> {
    let mut failure = io::Error::new(io::ErrorKind::InvalidInput, "the group has no address");
    for _ in 0..addresses.len() {
        // Not connected, so that it follows the vehicle from one network to the next.
        let bound = match addresses[0] {
            SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)),
            SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)),
        };
        match bound {
            Ok(socket) => return Ok(socket),
            Err(error) => failure = error,
        }
        addresses.rotate_left(1);
    }
    Err(failure)
}
