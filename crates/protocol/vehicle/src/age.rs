//! How old the reports in the outbox are, which is what ranks them when the group is short of room.
//!
//! An outbox keeps no times. So this keeps two, for its oldest report and its newest, and takes the rest to be evenly
//! spread between them. All are in milliseconds.

use core::time::Duration;

use wire::Age;

/// Nobody is kept waiting for so many. They are a backlog, however they came about.
const MOST_HELD_IN_STEP: u32 = 4096;

#[derive(Default)]
pub(crate) struct Ages {
    /// How many reports the outbox held at the last look, and when that was.
    held: u32,
    looked_at: u32,
    oldest: u32,
    newest: u32,
    /// For how long the group has not answered.
    silence: u32,
    /// The longest such silence that the oldest has lived through.
    away: u32,
}

impl Ages {
    pub fn backdate(&mut self, age: Duration) {
        self.oldest = self.oldest.max(millis(age));
        self.away = self.away.max(millis(age));
    }

    /// Call it after each push and each release, and before [`Self::of`].
    pub fn look(&mut self, held: usize, is_unanswered: bool, now: Duration) {
        let (held, now) = (held.min(u32::MAX as usize) as u32, now.as_millis() as u32);
        if self.held > 0 {
            let passed = now.wrapping_sub(self.looked_at);
            self.oldest = self.oldest.saturating_add(passed);
            self.newest = self.newest.saturating_add(passed);
            self.silence = self.silence.saturating_add(passed) * u32::from(is_unanswered);
            self.away = self.away.max(self.silence);
        }
        if held == 0 {
            *self = Self::default();
        } else if held > self.held {
            self.newest = 0;
        } else if held < self.held {
            (self.oldest, self.away) = self.millis_of(self.held - held);
        }
        (self.held, self.looked_at) = (held, now);
    }

    /// Of the report that has `nth` others before it.
    pub fn of(&self, nth: u64) -> Age {
        let (age, away) = self.millis_of(nth.min(u32::MAX.into()) as u32);
        let seconds = |ms: u32| (ms / 1000).min(u8::MAX.into()) as u8;
        Age {
            seconds: seconds(age),
            away_seconds: if self.held > MOST_HELD_IN_STEP {
                u8::MAX
            } else {
                seconds(away)
            },
        }
    }

    fn millis_of(&self, nth: u32) -> (u32, u32) {
        let (span, last) = (self.oldest - self.newest, self.held.max(2) - 1);
        let younger = (u64::from(span) * u64::from(nth.min(last)) / u64::from(last)) as u32;
        (self.oldest - younger, self.away.saturating_sub(younger))
    }
}

fn millis(span: Duration) -> u32 {
    span.as_millis().min(u32::MAX.into()) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn seconds(age: Age) -> (u8, u8) {
        (age.seconds, age.away_seconds)
    }

    #[test]
    fn reports_that_gathered_out_of_coverage_have_their_own_ages() {
        let mut ages = Ages::default();
        (0..21).for_each(|nth| ages.look(nth + 1, true, 5 * nth as u32 * SECOND));
        assert_eq!([0, 10, 20].map(|nth| ages.of(nth).seconds), [100, 50, 0]);

        ages.look(11, false, 102 * SECOND);
        assert_eq!(seconds(ages.of(0)), (52, 50));
    }

    #[test]
    fn an_outbox_that_is_never_empty_does_not_age() {
        let mut ages = Ages::default();
        for tenth in 0..1000 {
            ages.look(4, false, tenth * SECOND / 10);
            ages.look(3, false, tenth * SECOND / 10);
        }
        assert_eq!(seconds(ages.of(0)), (0, 0));
    }

    #[test]
    fn time_in_which_the_group_answers_is_not_time_away() {
        let mut ages = Ages::default();
        ages.look(1, false, SECOND);
        ages.look(1, true, 3 * SECOND);
        ages.look(2, false, 42 * SECOND);
        ages.look(2, true, 43 * SECOND);
        assert_eq!(seconds(ages.of(0)), (42, 2));
    }
}
