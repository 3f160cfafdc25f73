//! Which shards a reader of the feed takes, and where it starts each.
//!
//! A site that is added brings new roots. A reader of everything, or of a [`Share`], takes those that fall to it.
//! One that names its shards cannot know that any other reader has a new root, so it stops until it is told.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{bail, ensure};
use api::{
    Cursor, GroupTime, WallTime,
    share::{Lane, Share},
};
use directory::{Bucket, Layout, Phase};
use wire::ShardId;

use crate::{group::Group, reach::Reach, text, times::moment};

const HOW_TO_SHARE: &str = "stop every reader, join their cursor files with `cat`, and start each with a copy of the \
                            result and its own --share, such as 1/2 and 2/2";

/// The flags that say which reports to read.
#[derive(Clone, clap::Args)]
pub struct Selection {
    /// Start at this time, like 2027-01-04T16:00:00Z or a `received_ms`, or this long ago, like 15min [default: the oldest kept]
    #[arg(long, value_name = "WHEN", value_parser = moment)]
    pub since: Option<WallTime>,
    /// Be one of several processes that share the work, like 2/4. Between them they read every shard, even a later site's
    #[arg(long, value_name = "I/N", conflicts_with = "shards")]
    share: Option<Share>,
    /// Read only these shards and all that have split from them. To share the work, use --share instead [default: all]
    #[arg(long, value_name = "N,...", value_delimiter = ',')]
    shards: Vec<u64>,
    /// With --shards, go on without these roots, which were added after the first run
    #[arg(
        long,
        value_name = "N,...",
        value_delimiter = ',',
        requires = "shards",
        conflicts_with = "share"
    )]
    leave_out: Vec<u64>,
    /// Pass over history that was abandoned, and say so, instead of stopping at it
    // It lets a reader go on past reports that are lost. The gain was not measured. Off by default, since the answer
    // then has a gap. Turn it on once you have accepted that loss. See
    // journal/bug-047-the-feed-skipped-after-an-unsafe-recovery.md.
    #[arg(long)]
    pub skip_lost: bool,
}

/// What a reader's earlier runs have left.
#[derive(Debug, Default, PartialEq)]
pub struct Saved {
    pub cursors: BTreeMap<ShardId, Cursor>,
    /// The last run's [`Starts::roots`], if those were kept.
    pub roots: BTreeSet<ShardId>,
    /// A share that had no roots then has no cursors to show this.
    pub has_run: bool,
    /// Several, if files were joined.
    pub reaches: Vec<Reach>,
}

impl Saved {
    /// Notes which vehicles the run from `starts` reads. Unless it may `skip_earlier`, it fails if it would miss reports of one.
    pub fn take_scope(
        &mut self,
        scope: &api::Scope,
        starts: &Starts,
        skip_earlier: bool,
    ) -> anyhow::Result<()> {
        let read = BTreeSet::from_iter(starts.cursors.iter().map(|it| it.shard.prefix()));
        let saved = BTreeSet::from_iter(self.cursors.keys().map(|it| it.prefix()));
        let under =
            |prefixes| Vec::from_iter(self.reaches.iter().filter_map(|it| it.under(prefixes)));
        ensure!(
            skip_earlier || !under(&read).iter().any(|it| it.is_widened_by(scope)),
            "these credentials reach more vehicles than before, or go further back, and the cursors have passed over their earlier reports. \
             Run once with --skip-earlier, and then fetch those with `wrenfield query`. Or begin again with new cursors"
        );
        // Cursors that this run leaves alone keep their meaning.
        let unread = &saved - &read;
        let mut reaches = under(&unread);
        reaches.extend(Reach::of(scope, read.iter().copied(), &self.reaches));
        self.reaches = reaches;
        Ok(())
    }
}

/// Where a run begins.
pub struct Starts {
    pub cursors: Vec<Cursor>,
    /// The roots that it reads, and those that it is meant to leave out. Any other is new.
    pub roots: BTreeSet<ShardId>,
}

