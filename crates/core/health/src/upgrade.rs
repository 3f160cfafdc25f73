//! What is left of an upgrade. `wrenfield upgrade` finalises one only if this finds it [ready](Upgrade::is_ready).

use std::collections::BTreeMap;

use directory::{GroupVersion, ServerId};
use serde::Serialize;
use types::{GroupStatus, ServerStatus};

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Upgrade {
    /// The latest that any server is on.
    pub group_version: GroupVersion,
    /// The members that run the previous release.
    pub outdated: Vec<ServerId>,
    /// The members that have not said which release they run.
    pub silent: Vec<ServerId>,
    /// The other members, if their disks have yet to record `group_version`.
    pub unmarked: Vec<ServerId>,
}

impl Upgrade {
    pub fn of(status: &GroupStatus) -> Self {
        let members = status.layout.servers().map(|(id, _)| id);
        Self::among(members, &status.servers, status.group_version)
    }

    /// `listed` is the group version of a directory.
    pub fn among(
        members: impl Iterator<Item = ServerId>,
        servers: &BTreeMap<ServerId, ServerStatus>,
        listed: GroupVersion,
    ) -> Self {
        // A server of the previous release never hears that the others have moved on.
        let saved = servers.values().map(|it| it.saved_group_version);
        let mut upgrade = Self {
            group_version: saved.fold(listed, GroupVersion::max),
            outdated: Vec::new(),
            silent: Vec::new(),
            unmarked: Vec::new(),
        };
        for id in members {
            match servers.get(&id) {
                None => upgrade.silent.push(id),
                Some(it) if GroupVersion::latest_known_to(&it.version) < GroupVersion::CURRENT => {
                    upgrade.outdated.push(id)
                }
                Some(it) if it.saved_group_version < upgrade.group_version => {
                    upgrade.unmarked.push(id)
                }
                Some(_) => {}
            }
        }
        upgrade
    }

    /// Whether every member is known to run this release.
    pub fn is_ready(&self) -> bool {
        self.outdated.is_empty() && self.silent.is_empty()
    }

    pub fn is_finalised(&self) -> bool {
        self.group_version == GroupVersion::CURRENT
    }

    /// Whether every member's disk refuses the previous release.
    pub fn is_complete(&self) -> bool {
        self.is_ready() && self.is_finalised() && self.unmarked.is_empty()
    }
}
