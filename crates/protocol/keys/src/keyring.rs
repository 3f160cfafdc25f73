//! Opens any session's packet with no lookup, and issues the tickets that make that possible.
//!
//! ```text
//! ticket        = AES-256(ticket key of the seed; session 64 bits | step 12 bits | generation 52 bits)
//! ticket secret = BLAKE3(session root of the seed; ticket)
//! ```
//!
//! A ticket has no tag of its own. An altered one yields another secret, so the packet's tag fails, and
//! the ticket is not so much as decrypted until that tag has verified.

use std::{collections::BTreeMap, sync::OnceLock};

use aws_lc_rs::cipher::{
    AES_256, DecryptingKey, DecryptionContext, EncryptingKey, UnboundCipherKey,
};
use wire::{
    Body, Epoch, Features, Generation, Grant, KeyId, Malformed, Plaintext, Position, SealedPacket,
    Secret, SessionId, Ticket, Unreadable,
};

use crate::{GroupSecret, GroupTime, Schedule, Seeds};

/// A ticket holds its shard's step modulo this.
const STEPS_IN_TICKET: u16 = 1 << (64 - Generation::BITS);
/// Of the 16 periods that a packet can name, this many lie ahead. A clock is likelier to stop than to race.
const PERIODS_AHEAD: u32 = 4;

/// The keys of every ticket that the seeds cover. Build a new one when the seeds change.
///
/// It refuses a ticket that is too old. Whether an *epoch* is in force is for the session's shard to say.
pub struct Keyring {
    secret: GroupSecret,
    seeds: Seeds,
    schedule: Schedule,
    /// By the seed's number. Each is derived when first needed, by whichever thread needs it.
    derived: BTreeMap<u32, OnceLock<Box<SeedKeys>>>,
}

/// An authentic packet. It may still be a replay.
#[derive(Clone, Debug)]
pub struct Opened<'a> {
    /// As its ticket says.
    pub session: SessionId,
    /// Which of the session's handshakes gave the ticket.
    pub generation: Generation,
    /// Its step is known only in part, so compare it by [`steps_behind`].
    pub epoch: Epoch,
    /// What the vehicle sent.
    pub body: Body<'a>,
    /// Seals the reply.
    pub ack_key: Secret,
}

/// How many forced rekeys lie between an opened packet's epoch and the shard's `step`.
pub fn steps_behind(opened: Epoch, step: u16) -> u16 {
    step.wrapping_sub(opened.step) % STEPS_IN_TICKET
}

/// Why a packet was not opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unopened {
    /// The sender should get an "expired" hint.
    #[error("its ticket's seed is too old")]
    Expired,
    /// This server may be the one that is behind, so it says nothing.
    #[error("its ticket's seed has not reached this server")]
    NotYetKnown,
    /// A ticket of another series looks the same, as do a very old one and a clock that is far out. So
    /// this gets the hint too.
    #[error("it was altered, or sealed under another key")]
    Forged,
    /// Its tag verified, but its contents break the format.
    #[error(transparent)]
    Malformed(Malformed),
}

impl Keyring {
    /// `secret` must be of the same series as `seeds`.
    pub fn new(secret: &GroupSecret, seeds: &Seeds, schedule: Schedule) -> Self {
        Self {
            secret: secret.clone(),
            seeds: seeds.clone(),
            schedule,
            derived: seeds.numbers().map(|it| (it, OnceLock::new())).collect(),
        }
    }

    /// The series whose tickets it opens.
    pub fn series(&self) -> u16 {
        self.seeds.series()
    }

    /// Of that series' handshake key.
    pub fn key_id(&self) -> KeyId {
        self.seeds.handshake_key().id()
    }

