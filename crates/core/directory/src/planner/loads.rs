//! Turns what shards' leaders say each second into what has been true for a while.
//!
//! A split is for ever and a move copies history, so neither may follow a surge or a lull. A rate is therefore kept
//! as the least and the most that it has been in the last window. The planner acts only if the busy side at its
//! least is clearly above the other at its most. That also makes it harmless that leaders measure at different times.
//!
//! All of this is in the control leader's memory. An overload brings elections, which must not put off the split that
//! would cure it, nor a change of home. So the other voters are sent its [`RecentRates`], and pass them to the next leader.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    ops::{AddAssign, SubAssign},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use wire::ShardId;

use super::{LoadSample, whereabouts::Whereabouts};
use crate::{Autosplit, Layout, Phase, SiteId, since_v2};

/// A leader checks in each second, if it and a majority of its shard are working.
const CURRENT_WITHIN: Duration = Duration::from_secs(4);
/// A child inherits its parent's rates, but must see for itself whether its own halves share them.
const OWN_SAMPLES_TO_SPLIT: u32 = 2;
/// A shard's peak fades by about two thirds in this many windows, which is usually a week. So no night looks quiet.
const PEAK_LASTS_WINDOWS: f32 = 10_000.0;
/// After each split that is dropped the wait doubles, from one window to 64.
const MAX_DOUBLINGS: u32 = 6;

/// The least and the most that something has been in the last window, in reports a minute.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rate {
    pub least: u64,
    pub most: u64,
}

/// What the planner knows of a shard's load.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ShardLoad {
    pub rate: Rate,
    /// The most that has lasted for a window, in the last days.
    pub peak: u64,
    /// It has been watched for a whole window, its leader is working, and no split of it has just failed.
    pub may_split: bool,
    /// Vehicles in both of its halves have kept falling behind, so it is offered more than its rate.
    pub is_behind: bool,
    /// The planner has known its rate for a window, and has left it where it is.
    pub is_at_rest: bool,
    /// What the quieter of its children would take, of the least of its rate.
    pub lesser_half: u64,
    pub sessions: u32,
    pub needs_room_for_mail: bool,
    /// Like a [`LoadSample`]'s, but only what has held for a long time.
    pub sites: Vec<SiteId>,
    pub has_left_home: bool,
}

#[derive(Default)]
pub struct LoadHistory {
    shards: BTreeMap<ShardId, Watched>,
    sampled_at: Option<Duration>,
}

/// What one leader of the control group leaves to the next.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RecentRates {
    /// Each shard's in the last window, and how many it has had of its own.
    samples: Vec<(ShardId, VecDeque<Sampled>, u32)>,
    #[serde(default, with = "since_v2::hint")]
    whereabouts_and_peaks: Vec<(ShardId, Whereabouts, f32)>,
}

impl RecentRates {
    /// What is still of use once they are this old.
    #[must_use]
    pub fn aged(mut self, age: Duration, settings: Autosplit) -> Self {
        if age >= settings.window() {
            self.samples.clear();
        }
        if age >= settings.time_to_change_home() {
            self.whereabouts_and_peaks.clear();
        }
        self
    }
}

/// In reports a minute.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Sampled {
    whole: u32,
    lesser_half: u32,
    is_behind: [bool; 2],
}

impl Sampled {
    fn is_any_behind(&self) -> bool {
        self.is_behind.contains(&true)
    }
}

#[derive(Clone, Default)]
struct Watched {
    latest: LoadSample,
    heard_at: Option<Duration>,
    rates: VecDeque<Sampled>,
    own_samples: u32,
    revision: u32,
    rests_from: Duration,
    whereabouts: Whereabouts,
    peak: f32,
    is_splitting: bool,
    splits_dropped: u32,
    split_again_at: Duration,
}

impl LoadHistory {
    /// Goes on from what another leader has watched for longer. Nothing is at rest until this one has watched it too.
    pub fn inherit(&mut self, rates: RecentRates, settings: Autosplit, now: Duration) {
        for (id, mut rates, own_samples) in rates.samples {
            let watched = self.shards.entry(id).or_default();
            rates.truncate(Autosplit::SAMPLES_IN_A_WINDOW as usize + 1);
            if rates.len() > watched.rates.len() {
                (watched.rates, watched.own_samples) = (rates, own_samples);
                watched.rests_from = now + settings.window();
            }
        }
        for (id, whereabouts, peak) in rates.whereabouts_and_peaks {
            let watched = self.shards.entry(id).or_default();
            watched.whereabouts.merge(whereabouts);
            watched.peak = watched.peak.max(peak).min(u32::MAX as f32);
        }
    }

