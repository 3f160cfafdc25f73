//! One log and its servers, with as little detail as still shows who may lead and commit.

use std::mem::replace;

use replication::{
    Incarnation,
    absence::AWAY,
    lineage::{Lineage, RecoveryMark},
};
use stateright::Representative;

pub const MAX_ENTRIES: usize = 8;
/// Stands for [`AWAY`] in [`Server::marks`].
pub const MARKED_AWAY: u8 = u8::MAX;

/// A place in [`State::entries`]. 0 is the empty log, and an entry comes after its ancestors.
pub type EntryId = u8;

/// A bit for each place in [`State::entries`].
pub type Entries = u8;

/// How far the log's voters have changed: `2n` is the n-th five, and `2n + 1` is joint with the next.
pub type Stage = u8;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// Every entry that any leader has made, as a tree. A log is the path to its last entry.
    pub entries: Vec<Entry>,
    pub servers: Vec<Server>,
    /// The last entry that anyone has committed.
    pub committed: EntryId,
    /// The last that anyone has won.
    pub term: u8,
    pub elections: u8,
    pub failed_rounds: u8,
    pub faults: u8,
    /// A term has been won out of order, or an entry committed that does not follow the one before.
    pub has_forked: bool,
    /// An entry was committed while fewer than three disks had its reports.
    pub is_short_of_copies: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Entry {
    pub parent: EntryId,
    pub term: u8,
    pub stage: Stage,
    /// The leader's commit index, which is saved along with the entry.
    pub commit: EntryId,
}

/// Everything that tells one server from another is in here, so that sorting them is a symmetry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Server {
    /// A bit for each five that it belongs to.
    pub fives: u8,
    pub disk: Disk,
    /// What it has applied, if it believes that it leads.
    pub leads: Option<EntryId>,
    pub is_recovered: bool,
    /// `bootstrap` has named this incarnation.
    pub is_named: bool,
    pub incarnation: u8,
    /// The incarnation that each entry marks.
    pub marks: [Option<u8>; MAX_ENTRIES],
    /// A bit for each of those marks that is for a new disk.
    pub joins: u16,
    /// What the proof in its machine's memory says.
    pub lineage: Option<Lineage>,
    /// An entry that it lacks, and has pledged to vote as if it held. It is only in memory.
    pub pledge: EntryId,
    /// The machine that it ran on before, which still has its disk and its proof.
    pub former_machine: Option<FormerMachine>,
    /// Another process of the same server, which is out of touch for now.
    pub frozen: Option<Process>,
    pub is_removed: bool,
    /// Until it is recovered again. No replica can see this: it is for stating the limit.
    pub loss: Option<Loss>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Disk {
    pub term: u8,
    pub last: EntryId,
    pub joined: bool,
    pub joined_at: EntryId,
    /// The entries that a checkpoint stands for, and whose reports it lacks.
    pub bare: Entries,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FormerMachine {
    pub disk: Disk,
    pub incarnation: u8,
    pub lineage: Lineage,
}

/// The fields of a [`Server`] that each of its processes has for itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Process {
    pub disk: Disk,
    pub leads: Option<EntryId>,
    pub is_recovered: bool,
    pub incarnation: u8,
    pub lineage: Option<Lineage>,
    pub pledge: EntryId,
    pub loss: Option<Loss>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Loss {
    /// Emptied or damaged.
    Destroyed,
    /// From a copy that was made at this stage.
    Restored(Stage),
}

impl State {
    pub fn entry(&self, id: EntryId) -> Entry {
        self.entries[usize::from(id)]
    }

    /// The log that ends at `last`, newest first.
    pub fn log(&self, last: EntryId) -> impl Iterator<Item = EntryId> {
        std::iter::successors(Some(last), |&id| (id > 0).then(|| self.entry(id).parent))
    }

    pub fn holds(&self, last: EntryId, id: EntryId) -> bool {
        self.log(last).any(|held| held == id)
    }

    /// Raft's order of logs. Entries of one term have one author, so their ids rise as indexes do.
    pub fn recency(&self, server: &Server) -> (u8, EntryId) {
        (self.entry(server.disk.last).term, server.disk.last)
    }

    /// Whether the log of `candidate` has all that `voter` holds or has pledged.
    pub fn satisfies(&self, candidate: &Server, voter: &Server) -> bool {
        let pledge = (self.entry(voter.pledge).term, voter.pledge);
        self.recency(candidate) >= self.recency(voter).max(pledge)
    }

    /// The marks for `server` in the log that ends at `last`, newest first.
    pub fn all_marks(&self, server: &Server, last: EntryId) -> impl Iterator<Item = RecoveryMark> {
        self.log(last).filter_map(|id| {
            let incarnation = match server.marks[usize::from(id)]? {
                MARKED_AWAY => AWAY,
                incarnation => Incarnation(incarnation.into()),
            };
            Some(RecoveryMark {
                index: id.into(),
                incarnation,
            })
        })
    }

    /// Those of them that name an incarnation.
    pub fn marks(&self, server: &Server, last: EntryId) -> impl Iterator<Item = RecoveryMark> {
        self.all_marks(server, last)
            .filter(|mark| mark.incarnation != AWAY)
    }

    /// Those of them that are for a new disk.
    pub fn joins(&self, server: &Server, last: EntryId) -> impl Iterator<Item = RecoveryMark> {
        self.marks(server, last)
            .filter(|mark| server.joins >> mark.index & 1 == 1)
    }
}

impl Server {
    /// Freezes the process that is in touch, and puts `other` in its place.
    pub fn switch_to(&mut self, other: Process) {
        self.frozen = Some(Process {
            disk: replace(&mut self.disk, other.disk),
            leads: replace(&mut self.leads, other.leads),
            is_recovered: replace(&mut self.is_recovered, other.is_recovered),
            incarnation: replace(&mut self.incarnation, other.incarnation),
            lineage: replace(&mut self.lineage, other.lineage),
            pledge: replace(&mut self.pledge, other.pledge),
            loss: replace(&mut self.loss, other.loss),
        });
    }

    /// What a restart of its process would find.
    pub fn proof(&self) -> Option<Lineage> {
        self.lineage.filter(|_| self.pledge == 0)
    }

    pub fn is_among(&self, five: u8) -> bool {
        self.fives >> five & 1 == 1
    }

    pub fn votes_at(&self, stage: Stage) -> bool {
        fives_at(stage).any(|five| self.is_among(five))
    }
}

pub fn fives_at(stage: Stage) -> impl Iterator<Item = u8> {
    stage / 2..=stage.div_ceil(2)
}

impl Representative for State {
    fn representative(&self) -> Self {
        let mut state = self.clone();
        state.servers.sort_unstable();
        state
    }
}
