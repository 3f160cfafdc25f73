//! Keeps a group that was frozen or down from serving beside the one that has been restored in its place.
//!
//! A restore founds its group only if the old one shows no sign of life for 12 s, in the middle of which it leaves its
//! note. So a shard that has committed nothing for nearly that long asks the store before it commits anything more. Its
//! log then shows any later leader the same silence.
//!
//! A slow store is waited for. One that fails is too, unless some voter was running all through the silence. That one
//! would have answered the restore, so a store that is down need not stop a shard that has regained its quorum.
//!
//! A log that has lost its end seems to have been silent too. So the shard goes on waiting while the store has a
//! footprint that it lacks, as it does after a blackout.

use std::time::Duration;

use directory::ServerId;
use replication::Replica;

use super::Shard;
use crate::{
    context::{Context, LONG_SILENCE},
    messages::Message,
    rpc::Rpc,
};

/// A store counts as down once it has failed for this long.
const PATIENCE: Duration = Duration::from_secs(2);

/// A leader's question to the store.
pub(super) struct Inquiry {
    began: Duration,
    /// Whether some voter was running all through the silence.
    has_a_witness: bool,
    ended: Option<Duration>,
}

impl Inquiry {
    fn is_current(&self, cx: &Context) -> bool {
        self.began >= cx.awake_since() && self.ended.is_none_or(|it| cx.now < it + LONG_SILENCE)
    }
}

impl Shard {
    /// Call while leading. Returns whether the store must be asked now.
    pub(super) fn tick_silence(&mut self, replica: &Replica, cx: &Context) -> bool {
        if !self.may_have_been_restored(replica, cx) {
            self.inquiry.take_if(|it| it.ended.is_none());
            return false;
        } else if !cx.holds_lease(replica) {
            return false;
        }
        if !self.inquiry.as_ref().is_some_and(|it| it.is_current(cx)) {
            self.inquiry = Some(Inquiry {
                began: cx.now,
                has_a_witness: self.has_stayed_awake(cx),
                ended: None,
            });
        }
        true
    }

    /// Call once the footprints have been told of the outcome.
    pub(super) fn on_store_tried(&mut self, has_failed: bool, cx: &Context) {
        if let Some(it) = &mut self.inquiry
            && !self.footprints.are_contradicted_since(it.began)
            && (self.footprints.are_from_since(it.began)
                || has_failed && it.has_a_witness && cx.now >= it.began + PATIENCE)
        {
            it.ended.get_or_insert(cx.now);
        }
    }

    /// Call when the leader says that it is waiting for the store.
    pub fn bear_witness(&self, leader: ServerId, cx: &Context, rpc: &mut Rpc) {
        if self.has_stayed_awake(cx) {
            rpc.send(leader, Message::StayedAwake(self.id));
        }
    }

    pub fn on_witness(&mut self, now: Duration) {
        // Any sooner, it may have been sent before both were frozen.
        if let Some(it) = &mut self.inquiry {
            it.has_a_witness |= now >= it.began + PATIENCE;
        }
    }

    #[inline]
    pub(super) fn may_have_been_restored(&self, replica: &Replica, cx: &Context) -> bool {
        self.silence(cx).is_some_and(|it| it >= LONG_SILENCE)
            // A blackout has its own check, before which no footprint may be left.
            && !self.ends_before_a_blackout(cx)
            && self.answers_to_a_store(replica, cx)
            && !(self.inquiry.as_ref()).is_some_and(|it| it.ended.is_some() && it.is_current(cx))
    }

    /// Whether the store shows that the shard did commit something in what its log takes for a silence.
    pub(super) fn was_not_silent(&self, replica: &Replica, cx: &Context) -> bool {
        (self.inquiry.as_ref()).is_some_and(|it| self.footprints.are_contradicted_since(it.began))
            && self.may_have_been_restored(replica, cx)
    }

    fn has_stayed_awake(&self, cx: &Context) -> bool {
        (self.silence(cx)).is_some_and(|it| cx.awake_since() + it < cx.now)
    }

    #[inline]
    fn silence(&self, cx: &Context) -> Option<Duration> {
        let ms = cx.stamp()?.time().0.saturating_sub(self.state.time.0);
        Some(Duration::from_millis(ms))
    }
}
