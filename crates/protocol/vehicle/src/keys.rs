//! One ticket: which epoch to send under, and when the ticket must be replaced.

use core::{cmp::Ordering, time::Duration};

use rand::Rng;
use wire::{
    Clock, Epoch, Features, Grant, Header, KeyId, MAX_REPORTS_PER_TICKET, MAX_STEPS_PER_TICKET,
    Secret, Ticket,
};

use crate::timing::up_to;

/// Time is counted 200 parts in a million slow. A vehicle whose crystal is that fast is then never early,
/// which is refused after a second; being late has seven, and draws an ack with the right time.
const SLOW_BY_ONE_PART_IN: u64 = 5_000;
/// A new ticket is fetched while this many packet numbers, or sequence numbers, are left.
const SPARE_NUMBERS: u16 = 4_096;

pub(crate) struct Keys {
    ticket: Ticket,
    secret: Secret,
    handshake_key: KeyId,
    pub features: Features,
    /// The serial of the list of addresses that the group had at the welcome.
    pub addresses: u32,
    period_ms: u32,
    /// The time since period 0 began, as a server last told it, and when that was.
    time_ms: u64,
    time_at_ms: u64,
    step: u16,
    first_step: u16,
    /// `None` once they are used up. They run on through every epoch.
    packet_number: Option<u16>,
    /// No report from this sequence number on may be sent under the ticket.
    seq_limit: u64,
    expires_at_ms: u64,
    // Both are drawn at random, so that a fleet that started together does not stay together.
    renew_at_ms: u64,
    renew_after_steps: u16,
}

fn ms(time: Duration) -> u64 {
    time.as_millis() as u64
}

/// A period cannot have more left than its length.
fn time_ms(
    Clock {
        period, ends_in_ms, ..
    }: Clock,
    period_ms: u32,
) -> u64 {
    u64::from(period) * u64::from(period_ms) + u64::from(period_ms.saturating_sub(ends_in_ms))
}

impl Keys {
    pub fn new(grant: Grant, handshake_key: KeyId, now: Duration, rng: &mut impl Rng) -> Self {
        let Grant {
            ticket,
            secret,
            expires_in_ms,
            period_ms,
            clock,
            position,
            features,
            addresses,
        } = grant;
        let life = Duration::from_millis(expires_in_ms.into());
        Self {
            ticket,
            secret,
            handshake_key,
            features,
            addresses,
            period_ms,
            time_ms: time_ms(clock, period_ms),
            time_at_ms: ms(now),
            step: clock.step,
            first_step: clock.step,
            packet_number: Some(0),
            seq_limit: position.next + MAX_REPORTS_PER_TICKET,
            expires_at_ms: ms(now + life),
            renew_at_ms: ms(now + life * 3 / 4 + up_to(life / 5, rng)),
            renew_after_steps: rng.random_range(MAX_STEPS_PER_TICKET / 2..=MAX_STEPS_PER_TICKET),
        }
    }

    /// Counts the ticket's sequence numbers from `next`, since none has been sent under it yet.
    pub fn open_at(&mut self, next: u64) {
        self.seq_limit = next + MAX_REPORTS_PER_TICKET;
    }

    pub fn seq_limit(&self) -> u64 {
        self.seq_limit
    }

    /// The key with which the ticket was fetched.
    pub fn handshake_key(&self) -> KeyId {
        self.handshake_key
    }

    pub fn epoch(&self, now: Duration) -> Epoch {
        let period = (self.time_ms(now) / u64::from(self.period_ms))
            .try_into()
            .unwrap_or(u32::MAX);
        Epoch {
            series: self.handshake_key.series,
            step: self.step,
            period,
        }
    }

    fn time_ms(&self, now: Duration) -> u64 {
        let elapsed_ms = ms(now).saturating_sub(self.time_at_ms);
        self.time_ms
            .saturating_add(elapsed_ms - elapsed_ms / SLOW_BY_ONE_PART_IN)
    }

    /// An ack's clock only ever moves the epoch forward, so a late ack does no harm, and whoever has the keys
    /// of one epoch cannot hold the vehicle in it. A later step has other keys, and so may put the time back.
    pub fn advance(&mut self, clock: Clock, now: Duration) {
        let told_ms = time_ms(clock, self.period_ms);
        self.time_ms = match clock.step.wrapping_sub(self.first_step).cmp(&self.steps()) {
            Ordering::Less => return,
            Ordering::Equal => self.time_ms(now).max(told_ms),
            Ordering::Greater => told_ms,
        };
        (self.step, self.time_at_ms) = (clock.step, ms(now));
    }

    pub fn header(&self, epoch: Epoch, packet_number: u16) -> Header {
        Header {
            epoch,
            ticket: self.ticket,
            packet_number,
        }
    }

    /// The header for one more packet, or `None` if the ticket can carry no more.
    pub fn next_header(&mut self, now: Duration) -> Option<Header> {
        let packet_number = self
            .packet_number
            .filter(|_| ms(now) < self.expires_at_ms && !self.is_outrun())?;
        self.packet_number = packet_number.checked_add(1);
        Some(self.header(self.epoch(now), packet_number))
    }

    pub fn packet_key(&self, epoch: Epoch) -> Secret {
        epoch.packet_key(&self.secret)
    }

    pub fn ack_key(&self, header: &Header) -> Option<Secret> {
        (header.ticket == self.ticket)
            .then(|| header.epoch.ack_key(&self.secret, header.packet_number))
    }

    /// Whether the shard's step has gone beyond what a packet can name, as it may after a long blackout.
    pub fn is_outrun(&self) -> bool {
        self.steps() > MAX_STEPS_PER_TICKET
    }

    /// Whether to fetch the next ticket while this one still works. `sent_end` follows the last report sent.
    pub fn wants_renewal(&self, sent_end: u64, now: Duration) -> bool {
        self.renew_at_ms <= ms(now)
            || self.steps() >= self.renew_after_steps
            || self
                .packet_number
                .is_none_or(|number| number > u16::MAX - SPARE_NUMBERS)
            || sent_end + u64::from(SPARE_NUMBERS) > self.seq_limit
    }

    fn steps(&self) -> u16 {
        self.step.wrapping_sub(self.first_step)
    }
}
