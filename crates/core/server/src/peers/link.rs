//! What one server can measure of one neighbour: how late its round trips are, and what it says of its disk.
//!
//! Only what arrives is evidence. Silence is left to failover, so a dead server is never called slow.

use std::time::Duration;

use directory::{ServerId, SiteId};

use super::{OUTAGE, hold_ups::HoldUps, median::median, peak::Peak, stalls::Stalls};
use crate::{
    messages::{DiskLag, LatencyProbe, Strain, Symptom},
    overload::congestion::MIN_LAG,
};

const fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

/// A latency probe rides on a frame that is going anyway, at most this often.
const PROBE_INTERVAL: Duration = ms(40);
/// A link with no traffic gets a frame for its latency probe this often.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// An older measurement may date from before everything became slow.
const FRESH_FOR: Duration = ms(250);

/// So little lag is only jitter.
const NO_QUEUE: Duration = ms(5);
/// At this lag, evidence gathers as fast as time passes. At twice the lag it gathers twice as fast.
pub(crate) const SERIOUS_LAG: Duration = ms(150);
/// A slow disk delays no commit at first, so there is time to be sure.
const DISK_EVIDENCE_IS_SLOWER_BY: u32 = 5;

/// A link's worst lag is remembered for one to two such spans.
const WORST_LAG_SPAN: Duration = Duration::from_secs(15);

/// The least round trip rises by 1 ms a minute. So a new route becomes distance within hours.
const DISTANCE_AGES_SLOWER_BY: u32 = 60_000;

pub(crate) struct Link {
    pub site: SiteId,
    began: Duration,
    sent_at: Duration,
    /// The last latency probe, and when it came.
    heard: Option<(LatencyProbe, Duration)>,
    /// Those of our neighbours that it did not hear at that time.
    pub unheard: Vec<ServerId>,
    /// And its strain, if either of ours was notable.
    pub strain: Option<Strain>,
    unechoed: Option<(u64, Duration)>,
    /// The least round trip, which is the distance. Lag is what a round trip takes beyond it.
    pub distance: Duration,
    timed_at: Duration,
    /// When a round trip was last on time.
    pub prompt_at: Duration,
    /// When the last round trip began that met no queue. All that was sent before it had been carried.
    pub empty_at: Duration,
    /// Of the last round trip. A link that has not been timed since is not thereby prompt.
    pub last_lag: Duration,
    /// The part of that which was on the way in, and so behind nothing that this server had sent.
    last_lag_in: Duration,
    /// In microseconds, how long a probe seemed to take to come when a round trip was last on time.
    prompt_transit: Option<i128>,
    /// The worst lag since it was last judged, and in the span before that.
    lags: [Duration; 2],
    /// What the lags since then amount to, if they turn out to be unusual.
    pending: Duration,
    worst: Peak,
    stalls: Stalls,
    pub(super) hold_ups: HoldUps,
    draining: Option<Draining>,
    plateau: Plateau,
    round_trips: Evidence,
    disk: Evidence,
}

/// A queue that a burst, congestion or a busy spell has left. It is no evidence for as long as it keeps shrinking.
#[derive(Clone, Copy)]
struct Draining {
    /// A lag beyond this has some other cause.
    most: Duration,
    /// The least lag since, and when that was reached.
    least: (Duration, Duration),
}

/// The latest run of round trips that all had much the same lag.
#[derive(Default)]
struct Plateau {
    lag: Duration,
    since: Duration,
    /// The shortest and the longest queue that the neighbour has claimed meanwhile.
    queues: (Duration, Duration),
}

impl Plateau {
    fn follow(&mut self, lag: Duration, queue: Duration, now: Duration) {
        if lag.abs_diff(self.lag) > MIN_LAG / 2 {
            (self.lag, self.since, self.queues) = (lag, now, (queue, queue));
        }
        self.queues = (self.queues.0.min(queue), self.queues.1.max(queue));
    }

    /// A lag that stands still while bursts come and go is not their queue. Under a steady overload both stand still.
    fn is_unmoved_by_bursts(&self, now: Duration) -> bool {
        self.lag > SERIOUS_LAG && now >= self.since + OUTAGE && self.queues.1 > 2 * self.queues.0
    }
}

/// What a link is compared with.
#[derive(Clone, Copy)]
pub(crate) struct Usual {
    lag: Duration,
    worst_lag: Duration,
    stalls: Stalls,
}

