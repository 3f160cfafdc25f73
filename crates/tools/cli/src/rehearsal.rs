//! Keeps from a rehearsal in place what the real group would obey too.
//!
//! The two share a root, and neither a credential's record nor an unsafe recovery names a history. So a thief could take
//! one from a spare machine to the real group. See journal/bug-322-a-rehearsals-revocations-can-be-passed-on.md.

use anyhow::ensure;
use api::PublicDirectory;
use authority::{Authority, Paths};

use crate::{group::Group, survey};

/// Fails if `group`, of which `seen` is the latest directory, is a rehearsal.
pub fn refuse(group: &Group, seen: &PublicDirectory, paths: &Paths) -> anyhow::Result<()> {
    if !is_rehearsed(seen) {
        return Ok(());
    }
    // One server's word is not enough, since a thief could then keep the real group from revoking anything.
    let is_certain = Authority::is_rehearsing(paths).unwrap_or(false) || {
        let members = seen.layout.servers().map(|(id, it)| (id, it.clone()));
        let theirs = survey::ask_each(group, &members.collect(), api::Client::directory);
        theirs.values().all(is_rehearsed)
    };
    ensure!(
        !is_certain,
        "these servers are a rehearsal in place, and were told nothing, since a thief could pass this on from them to \
         the real group. Try it in a rehearsal from the archive, which has a root of its own. If they are to take the \
         real group's place, first run `wrenfield restore --in-place` without --rehearse, on the cold copy again if a \
         log has lost its quorum. If you meant the real group, use its folder, and name one of its servers with --server"
    );
    Ok(())
}

fn is_rehearsed(seen: &PublicDirectory) -> bool {
    (seen.signed.restoration.iter()).any(|it| it.value.is_rehearsal)
}
