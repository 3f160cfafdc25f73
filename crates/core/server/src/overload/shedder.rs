//! Which packets a server takes while its loop is behind with its input.
//!
//! Left alone, the socket's buffer would fill, and the kernel would drop fresh reports and backlogs alike, in silence.
//! Refusing a packet costs far less than saving it, and keeps its vehicle quiet. So the loop refuses in just those
//! turns in which input has waited too long, and thereby admits at whatever rate it can serve. It never refuses
//! everything: each packet that it reads earns credit for others, so about half of its time still goes on saving.

use std::time::Duration;

use wire::MAX_DATAGRAM_BYTES;

use super::{QueueDelay, Waitlist};

/// Backlogs are shed first. A report waits for about six turns on its way, so this is 150 ms of its 250.
const BACKLOG_TARGET: Duration = Duration::from_millis(25);
/// By now the socket's buffer is close to full.
const FRESH_TARGET: Duration = Duration::from_millis(100);
/// A shorter burst, as after a pause of the process, is served whole.
const BACKLOG_BURST: Duration = Duration::from_millis(150);
/// Time enough for the shedding of backlogs to work, if they are the cause.
const FRESH_BURST: Duration = Duration::from_millis(500);
/// For this long after shedding, a long wait is taken for more of the same overload, and not for a burst.
const OVERLOAD_LINGERS: Duration = Duration::from_secs(2);
/// Each packet that is read earns one credit. One that is admitted costs one, and one more for each report.
const MAX_CREDIT: i32 = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    Fresh,
    Backlog,
}

impl Class {
    /// A vehicle with a backlog fills its packets. One that was merely refused or late has picked up a few more
    /// reports, and must not lose its place for that.
    pub fn of(reports: usize, bytes: usize) -> Self {
        if reports > 2 && bytes > MAX_DATAGRAM_BYTES / 2 {
            Self::Backlog
        } else {
            Self::Fresh
        }
    }
}

pub(crate) struct Shedder {
    waited: Duration,
    /// By class. Neither can use the other's credit, so neither is starved.
    lanes: [Lane; 2],
}

struct Lane {
    target: Duration,
    delay: QueueDelay,
    overloaded_until: Duration,
    credit: i32,
    waitlist: Waitlist,
}

impl Default for Shedder {
    fn default() -> Self {
        let lanes = [(FRESH_TARGET, FRESH_BURST), (BACKLOG_TARGET, BACKLOG_BURST)].map(
            |(target, burst)| {
                let (overloaded_until, credit, waitlist) = Default::default();
                Lane {
                    target,
                    delay: QueueDelay::new(target, burst),
                    overloaded_until,
                    credit,
                    waitlist,
                }
            },
        );
        Self {
            waited: Duration::ZERO,
            lanes,
        }
    }
}

impl Shedder {
    pub fn observe(&mut self, waited: Duration, now: Duration) {
        self.waited = waited;
        for lane in &mut self.lanes {
            lane.delay.observe(waited, now);
            if lane.delay.is_standing(now) {
                lane.overloaded_until = now + OVERLOAD_LINGERS;
            }
        }
    }

    /// Takes the packet, or says how long its vehicle should wait.
    pub fn admit(&mut self, class: Class, reports: usize, now: Duration) -> Result<(), Duration> {
        if self.is_behind(now) {
            self.lanes
                .iter_mut()
                .for_each(|lane| lane.credit = MAX_CREDIT.min(lane.credit + 1));
        }
        let (is_shedding, lane) = (self.sheds(class, now), &mut self.lanes[class as usize]);
        if is_shedding {
            lane.overloaded_until = now + OVERLOAD_LINGERS;
            if lane.credit <= 0 {
                return Err(lane.waitlist.join(now));
            }
            lane.credit -= 1 + reports as i32;
        }
        lane.waitlist.on_admitted(now);
        Ok(())
    }

    pub fn is_behind(&self, now: Duration) -> bool {
        self.sheds(Class::Backlog, now) || self.sheds(Class::Fresh, now)
    }

    fn sheds(&self, class: Class, now: Duration) -> bool {
        let lane = &self.lanes[class as usize];
        self.waited > lane.target && now < lane.overloaded_until
    }

    /// For how long some vehicle that it refused has always been waiting.
    pub fn has_shed_for(&self, now: Duration) -> Duration {
        self.lanes
            .iter()
            .map(|lane| lane.waitlist.has_stood_for(now))
            .max()
            .unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a thousand fresh reports and a thousand full packets, once input has waited so long for so many turns.
    fn admitted(waited_ms: u64, turns: u64) -> [usize; 2] {
        let (mut shedder, mut admitted) = (Shedder::default(), [0; 2]);
        let at = |turn| Duration::from_millis(10 * turn);
        (1..=turns).for_each(|turn| shedder.observe(Duration::from_millis(waited_ms), at(turn)));
        for (class, reports) in [(Class::Fresh, 3), (Class::Backlog, 9)].repeat(1000) {
            admitted[class as usize] +=
                usize::from(shedder.admit(class, reports, at(turns)).is_ok());
        }
        admitted
    }

    #[test]
    fn a_burst_is_served_whole_and_an_overload_sheds_backlogs_first_but_starves_nobody() {
        assert_eq!(admitted(900, 5), [1000, 1000]);
        assert_eq!(admitted(20, 50), [1000, 1000]);
        assert_eq!(admitted(50, 50), [1000, 200]);
        assert_eq!(admitted(900, 30), [1000, 200]);
        assert_eq!(admitted(900, 60), [500, 200]);
    }
}
