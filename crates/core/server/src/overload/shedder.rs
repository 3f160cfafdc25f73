//! Which packets a server takes while its loop is behind with its input.
//!
//! Left alone, the socket's buffer would fill, and the kernel would drop fresh reports and backlogs alike, in silence.
//! Refusing a packet costs far less than saving it, and keeps its vehicle quiet. So the loop refuses in just those
//! turns in which input has waited too long, and thereby admits at whatever rate it can serve. It never refuses
//! everything: each packet that it reads earns credit for others, so about half of its time still goes on saving.

use std::time::Duration;

use wire::SessionId;

use super::{Class, QueueDelay, Waitlist, classifier::Classifier};

/// Backlogs are shed first. A report waits for about six turns on its way, so this is 150 ms of its 250.
const BACKLOG_TARGET: Duration = Duration::from_millis(25);
/// Fresh reports are next. They cost the most, and a vehicle that is refused brings several in its next packet.
const FRESH_TARGET: Duration = Duration::from_millis(100);
/// By now the socket's buffer is close to full.
const CATCHING_UP_TARGET: Duration = Duration::from_millis(200);
/// A shorter burst, as after a pause of the process, is served whole.
const BACKLOG_BURST: Duration = Duration::from_millis(150);
/// Time enough for the shedding of backlogs to work, if they are the cause.
const FRESH_BURST: Duration = Duration::from_millis(500);
/// For this long after shedding, a long wait is taken for more of the same overload, and not for a burst.
const OVERLOAD_LINGERS: Duration = Duration::from_secs(2);
/// Each packet that is read earns one credit. One that is admitted costs one, and one more for each report.
const MAX_CREDIT: i32 = 256;

pub(crate) struct Shedder {
    waited: Duration,
    classifier: Classifier,
    /// By class. None can use another's credit, so none is starved.
    lanes: [Lane; 3],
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
        let lanes = [
            (CATCHING_UP_TARGET, FRESH_BURST),
            (FRESH_TARGET, FRESH_BURST),
            (BACKLOG_TARGET, BACKLOG_BURST),
        ]
        .map(|(target, burst)| {
            let (overloaded_until, credit, waitlist) = Default::default();
            Lane {
                target,
                delay: QueueDelay::new(target, burst),
                overloaded_until,
                credit,
                waitlist,
            }
        });
        Self {
            waited: Duration::ZERO,
            classifier: Classifier::default(),
            lanes,
        }
    }
}

impl Shedder {
    pub fn observe(&mut self, waited: Duration, now: Duration) {
        self.waited = waited;
        self.classifier.fade(now);
        for lane in &mut self.lanes {
            lane.delay.observe(waited, now);
            if lane.delay.is_standing(now) {
                lane.overloaded_until = now + OVERLOAD_LINGERS;
            }
        }
    }

    /// Takes a packet that has come straight from its vehicle, or says how long that should wait.
    pub fn classify_and_admit(
        &mut self,
        session: SessionId,
        reports: u8,
        bytes: usize,
        now: Duration,
    ) -> Result<Class, Duration> {
        let class = self.classifier.class_of(session, reports, bytes);
        let admitted = self.admit(class, reports.into(), now);
        self.classifier
            .record(session, class, reports, admitted.is_ok());
        admitted.map(|()| class)
    }

    /// The same for one whose class is known.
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

    /// Of a thousand packets of each class, once input has waited so long for so many turns.
    fn admitted(waited_ms: u64, turns: u64) -> [usize; 3] {
        let (mut shedder, mut admitted) = (Shedder::default(), [0; 3]);
        let at = |turn| Duration::from_millis(10 * turn);
        (1..=turns).for_each(|turn| shedder.observe(Duration::from_millis(waited_ms), at(turn)));
        for (class, reports) in [
            (Class::CatchingUp, 5),
            (Class::Fresh, 3),
            (Class::Backlog, 9),
        ]
        .repeat(1000)
        {
            admitted[class as usize] +=
                usize::from(shedder.admit(class, reports, at(turns)).is_ok());
        }
        admitted
    }

    #[test]
    fn a_burst_is_served_whole_and_an_overload_sheds_backlogs_first_but_starves_nobody() {
        assert_eq!(admitted(900, 5), [1000, 1000, 1000]);
        assert_eq!(admitted(20, 50), [1000, 1000, 1000]);
        assert_eq!(admitted(50, 50), [1000, 1000, 300]);
        assert_eq!(admitted(900, 30), [1000, 1000, 300]);
        assert_eq!(admitted(150, 60), [1000, 750, 300]);
        assert_eq!(admitted(900, 60), [500, 750, 300]);
    }
}
