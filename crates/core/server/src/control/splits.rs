//! The control group's side of a split: it starts both children's logs, and then commits to the split or drops it.
//!
//! A log may be bootstrapped only once. So the five replicas that begin it are named in the directory, once for that
//! id, and nothing else can begin it. If that fails, the children are dropped, and the next try has new ids.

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

/// What the leader has heard from each pending child. They repeat it, so the next leader hears it too.
#[derive(Default)]
pub(super) struct Splits(BTreeMap<ShardId, Heard>);

#[derive(Default)]
struct Heard {
    since: Duration,
    untouched: BTreeMap<ServerId, Incarnation>,
    log_number: Option<u64>,
    is_whole: bool,
    /// So it was `Ready` once, in entries that an unsafe recovery has lost.
    is_open: bool,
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
            (
                SplitProgress::Running {
                    log_number,
                    is_whole,
                },
                Some(heard),
            ) => {
                (heard.log_number, heard.is_whole) = (Some(log_number), is_whole);
            }
            (SplitProgress::Open { log_number }, Some(heard)) => {
                (heard.log_number, heard.is_open) = (Some(log_number), true);
            }
            (SplitProgress::Open { .. }, None) => layout.note_open(shard),
            (SplitProgress::Closed(children), _) => layout.note_closed(shard, children, series),
            _ => {}
        }
    }

    pub fn tick(&mut self, layout: &mut Layout, now: Duration) {
        let splits = Vec::from_iter(layout.pending_splits());
        let pending = BTreeSet::from_iter(splits.iter().flat_map(|(_, children)| *children));
        self.0.retain(|child, _| pending.contains(child));
        for child in pending {
            let heard = self.0.entry(child).or_insert_with(|| Heard {
                since: now,
                ..Heard::default()
            });
            heard.name_initial_voters(layout.shards.get_mut(&child).expect("it is listed"));
        }
        for (parent, children) in splits {
            let heard = children.map(|child| &self.0[&child]);
            let has_opened = heard.iter().any(|it| it.is_open);
            if let [Some(first), Some(second)] = heard.map(|it| it.log_number)
                && (has_opened || heard.iter().all(|it| it.is_whole))
            {
                layout.make_ready(children, [first, second]);
            } else if !has_opened
                && (now >= heard[0].since + DROP_AFTER
                    || children.iter().any(|it| is_losing_a_server(*it, layout)))
            {
                layout.drop_children(parent);
            }
        }
    }
}

impl Heard {
    fn name_initial_voters(&self, child: &mut directory::Shard) {
        debug_assert_eq!(child.phase, Phase::Pending);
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