impl Selection {
    pub fn of_lane(lane: Lane, since: Option<WallTime>, skip_lost: bool) -> Self {
        Self {
            since,
            share: Some(lane.into()),
            shards: Vec::new(),
            leave_out: Vec::new(),
            skip_lost,
        }
    }

    pub fn is_everything(&self) -> bool {
        self.share.is_none() && self.shards.is_empty()
    }

    pub fn is_in_share(&self, shard: ShardId) -> bool {
        self.share.is_none_or(|share| share.has(shard))
    }

    /// The layout to begin from. A reader that follows the feed finds any other roots as it goes, but takes them for
    /// ones that have come since its first run. So that run must have them all. `saved` is `None` if it keeps nothing.
    pub fn layout(
        &self,
        group: &mut Group,
        until: Until,
        saved: Option<&Saved>,
    ) -> anyhow::Result<Layout> {
        let follows = until == Until::Stopped;
        if !follows && (self.shards.is_empty() || saved.is_some()) {
            return group.ask(layout_with_every_root);
        }
        // A follower waits out an outage only once it has connected.
        let any = group.ask(api::Client::directory)?.layout;
        match follows && !saved.is_some_and(|it| it.has_run) {
            true => group.insist(layout_with_every_root),
            false => Ok(any),
        }
    }

    /// Fails if it may be that nobody reads these roots, which have come since the first run.
    pub fn ensure_a_reader_for(&self, new: &[ShardId]) -> anyhow::Result<()> {
        ensure!(
            self.shards.is_empty() || new.is_empty(),
            "a site has been added, and --shards does not name its shard {}, so perhaps nobody reads those reports.\n\
             To read every shard that there will ever be, {HOW_TO_SHARE}. Or add it to the --shards of one reader, and \
             give the others `--leave-out {}`",
            text::list(new),
            Vec::from_iter(new.iter().map(ShardId::to_string)).join(",")
        );
        Ok(())
    }

    /// Where to start reading. A shard for which `saved` has a cursor, or its descendants', goes on from there.
    pub fn starts(&self, layout: &Layout, saved: &Saved) -> anyhow::Result<Starts> {
        let begun = BTreeSet::from_iter(saved.cursors.keys().map(|it| it.prefix().root()));
        // Cursors that were saved without the roots vouch only for those that the group was founded with.
        let is_new = |root: &ShardId| {
            saved.has_run
                && layout.is_added_root(*root)
                && !saved.roots.contains(root)
                && !begun.contains(root)
        };
        let mut roots = BTreeSet::from_iter(layout.roots().chain(begun.iter().copied()));
        let mut chosen = BTreeSet::from_iter(self.shards.iter().copied().map(ShardId));
        if chosen.is_empty() {
            chosen.extend(roots.iter().filter(|it| self.is_in_share(**it)));
        }
        let is_unread =
            |root: &ShardId| !chosen.contains(root) && !self.leave_out.contains(&root.0);
        self.ensure_a_reader_for(&Vec::from_iter(
            layout.roots().filter(is_new).filter(is_unread),
        ))?;
        // Other shares' cursors are dropped, so a mistaken --share would cost the file its place.
        let is_missing = |root: &&ShardId| !begun.contains(root) && !layout.is_added_root(**root);
        if let Some(&root) = chosen.iter().find(is_missing) {
            ensure!(
                begun.iter().all(|it| self.is_in_share(*it)),
                "these cursors are another share's, and have none for shard {root}. To change the shares, {HOW_TO_SHARE}. \
                 If nobody has read that shard, add the line {} to begin at its oldest report",
                Cursor::since(root, WallTime(0))
            );
        }

        let mut cursors = Vec::new();
        for &shard in &chosen {
            let goes_on = saved.has_run && self.shards.is_empty() || is_new(&shard);
            // A root that has come since the last run must not start at a later run's `--since 15min`. Nor with the
            // oldest that it has kept, which would pass over whatever has expired since that run.
            let first = match goes_on {
                true if layout.is_added_root(shard) => Cursor::new(shard, GroupTime(1)),
                true => Cursor::since(shard, WallTime(0)),
                false => Cursor::since(shard, self.since.unwrap_or_default()),
            };
            cursors.extend(resume_or(first, &chosen, layout, &saved.cursors)?);
        }
        // The layout of a follower may be an old one.
        roots.extend(
            saved
                .roots
                .iter()
                .copied()
                .chain(self.leave_out.iter().copied().map(ShardId)),
        );
        roots.extend(chosen.iter().map(|it| it.prefix().root()));
        Ok(Starts { cursors, roots })
    }
}

