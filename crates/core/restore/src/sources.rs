//! Makes one state of a shard from its backup and its replicas on stopped servers' disks.
//!
//! One source is the *base*. The others are its ancestors, or have *forked* from it, as when snapshots ran on unnoticed.
//! A fork gives its revocations and erasures, and its dates count as lost. So the choice between two forks decides which
//! reports are kept, and never whether an answer is right. See journal/every-restore-a-new-group.md.

use std::collections::{BTreeMap, BTreeSet};

use directory::{Milestone, Phase, SPARE_REPLICAS, Segment, Stretch};
use keys::GroupTime;
use wire::ShardId;

use crate::{
    Tail,
    forestalled::is_forestalled,
    join::join,
    parting::parting,
    refill::{Holding, Place, Refill},
    replay::{Drafted, Replayed, after},
};
use server::{
    Backup, GroupRecord, Rank,
    state::{Stage, State, endings::Witness, restore::Restored},
};

/// What the disks have of one shard.
#[derive(Default)]
pub struct OnDisks {
    pub replicas: Vec<Replayed>,
    pub tails: Vec<Tail>,
}

impl OnDisks {
    /// A backup in a store that an unsafe recovery forgot counts like a snapshot, if it has reports that the `latest` lacks.
    pub fn given_up(backup: &Backup, latest: &Backup) -> Option<Self> {
        let (replica, ours) = (Replayed::of_backup(backup)?, State::at(&latest.checkpoint));
        let theirs = &replica.state;
        let has_more = stretch(theirs, &backup.group) < stretch(&ours, &latest.group)
            && parting(theirs, &ours).is_some_and(|at| at < theirs.timeline.end);
        has_more.then(|| Self {
            replicas: vec![replica],
            tails: Vec::new(),
        })
    }
}

pub(crate) type Merged = BTreeMap<ShardId, (Backup, Option<Refill>)>;

/// A shard that no disk has keeps its backup, and has no refill.
pub fn merge(
    backups: BTreeMap<ShardId, Backup>,
    disks: impl IntoIterator<Item = (ShardId, OnDisks)>,
) -> Merged {
    let mut by_shard = BTreeMap::<_, OnDisks>::new();
    let mut unlisted = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
    for (shard, OnDisks { replicas, tails }) in disks {
        let all = by_shard.entry(shard).or_default();
        all.replicas.extend(replicas);
        for tail in tails {
            if tail.group.layout.shards.contains_key(&shard) {
                all.tails.push(tail);
            } else if let Some(heir) = tail.listed_ancestor() {
                unlisted
                    .entry(heir)
                    .or_default()
                    .entry(shard)
                    .or_default()
                    .push(tail);
            }
        }
    }
    for (heir, descendants) in unlisted {
        let tails = &mut by_shard.entry(heir).or_default().tails;
        tails.extend(Tail::of_descendants(descendants.into_values()));
    }
    by_shard.retain(|_, it| !it.replicas.is_empty() || !it.tails.is_empty());
    let mut merged = Merged::from_iter(backups.into_iter().map(|(id, it)| (id, (it, None))));
    // A parent's id is lower than its children's.
    for (shard, mut disks) in by_shard {
        disks.tails.sort_by_key(Tail::order);
        let backup = merged.remove(&shard).map(|it| it.0);
        let made = match backup.is_some() || !disks.replicas.is_empty() {
            true => merge_one(shard, backup, &disks),
            false => merge_tails_alone(shard, &disks, &merged),
        };
        merged.extend(made.map(|(base, refill)| (shard, (base, Some(refill)))));
    }
    merged
}

/// For a shard that no checkpoint has. `None` unless its log or a directory shows that it has opened.
fn merge_tails_alone(shard: ShardId, disks: &OnDisks, others: &Merged) -> Option<(Backup, Refill)> {
    fn at_first(shard: ShardId, group: &GroupRecord, others: &Merged) -> Option<Restored> {
        let listed = group.layout.shards.get(&shard)?;
        Some(match (others.get(&shard), listed.parent) {
            (Some((it, _)), _) => super::read(it),
            (None, Some(up)) => at_first(up, group, others)?.child(up, shard, listed.bucket),
            (None, None) => Restored::empty(shard),
        })
    }
    let group = (disks.tails.iter().map(|it| &*it.group)).max_by_key(|it| it.recency())?;
    let log_number = group.layout.shards.get(&shard)?.log_number;
    let checkpoint = at_first(shard, group, others)?.into_start_of_log(log_number);
    let State { time, calendar, .. } = State::at(&checkpoint);
    let start = Backup {
        shard,
        rank: Rank {
            time,
            ..Rank::default()
        },
        date: calendar.date_of(time),
        group: group.clone(),
        checkpoint,
        tag: None,
    };
    let gap_from = Some(start.date);
    let (base, refill) = merge_one(shard, Some(start), disks)?;
    let has_opened = group.layout.phase(shard) >= Some(Phase::Open)
        || !refill.holdings.is_empty()
        || !refill.ended.is_empty()
        || base.manifest()?.erasures.count() > 0;
    has_opened.then_some((base, Refill { gap_from, ..refill }))
}

