//! For how long a shard's vehicles have been reaching each site.
//!
//! It is kept as spans and not as moments, so that one leader of the control group can hand it to the next.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use super::LoadSample;
use crate::SiteId;

/// Time elsewhere takes off twice its length. So a short outage puts a move off only a little, and vehicles that come
/// and go never bring one about.
const ABSENCE_COUNTS: u32 = 2;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Whereabouts {
    reached_for: BTreeMap<SiteId, Duration>,
    left_home_for: Duration,
}

impl Whereabouts {
    /// Takes `sample` to have held for `span`. Nothing counts beyond `enough`.
    pub fn note(&mut self, sample: &LoadSample, span: Duration, enough: Duration) {
        // Silent vehicles have gone nowhere.
        if sample.sites.is_empty() {
            return;
        }
        let after = |so_far: Duration, holds| match holds {
            true => enough.min(so_far.saturating_add(span)),
            false => enough.min(so_far).saturating_sub(ABSENCE_COUNTS * span),
        };
        for &site in &sample.sites {
            self.reached_for.entry(site).or_default();
        }
        self.reached_for.retain(|site, so_far| {
            *so_far = after(*so_far, sample.sites.contains(site));
            !so_far.is_zero()
        });
        self.left_home_for = after(self.left_home_for, sample.has_left_home);
    }

    /// Keeps the longer of each span.
    pub fn merge(&mut self, other: Self) {
        for (site, span) in other.reached_for {
            let ours = self.reached_for.entry(site).or_default();
            *ours = span.max(*ours);
        }
        self.left_home_for = self.left_home_for.max(other.left_home_for);
    }

    pub fn reached_for(&self, span: Duration) -> impl Iterator<Item = SiteId> {
        let lasting = self.reached_for.iter().filter(move |(_, it)| **it >= span);
        lasting.map(|(&site, _)| site)
    }

    pub fn has_left_home_for(&self, span: Duration) -> bool {
        self.left_home_for >= span
    }
}
