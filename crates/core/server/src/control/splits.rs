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

    pub fn tick(&mut self, layout: &mut Layout, now: Duration) {
        let splits = layout.pending_children();
        let pending = BTreeSet::from_iter(splits.values().flatten().copied());
        self.0.retain(|child, _| pending.contains(child));
        for child in pending {
            let heard = self.0.entry(child).or_insert_with(|| Heard {
                since: now,
                ..Heard::default()
            });
            heard.name_initial_voters(layout.shards.get_mut(&child).expect("it is listed"));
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