/// Also returns the replica that it is made from, unless that is the backup.
fn choose_base<'a>(
    shard: ShardId,
    stored: Option<&(State, Backup)>,
    replicas: &'a [Replayed],
    tails: &[Tail],
) -> Option<(Option<&'a Replayed>, Backup)> {
    let in_the_store = stored.map(|(state, it)| (state, &it.checkpoint));
    let all = (replicas.iter().map(Replayed::source)).chain(in_the_store);
    let gives_way = |source, could_serve| is_forestalled(source, could_serve, all.clone(), tails);
    let choose = |may_join: bool| {
        let outdoes = |disk: &Replayed, (state, it): &(State, Backup)| {
            let others = [disk.source()].into_iter();
            goes_on_from(disk, state, it)
                || may_join && is_forestalled((state, &it.checkpoint), true, others, tails)
        };
        let standing = Vec::from_iter(replicas.iter().filter(|it| {
            it.could_serve() && !may_join || !gives_way(it.source(), it.could_serve())
        }));
        let chosen =
            best_of(standing.into_iter()).filter(|disk| stored.is_none_or(|it| outdoes(disk, it)));
        let base = match chosen {
            Some(disk) => disk.as_backup(shard),
            None => stored?.1.clone(),
        };
        Some((chosen, base))
    };
    let (chosen, mut base) = choose(true)?;
    let recency = |it: &State| (it.ledger.unsafe_recoveries(), it.time);
    let served = replicas.iter().filter(|it| it.could_serve());
    let recovered = (served.map(Replayed::source).chain(in_the_store))
        .filter(|it| gives_way(*it, true))
        .max_by_key(|it| recency(it.0));
    let state = State::at(&base.checkpoint);
    if let Some((_, later)) = recovered.filter(|it| recency(it.0) > recency(&state)) {
        // The source that it gave way to need not be the best of those that are left.
        match join(&base.checkpoint, later) {
            Some(both) => base.checkpoint = both,
            None => return choose(false),
        }
    }
    Some((chosen, base))
}

