//! Two ways to do without an absent voter: move its votes, or mark it away. The search shows that both are safe.
//! This says how the model judges a mark, and shows what each way lets a log live through.

use directory::ServerId;
use replication::absence::{self, AWAY};

use crate::{
    Flaw, Scenario,
    faults::Fault,
    protocol::{Proposal, Set, Step, members},
    state::{EntryId, Server, State},
};

/// The voter that the second five leaves out.
pub const ABSENT: usize = 4;
/// Two voters that fail together. The first leads.
const SITE: Set = 0b11;

impl Scenario {
    /// As judged by the log that ends at `last`. The server's own mark is committed, or it would not have applied it.
    pub fn is_barred(
        &self,
        state: &State,
        server: &Server,
        last: EntryId,
        applied: EntryId,
    ) -> bool {
        let own = server.lineage.map_or(0, |it| it.root().index);
        let committed = match self.flaw {
            Some(Flaw::AwayIsNotBarred) => return false,
            Some(Flaw::OnlyARestartedVoterIsBarred) if server.incarnation == 0 => return false,
            Some(Flaw::AnyReturnLiftsTheBar) => last.into(),
            _ => own.max(applied.into()),
        };
        let last = match self.flaw {
            Some(Flaw::OnlyACommittedMarkBars) => applied,
            _ => last,
        };
        self.marks_away && absence::is_barred(state.all_marks(server, last), committed)
    }

    pub fn excused(&self, state: &State, last: EntryId, applied: EntryId) -> Option<ServerId> {
        let (last, applied) = match self.flaw {
            _ if !self.marks_away => return None,
            Some(Flaw::AnyMarkExcuses) => (last, last),
            Some(Flaw::OnlyACommittedReturnIsAwaited) => (applied, applied),
            _ => (last, applied),
        };
        let is_excused = |it| absence::is_excused(state.all_marks(it, last), applied.into());
        let excused = state.servers.iter().position(is_excused)?;
        Some(ServerId(excused as u16))
    }

    /// A leader may take any voter to be away or back at any time, so nothing rests on its timeout.
    pub fn marks_of_absence(
        &self,
        state: &State,
        leader: usize,
        applied: EntryId,
    ) -> Vec<Proposal> {
        let last = state.servers[leader].disk.last;
        let marks = |id: usize| state.all_marks(&state.servers[id], last);
        let servers = (0..state.servers.len()).filter(|_| self.marks_away);
        let barred = (servers.clone()).find(|&id| absence::is_barred(marks(id), applied.into()));
        let proposal = |id| {
            if marks(id).next().is_some_and(|it| it.incarnation == AWAY) {
                return Some(Proposal::MarkReturned(id));
            }
            let votes = state.servers[id].votes_at(state.entry(applied).stage);
            (votes && id != leader && barred.is_none_or(|it| it == id))
                .then_some(Proposal::MarkAway(id))
        };
        servers.filter_map(proposal).collect()
    }

    /// Whether the log goes on after a power cut amid the absence, and whether it does if the absent voter returns
    /// after two others have died. Server 0 must lead in `state`.
    pub fn lives_through(&self, mut state: State, way: &[Proposal]) -> (bool, bool) {
        let everyone: Set = (1 << state.servers.len()) - 1;
        let present = everyone & !(1 << ABSENT);
        for &what in way.iter().chain(&[Proposal::Report]) {
            let step = Step::Replicate {
                leader: 0,
                what,
                followers: present,
                witnesses: 0,
            };
            self.take(&mut state, step);
        }
        members(SITE).for_each(|id| self.inflict(&mut state, Fault::Reboot(id)));
        let can_elect = |up| {
            members(up).any(|it| {
                self.is_quorum(&state, it, state.committed, up)
                    && state.servers[it].disk.last == state.committed
            })
        };
        (can_elect(present), can_elect(everyone & !SITE))
    }

    /// Whether two histories leave every server but the absent one in the same state, though only one of them has
    /// committed an entry that they all lack. Then no rule can go on in the first and wait in the second.
    ///
    /// In the first, two voters reboot. In the second they commit with the absent voter, as it would take to fix bug
    /// 813, and go back to their earlier disks. Server 0 must lead in `state`.
    pub fn confuses_a_reboot_with_a_loss(&self, mut state: State, before: Proposal) -> bool {
        let step = |what, followers| Step::Replicate {
            leader: 0,
            what,
            followers,
            witnesses: 0,
        };
        self.take(&mut state, step(before, 0b1111));
        let (mut rebooted, mut lost) = (state.clone(), state);
        self.take(&mut lost, step(Proposal::Report, SITE | 1 << ABSENT));
        for id in members(SITE) {
            self.inflict(&mut rebooted, Fault::Reboot(id));
            self.inflict(&mut lost, Fault::Restore(id, rebooted.committed));
        }
        let seen_in = |state: &State| {
            let mut servers = state.servers.clone();
            servers.remove(ABSENT);
            Vec::from_iter(servers.into_iter().map(|it| Server { loss: None, ..it }))
        };
        seen_in(&rebooted) == seen_in(&lost)
            && lost.committed > rebooted.committed
            && self.is_within_the_limit(&lost)
    }
}

/// Each way, the entries that it takes, and what [`Scenario::lives_through`] must say of it.
pub const WAYS: [(&str, &[Proposal], (bool, bool)); 3] = [
    ("nothing is done", &[], (false, true)),
    ("its votes move", &[Proposal::Reconfigure; 2], (true, true)),
    (
        "it is marked away",
        &[Proposal::MarkAway(ABSENT)],
        (true, false),
    ),
];
