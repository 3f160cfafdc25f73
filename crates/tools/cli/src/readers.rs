//! Reading the feed in parallel: a thread for each shard, each asking a server that holds it.
//!
//! Reading begins at the roots. A thread that comes to a split starts one for each child, and ends.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, Once,
        mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender},
    },
    thread,
    time::Duration,
};

use anyhow::{bail, ensure};
use api::{Cursor, FeedPage, GroupTime, Refusal, WallTime, feed::FeedQuery};
use directory::{Bucket, Layout, LogId, Phase};
use wire::ShardId;

use crate::{group::Group, overview::reports_in, sink::Lane, times::moment};

/// Pages that have been fetched and not yet taken, beside one for each reader. About 16 MB.
const MAX_PAGES_WAITING: usize = 16;
/// How long a reader that has caught up waits before it asks again.
const REST: Duration = Duration::from_millis(100);
const LOOK_FOR_ROOTS_EVERY: Duration = Duration::from_secs(5);

/// The flags that say which reports to read.
#[derive(clap::Args)]
pub struct Selection {
    /// Start at this time, like 2027-01-04T16:00:00Z or a `received_ms`, or this long ago, like 15min [default: the oldest kept]
    #[arg(long, value_name = "WHEN", value_parser = moment)]
    pub since: Option<WallTime>,
    /// Read only these shards and all that have split from them, to share the work between processes [default: all]
    #[arg(long, value_name = "N,...", value_delimiter = ',')]
    shards: Vec<u64>,
    /// Pass over history that was abandoned, and say so, instead of stopping at it
    // It lets a reader go on past reports that are lost. The gain was not measured. Off by default, since the answer
    // then has a gap. Turn it on once you have accepted that loss. See
    // journal/bug-047-the-feed-skipped-after-an-unsafe-recovery.md.
    #[arg(long)]
    pub skip_lost: bool,
    /// Read only the roots of this lane, now and as sites are added.
    #[arg(skip)]
    lane: Option<Lane>,
    /// Whether that lane has committed. If it had no roots then, it has no cursors to show that.
    #[arg(skip)]
    has_run: bool,
}

