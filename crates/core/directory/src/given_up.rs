//! Shards that have lost all five replicas, or all that saw their last move.
//!
//! Such a shard has an unsafe recovery whose one survivor is its backup. The root key names an *heir*, which begins the
//! log again from that, or from nothing, as the only voter that is left. The usual repair then moves it to five servers.
//!
//! It keeps its history as any shard does. But a backup may be old, so nobody knows which of its vehicles were revoked
//! or how many reports they had. It therefore never takes a report again.
//!
//! A control group whose survivors all missed a move has an heir too. It needs no backup, since gossip has the directory.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wire::ShardId;

use crate::{
    Candidacy, Layout, LayoutError, LogId, LogPosition, Phase, REPLICAS, ReplicaReports,
    ReplicaState, SPARE_REPLICAS, ServerId,
};

/// More changes of membership than a log makes without the directory's hearing of them.
const GENERATIONS_SKIPPED: u32 = 1 << 10;

/// The root key's word on one such shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GivenUp {
    /// Of the new log: its heir, and then four that are lost, or another server and three. `None` if its region had no server left.
    pub voters: Option<[ServerId; REPLICAS]>,
    /// At which the new log begins, so that it shuts out any replica of the old one.
    pub generation: u32,
    /// The children that had opened. They have their own sessions, whereas any other can only get them from the backup.
    pub spared: BTreeSet<ShardId>,
    /// Whether the heir may take a backup from before the last [cure](crate::Directory::cure), which a thief could have
    /// forged. No replica is left to say that the shard has made a later one, so only the operator can.
    pub trusts_earlier_backups: bool,
}

/// The root key's word that the control group's log is to begin again, on a survivor that missed its last move.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NewControlLog {
    /// Where that move settled. The new log begins just after.
    pub after: LogPosition,
    /// Its heir, and then other holders, of which at least three are lost.
    pub voters: [ServerId; REPLICAS],
    /// As for a [shard](GivenUp::generation).
    pub generation: u32,
}

impl Layout {
    /// Gives up each shard that has lost five holders, and of which no other has anything. The planner may have named
    /// stand-ins. `replicas` are the answers of the servers that are left. It counts as an unsafe recovery.
    ///
    /// It also gives up a shard whose survivors all missed a move or are empty, and names an heir for a control group
    /// whose survivors missed a move. It fails if any other log could elect nobody.
    pub fn give_up_the_emptied(
        &mut self,
        replicas: &ReplicaReports,
    ) -> Result<Vec<ShardId>, LayoutError> {
        for (log, _) in self.placements() {
            if let Some(server) = self.holder_ahead_of_the_voters(log, replicas) {
                return Err(LayoutError::AheadOfTheVoters(log, server));
            }
        }
        if self.has_only_empty_disks(LogId::Control, replicas) {
            return Err(LayoutError::NothingLeft(LogId::Control));
        }
        let emptied = self.shard_ids();
        let emptied =
            Vec::from_iter(emptied.filter_map(|id| Some((id, self.give_up(id, replicas)?))));
        let control = self.name_control_heir(replicas);
        let so_far = &mut self.unsafe_recoveries;
        if !emptied.is_empty() || control.is_some() {
            let count = so_far.count.checked_add(1);
            so_far.count = count.ok_or(LayoutError::TooManyUnsafeRecoveries)?;
        }
        let ids = Vec::from_iter(emptied.iter().map(|(id, _)| *id));
        so_far.shards.extend(emptied);
        so_far.control = control.or(so_far.control.take());
        Ok(ids)
    }

