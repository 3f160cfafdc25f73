//! How the archive is doing: how much it holds, how far behind it is, and what is in its way.

use std::{collections::BTreeMap, time::Duration};

use api::GroupStatus;
use directory::{LogId, ServerId};
use health::Reason;
use serde::Serialize;

use super::{Overview, Server};
use crate::{archiving, text};

#[derive(Serialize)]
pub struct Archive {
    url: Option<String>,
    regions: BTreeMap<String, String>,
    /// Each region's store or lack of one, in words.
    #[serde(skip)]
    stores: String,
    after_s: u64,
    paused: bool,
    /// The regions whose stores stay paused after a recovery.
    unconfirmed: Vec<directory::Region>,
    /// Some shard has acted on later settings than these, so the control group must have lost them.
    #[serde(skip)]
    is_outdated: bool,
    /// Of history that is in the store.
    bytes: u64,
    /// How long ago the oldest history that is still on local disks was due to go.
    behind_s: u64,
    /// The age of the oldest report that a restore from the store alone would lack, if every shard knows that.
    lacks_s: Option<u64>,
    /// Objects that are missing from the store, or fail their checksums.
    damaged: Vec<String>,
    /// Objects that the store would not give, though it is not known to have lost them.
    refused: Vec<String>,
    /// Why each of these servers cannot use the store.
    failures: BTreeMap<ServerId, String>,
    /// Why each of these shards' last upload or deletion failed.
    obstacles: Vec<(LogId, String)>,
}

/// Shards in a region that has no store do not count.
fn lacks_s(status: &GroupStatus) -> Option<u64> {
    let (layout, archive) = (&status.layout, status.archive.as_ref()?);
    let has_a_store = |log| {
        let home = layout.placement(log).map(|it| layout.region_of(it.home));
        log != LogId::Control && home.and_then(|it| archive.url_in(it)).is_some()
    };
    let mut shards = status.logs.iter().filter(|it| has_a_store(it.0));
    shards.try_fold(0, |most, (_, seen)| {
        Some(seen.as_ref()?.archive.lacks_s?.max(most))
    })
}

impl Archive {
    pub(super) fn new(status: &GroupStatus, servers: &[Server]) -> Option<Self> {
        let directory::Archive {
            url,
            regions,
            after_s,
            paused,
            epoch,
            ..
        } = status.archive.clone()?;
        let unconfirmed = status.archive.as_ref()?.unconfirmed_in(&status.layout);
        let shards = || {
            status
                .logs
                .iter()
                .filter_map(|(log, seen)| Some((*log, &seen.as_ref()?.archive)))
        };
        let failure = |server: &Server| {
            Some((
                server.id,
                server.counters.as_ref()?.storage.archive.failure.clone()?,
            ))
        };
        Some(Self {
            url,
            regions,
            stores: archiving::describe(status.archive.as_ref()?, &status.layout),
            after_s,
            paused,
            unconfirmed: unconfirmed.cloned().collect(),
            is_outdated: shards().any(|(_, shard)| shard.epoch > epoch),
            bytes: shards().map(|(_, shard)| shard.bytes).sum(),
            behind_s: shards().map(|(_, shard)| shard.behind_s).max().unwrap_or(0),
            lacks_s: lacks_s(status),
            damaged: shards()
                .flat_map(|(_, shard)| shard.damaged.clone())
                .collect(),
            refused: shards()
                .filter_map(|(_, shard)| shard.refused.clone())
                .collect(),
            failures: servers.iter().filter_map(failure).collect(),
            obstacles: shards()
                .filter_map(|(log, shard)| Some((log, shard.obstacle.clone()?)))
                .collect(),
        })
    }

    fn lag(&self) -> String {
        match self.behind_s {
            0 => "up to date".into(),
            behind_s => format!("{} behind", text::span(Duration::from_secs(behind_s))),
        }
    }
}

