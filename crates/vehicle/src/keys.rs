//! The keys that a vehicle holds: the one it sends under, the one before, and the one to come.

use std::{cmp::Reverse, time::Duration};

use rand::Rng;
use wire::{Ack, Epoch, Grant, Header, SealedAck, Secret, Ticket};

use crate::timing::up_to;

/// The next grant is asked for at least this long before it is needed, so that a vehicle that reports
/// only now and then still collects it with an ordinary report.
const COLLECT_MARGIN: Duration = Duration::from_secs(120);
/// A forced rekey allows seven seconds, which must also cover a few retries.
const URGENT_SPREAD: Duration = Duration::from_millis(500);

/// The keys of one generation. Its epochs only ever go forward, so no key is taken up twice, and no
/// packet number repeats under one however often its grant arrives.
pub(crate) struct Keys {
    current: Key,
    packet_number: u32,
    /// Any packet from then on asks for the next grant, until there is one.
    collect_from: Duration,
    /// A grant is to be asked for then even if there is no report to send.
    urgent_at: Option<Duration>,
    next: Option<Box<Key>>,
    /// Opens acks that were on their way when the key changed. It may be of an earlier generation.
    previous: Option<Box<Key>>,
}

struct Key {
    epoch: Epoch,
    ticket: Ticket,
    packet_key: Secret,
    ack_key: Secret,
    starts_at: Duration,
    ends_at: Duration,
}

impl Key {
    fn new(grant: Grant, now: Duration) -> Self {
        let Grant { epoch, ticket, packet_key, ack_key, starts_in_ms, ends_in_ms } = grant;
        let at = |ms: u32| now + Duration::from_millis(ms.into());
        Self { epoch, ticket, packet_key, ack_key, starts_at: at(starts_in_ms), ends_at: at(ends_in_ms) }
    }

    /// A random moment, so that the fleet collects over most of a period and not at its end.
    fn collect_from(&self, now: Duration, rng: &mut impl Rng) -> Duration {
        now + up_to(self.ends_at.saturating_sub(now + COLLECT_MARGIN) * 3 / 4, rng)
    }

    fn header(&self, packet_number: u32) -> Header {
        Header { epoch: self.epoch, ticket: self.ticket, packet_number }
    }
}

impl Keys {
    /// Starts a generation from a welcome's grant.
    pub fn new(grant: Grant, replaced: Option<Self>, now: Duration, rng: &mut impl Rng) -> Self {
        let current = Key::new(grant, now);
        Self {
            collect_from: current.collect_from(now, rng),
            current,
            packet_number: 0,
            urgent_at: None,
            next: None,
            previous: replaced.map(|keys| Box::new(keys.current)),
        }
    }

    /// Takes the grant from an ack under the current key.
    pub fn accept(&mut self, grant: Grant, now: Duration, rng: &mut impl Rng) {
        self.advance(now, rng);
        if grant.epoch <= self.current.epoch {
            return;
        }
        if grant.starts_in_ms == 0 {
            // A forced step comes before the next period's key, which stays good.
            self.next.take_if(|next| next.epoch <= grant.epoch);
            self.switch_to(Key::new(grant, now), now, rng);
            return;
        }
        // Of two keys to come, the one to keep is the nearer period's, at its latest step.
        let rank = |epoch: Epoch| (epoch.period, Reverse(epoch.step));
        if self.next.as_ref().is_none_or(|next| rank(grant.epoch) < rank(next.epoch)) {
            self.next = Some(Box::new(Key::new(grant, now)));
        }
    }

    /// Moves to the next key if its time has come.
    pub fn advance(&mut self, now: Duration, rng: &mut impl Rng) {
        if let Some(next) = self.next.take_if(|next| next.starts_at <= now) {
            self.switch_to(*next, now, rng);
        }
    }

    fn switch_to(&mut self, key: Key, now: Duration, rng: &mut impl Rng) {
        self.collect_from = key.collect_from(now, rng);
        self.previous = Some(Box::new(std::mem::replace(&mut self.current, key)));
        (self.packet_number, self.urgent_at) = (0, None);
    }

    /// The header and key for one more packet, or `None` once the packet numbers are used up.
    pub fn next_packet(&mut self) -> Option<(Header, &Secret)> {
        let header = self.current.header(self.packet_number);
        self.packet_number = self.packet_number.checked_add(1)?;
        Some((header, &self.current.packet_key))
    }

    /// Returns the ack, and the header of the packet that it answers.
    pub fn open(&self, sealed: &SealedAck<'_>) -> Option<(Ack, Header)> {
        let (ack, key) = self.used().find_map(|key| Some((sealed.open(&key.ack_key).ok()?, key)))?;
        let header = key.header(ack.packet_number);
        Some((ack, header))
    }

    pub fn ack_key(&self, header: &Header) -> Option<&Secret> {
        self.used().find(|key| key.ticket == header.ticket).map(|key| &key.ack_key)
    }

    /// The keys that packets have been sent under, newest first.
    fn used(&self) -> impl Iterator<Item = &Key> {
        [Some(&self.current), self.previous.as_deref()].into_iter().flatten()
    }

    pub fn is_current(&self, header: &Header) -> bool {
        header.ticket == self.current.ticket
    }

    pub fn has_ended(&self, now: Duration) -> bool {
        self.current.ends_at <= now
    }

    pub fn wants_grant(&self, now: Duration) -> bool {
        self.urgent_at.is_some() || (self.next.is_none() && self.collect_from <= now)
    }

    pub fn urgent_at(&self) -> Option<Duration> {
        self.urgent_at
    }

    /// Notes an ack's "collect" flag. An answer to a request starts the wait afresh, so a server
    /// that sets the flag but has no grant to give is not asked in a tight loop.
    pub fn note_collect(&mut self, collect: bool, had_asked: bool, now: Duration, rng: &mut impl Rng) {
        if had_asked {
            self.urgent_at = None;
        }
        if collect {
            self.urgent_at.get_or_insert_with(|| now + up_to(URGENT_SPREAD, rng));
        }
    }
}