/// `None` if there is neither a backup nor a replica.
fn merge_one(
    shard: ShardId,
    backup: Option<Backup>,
    OnDisks { replicas, tails }: &OnDisks,
) -> Option<(Backup, Refill)> {
    let stored = backup.map(|it| (State::at(&it.checkpoint), it));
    let (chosen, mut base) = choose_base(shard, stored.as_ref(), replicas, tails)?;
    let state = State::at(&base.checkpoint);
    let (before, base_end) = (base.checkpoint.clone(), super::last_entry(&base));
    let last = chosen.map_or(base_end, Replayed::last);
    let forked_at = |tail: &Tail| {
        let earlier = tail
            .earlier
            .as_ref()
            .filter(|it| it.stage != Stage::Importing)?;
        parting(earlier, &state).filter(|at| *at <= earlier.time)
    };
    let (mut end, mut taken) = (last, BTreeSet::new());
    let (later, gaps): (Vec<_>, Vec<_>) = (tails.iter().filter(|it| forked_at(it).is_none()))
        .filter_map(|it| it.extend(&mut base, &mut end, &mut taken))
        .unzip();
    let mut restored = super::read(&base);

    // The root key has accepted the loss of earlier stretches, and the base has repeated those of their endings that a backup had.
    let (history, recoveries) = stretch(&state, &base.group);
    // One that has never heard of the store found none to repeat.
    let repeated = match stored.is_some() && state.manifest.archive_epoch == 0 {
        true => 0,
        false => state.ledger.endings_repeated,
    };
    let repeated_before = (history, recoveries.min(repeated));
    let mut ended = Vec::new();
    let others = replicas.iter().map(|it| {
        (
            &it.state,
            &*it.group,
            &it.checkpoint,
            it.ended_nothing_after,
            Witness::Fork,
        )
    });
    // Only a backup is tagged, so no disk may undo what that has ended.
    let outdone = stored
        .iter()
        .filter(|_| chosen.is_some() || !taken.is_empty());
    // A shard that owes its endings has changed no key and has not split, so it takes them as it was about to.
    let witness = match state.ledger.owes_endings() && state.stage.children().is_none() {
        true => Witness::Backup,
        false => Witness::Fork,
    };
    let outdone = outdone.map(|(state, it)| {
        (
            state,
            &it.group,
            &it.checkpoint,
            GroupTime(u64::MAX),
            witness,
        )
    });
    for (theirs, group, sessions, ended_nothing_after, witness) in outdone.chain(others) {
        let is_lost = stretch(theirs, group) < repeated_before;
        let witness = if is_lost { Witness::Lost } else { witness };
        let forked_at = parting(theirs, &state).filter(|it| *it <= theirs.time);
        // Most forks are only a few entries that were never committed. The base may since have ended an older revocation.
        if ended_nothing_after >= forked_at.unwrap_or(GroupTime(u64::MAX)) {
            ended.extend(restored.take_endings_of(theirs, sessions, witness, forked_at));
        }
        forked_at
            .filter(|_| !is_lost)
            .inspect(|at| restored.lose_the_dates_at(theirs, *at..after(theirs.time)));
    }
    for tail in tails {
        let recoveries = (tail.earlier.as_ref()).map(|it| it.ledger.unsafe_recoveries());
        let recoveries = recoveries.unwrap_or(tail.group.layout.unsafe_recoveries.count);
        let counts = (tail.group.signed.history_rank(), recoveries) >= repeated_before;
        let forked = tail.entries.iter();
        let forked = forked.filter(|it| counts && state.line_ends_after(it.time).is_none());
        let lacking = forked.chain(tail.beyond(&state, last)).map(|it| &it.bytes);
        let (applied, lacking): (Vec<_>, Vec<_>) = lacking.partition(|it| taken.contains(*it));
        ended.extend(restored.take_endings_in(&lacking, false, &before));
        // These have given their new keys, each in its place among the revocations.
        let touched = restored.take_endings_in(&applied, true, &before);
        ended.extend(touched.into_iter().filter(|it| restored.has_revoked(*it)));
    }
    restored.doubt_every_blackout();

    let mut commits = commits_in(&state, base_end, &state);
    if let Some((theirs, backup)) = &stored {
        commits.extend(commits_in(theirs, super::last_entry(backup), &state));
    }
    for replica in replicas {
        commits.extend(commits_in(&replica.state, replica.committed, &state));
    }
    let mut holdings = Vec::new();
    if let Some((theirs, backup)) = &stored
        && stretch(theirs, &backup.group) < stretch(&state, &base.group)
    {
        holdings.extend(archived_by(theirs, &state));
    }
    let (mut ends, mut partings, mut forks) = (BTreeSet::new(), BTreeMap::new(), BTreeSet::new());
    for replica in replicas {
        let Some(disk) = replica.disk else { continue };
        // A disk's present replica comes after any that were overtaken.
        let parted = parting(&replica.state, &state).unwrap_or(GroupTime(u64::MAX));
        partings.insert(disk, parted);
        forks.extend((parted <= replica.state.time).then_some(disk));
        let end = match chosen.is_some_and(|it| std::ptr::eq(it, replica)) {
            true => after(state.time),
            false => end_of_agreement(replica, &state, &commits, chosen, replicas),
        };
        ends.insert(end);
        holdings.extend(holdings_of(replica, disk, &state, end));
    }
    let earlier = tails
        .iter()
        .filter_map(|it| it.holding((&state, last), forked_at(it), &commits, replicas));
    for holding in earlier.chain(later) {
        ends.insert(holding.positions.end);
        holdings.push(holding);
    }
    let until = ends.last().copied().unwrap_or_default();
    if chosen.is_none() && (1..state.timeline.end.0).contains(&until.0) {
        // Snapshots of a running group may end within a millisecond.
        restored.lose_the_dates_at(&state, GroupTime(until.0 - 1)..until);
    }
    // The base's objects may then be in either store, under other names.
    if replicas.iter().any(|it| it.disk.is_none()) {
        let forgotten = replicas.iter().filter(|it| it.disk.is_none());
        for theirs in (forgotten.map(|it| &it.state)).chain(stored.iter().map(|it| &it.0)) {
            let archived = archived_before(theirs, limit_of(theirs, &state));
            ends.extend(archived.last().map(|it| it.positions.end));
            holdings.extend(archived);
        }
    }
    let went_its_own_way = |theirs: &State, group: &GroupRecord, committed_until: GroupTime| {
        // Any report of a history that was cut off may have been acknowledged.
        let is_cut_off = stretch(theirs, group) < (history, recoveries);
        let end = if is_cut_off {
            theirs.timeline.end
        } else {
            committed_until
        };
        parting(theirs, &state).is_some_and(|at| at < end)
    };
    let leaves_out_reports = (replicas.iter())
        .any(|it| went_its_own_way(&it.state, &it.group, it.committed_reports_end()))
        || (stored.iter())
            .any(|(theirs, it)| went_its_own_way(theirs, &it.group, theirs.timeline.end));
    let erased = std::mem::take(&mut restored.erasures_taken);
    let outnumbered = std::mem::take(&mut restored.outnumbered);
    let foreign_erasures = std::mem::take(&mut restored.foreign_erasures);
    (base.checkpoint, base.tag) = (restored.into_checkpoint(), None);
    for replica in replicas {
        let log_number = |it: &GroupRecord| it.layout.shards.get(&shard).map(|it| it.log_number);
        if log_number(&replica.group) == log_number(&base.group)
            && replica.group.recency() > base.group.recency()
        {
            base.group = GroupRecord::clone(&replica.group);
        }
    }
    Some((
        base,
        Refill {
            ends,
            partings,
            erased,
            foreign_erasures,
            outnumbered,
            forks,
            leaves_out_reports,
            holdings,
            ended,
            gap_from: gaps.into_iter().flatten().next(),
            ..Refill::default()
        },
    ))
}

