//! Whether the group can do without some servers just now.
//!
//! This asks less than [`Assessment`](crate::Assessment) does, and only of the logs that those servers hold. So trouble
//! elsewhere, or with the archive, holds up no repair.

use std::collections::BTreeSet;

use directory::{DiskLevel, LogId, REPLICAS, SPARE_REPLICAS, ServerId};
use types::{Census, GroupStatus, Health, LogStatus, ServerStatus, Slowness, Spread};

use crate::{
    Role, Roles, has_heard_from_control,
    logs::{halves, has_listed_children, is_current, is_sound, is_verified},
    servers::receivers,
};

const QUORUM: usize = REPLICAS - SPARE_REPLICAS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Removal {
    /// They will come back with their disks. No data is at stake, so this waits for no scrub.
    Stop,
    /// What is on their disks is lost.
    Wipe,
}

/// Each `spare` is how many more servers could then fail. `None` means that too few would be left as it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Objection {
    /// The server that was asked may not know what the others hold.
    OutOfTouch(ServerId),
    /// It has no leader, or a new one, so nobody can say.
    Unknown(LogId),
    Voters {
        spare: Option<u8>,
        log: LogId,
    },
    Pieces {
        spare: Option<u8>,
        log: LogId,
    },
    /// There would be enough, if this server's pieces were known to be intact.
    Unverified {
        server: ServerId,
        log: LogId,
    },
    /// Of the servers that have keys. One that restarts may need its keys from them.
    Receivers {
        spare: Option<u8>,
    },
}

struct Question<'a> {
    status: &'a GroupStatus,
    going: &'a BTreeSet<ServerId>,
    removal: Removal,
    spare: u8,
}

/// None if, without `going`, reports would be acknowledged and history could be read even if `spare` more
/// servers failed. For a stop, less to spare is enough where those servers count for nothing as it is.
/// Not for a wipe, since a disk that is switched off may be all that there is to spare.
///
/// Any other server that is [reserved](directory::Reservations) or stopping counts as gone already.
pub fn objections(
    status: &GroupStatus,
    going: &BTreeSet<ServerId>,
    removal: Removal,
    spare: u8,
) -> Vec<Objection> {
    let own_health = status
        .servers
        .get(&status.seen_by)
        .map(|server| server.health);
    if matches!(
        own_health,
        None | Some(Health::NoTime | Health::CutOff | Health::Removed)
    ) {
        return vec![Objection::OutOfTouch(status.seen_by)];
    }
    let question = Question {
        status,
        going,
        removal,
        spare,
    };
    let roles = Roles::of_group(status);
    let of_logs = status.logs.iter().filter_map(|(log, seen)| match seen {
        _ if status.layout.is_yet_to_begin_again(*log) => None,
        // Any server may hold those children.
        Some(seen) if has_listed_children(seen, &status.layout).is_err() => {
            Some(Objection::Unknown(*log))
        }
        _ if !question.concerns(*log, seen.as_ref()) => None,
        _ if roles.of(*log) == Role::Pending => question.of_pending(*log).err(),
        _ => question.of_log(*log, seen.as_ref()).err(),
    });
    of_logs.chain(question.of_receivers().err()).collect()
}

