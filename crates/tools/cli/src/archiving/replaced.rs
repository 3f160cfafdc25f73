//! Keeps the root key from signing a new handshake key for a group that a restored one has replaced.
//!
//! Vehicles trust whichever key was signed last. A copy of the authority's folder from before the restore cannot know of
//! it, but the store has its note.

use anyhow::bail;
use api::{ArchiveProbe, ProbeStep, PublicDirectory};
use directory::{Archive, RestoredAs, Roots};
use storage::restore::note::Note;

use super::ownership::ask_any;
use crate::group::Group;

/// A root that is about to take over.
#[derive(Clone, Copy)]
pub struct NextRoot {
    pub number: u8,
    pub replaces_a_stolen_one: bool,
}

/// A store that cannot be asked must not hold up a cure. It is told of any `next_root` first, since no later note by the
/// present root will stop the group. If it cannot be told now, the servers tell it once they can.
pub fn check_is_not_replaced(
    group: &Group,
    seen: &PublicDirectory,
    roots: &Roots,
    next_root: Option<NextRoot>,
) -> anyhow::Result<()> {
    let mut has_a_witness = false;
    for (region, url) in seen.archive.iter().flat_map(Archive::stores) {
        let probe = |next_root: Option<NextRoot>| ArchiveProbe {
            url: url.clone(),
            token: 0,
            step: ProbeStep::FindRestore {
                next_root: next_root.map(|it| it.number),
                is_stolen: next_root.is_some_and(|it| it.replaces_a_stolen_one),
            },
        };
        let ask = |next_root| ask_any(group, &seen.layout, &region, &probe(next_root));
        let probed = match ask(next_root) {
            // Survivors that cannot know who has been revoked leave no note, but can still read one.
            Err(_) if next_root.is_some() => ask(None),
            probed => probed,
        };
        has_a_witness |= probed.is_ok();
        if let Some(note) = probed.unwrap_or_default().restored
            && [roots.current(), roots.successor()]
                .iter()
                .any(|root| note.is_from(seen.group, root))
        {
            bail!(
                "{} shows that this group was restored as group {:016x}, whose vehicles a new key would draw back. This \
                 group was not changed. Give the new one's folder as --dir. If that restore was abandoned, or was a thief's, delete {} \
                 from the store",
                url.escape_debug(),
                note.value.group,
                RestoredAs::path(seen.group)
            );
        }
    }
    if !has_a_witness {
        eprintln!(
            "warning: no store can say whether this group has been restored from another copy of authority/. If it has, a \
             new key draws vehicles back to this one: stop its servers, and run `wrenfield rekey --fresh` on the restored group"
        );
    }
    Ok(())
}
