//! Sends each append to a far site only once, where that site has two voters. The first passes it on to the second.
//!
//! The second still answers the leader itself, and is sent its heartbeats directly, so nothing changes in who counts.
//! A leader does this only while every voter is prompt, so that the other three can commit if the first fails. What that one
//! has failed to pass on is then sent again like any lost append. See `journal/a-relay-within-a-site.md`.

use std::time::Duration;

use directory::{GroupVersion, ServerId};
use replication::Message;

use super::RaftGroup;
use crate::{context::Context, rpc::Rpc};

/// The relay costs a frame within the site, which is worth it only for appends of about a packet or more.
const LEAST_BYTES_PER_S: usize = 128 << 10;
/// A group with small flushes, as in a simulation, counts a shard that fills one in so many seconds as busy too.
const FLUSH_SECONDS: usize = 256;
/// A direct append may overtake one that was passed on, so the way must seldom change.
const SPAN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct FanOut {
    /// Each voter that passes appends on, and the one that it passes them to.
    pairs: Vec<(ServerId, ServerId)>,
    /// When the present span ends, and the bytes that have been applied in it.
    span: (Duration, usize),
    is_busy: bool,
}

impl FanOut {
    pub fn on_applied(&mut self, bytes: usize) {
        self.span.1 += bytes;
    }
}

impl RaftGroup {
    /// Call at every tick.
    pub(super) fn plan_fan_out(&mut self, cx: &Context) {
        let fan_out = &mut self.fan_out;
        if cx.now >= fan_out.span.0 {
            let least = LEAST_BYTES_PER_S.min(cx.directory().flush_bytes / FLUSH_SECONDS);
            fan_out.is_busy = fan_out.span.1 >= least >> usize::from(fan_out.is_busy);
            fan_out.span = (cx.now + SPAN, 0);
        }
        fan_out.pairs.clear();
        let Some(placement) = cx.layout().placement(self.log) else {
            return;
        };
        if !fan_out.is_busy
            || !self.replica.can_spare_any_two()
            || cx.directory().group_version() < GroupVersion::V4
        {
            return;
        }
        let site_of = |id| cx.layout().members.get(&id).map(|it| it.site);
        for (place, &first) in placement.target.iter().enumerate() {
            let later = placement.target[place + 1..].iter();
            let second = later.copied().find(|it| site_of(*it) == site_of(first));
            let second = second.filter(|_| site_of(first) != site_of(cx.me));
            fan_out.pairs.extend(second.map(|it| (first, it)));
        }
    }

    /// Sends those of `messages` that can go in pairs, and leaves the rest.
    pub(super) fn send_in_pairs(
        &self,
        messages: &mut Vec<(ServerId, Message)>,
        cx: &Context,
        rpc: &mut Rpc,
    ) {
        for &(first, second) in &self.fan_out.pairs {
            let only_append = |server| {
                let mut appends = (messages.iter().enumerate())
                    .filter(|(_, (to, it))| *to == server && it.has_entries());
                appends.next().filter(|_| appends.next().is_none())
            };
            if self.replica.can_spare_any_two()
                && !self.is_left_behind(first)
                && !self.is_left_behind(second)
                && let Some((one, (_, append))) = only_append(first)
                && let Some((other, (_, twin))) = only_append(second)
                && let Some(incarnation) = twin.addressee_if_twin_of(append)
            {
                rpc.send_append_for_two(cx, first, (second, incarnation), self.log, append);
                messages.remove(one.max(other));
                messages.remove(one.min(other));
            }
        }
    }
}