impl Question<'_> {
    fn is_going_anyway(&self, server: ServerId) -> bool {
        let seen = self.status.servers.get(&server);
        let is_stopping = seen.is_some_and(|it| it.health == Health::Stopping);
        (is_stopping || self.status.layout.reservations.holds(server))
            && !self.going.contains(&server)
    }

    /// The directory may be behind the log, or ahead of it.
    fn concerns(&self, log: LogId, seen: Option<&LogStatus>) -> bool {
        let holders = self
            .status
            .layout
            .placement(log)
            .into_iter()
            .flat_map(|it| it.holders.iter().copied());
        let voters = seen.into_iter().flat_map(halves).flatten().copied();
        let heard = seen
            .and_then(census_of)
            .into_iter()
            .flat_map(|it| &it.heard)
            .map(|it| it.server);
        holders
            .chain(voters)
            .chain(heard)
            .any(|server| self.going.contains(&server))
    }

    /// It holds nothing yet, but may be taking reports a second from now. It begins only with five sound voters.
    fn of_pending(&self, log: LogId) -> Result<(), Objection> {
        let placement = self.status.layout.placement(log);
        self.leaves_enough(placement.into_iter().flat_map(|it| it.target), QUORUM)
            .map_err(|spare| Objection::Voters { spare, log })
    }

    fn of_log(&self, log: LogId, seen: Option<&LogStatus>) -> Result<(), Objection> {
        let seen = seen
            .filter(|seen| seen.is_leading())
            .ok_or(Objection::Unknown(log))?;
        let census = match log {
            LogId::Control => None,
            LogId::Shard(_) => Some(census_of(seen).ok_or(Objection::Unknown(log))?),
        };
        let GroupStatus {
            layout, servers, ..
        } = self.status;
        let counts = |voter: &ServerId| {
            is_sound(*voter, seen, layout)
                && (log == LogId::Control || servers.get(voter).is_none_or(can_keep_flushing))
                && census.is_none_or(|census| is_current(*voter, census, servers))
        };
        for voters in halves(seen) {
            self.leaves_enough(voters.iter().copied().filter(counts), QUORUM)
                .map_err(|spare| Objection::Voters { spare, log })?;
        }
        // A move may end before anyone acts on the answer. Its newcomers vote only once they have caught up.
        if let Some(placement) = layout.placement(log).filter(|it| it.is_moving()) {
            let will_count = |id: &ServerId| counts(id) || !halves(seen).any(|it| it.contains(id));
            self.leaves_enough(placement.target.into_iter().filter(will_count), QUORUM)
                .map_err(|spare| Objection::Voters { spare, log })?;
        }
        census.iter().try_for_each(|census| {
            census
                .spreads
                .iter()
                .try_for_each(|it| self.of_spread(log, it, census))
        })?;
        // Only a check-in shows a voter's disk, and a new leader of the control group has yet to get those.
        let is_unseen =
            |voter: &ServerId| is_sound(*voter, seen, layout) && !servers.contains_key(voter);
        if log != LogId::Control && halves(seen).flatten().any(is_unseen) {
            return Err(Objection::Unknown(LogId::Control));
        }
        Ok(())
    }

    fn of_spread(&self, log: LogId, spread: &Spread, census: &Census) -> Result<(), Objection> {
        let is_heard = |server| {
            is_current(server, census, &self.status.servers) && !self.is_going_anyway(server)
        };
        let leaves_enough = |counts: &dyn Fn(ServerId) -> bool| {
            let before =
                spread.spare_disks(|it| is_heard(it) && (counts(it) || self.going.contains(&it)));
            let after =
                spread.spare_disks(|it| is_heard(it) && counts(it) && !self.going.contains(&it));
            // A restart may be what brings an unreadable segment back, but a wipe could be the end of it.
            let is_past_harm = before.is_none() && self.removal == Removal::Stop;
            if is_past_harm {
                Ok(())
            } else {
                self.is_enough(before, after)
            }
        };
        leaves_enough(&|_| true).map_err(|spare| Objection::Pieces { spare, log })?;
        if self.removal == Removal::Stop {
            return Ok(());
        }
        leaves_enough(&|server| is_verified(server, census)).map_err(|spare| {
            let mut unverified = census
                .heard
                .iter()
                .filter(|it| !it.is_verified)
                .map(|it| it.server);
            let server = unverified.find(|server| !self.going.contains(server));
            server.map_or(Objection::Pieces { spare, log }, |server| {
                Objection::Unverified { server, log }
            })
        })
    }

    fn of_receivers(&self) -> Result<(), Objection> {
        self.leaves_enough(receivers(self.status), 1)
            .map_err(|spare| match has_heard_from_control(self.status) {
                true => Objection::Receivers { spare },
                false => Objection::Unknown(LogId::Control),
            })
    }

    fn leaves_enough(
        &self,
        servers: impl Iterator<Item = ServerId>,
        needed: usize,
    ) -> Result<(), Option<u8>> {
        let (going, staying): (Vec<_>, Vec<_>) = servers
            .filter(|&server| !self.is_going_anyway(server))
            .partition(|server| self.going.contains(server));
        let spare = |count: usize| {
            count
                .checked_sub(needed)
                .map(|spare| spare.min(SPARE_REPLICAS) as u8)
        };
        self.is_enough(spare(going.len() + staying.len()), spare(staying.len()))
    }

    fn is_enough(&self, before: Option<u8>, after: Option<u8>) -> Result<(), Option<u8>> {
        let changes_nothing = self.removal == Removal::Stop && after.is_some() && after == before;
        if after >= Some(self.spare) || changes_nothing {
            Ok(())
        } else {
            Err(after)
        }
    }
}

/// One that cannot is caught up only until its memory is full. A disk that is called slow may have hung.
fn can_keep_flushing(server: &ServerStatus) -> bool {
    let has_room = server
        .disk
        .as_ref()
        .is_none_or(|disk| disk.space.level() == DiskLevel::Ample);
    has_room && server.slow != Some(Slowness::Disk)
}

fn census_of(seen: &LogStatus) -> Option<&Census> {
    seen.evidence.as_ref()?.census.as_ref()
}