    /// Decrypts `packet` into `scratch`. The whole period goes into its key, so a replay from 16 periods
    /// ago does not open.
    pub fn open<'b>(
        &self,
        packet: &SealedPacket<'_>,
        now: GroupTime,
        scratch: &'b mut Plaintext,
    ) -> Result<Opened<'b>, Unopened> {
        let period = latest_up_to(
            self.schedule.period_at(now) + PERIODS_AHEAD,
            packet.period_bits,
            16,
        );
        let epoch = Epoch {
            series: self.series(),
            step: packet.step_bits.into(),
            period,
        };
        let (seed_now, numbers) = (self.schedule.seed_at(now), u32::from(Ticket::SEED_NUMBERS));
        let seed = latest_up_to(
            seed_now + numbers - Schedule::TICKET_SEEDS - 1,
            packet.ticket.seed,
            numbers,
        );
        if seed
            .checked_add(Schedule::TICKET_SEEDS)
            .is_none_or(|dead_from| dead_from <= seed_now)
        {
            return Err(Unopened::Expired);
        }
        let keys = self.keys_of(seed)?;
        let secret = keys.ticket_secret(packet.ticket);
        // Side by side, the processor works on both at once.
        let packet_key = epoch.packet_key(&secret);
        let ack_key = epoch.ack_key(&secret, packet.packet_number);
        let body = packet
            .open(&packet_key, scratch)
            .map_err(|error| match error {
                Unreadable::Forged => Unopened::Forged,
                Unreadable::Malformed(how) => Unopened::Malformed(how),
            })?;
        let (session, generation, first_step) = keys.read_ticket(packet.ticket);
        let step = first_step + epoch.step.wrapping_sub(first_step) % 16;
        Ok(Opened {
            session,
            generation,
            epoch: Epoch { step, ..epoch },
            body,
            ack_key,
        })
    }

    /// A ticket for a session whose shard is on `step`. `None` if this server has no seed for `now`.
    pub fn grant(
        &self,
        session: SessionId,
        generation: Generation,
        position: Position,
        step: u16,
        now: GroupTime,
    ) -> Option<Grant> {
        let (schedule, seed) = (self.schedule, self.schedule.seed_at(now));
        let keys = self.keys_of(seed).ok()?;
        let ticket = keys.issue_ticket(session, generation, step);
        let expires_in = schedule
            .seed_starts(seed + Schedule::TICKET_SEEDS)
            .since(now);
        Some(Grant {
            ticket,
            secret: keys.ticket_secret(ticket),
            expires_in_ms: expires_in.as_millis().try_into().unwrap_or(u32::MAX),
            period_ms: schedule.period_ms.try_into().unwrap_or(u32::MAX),
            clock: schedule.clock(step, now),
            position,
            features: Features::default(),
            addresses: 0,
        })
    }

    fn keys_of(&self, number: u32) -> Result<&SeedKeys, Unopened> {
        match (self.derived.get(&number), self.seeds.seed(number)) {
            (Some(keys), Some(seed)) => {
                Ok(keys.get_or_init(|| Box::new(SeedKeys::derive(&self.secret, seed, number))))
            }
            _ if Some(number) > self.seeds.last() => Err(Unopened::NotYetKnown),
            _ => Err(Unopened::Expired),
        }
    }
}

/// The greatest number up to `limit` that leaves `remainder` when divided by `modulus`, a power of two.
/// Below zero it wraps.
fn latest_up_to(limit: u32, remainder: u8, modulus: u32) -> u32 {
    limit.wrapping_sub(limit.wrapping_sub(remainder.into()) % modulus)
}

struct SeedKeys {
    number: u32,
    session_root: Secret,
    // A ticket is exactly one block, so "ECB" here is the bare block cipher.
    ticket_sealer: EncryptingKey,
    ticket_opener: DecryptingKey,
}

impl SeedKeys {
    fn derive(secret: &GroupSecret, seed: &Secret, number: u32) -> Self {
        let ticket_key = secret.derive("ticket", seed, &number.to_be_bytes());
        let aes =
            || UnboundCipherKey::new(&AES_256, ticket_key.expose()).expect("the key is 32 bytes");
        Self {
            number,
            session_root: secret.derive("session", seed, &number.to_be_bytes()),
            ticket_sealer: EncryptingKey::ecb(aes()).expect("AES has this mode"),
            ticket_opener: DecryptingKey::ecb(aes()).expect("AES has this mode"),
        }
    }

    fn issue_ticket(&self, session: SessionId, generation: Generation, step: u16) -> Ticket {
        let rest = u64::from(step % STEPS_IN_TICKET) << Generation::BITS | generation.0;
        let mut sealed = (u128::from(session.0) << 64 | u128::from(rest)).to_be_bytes();
        self.ticket_sealer
            .encrypt(&mut sealed)
            .expect("a ticket is one block");
        Ticket {
            seed: self.number as u8 % Ticket::SEED_NUMBERS,
            sealed,
        }
    }

    fn read_ticket(&self, Ticket { mut sealed, .. }: Ticket) -> (SessionId, Generation, u16) {
        self.ticket_opener
            .decrypt(&mut sealed, DecryptionContext::None)
            .expect("a ticket is one block");
        let contents = u128::from_be_bytes(sealed);
        let (session, rest) = (SessionId((contents >> 64) as u64), contents as u64);
        (
            session,
            Generation(rest % (1 << Generation::BITS)),
            (rest >> Generation::BITS) as u16,
        )
    }

    fn ticket_secret(&self, ticket: Ticket) -> Secret {
        Secret::new(blake3::keyed_hash(self.session_root.expose(), &ticket.sealed).into())
    }
}