    /// `None` if the control group has a replica that may lead, or an heir that can still begin.
    fn name_control_heir(&self, replicas: &ReplicaReports) -> Option<NewControlLog> {
        let (left, before) = (
            self.survivors(LogId::Control, replicas),
            self.new_control_log(),
        );
        if !self.has_only_replicas_from_before_a_move(LogId::Control, replicas)
            || before.is_some_and(|new| left.iter().any(|(id, _)| *id == new.voters[0]))
        {
            return None;
        }
        let (heir, _) = left.into_iter().max_by_key(|(_, it)| it.applied)?;
        // The lost come first, so that the new log is short.
        let mut voters = Vec::from_iter(self.control.holders.iter().copied());
        voters.sort_by_key(|id| (*id != heir, !self.removed.contains(id)));
        let after = self.control.settled_at;
        let generation = before.map_or(after.generation, |it| it.generation);
        Some(NewControlLog {
            after,
            voters: *voters.first_chunk()?,
            generation: generation.saturating_add(GENERATIONS_SKIPPED),
        })
    }

    /// How the control group's log is to begin again, until it has settled. A restored log counts its generations
    /// afresh, so the root key's word holds only for the very move and holders that it was given for.
    pub fn new_control_log(&self) -> Option<&NewControlLog> {
        let (new, placement) = (self.unsafe_recoveries.control.as_ref()?, &self.control);
        let is_held = new.voters.iter().all(|id| placement.holders.contains(id));
        (is_held && new.after == placement.settled_at).then_some(new)
    }

