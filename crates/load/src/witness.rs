//! Reads servers' datagrams for the record, apart from the vehicle that they are meant for.
//!
//! The checker needs them all: also those that the link drops, that go to an attacker, or that arrive after
//! a reboot has made the vehicle forget its keys.

use check::record::{Ack, Key, Reply};
use wire::{Datagram, Epoch, Header, SealedAck, Secret};

#[derive(Clone)]
pub struct AckKey {
    pub name: Key,
    secret: Secret,
}

impl AckKey {
    pub fn open(&self, sealed: &SealedAck<'_>) -> Option<Ack> {
        sealed.open(&self.secret).ok().map(|ack| Ack::new(self.name, &ack))
    }
}

#[derive(Default)]
pub struct Witness {
    current: Option<AckKey>,
    previous: Option<Box<AckKey>>,
    /// The latest packet's tag and epoch, which an "expired" hint may be about.
    latest: Option<(u64, Epoch)>,
}

impl Witness {
    /// Notes a packet that the vehicle sent, and returns the key of its acks.
    pub fn on_packet(&mut self, header: &Header, packet: &[u8], secret: impl FnOnce() -> Secret) -> &AckKey {
        if let Ok(Datagram::Packet(sealed)) = Datagram::parse(packet) {
            self.latest = Some((sealed.tag.short(), header.epoch));
        }
        let name = Key::new(header.epoch, header.ticket);
        if let Some(replaced) = self.current.take_if(|key| key.name != name) {
            self.previous = Some(Box::new(replaced));
        }
        self.current.get_or_insert_with(|| AckKey { name, secret: secret() })
    }

    pub fn read(&self, datagram: &[u8]) -> Reply {
        let reply = match Datagram::parse(datagram) {
            Ok(Datagram::Ack(sealed)) => self
                .current
                .iter()
                .chain(self.previous.as_deref())
                .find_map(|key| key.open(&sealed))
                .map(Reply::Ack),
            Ok(Datagram::Expired { echo }) => {
                self.latest.filter(|(tag, _)| *tag == echo.short()).map(|(_, epoch)| Reply::Expired(epoch))
            }
            _ => None,
        };
        reply.unwrap_or(Reply::Other)
    }
}
