//! Small frames for far peers as sealed UDP datagrams, which need no connection to be open.
//!
//! ```text
//! version 1 | sender 2 | salt 16 | counter 8 | sealed frame | tag 16      the first four are the AAD
//! ```
//!
//! Each life of a server draws a salt, and the key is derived from the group's secret, that salt and both
//! ends' ids. The counter is the nonce, so a key dies with the only counter that it ever had.
//!
//! This is weaker than TLS in three ways. Whoever has the group's secret can pose as any server, and can
//! read what was recorded earlier. And a receiver that restarts forgets what it has seen, so a captured
//! datagram can be replayed to it once.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    net::SocketAddr,
};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::{Buf, Bytes};
use context::GroupSecret;
use directory::ServerId;
use mio::{Interest, Registry, Token};
use udp::{Incoming, Outgoing};

const VERSION: u8 = 1;
const HEADER_BYTES: usize = 1 + 2 + 16 + 8;
pub const OVERHEAD_BYTES: usize = HEADER_BYTES + 16;
/// With IPv6 and UDP headers this makes 1,500.
const MAX_DATAGRAM_BYTES: usize = 1452;
pub const MAX_FRAME_BYTES: usize = MAX_DATAGRAM_BYTES - OVERHEAD_BYTES;
/// As for vehicles: a flood must not keep the rest of a turn waiting.
const BATCHES_PER_TURN: usize = 16;
/// How many of a sender's earlier lives are remembered, so that their datagrams are refused.
const PAST_SALTS: usize = 16;

type Salt = [u8; 16];

pub struct Datagrams {
    socket: udp::Socket,
    incoming: Incoming,
    outgoing: Outgoing,
    pub readable: bool,
    seals: Seals,
}

impl Datagrams {
    pub fn bind(address: SocketAddr, me: ServerId, secret: GroupSecret) -> io::Result<Self> {
        Ok(Self {
            socket: udp::Socket::bind(address, udp::Options::default())?,
            incoming: Incoming::new(MAX_DATAGRAM_BYTES),
            outgoing: Outgoing::default(),
            readable: false,
            seals: Seals::new(me, secret),
        })
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE)
    }

    pub fn receive(&mut self, mut deliver: impl FnMut(ServerId, Bytes)) {
        for _ in 0..BATCHES_PER_TURN {
            if !self.readable {
                return;
            }
            self.readable = self.socket.receive(&mut self.incoming).is_ok_and(|count| count == udp::BATCH);
            for (from, frame) in self.incoming.iter().filter_map(|datagram| self.seals.open(datagram.bytes)) {
                deliver(from, frame);
            }
        }
    }

    pub fn send(&mut self, to: ServerId, address: SocketAddr, frame: &[u8]) {
        self.outgoing.push(address, None, &[&self.seals.seal(to, frame)]);
    }

    pub fn flush(&mut self) {
        self.socket.send(&mut self.outgoing);
    }
}

struct Seals {
    me: ServerId,
    secret: GroupSecret,
    salt: Salt,
    /// Each peer's key, and how many datagrams it has sealed.
    sending: BTreeMap<ServerId, (LessSafeKey, u64)>,
    hearing: BTreeMap<ServerId, Sender>,
}

struct Sender {
    salt: Salt,
    key: LessSafeKey,
    past_salts: VecDeque<Salt>,
    highest: u64,
    /// Bit n says that counter `highest - n` has been seen.
    seen: u128,
}

impl Seals {
    fn new(me: ServerId, secret: GroupSecret) -> Self {
        Self { me, secret, salt: rand::random(), sending: BTreeMap::new(), hearing: BTreeMap::new() }
    }

    fn seal(&mut self, to: ServerId, frame: &[u8]) -> Vec<u8> {
        let (key, counter) =
            self.sending.entry(to).or_insert_with(|| (derive(&self.secret, self.salt, self.me, to), 0));
        *counter += 1;
        let mut datagram =
            [&[VERSION][..], &self.me.0.to_be_bytes(), &self.salt, &counter.to_be_bytes(), frame].concat();
        let (header, body) = datagram.split_at_mut(HEADER_BYTES);
        let tag = key.seal_in_place_separate_tag(nonce(*counter), Aad::from(header), body);
        datagram.extend_from_slice(tag.expect("a datagram is far below the cipher's limit").as_ref());
        datagram
    }

