//! Keeps a group that was frozen from serving beside the one that has been restored in its place.
//!
//! A restore founds its group only if the old one answers no roll call for 12 s, in the middle of which it leaves its
//! note. So a shard that has committed nothing for nearly that long asks the store before it commits anything more. Its
//! log then shows any later leader the same silence.

use std::time::Duration;

use replication::Replica;

use super::Shard;
use crate::context::{Context, LONG_SILENCE};

/// A leader that was awake would have answered the roll call, unless it was cut off from the store. So it waits only
/// this long, and a store that is down does not stop a shard that has regained its quorum.
const PATIENCE: Duration = Duration::from_secs(2);

/// Of one leader's term.
#[derive(Default)]
pub(super) struct Silence {
    waits_until: Option<Duration>,
}

impl Silence {
    /// A failure counts too.
    pub fn on_store_tried(&mut self, now: Duration) {
        self.waits_until = Some(now);
    }

    fn is_unheeded(&self, now: Duration) -> bool {
        self.waits_until.is_none_or(|it| now >= it + LONG_SILENCE)
    }
}

impl Shard {
    /// Call while leading. Returns whether the store must be asked now.
    pub(super) fn tick_silence(&mut self, replica: &Replica, cx: &Context) -> bool {
        let must_ask = self.may_have_been_restored(replica, cx) && cx.holds_lease(replica);
        if must_ask && self.silence.is_unheeded(cx.now) {
            self.silence.waits_until = Some(cx.now + PATIENCE);
        }
        must_ask
    }

    #[inline]
    pub(super) fn may_have_been_restored(&self, replica: &Replica, cx: &Context) -> bool {
        self.long_silence(replica, cx).is_some()
            && (self.silence.is_unheeded(cx.now)
                || self.silence.waits_until > Some(cx.now)
                || self.has_slept_unchecked(replica, cx))
    }

    /// Whether this server was frozen during the silence, and has had no answer from the store since.
    pub(super) fn has_slept_unchecked(&self, replica: &Replica, cx: &Context) -> bool {
        let both = self.long_silence(replica, cx).zip(cx.woke_at());
        both.is_some_and(|(silence, at)| {
            at + silence >= cx.now && !self.footprints.are_from_since(at)
        })
    }

    #[inline]
    fn long_silence(&self, replica: &Replica, cx: &Context) -> Option<Duration> {
        let silence = Duration::from_millis(cx.stamp()?.time().0.saturating_sub(self.state.time.0));
        // A blackout has its own check, before which no footprint may be left.
        (silence >= LONG_SILENCE
            && !self.ends_before_a_blackout(cx)
            && self.answers_to_a_store(replica, cx))
        .then_some(silence)
    }
}
