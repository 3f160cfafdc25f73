//! Whether a group has gone back, or a shard is waiting to read its backup. Forgetting the archive would end that wait
//! as if there were none.
//!
//! A server that is empty or cut off sees no sign of either, so a shard is cleared only by the word of its own leader.

use std::{
    collections::{BTreeMap, BTreeSet},
    thread,
    time::Duration,
};

use anyhow::{Context, ensure};
use api::{Check, GroupStatus, LogStatus, Rollback};
use directory::{Archive, Member, ServerId};

use super::with_history;
use crate::{
    consent::Consent,
    group::Group,
    overview::Overview,
    waiting::{Look, Waiting},
};

/// A leader says that the store keeps it waiting only after 5 s, and a status may be a little old.
const LOOK_EVERY: Duration = Duration::from_secs(7);
/// Enough for one election in each shard.
const MAX_LOOKS: usize = 4;

/// What the shards have to say about their backups.
#[derive(Clone, Copy, PartialEq)]
pub enum Backups {
    /// Each has kept one leader for long enough to have said that it is waiting, or there is no archive, or
    /// no more is needed than that those with leaders commit.
    NotAwaited,
    MayBeAwaited,
    /// They are later than the disks, so the group needs a restore.
    Later,
    /// The group needs a restore whatever they hold, since its servers are on copies of their files.
    OnCopies,
    /// Release 0.1.0's restore in place has shut the group, which writes no backup until it is open.
    Shut,
    /// Most of the servers that answer are on copies, but too few have started to tell whether a log has lost too many.
    MayBeOnCopies,
    /// Only the store can tell snapshots from a blackout. Some shard is waiting for it, or none has had a leader to ask.
    MayBeOnSnapshots,
}

impl Backups {
    /// `archive` is that of the latest directory. Unless the caller may forget that, it is enough that every leader commits.
    pub fn look(
        group: &Group,
        servers: &BTreeMap<ServerId, Member>,
        archive: Option<&Archive>,
        may_forget: bool,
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
                Some(Rollback::Shut) => return Self::Shut,
                _ => {}
            }
            let is_a_copy = |it: &GroupStatus| signs(it).any(|it| it == Rollback::CopiedDisk);
            if look + 1 == MAX_LOOKS && orders::belief::most(&statuses, is_a_copy) {
                return Self::MayBeOnCopies;
            }
            // Servers that have just started have yet to find out how many are on copies.
            if statuses.iter().any(is_a_copy) {
                continue;
            }
            if archive.is_none() {
                return Self::NotAwaited;
            }
            if (statuses.iter().flat_map(signs)).any(|it| it == Rollback::Unchecked) {
                return Self::MayBeOnSnapshots;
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
            // A leader commits nothing after a blackout until its store has answered.
            let commits = |(log, seen): &(_, Option<LogStatus>)| {
                let evidence = seen.as_ref()?.evidence.as_ref()?;
                (evidence.probe == Check::Passed).then_some(*log)
            };
            let committing = BTreeSet::from_iter(logs().filter_map(commits));
            let all_commit = present.iter().all(|it| committing.contains(&it.0));
            if !may_forget && !committing.is_empty() && all_commit {
                return Self::NotAwaited;
            }
            leaders.extend(present);
            if !statuses.is_empty() && logs().all(|(log, _)| cleared.contains(log)) {
                return Self::NotAwaited;
            }
        }
        match archive.is_some() && cleared.is_empty() {
            true => Self::MayBeOnSnapshots,
            false => Self::MayBeAwaited,
        }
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
            Self::Shut => {
                return consent.ask(
                    "A restore in place has shut the group, and was never finished. Stop it and run `wrenfield restore --disk` \
                     first, since afterwards that will need --trust-earlier-backups.",
                );
            }
            Self::MayBeOnSnapshots => {
                return consent.ask(
                    "The shards have yet to compare their logs with the archive's backups. If the servers have been \
                     started on snapshots, start the rest, let them reach the store, and follow `wrenfield status` first. \
                     Otherwise this may not end, a restore will need --trust-earlier-backups, and to forget the archive \
                     would lose later reports and undo revocations and erasures.",
                );
            }
        };
        consent.ask(&format!(
            "{sign}. Unless a thief has made it seem so, stop them and run `wrenfield restore --disk`. Otherwise this may not \
             end, that will need --trust-earlier-backups, and to forget the archive would undo revocations and erasures."
        ))
    }
}

/// As [`Backups::ask_before_a_cure`], for a cure that leaves the archive as it is.
pub fn ask_if_gone_back(group: &mut Group, consent: &Consent) -> anyhow::Result<()> {
    let latest = group.latest_directory()?;
    Backups::look(
        group,
        &latest.layout.in_service(),
        latest.archive.as_ref(),
        false,
    )
    .ask_before_a_cure(consent)
}

/// Comes before any change of store or of its owner, after which shards that have gone back would find nothing amiss.
pub fn refuse_if_gone_back(status: &GroupStatus) -> anyhow::Result<()> {
    ensure!(
        signs(status).all(|it| it != Rollback::BehindBackup),
        "the archive has later backups or footprints than the servers' disks, so to change it now would undo revocations \
         and lose reports in silence. Go back to the latest disks, or stop the servers and run `wrenfield restore --disk`. If \
         `wrenfield archive` shows a thief's store, run `wrenfield recover`"
    );
    Ok(())
}

/// After a blackout, lets every leader leave its footprint in the store that snapshots would name. Only with `consent`
/// may that store be given up first, unless it is what sends them to the `next`.
pub fn await_footprints(
    group: &mut Group,
    next: Option<&str>,
    consent: Option<&Consent>,
) -> anyhow::Result<()> {
    let status = Waiting::up_to(LOOK_EVERY).until_clear(|| {
        let status = group.ask(api::Client::status)?;
        let may_be_waiting = |it: &LogStatus| {
            let probe = it.evidence.as_ref().map(|it| it.probe);
            it.rolled_back.is_none() && probe.is_some_and(|it| it != Check::Passed)
        };
        let obstacle = with_history(&status)
            .find(|(_, seen)| seen.as_ref().is_some_and(may_be_waiting))
            .map(|(log, _)| format!("{log} has yet to commit anything"));
        Ok(Look {
            obstacle,
            seen: status,
            age_of_evidence: Duration::ZERO,
        })
    })?;
    refuse_if_gone_back(&status)?;
    let this_move = Some(api::ArchiveProgress::forgotten_move(next));
    let is_waiting = |it: &LogStatus| {
        it.rolled_back == Some(Rollback::Unchecked) && it.archive.obstacle != this_move
    };
    if !with_history(&status)
        .flat_map(|(_, seen)| seen)
        .any(is_waiting)
    {
        return Ok(());
    }
    let risk = "Shards are waiting to compare their logs with the present store. To give that up would end the wait, \
                and might undo revocations and lose reports in silence. Let them reach it first, or if it is gone for \
                good, follow `wrenfield status`.";
    consent.context(risk)?.ask(risk)
}

fn signs(status: &GroupStatus) -> impl Iterator<Item = Rollback> {
    with_history(status).filter_map(|(_, seen)| seen.as_ref()?.rolled_back)
}
