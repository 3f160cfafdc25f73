//! The operator's settings for how the group follows its load.

use std::{num::NonZeroU32, time::Duration};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Autosplit {
    /// Without it, a shard splits only when an operator asks. Replicas move either way.
    pub enabled: bool,
    /// A shard that takes fewer is not split for its load. Every replica is taken to cost this many more than
    /// it does take, for its heartbeats and probes, so small differences move nothing either.
    pub min_reports_per_s: NonZeroU32,
    /// Nothing splits or moves for a load that has not lasted this long, or 12 s if that is more.
    pub window_s: NonZeroU32,
}

impl Default for Autosplit {
    fn default() -> Self {
        Self {
            enabled: true,
            min_reports_per_s: NonZeroU32::new(1000).expect("it is not zero"),
            window_s: NonZeroU32::new(60).expect("it is not zero"),
        }
    }
}

impl Autosplit {
    pub(crate) const SAMPLES_IN_A_WINDOW: u32 = 12;

    /// Samples come with check-ins, which are a second apart, so a shorter one could not be filled.
    pub fn window(self) -> Duration {
        Duration::from_secs(self.window_s.get().max(Self::SAMPLES_IN_A_WINDOW).into())
    }

    /// Routes can stay wrong for minutes, and a new home means copying up to five replicas.
    pub(crate) fn time_to_change_home(self) -> Duration {
        10 * self.window()
    }

    /// These settings, but no more eager than the usual ones. A split cannot be undone, and a thief may have chosen them.
    #[must_use]
    pub fn at_most_usual(self) -> Self {
        let usual = Self::default();
        Self {
            enabled: self.enabled,
            min_reports_per_s: self.min_reports_per_s.max(usual.min_reports_per_s),
            window_s: self.window_s.max(usual.window_s),
        }
    }

    pub fn sample_interval(self) -> Duration {
        self.window() / Self::SAMPLES_IN_A_WINDOW
    }

    pub(crate) fn min_reports_per_min(self) -> u64 {
        60 * u64::from(self.min_reports_per_s.get())
    }
}