pub fn ensure_in_order(since: Option<WallTime>, until: Option<WallTime>) -> anyhow::Result<()> {
    let is_in_order = until.is_none_or(|until| until > since.unwrap_or_default());
    anyhow::ensure!(is_in_order, "--until must be later than --since");
    Ok(())
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Until {
    /// Every report that was acknowledged before the reading began, and perhaps a few later ones.
    Now,
    /// Likewise, but those with this date or a later one may be left out.
    Date(WallTime),
    Stopped,
}

/// One server's directory may be old, and a reader that went by it would leave out a whole site without a word.
pub fn layout_with_every_root(server: &api::Client) -> Result<Layout, api::Error> {
    server.begin_feed()?;
    Ok(server.directory()?.layout)
}

/// Whether `shard` has sessions to which none of `cursors` leads. A layout that lacks one of them cannot tell.
fn leave_some_out(shard: ShardId, cursors: &[Cursor], layout: &Layout) -> bool {
    let share = |id| Some(1u64 << (Bucket::MAX_DEPTH - layout.shards.get(&id)?.bucket.depth));
    let covered: Option<u64> = cursors.iter().map(|it| share(it.shard)).sum();
    covered.is_some() && covered < share(shard)
}

/// What a page does to its reader's cursors. `None` is for a shard that has been read to its end.
pub fn cursor_moves(page: &FeedPage) -> Vec<(ShardId, Option<Cursor>)> {
    let shard = page.next.shard;
    match page.children.as_deref().copied() {
        None => vec![(shard, Some(page.next))],
        Some([a, b]) => vec![(shard, None), (a.shard, Some(a)), (b.shard, Some(b))],
    }
}

fn roots_in(lane: Option<Lane>, layout: &Layout) -> impl Iterator<Item = ShardId> {
    let roots = layout.roots();
    roots.filter(move |&root| lane.is_none_or(|lane| lane.has(root)))
}

impl Selection {
    pub fn of_lane(lane: Lane, since: Option<WallTime>, skip_lost: bool, has_run: bool) -> Self {
        Self {
            since,
            shards: Vec::new(),
            skip_lost,
            lane: Some(lane),
            has_run,
        }
    }

    /// The layout to begin from. A reader that follows the feed finds any other roots as it goes, but takes them for
    /// ones that have come since its first run. So that run must have them all.
    pub fn layout(
        &self,
        group: &mut Group,
        until: Until,
        saved: &BTreeMap<ShardId, Cursor>,
    ) -> anyhow::Result<Layout> {
        if self.shards.is_empty() && until != Until::Stopped {
            return group.ask(layout_with_every_root);
        }
        // A follower waits out an outage only once it has connected.
        let any = group.ask(api::Client::directory)?.layout;
        match self.shards.is_empty() && saved.is_empty() {
            true => group.insist(layout_with_every_root),
            false => Ok(any),
        }
    }

    /// Where to start reading. A shard for which `saved` has a cursor, or its descendants', goes on from there.
    pub fn cursors(
        &self,
        layout: &Layout,
        saved: &BTreeMap<ShardId, Cursor>,
    ) -> anyhow::Result<Vec<Cursor>> {
        let mut chosen = BTreeSet::from_iter(self.shards.iter().copied().map(ShardId));
        let mut since = self.since.unwrap_or_default();
        let goes_on = chosen.is_empty() && (self.has_run || !saved.is_empty());
        if chosen.is_empty() {
            let saved_roots = saved.keys().map(|shard| shard.prefix().root());
            chosen.extend(roots_in(self.lane, layout).chain(saved_roots));
            // A root that has come since the last run must not start at a later run's `--since 15min`.
            since = if goes_on { WallTime(0) } else { since };
        }
        let mut cursors = Vec::new();
        for &shard in &chosen {
            let is_below = |it: ShardId| {
                it.prefix().root() == shard || layout.ancestry(it).any(|above| above == shard)
            };
            let before = cursors.len();
            cursors.extend(saved.values().filter(|it| is_below(it.shard)));
            if let Some(other) = chosen.iter().find(|&&it| it != shard && is_below(it)) {
                bail!(
                    "shard {other} has split from shard {shard}, and is read with it; leave it out"
                );
            } else if cursors.len() > before {
                ensure!(
                    !leave_some_out(shard, &cursors[before..], layout),
                    "these cursors are for only some of the shards that have split from shard {shard}, so the rest \
                     would never be read; give the --shards that they were made with"
                );
                continue;
            } else if layout.phase(shard).is_none_or(|it| it == Phase::Pending) {
                bail!("there is no shard {shard}; `wrenfield status` lists them");
            }
            // A server that has yet to hear of a split cannot say where its children belong.
            let is_unplaced =
                |it: &&ShardId| it.prefix() == shard.prefix() && layout.phase(**it).is_none();
            if let Some(unplaced) = saved.keys().find(is_unplaced) {
                bail!("the server that answered has not heard of shard {unplaced}; try again");
            }
            // Nor with the oldest that it has kept, which would pass over whatever has expired since that run.
            cursors.push(match goes_on && layout.is_added_root(shard) {
                true => Cursor::new(shard, GroupTime(1)),
                false => Cursor::since(shard, since),
            });
        }
        Ok(cursors)
    }

    /// Each shard's pages come in order, and before its children's. The readers end when they are done, or when the
    /// pages are dropped.
    pub fn read(&self, group: &Group, layout: &Layout, cursors: &[Cursor], until: Until) -> Pages {
        let (alive, dropped) = mpsc::channel();
        let (sender, receiver) = mpsc::sync_channel(MAX_PAGES_WAITING);
        let reader = Reader {
            group: group.clone(),
            until,
            skip_lost: self.skip_lost,
            pages: sender,
            note_of_expiry: Arc::new(Once::new()),
        };
        cursors.iter().for_each(|&it| reader.start(it, layout));
        if until == Until::Stopped && self.shards.is_empty() {
            let roots = cursors.iter().map(|it| it.shard.prefix().root()).collect();
            let lane = self.lane;
            thread::spawn(move || reader.follow_new_roots(roots, lane, &dropped));
        }
        Pages {
            receiver,
            _alive: alive,
        }
    }
}

pub struct Pages {
    pub receiver: Receiver<anyhow::Result<FeedPage>>,
    /// The search for new roots may never send a page, so it goes by this to learn that nobody is listening.
    _alive: Sender<()>,
}

#[derive(Clone)]
struct Reader {
    group: Group,
    until: Until,
    skip_lost: bool,
    pages: SyncSender<anyhow::Result<FeedPage>>,
    note_of_expiry: Arc<Once>,
}

impl Reader {
    /// Reads from `cursor` on a thread of its own.
    fn start(&self, cursor: Cursor, layout: &Layout) {
        let mut reader = self.clone();
        reader.group = self.group.near(LogId::Shard(cursor.shard), layout);
        thread::spawn(move || {
            let Err(error) = reader.read(cursor) else {
                return;
            };
            match error.downcast_ref() {
                Some(api::Error::Refused(Refusal::Layout(directory::LayoutError::GivenUp(
                    log,
                )))) if reader.skip_lost => {
                    eprintln!(
                        "skipping {log}, which was given up and has no server; if it had split, name its children with --shards"
                    );
                }
                _ => drop(reader.pages.send(Err(error))),
            }
        });
    }

    /// A site that is added has roots of its own, to which no cursor leads.
    fn follow_new_roots(
        mut self,
        mut known: BTreeSet<ShardId>,
        lane: Option<Lane>,
        dropped: &Receiver<()>,
    ) {
        while dropped.recv_timeout(LOOK_FOR_ROOTS_EVERY) == Err(RecvTimeoutError::Timeout) {
            let layout = match self.ask(layout_with_every_root) {
                Ok(layout) => layout,
                Err(error) => return drop(self.pages.send(Err(error))),
            };
            for root in roots_in(lane, &layout).filter(|&root| known.insert(root)) {
                // Not from the oldest that is kept, since we may have been held up while some expired.
                self.start(Cursor::new(root, GroupTime(1)), &layout);
            }
        }
    }

    fn ask<T>(
        &mut self,
        call: impl FnMut(&api::Client) -> Result<T, api::Error>,
    ) -> anyhow::Result<T> {
        match self.until {
            Until::Now | Until::Date(_) => self.group.ask(call),
            Until::Stopped => self.group.insist(call),
        }
    }

    fn read(&mut self, mut cursor: Cursor) -> anyhow::Result<()> {
        let shard = cursor.shard;
        let end = match self.until {
            Until::Now | Until::Date(_) => self.ask(|server| server.feed_end(shard))?,
            Until::Stopped => None,
        };
        let query = FeedQuery {
            names: Some(true),
            until_ms: match self.until {
                Until::Date(date) => Some(date),
                _ => None,
            },
            page_bytes: None,
        };
        // Even a shard with nothing new is asked once. It may have a loss to tell of, or a better cursor to give.
        loop {
            let skip_lost = self.skip_lost;
            let fetch = |server: &api::Client| match server.feed_with(cursor, query) {
                Err(api::Error::Refused(Refusal::Lost {
                    gap,
                    resume: Some(resume),
                })) if skip_lost => Ok(Err((gap, resume))),
                answer => answer.map(Ok),
            };
            // Asking the group costs a second call, to check on the server first.
            let page = match fetch(&self.group.last_to_answer()).or_else(|_| self.ask(fetch))? {
                Ok(page) => page,
                Err((gap, resume)) => {
                    eprintln!(
                        "shard {shard}: skipping {}, which were abandoned",
                        reports_in(&gap)
                    );
                    cursor = *resume;
                    continue;
                }
            };
            if cursor.wants_oldest() && page.history_starts > WallTime(0) {
                self.note_of_expiry.call_once(|| {
                    eprintln!("note: some reports have expired, so this begins with the oldest that are kept")
                });
            }
            let has_caught_up = page.end.is_some() && page.reports.0.is_empty();
            let children = page.children.clone();
            cursor = page.next;
            if self.pages.send(Ok(page)).is_err() {
                break;
            } else if let Some(children) = children {
                let layout = self.ask(api::Client::directory)?.layout;
                children.iter().for_each(|&it| self.start(it, &layout));
                break;
            } else if end.is_some_and(|end| cursor.from >= end) {
                break;
            } else if has_caught_up {
                thread::sleep(REST);
            }
        }
        Ok(())
    }
}