/// The saved cursors of the shard of `first`, or of its descendants. If there are none, it begins at `first`.
fn resume_or(
    first: Cursor,
    chosen: &BTreeSet<ShardId>,
    layout: &Layout,
    saved: &BTreeMap<ShardId, Cursor>,
) -> anyhow::Result<Vec<Cursor>> {
    let shard = first.shard;
    let is_below = |it: ShardId| {
        it.prefix().root() == shard || layout.ancestry(it).any(|above| above == shard)
    };
    let cursors = Vec::from_iter(saved.values().copied().filter(|it| is_below(it.shard)));
    if let Some(other) = chosen.iter().find(|&&it| it != shard && is_below(it)) {
        bail!("shard {other} has split from shard {shard}, and is read with it; leave it out");
    } else if !cursors.is_empty() {
        ensure!(
            !leave_some_out(shard, &cursors, layout),
            "these cursors are for only some of the shards that have split from shard {shard}, so the rest \
             would never be read; give the --shards that they were made with"
        );
        return Ok(cursors);
    } else if layout.phase(shard).is_none_or(|it| it == Phase::Pending) {
        bail!("there is no shard {shard}; `wrenfield status` lists them");
    }
    // A server that has yet to hear of a split cannot say where its children belong.
    let is_unplaced = |it: &&ShardId| it.prefix() == shard.prefix() && layout.phase(**it).is_none();
    if let Some(unplaced) = saved.keys().find(is_unplaced) {
        bail!("the server that answered has not heard of shard {unplaced}; try again");
    }
    Ok(vec![first])
}

/// Whether `shard` has sessions to which none of `cursors` leads. A layout that lacks one of them cannot tell.
fn leave_some_out(shard: ShardId, cursors: &[Cursor], layout: &Layout) -> bool {
    let share = |id| Some(1u64 << (Bucket::MAX_DEPTH - layout.shards.get(&id)?.bucket.depth));
    let covered: Option<u64> = cursors.iter().map(|it| share(it.shard)).sum();
    covered.is_some() && covered < share(shard)
}

/// How far a reader goes.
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 1290.
    #[test]
    fn a_run_with_fewer_shards_remembers_what_the_other_cursors_have_passed() {
        use wire::{Prefix, SessionId};
        let mut saved = Saved::default();
        let mut run = |shards: &[u64], last_van| {
            let vans = [(0, 1), (1, 1), (1, last_van)].map(|it| SessionId::new(Prefix(it.0), it.1));
            let scope = api::Scope::new(Default::default(), Some(vans.into()));
            let cursors = Vec::from_iter(
                shards
                    .iter()
                    .map(|it| Cursor::new(ShardId(*it), GroupTime(1))),
            );
            saved
                .cursors
                .extend(cursors.iter().map(|it| (it.shard, *it)));
            let roots = BTreeSet::new();
            saved
                .take_scope(&scope, &Starts { cursors, roots }, false)
                .is_ok()
        };
        assert!(run(&[0, 1], 1) && run(&[0], 1));
        assert!(!run(&[0, 1], 2));
    }
}