pub(crate) fn stretch(state: &State, group: &GroupRecord) -> Stretch {
    (
        group.signed.history_rank(),
        state.ledger.unsafe_recoveries(),
    )
}

/// The one that Raft would elect. But snapshots that serve nobody still hold elections, so a log that is only the start
/// of another is left out first, whatever its term.
fn best_of<'a>(replicas: impl Iterator<Item = &'a Replayed> + Clone) -> Option<&'a Replayed> {
    let stretch = |it: &Replayed| stretch(&it.state, &it.group);
    let is_start_of = |short: &Replayed, long: &Replayed| {
        let last = short.last();
        stretch(short) <= stretch(long)
            && last.index < long.last().index
            && (last.index <= long.checkpointed.index || long.logs(last, short.state.time))
    };
    (replicas.clone())
        .filter(|it| !replicas.clone().any(|other| is_start_of(it, other)))
        .max_by_key(|it| (stretch(it), it.last_term, it.last().index))
}

/// Whether a disk has all that the backup has, or the root key has accepted the loss of that.
fn goes_on_from(disk: &Replayed, stored: &State, backup: &Backup) -> bool {
    let order = stretch(&disk.state, &disk.group).cmp(&stretch(stored, &backup.group));
    let has_it_all = disk.last().index > backup.rank.position.index
        && disk.last_term >= backup.rank.position.term
        && parting(&disk.state, stored).is_none_or(|it| stored.time < it);
    order.is_gt() || order.is_eq() && has_it_all
}

/// The position from which a log may have left the `base`'s line.
fn limit_of(state: &State, base: &State) -> GroupTime {
    let end = after(base.time);
    parting(state, base).map_or(end, |it| it.min(end))
}

/// The last entry of each term that a log is known to have committed, each with the log's [limit](limit_of). The base has
/// every earlier entry of that term before the limit. A state knows where its recent terms ended. Of older ones, and of
/// those before group version 2, it knows only the entries that ended segments.
fn commits_in(state: &State, last: Milestone, base: &State) -> Vec<(Milestone, GroupTime)> {
    let (manifest, limit) = (&state.manifest, limit_of(state, base));
    let ends = manifest.segments().iter().map(|it| manifest.end_of(it));
    let ends = ends.chain(state.term_ends.iter().copied());
    let known = ends.filter(|it| it.index <= last.index).chain([last]);
    let by_term = BTreeMap::from_iter(known.map(|it| (it.term, (it, limit))));
    by_term.into_values().collect()
}

/// A replica's entries, up to the first that the `base` shows a later leader to have overruled.
fn standing<'a>(replica: &'a Replayed, base: &State) -> &'a [Drafted] {
    let ended = base.term_ends.split_last().map_or(&[][..], |it| it.1);
    let is_overruled = |Drafted { at, .. }: &Drafted| {
        let place = ended.binary_search_by_key(&at.term, |it| it.term);
        place.is_ok_and(|it| ended[it].index < at.index)
    };
    let first = replica.entries.iter().position(is_overruled);
    &replica.entries[..first.unwrap_or(replica.entries.len())]
}

