//! What some shards' checkpoints say has been lost for good, for readers that have no server to ask.

use std::{collections::BTreeMap, ops::Range};

use keys::GroupTime;
use wire::ShardId;

use super::{Checkpoint, State};
use crate::Gap;

/// Why a [`Gap`] may have had reports that no reader can be given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// They were counted, and their bytes have been given up.
    Abandoned,
    /// A restore or an unsafe recovery took the log back past them, so later reports may have their numbers.
    RolledBack,
    /// A vehicle says that it was acknowledged more than the shard has. It may lie.
    Alarm,
}

/// Give all the shards of a prefix, since only a child can tell that its parent has lost the end of its log.
/// `None` if a checkpoint is of an unknown version.
pub fn losses_at<'a>(
    checkpoints: impl Iterator<Item = (ShardId, &'a Checkpoint)>,
) -> Option<Vec<(Gap, Loss)>> {
    let states = checkpoints.map(|(shard, it)| Some((shard, State::decode(it.state.clone())?)));
    let states: BTreeMap<_, _> = states.collect::<Option<_>>()?;
    let mut losses = Vec::new();
    for (&shard, state) in &states {
        let children = state.stage.children().into_iter().flatten();
        let counted = children.filter_map(|it| Some(states.get(&it)?.inherited_until));
        let lost_end = state.reports_end()..counted.max().unwrap_or_default();
        let abandoned = state
            .abandoned(shard)
            .chain(state.gap_of_all(shard, lost_end));
        losses.extend(abandoned.map(|gap| (gap, Loss::Abandoned)));
        losses.extend(state.rolled_back(shard).map(|gap| (gap, Loss::RolledBack)));
        losses.extend(state.alarmed_gaps(shard).map(|gap| (gap, Loss::Alarm)));
    }
    Some(losses)
}

impl State {
    fn abandoned(&self, shard: ShardId) -> impl Iterator<Item = Gap> {
        let parts = self.manifest.segments_with_losses().flat_map(move |it| {
            (it.lost.iter()).map(move |part| self.gap(shard, part, it.id.flushes()))
        });
        let sessions = self.manifest.lost_reports_in(0..u64::MAX);
        let sessions = sessions.map(move |it| self.gap_of(shard, &it.lack, it.flushes.clone()));
        parts.filter(|gap| gap.from != gap.until).chain(sessions)
    }

    fn rolled_back(&self, shard: ShardId) -> impl Iterator<Item = Gap> {
        let cuts = self.manifest.cuts.iter();
        let cuts = Vec::from_iter(cuts.filter_map(|cut| self.gap_of_all(shard, cut.end..cut.at)));
        let spans = self.lost_spans().filter_map(|span| {
            if span.positions.is_empty() {
                let expired = self.calendar.date_of(self.ledger.expire_before);
                let dates = span.overrun.start.max(expired)..span.overrun.end;
                let is_listed = |cut: &Gap| cut.from <= dates.start && dates.end <= cut.until;
                let is_new = !dates.is_empty() && !cuts.iter().any(is_listed);
                return is_new.then(|| Gap::of_prefix(shard.prefix(), dates));
            }
            let gap = self.gap_of_all(shard, span.positions)?;
            let until = gap.until.max(span.overrun.end);
            Some(Gap { until, ..gap })
        });
        Vec::from_iter(spans).into_iter().chain(cuts)
    }

    /// Every session's reports at those of `positions` that have not expired, if there are any such positions.
    fn gap_of_all(&self, shard: ShardId, positions: Range<GroupTime>) -> Option<Gap> {
        let (start, end) = (
            positions.start.max(self.ledger.expire_before),
            positions.end,
        );
        (start < end).then(|| Gap::of_prefix(shard.prefix(), self.calendar.dates_of(start..end)))
    }
}
