//! What can happen to a server, and the limit within which nothing may be lost.

use replication::Incarnation;

use crate::{
    Flaw, Scenario, Start,
    state::{Disk, EntryId, FormerMachine, Loss, Process, Server, State},
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// On its own disk, with no proof.
    Reboot(usize),
    Wipe(usize),
    /// From a copy whose log ends at this entry.
    Restore(usize, EntryId),
    /// Its log is cut back to this entry. Storage is sure to notice only if a change of voters is lost.
    Damage {
        id: usize,
        last: EntryId,
        is_noticed: bool,
    },
    /// It may go on running.
    Remove(usize),
    /// The process restarts, with its proof.
    Crash(usize),
    /// It does so twice, which pushes the earlier run out of the proof.
    CrashTwice(usize),
    /// It starts on another machine, from a copy of its disk.
    Migrate(usize),
    /// It starts on the machine that it left, where the disk still matches the proof.
    GoBack(usize),
    /// Its machine freezes, and it is started on another with an empty disk.
    Replace(usize),
    /// Its other process is the one that is heard from now on. Both go on, so this may happen any number of times.
    Wake(usize),
    /// As `Restore`, but the server knows that it is on a copy.
    RestoreKnownCopy(usize, EntryId),
}

impl Scenario {
    pub fn faults(&self, state: &State, mut offer: impl FnMut(Fault)) {
        for (id, server) in state.servers.iter().enumerate() {
            if server.frozen.is_some() {
                offer(Fault::Wake(id));
            }
            if Some(state.faults) == self.bounds.faults {
                continue;
            }
            if self.start == Start::RunningOnMachinesThatFreeze {
                if server.frozen.is_none() {
                    [Fault::Replace(id), Fault::Wipe(id)]
                        .into_iter()
                        .for_each(&mut offer);
                }
                continue;
            }
            if self.start == Start::RunningOnMachinesThatReturn {
                [Fault::Reboot(id), Fault::Wipe(id)]
                    .into_iter()
                    .chain(server.frozen.is_none().then_some(Fault::Replace(id)))
                    .for_each(&mut offer);
                continue;
            }
            if server.lineage.is_some() && self.has_proofs() {
                [Fault::Crash(id), Fault::Migrate(id)]
                    .into_iter()
                    .for_each(&mut offer);
            }
            if server.former_machine.is_some() {
                offer(Fault::GoBack(id));
            }
            if self.start == Start::RunningWithRestarts {
                offer(Fault::CrashTwice(id));
                continue;
            }
            // A reboot only lowers a server's weight, so the larger scenarios lose nothing by leaving it out.
            if self.fives.len() == 1 {
                offer(Fault::Reboot(id));
            }
            [Fault::Wipe(id), Fault::Remove(id)]
                .into_iter()
                .for_each(&mut offer);
            for last in state.log(server.disk.last).filter(|_| server.disk.joined) {
                if self.start == Start::RunningWithKnownCopies {
                    offer(Fault::RestoreKnownCopy(id, last));
                    continue;
                }
                if self.start != Start::RunningOnBadDisks {
                    offer(Fault::Restore(id, last));
                    continue;
                }
                let loses_a_move = state.entry(last).stage < state.entry(server.disk.last).stage;
                offer(Fault::Damage {
                    id,
                    last,
                    is_noticed: true,
                });
                if !loses_a_move || self.flaw == Some(Flaw::DamageGoesUnnoticed) {
                    offer(Fault::Damage {
                        id,
                        last,
                        is_noticed: false,
                    });
                }
            }
        }
    }

    pub fn inflict(&self, state: &mut State, fault: Fault) {
        state.faults += u8::from(self.bounds.faults.is_some() && !matches!(fault, Fault::Wake(_)));
        self.befall(state, fault);
    }

