//! When to copy a packet whose ack is late, and how many copies a vehicle can afford.
//!
//! To a vehicle, a dead path and a slow group look alike until an answer comes. A copy cures the first and adds to the
//! second. So copies are paid for by saved reports, and one slow answer is enough to put the next copy off.
//! See `journal/stepping-round-a-dead-path.md`.

use core::time::Duration;

/// A copy is paid for by so many answers. So needless ones add 1.25% at most, in the long run.
const COST: u16 = 80;
/// The debt up to which a packet is copied.
const MOST: u16 = 8 * COST;
const MOST_FOR_URGENT: u16 = 16 * COST;
/// What one failover may cost.
const FREE_DEBT: u16 = 3 * COST;
/// One for each further address. Two dark sites can take only two.
const MOST_COPIES: u8 = 3;

/// A loss is remembered for so many answers. One may have been a dead server, but after a second it tries a single copy first.
const LOSS: u8 = 80;
/// A quiet group makes a few reports wait this long for their batch, too seldom for the samples to show.
const LONGEST_BATCH_MS: u32 = 100;
const SAMPLES: usize = 8;

#[derive(Clone, Copy, Default)]
pub(crate) struct Copies {
    /// The round trips of the last packets that were first tries, newest first. 0 is none.
    samples_ms: [u16; SAMPLES],
    debt: u16,
    /// Each adds [`LOSS`], and each answer takes one off.
    losses: u8,
    /// Since the last answer.
    pub count: u8,
}

impl Copies {
    /// How long after the last packet to copy it, or `None` if it is not to be. Up to `fan_out` copies may go together.
    /// A vehicle that `is_trying_home` has good reason to expect a loss.
    pub fn wait(&self, is_urgent: bool, fan_out: u8, is_trying_home: bool) -> Option<Duration> {
        let most = match (is_urgent, self.count) {
            (true, _) => MOST_FOR_URGENT,
            // The second goes only if the third can too.
            (false, 1) => MOST - COST,
            (false, _) => MOST,
        };
        if self.count >= MOST_COPIES || self.debt + COST > most {
            return None;
        }
        let (late_ms, surely_late_ms) = self.thresholds_ms()?;
        // Copies have lately been wasted, so the first is held back. Otherwise only the second is.
        let is_wary = self.debt > u16::from(self.count) * COST;
        let held_back_ms = (surely_late_ms - late_ms).min(late_ms) * u32::from(!is_wary);
        // Two of the further addresses may lead to dark sites, and the vehicle cannot tell which. So the others do not wait
        // for the first's answer, unless the likely cause is the radio.
        let is_lossy = self.losses > LOSS;
        let ms = match (self.count, is_lossy) {
            (0, _) if is_wary && !is_urgent && !is_trying_home => surely_late_ms,
            (0, _) => late_ms,
            _ if fan_out == 1 => late_ms,
            _ if is_urgent => 0,
            (1, false) => held_back_ms,
            (_, false) if fan_out == 2 => late_ms - held_back_ms,
            (1, true) => late_ms,
            _ => 0,
        };
        Some(Duration::from_millis(ms.into()))
    }

    /// The round trip that few exceed by the samples, and one that also allows for what they may have missed.
    fn thresholds_ms(&self) -> Option<(u32, u32)> {
        let (mut count, mut least, mut most, mut second) = (0, u32::MAX, 0, 0);
        let samples = self.samples_ms.into_iter().take_while(|ms| *ms > 0);
        for ms in samples.map(u32::from) {
            (count, least) = (count + 1, least.min(ms));
            (second, most) = (second.max(ms.min(most)), most.max(ms));
        }
        // The slowest counts only while it is the newest, or one failover would blunt the vehicle for the next.
        let usual = match count {
            0 | 1 => return None,
            2 | 3 => most,
            _ => second,
        };
        // Few samples say little.
        let margin = (usual - least) / 2 + usual * (15 + 100 / count) / 100;
        let late = (usual + margin).max(u32::from(self.samples_ms[0]) * 5 / 4);
        // A large debt shows that the margin has been too narrow for this radio.
        let percent = 20 * self.debt.saturating_sub(FREE_DEBT) / COST;
        let after_a_batch = least + LONGEST_BATCH_MS.min(least * 5 / 4);
        Some((
            late,
            late.max(after_a_batch) + usual * u32::from(percent) / 100,
        ))
    }

    /// For when every packet is forgotten.
    pub fn forgotten(self) -> Self {
        Self { count: 0, ..self }
    }

    pub fn on_copy(&mut self) {
        (self.count, self.debt) = (self.count + 1, self.debt + COST);
    }

    /// A first try has been answered.
    pub fn sample(&mut self, took: Duration) {
        self.samples_ms.copy_within(..SAMPLES - 1, 1);
        self.samples_ms[0] = took.as_millis().clamp(1, u16::MAX.into()) as u16;
        self.debt = self.debt.saturating_sub(1);
        self.losses = self.losses.saturating_sub(1);
    }

    /// A copy has done the work of a retry, which would have been sent anyway.
    pub fn refund(&mut self, home_is_dead: bool) {
        self.losses = self.losses.saturating_add(LOSS) * u8::from(!home_is_dead);
        self.debt = self.debt.saturating_sub(COST);
    }

    /// The first try was answered after all.
    pub fn undo_refund(&mut self) {
        self.debt += COST;
    }
}
