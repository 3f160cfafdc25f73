//! The control group's side of a split: it starts both children's logs, and then commits to the split or drops it.
//!
//! A log may be bootstrapped only once. So the five replicas that begin it are named in the directory, once for that
//! id, and nothing else can begin it. If that fails, the children are dropped, and the next try has new ids.
//! A new site's root begins in the same way.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use directory::{Directory, Layout, Phase, ServerId};
use replication::Incarnation;
use wire::ShardId;

use crate::messages::SplitProgress;

/// Five servers that are up start a log in a second or two.
const DROP_AFTER: Duration = Duration::from_secs(20);

/// The command that asked for a root claims it at once, unless it has been interrupted.
const DROP_UNCLAIMED_AFTER: Duration = Duration::from_secs(60);

/// What the leader has heard from each pending child. They repeat it, so the next leader hears it too.
#[derive(Default)]
pub(super) struct Splits(BTreeMap<ShardId, Heard>);

#[derive(Default)]
struct Heard {
    since: Duration,
    untouched: BTreeMap<ServerId, Incarnation>,
    /// Once its log is running.
    log_number: Option<u64>,
}

impl Splits {
    pub fn on_progress(
        &mut self,
        from: ServerId,
        shard: ShardId,
        progress: SplitProgress,
        draft: &mut Directory,
    ) {
        let (series, layout) = (draft.latest_series(), &mut draft.layout);
        match (progress, self.0.get_mut(&shard)) {
            (SplitProgress::Untouched(incarnation), Some(heard)) => {
                heard.untouched.insert(from, incarnation);
            }
            (SplitProgress::Running { log_number }, Some(heard)) => {
                heard.log_number = Some(log_number)
            }
            (SplitProgress::Open, _) => layout.note_open(shard),
            (SplitProgress::Closed(children), _)
                if !children.iter().any(|it| draft.signed.has_abandoned(it.id)) =>
            {
                layout.note_closed(shard, children, series)
            }
            _ => {}
        }
    }

    pub fn tick(&mut self, draft: &mut Directory, now: Duration) {
        let (layout, claims) = (&mut draft.layout, &draft.signed.prefixes);
        let (splits, roots) = (
            layout.pending_children(),
            layout.added_roots().map(|(id, _)| id),
        );
        let roots = Vec::from_iter(roots.filter(|&id| layout.is_unclaimed_root(id, claims)));
        let pending = BTreeSet::from_iter(splits.values().flatten().chain(&roots).copied());
        self.0.retain(|child, _| pending.contains(child));
        for child in pending {
            let heard = self.0.entry(child).or_insert_with(|| Heard {
                since: now,
                ..Heard::default()
            });
            heard.name_initial_voters(layout.shards.get_mut(&child).expect("it is listed"));
        }
        for root in roots {
            self.0[&root].advance_root(root, layout, now);
        }
        for (parent, children) in splits {
            let running = children
                .iter()
                .map(|&id| Some((id, self.0[&id].log_number?)));
            let is_hopeless = |id: &ShardId| {
                now >= self.0[id].since + DROP_AFTER || is_losing_a_server(*id, layout)
            };
            if let Some(running) = running.collect::<Option<Vec<_>>>() {
                running
                    .into_iter()
                    .for_each(|(id, log_number)| layout.make_ready(id, log_number));
            // A closed parent has a pending child only from `recover`, and cannot do without it.
            } else if layout.phase(parent) == Some(Phase::Open) && children.iter().any(is_hopeless)
            {
                layout.drop_children(parent);
            }
        }
    }
}

impl Heard {
    /// A root that the root key does not claim in time is dropped too, so an interrupted `add` leaves nothing behind.
    fn advance_root(&self, root: ShardId, layout: &mut Layout, now: Duration) {
        let is_pending = layout.phase(root) == Some(Phase::Pending);
        // A log that was left by lost entries of ours may have the same id, but was not begun from this listing.
        let is_begun = layout.shards[&root].bootstrap.is_some();
        if let Some(log_number) = self.log_number.filter(|_| is_pending && is_begun) {
            layout.make_ready(root, log_number);
        } else if is_pending && (now >= self.since + DROP_AFTER || is_losing_a_server(root, layout))
            || now >= self.since + DROP_UNCLAIMED_AFTER
        {
            layout.shards.remove(&root);
        }
    }

    fn name_initial_voters(&self, child: &mut directory::Shard) {
        let voters = child.placement.initial_voters.iter();
        let named = Vec::from_iter(voters.filter_map(|id| Some(self.untouched.get(id)?.0)));
        child.bootstrap = child.bootstrap.or(named.try_into().ok());
    }
}

/// A pending child never moves, so it would hold up the drain or the removal.
fn is_losing_a_server(child: ShardId, layout: &Layout) -> bool {
    let is_leaving = |id| layout.removed.contains(id) || layout.members[id].draining;
    layout.shards[&child]
        .placement
        .holders
        .iter()
        .any(is_leaving)
}
