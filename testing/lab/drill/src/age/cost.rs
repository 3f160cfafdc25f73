//! What a step costs, in figures that a busy machine does not change as it does a wait.

use std::{
    fmt,
    ops::Range,
    time::{Duration, Instant},
};

use crate::group::Group;

/// The group's totals at one moment.
pub struct Reading {
    at: Instant,
    cpu: Duration,
    requests: u64,
    bytes_served: u64,
}

/// It includes whatever else the servers did meanwhile, which the calm step shows.
pub struct Cost {
    pub span: Range<Instant>,
    cpu: Duration,
    pub requests: u64,
    bytes_served: u64,
}

impl Reading {
    pub fn of(group: &Group) -> Self {
        let store = group.store.as_ref();
        Self {
            cpu: group.spent().iter().map(|it| it.cpu).sum(),
            requests: store.map_or(0, |it| it.requests()),
            bytes_served: store.map_or(0, |it| it.bytes_served()),
            at: Instant::now(),
        }
    }

    pub fn until_now(self, group: &Group) -> Cost {
        let (span, now) = (self.at..Instant::now(), Self::of(group));
        Cost {
            span,
            cpu: now.cpu.saturating_sub(self.cpu),
            requests: now.requests - self.requests,
            bytes_served: now.bytes_served - self.bytes_served,
        }
    }
}

impl Cost {
    /// Of each figure by itself. There must be at least one cost.
    pub fn median(costs: &[Self]) -> Self {
        fn middle<T: Ord + Copy>(costs: &[Cost], figure: fn(&Cost) -> T) -> T {
            let mut figures = Vec::from_iter(costs.iter().map(figure));
            *figures.select_nth_unstable(costs.len() / 2).1
        }
        Self {
            span: costs[0].span.clone(),
            cpu: middle(costs, |it| it.cpu),
            requests: middle(costs, |it| it.requests),
            bytes_served: middle(costs, |it| it.bytes_served),
        }
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "{:.1?} of the servers' CPU, {} requests to the store and {} kB from it",
            self.cpu,
            self.requests,
            self.bytes_served / 1000
        )
    }
}
