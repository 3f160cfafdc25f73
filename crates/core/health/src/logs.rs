//! What can be claimed of one log, by what its leader has lately seen.

use std::{collections::BTreeMap, time::Duration};

use directory::{Layout, LogId, REPLICAS, SPARE_REPLICAS, ServerId};
use types::{
    Census, Check, Health, LogStatus, ProbeRefusal, Scrub, ServerStatus, ShardEvidence, ShardStage,
};

use crate::{Claim, Doubt, Reason, Role, Subject};

/// A compaction and an upload of the largest segment take a few minutes.
const MAX_ARCHIVE_LAG: Duration = Duration::from_secs(15 * 60);
const MAX_BACKLOG_DELAY_MS: u64 = 3_000;
/// A surge may keep backlogs waiting for any time, but even then a flush ends every few seconds.
const MAX_FLUSH_STUCK_MS: u64 = 30_000;
/// A child is ready within 20 s or dropped, and its parent then closes at once.
const MAX_SPLIT_MS: u64 = 30_000;

type Servers = BTreeMap<ServerId, ServerStatus>;
/// Nothing, if a claim has been shown. Otherwise, the most urgent reason that it has not.
type Shown = Result<(), Reason>;

/// `seen` is `None` if no replica has answered. `servers` need list none, but shows what a leader cannot know: who
/// gets no answer from it, who has restarted since it last heard, and how soon a scrub will end.
pub fn judge_log(
    (log, role): (LogId, Role),
    seen: Option<&LogStatus>,
    layout: &Layout,
    servers: &Servers,
) -> Vec<Doubt> {
    let judge = |claim| {
        require(role != Role::Pending, Reason::Splitting)?;
        require(
            seen.is_none_or(|it| it.rolled_back.is_none()),
            Reason::RolledBack,
        )?;
        let seen = seen
            .filter(|seen| seen.is_leading())
            .ok_or(Reason::NoLeader)?;
        let evidence = || seen.evidence.as_ref().ok_or(Reason::Unchecked);
        match claim {
            Claim::Acks => takes_reports(seen, evidence()?).and_then(|()| is_reached(log, servers)),
            Claim::Reads => can_be_read(seen, evidence()?),
            Claim::Redundancy if log == LogId::Control => has_every_voter(seen, layout, servers),
            Claim::Redundancy => has_every_voter(seen, layout, servers)
                .and(can_lose_two(seen, evidence()?, servers))
                .and(can_lose_a_site(evidence()?, layout)),
            Claim::Room => is_being_archived(seen),
            Claim::Service => {
                has_its_place_in_a_split(role, seen).and(is_in_service(log, seen, layout))
            }
        }
    };
    let claims = Claim::ALL
        .into_iter()
        .filter(|claim| claim.is_made_of(role));
    let failures = claims.filter_map(|claim| Some((claim, judge(claim).err()?)));
    let orphaned = seen.and_then(|seen| has_listed_children(seen, layout).err());
    let doubts = failures
        .chain(orphaned.map(|reason| (Claim::Acks, reason)))
        .map(|(claim, reason)| Doubt::new(claim, Subject::Log(log), reason));
    doubts.map(|doubt| with_forecast(doubt, servers)).collect()
}

/// Otherwise no log in the directory stands for some of its sessions, and their reports have nowhere to go.
pub(crate) fn has_listed_children(seen: &LogStatus, layout: &Layout) -> Shown {
    let Some(ShardStage::Closed { children }) = seen.stage else {
        return Ok(());
    };
    let are_listed = children.iter().all(|it| layout.shards.contains_key(it));
    require(are_listed, Reason::ChildrenUnlisted)
}

fn has_its_place_in_a_split(role: Role, seen: &LogStatus) -> Shown {
    match (role, seen.stage, &seen.evidence) {
        (Role::Ready, Some(ShardStage::Importing { for_ms }), _) if for_ms > MAX_SPLIT_MS => {
            Err(Reason::SplitStuck)
        }
        // An added root that awaits the root key has no vehicles, and holds up nothing.
        (Role::Ready, Some(ShardStage::Open), _) => Ok(()),
        (Role::Ready, ..) => Err(Reason::Splitting),
        (Role::Closed, ..) if seen.awaits_endings => Err(Reason::AwaitsEndings),
        // It must still commit, to repair its history and let it expire, and a root to grant nonces.
        (Role::Closed, _, Some(evidence)) if evidence.probe_refusal.is_none() => {
            passed(evidence.probe, Reason::ProbeFailed)
        }
        _ => Ok(()),
    }
}

