//! Finds the vehicles that `revoke --unregistered` blocked before the group knew them.

use std::collections::BTreeSet;

use anyhow::ensure;
use api::{PublicDirectory, Refusal, Registration};
use wire::{Prefix, SessionId};

use crate::{group::Group, text};

/// Whether the directory lists its name. It still does once a new key has ended the block.
pub fn is_listed(directory: &PublicDirectory, vehicle: &Registration) -> bool {
    let choices = SessionId::new(Prefix(0), vehicle.session.0).choices();
    (choices.iter()).any(|it| directory.blocked_names.contains(it.0))
}

/// Asks their shards, since the directory does not list a session that was blocked by its id, or a name that it had no
/// room for or that a recovery took off.
pub fn at_shards(
    group: &mut Group,
    seen: &PublicDirectory,
    vehicles: &[Registration],
) -> anyhow::Result<BTreeSet<SessionId>> {
    let mut blocked = BTreeSet::new();
    let has_a_shard = |it: &&Registration| seen.layout.shard_of(it.session).is_some();
    let mut vehicles = Vec::from_iter(vehicles.iter().filter(has_a_shard));
    // In this order a call concerns one shard, or very few.
    vehicles.sort_unstable_by_key(|it| it.session);
    for some in vehicles.chunks(Registration::MAX_IN_A_CALL) {
        let mut some = Vec::from_iter(some.iter().copied().cloned());
        while !some.is_empty() {
            let found = group.ask(|server| match server.check_blocks(&some) {
                Err(api::Error::Refused(Refusal::Blocked(found)))
                    if some.iter().any(|it| found.contains(&it.session)) =>
                {
                    Ok(Err(found))
                }
                answer => answer.map(Ok),
            })?;
            match found {
                Err(found) => blocked.extend(found),
                Ok(progress) => {
                    let silent = text::logs(&progress.waiting_for);
                    ensure!(progress.is_done(), "{silent} did not answer");
                    break;
                }
            }
            some.retain(|it| !blocked.contains(&it.session));
        }
    }
    Ok(blocked)
}
