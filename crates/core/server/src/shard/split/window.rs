//! How many sessions a child may have asked for and not yet committed.
//!
//! Pages and entries share their links with heartbeats, so a long queue deposes leaders and slows other shards. The
//! window is therefore what the path has been seen to carry in its quickest round trip and a little more, as in BBR.
//! A slow sync makes a round trip long without making a queue, so a long one never shrinks it.

use std::{collections::VecDeque, time::Duration};

/// With their names, a page and four followers' copies take 50 ms at 2 Mbit/s.
pub(super) const MIN_SESSIONS: u32 = 32;
/// The queue that an import may add to a link. Two children may share one, and neighbours suspect a lag of 75 ms.
const QUEUE: Duration = Duration::from_millis(30);
/// On a far path, which would otherwise take many round trips to fill, it may be half a round trip up to this.
const MAX_QUEUE: Duration = Duration::from_millis(50);

pub(super) struct Window {
    /// The most that have been seen to get through.
    sessions_per_s: f64,
    /// From asking for a page to its commit.
    quickest: Duration,
    timed: VecDeque<Timed>,
    /// The answer to a repeat may be the answer to the first request, so only those beyond this are timed.
    asked: u32,
}

struct Timed {
    until: u32,
    at: Duration,
    /// These had to get through before it could commit, its own included.
    in_flight: u32,
}

impl Window {
    /// For an import that has got this far.
    pub fn new(asked: u32) -> Self {
        Self {
            sessions_per_s: 0.0,
            quickest: Duration::from_secs(60),
            timed: VecDeque::new(),
            asked,
        }
    }

    pub fn sessions(&self) -> u32 {
        let span = self.quickest + (self.quickest / 2).clamp(QUEUE, MAX_QUEUE);
        MIN_SESSIONS.max((self.sessions_per_s * span.as_secs_f64()) as u32)
    }

    /// Several pages fill the window, so that it is never sent in one burst.
    pub fn sessions_a_page(&self) -> u32 {
        MIN_SESSIONS.max(self.sessions() / 4)
    }

    pub fn on_asked(&mut self, until: u32, committed: u32, now: Duration) {
        if until > self.asked {
            self.asked = until;
            self.timed.push_back(Timed {
                until,
                at: now,
                in_flight: until - committed,
            });
        }
    }

    pub fn on_committed(&mut self, committed: u32, now: Duration) {
        while let Some(timed) = self.timed.pop_front_if(|it| it.until <= committed) {
            let took = (now - timed.at).max(Duration::from_millis(1));
            self.quickest = self.quickest.min(took);
            let per_s = f64::from(timed.in_flight) / took.as_secs_f64();
            self.sessions_per_s = self.sessions_per_s.max(per_s);
        }
    }

    /// The path may be another one now.
    pub fn start_over(&mut self) {
        *self = Self::new(self.asked);
    }
}
