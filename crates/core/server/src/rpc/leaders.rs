//! Whom to ask about each log. A wrong guess costs one extra hop, or a resend.
//!
//! Requests are sent again only when there is reason to think that they were lost: a new leader, a refusal or
//! a closed connection. Silence is no such reason, or an overloaded leader would get everything twice.

use std::{collections::BTreeMap, time::Duration};

use directory::{Layout, LogId, Placement, ServerId};

use crate::context::Context;

/// Longer than a far round trip and a commit, and no longer than it takes replicas to miss their leader.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(300);
/// Three far round trips.
const CONNECTING_TAKES: Duration = Duration::from_millis(300);
/// How long to keep going through another replica to a leader that we could not reach ourselves.
const VIA_REPLICA_FOR: Duration = Duration::from_secs(3);
/// Likewise through a neighbour. It is longer, because finding that way again takes several timeouts.
const VIA_NEIGHBOUR_FOR: Duration = Duration::from_secs(30);

/// For this long after a change of leader, late messages from before it are not believed.
const STALE_MESSAGES_LAST: Duration = Duration::from_secs(3);
/// A log that refuses requests for longer than this is not just changing its leader.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(1);
/// Twice the logs that a group can have. A peer can name any log, and routes that are forgotten are found again.
const MAX_ROUTES: usize = 1 << 16;

/// After this, a request that has had no answer takes another way.
pub(crate) fn request_timeout(cx: &Context) -> Duration {
    REQUEST_TIMEOUT + cx.congestion.allowance()
}

/// Which of the requests that a log has yet to answer are to be sent again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Resend {
    /// Those that came back for want of a leader. It is the same one as before, so it has the rest.
    Refused,
    All,
}

#[derive(Default)]
pub(super) struct Leaders(BTreeMap<LogId, Route>);

#[derive(Default)]
struct Route {
    to: Option<ServerId>,
    /// The first request since a leader last answered.
    waiting_since: Option<Duration>,
    answered_at: Option<Duration>,
    /// The leader that we last gave up on, and when.
    avoided: Option<(ServerId, Duration)>,
    /// How many replicas have been given up on since the last answer, or the last neighbour.
    given_up: usize,
    /// A server, usually of our own site, that is being asked in place of `to`, and since when.
    neighbour: Option<(ServerId, Duration)>,
    /// How many neighbours have been tried since a leader last answered.
    neighbours_tried: usize,

    /// The last that we heard of.
    leader: Option<ServerId>,
    /// The one before it, and when that changed.
    deposed: Option<(ServerId, Duration)>,
    /// The term of the last hint, and when it came.
    hinted: Option<(u64, Duration)>,
    /// When a request was first refused for want of a leader, if nothing has been heard of one since.
    refused_since: Option<Duration>,
}

impl Route {
    /// Gives up on `from`, and returns the log's next replica.
    fn move_on(&mut self, from: ServerId, placement: &Placement, now: Duration) -> ServerId {
        if self
            .avoided
            .is_none_or(|(_, since)| now >= since + VIA_REPLICA_FOR)
        {
            self.avoided = Some((from, now));
        }
        self.waiting_since = Some(now);
        self.given_up = (self.given_up + 1) % (placement.holders.len() / 2 + 1);
        // The target comes first because it is in order of distance.
        let leaving = placement
            .holders
            .iter()
            .filter(|id| !placement.target.contains(id));
        let mut in_turn = Vec::from_iter(placement.target.iter().chain(leaving));
        // If the usual leader is away, those near it may have gone dark with it.
        if let Some(stand_in) = self.leader.filter(|it| *it != placement.target[0]) {
            in_turn[..placement.target.len()].reverse();
            in_turn.sort_by_key(|id| **id != stand_in);
        }
        let in_turn = in_turn.into_iter().cycle();
        *in_turn
            .skip_while(|id| **id != from)
            .nth(1)
            .expect("the cycle is endless")
    }

    /// Says which earlier requests may have gone to someone who will never answer them.
    fn follow(&mut self, leader: ServerId, now: Duration) -> Option<Resend> {
        let previous = self.leader.replace(leader);
        if let Some(previous) = previous.filter(|previous| *previous != leader) {
            self.deposed = Some((previous, now));
        }
        let has_changed = previous.map_or(self.given_up > 0, |previous| previous != leader);
        (self.waiting_since, self.given_up, self.neighbours_tried) = (None, 0, 0);
        let refused = self.refused_since.take().map(|_| Resend::Refused);
        refused.max(has_changed.then_some(Resend::All))
    }
}

impl Leaders {
    fn of(&mut self, log: LogId) -> &mut Route {
        if self.0.len() > MAX_ROUTES {
            self.0.clear();
        }
        self.0.entry(log).or_default()
    }

