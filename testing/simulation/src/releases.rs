//! Servers of two releases in one group.
//!
//! Every server runs today's code, which must keep to the previous release's group version until the upgrade is finalised. Anything else that
//! is sent or stored before then panics. Afterwards a server of the previous release acts as the real one does: it does
//! not start on a disk that is marked, and on any other it can read no frame. `testing/audit/under_faults` tries the real one.
//!
//! No code here runs a group on version 1 or 2. One that is founded so has only this release's servers, which must stay
//! idle until it is finalised. `testing/reproductions/released` migrates disks that the real releases have filled.

use std::collections::BTreeSet;

use directory::{FormatNumbers, GroupVersion, ServerId, Signed};
use server::{Health, Outbox, Request};

use crate::World;

// What earlier releases can read. These are their numbers, and must not follow today's.
const FRAMES: FormatNumbers<u8> = FormatNumbers([21, 22, 23, 24, 25, 26]);
const MARKS: FormatNumbers<&str> = FormatNumbers([
    "wrenfield-v2",
    "wrenfield-v3",
    "wrenfield-v4",
    "wrenfield-v5",
    "wrenfield-v5",
    "wrenfield-v6",
]);

pub(crate) struct Releases {
    founded_on: GroupVersion,
    /// Those whose next process would be of the previous release.
    pub installed_previous: BTreeSet<ServerId>,
    started_previous: BTreeSet<ServerId>,
    is_unfinalised: bool,
    /// Until every disk of a group that was founded on version 1 or 2 is marked.
    is_being_migrated: bool,
    /// How many times a server has gone back before that.
    pub rollbacks: u64,
}

impl Releases {
    pub fn new(founded_on: GroupVersion, servers: impl Iterator<Item = ServerId>) -> Self {
        (founded_on.max(GroupVersion::EARLIEST_LIVE)).forbid_later_on_this_thread();
        let is_unfinalised = founded_on < GroupVersion::CURRENT;
        let previous = BTreeSet::from_iter(
            servers.filter(|_| is_unfinalised && !founded_on.needs_migration()),
        );
        Self {
            founded_on,
            installed_previous: previous.clone(),
            started_previous: previous,
            is_unfinalised,
            is_being_migrated: founded_on.needs_migration(),
            rollbacks: 0,
        }
    }

    /// The latest version that the previous release knows. That release founded the group, if it can run beside this one.
    pub fn previous(&self) -> GroupVersion {
        (self.founded_on).clamp(GroupVersion::EARLIEST_LIVE, GroupVersion::V4)
    }

    /// No frame is ever in an earlier version, which a server of release 0.1.0 or 0.2.0 could read.
    fn is_of_previous_release(&self, frame: &[u8]) -> bool {
        let layout = frame.first().and_then(|it| FRAMES.version_of(*it));
        layout
            .is_some_and(|it| (GroupVersion::EARLIEST_LIVE..=self.previous()).contains(&it.gate()))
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

    /// The previous release refuses a finalisation whose version it does not know.
    pub fn can_take(&self, id: ServerId, request: &Request) -> bool {
        !self.started_previous.contains(&id) || !matches!(request, Request::Finalise(_))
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
        if self.founded_on.needs_migration() {
            assert!(
                out.log.is_none(),
                "server {id} wrote to its log before its group was migrated"
            );
        }
    }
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

    /// Every server says why it is idle, and no report has been acknowledged.
    pub fn assert_that_it_awaits_migration(&self) {
        for (id, machine) in &self.machines {
            let health = machine.running().map(|it| it.server.health());
            assert_eq!(health, Some(Health::NotFinalised), "server {id}");
        }
        assert!((0..self.fleet.len()).all(|it| self.acked(it) == 0));
    }

    pub(crate) fn is_being_migrated(&mut self) -> bool {
        let releases = &self.releases;
        self.releases.is_being_migrated = releases.is_being_migrated
            && !self
                .servers()
                .iter()
                .all(|it| self.is_marked_as_upgraded(*it));
        self.releases.is_being_migrated
    }

    pub(crate) fn is_finalised(&self) -> bool {
        !self.releases.is_unfinalised
    }

    pub(crate) fn awaits_migration(&self) -> bool {
        !self.is_finalised() && self.releases.founded_on.needs_migration()
    }

    /// Whether the release that founded the group, or else the previous one, would refuse its disk.
    pub fn is_marked_as_upgraded(&self, id: ServerId) -> bool {
        let disk = self.machines[&id].disk.state();
        let names = disk.image.tree.list("").unwrap_or_default();
        let marked = |name: &str| MARKS.version_of(name.split_once('.')?.0);
        (names.iter()).any(|(name, _)| {
            marked(name) > Some(self.releases.founded_on.min(self.releases.previous()))
        })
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
