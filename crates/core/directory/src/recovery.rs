//! Rebuilding a layout that a stolen server has written to, from what it could not write: the authority's
//! list of servers, and the membership that each log has itself committed.

use std::{
    cmp::max_by_key,
    collections::{BTreeMap, BTreeSet},
};

use serde::{Deserialize, Serialize};
use wire::ShardId;

use crate::{
    Child, Directory, Layout, LogId, LogPosition, Phase, Placement, REPLICAS, Recovery,
    SPARE_REPLICAS, ServerId, Statements,
};

/// What each server said of its replicas, when all were asked. They answer at different moments.
pub type ReplicaReports = BTreeMap<ServerId, Vec<ReplicaState>>;

/// What one replica has applied of its log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaState {
    pub log: LogId,
    pub applied: LogPosition,
    pub voters: BTreeSet<ServerId>,
    /// Learners, and voters that are on their way out.
    pub others: BTreeSet<ServerId>,
    /// Each set of voters from which it needs a quorum, now or by the end of its log. Earlier releases do not say.
    #[serde(default)]
    pub electorates: BTreeSet<BTreeSet<ServerId>>,
    pub stage: ReplicaStage,
    pub candidacy: Candidacy,
}

/// Whether a replica could be its log's next leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Candidacy {
    /// It leads already, or is not running.
    Moot,
    /// Its log ends before the point at which the last move settled, or is only what a restore gives an empty disk.
    Behind,
    NotAVoter,
    /// It stands with a log that ends here.
    Stands(LogPosition),
}

/// How far a replica shows its shard to have got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaStage {
    /// It holds no `Open`, committed or not, and no history.
    Unopened {
        log_number: Option<u64>,
    },
    Open,
    Closed([Child; 2]),
}

impl ReplicaState {
    pub fn has_opened(&self) -> bool {
        !matches!(self.stage, ReplicaStage::Unopened { .. })
    }
}

/// Hides what is left of a child's log, so that a recovery replaces it. Returns false, and changes nothing, if the
/// child has opened, or could do so before the recovery arrives.
#[must_use]
pub fn abandon(child: ShardId, replicas: &mut ReplicaReports) -> bool {
    let log = LogId::Shard(child);
    let states = || replicas.values().flatten().filter(|it| it.log == log);
    // A thief may have begun a second log under its id. Only one that its parent has closed to can open.
    let closed = replicas.values().flatten().filter_map(|it| match it.stage {
        ReplicaStage::Closed(both) => both.into_iter().find(|it| it.id == child),
        _ => None,
    });
    let numbers = BTreeSet::from_iter(closed.map(|it| it.log_number));
    let begun = states().filter(|it| match it.stage {
        ReplicaStage::Unopened { log_number } => {
            log_number.is_some_and(|it| numbers.is_empty() || numbers.contains(&it))
        }
        _ => true,
    });
    let is_stuck = begun.count() <= SPARE_REPLICAS && !states().any(ReplicaState::has_opened);
    if is_stuck {
        replicas
            .values_mut()
            .for_each(|states| states.retain(|it| it.log != log));
    }
    is_stuck
}

impl Layout {
    /// What the replicas of each shard that has been given up would say, had any been left. Its heir may have yet
    /// to begin it again, or to learn that it had closed. Without this, a recovery
    /// would take such a child for a thief's, and would forget the children of such a parent.
    ///
    /// Only the layouts that have been `seen` know of those children, so they count only if `replicas` bear them out.
    pub fn states_of_the_given_up(
        &self,
        seen: &[&Layout],
        replicas: &ReplicaReports,
    ) -> Vec<ReplicaState> {
        let is_real = |child: &Child| {
            let (log, mut states) = (LogId::Shard(child.id), replicas.values().flatten());
            self.unsafe_recoveries.shards.contains_key(&child.id)
                || states.any(|it| it.log == log && it.has_opened())
        };
        let state = |&shard: &ShardId| {
            let closed = seen
                .iter()
                .filter(|it| it.phase(shard) == Some(Phase::Closed));
            let children = closed.filter_map(|it| it.ready_children(shard));
            let borne_out = |both: &[Child; 2]| both.iter().filter(|it| is_real(it)).count();
            let children = children
                .filter(|it| borne_out(it) > 0)
                .max_by_key(borne_out);
            ReplicaState {
                log: LogId::Shard(shard),
                applied: LogPosition::default(),
                voters: BTreeSet::new(),
                others: BTreeSet::new(),
                electorates: BTreeSet::new(),
                stage: children.map_or(ReplicaStage::Open, ReplicaStage::Closed),
                candidacy: Candidacy::Moot,
            }
        };
        self.unsafe_recoveries.shards.keys().map(state).collect()
    }

