//! Reads servers' datagrams for the record, apart from the vehicle that they are meant for.
//!
//! The checker needs them all: also those that the link drops, that go to an attacker, or that arrive after
//! the vehicle has forgotten their packet. An ack opens only with what that packet said.

use std::{collections::VecDeque, slice, time::Duration};

use check::record::{Ack, Key, Reply, Time};
use server::prefetch::prefetch;
use vehicle::{Outbox, Vehicle};
use wire::{Datagram, Expected, Header, SealedAck, Secret};

/// A packet that has had no answer is kept for three times as long as a server waits for its verdict.
const KEEP_UNANSWERED: Duration = Duration::from_secs(10);
/// One that has may still get another, for a copy that the link made.
const KEEP_ANSWERED: Duration = Duration::from_secs(2);

/// All that opens the acks of one packet.
#[derive(Clone)]
pub struct AckKey {
    pub name: Key,
    pub secret: Secret,
    pub expected: Expected,
}

impl AckKey {
    pub fn open(&self, sealed: &SealedAck<'_>) -> Option<Ack> {
        sealed
            .open(&self.secret, &self.expected)
            .ok()
            .map(|ack| Ack::new(self.name, &ack))
    }
}

#[derive(Default)]
pub struct Decoder {
    /// Oldest first.
    packets: VecDeque<Packet>,
}

struct Packet {
    key: AckKey,
    echo: u64,
    keep_until: Time,
}

impl Decoder {
    /// For one that is about to be used. Most have a single packet.
    pub fn prefetch(&self) {
        self.packets
            .back()
            .into_iter()
            .for_each(|last| prefetch(slice::from_ref(last)));
    }

    /// Notes a packet that is on its way to a server.
    pub fn on_packet(&mut self, key: AckKey, packet: &[u8], now: Time) {
        let Ok(Datagram::Packet(sealed)) = Datagram::parse(packet) else {
            return;
        };
        while self
            .packets
            .pop_front_if(|packet| packet.keep_until < now)
            .is_some()
        {}
        if self.packets.is_empty() && self.packets.capacity() != 1 {
            self.packets = VecDeque::with_capacity(1); // Most vehicles never have a second.
        }
        self.packets.push_back(Packet {
            key,
            echo: sealed.tag.short(),
            keep_until: now + KEEP_UNANSWERED,
        });
    }

    /// However late an ack is, it is read if `vehicle` could act on it.
    pub fn read(&mut self, datagram: &[u8], vehicle: &Vehicle<impl Outbox>, now: Time) -> Reply {
        let mut packets = self.packets.iter_mut().rev();
        let reply = match Datagram::parse(datagram) {
            Ok(Datagram::Ack(sealed)) => {
                let recent = packets.find_map(|packet| {
                    let ack = packet.key.open(&sealed)?;
                    packet.keep_until = now + KEEP_ANSWERED;
                    Some(ack)
                });
                let open = |(header, expected): (Header, Expected)| {
                    let secret = sealed
                        .may_answer(header.packet_number)
                        .then(|| vehicle.ack_key(&header))??;
                    AckKey {
                        name: Key::new(header.epoch, header.ticket),
                        secret,
                        expected,
                    }
                    .open(&sealed)
                };
                recent
                    .or_else(|| vehicle.remembered().find_map(open))
                    .map(Reply::Ack)
            }
            // A server that has yet to hear of the packet's series says nothing about its key.
            Ok(Datagram::Expired { echo, key }) => packets
                .find(|packet| packet.echo == echo && packet.key.name.epoch.series <= key.series)
                .map(|packet| Reply::Expired(packet.key.name.epoch)),
            _ => None,
        };
        reply.unwrap_or(Reply::Other)
    }
}