    /// What the holders that are left have of a log, if it has lost three or more and they have all answered.
    fn survivors<'a>(
        &self,
        log: LogId,
        replicas: &'a ReplicaReports,
    ) -> Vec<(ServerId, &'a ReplicaState)> {
        let placement = self.lost_holders(log).and(self.placement(log));
        let holders = (placement.map(|it| &it.holders - &self.removed))
            .filter(|left| left.iter().all(|it| replicas.contains_key(it)));
        let holders = holders.into_iter().flatten();
        let state = |id| Some((id, replicas.get(&id)?.iter().find(|it| it.log == log)?));
        Vec::from_iter(
            holders
                .filter_map(state)
                .filter(|(_, it)| it.applied.index > 0),
        )
    }

    /// Whether every survivor was away while a move settled. None of those may lead: they know only of former voters,
    /// which have since deleted their replicas and their pieces of history.
    fn has_only_replicas_from_before_a_move(&self, log: LogId, replicas: &ReplicaReports) -> bool {
        let left = self.survivors(log, replicas);
        !left.is_empty() && left.iter().all(|(_, it)| it.candidacy == Candidacy::Behind)
    }

    /// Whether it has lost three or more, and each holder that is left says that it has nothing to go on from.
    fn has_only_empty_disks(&self, log: LogId, replicas: &ReplicaReports) -> bool {
        let is_empty = |id| {
            let states = replicas.get(id);
            states.is_some_and(|all| !all.iter().any(|it| it.log == log && has_begun(it)))
        };
        let placement = self.lost_holders(log).and(self.placement(log));
        placement.is_some_and(|it| it.holders.difference(&self.removed).all(is_empty))
    }

    /// The voters that are empty, if they and the removed ones are more than `log` can spare, and the removed ones alone are not.
    /// No unsafe recovery helps such a log until they are lost too. Those in `blank` count as empty whatever they have.
    ///
    /// Amid a move, its `outgoing` voters must have a quorum too.
    pub fn empty_voters_that_stop(
        &self,
        log: LogId,
        replicas: &ReplicaReports,
        blank: &[ServerId],
        outgoing: &[ServerId],
    ) -> Option<Vec<ServerId>> {
        let holders = &self.placement(log)?.holders;
        if !self.is_lasting(log)
            || self.is_yet_to_begin_again(log)
            || self.lost_holders(log).is_some()
        {
            return None;
        }
        let state = |id: &ServerId| {
            replicas
                .get(id)?
                .iter()
                .find(|it| it.log == log && has_begun(it))
        };
        let latest = holders.iter().filter_map(state).max_by_key(|it| it.applied);
        // A holder that is about to join has nothing either, and stops nobody.
        let voters = latest.map_or(holders.clone(), |it| &it.voters & holders);
        let outgoing = holders.iter().copied().filter(|id| outgoing.contains(id));
        let is_empty =
            |id: &&ServerId| blank.contains(id) || replicas.contains_key(id) && state(id).is_none();
        [voters, outgoing.collect()].into_iter().find_map(|half| {
            let left = &half - &self.removed;
            let empty = Vec::from_iter(left.iter().filter(is_empty).copied());
            (half.len() - left.len() + empty.len() > SPARE_REPLICAS).then_some(empty)
        })
    }

    /// A survivor that cannot stand itself, and would vote for none that can, since it has committed more than they have.
    fn holder_ahead_of_the_voters(
        &self,
        log: LogId,
        replicas: &ReplicaReports,
    ) -> Option<ServerId> {
        let left = self.survivors(log, replicas);
        // Amid a move it needs a vote from each set of voters, so it cannot lead if a whole set is lost.
        let is_doomed = |it: &ReplicaState| {
            it.electorates
                .iter()
                .any(|set| set.is_subset(&self.removed))
        };
        let candidacy = |it: &ReplicaState| match it.candidacy {
            Candidacy::Stands(_) | Candidacy::Moot if is_doomed(it) => Candidacy::NotAVoter,
            other => other,
        };
        let is_outdone = |ours: &ReplicaState| {
            // A voter goes by its whole log.
            let least = match ours.candidacy {
                Candidacy::Stands(end) => end,
                _ => ours.applied,
            };
            left.iter().any(|(_, it)| match candidacy(it) {
                Candidacy::Moot => true,
                Candidacy::Stands(end) => end >= least,
                Candidacy::Behind | Candidacy::NotAVoter => false,
            })
        };
        let ahead = left
            .iter()
            .find(|(_, it)| candidacy(it) == Candidacy::NotAVoter && !is_outdone(it));
        ahead
            .map(|(id, _)| *id)
            .filter(|_| !self.is_yet_to_begin_again(log))
    }

    /// `None` if the shard has a replica to go on from, or an heir already.
    fn give_up(&self, id: ShardId, replicas: &ReplicaReports) -> Option<GivenUp> {
        let (log, shard) = (LogId::Shard(id), &self.shards[&id]);
        let (placement, before) = (&shard.placement, self.unsafe_recoveries.shards.get(&id));
        let lost = Vec::from_iter(placement.holders.intersection(&self.removed).copied());
        let has_a_replica_since = |generation, server: &ServerId| {
            let states = replicas.get(server).into_iter().flatten();
            let mut begun = states.filter(|it| it.log == log && it.applied.index > 0);
            begun.any(|it| it.applied.generation >= generation && it.candidacy != Candidacy::Behind)
        };
        // A stand-in may still have its replica of the log that was given up. Only a new heir's log can replace that.
        let begins_at = self.new_log_of(id).map_or(0, |it| it.generation);
        if lost.len() < REPLICAS
            && !self.has_only_replicas_from_before_a_move(log, replicas)
            && !self.has_only_empty_disks(log, replicas)
            || shard.phase == Phase::Pending
            || placement
                .holders
                .difference(&self.removed)
                .any(|it| has_a_replica_since(begins_at, it))
            || self.heir_of(id).is_some_and(|it| self.has_server(it))
        {
            return None;
        }
        let candidates = self.servers().filter(|(server, it)| {
            self.may_hold(placement.home, it.site) && !has_a_replica_since(0, server)
        });
        let mut candidates = Vec::from_iter(candidates);
        candidates.sort_by_key(|(server, it)| {
            let is_stand_in = placement.target.contains(server);
            let is_silent = !replicas.contains_key(server);
            (
                is_silent,
                !is_stand_in,
                self.remoteness(placement.home, it.site),
            )
        });
        // The new log must be short, so that it is cut and repaired as after any unsafe recovery.
        let living = REPLICAS.saturating_sub(lost.len()).max(1);
        let voters = candidates.get(..living).and_then(|living| {
            let voters = living.iter().map(|(id, _)| *id).chain(lost);
            Vec::from_iter(voters.take(REPLICAS)).try_into().ok()
        });
        if voters.is_none() && self.lacks_an_heir(log) {
            return None;
        }
        // The directory may have lost a split, with the control group's last entries.
        let may_be_a_child = |it: &ShardId| match self.shards.get(it) {
            Some(listed) => listed.parent == Some(id),
            None => it.prefix() == id.prefix() && *it > id,
        };
        let opened = replicas.values().flatten().filter_map(|it| match it.log {
            LogId::Shard(shard) if it.has_opened() => Some(shard),
            _ => None,
        });
        let listed = shard.children.into_iter().flatten();
        let opened = opened.chain(listed.filter(|it| self.phase(*it) >= Some(Phase::Open)));
        let generation = before.map_or(0, |it| it.generation);
        Some(GivenUp {
            voters,
            generation: (generation.max(placement.settled_at.generation))
                .saturating_add(GENERATIONS_SKIPPED),
            spared: opened
                .filter(|it| may_be_a_child(it) && !self.has_given_up(log))
                .chain(before.into_iter().flat_map(|it| it.spared.clone()))
                .collect(),
            trusts_earlier_backups: false,
        })
    }

    /// Sets [`GivenUp::trusts_earlier_backups`] for each shard that has yet to begin again.
    pub fn trust_earlier_backups(&mut self) {
        for id in Vec::from_iter(self.shard_ids().filter(|it| self.new_log_of(*it).is_some())) {
            let given_up = self.unsafe_recoveries.shards.entry(id).or_default();
            given_up.trusts_earlier_backups = true;
        }
    }

    /// Whether the shard takes no report, since it has been given up or has its sessions from one that has.
    pub fn has_given_up(&self, log: LogId) -> bool {
        let (LogId::Shard(id), all) = (log, &self.unsafe_recoveries.shards) else {
            return false;
        };
        let mut child = None;
        !all.is_empty()
            && self.ancestry(id).any(|shard| {
                let child = child.replace(shard);
                (all.get(&shard))
                    .is_some_and(|it| child.is_none_or(|child| !it.spared.contains(&child)))
            })
    }

    /// Whether it has been given up, and its new log has yet to reach five servers. No rekey or enrolment waits for that.
    pub fn is_yet_to_begin_again(&self, log: LogId) -> bool {
        matches!(log, LogId::Shard(id) if self.new_log_of(id).is_some())
    }

    /// Whether it cannot begin again until its region has a server, and the root key has named that.
    pub fn lacks_an_heir(&self, log: LogId) -> bool {
        matches!(log, LogId::Shard(id) if self.new_log_of(id).is_some_and(|it| it.voters.is_none()))
    }

    /// How the shard's log is to begin again, until it has.
    pub fn new_log_of(&self, id: ShardId) -> Option<&GivenUp> {
        let given_up = self.unsafe_recoveries.shards.get(&id)?;
        let settled_at = self.shards.get(&id)?.placement.settled_at;
        (settled_at.generation < given_up.generation).then_some(given_up)
    }

    /// Likewise, the server that is to begin it.
    pub fn heir_of(&self, id: ShardId) -> Option<ServerId> {
        Some(self.new_log_of(id)?.voters?[0])
    }

    /// Lists each new log's voters as holders, until it has moved on from them.
    pub fn list_heirs(&mut self) {
        for id in Vec::from_iter(self.unsafe_recoveries.shards.keys().copied()) {
            let voters = self.new_log_of(id).and_then(|it| it.voters);
            let voters = voters.into_iter().flatten();
            if let Some(shard) = self.shards.get_mut(&id) {
                let known = voters.filter(|it| self.members.contains_key(it));
                shard.placement.holders.extend(known);
            }
        }
    }
}

fn has_begun(replica: &ReplicaState) -> bool {
    replica.applied.index > 0
        || matches!(replica.candidacy, Candidacy::Stands(end) if end.index > 0)
}
