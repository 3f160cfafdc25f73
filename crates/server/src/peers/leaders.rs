//! Whom to ask about each log. A wrong guess costs one extra hop, or one retry by the vehicle.

use std::{collections::BTreeMap, time::Duration};

use directory::{LogId, Placement, ServerId};

/// Longer than a far round trip and a commit, and shorter than a vehicle's first retry, so that the
/// retry of a packet that went to a dead server takes another way.
const PATIENCE: Duration = Duration::from_millis(300);
/// How long to keep going through another replica to a leader that we could not reach ourselves.
const DETOUR: Duration = Duration::from_secs(3);
/// Likewise through a neighbour. It is longer, because finding that way again takes several timeouts.
const LONG_DETOUR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Leaders(BTreeMap<LogId, Route>);

#[derive(Default)]
struct Route {
    to: Option<ServerId>,
    /// The first ask since a leader last answered.
    waiting_since: Option<Duration>,
    answered_at: Option<Duration>,
    /// The leader that we last gave up on, and when.
    avoided: Option<(ServerId, Duration)>,
    /// How many replicas have been given up on since the last answer, or the last neighbour.
    given_up: usize,
    /// A server of our own site that is being asked in place of `to`, and since when.
    neighbour: Option<(ServerId, Duration)>,
}

impl Leaders {
    /// Where to send an ask now. After silence it moves on to the log's next replica. After a majority
    /// of those it tries a `neighbour`, in case it is only our own links that are at fault.
    pub fn route(
        &mut self,
        log: LogId,
        placement: &Placement,
        now: Duration,
        neighbour: impl FnOnce() -> Option<ServerId>,
    ) -> ServerId {
        let route = self.0.entry(log).or_default();
        let mut to = route.to.filter(|to| placement.holders.contains(to)).unwrap_or(placement.target[0]);
        let is_silent = now >= *route.waiting_since.get_or_insert(now) + PATIENCE;
        if route.neighbour.take_if(|(_, since)| is_silent || now >= *since + LONG_DETOUR).is_some() {
            route.waiting_since = Some(now);
        } else if is_silent {
            if route.avoided.is_none_or(|(_, since)| now >= since + DETOUR) {
                route.avoided = Some((to, now));
            }
            // The target comes first because it is in order of distance.
            let leaving = placement.holders.iter().filter(|id| !placement.target.contains(id));
            let in_turn = placement.target.iter().chain(leaving).cycle();
            to = *in_turn.skip_while(|id| **id != to).nth(1).expect("the cycle is endless");
            route.waiting_since = Some(now);
            route.given_up = (route.given_up + 1) % (placement.holders.len() / 2 + 1);
            if route.given_up == 0 {
                route.neighbour = neighbour().map(|neighbour| (neighbour, now));
            }
        }
        route.to = Some(to);
        route.neighbour.map_or(to, |(neighbour, _)| neighbour)
    }

    /// `leader` has answered, directly or `through` another server.
    pub fn answered(&mut self, log: LogId, leader: ServerId, through: ServerId, now: Duration) {
        let route = self.0.entry(log).or_default();
        let unreachable =
            route.avoided.is_some_and(|(avoided, since)| avoided == leader && now < since + DETOUR);
        route.to = Some(if unreachable { through } else { leader });
        route.neighbour.take_if(|(neighbour, _)| *neighbour != through);
        (route.waiting_since, route.given_up) = (None, 0);
        route.answered_at = Some(now);
    }

    /// Our own replica of the log has a new leader.
    pub fn elected(&mut self, log: LogId, leader: ServerId) {
        let route = self.0.entry(log).or_default();
        *route = Route { to: Some(leader), answered_at: route.answered_at, ..Route::default() };
    }

    pub fn answered_within(&self, log: LogId, span: Duration, now: Duration) -> bool {
        self.0.get(&log).and_then(|route| route.answered_at).is_some_and(|at| now < at + span)
    }
}