/// The replica has just the base's reports before this position.
fn end_of_agreement(
    replica: &Replayed,
    state: &State,
    commits: &[(Milestone, GroupTime)],
    chosen: Option<&Replayed>,
    replicas: &[Replayed],
) -> GroupTime {
    let limit = limit_of(&replica.state, state);
    let ends_an_era =
        |time| time == state.time || state.calendar.blackouts().iter().any(|it| it.start == time);
    let is_in_the_base = |&&Drafted { at, time, .. }: &&Drafted| {
        let follows_it = |&(last, limit): &(Milestone, GroupTime)| {
            last.term == at.term && at.index <= last.index && time < limit
        };
        time < limit
            && (commits.iter().any(follows_it)
                || (replicas.iter()).any(|it| at.index <= it.committed.index && it.logs(at, time))
                || ends_an_era(time)
                || is_on_most_voters(at, time, replicas)
                || chosen.is_some_and(|it| it.logs(at, time)))
    };
    let last = standing(replica, state).iter().rfind(is_in_the_base);
    let end = last.map(|last| {
        let is_in_its_millisecond =
            |it: &Drafted| it.time == last.time && it.at.index > last.at.index;
        let is_split =
            (replicas.iter()).any(|it| standing(it, state).iter().any(is_in_its_millisecond));
        if is_split {
            last.time
        } else {
            after(last.time)
        }
    });
    end.unwrap_or_default().max(replica.logged_from).min(limit)
}

/// Servers save their commit index lazily, so a snapshot may not say so of its last entries. But no later leader can
/// lack an entry that most voters had before they heard of a later term.
/// During a move the voters may be any five of the holders, so all but two of those must have it.
fn is_on_most_voters(at: Milestone, time: GroupTime, replicas: &[Replayed]) -> bool {
    let have_it = || (replicas.iter()).filter(|it| it.heard_term == at.term && it.logs(at, time));
    have_it().any(|Replayed { holders, .. }| {
        let agreeing = have_it().filter(|it| it.holders.is_subset(holders));
        let servers = BTreeSet::from_iter(agreeing.map(|it| it.server));
        holders.difference(&servers).count() <= SPARE_REPLICAS
    })
}

/// What a history that the `base` was cut from had archived of the segments that they share. The base may list those as
/// local or lost, since it adopts or salvages them only once it has enough servers.
fn archived_by(lost: &State, base: &State) -> Vec<Holding> {
    let cuts = base.manifest.cuts.iter();
    let later_cuts = cuts.filter(|it| !lost.manifest.cuts.contains(it));
    let settled = later_cuts.map(|it| it.settled).min().unwrap_or(0);
    let limit = limit_of(lost, base);
    // An object may go on beyond the cut, so it must not be read for a segment that does.
    let shared_until = (base.manifest.segments().iter())
        .filter(|it| it.id.last < settled)
        .map(|it| base.timeline.end_of(it.id.last))
        .filter(|end| *end <= limit)
        .max()
        .unwrap_or_default();
    let mut holdings = archived_before(lost, GroupTime(u64::MAX));
    holdings.retain(|it| !matches!(it.place, Place::Store(it) if base.manifest.is_archived(it.id)));
    for it in &mut holdings {
        it.positions.end = it.positions.end.min(shared_until);
    }
    holdings
}

/// The whole segments that `state` has archived, of those that end by `limit`.
fn archived_before(state: &State, limit: GroupTime) -> Vec<Holding> {
    let (manifest, timeline) = (&state.manifest, &state.timeline);
    let is_whole = |it: &Segment| manifest.lost_reports_in(it.id.flushes()).next().is_none();
    (manifest.segments().iter())
        .filter(|it| it.archived.is_some() && is_whole(it))
        .map(|it| Holding {
            positions: timeline.start_of(it.id.first)..timeline.end_of(it.id.last),
            place: Place::Store(*it),
        })
        .filter(|it| it.positions.end <= limit)
        .collect()
}

fn holdings_of(
    replica: &Replayed,
    disk: usize,
    base: &State,
    end: GroupTime,
) -> impl Iterator<Item = Holding> {
    let agreed = replica
        .segments
        .iter()
        .filter(move |(_, positions)| positions.end <= end);
    let segments = agreed.map(move |(segment, positions)| Holding {
        positions: positions.clone(),
        place: Place::Segment {
            disk,
            segment: *segment,
        },
    });
    let entries = standing(replica, base)
        .iter()
        .take_while(|it| it.time < end);
    segments.chain([Holding {
        positions: replica.logged_from..end,
        place: Place::Log(entries.map(|it| it.bytes.clone()).collect()),
    }])
}
