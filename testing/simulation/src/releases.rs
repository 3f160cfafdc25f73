//! Servers of two releases in one group.
//!
//! Every server runs today's code, which must keep to the previous release's formats until the upgrade is finalised.
//! Anything else that is sent or stored before then panics. Afterwards a server of the previous release acts as the
//! real one does: it does not start on a disk that is marked, and on any other it can read no frame.
//! `testing/audit/under_faults` tries the real one.

use std::collections::BTreeSet;

use directory::{FormatNumbers, GroupVersion, LogId, ServerId, Signed};
use server::{LogChange, Outbox, Request};

use crate::World;

// What earlier releases can read. These are their numbers, and must not follow today's.
const FRAMES: FormatNumbers<u8> = FormatNumbers([21, 22, 23, 24]);
const MARKS: FormatNumbers<&str> = FormatNumbers([
    "wrenfield-v2",
    "wrenfield-v3",
    "wrenfield-v4",
    "wrenfield-v5",
]);
// Release 0.1.0's.
const RAFT_MESSAGE: u8 = 7;
const KINDS_OF_MESSAGE: u8 = 21;
const ENTRY: u8 = 12;
type Header = (Option<(u64, u64)>, u64, u32, Option<u64>, u8);

pub(crate) struct Releases {
    /// The latest version that the release before the upgrade knows.
    pub previous: GroupVersion,
    /// Those whose next process would be of the previous release.
    pub installed_previous: BTreeSet<ServerId>,
    started_previous: BTreeSet<ServerId>,
    is_unfinalised: bool,
    /// How many times a server has gone back before that.
    pub rollbacks: u64,
}

impl Releases {
    pub fn new(founded_on: GroupVersion, servers: impl Iterator<Item = ServerId>) -> Self {
        founded_on.forbid_later_on_this_thread();
        let is_unfinalised = founded_on < GroupVersion::CURRENT;
        let previous = BTreeSet::from_iter(servers.filter(|_| is_unfinalised));
        Self {
            previous: founded_on.min(GroupVersion::V3),
            installed_previous: previous.clone(),
            started_previous: previous,
            is_unfinalised,
            rollbacks: 0,
        }
    }

    pub fn install(&mut self, id: ServerId, release: GroupVersion) {
        match release < GroupVersion::CURRENT {
            true => self.installed_previous.insert(id),
            false => self.installed_previous.remove(&id),
        };
    }

    pub fn can_read(&self, id: ServerId, frame: &[u8]) -> bool {
        !self.started_previous.contains(&id) || self.is_of_previous_release(frame)
    }

    fn is_of_previous_release(&self, frame: &[u8]) -> bool {
        match frame.first().and_then(|it| FRAMES.version_of(*it)) {
            Some(version) if self.previous > GroupVersion::V1 => version <= self.previous,
            _ => is_of_first_release(frame).is_some(),
        }
    }

    /// For what is laid out by hand. Encoding anything else in a later version has panicked already.
    pub fn check(&self, id: ServerId, out: &Outbox) {
        if !self.is_unfinalised {
            return;
        }
        for (_, frame) in &out.frames {
            assert!(
                self.is_of_previous_release(frame),
                "server {id} sent a frame that the previous release cannot read: {frame:?}"
            );
        }
        if self.previous > GroupVersion::V1 {
            return;
        }
        for (log, change) in out.log.iter().flat_map(|batch| &batch.changes) {
            if let (LogId::Shard(_), LogChange::Write(write)) = (log, change) {
                for entry in write.entries.iter().filter_map(replication::proposal_in) {
                    assert!(
                        server::decompress(entry).is_some_and(|it| it.starts_with(&[ENTRY])),
                        "server {id} logged an entry of {log} that the previous release cannot read"
                    );
                }
            }
        }
    }
}

/// Goes by the frame's outline, and not by the fields of its messages.
fn is_of_first_release(frame: &[u8]) -> Option<()> {
    let (_, mut rest) =
        postcard::take_from_bytes::<Header>(frame.strip_prefix(&[FRAMES.of(GroupVersion::V1)])?)
            .ok()?;
    while let Some((&kind, after)) = rest.split_first() {
        let (length, after) = after.split_first_chunk()?;
        let body;
        (body, rest) = after.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        let is_known = match kind {
            0 => postcard::from_bytes::<(LogId, u8)>(body).ok()?.1 == RAFT_MESSAGE,
            1 => *body.first()? < KINDS_OF_MESSAGE,
            _ => false,
        };
        is_known.then_some(())?;
    }
    Some(())
}

impl World {
    /// As `wrenfield upgrade --finalise` does. Returns false, and does nothing, unless every member runs this release.
    pub fn finalise(&mut self) -> bool {
        let listed = self.directory().layout.servers().map(|(id, _)| id);
        let is_ready = listed.chain(self.servers()).all(|id| {
            self.machines[&id].running().is_some() && !self.releases.started_previous.contains(&id)
        });
        if is_ready {
            self.trace(format_args!("the upgrade is finalised"));
            GroupVersion::CURRENT.forbid_later_on_this_thread();
            self.releases.is_unfinalised = false;
            let signed = Signed::new(
                self.founding.next_finalisation(),
                self.founding.group,
                &self.root,
            );
            self.command(Request::Finalise(signed));
        }
        is_ready
    }

    pub(crate) fn is_finalised(&self) -> bool {
        !self.releases.is_unfinalised
    }

    pub(crate) fn is_past_version_1(&self) -> bool {
        self.is_finalised() || self.releases.previous > GroupVersion::V1
    }

    /// Whether the previous release would refuse its disk.
    pub fn is_marked_as_upgraded(&self, id: ServerId) -> bool {
        let disk = self.machines[&id].disk.state();
        let names = disk.image.tree.list("").unwrap_or_default();
        let marked = |name: &str| MARKS.version_of(name.split_once('.')?.0);
        (names.iter()).any(|(name, _)| marked(name) > Some(self.releases.previous))
    }

    /// Returns whether the binary that is installed can start.
    pub(crate) fn start_release(&mut self, id: ServerId) -> bool {
        let releases = &mut self.releases;
        if !releases.installed_previous.contains(&id) {
            releases.started_previous.remove(&id);
            return true;
        }
        let has_gone_back = releases.started_previous.insert(id);
        releases.rollbacks += u64::from(has_gone_back && releases.is_unfinalised);
        let is_refused = self.is_marked_as_upgraded(id);
        assert!(
            self.is_finalised() || !is_refused,
            "server {id} cannot go back, though the upgrade has not been finalised"
        );
        !is_refused
    }
}
