//! What is holding a split up.

use directory::LogId;
use health::{Reason, Role};

use super::{Log, Overview};
use crate::text;

impl Overview {
    /// One line for each shard that has children with this `reason`.
    pub(super) fn about_splits(&self, reason: Reason) -> Vec<String> {
        let (doubted, leaderless) = (self.logs_with(reason), self.logs_with(Reason::NoLeader));
        let about = |parent: &Log| {
            let children = self.logs_where(|log| log.parent.map(LogId::Shard) == Some(parent.id));
            let doubted =
                Vec::from_iter(children.iter().copied().filter(|it| doubted.contains(it)));
            let silent = self.logs_where(|log| {
                leaderless.contains(&log.id) && (log.id == parent.id || children.contains(&log.id))
            });
            let remedy = match silent[..] {
                [] => "If that lasts, look at the network between their leaders.".into(),
                _ => format!("It is waiting for a leader of {}.", text::logs(&silent)),
            };
            let (parent, children) = (
                parent.id,
                text::logs(Some(&doubted).filter(|it| !it.is_empty())?),
            );
            Some(match reason {
                Reason::Importing => format!(
                    "Taking no reports until the sessions have been copied from {parent}, which has closed: \
                     {children}. Vehicles keep their reports. {remedy}"
                ),
                Reason::SplitStuck => format!(
                    "The split of {parent} has not gone ahead for a while, so it still takes all its reports. {remedy}"
                ),
                _ => format!(
                    "Splitting {parent}. That takes seconds, and is given up if a new shard cannot start."
                ),
            })
        };
        let parents = self.shards.iter().filter(|it| it.role != Role::Pending);
        parents.filter_map(about).collect()
    }

    /// They do no harm, but their room is not freed either.
    pub(super) fn about_unlisted_replicas(&self) -> impl Iterator<Item = String> {
        let keepers = self.servers.iter().filter(|it| !it.unlisted.is_empty());
        keepers.map(|server| {
            format!(
                "Server {} keeps a replica of {}, which the directory does not list, in case `wrenfield recover` needs it.",
                server.id,
                text::logs(&server.unlisted)
            )
        })
    }
}
