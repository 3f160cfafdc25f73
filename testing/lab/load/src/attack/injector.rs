//! The attackers' socket: each datagram claims a fresh source address, and every answer is recorded.

use std::{
    collections::VecDeque,
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::Arc,
};

use check::record::{Attack, AttackKind, Datagram, Seen, Time, Writer};
use udp::{Incoming, Options, Outgoing, Socket, proxy::Header};

use super::Overheard;
use crate::{front, world::World};

/// Sources are numbered through this block of loopback addresses, and then through the ports.
const FIRST_ADDRESS: u32 = Ipv4Addr::new(127, 192, 0, 0).to_bits();
const ADDRESS_BITS: u32 = 22;
const FIRST_PORT: u16 = 1024;
/// Many seconds of the heaviest spray. An answer to an older shot is recorded without being opened.
const REMEMBERED_SHOTS: usize = 1 << 17;

pub struct Injector {
    socket: Socket,
    outgoing: Outgoing,
    anycast: SocketAddr,
    /// Workers take source numbers in turn, so that no two use the same.
    next_source: u32,
    lanes: u32,
    /// Newest first.
    shots: VecDeque<(Time, Option<Arc<Overheard>>)>,
}

impl Injector {
    pub fn new(world: &World<'_>, worker: u32) -> io::Result<Self> {
        Ok(Self {
            socket: Socket::bind((Ipv4Addr::UNSPECIFIED, 0).into(), Options::default())?,
            outgoing: Outgoing::default(),
            anycast: world.routes.address(0, false),
            next_source: world.lane(worker),
            lanes: world.lanes(),
            shots: VecDeque::new(),
        })
    }

    pub fn inject(
        &mut self,
        server: SocketAddr,
        kind: AttackKind,
        bytes: &[u8],
        made_from: Option<Arc<Overheard>>,
        record: &mut Writer,
    ) {
        let (source, now) = (self.next_source, Time::now());
        let header = Header {
            source: address_of(source),
            destination: self.anycast,
        };
        self.outgoing.push(server, None, &[&header.encode(), bytes]);
        record.attack(
            now,
            source,
            &Attack::Sent {
                kind,
                bytes: bytes.len() as u16,
            },
        );
        self.next_source = source.wrapping_add(self.lanes);
        self.shots.truncate(REMEMBERED_SHOTS - 1);
        self.shots.push_front((now, made_from));
    }

    /// Sends what was fired, records a batch of answers, and says how many.
    pub fn exchange(&mut self, incoming: &mut Incoming, record: &mut Writer) -> io::Result<usize> {
        if self.shots.is_empty() {
            return Ok(0);
        }
        self.socket.send(&mut self.outgoing);
        let count = self.socket.receive(incoming)?;
        for ([_, address], payload) in front::replies(incoming) {
            if let Some(source) = number_of(address) {
                self.on_answer(source, payload, record);
            }
        }
        Ok(count)
    }

    fn on_answer(&self, source: u32, payload: &[u8], record: &mut Writer) {
        let (datagram, now) = (Datagram::new(payload), Time::now());
        record.attack(now, source, &Attack::Answered(datagram));
        let shots_since = (self.next_source.wrapping_sub(source) / self.lanes).wrapping_sub(1);
        if let Some((replayed, Some(overheard))) = self.shots.get(shots_since as usize)
            && let Ok(wire::Datagram::Ack(sealed)) = wire::Datagram::parse(payload)
            && let Some(ack) = overheard.ack_key.as_ref().and_then(|key| key.open(&sealed))
        {
            record.vehicle(
                now,
                overheard.vehicle,
                &Seen::ReplayAnswered {
                    replayed: *replayed,
                    datagram,
                    ack,
                },
            );
        }
    }
}

fn address_of(source: u32) -> SocketAddr {
    let ip = Ipv4Addr::from_bits(FIRST_ADDRESS + source % (1 << ADDRESS_BITS));
    (ip, FIRST_PORT + (source >> ADDRESS_BITS) as u16).into()
}

fn number_of(address: SocketAddr) -> Option<u32> {
    let IpAddr::V4(ip) = address.ip() else {
        return None;
    };
    Some(
        u32::from(address.port().checked_sub(FIRST_PORT)?) << ADDRESS_BITS
            | ip.to_bits().checked_sub(FIRST_ADDRESS)?,
    )
}
