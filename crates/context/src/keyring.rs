//! Opens any session's packet with no lookup, and issues the tickets that make that possible.
//!
//! ```text
//! ticket     = AES-256(ticket key of the epoch; session | generation)
//! packet key | ack key = BLAKE3(session root of the epoch; ticket), 64 bytes
//! ```
//!
//! A ticket has no tag of its own. An altered one yields other keys, so the packet's tag fails, and
//! the ticket is not so much as decrypted until that tag has verified.

use aws_lc_rs::cipher::{AES_256, DecryptingKey, DecryptionContext, EncryptingKey, UnboundCipherKey};
use wire::{
    Body, Buffer, Epoch, Generation, Grant, Malformed, SealedPacket, Secret, SessionId, Ticket, Unreadable,
};

use crate::{GroupSecret, GroupTime, Schedule, Seeds};

/// Shards may be on different forced steps of the old, the current and the next period at once.
const CACHED_EPOCHS: usize = 8;

/// The keys of every epoch that the seeds cover. Build a new one when the seeds change.
///
/// It does not judge whether an epoch is still *in force*: the session's shard does.
pub struct Keyring {
    secret: GroupSecret,
    seeds: Seeds,
    /// Oldest first. Only an authentic packet or a grant adds one, so junk cannot churn it.
    cached: Vec<EpochKeys>,
}

/// An authentic packet. It may still be a replay.
#[derive(Clone, Debug)]
pub struct Opened<'a> {
    pub session: SessionId,
    pub generation: Generation,
    pub body: Body<'a>,
    /// Seals the reply.
    pub ack_key: Secret,
}

/// Why a packet was not opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unopened {
    /// The sender should get an "expired" hint.
    #[error("its epoch's seed has been erased or replaced")]
    Expired,
    /// This server may be the one that is behind, so it says nothing.
    #[error("its epoch's seed has not reached this server")]
    NotYetKnown,
    #[error("it was altered, or sealed under another key")]
    Forged,
    #[error(transparent)]
    Malformed(Malformed),
}

impl Keyring {
    pub fn new(secret: &GroupSecret, seeds: &Seeds) -> Self {
        Self { secret: secret.clone(), seeds: seeds.clone(), cached: Vec::new() }
    }

    /// Decrypts `packet` into `scratch`.
    pub fn open<'b>(
        &mut self,
        packet: &SealedPacket<'_>,
        scratch: &'b mut Buffer,
    ) -> Result<Opened<'b>, Unopened> {
        self.with_keys(packet.header.epoch, |keys| {
            let (packet_key, ack_key) = keys.session_keys(packet.header.ticket);
            let body = packet.open(&packet_key, scratch).map_err(|error| match error {
                Unreadable::Forged => Unopened::Forged,
                Unreadable::Malformed(how) => Unopened::Malformed(how),
            })?;
            let (session, generation) = keys.read_ticket(packet.header.ticket);
            Ok(Opened { session, generation, body, ack_key })
        })
    }

    /// The same on every server, bar its times. `None` if this one has no seed for `epoch`.
    pub fn grant(
        &mut self,
        session: SessionId,
        generation: Generation,
        epoch: Epoch,
        schedule: &Schedule,
        now: GroupTime,
    ) -> Option<Grant> {
        let ms_until = |time: GroupTime| time.since(now).as_millis().try_into().unwrap_or(u32::MAX);
        let starts_in_ms = ms_until(schedule.start_of(epoch.period));
        let ends_in_ms = ms_until(schedule.end_of(epoch.period));
        let grant = self.with_keys(epoch, |keys| {
            let ticket = keys.issue_ticket(session, generation);
            let (packet_key, ack_key) = keys.session_keys(ticket);
            Ok(Grant { epoch, ticket, packet_key, ack_key, starts_in_ms, ends_in_ms })
        });
        grant.ok()
    }

    fn with_keys<T>(
        &mut self,
        epoch: Epoch,
        work: impl FnOnce(&EpochKeys) -> Result<T, Unopened>,
    ) -> Result<T, Unopened> {
        if let Some(keys) = self.cached.iter().rfind(|keys| keys.epoch == epoch) {
            return work(keys);
        }
        let Some(seed) = self.seeds.seed(epoch) else {
            return Err(if self.seeds.is_beyond(epoch) { Unopened::NotYetKnown } else { Unopened::Expired });
        };
        let keys = EpochKeys::derive(&self.secret, seed, epoch);
        let result = work(&keys)?;
        if self.cached.len() == CACHED_EPOCHS {
            self.cached.remove(0);
        }
        self.cached.push(keys);
        Ok(result)
    }
}

struct EpochKeys {
    epoch: Epoch,
    session_root: Secret,
    // A ticket is exactly one block, so "ECB" here is the bare block cipher.
    ticket_sealer: EncryptingKey,
    ticket_opener: DecryptingKey,
}

impl EpochKeys {
    fn derive(secret: &GroupSecret, seed: &Secret, epoch: Epoch) -> Self {
        let ticket_key = secret.derive("ticket", seed, &epoch.to_bytes());
        let aes = || UnboundCipherKey::new(&AES_256, ticket_key.expose()).expect("the key is 32 bytes");
        Self {
            epoch,
            session_root: secret.derive("session", seed, &epoch.to_bytes()),
            ticket_sealer: EncryptingKey::ecb(aes()).expect("AES has this mode"),
            ticket_opener: DecryptingKey::ecb(aes()).expect("AES has this mode"),
        }
    }

    fn issue_ticket(&self, session: SessionId, generation: Generation) -> Ticket {
        let mut block = (u128::from(session.0) << 64 | u128::from(generation.0)).to_be_bytes();
        self.ticket_sealer.encrypt(&mut block).expect("a ticket is one block");
        Ticket(block)
    }

    fn read_ticket(&self, Ticket(mut block): Ticket) -> (SessionId, Generation) {
        self.ticket_opener.decrypt(&mut block, DecryptionContext::None).expect("a ticket is one block");
        let contents = u128::from_be_bytes(block);
        (SessionId((contents >> 64) as u64), Generation(contents as u64))
    }

    /// The packet key and the ack key: the two halves of one BLAKE3 output block.
    fn session_keys(&self, ticket: Ticket) -> (Secret, Secret) {
        let mut keys = [[0; 32]; 2];
        let mut hasher = blake3::Hasher::new_keyed(self.session_root.expose());
        hasher.update(&ticket.0).finalize_xof().fill(keys.as_flattened_mut());
        keys.map(Secret::new).into()
    }
}
