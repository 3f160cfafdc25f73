//! Reading the feed in parallel: a thread for each shard, each asking a server that holds it.
//!
//! Reading begins at the roots. A thread that comes to a split starts one for each child, and ends.

use std::{
    collections::BTreeSet,
    io::{self, Write},
    sync::{
        Arc, Once,
        mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender},
    },
    thread,
    time::Duration,
};

use api::{Cursor, FeedPage, GroupTime, Refusal, WallTime, feed::FeedQuery};
use directory::{Layout, LogId};
use wire::ShardId;

use crate::{
    group::Group,
    overview::reports_in,
    selection::{Selection, Starts, Until, layout_with_every_root},
};

/// Pages that have been fetched and not yet taken, beside one for each reader. About 16 MB.
const MAX_PAGES_WAITING: usize = 16;
/// How long a reader that has caught up waits before it asks again.
const REST: Duration = Duration::from_millis(100);
const LOOK_FOR_ROOTS_EVERY: Duration = Duration::from_secs(5);
const LOOK_FOR_AN_OBJECT_EVERY: Duration = Duration::from_secs(10);

pub fn ensure_in_order(since: Option<WallTime>, until: Option<WallTime>) -> anyhow::Result<()> {
    let is_in_order = until.is_none_or(|until| until > since.unwrap_or_default());
    anyhow::ensure!(is_in_order, "--until must be later than --since");
    Ok(())
}

/// For a read by date that begins near the `end` of a lost span.
pub fn warn_of_a_loss_until(end: WallTime) {
    eprintln!(
        "warning: a restore or an unsafe recovery lost reports up to {}. If every clock was slow or fast then, some had \
         other dates, and this is short",
        crate::times::date(end)
    );
}

pub fn warn_of_alarms() {
    eprintln!(
        "warning: some vehicles say that the group has lost reports, so theirs are perhaps incomplete; \
         `wrenfield vehicles --flagged` lists them"
    );
}

/// For a read that reaches a blackout which `began` then, and for which no vehicle has vouched.
pub fn note_a_blackout(began: WallTime) {
    eprintln!("note: {}", describe_a_blackout(began));
}

pub fn describe_a_blackout(began: WallTime) -> String {
    format!(
        "every server stopped soon after {}. If their disks then went back to snapshots, this lacks what was acknowledged \
         after those were taken",
        crate::times::date(began)
    )
}

/// What a page does to its reader's cursors. `None` is for a shard that has been read to its end.
pub fn cursor_moves(page: &FeedPage) -> Vec<(ShardId, Option<Cursor>)> {
    let shard = page.next.shard;
    match page.children.as_deref().copied() {
        None => vec![(shard, Some(page.next))],
        Some([a, b]) => vec![(shard, None), (a.shard, Some(a)), (b.shard, Some(b))],
    }
}

