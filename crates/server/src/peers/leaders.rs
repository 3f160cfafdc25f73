//! Whom to ask about each log. A wrong guess costs one extra hop, or one retry by the vehicle.

use std::{collections::BTreeMap, time::Duration};

use directory::{LogId, Placement, ServerId};

/// Longer than a far round trip and a commit, and shorter than a vehicle's first retry, so that the
/// retry of a packet that went to a dead server takes another way.
const PATIENCE: Duration = Duration::from_millis(300);
/// How long to keep going through another replica to a leader that we could not reach ourselves.
const DETOUR: Duration = Duration::from_secs(3);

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
}

impl Leaders {
    /// Where to send an ask now. After silence it moves on to the log's next replica.
    pub fn route(&mut self, log: LogId, placement: &Placement, now: Duration) -> ServerId {
        let route = self.0.entry(log).or_default();
        let mut to = route.to.filter(|to| placement.holders.contains(to)).unwrap_or(placement.target[0]);
        if now >= *route.waiting_since.get_or_insert(now) + PATIENCE {
            if route.avoided.is_none_or(|(_, since)| now >= since + DETOUR) {
                route.avoided = Some((to, now));
            }
            // The target comes first because it is in order of distance.
            let leaving = placement.holders.iter().filter(|id| !placement.target.contains(id));
            let in_turn = placement.target.iter().chain(leaving).cycle();
            to = *in_turn.skip_while(|id| **id != to).nth(1).expect("the cycle is endless");
            route.waiting_since = Some(now);
        }
        *route.to.insert(to)
    }

    /// `leader` has answered, directly or `through` another replica.
    pub fn answered(&mut self, log: LogId, leader: ServerId, through: ServerId, now: Duration) {
        let route = self.0.entry(log).or_default();
        let unreachable =
            route.avoided.is_some_and(|(avoided, since)| avoided == leader && now < since + DETOUR);
        route.to = Some(if unreachable { through } else { leader });
        route.waiting_since = None;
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
