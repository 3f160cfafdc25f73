//! Which packets a server takes while its loop is behind with its input.
//!
//! Left alone, the socket's buffer would fill, and the kernel would drop fresh reports and backlogs alike, in silence.
//! Refusing a packet costs far less than saving it, and keeps its vehicle quiet. So the loop refuses in just those
//! turns in which input has waited too long, and thereby admits at whatever rate it can serve. It never refuses
//! everything: each packet that it reads earns credit for others, so about half of its time still goes on saving.
//! Backlogs are held to their credit between those turns too, at a [`BacklogShare`] that follows the load.

use std::time::Duration;

use wire::SessionId;

use super::{
    Class, LoopReading, QueueDelay, Waitlist, backlog_share::BacklogShare, classifier::Classifier,
};

/// Backlogs are shed first. A report waits for about six turns on its way, so this is 150 ms of its 250.
const BACKLOG_TARGET: Duration = Duration::from_millis(25);
/// Fresh reports are next. They cost the most, and a vehicle that is refused brings several in its next packet.
const FRESH_TARGET: Duration = Duration::from_millis(100);
/// By now the socket's buffer is close to full.
const CATCHING_UP_TARGET: Duration = Duration::from_millis(200);
/// A shorter burst, as after a pause of the process, is served whole.
const BACKLOG_BURST: Duration = Duration::from_millis(150);
/// Time enough for the shedding of backlogs to work, if they are the cause.
const FRESH_BURST: Duration = Duration::from_millis(750);
/// Longer than a surge should take to clear.
const BACKLOGS_OVERDUE: Duration = Duration::from_secs(20);
/// Overdue backlogs are favoured only while input waits less than this, which leaves room for fresh reports.
const OVERDUE_TARGET: Duration = Duration::from_millis(70);
/// For this long after shedding, a long wait is taken for more of the same overload, and not for a burst.
const OVERLOAD_LINGERS: Duration = Duration::from_secs(2);
/// Each packet that is read earns a lane its share of credit, which is one for all but backlogs. One that is admitted
/// costs one, and one more for each report. A lane keeps only what this many packets earn, since it can
/// spend all that at once.
const MAX_SHARES_KEPT: f64 = 32.0;

pub(crate) struct Shedder {
    waited: Duration,
    classifier: Classifier,
    backlog_share: BacklogShare,
    /// By class. None can use another's credit, so none is starved.
    lanes: [Lane; 3],
}

struct Lane {
    target: Duration,
    delay: QueueDelay,
    overloaded_until: Duration,
    credit: f64,
    waitlist: Waitlist,
}

impl Lane {
    fn earn(&mut self, share: f64) {
        self.credit = (self.credit + share).min(MAX_SHARES_KEPT * share);
    }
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
            backlog_share: BacklogShare::default(),
            lanes,
        }
    }
}

impl Shedder {
    pub fn observe(&mut self, waited: Duration, now: Duration) {
        self.waited = waited;
        self.classifier.fade(now);
        self.backlog_share
            .adjust(waited.div_duration_f64(BACKLOG_TARGET), now);
        let backlogs = &mut self.lanes[Class::Backlog as usize];
        if self.backlog_share.is_short_of_cores {
            backlogs.overloaded_until = now + OVERLOAD_LINGERS;
        } else if backlogs.waitlist.has_stood_for(now) >= BACKLOGS_OVERDUE
            && waited < OVERDUE_TARGET
        {
            self.backlog_share.favour_overdue();
        }
        for lane in &mut self.lanes {
            lane.delay.observe(waited, now);
            if lane.delay.is_standing(now) {
                lane.overloaded_until = now + OVERLOAD_LINGERS;
            }
        }
    }