    /// Where to send a request now. After silence it moves on to the log's next replica. After a majority
    /// of those it tries a `neighbour`, in case it is only our own links that are at fault. That is told how many were tried before.
    pub fn route(
        &mut self,
        log: LogId,
        placement: &Placement,
        cx: &Context,
        neighbour: impl FnOnce(usize) -> Option<ServerId>,
    ) -> ServerId {
        let (route, now) = (self.of(log), cx.now);
        let mut to = route
            .to
            .filter(|to| placement.holders.contains(to))
            .unwrap_or(placement.target[0]);
        let is_silent = now >= *route.waiting_since.get_or_insert(now) + request_timeout(cx);
        if route
            .neighbour
            .take_if(|(_, since)| is_silent || now >= *since + VIA_NEIGHBOUR_FOR)
            .is_some()
        {
            route.waiting_since = Some(now);
        } else if is_silent {
            to = route.move_on(to, placement, now);
            if route.given_up == 0 {
                route.neighbour =
                    neighbour(route.neighbours_tried).map(|neighbour| (neighbour, now));
                route.neighbours_tried += 1;
            }
        }
        route.to = Some(to);
        route.neighbour.map_or(to, |(neighbour, _)| neighbour)
    }

    /// `leader` has answered, directly or `through` another server. Returns what to resend.
    pub fn answered(
        &mut self,
        log: LogId,
        leader: ServerId,
        through: ServerId,
        now: Duration,
    ) -> Option<Resend> {
        let route = self.of(log);
        route.answered_at = Some(now);
        if route
            .deposed
            .is_some_and(|(deposed, at)| deposed == leader && now < at + STALE_MESSAGES_LAST)
        {
            return None;
        }
        // It was only late.
        route
            .avoided
            .take_if(|(avoided, _)| *avoided == leader && through == leader);
        let unreachable = route
            .avoided
            .is_some_and(|(avoided, since)| avoided == leader && now < since + VIA_REPLICA_FOR);
        route.to = Some(if unreachable { through } else { leader });
        route
            .neighbour
            .take_if(|(neighbour, _)| *neighbour != through);
        route.follow(leader, now)
    }

    /// A replica says that `leader` leads in `term`. Returns what to resend.
    pub fn hinted(
        &mut self,
        log: LogId,
        leader: ServerId,
        term: u64,
        now: Duration,
    ) -> Option<Resend> {
        let route = self.of(log);
        if route
            .hinted
            .is_some_and(|(later, at)| term < later && now < at + STALE_MESSAGES_LAST)
        {
            return None;
        }
        let is_new_term = route
            .hinted
            .replace((term, now))
            .is_none_or(|(known, _)| known != term);
        (route.to, route.avoided, route.neighbour) = (Some(leader), None, None);
        route
            .follow(leader, now)
            .max(is_new_term.then_some(Resend::All))
    }

    /// A replica knew of no leader that could take a request. Returns whether there may yet be one soon.
    pub fn refused(&mut self, log: LogId, now: Duration) -> bool {
        now < *self.of(log).refused_since.get_or_insert(now) + FAILOVER_TIMEOUT
    }

    /// Gives the requests that wait for a new connection to `peer` time for its handshakes. To move on
    /// would only begin those again, with another replica.
    pub fn connecting(&mut self, peer: ServerId, now: Duration) {
        let affected = self.0.values_mut().filter(|route| route.to == Some(peer));
        for since in affected.filter_map(|route| route.waiting_since.as_mut()) {
            *since = now + CONNECTING_TAKES;
        }
    }

    /// `leader` is late because links are full. Any other replica would pass requests on to it, and they would cross twice.
    pub fn held_up(&mut self, log: LogId, leader: ServerId, now: Duration) {
        let route = self.of(log);
        (route.to, route.avoided, route.neighbour) = (Some(leader), None, None);
        route.waiting_since = route.waiting_since.and(Some(now));
    }

    /// Moves every route off `peer`, whose connection has closed. Returns the logs to resend to.
    pub fn disconnected(&mut self, peer: ServerId, layout: &Layout, now: Duration) -> Vec<LogId> {
        let affected = self
            .0
            .iter_mut()
            .filter(|(_, route)| route.to == Some(peer));
        let move_on = |(&log, route): (&LogId, &mut Route)| {
            let placement = layout
                .placement(log)
                .filter(|placement| placement.holders.contains(&peer))?;
            route.to = Some(route.move_on(peer, placement, now));
            Some(log)
        };
        affected.filter_map(move_on).collect()
    }

    /// Whether a request is out that has yet to time out.
    pub fn is_waiting(&self, log: LogId, cx: &Context) -> bool {
        let since = self.0.get(&log).and_then(|route| route.waiting_since);
        since.is_some_and(|since| cx.now < since + request_timeout(cx))
    }

    pub fn answered_within(&self, log: LogId, span: Duration, now: Duration) -> bool {
        self.0
            .get(&log)
            .and_then(|route| route.answered_at)
            .is_some_and(|at| now < at + span)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hints_about_logs_that_do_not_exist_use_bounded_memory() {
        let mut leaders = Leaders::default();
        for shard in (0..1 << 18).map(wire::ShardId) {
            leaders.hinted(LogId::Shard(shard), ServerId(1), 1, Duration::ZERO);
        }
        assert!(leaders.0.len() < 1 << 17);
    }
}