impl Usual {
    /// `links` are those outside the judged one's site. `None` if too few have been measured lately to tell.
    ///
    /// Round trips within the judge's own site, `home`, are left out. They do not cross its uplink, so if
    /// that were slow they would make every other site stand out.
    pub fn among<'a>(
        links: impl Iterator<Item = &'a Link> + Clone,
        home: Option<SiteId>,
        now: Duration,
    ) -> Option<Self> {
        let all_far = links.clone().filter(|link| Some(link.site) != home);
        let fresh = Vec::from_iter(links.filter(|link| now < link.timed_at + FRESH_FOR));
        let far = || fresh.iter().filter(|link| Some(link.site) != home);
        // With nothing to go by, no lag is unusual.
        let usual =
            |lag: fn(&&Link) -> Duration| median(far().map(lag)).unwrap_or(Duration::MAX / 4);
        (fresh.len() >= 2).then(|| Self {
            lag: usual(|link| link.lag().max(link.last_lag)),
            worst_lag: usual(|link| link.worst.get()),
            stalls: Stalls::pooled(all_far.map(|link| link.stalls)),
        })
    }
}

impl Link {
    pub fn new(site: SiteId, now: Duration) -> Self {
        let (heard, unechoed, timed_at, lags, pending, round_trips, disk) = Default::default();
        let (began, sent_at, prompt_at, distance) = (now, now, now, Duration::MAX);
        Self {
            site,
            began,
            prompt_at,
            empty_at: Duration::ZERO,
            sent_at,
            heard,
            unheard: Vec::new(),
            strain: None,
            unechoed,
            distance,
            timed_at,
            last_lag: Duration::ZERO,
            last_lag_in: Duration::ZERO,
            prompt_transit: None,
            lags,
            worst: Peak::over(WORST_LAG_SPAN),
            stalls: Stalls::default(),
            hold_ups: HoldUps::default(),
            draining: None,
            plateau: Plateau::default(),
            pending,
            round_trips,
            disk,
        }
    }

    pub(super) fn on_frame(&mut self) {
        self.stalls.on_frame();
    }

    pub fn is_owed_a_probe(&self, now: Duration) -> bool {
        now >= self.sent_at + PROBE_INTERVAL
    }

    /// Even if the latency probe is all that the frame holds.
    pub fn is_owed_a_frame(&self, is_urgent: bool, now: Duration) -> bool {
        now >= self.sent_at
            + if is_urgent && self.is_heard(now) {
                PROBE_INTERVAL
            } else {
                IDLE_PROBE_INTERVAL
            }
    }

    /// Adds the echo to a `probe` that is about to be sent.
    pub fn stamp(&mut self, probe: LatencyProbe, now: Duration) -> LatencyProbe {
        self.sent_at = now;
        let held_us = |since: Duration| u32::try_from((now - since).as_micros()).ok();
        let echo =
            (self.unechoed.take()).and_then(|(sent_us, since)| Some((sent_us, held_us(since)?)));
        LatencyProbe { echo, ..probe }
    }

    pub fn on_latency_probe(&mut self, probe: LatencyProbe, now: Duration) {
        // A frame that was overtaken, on a connection since replaced, held nothing up. A rebooted
        // neighbour's clock may go back too, but only after a silence.
        if self
            .heard
            .is_some_and(|(last, _)| probe.sent_us <= last.sent_us)
            && self.is_heard(now)
        {
            return;
        }
        self.heard = Some((probe, now));
        if probe.is_busy {
            self.let_drain(now);
        }
        self.unheard.clear();
        self.strain = None;
        // The two clocks differ by a constant, which a comparison cancels.
        let transit = |&(sent_us, read_at): &(u64, Duration)| {
            read_at.as_micros() as i128 - i128::from(sent_us)
        };
        let latest_on_time = self
            .prompt_transit
            .map(|it| it + MIN_LAG.as_micros() as i128);
        let is_late = latest_on_time.is_some_and(|it| transit(&(probe.sent_us, now)) > it);
        (self.hold_ups).on_probe(Duration::from_micros(probe.sent_us), is_late);
        self.unechoed = self
            .unechoed
            .into_iter()
            .chain([(probe.sent_us, now)])
            .max_by_key(transit);
        let round_trip = probe.echo.and_then(|(sent_us, held_us)| {
            // An earlier one was sent by another process.
            let sent = Some(Duration::from_micros(sent_us)).filter(|sent| *sent >= self.began)?;
            let took = now.checked_sub(sent + Duration::from_micros(held_us.into()))?;
            Some((sent, took))
        });
        let Some((sent, round_trip)) = round_trip else {
            return;
        };

        let gap = now - std::mem::replace(&mut self.timed_at, now);
        self.distance = self
            .distance
            .saturating_add(gap / DISTANCE_AGES_SLOWER_BY)
            .min(round_trip);
        let lag = round_trip - self.distance;
        if lag <= NO_QUEUE {
            self.empty_at = sent;
        }
        let transit = transit(&(probe.sent_us, now));
        self.prompt_transit.take_if(|_| lag <= MIN_LAG);
        let later_us = transit - *self.prompt_transit.get_or_insert(transit);
        self.last_lag_in = lag.min(Duration::from_micros(later_us.try_into().unwrap_or(0)));
        self.follow_queue(lag, ms(probe.queue_ms.into()), now);
        if lag > MIN_LAG && self.last_lag <= MIN_LAG && lag < OUTAGE {
            self.stalls.on_onset(lag);
        }
        (self.last_lag, self.lags[0]) = (lag, self.lags[0].max(lag));
        if self.draining.is_some() {
            return;
        }
        if lag > MIN_LAG {
            // Weighed by the gap, so that the frames which one stall released together count once.
            let evidence = gap
                .min(OUTAGE)
                .mul_f32(lag.min(OUTAGE).div_duration_f32(SERIOUS_LAG))
                .min(lag);
            self.pending += if gap < OUTAGE {
                evidence
            } else {
                evidence.min(Evidence::ENOUGH / 2)
            };
        } else {
            self.prompt_at = now;
        }
    }