    fn open(&mut self, datagram: &[u8]) -> Option<(ServerId, Bytes)> {
        let (header, sealed) = datagram.split_at_checked(HEADER_BYTES)?;
        let mut fields = header.strip_prefix(&[VERSION])?;
        let (from, salt, counter) =
            (ServerId(fields.get_u16()), fields.get_u128().to_be_bytes(), fields.get_u64());
        let mut frame = sealed.to_vec();
        let mut open = |key: &LessSafeKey| {
            key.open_in_place(nonce(counter), Aad::from(header), &mut frame).ok().map(|plain| plain.len())
        };
        let length = match self.hearing.get_mut(&from) {
            Some(sender) if sender.salt == salt => open(&sender.key).filter(|_| sender.is_new(counter))?,
            Some(sender) if sender.past_salts.contains(&salt) => return None,
            _ => {
                let key = derive(&self.secret, salt, from, self.me);
                let length = open(&key)?;
                let mut past_salts = VecDeque::new();
                if let Some(earlier) = self.hearing.remove(&from) {
                    past_salts = earlier.past_salts;
                    past_salts.push_front(earlier.salt);
                    past_salts.truncate(PAST_SALTS);
                }
                self.hearing.insert(from, Sender { salt, key, past_salts, highest: counter, seen: 1 });
                length
            }
        };
        frame.truncate(length);
        Some((from, frame.into()))
    }
}

impl Sender {
    /// The sliding window of RFC 4303, section 3.4.3.
    fn is_new(&mut self, counter: u64) -> bool {
        let shift = |bits: u128, by: u64| bits.unbounded_shl(by.try_into().unwrap_or(u32::MAX));
        self.seen = shift(self.seen, counter.saturating_sub(self.highest));
        self.highest = self.highest.max(counter);
        let bit = shift(1, self.highest - counter);
        let is_new = bit & !self.seen != 0;
        self.seen |= bit;
        is_new
    }
}

fn derive(secret: &GroupSecret, salt: Salt, from: ServerId, to: ServerId) -> LessSafeKey {
    let key = secret.peer_key(&[&salt[..], &from.0.to_be_bytes(), &to.0.to_be_bytes()].concat());
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key.expose()).expect("the key is 32 bytes"))
}

fn nonce(counter: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&counter.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn servers<const N: usize>(ids: [u16; N]) -> [Seals; N] {
        let secret = GroupSecret::random(&mut rand::rng());
        ids.map(|id| Seals::new(ServerId(id), secret.clone()))
    }

    #[test]
    fn a_datagram_opens_once_unaltered_and_only_for_its_receiver() {
        let [mut a, mut b, mut c] = servers([1, 2, 3]);
        let [first, second] = [b"first!", b"second"].map(|frame| a.seal(b.me, frame));
        for at in 0..first.len() {
            let mut altered = first.clone();
            altered[at] ^= 1;
            assert_eq!((b.open(&altered), b.open(&first[..at])), (None, None));
        }
        assert_eq!(c.open(&first), None);
        assert_eq!(b.open(&second), Some((a.me, "second".into())));
        assert_eq!(b.open(&first), Some((a.me, "first!".into())));
        assert_eq!((b.open(&first), b.open(&second)), (None, None));
    }

    #[test]
    fn a_restart_brings_a_new_key_and_ends_the_old() {
        let [mut before, mut after, mut b] = servers([1, 1, 2]);
        let [old, late] = [(); 2].map(|()| before.seal(b.me, b"frame"));
        let new = after.seal(b.me, b"frame");
        assert_ne!(old[HEADER_BYTES..], new[HEADER_BYTES..]);
        assert_eq!([old, new, late].map(|datagram| b.open(&datagram).is_some()), [true, true, false]);
    }
}
