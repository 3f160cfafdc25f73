//! The servers that `safe-to` has said may go. Everyone else who asks must count them as gone already.
//!
//! A caller judges the group for itself, and then reserves its servers on condition that no reservation has changed
//! since it looked. So of those who ask at once, only one is answered from any one view.

use std::{collections::BTreeMap, time::Duration};

use keys::GroupTime;
use serde::{Deserialize, Serialize};

use crate::{Layout, LayoutError, SPARE_REPLICAS, ServerId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservations {
    /// Changes whenever `held` does, or a log of one of those servers gets a new target.
    pub revision: u32,
    pub held: BTreeMap<ServerId, Reservation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    /// That of the request that made it.
    pub id: u32,
    pub since: GroupTime,
    /// It ends then even if the server has not restarted, since its caller may have died.
    pub until: GroupTime,
    /// If so, a restart on the same disk does not end it.
    pub is_for_a_wipe: bool,
}

/// Asks for a [`Reservation`] of each of some servers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reserve {
    /// Chosen by the caller, at random.
    pub id: u32,
    pub servers: Vec<ServerId>,
    /// 0 ends their reservations, whatever the revision.
    pub hold_s: u32,
    /// Their disks may be emptied, and not only switched off.
    pub is_for_a_wipe: bool,
    /// Of the reservations that the caller has allowed for.
    pub revision: u32,
}

impl Layout {
    pub fn reserve(&mut self, request: &Reserve, time: GroupTime) -> Result<(), LayoutError> {
        let mut servers = request.servers.iter().copied();
        if let Some(id) = servers.find(|id| !self.members.contains_key(id)) {
            return Err(LayoutError::UnknownServer(id));
        }
        // A removal needs no quorum, so it changes no revision.
        let is_overtaken = request.is_for_a_wipe
            && request.servers.iter().any(|&id| {
                self.log_that_cannot_spare(id).is_some_and(|log| {
                    let holders = self.placement(log).map(|it| &it.holders);
                    holders.is_some_and(|it| !it.is_disjoint(&self.removed))
                })
            });
        // Nor does a move that brings together servers of which none is reserved yet.
        let are_brought_together = request.is_for_a_wipe
            && self.lasting_placements().any(|(_, it)| {
                let going = it.target.iter().filter(|id| request.servers.contains(id));
                it.is_moving() && going.count() > SPARE_REPLICAS
            });
        let reservations = &mut self.reservations;
        if reservations.have_granted(request) {
            return Ok(());
        }
        if request.hold_s == 0 {
            reservations.end(|server, _| request.servers.contains(&server));
            return Ok(());
        }
        if request.revision != reservations.revision || is_overtaken || are_brought_together {
            return Err(LayoutError::ReservationsChanged);
        }
        let until = time + Duration::from_secs(request.hold_s.into());
        for &server in &request.servers {
            let earlier = reservations.held.get(&server);
            let reservation = Reservation {
                id: request.id,
                since: time,
                until: earlier.map_or(until, |it| it.until.max(until)),
                is_for_a_wipe: request.is_for_a_wipe || earlier.is_some_and(|it| it.is_for_a_wipe),
            };
            reservations.held.insert(server, reservation);
        }
        reservations.revise();
        Ok(())
    }
}

impl Reservations {
    pub fn holds(&self, server: ServerId) -> bool {
        self.held.contains_key(&server)
    }

    pub fn have_granted(&self, request: &Reserve) -> bool {
        let wanted = (request.hold_s > 0).then_some(request.id);
        let mut servers = request.servers.iter();
        servers.all(|server| self.held.get(server).map(|it| it.id) == wanted)
    }

    /// Ends those that have run out, or been used. A server that has restarted since shows for itself what it is worth.
    /// `start` gives a server's uptime, and whether it began on an empty disk.
    pub fn review(
        &mut self,
        time: GroupTime,
        start: impl Fn(ServerId) -> Option<(Duration, bool)>,
    ) {
        self.end(|server, it| {
            let is_used = |(uptime, began_empty)| {
                uptime < time.since(it.since) && (began_empty || !it.is_for_a_wipe)
            };
            time >= it.until || start(server).is_some_and(is_used)
        });
    }

    fn end(&mut self, is_over: impl Fn(ServerId, &Reservation) -> bool) {
        let before = self.held.len();
        self.held.retain(|&server, it| !is_over(server, it));
        if self.held.len() < before {
            self.revise();
        }
    }

    /// Has everyone who is judging the group look again.
    pub(crate) fn revise(&mut self) {
        self.revision = self.revision.wrapping_add(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reservation_ends_at_a_later_restart_or_when_it_runs_out() {
        let is_held = |ms, uptime_ms: Option<u64>| {
            let reservation = Reservation {
                id: 1,
                since: GroupTime(1000),
                until: GroupTime(9000),
                is_for_a_wipe: false,
            };
            let mut reservations = Reservations {
                revision: 0,
                held: [(ServerId(1), reservation)].into(),
            };
            reservations.review(GroupTime(ms), |_| {
                uptime_ms.map(|ms| (Duration::from_millis(ms), false))
            });
            assert_eq!(reservations.revision == 0, !reservations.held.is_empty());
            reservations.revision == 0
        };
        assert!(is_held(8999, None) && is_held(5000, Some(4001)));
        assert!(!is_held(9000, None) && !is_held(5000, Some(3999)));
    }

    #[test]
    fn a_reservation_for_a_wipe_outlasts_a_restart_on_the_same_disk() {
        let reservation = Reservation {
            id: 1,
            since: GroupTime(1000),
            until: GroupTime(9000),
            is_for_a_wipe: true,
        };
        let mut reservations = Reservations {
            revision: 0,
            held: [(ServerId(1), reservation)].into(),
        };
        for began_empty in [false, true] {
            reservations.review(GroupTime(5000), |_| Some((Duration::ZERO, began_empty)));
            assert_eq!(reservations.held.is_empty(), began_empty);
        }
    }
}
