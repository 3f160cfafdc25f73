//! The vehicles' port: its socket, and AF_XDP beside that where the operator has asked for it.

use std::{
    io,
    net::IpAddr,
    ops::RangeInclusive,
    os::fd::{AsFd, AsRawFd, RawFd},
};

use tracing::{info, warn};
use udp::{
    Incoming, Shape, proxy,
    xdp::{self, Xdp},
};
use wire::Kind;

use crate::clock;

/// Where to use AF_XDP.
pub struct Bypass<'a> {
    pub interface: &'a str,
    pub addresses: Vec<IpAddr>,
}

pub struct Port {
    pub socket: udp::Socket,
    pub xdp: Option<Xdp>,
    /// Of all that is of use from other machines.
    pub shapes: Vec<Shape>,
}

impl Port {
    /// A server that cannot have AF_XDP still serves, since its socket hears all that no program takes.
    pub fn new(socket: udp::Socket, bypass: Option<Bypass<'_>>, is_behind_router: bool) -> Self {
        let shapes = match is_behind_router {
            true => routers_shapes(),
            false => vehicles_shapes(),
        };
        let xdp = bypass.and_then(|Bypass { interface, addresses }| {
            let options = xdp::Options {
                interface,
                socket: socket.local_addr(),
                addresses: &addresses,
                shapes: &shapes,
            };
            Xdp::attach(&options)
                .inspect(|_| info!(interface, "taking vehicles' datagrams by AF_XDP"))
                .inspect_err(|why| warn!(interface, %why, "serving vehicles by the socket alone; see 'AF_XDP' in the guide, or delete xdp_interface"))
                .ok()
        });
        Self {
            socket,
            xdp,
            shapes,
        }
    }

    pub fn fds(&self) -> impl Iterator<Item = RawFd> {
        let queues = self.xdp.iter().flat_map(Xdp::fds);
        queues.chain([self.socket.as_fd().as_raw_fd()])
    }

    /// Shows `take` the datagrams that are waiting, until there are no more or it has seen `enough`. The two ways
    /// take turns, so that a flood on one does not silence the other. Returns how many it saw.
    pub fn receive(
        &self,
        incoming: &mut Incoming,
        enough: usize,
        mut take: impl FnMut(&Incoming),
    ) -> io::Result<usize> {
        let (mut socket, mut xdp, mut total) = (Some(&self.socket), self.xdp.as_ref(), 0);
        while total < enough && (socket.is_some() || xdp.is_some()) {
            let mut is_full = |incoming: &Incoming, count| {
                take(incoming);
                total += count;
                count == udp::BATCH
            };
            if let Some(it) = socket {
                let count = it.receive(incoming)?;
                socket = is_full(incoming, count).then_some(it);
            }
            if let Some(it) = xdp {
                let count = it.receive(incoming, clock::now(), clock::wall());
                xdp = is_full(incoming, count).then_some(it);
            }
        }
        Ok(total)
    }
}

/// The lengths that a server takes for each first byte, with neighbours joined.
fn vehicles_shapes() -> Vec<Shape> {
    let lengths = |first| -> Option<RangeInclusive<usize>> {
        match Kind::of(&[first]).ok()? {
            Kind::Packet => Some(wire::MIN_PACKET_BYTES..=wire::MAX_DATAGRAM_BYTES),
            Kind::Hello => Some(wire::HELLO_BYTES..=wire::HELLO_BYTES),
            Kind::ListRequest => Some(wire::LIST_DATAGRAM_BYTES..=wire::LIST_DATAGRAM_BYTES),
            Kind::Ack
            | Kind::Expired
            | Kind::Welcome
            | Kind::Cookie
            | Kind::NewKey
            | Kind::Mail
            | Kind::List => None,
        }
    };
    let firsts = Vec::from_iter(0..=u8::MAX);
    let runs = firsts.chunk_by(|&a, &b| lengths(a) == lengths(b));
    Vec::from_iter(runs.filter_map(|run| {
        Some(Shape {
            first_byte: run[0]..=run[run.len() - 1],
            bytes: lengths(run[0])?,
        })
    }))
}

/// Whatever begins as a PROXY header does.
fn routers_shapes() -> Vec<Shape> {
    vec![Shape {
        first_byte: proxy::PROBE[0]..=proxy::PROBE[0],
        bytes: 1..=u16::MAX.into(),
    }]
}

#[cfg(test)]
mod tests {
    use wire::Datagram;

    use super::*;

    #[test]
    fn a_datagram_has_one_of_the_shapes_exactly_if_a_server_could_use_it() {
        let (shapes, mut bytes) = (vehicles_shapes(), [0; 1500]);
        for (first, length) in (0..=u8::MAX).flat_map(|it| (1..=1500).map(move |n| (it, n))) {
            bytes[0] = first;
            let is_of_use = matches!(
                Datagram::parse(&bytes[..length]),
                Ok(Datagram::Packet(_) | Datagram::Hello(_) | Datagram::ListRequest { .. })
            );
            let fits = |it: &Shape| it.fits(&bytes[..length]);
            assert_eq!(shapes.iter().any(fits), is_of_use, "{first:#x}, {length}");
        }
    }
}