    /// Takes a layout whose servers are right and whose placements are the founding ones or the claimed ones, and puts each log
    /// where its replicas say that it is. `series` is the one that the recovery begins. Returns what the root must sign.
    ///
    /// Every answer in `earlier` must have come before any server was asked for `replicas`.
    pub fn place_as_found(
        &mut self,
        [earlier, replicas]: [&ReplicaReports; 2],
        signed: &Statements,
        series: u16,
    ) -> Recovery {
        // A root that was still being added is forgotten, but its replicas must not meet another of its name.
        for state in replicas.values().flatten() {
            if let LogId::Shard(root) = state.log
                && self.is_added_root(root)
            {
                self.last_serials.entry(root.prefix()).or_default();
            }
        }
        self.split_as_found(replicas, series);
        let logs: Vec<_> = self.placements().map(|(log, _)| log).collect();
        for log in logs {
            let held = || {
                let honest = replicas.iter().filter(|(id, _)| !self.removed.contains(id));
                honest
                    .flat_map(|(&id, states)| states.iter().map(move |state| (id, state)))
                    .filter(|(_, state)| state.log == log && state.applied.index > 0)
            };
            let mut placement = self.placement(log).expect("it was listed above").clone();
            // The furthest, and not the most common: former voters remember older memberships. A thief may have begun a
            // second log under a child's id, but that one cannot have opened.
            if let Some((_, furthest)) =
                held().max_by_key(|(_, state)| (state.has_opened(), state.applied))
            {
                self.follow(&mut placement, furthest);
            }
            // The log may move while this is on its way. Whoever is not needed is let go once it has settled.
            placement.holders.extend(held().map(|(id, _)| id));
            placement.holders.retain(|id| self.members.contains_key(id));
            placement.revision = Directory::first_revision_of(series);
            *self.placement_mut(log).expect("it was listed above") = placement;
        }
        let mut abandoned = self.false_children([earlier, replicas], signed);
        self.replace_children(&abandoned, series);
        // A parent that has replaced one may yet lose that entry, and must then be able to replace it again.
        let before = signed.recovery.iter().flat_map(|it| &it.value.abandoned);
        abandoned.extend(before.filter(|id| !self.shards.contains_key(id)));
        Recovery { series, abandoned }
    }

    /// A thief can have a shard close to a child that does not exist, whose sessions then have no shard at all.
    /// These are the children that have not opened, and of whose log no server has any trace.
    ///
    /// One round of answers cannot show that: a whole split may pass between its first answer and its last. But a real
    /// child's log is on five servers before its parent closes, so a round that begins after the `Close` finds it.
    fn false_children(
        &self,
        rounds: [&ReplicaReports; 2],
        signed: &Statements,
    ) -> BTreeSet<ShardId> {
        let (mut stages, mut named) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for (round, reports) in rounds.into_iter().enumerate() {
            for (server, states) in reports.iter().filter(|(id, _)| !self.removed.contains(id)) {
                for state in states {
                    stages.entry(state.log).or_default().push((server, state));
                    if let (0, ReplicaStage::Closed(children)) = (round, state.stage) {
                        named.extend(children.map(|child| child.id));
                    }
                }
            }
        }
        let children = self.shards.iter().filter(|(id, _)| !id.is_root());
        let are_false = children.filter(|&(&id, child)| {
            let replicas = || stages.get(&LogId::Shard(id)).into_iter().flatten();
            let log_number = Some(child.log_number);
            // The rest of its servers may have opened it and acknowledged reports, and then lost their disks.
            let may_open =
                replicas().any(|(_, it)| it.stage == ReplicaStage::Unopened { log_number });
            !replicas().any(|(_, it)| it.has_opened())
                && (signed.has_abandoned(id) || named.contains(&id) && !may_open)
        });
        are_false.map(|(&id, _)| id).collect()
    }

