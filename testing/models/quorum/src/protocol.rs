//! What replicas do. Quorums and lineages are judged by the `replication` crate's own code.

use directory::ServerId;
use replication::{
    Incarnation, Roster,
    absence::AWAY,
    lineage::{Lineage, RecoveryMark},
    quorum::{self, Claim, RecoveryState},
};

use crate::{
    Flaw, Scenario, Start,
    state::{Entry, EntryId, MARKED_AWAY, Server, State, fives_at},
};

/// A bit for each place in [`State::servers`].
pub type Set = u16;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// `bootstrap` reaches this server, however late.
    Found(usize),
    /// The candidate has `applied` this much, which decides whose votes it needs.
    Elect {
        candidate: usize,
        applied: EntryId,
        voters: Set,
    },
    /// The leader appends an entry, and `followers` take its whole log. If they make a quorum, all apply it.
    Replicate {
        leader: usize,
        what: Proposal,
        followers: Set,
        /// These have full disks. They say that they know of no later term, and save no entry. Those that an older log
        /// could count as recovered also make a pledge.
        witnesses: Set,
    },
    /// A voter that has been sent no entries jumps to the leader's checkpoint.
    Install { leader: usize, voter: usize },
    /// It copies the reports that its checkpoints stand for.
    Repair(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Proposal {
    Report,
    /// For every replica that is not recovered, unless it is away.
    MarkRecovered,
    MarkAway(usize),
    MarkReturned(usize),
    /// A message from this server's former machine has arrived very late.
    LateMark(usize),
    /// Enters or leaves a joint membership.
    Reconfigure,
}

impl Scenario {
    pub fn steps(&self, state: &State, mut offer: impl FnMut(Step)) {
        for (me, server) in state.servers.iter().enumerate() {
            if server.is_named {
                offer(Step::Found(me));
            }
            self.light_steps(state, me, &mut offer);
            if state.entries.len() > self.bounds.entries {
                continue;
            }
            if state.elections < self.bounds.elections {
                for (applied, willing) in self.campaigns(state, me) {
                    // A further vote would only raise that server's term, as replicating to it does.
                    let mut smallest = Vec::<Set>::new();
                    for voters in subsets(willing, me) {
                        let is_new = smallest.iter().all(|smaller| smaller & !voters != 0);
                        if is_new && self.is_quorum(state, me, applied, voters) {
                            smallest.push(voters);
                            offer(Step::Elect {
                                candidate: me,
                                applied,
                                voters,
                            });
                        }
                    }
                }
            }
            for what in self.proposals(state, me) {
                let reachable = set_of(state, |it| it.disk.term <= server.disk.term);
                let applied = server.leads.unwrap_or(0);
                subsets(reachable, me).for_each(|followers| {
                    let step = |witnesses| Step::Replicate {
                        leader: me,
                        what,
                        followers,
                        witnesses,
                    };
                    offer(step(0));
                    let rest = reachable & !followers;
                    let commits =
                        |witnesses| self.is_quorum_with(state, me, applied, followers, witnesses);
                    if followers.count_ones() >= 3 && commits(rest) && !commits(0) {
                        let needs_all = |of: Set| members(of).all(|it| !commits(of & !(1 << it)));
                        (1..=rest)
                            .filter(|&it| it & !rest == 0 && commits(it) && needs_all(it))
                            .for_each(|it| offer(step(it)));
                    }
                });
            }
        }
    }

    /// Whether a server that lacks a committed entry could win an election now, or have a read confirmed.
    pub fn could_follow_a_stale_log(&self, state: &State) -> bool {
        members(set_of(state, |it| {
            !state.holds(it.disk.last, state.committed)
        }))
        .any(|stale| {
            let Server { leads, disk, .. } = state.servers[stale];
            let loyal = set_of(state, |it| it.disk.term <= disk.term);
            leads.is_some_and(|applied| self.is_quorum(state, stale, applied, loyal))
                || self.campaigns(state, stale).next().is_some()
        })
    }

    /// Whether a server that has only one disk, and has joined on it, could be blank to a candidate that it would vote for.
    pub fn could_blank_a_sound_disk(&self, state: &State) -> bool {
        let mut sound = state
            .servers
            .iter()
            .filter(|it| it.disk.joined && it.frozen.is_none());
        self.has_joins()
            && sound.any(|server| {
                state.servers.iter().any(|judge| {
                    state.recency(judge) >= state.recency(server)
                        && self.weight_in(state, judge, server) == RecoveryState::Blank
                })
            })
    }

    pub fn take(&self, state: &mut State, step: Step) {
        match step {
            Step::Install { leader, voter } => self.install(state, leader, voter),
            Step::Repair(me) => self.repair(state, me),
            Step::Found(me) => {
                let server = &mut state.servers[me];
                (server.is_named, server.is_recovered, server.disk.joined) = (false, true, true);
            }
            Step::Elect {
                candidate,
                applied,
                voters,
            } => {
                let term = 1 + members(voters)
                    .map(|it| state.servers[it].disk.term)
                    .max()
                    .unwrap_or(0);
                members(voters).for_each(|it| {
                    (state.servers[it].disk.term, state.servers[it].leads) = (term, None)
                });
                state.servers[candidate].leads = Some(applied);
                state.has_forked |= term <= state.term;
                (state.term, state.elections) = (term, state.elections + 1);
            }
            Step::Replicate {
                leader,
                what,
                followers,
                witnesses,
            } => {
                let applied = state.servers[leader]
                    .leads
                    .expect("only a leader was offered this");
                let judge = &state.servers[leader];
                let pledgers = witnesses
                    & !set_of(state, |it| self.needs_no_pledge(state, judge, applied, it));
                let last = self.append(state, leader, applied, what);
                for witness in members(witnesses & !pledgers) {
                    state.servers[witness].marks[usize::from(last)] = None;
                    state.servers[witness].joins &= !(1 << last);
                }
                let Entry { term, stage, .. } = state.entry(last);
                self.send_reports(state, leader, followers, last);
                for server in members(followers) {
                    let server = &mut state.servers[server];
                    (server.disk.term, server.disk.last, server.leads) = (term, last, None);
                    server.pledge = 0;
                }
                for server in members(pledgers) {
                    let server = &mut state.servers[server];
                    (server.disk.term, server.pledge, server.leads) = (term, last, None);
                }
                state.servers[leader].leads = Some(applied);
                if self.is_quorum_with(state, leader, applied, followers, witnesses) {
                    state.has_forked |= !state.holds(last, state.committed);
                    state.is_short_of_copies |= self.has_light_voters && !state.is_saved(last);
                    state.committed = last;
                    members(followers).for_each(|server| self.apply_marks(state, server));
                    state.servers[leader].leads =
                        state.servers[leader].votes_at(stage).then_some(last);
                } else {
                    state.failed_rounds += 1;
                }
            }
        }
    }

    /// Each way in which `candidate` could win: what it has applied, and who would vote for it. It may know
    /// all that is committed in its log or, after a restart, only what was saved with its last entry.
    fn campaigns(&self, state: &State, candidate: usize) -> impl Iterator<Item = (EntryId, Set)> {
        let server = &state.servers[candidate];
        let least = state.entry(server.disk.last).commit;
        let more = state
            .log(server.disk.last)
            .filter(move |&id| id > least && state.holds(state.committed, id))
            .take(if self.marks_away { usize::MAX } else { 1 })
            .filter(move |&id| {
                self.marks_away || state.entry(id).stage != state.entry(least).stage
            });
        [least].into_iter().chain(more).filter_map(move |applied| {
            let stage = state.entry(applied).stage;
            let willing = set_of(state, |it| {
                it.votes_at(stage) && state.satisfies(server, it)
            });
            (willing >> candidate & 1 == 1 && self.is_quorum(state, candidate, applied, willing))
                .then_some((applied, willing))
        })
    }

    fn proposals(&self, state: &State, me: usize) -> Vec<Proposal> {
        let leader = &state.servers[me];
        let Some(applied) = leader.leads else {
            return Vec::new();
        };
        let (stage, mut proposals) = (
            state.entry(leader.disk.last).stage,
            vec![Proposal::MarkRecovered],
        );
        proposals.extend(self.marks_of_absence(state, me, applied));
        let applied = state.entry(applied);
        let is_ready =
            |it: &Server| it.votes_at(stage) || !it.votes_at(stage + 1) || it.is_recovered;
        if usize::from(stage) < 2 * (self.fives.len() - 1)
            && (applied.term, applied.stage) == (leader.disk.term, stage)
            && state.servers.iter().all(is_ready)
        {
            proposals.push(Proposal::Reconfigure);
        }
        if self.start == Start::RunningWithProofs {
            proposals.push(Proposal::Report);
            proposals.extend(
                members(set_of(state, |it| it.former_machine.is_some())).map(Proposal::LateMark),
            );
        }
        proposals
    }

    fn append(&self, state: &mut State, leader: usize, commit: EntryId, what: Proposal) -> EntryId {
        let (disk, id) = (state.servers[leader].disk, state.entries.len());
        let stage = state.entry(disk.last).stage + u8::from(what == Proposal::Reconfigure);
        let replaced = set_of(state, |it| is_replaced(state, it, disk.last));
        let on_new_disks = set_of(state, |it| {
            let last = state.joins(it, disk.last).next();
            last.is_none_or(|last| last.incarnation.0 != u64::from(it.incarnation))
                && (!it.disk.joined
                    || is_on_a_former_disk(state, it, disk.last)
                    || self.flaw == Some(Flaw::EveryMarkIsForANewDisk))
        });
        let away = set_of(state, |it| {
            let last = state.all_marks(it, disk.last).next();
            last.is_some_and(|mark| mark.incarnation == AWAY)
        });
        state.entries.push(Entry {
            parent: disk.last,
            term: disk.term,
            stage,
            commit,
        });
        for (other, server) in state.servers.iter_mut().enumerate() {
            server.marks[id] = match what {
                Proposal::MarkAway(it) if it == other => Some(MARKED_AWAY),
                Proposal::MarkReturned(it) if it == other => Some(server.incarnation),
                _ if !self.has_proofs() => None,
                Proposal::MarkRecovered if away >> other & 1 == 1 => None,
                Proposal::MarkRecovered
                    if !server.is_recovered
                        || server.lineage.is_none()
                        || replaced >> other & 1 == 1 =>
                {
                    Some(server.incarnation)
                }
                Proposal::LateMark(late) if late == other => {
                    server.former_machine.map(|it| it.incarnation)
                }
                _ => None,
            };
            if self.has_joins() && server.marks[id].is_some() {
                server.joins |= (on_new_disks >> other & 1) << id;
            }
        }
        id as EntryId
    }

    /// Without proofs it does not matter which entry marks whom, so each does for all who apply it.
    fn apply_marks(&self, state: &mut State, me: usize) {
        let mut server = state.servers[me];
        let ours = Incarnation(server.incarnation.into());
        let mark = state
            .marks(&server, server.disk.last)
            .find(|mark| mark.incarnation == ours);
        let join = state.joins(&server, server.disk.last).next();
        if let Some(join) = join.filter(|it| it.incarnation == ours) {
            server.disk.joined_at = join.index as EntryId;
        }
        if mark.is_some() || !self.has_proofs() {
            (server.is_recovered, server.is_named, server.disk.joined) = (true, false, true);
            server.lineage = mark.map(Lineage::of);
            // A disk stays lost until its history is back too.
            if state.has_every_report(&server) {
                server.loss = None;
            }
        }
        state.servers[me] = server;
    }

    pub fn is_quorum(&self, state: &State, judge: usize, applied: EntryId, servers: Set) -> bool {
        self.is_quorum_with(state, judge, applied, servers, 0)
    }

    /// Word of removals spreads by gossip, so `judge` may count with it or without.
    fn is_quorum_with(
        &self,
        state: &State,
        judge: usize,
        applied: EntryId,
        servers: Set,
        witnesses: Set,
    ) -> bool {
        let judge = &state.servers[judge];
        let excused = self.excused(state, judge.disk.last, applied);
        let weight = |server| match self.weight_in(state, judge, server) {
            _ if witnesses != 0 && self.is_barred(state, server, judge.disk.last, applied) => {
                RecoveryState::Blank
            }
            RecoveryState::Recovered if self.is_barred(state, server, judge.disk.last, applied) => {
                RecoveryState::Recovering
            }
            weight => weight,
        };
        let counts_without = |removed: Set| {
            let removed = members(removed).map(|id| ServerId(id as u16)).collect();
            let halves =
                fives_at(state.entry(applied).stage).map(|five| &self.fives[usize::from(five)]);
            let claim = |ServerId(id)| Claim {
                reached: u64::from((servers | witnesses) >> id & 1),
                recovery: match witnesses >> id & 1 {
                    0 => weight(&state.servers[usize::from(id)]),
                    _ => RecoveryState::Blank,
                },
            };
            quorum::reached(
                halves,
                &Roster {
                    removed,
                    ..Roster::default()
                },
                excused,
                claim,
            ) > 0
        };
        let removed = set_of(state, |it| it.is_removed);
        counts_without(0) || removed != 0 && counts_without(removed)
    }

    fn needs_no_pledge(
        &self,
        state: &State,
        leader: &Server,
        applied: EntryId,
        server: &Server,
    ) -> bool {
        let (last, ours) = (leader.disk.last, Incarnation(server.incarnation.into()));
        self.flaw == Some(Flaw::AnyVoterMayWitness)
            || self.weight_in(state, leader, server) == RecoveryState::Recovering
                && (server.lineage.is_none() || self.flaw == Some(Flaw::AWitnessMayHaveAProof))
                && state.marks(server, last).all(|it| it.incarnation != ours)
                && !self.is_barred(state, server, last, applied)
    }

    fn weight_in(&self, state: &State, judge: &Server, server: &Server) -> RecoveryState {
        let marks = || state.marks(server, judge.disk.last);
        let is_unbroken = |lineage: Lineage| match self.flaw {
            Some(Flaw::ProofsAreBelieved) => true,
            Some(Flaw::AnyMarkConfirmsAProof)
                if marks().any(|it| it.incarnation.0 == u64::from(server.incarnation)) =>
            {
                true
            }
            _ => lineage.is_unbroken(marks()),
        };
        let is_believed = match self.flaw {
            Some(Flaw::ReplacedProcessesCount) => true,
            Some(Flaw::AnyMarkBringsAProcessBack) => marks()
                .next()
                .is_some_and(|it| it.incarnation.0 == u64::from(server.incarnation)),
            _ => false,
        };
        let is_on_a_former_disk = match self.flaw {
            Some(Flaw::FormerDisksCount) => false,
            Some(Flaw::OnlyCommittedJoinsCount) => {
                is_on_a_former_disk(state, server, state.entry(judge.disk.last).commit)
            }
            _ => is_on_a_former_disk(state, server, judge.disk.last),
        };
        if is_on_a_former_disk || is_replaced(state, server, judge.disk.last) && !is_believed {
            RecoveryState::Blank
        } else if server.is_recovered || server.lineage.is_some_and(is_unbroken) {
            RecoveryState::Recovered
        } else if server.disk.joined || self.flaw == Some(Flaw::BlankDisksCount) {
            RecoveryState::Recovering
        } else {
            RecoveryState::Blank
        }
    }
}

/// Whether the log that ends at `last` shows that a recovered process is no longer its server's latest.
fn is_replaced(state: &State, server: &Server, last: EntryId) -> bool {
    let lineage = server.lineage.filter(|_| server.is_recovered);
    lineage.is_some_and(|it| it.root().is_replaced(state.marks(server, last)))
}

/// Whether that log shows that the server has joined on another disk since it joined on this one.
fn is_on_a_former_disk(state: &State, server: &Server, last: EntryId) -> bool {
    let joined = RecoveryMark {
        index: server.disk.joined_at.into(),
        incarnation: Incarnation(server.incarnation.into()),
    };
    joined.is_replaced(state.joins(server, last))
}

fn set_of(state: &State, is_in: impl Fn(&Server) -> bool) -> Set {
    (0..)
        .zip(&state.servers)
        .fold(0, |set, (id, server)| set | Set::from(is_in(server)) << id)
}

pub fn members(set: Set) -> impl Iterator<Item = usize> {
    (0..Set::BITS as usize).filter(move |id| set >> id & 1 == 1)
}

/// Those that include `me`, each before its supersets.
fn subsets(of: Set, me: usize) -> impl Iterator<Item = Set> {
    (0..=of).filter(move |subset| subset & !of == 0 && subset >> me & 1 == 1)
}