fn takes_reports(seen: &LogStatus, evidence: &ShardEvidence) -> Shown {
    let is_importing = matches!(seen.stage, Some(ShardStage::Importing { .. }));
    require(!is_importing, Reason::Importing)?;
    require(!seen.awaits_endings, Reason::AwaitsEndings)?;
    require(!seen.out_of_space, Reason::OutOfSpace)?;
    require(
        evidence.flushes_stuck_ms <= MAX_FLUSH_STUCK_MS,
        Reason::Overloaded,
    )?;
    match evidence
        .probe_refusal
        .filter(|_| evidence.probe != Check::Passed)
    {
        Some(ProbeRefusal::OutOfSpace) => Err(Reason::OutOfSpace),
        Some(ProbeRefusal::Overloaded) => Err(Reason::Overloaded),
        Some(ProbeRefusal::NoKeys) => Err(Reason::SeriesUnminted),
        None => passed(evidence.probe, Reason::ProbeFailed),
    }
}

fn is_reached(log: LogId, servers: &Servers) -> Shown {
    let misses_it = |server: &ServerStatus| {
        server.health == Health::Healthy
            && server
                .unreached
                .iter()
                .any(|shard| LogId::Shard(*shard) == log)
    };
    servers
        .iter()
        .find(|(_, server)| misses_it(server))
        .map_or(Ok(()), |(id, _)| Err(Reason::Unreached(*id)))
}

fn can_be_read(seen: &LogStatus, evidence: &ShardEvidence) -> Shown {
    require(seen.archive.damaged.is_empty(), Reason::ObjectDamaged)?;
    let mut heard = evidence.census.iter().flat_map(|census| &census.heard);
    let failing = heard.find(|it| it.has_read_errors);
    require(
        seen.history.unreadable.is_empty(),
        failing.map_or(Reason::HistoryLost, |it| Reason::ReadErrors(it.server)),
    )?;
    require(seen.archive.to_remake == 0, Reason::RemakingObjects)?;
    let census = census_of(evidence).and_then(|census| {
        require(
            census.unreadable_segments == 0 || census.silent.is_empty(),
            Reason::HoldersSilent,
        )
    });
    let archive_read = match evidence.archive_read {
        // It may be waiting for a sweep that keeps failing, so nobody can say when it will be known.
        Check::Pending if seen.archive.is_held_up() => Err(Reason::ArchiveHeldUp),
        check => passed(check, Reason::ArchiveUnreadable),
    };
    let reads = [
        passed(evidence.local_read, Reason::ReadFailed),
        archive_read,
    ];
    reads
        .into_iter()
        .chain([census])
        .filter_map(Result::err)
        .min()
        .map_or(Ok(()), Err)
}

fn has_every_voter(seen: &LogStatus, layout: &Layout, servers: &Servers) -> Shown {
    // Such a server may have gone by the time that this is read.
    let is_stopping = |id| {
        servers
            .get(&id)
            .is_some_and(|it| it.health == Health::Stopping)
    };
    let is_whole = |voters: &[ServerId]| {
        voters
            .iter()
            .filter(|it| is_sound(**it, seen, layout) && !is_stopping(**it))
            .count()
            == REPLICAS
    };
    require(halves(seen).all(is_whole), Reason::VotersLagging)
}

fn can_lose_two(seen: &LogStatus, evidence: &ShardEvidence, servers: &Servers) -> Shown {
    let census = census_of(evidence)?;
    let survives_on = |counts: &dyn Fn(ServerId) -> bool| {
        census
            .spreads
            .iter()
            .all(|spread| spread.spare_disks(counts) == Some(SPARE_REPLICAS as u8))
    };
    require(survives_on(&|_| true), Reason::PiecesMissing)?;
    let is_heard = |server: ServerId| is_current(server, census, servers);
    require(
        seen.replica.voters.iter().all(|voter| is_heard(*voter)) && survives_on(&is_heard),
        Reason::Unchecked,
    )?;
    if survives_on(&|server| is_heard(server) && is_verified(server, census)) {
        return Ok(());
    }
    let unverified = census
        .heard
        .iter()
        .filter(|it| !it.is_verified)
        .map(|it| it.server);
    let slowest = unverified.max_by_key(|server| seconds_until_verified(*server, servers));
    Err(slowest.map_or(Reason::Unchecked, Reason::Unverified))
}