impl Overview {
    pub fn archive_line(&self) -> Option<String> {
        let archive @ Archive {
            stores,
            after_s,
            paused,
            bytes,
            ..
        } = self.archive.as_ref()?;
        let (after, paused) = (
            humantime::format_duration(Duration::from_secs(*after_s)),
            match &archive.unconfirmed[..] {
                _ if *paused => "paused and ".into(),
                [] => String::new(),
                regions => format!("paused for {}, and ", text::list(regions)),
            },
        );
        let lack = match archive.lacks_s {
            None => String::new(),
            Some(0) => "; it has every report".into(),
            Some(lacks_s) => format!(
                "; it lacks the last {} of reports",
                text::span(Duration::from_secs(lacks_s))
            ),
        };
        Some(format!(
            "{stores} takes history after {after}, holds {}, and is {paused}{}{lack}",
            text::bytes(*bytes),
            archive.lag()
        ))
    }

    pub(super) fn about_damaged_objects(&self) -> Option<String> {
        let remedy = self.doubt_about_missing_objects.unwrap_or(
            "First check that every server sees the whole store. Then put them back from a backup, or from an earlier \
             version in the bucket",
        );
        Some(format!(
            "Missing from the archive, or damaged there: {}. Reads that need them fail. {remedy}.",
            text::list(&self.archive.as_ref()?.damaged)
        ))
    }

    pub(super) fn about_reading_the_archive(&self, logs: &[LogId]) -> String {
        let logs = text::logs(logs);
        let Some(Archive { refused, .. }) = &self.archive else {
            return format!(
                "History is in an archive that the group has forgotten: {logs}. Run `wrenfield archive set` with its URL."
            );
        };
        let example = refused
            .first()
            .map(|object| format!(", such as {object}"))
            .unwrap_or_default();
        format!(
            "The store does not give the archived history of {logs}{example}. Queries that need it fail. If the store \
             is up, look for a rule that moves objects to cold storage, or for a key or a permission that has gone."
        )
    }

    pub(super) fn first_obstacle(&self) -> Option<String> {
        let obstacles = self.archive.as_ref()?.obstacles.iter();
        let (log, why) = obstacles.min_by_key(|it| !api::ArchiveProgress::is_a_fault(&it.1))?;
        Some(format!("The archive of {log} is held up: {why}"))
    }

    /// That is no fault, so nothing else tells of it.
    pub(super) fn about_the_original(&self) -> Option<String> {
        let mut obstacles = self.archive.as_ref()?.obstacles.iter();
        let (log, why) = obstacles.find(|it| !api::ArchiveProgress::is_a_fault(&it.1))?;
        Some(format!("The purge of {log} is held up: {why}."))
    }

    pub(super) fn about_archiving(&self) -> Option<String> {
        let archive = self.archive.as_ref()?;
        let cause = if let Some(why) = archive.failures.values().next() {
            let servers = if archive.failures.len() == 1 {
                "Server"
            } else {
                "Servers"
            };
            let ids = text::list(archive.failures.keys());
            format!("{servers} {ids} cannot use the archive, so reads that need it may fail: {why}")
        } else if let Some(obstacle) = self.first_obstacle() {
            obstacle
        } else if archive.is_outdated {
            "Shards know of later settings for the archive. If that lasts, run `wrenfield archive set` again"
                .into()
        } else if archive.paused {
            "The archive is paused until `wrenfield archive set` is run".into()
        } else if !archive.unconfirmed.is_empty() {
            format!(
                "Since `recover`, the archive is paused for {}. Run `wrenfield archive set --region` with your store \
                 for each. If one has none of yours, run `wrenfield recover --archive` with the others' stores",
                text::list(&archive.unconfirmed)
            )
        } else if self.has_doubt(Reason::ArchiveHeldUp) {
            "Uploads are slow, or are waiting for history to be repaired".into()
        } else if self.has_doubt(Reason::CannotUseArchive) {
            format!(
                "The last request to the archive failed on {}",
                text::servers(&self.servers_with(Reason::CannotUseArchive))
            )
        } else {
            return None;
        };
        let disks = self.outlook();
        Some(format!(
            "{cause}. Meanwhile history stays on local disks: the archive is {}, and {disks}.",
            archive.lag()
        ))
    }
}
