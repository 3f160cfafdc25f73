//! Finds where the copies' logs end, and refuses to shut a group that has other disks among them, or lacks one.
//! Refuses to open one whose logs list history that its disks lack.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::anyhow;
use api::{Client, GroupStatus};
use authority::Authority;
use directory::{CopiedEras, DiskPast, Layout, SPARE_REPLICAS, ServerId};

use super::Restore;
use crate::{
    archiving::with_history,
    group::Group,
    survey, text,
    waiting::{Look, Waiting},
};

/// For servers that are still starting, and for snapshots to agree on their first era.
const TIMEOUT: Duration = Duration::from_secs(30);
/// A server that the logs can do without is waited for this long.
const STRAGGLERS: Duration = Duration::from_secs(5);
/// For every shard to have a leader, and every holder to tell that what its disk has.
const CENSUS_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) fn eras_of_copies(
    args: &Restore,
    authority: &Authority,
    group: &Group,
    layout: &Layout,
) -> anyhow::Result<CopiedEras> {
    let mut members = BTreeMap::from_iter(layout.servers().map(|(id, it)| (id, it.clone())));
    for id in authority.plan().retired() {
        members.remove(&id);
    }
    let holders =
        Vec::from_iter((layout.holders().into_iter()).filter(|id| members.contains_key(id)));
    let began = Instant::now();
    let outcome = Waiting::up_to(TIMEOUT).until_clear(|| {
        let disks = survey::ask_each(group, &members, |it| Ok(it.replicas()?.disk));
        let silent = Vec::from_iter(holders.iter().copied().filter(|id| !disks.contains_key(id)));
        let seen = judge(args, &disks, &silent);
        let obstacle = match (&seen, &silent[..]) {
            (Err(_), []) => Some("for the servers to show that they are on one cold copy".into()),
            (_, []) => None,
            (Ok(_), _) if began.elapsed() > STRAGGLERS => None,
            _ => Some(format!("for {}", text::servers(&silent))),
        };
        Ok(Look {
            seen,
            obstacle,
            age_of_evidence: Duration::ZERO,
        })
    })?;
    outcome.map_err(|why| anyhow!(why))
}

/// Snapshots give their first era to the disks that started empty, which then seem to deny the copies' last one. So
/// those have no say, if over two thirds of the rest agree on it. A bare majority may as well be the lost history's.
fn eras_of_most(disks: &BTreeMap<ServerId, DiskPast>) -> CopiedEras {
    let mut kept = disks.clone();
    kept.retain(|_, it| it.started_after.is_some());
    let last = kept.values().filter_map(|it| it.started_after).max();
    let agreeing = kept.values().filter(|it| it.started_after == last).count();
    let admits_all = |eras: &CopiedEras| disks.values().all(|it| eras.admit(it, true));
    let (of_all, of_kept) = (CopiedEras::of_most(disks), CopiedEras::of_most(&kept));
    let is_clear = agreeing > SPARE_REPLICAS && 3 * agreeing > 2 * kept.len();
    match is_clear && !admits_all(&of_all) && admits_all(&of_kept) {
        true => of_kept,
        false => of_all,
    }
}

/// `silent` are the holders of replicas that have not answered.
fn judge(
    args: &Restore,
    disks: &BTreeMap<ServerId, DiskPast>,
    silent: &[ServerId],
) -> Result<CopiedEras, String> {
    let eras = match args.trust_later_disks {
        // The operator vouches for disks that may be later than all of these, so none can be ruled out.
        true if silent.len() >= disks.len() => CopiedEras::default(),
        true => CopiedEras::of_all(disks),
        false => eras_of_most(disks),
    };
    let later = disks.iter().filter(|(_, it)| !eras.admit(it, true));
    let mut later = Vec::from_iter(later.map(|(&id, _)| id));
    // Copies may only have been fed by it.
    if later.iter().any(|id| !disks[id].is_an_unproven_copy) {
        later.retain(|id| !disks[id].is_an_unproven_copy);
    }
    if later.is_empty() && !args.trust_later_disks {
        later = DiskPast::that_ran_on(disks);
    }
    if !later.is_empty() {
        return Err(format!(
            "there are entries from after the cold copy on {}, so the history that is to be lost has reached the copies. \
             The group has not been shut. Stop every server, put every disk back again, leave empty any that has no copy, \
             and boot them all afresh. If every disk is from the same cold copy after all, give --trust-later-disks",
            text::servers(&later)
        ));
    }
    if DiskPast::have_followed_another(disks) && !args.trust_later_disks {
        return Err(
            "most servers have taken entries from one that was running before they were started, so the history that is \
             to be lost has reached the copies. Stopping or emptying that server does not undo it. The group has not been \
             shut. Stop every server, put every disk back again, leave empty any that has no copy, and boot them all \
             afresh. If every disk is from the same cold copy after all, give --trust-later-disks"
                .into(),
        );
    }
    // After a blackout a log needs every voter. Nor could a few disks show where most of them end.
    let are_needed = CopiedEras::are_held_up(disks) || silent.len() >= disks.len();
    if !silent.is_empty() && are_needed && !args.trust_later_disks {
        return Err(format!(
            "no answer from {}, and logs that go on from copies need all of their servers. The group has not been shut. \
             Start each on its copy, or on an empty data directory if that is lost, and run this again. If a machine is \
             gone for good, `wrenfield remove` it first, and interrupt that once it is waiting. A log can do without two \
             copies in all. If each is running on its copy, and only its API is out of this machine's reach, give \
             --trust-later-disks",
            text::servers(silent)
        ));
    }
    Ok(eras)
}