/// No site has more than two of a shard's voters. But during a move it may also have a server that the shard is
/// leaving, and a repair may have put a piece of that segment there too.
fn can_lose_a_site(evidence: &ShardEvidence, layout: &Layout) -> Shown {
    let site_of = |server| layout.members.get(&server).map(|member| member.site);
    let mut spreads = census_of(evidence)?.spreads.iter();
    require(
        spreads.all(|spread| spread.survives_any_site(site_of)),
        Reason::PiecesMissing,
    )
}

fn is_being_archived(seen: &LogStatus) -> Shown {
    let is_late = Duration::from_secs(seen.archive.behind_s) > MAX_ARCHIVE_LAG;
    require(
        !seen.archive.is_held_up() && !is_late,
        Reason::ArchiveHeldUp,
    )
}

fn is_in_service(log: LogId, seen: &LogStatus, layout: &Layout) -> Shown {
    // Flushes that are stuck are a doubt about acks instead.
    let is_delaying = seen.evidence.as_ref().is_some_and(|it| {
        it.backlogs_refused_ms > MAX_BACKLOG_DELAY_MS && it.flushes_stuck_ms <= MAX_FLUSH_STUCK_MS
    });
    require(!is_delaying, Reason::BacklogsDelayed)?;
    let is_settled = layout
        .placement(log)
        .is_some_and(|placement| !placement.is_moving());
    require(
        is_settled && seen.history.segments_to_repair == 0,
        Reason::Moving,
    )
}

/// While the membership changes, a commit needs a quorum of the old voters too.
pub(crate) fn halves(seen: &LogStatus) -> impl Iterator<Item = &[ServerId]> {
    let outgoing = Some(&seen.replica.outgoing[..]).filter(|voters| !voters.is_empty());
    [&seen.replica.voters[..]].into_iter().chain(outgoing)
}

/// Whether a voter is live, is recovered, and has synced what was committed a second ago.
pub(crate) fn is_sound(voter: ServerId, seen: &LogStatus, layout: &Layout) -> bool {
    let mut followers = seen
        .replica
        .followers
        .iter()
        .filter(|it| it.server == voter);
    let is_the_leader = voter == seen.seen_by && seen.replica.recovered;
    (is_the_leader || followers.any(|it| it.live && it.recovered && it.caught_up))
        && !layout.removed.contains(&voter)
}

/// Whether the leader has heard from the process that is running now, as far as can be told.
pub(crate) fn is_current(server: ServerId, census: &Census, servers: &Servers) -> bool {
    let run = servers.get(&server).map(|status| status.run);
    census
        .heard
        .iter()
        .any(|it| it.server == server && run.is_none_or(|run| run == it.run))
}

pub(crate) fn is_verified(server: ServerId, census: &Census) -> bool {
    census
        .heard
        .iter()
        .any(|it| it.server == server && it.is_verified)
}

fn seconds_until_verified(server: ServerId, servers: &Servers) -> Option<u64> {
    match servers.get(&server)?.scrub {
        Scrub::Reading { seconds_left } => Some(seconds_left + 1),
        Scrub::Verified => Some(1),
        Scrub::Unlisted => None,
    }
}

fn with_forecast(doubt: Doubt, servers: &Servers) -> Doubt {
    match doubt.reason {
        Reason::Unverified(server) => Doubt {
            known_within_s: seconds_until_verified(server, servers),
            ..doubt
        },
        _ => doubt,
    }
}

fn census_of(evidence: &ShardEvidence) -> Result<&Census, Reason> {
    evidence.census.as_ref().ok_or(Reason::Unchecked)
}

fn passed(check: Check, failure: Reason) -> Shown {
    match check {
        Check::Passed => Ok(()),
        Check::Pending => Err(Reason::Unchecked),
        Check::Failed => Err(failure),
    }
}

fn require(holds: bool, otherwise: Reason) -> Shown {
    if holds { Ok(()) } else { Err(otherwise) }
}
