//! Whether a group has gone back, or a shard is waiting to read its backup. Forgetting the archive would end that wait
//! as if there were none.
//!
//! A server that is empty or cut off sees no sign of either, so a shard is cleared only by the word of its own leader.

use std::{
    collections::{BTreeMap, BTreeSet},
    thread,
    time::Duration,
};

use api::{GroupStatus, Rollback};
use directory::{Archive, Member, ServerId};

use super::with_history;
use crate::{consent::Consent, group::Group, overview::Overview};

/// A leader says that the store keeps it waiting only after 5 s, and a status may be a little old.
const LOOK_EVERY: Duration = Duration::from_secs(7);
/// Enough for one election in each shard.
const MAX_LOOKS: usize = 4;

/// What the shards have to say about their backups.
#[derive(Clone, Copy, PartialEq)]
pub enum Backups {
    /// Each has kept one leader for long enough to have said that it is waiting, or there is no archive.
    NotAwaited,
    MayBeAwaited,
    /// They are later than the disks, so the group needs a restore.
    Later,
    /// The group needs a restore whatever they hold, since its servers are on copies of their files.
    OnCopies,
    /// Most of the servers that answer are on copies, but too few have started to tell whether a log has lost too many.
    MayBeOnCopies,
}

impl Backups {
    /// `archive` is that of the latest directory.
    pub fn look(
        group: &Group,
        servers: &BTreeMap<ServerId, Member>,
        archive: Option<&Archive>,
    ) -> Self {
        let (mut leaders, mut cleared) = (BTreeSet::new(), BTreeSet::new());
        for look in 0..MAX_LOOKS {
            if look > 0 {
                thread::sleep(LOOK_EVERY);
            }
            let mut statuses = group.statuses(servers);
            match Overview::sign_that_needs_a_restore(&statuses) {
                Some(Rollback::BehindBackup) => return Self::Later,
                Some(Rollback::CopiedDisk) => return Self::OnCopies,
                // A group that a restore has shut can be recovered, and stays shut.
                _ => {}
            }
            let is_a_copy = |it: &&GroupStatus| signs(it).any(|it| it == Rollback::CopiedDisk);
            let copies = statuses.iter().filter(is_a_copy).count();
            if look + 1 == MAX_LOOKS && 2 * copies > statuses.len() {
                return Self::MayBeOnCopies;
            }
            // Servers that have just started have yet to find out how many are on copies.
            if copies > 0 {
                continue;
            }
            if archive.is_none() {
                return Self::NotAwaited;
            }
            let is_waiting = |status: &GroupStatus| {
                signs(status).next().is_some()
                    || with_history(status).any(|it| status.layout.is_yet_to_begin_again(it.0))
            };
            if statuses.iter().any(is_waiting) {
                return Self::MayBeAwaited;
            }
            statuses.retain(|it| Archive::same(it.archive.as_ref(), archive));
            let logs = || statuses.iter().flat_map(with_history);
            let present = BTreeSet::from_iter(logs().filter_map(|(log, seen)| {
                let seen = seen.as_ref().filter(|it| it.is_leading())?;
                Some((*log, seen.seen_by, seen.replica.term))
            }));
            cleared.extend(present.intersection(&leaders).map(|it| it.0));
            leaders.extend(present);
            if !statuses.is_empty() && logs().all(|(log, _)| cleared.contains(log)) {
                return Self::NotAwaited;
            }
        }
        Self::MayBeAwaited
    }

    /// A cure must not begin unasked in a group that needs a restore. It only asks, since a thief could show either sign.
    pub fn ask_before_a_cure(self, consent: &Consent) -> anyhow::Result<()> {
        let sign = match self {
            Self::NotAwaited | Self::MayBeAwaited => return Ok(()),
            Self::Later => "The archive has later backups than the servers' disks",
            Self::OnCopies => "The servers have been started on copies of their data directories",
            Self::MayBeOnCopies => {
                "Most of the servers that answer have been started on copies of their data directories, so start the rest and see `wrenfield status`. The group may need a restore"
            }
        };
        consent.ask(&format!(
            "{sign}. Unless a thief has made it seem so, run `wrenfield restore --in-place` first. Otherwise this may not \
             end, that will need --trust-earlier-backups, and to forget the archive would undo revocations and erasures."
        ))
    }
}

/// As [`Backups::ask_before_a_cure`], for a cure that leaves the archive as it is.
pub fn ask_if_gone_back(group: &mut Group, consent: &Consent) -> anyhow::Result<()> {
    let layout = group.latest_directory()?.layout;
    let servers = layout.servers().map(|(id, it)| (id, it.clone()));
    Backups::look(group, &servers.collect(), None).ask_before_a_cure(consent)
}

fn signs(status: &GroupStatus) -> impl Iterator<Item = Rollback> {
    with_history(status).filter_map(|(_, seen)| seen.as_ref()?.rolled_back)
}