    pub fn observe_cpu(&mut self, reading: LoopReading) {
        self.backlog_share.observe_cpu(reading);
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

    fn admit(&mut self, class: Class, reports: usize, now: Duration) -> Result<(), Duration> {
        self.earn(now);
        let (is_shedding, lane) = (self.sheds(class, now), &mut self.lanes[class as usize]);
        if is_shedding {
            lane.overloaded_until = now + OVERLOAD_LINGERS;
            if lane.credit <= 0.0 {
                return Err(lane.waitlist.join(now));
            }
            lane.credit -= 1.0 + reports as f64;
        }
        lane.waitlist.on_admitted(now);
        Ok(())
    }

    /// Takes a packet that another server has admitted. Only a backlog is refused, since its receiver cannot know
    /// that our loop is behind. Others are nearly done, and earn backlogs their share as our own packets do.
    pub fn admit_forwarded(
        &mut self,
        class: Class,
        reports: usize,
        now: Duration,
    ) -> Result<(), Duration> {
        if class == Class::Backlog {
            return self.admit(class, reports, now);
        }
        if self.sheds(Class::Backlog, now) {
            self.lanes[Class::Backlog as usize].earn(self.backlog_share.reports());
        }
        Ok(())
    }

    fn earn(&mut self, now: Duration) {
        if self.sheds(Class::Backlog, now) || self.sheds(Class::Fresh, now) {
            let [catching_up, fresh, backlog] = &mut self.lanes;
            catching_up.earn(1.0);
            fresh.earn(1.0);
            backlog.earn(self.backlog_share.reports());
        }
    }

    pub fn is_behind(&self, now: Duration) -> bool {
        self.lanes
            .iter()
            .any(|lane| self.waited > lane.target && now < lane.overloaded_until)
    }

    fn sheds(&self, class: Class, now: Duration) -> bool {
        let lane = &self.lanes[class as usize];
        let is_limited = class == Class::Backlog && self.backlog_share.is_limited();
        (self.waited > lane.target || is_limited) && now < lane.overloaded_until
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
        assert_eq!(admitted(50, 85), [1000, 1000, 300]);
        assert_eq!(admitted(900, 75)[..2], [1000, 1000]);
        assert_eq!(admitted(150, 85), [1000, 750, 300]);
        assert_eq!(admitted(900, 85), [500, 750, 300]);
    }

    const TURN: Duration = Duration::from_millis(10);

    /// Of a hundred packets of backlog in each turn, how many are admitted. `load` gives a turn's delay in ms, and
    /// the percentages of it that the loop ran and waited for a core.
    fn backlogs_admitted(reports_a_turn: u64, load: impl Fn(u32) -> (u64, u32, u32)) -> Vec<usize> {
        let (mut shedder, mut reading) = (Shedder::default(), LoopReading::default());
        let turn = |nth| {
            let (waited_ms, running, waiting) = load(nth);
            reading.at += TURN;
            reading.running += TURN * running / 100;
            reading.waiting += TURN * waiting / 100;
            reading.reports += reports_a_turn;
            shedder.observe_cpu(reading);
            shedder.observe(Duration::from_millis(waited_ms), reading.at);
            (0..100)
                .filter(|_| shedder.admit(Class::Backlog, 9, reading.at).is_ok())
                .count()
        };
        (0..300).map(turn).collect()
    }

    #[test]
    fn a_quick_turn_lets_in_no_flood_but_backlogs_are_free_soon_after_an_overload() {
        let admitted = backlogs_admitted(0, |turn| (if turn < 100 { 50 } else { 5 }, 0, 0));
        assert!(admitted[100] <= 11 && admitted[210] == 100, "{admitted:?}");
    }

    #[test]
    fn overdue_backlogs_get_a_larger_share_unless_fresh_reports_are_late_too() {
        let admitted_after = |waited_ms, turns| {
            let (mut shedder, waited) = (Shedder::default(), Duration::from_millis(waited_ms));
            let turn = |nth| {
                shedder.observe(waited, nth * TURN);
                (0..100)
                    .filter(|_| shedder.admit(Class::Backlog, 9, nth * TURN).is_ok())
                    .count()
            };
            Vec::from_iter((1..=turns).map(turn)).pop()
        };
        assert_eq!(admitted_after(50, 1900), Some(10));
        assert_eq!(admitted_after(50, 2100), Some(40));
        assert_eq!(admitted_after(150, 2100), Some(10));
    }

    #[test]
    fn backlogs_give_way_when_reports_have_filled_the_cores() {
        assert_eq!(backlogs_admitted(1000, |_| (5, 45, 50))[299], 10);
        assert_eq!(backlogs_admitted(1000, |_| (5, 75, 20))[299], 100);
        assert_eq!(backlogs_admitted(100, |_| (5, 45, 50))[299], 100);
    }

    #[test]
    fn backlogs_do_not_give_way_to_a_hosts_other_work() {
        assert_eq!(backlogs_admitted(1000, |_| (5, 30, 50))[299], 100);
        assert_eq!(backlogs_admitted(1000, |_| (5, 10, 90))[299], 100);
    }

    #[test]
    fn a_few_backlogs_among_forwarded_packets_are_not_refused() {
        let mut shedder = Shedder::default();
        (1..=100).for_each(|turn| shedder.observe(5 * TURN, turn * TURN));
        for nth in 1..=1000 {
            let class = if nth % 20 == 0 {
                Class::Backlog
            } else {
                Class::Fresh
            };
            assert_eq!(shedder.admit_forwarded(class, 9, 100 * TURN), Ok(()));
        }
    }
}
