//! Whether so many answers are being lost that retries would make it worse.
//!
//! Backing off within one silence does not help a network that drops packets because it is full: each report is still sent
//! until it gets through. The load falls only if a retry waits to share the next report's packet. See `journal/crowded-networks.md`.

use core::mem;

/// A silence counts for this many prompt answers, however long it was. So the score rises once a third of packets go unanswered.
const SILENCE: u8 = 2;
/// No failover or outage reaches this alone, and nor do two.
const CROWDED_FROM: u8 = 2 * SILENCE + 1;
const MOST: u8 = CROWDED_FROM + SILENCE;
/// Loss that has outlasted so many answers is the radio's, which no waiting will cure.
const PATIENCE: u8 = 24;
/// So many prompt answers in a row show that the radio is sound again.
const SOUND_AFTER: u8 = 40;

#[derive(Clone, Copy, Default)]
pub(crate) struct Crowding {
    score: u8,
    answers_in_a_crowd: u8,
    prompt_in_a_row: u8,
    /// Since the last answer that said saved. Refusals may break one outage into many silences.
    has_counted_a_silence: bool,
}

impl Crowding {
    pub fn on_answer(&mut self, took_a_retry: bool) {
        if took_a_retry && mem::replace(&mut self.has_counted_a_silence, true) {
            return;
        }
        self.answers_in_a_crowd += u8::from(self.is_crowded());
        (self.score, self.prompt_in_a_row) = match took_a_retry {
            true => ((self.score + SILENCE).min(MOST), 0),
            false => (self.score.saturating_sub(1), self.prompt_in_a_row + 1),
        };
        if self.prompt_in_a_row == SOUND_AFTER {
            *self = Self::default();
        }
    }

    pub fn on_saved(&mut self) {
        self.has_counted_a_silence = false;
    }

    pub fn is_crowded(self) -> bool {
        self.score >= CROWDED_FROM && self.answers_in_a_crowd < PATIENCE
    }
}