    /// Gives the place of each to a new, pending child.
    fn replace_children(&mut self, abandoned: &BTreeSet<ShardId>, series: u16) {
        for &old in abandoned {
            let (Some(id), Some(mut child)) =
                (self.unused_id(old, 1, series), self.shards.remove(&old))
            else {
                unreachable!("the series is new, and the child was listed");
            };
            let parent = child
                .parent
                .and_then(|it| self.shards.get(&it))
                .expect("it has closed");
            // A log begins only on five servers that are all there.
            let voters = self.without_the_removed(parent.placement.target);
            (child.phase, child.placement) = (
                Phase::Pending,
                Placement::found(parent.placement.home, voters),
            );
            let parent = child
                .parent
                .and_then(|it| self.shards.get_mut(&it))
                .expect("it has closed");
            parent.children = parent
                .children
                .map(|both| both.map(|it| if it == old { id } else { it }));
            self.last_serials.insert(id.prefix(), id.serial());
            self.shards.insert(id, child);
        }
    }

    /// Replaces each of `voters` that has been removed, if any other server keeps them spread over sites.
    fn without_the_removed(&self, mut voters: [ServerId; REPLICAS]) -> [ServerId; REPLICAS] {
        for slot in 0..REPLICAS {
            let with =
                |(id, _)| std::array::from_fn(|nth| if nth == slot { id } else { voters[nth] });
            let mut others = self
                .servers()
                .filter(|(id, _)| !voters.contains(id))
                .filter(|(id, _)| self.region_of_server(*id) == self.region_of_server(voters[slot]))
                .map(with);
            if self.removed.contains(&voters[slot])
                && let Some(better) = others.find(|it| self.is_spread(it))
            {
                drop(others);
                voters = better;
            }
        }
        voters
    }

    /// Grows each root's tree by the `Close` entries that have committed. A split that had not got so far is forgotten.
    fn split_as_found(&mut self, replicas: &ReplicaReports, series: u16) {
        let honest = replicas.iter().filter(|(id, _)| !self.removed.contains(id));
        let mut closed = BTreeMap::<_, [Child; 2]>::new();
        for state in honest.flat_map(|(_, states)| states) {
            if let (LogId::Shard(shard), ReplicaStage::Closed(children)) = (state.log, state.stage)
            {
                // An earlier recovery may have replaced one, with a later id.
                let known = closed.entry(shard).or_insert(children);
                *known = [0, 1].map(|half| max_by_key(known[half], children[half], |it| it.id));
            }
        }
        // A child's id is greater than its parent's, so it is listed by the time that its turn comes.
        for (shard, children) in closed {
            self.note_closed(shard, children, series);
        }
    }

    fn follow(&self, placement: &mut Placement, state: &ReplicaState) {
        // A thief can move a log by lying about sites. The initial voters are always a safe place to go back to.
        let voters = Vec::from_iter(state.voters.iter().copied()).try_into().ok();
        if let Some(mut target) = voters.filter(|voters| self.is_spread(voters)) {
            let rank = |id: &ServerId| {
                placement
                    .initial_voters
                    .iter()
                    .position(|initial_voter| initial_voter == id)
            };
            target.sort_by_key(|id| {
                (
                    self.remoteness(placement.home, self.members[id].site),
                    rank(id).unwrap_or(usize::MAX),
                )
            });
            placement.target = target;
        }
        placement.holders = state
            .voters
            .iter()
            .chain(&state.others)
            .chain(&placement.target)
            .copied()
            .collect();
        placement.settled_at = state.applied;
    }
}
