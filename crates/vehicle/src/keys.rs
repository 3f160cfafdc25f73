//! One ticket: which epoch to send under, and when the ticket must be replaced.

use core::time::Duration;

use rand::Rng;
use wire::{Clock, Epoch, Grant, Header, MAX_REPORTS_PER_TICKET, MAX_STEPS_PER_TICKET, Secret, Ticket};

use crate::timing::up_to;

/// Time is counted 200 parts in a million slow. A vehicle whose crystal is that fast is then never early,
/// which is refused after a second; being late has seven, and draws an ack with the right time.
const SLOW_BY_ONE_PART_IN: u64 = 5_000;
/// A new ticket is fetched while this many packet numbers, or sequence numbers, are left.
const SPARE_NUMBERS: u16 = 4_096;

pub(crate) struct Keys {
    ticket: Ticket,
    secret: Secret,
    series: u8,
    period_ms: u32,
    /// The last that a server said, and when that arrived.
    clock: Clock,
    clock_at_ms: u64,
    first_step: u16,
    /// `None` once they are used up. They run on through every epoch, so the clock may safely go back.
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

impl Keys {
    pub fn new(grant: Grant, series: u8, now: Duration, rng: &mut impl Rng) -> Self {
        let Grant { ticket, secret, expires_in_ms, period_ms, clock, position } = grant;
        let life = Duration::from_millis(expires_in_ms.into());
        Self {
            ticket,
            secret,
            series,
            period_ms,
            clock,
            clock_at_ms: ms(now),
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

    pub fn series(&self) -> u8 {
        self.series
    }

    pub fn epoch(&self, now: Duration) -> Epoch {
        let Clock { step, period, ends_in_ms } = self.clock;
        let elapsed_ms = ms(now).saturating_sub(self.clock_at_ms);
        let beyond_ms = (elapsed_ms - elapsed_ms / SLOW_BY_ONE_PART_IN).checked_sub(ends_in_ms.into());
        let periods = beyond_ms.map_or(0, |beyond_ms| 1 + beyond_ms / u64::from(self.period_ms));
        Epoch { series: self.series, step, period: period.wrapping_add(periods as u32) }
    }

    /// Takes the clock from the ack of a packet sent under `used`. If the step has changed since, the
    /// ack may have been overtaken, and is ignored.
    pub fn set_clock(&mut self, clock: Clock, used: Epoch, now: Duration) {
        if used.step == self.clock.step {
            (self.clock, self.clock_at_ms) = (clock, ms(now));
        }
    }

    pub fn header(&self, epoch: Epoch, packet_number: u16) -> Header {
        Header { epoch, ticket: self.ticket, packet_number }
    }

    /// The header for one more packet, or `None` if the ticket can carry no more.
    pub fn next_header(&mut self, now: Duration) -> Option<Header> {
        let packet_number =
            self.packet_number.filter(|_| ms(now) < self.expires_at_ms && !self.is_outrun())?;
        self.packet_number = packet_number.checked_add(1);
        Some(self.header(self.epoch(now), packet_number))
    }

    pub fn key(&self, header: &Header) -> Option<Secret> {
        (header.ticket == self.ticket).then(|| header.epoch.key(&self.secret))
    }

    /// Whether the shard's step has gone beyond what a packet can name, as it does after a blackout.
    pub fn is_outrun(&self) -> bool {
        self.steps() > MAX_STEPS_PER_TICKET
    }

    /// Whether to fetch the next ticket while this one still works. `sent_end` follows the last report sent.
    pub fn wants_renewal(&self, sent_end: u64, now: Duration) -> bool {
        self.renew_at_ms <= ms(now)
            || self.steps() >= self.renew_after_steps
            || self.packet_number.is_none_or(|number| number > u16::MAX - SPARE_NUMBERS)
            || sent_end + u64::from(SPARE_NUMBERS) > self.seq_limit
    }

    fn steps(&self) -> u16 {
        self.clock.step.wrapping_sub(self.first_step)
    }
}
