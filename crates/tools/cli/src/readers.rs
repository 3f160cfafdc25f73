//! Reading the feed in parallel: a thread for each shard, each asking a server that holds it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::mpsc::{self, Receiver, SyncSender},
    thread,
    time::{Duration, SystemTime},
};

use anyhow::{Context, bail};
use api::{Cursor, FeedPage, GroupTime, Refusal, WallTime};
use wire::ShardId;

use crate::{group::Group, overview::reports_in};

/// Pages that have been fetched and not yet taken, beside one for each reader. About 16 MB.
const MAX_PAGES_WAITING: usize = 16;
/// How long a reader that has caught up waits before it asks again.
const REST: Duration = Duration::from_millis(100);

/// The flags that say which reports to read.
#[derive(clap::Args)]
pub struct Selection {
    /// Start at this time, like 2027-01-04T16:00:00Z or a `received_ms`, or this long ago, like 15min [default: the oldest kept]
    #[arg(long, value_name = "WHEN", value_parser = moment)]
    pub since: Option<WallTime>,
    /// Read only these shards, to share the work between processes [default: all]
    #[arg(long, value_name = "N,...", value_delimiter = ',')]
    shards: Vec<u64>,
    /// Pass over history that was abandoned, and say so, instead of stopping at it
    #[arg(long)]
    pub skip_lost: bool,
}

fn moment(text: &str) -> anyhow::Result<WallTime> {
    // Milliseconds since 1970, as in `received_ms` and in a refusal.
    if let Ok(ms) = text.parse() {
        return Ok(WallTime(ms));
    }
    let ago = || SystemTime::now().checked_sub(humantime::parse_duration(text).ok()?);
    let time = humantime::parse_rfc3339_weak(text).ok().or_else(ago);
    let time =
        time.context("give a time in UTC, like 2027-01-04T16:00:00Z, or a span, like 15min")?;
    Ok(WallTime::from_unix(
        time.duration_since(SystemTime::UNIX_EPOCH)
            .unwrap_or_default(),
    ))
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Until {
    /// Every report that was acknowledged before the reading began, and perhaps a few later ones.
    Now,
    Stopped,
}

impl Selection {
    /// Where to start in each shard that is to be read. One that has a cursor in `saved` starts from that.
    pub fn cursors(
        &self,
        group: &mut Group,
        saved: &BTreeMap<ShardId, Cursor>,
    ) -> anyhow::Result<Vec<Cursor>> {
        let all: BTreeSet<_> = group
            .ask(api::Client::directory)?
            .layout
            .shard_ids()
            .collect();
        let chosen: BTreeSet<_> = self.shards.iter().copied().map(ShardId).collect();
        if let Some(shard) = chosen.difference(&all).next() {
            bail!("there is no shard {shard}; `wrenfield status` lists them");
        }
        let start = |shard| {
            saved
                .get(&shard)
                .copied()
                .unwrap_or(Cursor::since(shard, self.since.unwrap_or_default()))
        };
        Ok(if chosen.is_empty() { all } else { chosen }
            .into_iter()
            .map(start)
            .collect())
    }
}

/// Each shard's pages come in order. The readers end when they are done, or when the receiver is dropped.
pub fn read(
    group: &mut Group,
    cursors: &[Cursor],
    until: Until,
    skip_lost: bool,
) -> anyhow::Result<Receiver<anyhow::Result<FeedPage>>> {
    let layout = group.ask(api::Client::directory)?.layout;
    if until == Until::Stopped {
        group.watch_members();
    }
    let (sender, pages) = mpsc::sync_channel(MAX_PAGES_WAITING);
    for &cursor in cursors {
        let placement = layout
            .placement(directory::LogId::Shard(cursor.shard))
            .context("a shard has gone")?;
        // Pages then need not cross the links between servers, which reports need.
        let group = group.preferring(&layout.members[&placement.target[0]]);
        let reader = Reader {
            group,
            cursor,
            skip_lost,
            pages: sender.clone(),
        };
        thread::spawn(move || reader.run(until));
    }
    Ok(pages)
}

struct Reader {
    group: Group,
    cursor: Cursor,
    skip_lost: bool,
    pages: SyncSender<anyhow::Result<FeedPage>>,
}

impl Reader {
    fn run(mut self, until: Until) {
        if let Err(error) = self.read(until) {
            self.pages.send(Err(error)).ok();
        }
    }

    fn read(&mut self, until: Until) -> anyhow::Result<()> {
        let shard = self.cursor.shard;
        let end = match until {
            Until::Now => self.group.ask(|server| server.feed_end(shard))?,
            Until::Stopped => GroupTime(u64::MAX),
        };
        while self.cursor.from < end {
            let fetch = |server: &api::Client| server.feed(self.cursor);
            // Asking the group costs a second call, to check on the server first.
            let page = match (fetch(&self.group.last_to_answer()), until) {
                (Ok(page), _) => page,
                (
                    Err(api::Error::Refused(Refusal::Lost {
                        gap,
                        resume: Some(resume),
                    })),
                    _,
                ) if self.skip_lost => {
                    eprintln!(
                        "shard {shard}: skipping {}, which were abandoned",
                        reports_in(&gap)
                    );
                    self.cursor = *resume;
                    continue;
                }
                (Err(_), Until::Now) => self.group.ask(fetch)?,
                (Err(_), Until::Stopped) => self.group.insist(fetch)?,
            };
            let has_caught_up = page.end.is_some() && page.reports.0.is_empty();
            self.cursor = page.next;
            if self.pages.send(Ok(page)).is_err() {
                break;
            } else if has_caught_up {
                thread::sleep(REST);
            }
        }
        Ok(())
    }
}
