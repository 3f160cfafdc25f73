//! A route flap as a rule: it moves a share of all sources, without listing any.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use super::{Route, mix};
use crate::Site;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shift {
    /// Of all vehicles, from 0 to 1.
    pub share: f64,
    /// Each moves to one of these, other than its present site if possible. Empty means any site.
    pub to: Vec<Site>,
    /// They move one after another, during this long.
    pub over: Duration,
    /// Each moves back after this long. Otherwise it stays until the routes are restored.
    pub hold: Option<Duration>,
    /// Every datagram draws anew from all announced servers of those sites.
    pub per_packet: bool,
}

pub struct ActiveShift {
    command: Shift,
    to: Arc<[Site]>,
    /// Makes each shift pick its own vehicles.
    salt: u64,
    out: Wave,
    back: Option<Wave>,
}

/// Vehicles moving in turn.
#[derive(Clone, Copy)]
struct Wave {
    start: Duration,
    over: Duration,
}

impl Wave {
    /// Whether it has reached a vehicle at `place` in the line, from 0 to 1.
    fn has_reached(self, place: f64, now: Duration) -> bool {
        now >= self.start && (now - self.start).as_secs_f64() >= self.over.as_secs_f64() * place
    }
}

impl ActiveShift {
    pub fn new(command: Shift, all_sites: &[Site], now: Duration, salt: u64) -> Self {
        let mut to = if command.to.is_empty() {
            all_sites.to_vec()
        } else {
            command.to.clone()
        };
        to.sort_unstable();
        to.dedup();
        let out = Wave {
            start: now,
            over: command.over,
        };
        let back = command.hold.map(|hold| Wave {
            start: now.saturating_add(hold),
            ..out
        });
        Self {
            command,
            to: to.into(),
            salt,
            out,
            back,
        }
    }

    pub fn command(&self) -> &Shift {
        &self.command
    }

    /// The route of a flow that would otherwise take `present`.
    pub fn apply(&self, present: Route, flow: u64, now: Duration) -> Route {
        let draw = mix(flow, self.salt);
        let place = (draw >> 32) as f64 / (1u64 << 32) as f64 / self.command.share;
        let moved = place < 1.0 && self.out.has_reached(place, now);
        if !moved || self.back.is_some_and(|back| back.has_reached(place, now)) {
            return present;
        }
        if self.command.per_packet {
            return Route::Spray(self.to.clone());
        }
        let others = || {
            self.to
                .iter()
                .map(|&site| Route::Site(site))
                .filter(|route| *route != present)
        };
        let drawn = draw as u32 as usize % others().count().max(1);
        others().nth(drawn).unwrap_or(present)
    }

    pub fn undo(&mut self, over: Duration, now: Duration) {
        // Restarting a wave that is under way would send those already back away again.
        if over.is_zero() || self.back.is_none_or(|back| now < back.start) {
            self.back = Some(Wave { start: now, over });
        }
    }

    pub fn is_over(&self, now: Duration) -> bool {
        self.back.is_some_and(|back| back.has_reached(1.0, now))
    }
}
