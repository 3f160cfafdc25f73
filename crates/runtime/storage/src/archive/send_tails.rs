//! One round of a leader's work on its [tails](crate::tails): it lists them, sends what they lack, and has the old ones deleted.
//!
//! The newest reports go first, since they are in memory, and the archive works on from the oldest. No step's failure
//! stops the next: a full store has room once old tails have gone, and one unreadable segment says nothing of the others.

use std::sync::Arc;

use keys::GroupTime;
use server::{Done, TailErrand, TailName, TailRound, Tailed, unarchived, uncovered};

use super::{
    Work, connect,
    known_tails::{self, Listing},
    old_tails, scrub_tails, spawn,
    tail_writer::{Failed, Sender},
};
use crate::{shared::Shared, tails::Files};

/// So that a long backlog does not keep the newest reports waiting. One tail may take longer.
const BACKLOG_FOR: std::time::Duration = std::time::Duration::from_secs(20);

fn describe(error: Failed) -> String {
    format!("its recent reports cannot be copied to the store: {error}")
}

pub fn send_tails(shared: &Arc<Shared>, round: TailRound) {
    let (shard, made_at) = (round.shard, round.state.time);
    let answer = move |shared: &Shared, outcome| {
        shared.done(Done::Tailed {
            shard,
            made_at,
            outcome,
        })
    };
    let job = move |shared: &Shared| {
        answer(shared, carry_out(shared, &round).map_err(describe));
    };
    if !spawn(shared, Work::Tails(shard), job) {
        answer(shared, Err("an earlier tail has yet to be sent".into()));
    }
}

fn carry_out(shared: &Shared, round: &TailRound) -> Result<Tailed, Failed> {
    let connection = connect(shared, Some(round.epoch))?;
    let (state, shard) = (&*round.state, round.shard);
    let sender = Sender {
        shared,
        connection: &connection,
        shard,
        on_behalf_of: shard,
        epoch: round.epoch,
    };
    if let TailErrand::Unload(positions) = round.errand.clone() {
        if !positions.is_empty() {
            sender.send_entries(round, positions)?;
        }
        return Ok(Tailed::default());
    }
    let cure = shared.directory().map(|it| it.cure()).unwrap_or_default();
    let Listing {
        files: listed,
        hidden,
        start,
    } = known_tails::list(&connection, (shard, state))?;
    let useless = || &scrub_tails::damaged(&connection, round) | &hidden;
    let damaged = useless();
    let counts = |it: &TailName| {
        it.is_of(state)
            && it.key >= cure
            && !it.has_purged(&state.manifest)
            && !damaged.contains(it)
    };
    let whole = (listed.iter().filter(|it| Files::are_whole(it))).map(|it| it.name);
    let mut sound = Vec::from_iter(whole.clone().filter(counts));
    let mut wanted = unarchived(state);
    let names = || listed.iter().map(|it| it.name);
    if round.errand == TailErrand::Tidy {
        let last = names()
            .filter(|it| it.is_of(state) || it.flushes_shared_with(state).is_some())
            .map(|it| it.until)
            .max();
        wanted.end = wanted.end.min(last.unwrap_or_default());
    }
    sound.retain(|it| it.until > wanted.start);

    let in_memory = wanted.start.max(round.entries_from)..wanted.end;
    let mut newest_first = uncovered(in_memory, &sound).into_iter().rev();
    let sent =
        newest_first.try_for_each(|gap| sender.send_entries(round, gap).map(|it| sound.push(it)));
    let has_entries = sent.is_ok();
    let mut failures = Vec::from_iter(sent.err().map(describe));
    // Before anything is deleted in favour of a damaged tail.
    let last_copies = old_tails::to_salvage(state, whole, cure);
    let has_more_to_read =
        scrub_tails::scrub(shared, &connection, round, (&sound, &last_copies), &start);
    let (known, damaged) = (damaged, useless());
    sound.retain(|it| !damaged.contains(it));
    let is_latest = || super::sweep::is_latest(shared, &connection, shard, round.generation);
    let deleted = old_tails::delete(&sender, round, (&listed, &damaged), is_latest);
    let has_more_to_delete = !matches!(deleted, Ok(false));
    failures.extend(
        deleted
            .err()
            .map(|error| format!("its old tails cannot be deleted: {error}")),
    );

    let began = host::time::Instant::now();
    let mut backlog = wanted.start..wanted.end.min(round.entries_from);
    // The leader hears of new damage first, since sending those reports again may fail.
    while damaged.is_subset(&known)
        && let Some(gap) = uncovered(backlog.clone(), &sound).pop()
        && began.elapsed() < BACKLOG_FOR
    {
        let last = state.timeline.flush_at(GroupTime(gap.end.0 - 1));
        let segment = state.manifest.segment_of(last);
        let segment = segment.expect("what is not in memory has been flushed");
        backlog.end = gap.start.max(state.positions_of(segment.id).start);
        match sender.send_segment(state, segment, backlog.end..gap.end) {
            Ok(sent) => sound.push(sent),
            Err(here @ Failed::Here(_)) => failures.push(describe(here)),
            Err(there) => {
                failures.push(describe(there));
                break;
            }
        }
    }
    let first_gap = uncovered(wanted.clone(), &sound).first().map(|it| it.start);
    Ok(Tailed {
        whole_until: first_gap.unwrap_or(wanted.end),
        made_by: sound.iter().map(|it| it.made_at).max(),
        has_more: first_gap.is_some() || has_more_to_delete || has_more_to_read,
        has_entries,
        failure: failures.into_iter().next(),
        is_empty: sound.is_empty() && listed.is_empty(),
        clean_of: match names().any(|it| it.has_purged(&state.manifest)) {
            true => 0,
            false => state.manifest.erasures.rewritten(),
        },
    })
}