    /// Queues drain at different rates, so the last would stand out. But a link whose queue is shrinking is wide enough.
    pub fn let_drain(&mut self, now: Duration) {
        self.drain_from(Duration::MAX, now);
    }

    fn drain_from(&mut self, most: Duration, now: Duration) {
        self.draining = Some(Draining {
            most: self.draining.map_or(most, |it| it.most.max(most)),
            least: (Duration::MAX, now),
        });
    }

    /// `queue` is the lag that the neighbour's bursts explain.
    fn follow_queue(&mut self, lag: Duration, queue: Duration, now: Duration) {
        // A link that has been sound has the benefit of the doubt, since that figure is rough.
        let explained = match self.last_lag <= SERIOUS_LAG {
            true => self.last_lag.min(MIN_LAG) + 2 * queue,
            false => queue,
        };
        self.plateau.follow(lag, queue, now);
        if self.plateau.is_unmoved_by_bursts(now) {
            // Congestion and busy spells still excuse it.
            self.draining.take_if(|it| it.most < Duration::MAX);
        } else if lag <= explained {
            self.drain_from(lag + MIN_LAG, now);
        }
        if let Some(it) = (self.draining.as_mut()).filter(|it| lag + MIN_LAG / 2 < it.least.0) {
            it.least = (lag, now);
        }
        (self.draining).take_if(|it| lag <= MIN_LAG || lag > it.most || now >= it.least.1 + OUTAGE);
    }

    /// Call it at least every tick. With nothing `usual` to go by, nothing counts against the neighbour.
    pub fn judge(
        &mut self,
        usual: Option<Usual>,
        is_disk_slow: bool,
        elapsed: Duration,
        now: Duration,
    ) {
        // To take work from a server that is late because it is flat out would only move the overload on.
        let is_busy = self.heard.is_some_and(|(probe, _)| probe.is_busy);
        self.stalls.fade(elapsed);
        self.stalls.on_evidence(self.pending);
        let stands_out = |usual: Usual| {
            self.lags[0] > MIN_LAG + 2 * usual.lag && self.stalls.stands_out_from(usual.stalls)
        };
        let lags = usual.is_some_and(stands_out) && !is_busy;
        // Where every machine stalls now and then, one stall singles nobody out.
        let is_common = usual.is_some_and(|usual| self.lags[0] < 2 * usual.worst_lag);
        let evidence = if is_common {
            self.pending.min(Evidence::ENOUGH * 2 / 3)
        } else {
            self.pending
        };
        self.round_trips.update(lags.then_some(evidence), elapsed);
        // After a pause of ours, one reading does not speak for all of that time.
        self.disk.update(
            is_disk_slow.then_some(elapsed.min(FRESH_FOR) / DISK_EVIDENCE_IS_SLOWER_BY),
            elapsed,
        );

        self.worst.update(self.lags[0], now);
        (self.lags, self.pending) = ([Duration::ZERO, self.lags[0]], Duration::ZERO);
    }

    /// Why the neighbour is suspected, if it is.
    pub fn symptom(&self) -> Option<Symptom> {
        let round_trips = self.round_trips.is_enough.then_some(Symptom::RoundTrips);
        round_trips.or(self.disk.is_enough.then_some(Symptom::Disk))
    }

