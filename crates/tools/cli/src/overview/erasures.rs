//! Which erased reports may still be somewhere, and what they are waiting for.

use std::time::Duration;

use api::{Client, ErasureStatus, GroupStatus};
use directory::{Erasures, Leftover, PurgePace};

use super::{Log, Overview};
use crate::{group::Group, text};

/// `status --json` has every shard's.
const MAX_SHARDS_SHOWN: usize = 8;

/// `status` must work without the authority's folder, which is often offline.
pub fn untended(paths: &authority::Paths, status: &api::GroupStatus) -> Vec<directory::LogId> {
    let forgotten =
        (status.archive.as_ref()).and_then(|_| paths.forgotten_roots(&status.layout).ok());
    forgotten
        .into_iter()
        .flatten()
        .map(directory::LogId::Shard)
        .collect()
}

pub fn about_untended_objects(untended: &[directory::LogId]) -> Option<String> {
    (!untended.is_empty()).then(|| {
        format!(
            "An unsafe recovery forgot the site of {}. Whatever that had archived is neither purged nor expired until \
             you `wrenfield add` the site again.",
            text::logs(untended)
        )
    })
}

impl Overview {
    /// The longest waits come first.
    pub(super) fn about_erasures(&self) -> Vec<String> {
        let mut shards = Vec::from_iter(self.shards.iter().filter(|it| {
            let erasures = &it.history.erasures;
            erasures.outstanding > 0 || !erasures.servers.is_empty()
        }));
        shards.sort_by_key(|it| std::cmp::Reverse(age_of(&it.history.erasures)));
        let more = shards.split_off(shards.len().min(MAX_SHARDS_SHOWN));
        let more = (!more.is_empty()).then(|| {
            let shards = text::count(more.len(), "more shard");
            format!("Erasures are outstanding in {shards}. `wrenfield status --json` lists them.")
        });
        let elsewhere = (!self.unpurged.is_empty()).then(|| {
            format!(
                "Erased reports may remain where no purge reaches: {}. Wipe each, and run `wrenfield declare-wiped`.",
                text::list(self.unpurged.iter().map(|it| it.describe(self.servers.iter().map(|it| it.id))))
            )
        });
        let paces = (self.shards.iter()).map(|it| (it.id, it.history.erasures.pace));
        shards
            .into_iter()
            .map(about)
            .chain(more)
            .chain(self.about_the_original())
            .chain(elsewhere)
            .chain(about_the_pace(paces))
            .collect()
    }
}

/// The leftovers, if anything has been purged. The rest of the status is worth giving even if they cannot be had.
pub(super) fn unpurged(group: &mut Group, status: &GroupStatus) -> Vec<Leftover> {
    let mut logs = status.logs.iter().flat_map(|(_, seen)| seen);
    let has_purged = logs.any(|it| it.history.erasures_finished > 0);
    let directory = has_purged.then(|| group.ask(Client::directory).ok());
    (directory.flatten()).map_or_else(Vec::new, |it| Vec::from_iter(it.leftovers))
}

/// Of the shard that is nearest to the size at which its erasures would be late.
fn about_the_pace(paces: impl Iterator<Item = (directory::LogId, PurgePace)>) -> Option<String> {
    let near = Vec::from_iter(paces.filter(|(_, it)| it.is_near_the_limit()));
    let (id, pace) = near.iter().max_by_key(|(_, it)| it.duration())?;
    let source = match pace.bytes_per_s {
        0 => {
            "None of its purges has been timed, so that is a guess until you next use `purge` or `erase --now`."
        }
        _ => "Shorten the retention, or use a bucket that copies ranges faster.",
    };
    let others = match near.len() - 1 {
        0 => String::new(),
        more => format!(
            " It is much the same in {}.",
            text::count(more, "more shard")
        ),
    };
    Some(format!(
        "Erasures in {id} {} their 30 days once its archive is over {}, and it has {}. A purge would take {}, at {}/s. {source}{others}",
        if pace.duration() > PurgePace::LIMIT {
            "MISS"
        } else {
            "will miss"
        },
        text::bytes(pace.max_bytes()),
        text::bytes(pace.archived_bytes),
        text::span(pace.duration()),
        text::bytes(pace.bytes_per_s_or_assumed()),
    ))
}

fn age_of(erasures: &ErasureStatus) -> Duration {
    Duration::from_secs(erasures.oldest.first().map_or(0, |it| it.age_s))
}

fn about(shard: &Log) -> String {
    let (id, erasures) = (shard.id, &shard.history.erasures);
    let (servers, age) = (text::servers(&erasures.servers), age_of(erasures));
    let Some(oldest) = erasures.oldest.first() else {
        return format!(
            "Checking the disk of {servers} for reports that were erased from {id}, in case it is an old one."
        );
    };
    let sessions = erasures.oldest.iter().map(|it| match &it.name {
        Some(name) => format!("{} ({name})", it.session),
        None => it.session.to_string(),
    });
    let unlisted = erasures.outstanding - erasures.oldest.len() as u64;
    let sessions = text::list(sessions.chain((unlisted > 0).then(|| format!("{unlisted} more"))));
    let segments = text::count(erasures.segments, "segment");
    let awaited = [
        (erasures.segments > 0).then(|| format!("{segments} to be written again")),
        (!erasures.servers.is_empty()).then(|| format!("the disk of {servers}")),
        erasures
            .archive
            .then(|| "the archive, whose old objects go once no backup or table names them".into()),
    ];
    let awaited = Vec::from_iter(awaited.into_iter().flatten());
    let progress = match awaited[..] {
        _ if !oldest.is_due => format!(
            "The purge begins in {}, or on `wrenfield purge {}`.",
            text::span(erasures.pace.wait().saturating_sub(age)),
            text::vehicle(oldest.session, &oldest.name)
        ),
        [] => "The purge is under way.".into(),
        _ => format!("The purge is waiting for {}.", text::list(awaited)),
    };
    let overdue = if age > Erasures::DEADLINE {
        "OVERDUE. "
    } else {
        ""
    };
    format!(
        "{overdue}Erased up to {} ago, and not yet gone from {id}: session {sessions}. {progress}",
        text::span(age)
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_is_named_well_before_its_archive_is_too_large_to_purge_in_time() {
        let said = |tebibytes: u64| {
            let pace = PurgePace {
                archived_bytes: tebibytes << 40,
                bytes_per_s: 100 << 20,
            };
            about_the_pace([(directory::LogId::Shard(wire::ShardId(3)), pace)].into_iter())
        };

        assert_eq!(said(70), None);
        let warning = said(75).unwrap();
        assert!(warning.contains("will miss their 30 days once its archive is over 107.1 TiB"));
        assert!(said(110).unwrap().contains("MISS"));
    }
}
