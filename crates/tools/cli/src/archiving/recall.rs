//! What only the archive, or the authority's folder, may know once most servers are lost.

use anyhow::bail;
use api::{ArchiveProbe, ProbeStep, PublicDirectory};
use authority::{Paths, UnnotedMoves};
use directory::{Archive, ServerId};
use storage::ownership::Move;

use super::ownership::ask_any;
use crate::{consent::Consent, group::Group};

/// Gives the group the records of credentials in its backups. Those count for nothing once their root has been replaced.
pub fn recall_credentials(
    group: &mut Group,
    seen: &PublicDirectory,
    consent: &Consent,
) -> anyhow::Result<()> {
    let layout = &seen.layout;
    for (region, url) in seen.archive.iter().flat_map(Archive::stores) {
        let is_there = |it: &_| *layout.region_of(layout.shards[it].placement.home) == region;
        for shard in layout.open_shards().filter(is_there) {
            let probe = ArchiveProbe {
                url: url.clone(),
                token: 0,
                step: ProbeStep::Recall { shard },
            };
            match ask_any(group, layout, &region, &probe).map(|it| it.credentials) {
                Ok(None) => {}
                Ok(Some(records)) => _ = group.ask(|server| server.publish(&records))?,
                Err(why) => {
                    consent.ask(&format!(
                        "The backups in {} cannot be read: {why}. Any revocation of a credential that only they and the lost \
                         servers have would be undone, so repeat those afterwards.",
                        url.escape_debug()
                    ))?;
                    break;
                }
            }
        }
    }
    Ok(())
}

/// Servers that missed a move would read the old store's backups, and that store may have no note to stop them.
pub fn check_missed_no_move(
    paths: &Paths,
    seen: &PublicDirectory,
    lost: &[ServerId],
) -> anyhow::Result<()> {
    let unnoted = UnnotedMoves::<Move>::read(paths, seen.group)?;
    let Some(archive) = &seen.archive else {
        return Ok(());
    };
    let (mut options, mut left) = (String::new(), None);
    for (region, url) in archive.stores() {
        // `recover` gives the survivors' old settings a new epoch.
        let is_recovered = archive.unconfirmed.contains(&region);
        let note = (unnoted.notes.get(url)).filter(|it| {
            !it.other.is_empty()
                && (is_recovered || it.is_since(seen.signed.history_rank(), archive.epoch))
        });
        left = left.or(note.map(|_| url));
        let region = region.0.map_or(String::new(), |it| format!("{it}="));
        options += &format!(" --archive '{region}{}'", note.map_or(url, |it| &it.other));
    }
    if let Some(left) = left {
        bail!(
            "the servers that are left missed the move from {left}, whose backups lack later revocations and erasures. Nothing \
             was changed. First run `wrenfield recover {}{options}`, or give any store that the group went to after that. \
             Only if the move never took effect, delete {} instead",
            Vec::from_iter(lost.iter().map(ServerId::to_string)).join(" "),
            unnoted.file.display()
        );
    }
    Ok(())
}