    pub fn recent_rates(&self) -> RecentRates {
        let of = |(&id, it): (_, &Watched)| {
            (
                (id, it.rates.clone(), it.own_samples),
                (id, it.whereabouts.clone(), it.peak),
            )
        };
        let (samples, whereabouts_and_peaks) = self.shards.iter().map(of).unzip();
        RecentRates {
            samples,
            whereabouts_and_peaks,
        }
    }

    pub fn hear(&mut self, shard: ShardId, sample: &LoadSample, now: Duration) {
        let watched = self.shards.entry(shard).or_default();
        (watched.latest, watched.heard_at) = (sample.clone(), Some(now));
    }

    /// Call it about once a second, and before planning. Returns whether it took new samples.
    pub fn tick(&mut self, layout: &Layout, settings: Autosplit, now: Duration) -> bool {
        self.follow_layout(layout, settings, now);
        let interval = settings.sample_interval();
        let span = self.sampled_at.map_or(interval, |at| now - at);
        let is_due = span >= interval;
        if is_due {
            self.sampled_at = Some(now);
            let current = self.shards.values_mut().filter(|it| it.is_current(now));
            current.for_each(|it| it.take_sample(span.min(settings.window()), settings));
        }
        is_due
    }

    fn follow_layout(&mut self, layout: &Layout, settings: Autosplit, now: Duration) {
        for (&id, shard) in &layout.shards {
            let Some(watched) = self.shards.get_mut(&id) else {
                continue;
            };
            let revision = shard.placement.revision;
            if mem::replace(&mut watched.revision, revision) != revision
                || shard.placement.is_moving()
                || shard.phase < Phase::Open
                || !watched.has_a_whole_window()
            {
                watched.rests_from = now + settings.window();
            }
            if watched.is_splitting && shard.children.is_none() {
                let windows = 1 << watched.splits_dropped.min(MAX_DOUBLINGS);
                watched.split_again_at = now + settings.window() * windows;
                watched.splits_dropped += 1;
            }
            watched.is_splitting = shard.children.is_some();
            let heirs = shard.children.map(|ids| (ids, watched.halves()));
            for (id, heir) in heirs
                .into_iter()
                .flat_map(|(ids, it)| ids.into_iter().zip(it))
            {
                self.shards.entry(id).or_insert(heir);
            }
        }
        self.shards
            .retain(|&id, _| layout.phase(id).is_some_and(|it| it != Phase::Closed));
    }

    pub fn loads(&self, settings: Autosplit, now: Duration) -> BTreeMap<ShardId, ShardLoad> {
        let load = |(&id, watched): (_, &Watched)| (id, watched.load(settings, now));
        self.shards.iter().map(load).collect()
    }
}

impl Watched {
    fn is_current(&self, now: Duration) -> bool {
        self.heard_at.is_some_and(|at| now < at + CURRENT_WITHIN)
    }

    fn latest_rate(&self) -> u64 {
        self.latest.reports_per_min.map(u64::from).iter().sum()
    }

    fn has_a_whole_window(&self) -> bool {
        self.rates.len() > Autosplit::SAMPLES_IN_A_WINDOW as usize
    }

    fn latest(&self) -> Sampled {
        let [first, second] = self.latest.reports_per_min;
        Sampled {
            whole: first.saturating_add(second),
            lesser_half: first.min(second),
            is_behind: self.latest.is_behind,
        }
    }

    fn take_sample(&mut self, span: Duration, settings: Autosplit) {
        if self.has_a_whole_window() {
            self.rates.pop_front();
        }
        self.rates.push_back(self.latest());
        self.own_samples = self.own_samples.saturating_add(1);
        let faded =
            self.peak * (1.0 - span.div_duration_f32(settings.window()) / PEAK_LASTS_WINDOWS);
        let lasting = self.rates.iter().map(|it| it.whole).min().unwrap_or(0);
        self.peak = faded.max(lasting as f32);
        (self.whereabouts).note(&self.latest, span, settings.time_to_change_home());
    }

