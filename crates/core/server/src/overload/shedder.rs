//! Which fresh packets a server takes when its loop is behind, though bulk has given way.
//!
//! Left alone, the socket's buffer would fill, and the kernel would drop packets in silence. A refusal costs far less
//! than a save, keeps its vehicle quiet, and brings its next reports in one packet. So the loop refuses every other
//! packet in just those turns in which input has waited too long, and thereby admits at whatever rate it can serve.
//! If it has to go on refusing, it goes by whose [turn](super::Turns) it is.

use std::time::Duration;

use types::{BULK_LAG, CATCHING_UP_LAG};
use wire::SessionId;

use super::{Claim, QueueDelay, Turns, Waitlist};

/// For a packet of one report. One of several costs less for each, and is refused only at twice this.
const TARGET: Duration = Duration::from_millis(100);
/// For one that has a [`Claim`]. To refuse that only puts its cost off, and adds the refusal's.
const LAST_RESORT: Duration = Duration::from_secs(1);
/// A shorter burst, as after a pause of the process, is served whole.
const BURST: Duration = Duration::from_millis(750);
/// For this long after shedding, a long wait is taken for more of the same overload, and not for a burst.
const OVERLOAD_LINGERS: Duration = Duration::from_secs(2);
/// By now bulk has given way. Vehicles that come straight back could by themselves keep the loop behind for ever.
const SPARING_AFTER: Duration = Duration::from_secs(3);

pub(crate) struct Shedder {
    /// How long this turn's input has waited.
    waited: Duration,
    pub waitlist: Waitlist,
    /// Windows go by these too.
    pub turns: Turns,
    delay: QueueDelay,
    overloaded_until: Duration,
    refused_the_last: bool,
}

impl Default for Shedder {
    fn default() -> Self {
        Self {
            waited: Duration::ZERO,
            waitlist: Waitlist::default(),
            turns: Turns::default(),
            delay: QueueDelay::new(TARGET, BURST),
            overloaded_until: Duration::ZERO,
            refused_the_last: false,
        }
    }
}

impl Shedder {
    pub fn observe(&mut self, waited: Duration, now: Duration) {
        self.waited = waited;
        self.delay.observe(waited, now);
        if self.delay.is_standing(now) {
            self.overloaded_until = now + OVERLOAD_LINGERS;
        }
    }

    /// Takes a fresh packet, or says how long its vehicle should wait.
    pub fn admit(
        &mut self,
        session: SessionId,
        reports: u8,
        now: Duration,
    ) -> Result<(), Duration> {
        if now < self.overloaded_until && self.waited > TARGET * reports.clamp(1, 2).into() {
            self.overloaded_until = now + OVERLOAD_LINGERS;
            self.refused_the_last ^= true;
            if self.refused_the_last {
                return Err(match self.waitlist.has_stood_for(now) < SPARING_AFTER {
                    true => self.waitlist.join(session, now),
                    false => self.waitlist.join_sparingly(session, now),
                });
            }
        }
        self.waitlist.on_admitted(now);
        Ok(())
    }

    /// The same, once vehicles are taking [turns](Turns).
    pub fn admit_in_turn(
        &mut self,
        session: SessionId,
        claim: Claim,
        now: Duration,
    ) -> Result<(), Duration> {
        let target = match claim {
            Claim::None => TARGET,
            Claim::New => LAST_RESORT,
            Claim::Waited => 2 * LAST_RESORT,
        };
        if now < self.overloaded_until && self.waited > target {
            self.overloaded_until = now + OVERLOAD_LINGERS;
            self.refused_the_last ^= claim != Claim::None;
            if claim == Claim::None || self.refused_the_last {
                return Err(self.waitlist.join_for_a_turn(session, now));
            }
        }
        self.waitlist.on_admitted(now);
        Ok(())
    }

    /// What bulk must go by. The turns that refusals have made quick are no room for it, while the vehicles that
    /// were refused are still away. After that they are, or each moment of shedding would leave the loop idle for seconds.
    pub fn lag(&self, now: Duration) -> Duration {
        let is_spared = now < self.overloaded_until && self.waitlist.is_awaiting_any(now);
        // Backlogs pause whenever the loop is behind. To shrink their credit as soon would leave it idle afterwards.
        let lag = self.waited - BULK_LAG.min(self.waited / 2);
        lag.max(TARGET * u32::from(is_spared))
    }

    pub fn waited(&self) -> Duration {
        self.waited
    }

    /// By more than any bulk may cause.
    pub fn is_far_behind(&self) -> bool {
        self.waited > CATCHING_UP_LAG
    }

    pub fn is_behind(&self) -> bool {
        self.waited > BULK_LAG
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a hundred packets of one report and a hundred of five, once input has waited so long for so many turns.
    fn admitted(waited_ms: u64, turns: u64) -> [usize; 2] {
        let mut shedder = Shedder::default();
        let at = |turn| Duration::from_millis(10 * turn);
        (1..=turns).for_each(|turn| shedder.observe(Duration::from_millis(waited_ms), at(turn)));
        [1, 5].map(|reports| {
            let admits = |&nth: &u64| shedder.admit(SessionId(nth), reports, at(turns)).is_ok();
            (0..100).filter(admits).count()
        })
    }

    /// Bug 107.
    #[test]
    fn bulk_is_held_back_only_until_the_refused_vehicles_are_due_again() {
        let (mut shedder, ms) = (Shedder::default(), Duration::from_millis);
        (0..=10).for_each(|turn| shedder.observe(ms(150), ms(100 * turn)));
        let wait = shedder.admit(SessionId(1), 1, ms(1000)).unwrap_err();
        shedder.observe(ms(1), ms(1010));

        let lags = [ms(1010), ms(1000) + wait].map(|now| shedder.lag(now));
        assert_eq!(lags, [TARGET, ms(1) / 2]);
    }

    #[test]
    fn a_burst_is_served_whole_and_an_overload_sheds_the_dearest_first_but_starves_nobody() {
        assert_eq!(admitted(900, 75), [100, 100]);
        assert_eq!(admitted(50, 85), [100, 100]);
        assert_eq!(admitted(150, 85), [50, 100]);
        assert_eq!(admitted(900, 85), [50, 50]);
    }
}
