//! Whether a server's machine withholds so much of its core that others should do its work.
//!
//! A host that steals time does so a few milliseconds at a go. No one round trip is then late enough to be evidence,
//! but a report meets a dozen such waits. Nor can neighbours tell them from the waits that load causes. The server can,
//! since it knows for how long its loop neither ran nor slept. So it judges that itself, against what they say of theirs.
//!
//! One whose loop hardly runs at all does not wait for its windows. Neighbours would usually suspect it sooner, but they
//! take its lag for a queue if it has just sent a burst or been busy.

use std::time::Duration;

use crate::{messages::Strain, overload::congestion::MIN_LAG, peers::median};

/// How many ticks are judged together. A stall of any length spoils only one such window.
const WINDOW_TICKS: u32 = 10;
/// It is starved once this many more windows have been bad than good, and then until as many have been good as bad.
const ENOUGH_WINDOWS: u8 = 3;
const MAX_WINDOWS: u8 = 5;
/// A loop may wait for a core for this share of the time, and for this part of the time that it runs as well.
const HARMLESS_SHARE: f32 = 0.1;
const HARMLESS_PART_OF_USED: f32 = 1.0 / 3.0;
/// A mean lag adds about five times as much to its vehicles' p99.
const HARMLESS_LAG: Duration = Duration::from_millis(8);
/// By this factor its waits, its lag or its load stands out from its neighbours'.
const STANDS_OUT: u32 = 2;

/// What the thread that drives a server has had of the CPU so far.
#[derive(Clone, Copy, Default)]
pub struct CpuTime {
    /// For how long it has run.
    pub used: Duration,
    /// For how long it has neither run nor chosen to sleep.
    pub waited: Duration,
}

impl Strain {
    /// Whether it is worth telling, and answering. Servers that are well spend no bytes on this.
    pub(super) fn is_notable(self) -> bool {
        self.is_straggler || f32::from(self.waited_percent) >= 100.0 * HARMLESS_SHARE
    }
}

/// What a tick finds.
pub(super) struct Reading {
    pub cpu: CpuTime,
    /// Of most of its own links, and of most of its neighbours'.
    pub lags: [Duration; 2],
    /// Its loop has lately waited for a core for most of the time, and not because of its load.
    pub is_halting: bool,
    /// Its datagrams a second, if those are far more than it is used to.
    pub unusual_load: Option<u32>,
}

#[derive(Default)]
pub(super) struct Starvation {
    window: Option<Window>,
    bad_windows: u8,
    pub is_starved: bool,
    /// Of the last window.
    pub waited_percent: u8,
}

struct Window {
    began: (Duration, CpuTime),
    ticks: u32,
    mean_lags: [Duration; 2],
}

impl Starvation {
    pub fn tick(
        &mut self,
        reading: &Reading,
        neighbours: impl Iterator<Item = Strain> + Clone,
        now: Duration,
    ) {
        let [lag, others_lag] = reading.lags;
        if reading.is_halting && lag > MIN_LAG && others_lag <= HARMLESS_LAG {
            (self.bad_windows, self.is_starved) = (self.bad_windows.max(ENOUGH_WINDOWS), true);
        }
        let next = || Window {
            began: (now, reading.cpu),
            ticks: 0,
            mean_lags: Default::default(),
        };
        let window = self.window.get_or_insert_with(next);
        window.ticks += 1;
        for (mean, lag) in window.mean_lags.iter_mut().zip(reading.lags) {
            *mean += lag / WINDOW_TICKS;
        }
        if window.ticks < WINDOW_TICKS {
            return;
        }
        let window = std::mem::replace(window, next());
        let ((began, then), [lag, others_lag]) = (window.began, window.mean_lags);
        let share =
            |total: Duration, before| total.saturating_sub(before).div_duration_f32(now - began);
        let used = share(reading.cpu.used, then.used);
        let waited = share(reading.cpu.waited, then.waited);
        self.waited_percent = (100.0 * waited) as u8;

        // With its work gone it waits less, though its machine is no better.
        let stricter = 1 + u32::from(self.is_starved);
        let suffers = waited * stricter as f32 > HARMLESS_SHARE + HARMLESS_PART_OF_USED * used
            && lag * stricter > HARMLESS_LAG + STANDS_OUT * others_lag;
        // Neighbours tell of themselves only once they have heard of a bad window.
        let counts = self.is_starved || self.bad_windows == 0 || self.is_alone(reading, neighbours);
        self.bad_windows = match suffers && counts {
            true => MAX_WINDOWS.min(self.bad_windows + 1),
            false => self.bad_windows.saturating_sub(1),
        };
        self.is_starved =
            self.bad_windows >= ENOUGH_WINDOWS || self.is_starved && self.bad_windows > 0;
    }

    /// Whether its neighbours would do better with its load.
    fn is_alone(&self, reading: &Reading, others: impl Iterator<Item = Strain> + Clone) -> bool {
        let stands_out = |own: u32, part: fn(Strain) -> u32| {
            median(others.clone().map(part)).is_some_and(|usual| own / STANDS_OUT > usual)
        };
        stands_out(self.waited_percent.into(), |it| it.waited_percent.into())
            && !(reading.unusual_load).is_some_and(|own| stands_out(own, |it| it.datagrams_per_s))
    }
}