    pub fn is_about_to_be_suspected(&self) -> bool {
        !self.round_trips.is_enough && self.round_trips.level + self.pending >= Evidence::ENOUGH
    }

    pub fn says_it_has_no_room(&self) -> bool {
        (self.heard).is_some_and(|(probe, _)| probe.is_busy || probe.declines_to_lead)
    }

    pub fn says_it_is_slow(&self) -> bool {
        self.heard.is_some_and(|(probe, _)| probe.is_slow)
    }

    /// If its last round trip was late, whether by more than our own `queue` explains, though the neighbour had links that
    /// were not. No queue of ours explains lag on the way in.
    pub fn late_while_others_are_prompt(&self, queue: Duration, now: Duration) -> Option<bool> {
        let (probe, _) = self
            .heard
            .filter(|_| self.timed_at > self.prompt_at && self.is_heard(now))?;
        let unexplained = self.last_lag_in.max(self.last_lag.saturating_sub(queue));
        Some(!probe.sees_only_lag && unexplained > SERIOUS_LAG)
    }

    /// `None` unless it was lately.
    pub fn heard_at(&self, now: Duration) -> Option<Duration> {
        self.heard
            .map(|(_, at)| at)
            .filter(|&at| now < at + 2 * IDLE_PROBE_INTERVAL)
    }

    pub fn is_heard(&self, now: Duration) -> bool {
        self.heard_at(now).is_some()
    }

    /// A new neighbour has time to speak first.
    pub fn is_silent(&self, now: Duration) -> bool {
        !self.is_heard(now) && now >= self.began + 2 * IDLE_PROBE_INTERVAL
    }

    pub fn is_lagging(&self) -> bool {
        self.lag() > MIN_LAG
    }

    pub fn worst_lag(&self) -> Duration {
        self.worst.get()
    }

    fn lag(&self) -> Duration {
        self.lags[0].max(self.lags[1])
    }

    /// What the neighbour has lately said of its own links.
    pub fn its_usual_lag(&self, now: Duration) -> Option<Duration> {
        self.heard
            .filter(|_| self.is_heard(now))
            .map(|(probe, _)| ms(probe.usual_lag_ms.into()))
    }

    pub fn strain(&self, now: Duration) -> Option<Strain> {
        self.strain.filter(|_| self.is_heard(now))
    }

    pub fn disk_lag(&self, now: Duration) -> Option<DiskLag> {
        self.heard
            .filter(|_| self.is_heard(now))
            .map(|(probe, _)| probe.disk_lag)
    }
}

/// A leaky bucket of time spent lagging. It is enough from when it passes a mark until it is empty.
#[derive(Default)]
struct Evidence {
    level: Duration,
    is_enough: bool,
}

impl Evidence {
    /// One stall this long has already cost the neighbour its leaderships, and seldom comes alone.
    const ENOUGH: Duration = ms(300);
    const FULL: Duration = ms(500);
    /// So a neighbour that lags for a tenth of the time is suspected in the end, and is for 5 s after.
    const LEAKS_SLOWER_BY: u32 = 10;

    fn update(&mut self, more: Option<Duration>, elapsed: Duration) {
        self.level = match more {
            Some(more) => (self.level + more).min(Self::FULL),
            None => self.level.saturating_sub(elapsed / Self::LEAKS_SLOWER_BY),
        };
        self.is_enough = self.level >= Self::ENOUGH || self.is_enough && !self.level.is_zero();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes the lag and the claimed queue in ms, for each tenth of a second.
    fn is_excused_after(round_trips: impl Iterator<Item = (u64, u64)>) -> bool {
        let mut link = Link::new(SiteId(0), Duration::ZERO);
        for ((lag, queue), tenth) in round_trips.zip(1..) {
            link.follow_queue(ms(lag), ms(queue), ms(100) * tenth);
            link.last_lag = ms(lag);
        }
        link.draining.is_some()
    }

    #[test]
    fn bursts_excuse_only_a_lag_that_moves_with_them() {
        let bursts = || [1000, 800, 600, 400].into_iter().cycle().take(15);
        assert!(is_excused_after(bursts().map(|queue| (queue / 2, queue))));
        assert!(!is_excused_after(bursts().map(|queue| (300, queue))));
    }

    #[test]
    fn a_steady_overload_excuses_a_steady_lag() {
        assert!(is_excused_after([(300, 500); 50].into_iter()));
    }
}