    /// What its children would have shown, had they been there.
    fn halves(&self) -> [Self; 2] {
        let whole = self.latest_rate() as f64;
        self.latest.reports_per_min.map(|half| {
            let share = (f64::from(half) + 1.0) / (whole + 2.0);
            let rates = self.rates.iter().map(|it| {
                let whole = (f64::from(it.whole) * share) as u32;
                let lesser_half = whole / 2;
                Sampled {
                    whole,
                    lesser_half,
                    // Whether both of its own halves are behind is for it to see.
                    is_behind: [it.is_any_behind(), false],
                }
            });
            Self {
                latest: LoadSample {
                    reports_per_min: [half / 2; 2],
                    ..LoadSample::default()
                },
                rates: rates.collect(),
                whereabouts: self.whereabouts.clone(),
                peak: self.peak * share as f32,
                ..Self::default()
            }
        })
    }

    fn load(&self, settings: Autosplit, now: Duration) -> ShardLoad {
        let samples = || self.rates.iter().copied().chain([self.latest()]);
        // An overloaded group saves in fits and starts. While a shard's vehicles are behind, a dip is no lull.
        let while_behind = median(samples().filter(Sampled::is_any_behind).map(|it| it.whole));
        let offered = samples().map(|it| match while_behind {
            Some(usual) if it.is_any_behind() => usual.max(it.whole.into()),
            _ => it.whole.into(),
        });
        let least = offered.min().filter(|_| self.has_a_whole_window());
        let long = settings.time_to_change_home();
        let halves = self.latest.reports_per_min.map(u64::from);
        let lesser_half = match self.latest().is_any_behind() {
            true => least.unwrap_or(0) / 2,
            false => least.unwrap_or(0) * halves[0].min(halves[1]) / self.latest_rate().max(1),
        };
        // A window of one hot vehicle and a moment of many do not add up to a load that can be divided. But an overload
        // lets so few vehicles through that a sample may miss a half, so this goes by the median.
        let usual_lesser_half = median(self.rates.iter().map(|it| it.lesser_half));
        // A deep one may starve a half for most of a window. If both halves keep falling behind, then what they save
        // says nothing of how the load is divided.
        let keeps_falling_behind = |half: usize| {
            4 * self.rates.iter().filter(|it| it.is_behind[half]).count() > self.rates.len()
        };
        let usual_lesser_half = usual_lesser_half.filter(|_| !(0..2).all(keeps_falling_behind));
        ShardLoad {
            rate: Rate {
                least: least.unwrap_or(0),
                most: samples().map(|it| it.whole.into()).max().unwrap_or(0),
            },
            peak: self.peak as u64,
            may_split: self.has_a_whole_window()
                && self.own_samples >= OWN_SAMPLES_TO_SPLIT
                && self.is_current(now)
                && now >= self.split_again_at,
            is_behind: (0..2).all(keeps_falling_behind) && samples().all(|it| it.is_any_behind()),
            is_at_rest: self.has_a_whole_window() && now >= self.rests_from,
            lesser_half: usual_lesser_half.map_or(lesser_half, |it| it.min(lesser_half)),
            sessions: self.latest.sessions,
            needs_room_for_mail: self.latest.needs_room_for_mail,
            sites: self.whereabouts.reached_for(long).collect(),
            has_left_home: self.whereabouts.has_left_home_for(long),
        }
    }
}

fn median(rates: impl Iterator<Item = u32>) -> Option<u64> {
    let mut rates = Vec::from_iter(rates);
    rates.sort_unstable();
    rates.get(rates.len() / 2).map(|&it| it.into())
}

impl Rate {
    pub(super) fn map(self, f: impl Fn(u64) -> u64) -> Self {
        Self {
            least: f(self.least),
            most: f(self.most),
        }
    }
}

impl AddAssign for Rate {
    fn add_assign(&mut self, other: Self) {
        self.least += other.least;
        self.most += other.most;
    }
}

impl SubAssign for Rate {
    fn sub_assign(&mut self, other: Self) {
        self.least -= other.least;
        self.most -= other.most;
    }
}