    fn befall(&self, state: &mut State, fault: Fault) {
        match fault {
            Fault::Replace(id) => {
                let server = &mut state.servers[id];
                server.switch_to(Process {
                    incarnation: server.incarnation + 1,
                    loss: Some(Loss::Destroyed),
                    ..Process::default()
                });
            }
            Fault::Wake(id) => {
                let server = &mut state.servers[id];
                server.switch_to(server.frozen.expect("it was offered"));
            }
            Fault::RestoreKnownCopy(id, last) => {
                let disk = Disk {
                    term: state.entry(last).term,
                    last,
                    joined: self.flaw == Some(Flaw::KnownCopiesCount),
                    ..Disk::default()
                };
                self.restore(state, id, disk);
            }
            Fault::Reboot(id) => self.restart(state, id),
            Fault::Wipe(id) => {
                (state.servers[id].disk, state.servers[id].loss) =
                    (Disk::default(), Some(Loss::Destroyed));
                self.restart(state, id);
            }
            Fault::Restore(id, last) => self.restore(
                state,
                id,
                Disk {
                    term: state.entry(last).term,
                    last,
                    joined: true,
                    ..Disk::default()
                },
            ),
            Fault::Damage {
                id,
                last,
                is_noticed,
            } => {
                let server = &mut state.servers[id];
                server.disk = Disk {
                    term: state.entries[usize::from(last)].term,
                    last,
                    joined: !is_noticed,
                    ..Disk::default()
                };
                server.loss = Some(Loss::Destroyed);
                self.restart(state, id);
            }
            Fault::Remove(id) => state.servers[id].is_removed = true,
            Fault::Crash(id) => {
                let lineage = match self.flaw {
                    Some(Flaw::AProofOutlivesAPledge) => state.servers[id].lineage,
                    _ => state.servers[id].proof(),
                };
                self.restart(state, id);
                let server = &mut state.servers[id];
                server.lineage =
                    lineage.map(|it| it.continued_by(Incarnation(server.incarnation.into())));
            }
            Fault::CrashTwice(id) => (0..2).for_each(|_| self.befall(state, Fault::Crash(id))),
            Fault::Migrate(id) => {
                let Server {
                    disk, incarnation, ..
                } = state.servers[id];
                let lineage = state.servers[id].proof();
                state.servers[id].former_machine = lineage.map(|lineage| FormerMachine {
                    disk,
                    incarnation,
                    lineage,
                });
                self.restart(state, id);
            }
            Fault::GoBack(id) => {
                let FormerMachine { disk, lineage, .. } = state.servers[id]
                    .former_machine
                    .take()
                    .expect("it was offered");
                self.restore(state, id, disk);
                let server = &mut state.servers[id];
                server.lineage = Some(lineage.continued_by(Incarnation(server.incarnation.into())));
            }
        }
    }

    fn restore(&self, state: &mut State, id: usize, disk: Disk) {
        state.servers[id].loss = Some(Loss::Restored(state.entry(disk.last).stage));
        let bare = state.servers[id].disk.bare | disk.bare;
        state.servers[id].disk = Disk { bare, ..disk };
        self.restart(state, id);
    }

    fn restart(&self, state: &mut State, id: usize) {
        let server = &mut state.servers[id];
        (
            server.leads,
            server.lineage,
            server.is_recovered,
            server.is_named,
        ) = (None, None, false, false);
        server.pledge = 0;
        let other = server.frozen.map_or(0, |it| it.incarnation);
        server.incarnation = server.incarnation.max(other) + u8::from(self.has_proofs());
    }

    /// The limit, as `docs/limits.md` states it. At most two of the log's voters are lost or removed.
    /// A five that the log has left does not count, unless one of them runs on a copy from before it left.
    ///
    /// A process that has been replaced is not a loss. If every loss is known, any number may stop the log, but must
    /// not let it go on short.
    pub fn is_within_the_limit(&self, state: &State) -> bool {
        if let Start::RunningWithKnownCopies | Start::RunningOnMachinesThatReturn = self.start {
            return true;
        }
        let newest = state
            .entries
            .iter()
            .map(|entry| entry.stage)
            .max()
            .unwrap_or(0);
        (0..=newest.div_ceil(2)).all(|five| {
            let (voters, left_at) = (
                state.servers.iter().filter(|it| it.is_among(five)),
                2 * five + 2,
            );
            let is_from_before =
                |it: &Server| matches!(it.loss, Some(Loss::Restored(stage)) if stage < left_at);
            let is_revived =
                voters.clone().any(is_from_before) && self.flaw != Some(Flaw::AnyCopyMayBeRestored);
            let counts = state.entry(state.committed).stage < left_at || is_revived;
            let most = if self.flaw == Some(Flaw::ThreeMayBeLost) {
                3
            } else {
                2
            };
            !counts
                || voters
                    .filter(|it| it.is_removed || it.loss.is_some())
                    .count()
                    <= most
        })
    }
}