impl Selection {
    /// Each shard's pages come in order, and before its children's. The readers end when they are done, or when the
    /// pages are dropped.
    pub fn read(&self, group: &Group, layout: &Layout, starts: &Starts, until: Until) -> Pages {
        let (alive, dropped) = mpsc::channel();
        let (sender, receiver) = mpsc::sync_channel(MAX_PAGES_WAITING);
        let reader = Reader {
            group: group.clone(),
            until,
            skip_lost: self.skip_lost,
            pages: sender,
            note_of_expiry: Arc::new(Once::new()),
            note_of_alarms: Arc::new(Once::new()),
            note_of_loss: Arc::new(Once::new()),
            note_of_blackout: Arc::new(Once::new()),
        };
        starts
            .cursors
            .iter()
            .for_each(|&it| reader.start(it, layout));
        if until == Until::Stopped {
            let (roots, selection) = (starts.roots.clone(), self.clone());
            thread::spawn(move || reader.follow_new_roots(roots, &selection, &dropped));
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
    note_of_alarms: Arc<Once>,
    note_of_loss: Arc<Once>,
    note_of_blackout: Arc<Once>,
}

impl Reader {
    /// Reads from `cursor` on a thread of its own.
    fn start(&self, cursor: Cursor, layout: &Layout) {
        if (self.group.scope()).reaches_under(cursor.shard.prefix(), layout) == Some(false) {
            return;
        }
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
        selection: &Selection,
        dropped: &Receiver<()>,
    ) {
        while dropped.recv_timeout(LOOK_FOR_ROOTS_EVERY) == Err(RecvTimeoutError::Timeout) {
            let layout = match self.ask(layout_with_every_root) {
                Ok(layout) => layout,
                Err(error) => return drop(self.pages.send(Err(error))),
            };
            let new = Vec::from_iter(layout.roots().filter(|&root| known.insert(root)));
            if let Err(error) = selection.ensure_a_reader_for(&new) {
                return drop(self.pages.send(Err(error)));
            }
            for root in new.into_iter().filter(|&root| selection.is_in_share(root)) {
                // Not from the oldest that is kept, since we may have been held up while some expired.
                self.start(Cursor::new(root, GroupTime(1)), &layout);
            }
        }
    }

    fn ask<T>(
        &mut self,
        mut call: impl FnMut(&api::Client) -> Result<T, api::Error>,
    ) -> anyhow::Result<T> {
        if self.until != Until::Stopped {
            return self.group.ask(call);
        }
        loop {
            match self.group.insist(&mut call) {
                // The object will be put back, or else given up, which is another refusal.
                Err(error)
                    if matches!(refusal_in(&error), Some(Refusal::ArchiveDamaged { .. })) =>
                {
                    writeln!(io::stderr(), "still trying: {error}").ok();
                    thread::sleep(LOOK_FOR_AN_OBJECT_EVERY);
                }
                outcome => return outcome,
            }
        }
    }

    /// Sends empty pages whose cursors are [`pinned`]. It needs no disk and no store.
    fn pin_the_oldest(&mut self, oldest: Cursor) -> anyhow::Result<Cursor> {
        // Until the shard says where history starts, any expiry counts.
        let strictest = pinned(oldest, &empty_page(oldest));
        self.pages.send(Ok(empty_page(strictest))).ok();
        let beyond_all = Cursor::new(oldest.shard, GroupTime(u64::MAX));
        let page = self.ask(|server| server.feed(beyond_all))?;
        let pin = pinned(oldest, &page);
        self.pages.send(Ok(empty_page(pin))).ok();
        Ok(pin)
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
            // A saved `Reach` has been checked, which unlike a server can compare the two lists vehicle by vehicle.
            cursor.list = 0;
            let skip_lost = self.skip_lost;
            let fetch = |server: &api::Client| match server.feed_with(cursor, query) {
                Err(api::Error::Refused(Refusal::Lost {
                    gap,
                    resume: Some(resume),
                })) if skip_lost => Ok(Err((gap, resume))),
                answer => answer.map(Ok),
            };
            // Asking the group costs a second call, to check on the server first.
            let at_once = fetch(&self.group.last_to_answer());
            let must_wait = at_once.is_err() && cursor.wants_oldest();
            let pin = must_wait.then(|| self.pin_the_oldest(cursor)).transpose()?;
            let page = match at_once.or_else(|_| self.ask(fetch)) {
                Ok(Ok(page)) => page,
                Err(error) => return Err(error),
                Ok(Err((gap, resume))) => {
                    eprintln!(
                        "shard {shard}: skipping {}, which were abandoned",
                        reports_in(&gap)
                    );
                    cursor = *resume;
                    continue;
                }
            };
            // Some have expired while we waited, which the shard will say if it is asked from there.
            if let Some(pin) = pin.filter(|it| *it != pinned(cursor, &page)) {
                cursor = pin;
                continue;
            }
            if cursor.wants_oldest() && page.history_starts > WallTime(0) {
                self.note_of_expiry.call_once(|| {
                    eprintln!("note: some reports have expired, so this begins with the oldest that are kept")
                });
            }
            if let Some(end) = page.flagged.as_ref().and_then(|it| it.follows_loss) {
                self.note_of_loss.call_once(|| warn_of_a_loss_until(end));
            }
            if let Some(began) = page.flagged.as_ref().and_then(|it| it.unconfirmed_after) {
                self.note_of_blackout.call_once(|| note_a_blackout(began));
            }
            if page.flagged.as_ref().is_some_and(|it| it.alarms > 0) {
                self.note_of_alarms.call_once(warn_of_alarms);
            }
            let has_caught_up = page.end.is_some() && page.reports.0.is_empty();
            if cursor.wants_oldest() {
                self.pages.send(Ok(empty_page(pinned(cursor, &page)))).ok();
            }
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

/// "The oldest kept" moves on by itself, so a rerun from there would not be told what had expired. This cursor stays where
/// `page` says that history starts.
fn pinned(oldest: Cursor, page: &FeedPage) -> Cursor {
    let Cursor { shard, from, .. } = oldest;
    match page.kept_from {
        Some(first) => Cursor::new(shard, first.max(from)),
        None if page.history_starts > WallTime(0) => Cursor::since(shard, page.history_starts),
        // A position before a child's first would ask for its parent's reports.
        None if from == GroupTime(0) && !shard.is_root() => Cursor::since(shard, WallTime(1)),
        None => Cursor::new(shard, from.max(GroupTime(1))),
    }
}

fn empty_page(next: Cursor) -> FeedPage {
    FeedPage {
        reports: Default::default(),
        next,
        children: None,
        end: None,
        history_starts: WallTime(0),
        kept_from: None,
        names: None,
        flagged: None,
    }
}

pub fn refusal_in(error: &anyhow::Error) -> Option<&Refusal> {
    match error.downcast_ref() {
        Some(api::Error::Refused(refusal)) => Some(refusal),
        _ => None,
    }
}
