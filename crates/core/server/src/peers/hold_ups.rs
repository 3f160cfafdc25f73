//! Whether a neighbour's frames are *held up*: bytes keep coming, but all that they complete is late.
//!
//! A read may end in the middle of a frame on any link. On a wide one a prompt latency probe soon follows, and nothing comes of it.

use std::time::Duration;

use directory::ServerId;
use replication::TICK;

use super::Peers;

/// Only a long frame shows that a link is narrow, and those may be far apart.
const REMEMBERED_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct HoldUps {
    /// When its last latency probe was sent, by its own clock.
    read_to: Duration,
    /// When part of a frame first came, if no probe has been on time since.
    began: Option<Duration>,
    part_at: Duration,
    /// When it was last found to be held up.
    last_at: Option<Duration>,
    told_at: Option<Duration>,
}

#[derive(Clone, Copy)]
pub(crate) struct HoldUp {
    /// All that it had sent by this time has come. That is by its own clock.
    pub read_to: Duration,
    /// Since the last part came.
    pub gap: Duration,
    /// Another site's frames have lately been held up too.
    pub is_common: bool,
    /// It is time to tell the neighbour, which cannot see that its bytes are arriving.
    pub is_untold: bool,
}

impl HoldUps {
    pub fn on_probe(&mut self, sent_at: Duration, is_late: bool) {
        self.read_to = sent_at;
        self.began.take_if(|_| !is_late);
    }

    pub fn last_at(&self) -> Option<Duration> {
        self.last_at
    }
}

impl Peers {
    /// `None` unless `from` is a neighbour that has been held up for long enough to delay a heartbeat.
    pub fn on_part_of_a_frame(&mut self, from: ServerId, now: Duration) -> Option<HoldUp> {
        let link = self.links.get_mut(&from)?;
        let (site, ours) = (link.site, &mut link.hold_ups);
        let gap = now - std::mem::replace(&mut ours.part_at, now);
        if now < *ours.began.get_or_insert(now) + TICK {
            return None;
        }
        ours.last_at = Some(now);
        let is_untold = ours.told_at.is_none_or(|at| now >= at + TICK);
        if is_untold {
            ours.told_at = Some(now);
        }
        let read_to = ours.read_to;
        let elsewhere = self.links.values().filter(|it| it.site != site);
        let last_elsewhere = elsewhere.filter_map(|it| it.hold_ups.last_at).max();
        Some(HoldUp {
            read_to,
            gap,
            is_common: last_elsewhere.is_some_and(|at| now < at + REMEMBERED_FOR),
            is_untold,
        })
    }
}