/// Eras cannot show every disk that the lost history has reached. Its logs may then list segments whose pieces only the lost
/// disks had, in place of those that the copies have.
pub(super) fn check_have_their_history(group: &mut Group) -> anyhow::Result<()> {
    Waiting::up_to(CENSUS_TIMEOUT).until_clear(|| {
        group.move_on();
        Ok(judge_history(&group.ask(Client::status)?))
    })?
}

/// Archived objects do not count, since those that a lost purge has replaced are made again once the group is open.
fn judge_history(status: &GroupStatus) -> Look<anyhow::Result<()>> {
    let (mut lacking, mut in_doubt) = (Vec::new(), Vec::new());
    for (log, seen) in with_history(status) {
        match (seen.as_ref()).and_then(|it| it.evidence.as_ref()?.census.as_ref()) {
            _ if status.layout.is_yet_to_begin_again(*log) => {}
            Some(census) if census.unreadable_segments == 0 => {}
            Some(census) if census.silent.is_empty() => lacking.push(*log),
            _ => in_doubt.push(*log),
        }
    }
    let (seen, obstacle) = match (&lacking[..], &in_doubt[..]) {
        ([], []) => (Ok(()), None),
        ([], logs) => (
            Err(anyhow!(
                "the servers that answer have not shown that they have all the history of {}. The group stays shut. Start \
                 or `wrenfield remove` any server that `wrenfield status` names, and run this again",
                text::logs(logs)
            )),
            Some(format!(
                "for every server of {} to say what its disk has",
                text::logs(logs)
            )),
        ),
        (logs, _) => (
            Err(anyhow!(
                "no disk has some of the history of {}, as happens when the history that is to be lost has reached the \
                 copies. The group stays shut. Stop every server, put every disk back again, leave empty any that has no \
                 copy, boot them all afresh, and run this again. If the cold copy itself lacks those reports, give them up \
                 with `wrenfield unsafe-recover --history`, and run this again",
                text::logs(logs)
            )),
            None,
        ),
    };
    Look {
        seen,
        obstacle,
        age_of_evidence: Duration::ZERO,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each disk had these eras when it started, and all have entered era 60 since.
    fn are_admitted(pasts: &[&[u64]]) -> bool {
        let disk = |past: &&[u64]| DiskPast {
            eras: [past, &[60][..]].concat(),
            started_after: past.last().copied(),
            ..DiskPast::default()
        };
        let disks = BTreeMap::from_iter((1..).map(ServerId).zip(pasts.iter().map(disk)));
        let eras = eras_of_most(&disks);
        disks.values().all(|it| eras.admit(it, true))
    }

    #[test]
    fn emptied_disks_do_not_outvote_snapshots_nor_help_lost_disks_to() {
        let (later, earlier, empty): (&[u64], &[u64], &[u64]) = (&[20, 40], &[20], &[]);

        assert!(are_admitted(&[later, later, later, earlier, empty, empty]));
        assert!(!are_admitted(&[
            later, later, later, earlier, earlier, empty
        ]));
        assert!(!are_admitted(&[later, later, earlier, empty, empty]));
        assert!(!are_admitted(&[later, earlier, earlier, empty, empty]));
    }
}
