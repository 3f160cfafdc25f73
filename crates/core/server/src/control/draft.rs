//! The life of the control leader's draft: where it begins, what it always gets, and when it is proposed.

use std::time::Duration;

use directory::{Directory, Invalid};
use keys::Seeds;
use rand_chacha::ChaCha12Rng;
use replication::Replica;

use super::leader::Leader;
use crate::context::{Context, patches::encode};

pub(super) fn begin(committed: Option<&Directory>, cx: &Context) -> Directory {
    match committed {
        Some(committed) => committed.merged(cx.directory()),
        None => Directory::clone(cx.directory()),
    }
}

/// Gives it what no directory may go without: the root's word, and seeds.
pub(super) fn keep_current(
    draft: &mut Directory,
    replica: &Replica,
    cx: &Context,
    rng: &mut ChaCha12Rng,
) {
    if cx.directory().signed.recovered_in() > draft.signed.recovered_in() {
        *draft = draft.merged(cx.directory());
    }
    draft.learn_without_quorum(cx.directory());
    draft.keep_to_the_mandate();
    if replica.is_short() {
        // The lost entries may have raised the age, and what expires cannot be had back.
        draft.retention = None;
    }
    let Some(time) = cx.stamp().map(|stamp| stamp.time()) else {
        return;
    };
    if draft.latest_series() > draft.seeds.series()
        && let Some(secret) = cx.gossip.secret_of(draft.latest_key())
    {
        draft.seeds = Seeds::new(secret.handshake.clone(), &draft.schedule, time, rng);
    }
    draft.seeds.mint_ahead(&draft.schedule, time, rng);
    draft.seeds.erase_ended(&draft.schedule, time);
}

/// Does so if it is time to. Fails if no server would take the draft.
pub(super) fn propose(
    leader: &mut Leader,
    committed: Option<&Directory>,
    replica: &mut Replica,
    cx: &Context,
) -> Result<(), Invalid> {
    if replica.applied() < leader.proposed
        || cx.now < leader.next_proposal
        || committed == Some(&leader.draft)
    {
        return Ok(());
    }
    let series = leader.draft.latest_series();
    let is_new_series = committed.is_some_and(|last| series > last.latest_series());
    if is_new_series && !leader.is_secret_saved(series, replica.is_short(), cx.now) {
        return Ok(());
    }
    let next = Directory {
        version: (leader.draft.version + 1).max(Directory::first_version_of(series)),
        ..leader.draft.clone()
    };
    cx.directory().check(&next)?;
    let encoded = encode(&next);
    let pause = pause_after(encoded.len());
    if let Some(index) = replica.propose(encoded) {
        leader.proposal = Some(next.clone());
        (leader.draft, leader.proposed) = (next, index);
        leader.next_proposal = cx.now + pause;
    }
    Ok(())
}

/// Every server checks and saves each directory whole. So after one of this size, changes are left to gather for as long
/// as 100 kB a second would take, and at most a second. One of about 200 servers or fewer is not worth any delay.
fn pause_after(bytes: usize) -> Duration {
    match bytes {
        ..20_000 => Duration::ZERO,
        _ => Duration::from_millis((bytes as u64 / 100).min(1000)),
    }
}
