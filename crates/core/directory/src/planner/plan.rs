//! A plan as a value, so that it can be made away from the loop and followed a moment later.

use wire::ShardId;

use super::{Observed, Place, Planner};
use crate::{Layout, LogId};

/// The splits and moves that some layout called for.
pub struct Plan {
    splits: Vec<(ShardId, [Place; 2])>,
    moves: Vec<(LogId, Place)>,
    series: u16,
}

impl Layout {
    /// Begins splits, and gives logs better targets. Splits come first, since they copy nothing.
    pub fn plan(&mut self, observed: &Observed) {
        self.rehome();
        self.carry_out(self.make_plan(observed));
    }

    /// The slow half of [`Self::plan`]. Call [`Self::rehome`] first.
    pub fn make_plan(&self, observed: &Observed) -> Plan {
        let mut planner = Planner::new(self, observed);
        Plan {
            splits: planner.plan_splits(),
            moves: planner.plan_moves(),
            series: observed.series,
        }
    }

    /// Follows a plan that was made for `earlier`, but for the logs that have changed since. If anything else has
    /// that a plan goes by, it follows none of it. Returns whether all of it was followed.
    pub fn follow_plan_for(&mut self, earlier: &Self, mut plan: Plan, series: u16) -> bool {
        // Every field is named, so that a new one is not forgotten here.
        let Self {
            sites,
            members,
            removed,
            unsafe_recoveries,
            reservations,
            spread,
            gathers,
            control,
            shards,
            founding_prefixes: _,
            last_serials: _,
        } = earlier;
        if (sites, members, removed) != (&self.sites, &self.members, &self.removed)
            || (unsafe_recoveries, reservations) != (&self.unsafe_recoveries, &self.reservations)
            || (*spread, *gathers, plan.series) != (self.spread, self.gathers, series)
        {
            return false;
        }
        let is_unchanged = |log| match log {
            LogId::Control => *control == self.control,
            LogId::Shard(id) => shards.get(&id) == self.shards.get(&id),
        };
        let steps = plan.splits.len() + plan.moves.len();
        plan.splits.retain(|it| is_unchanged(LogId::Shard(it.0)));
        plan.moves.retain(|it| is_unchanged(it.0));
        let is_whole = plan.splits.len() + plan.moves.len() == steps;
        self.carry_out(plan);
        is_whole
    }

    fn carry_out(&mut self, plan: Plan) {
        for (parent, children) in plan.splits {
            // A prefix that has run out of ids keeps the shards that it has.
            _ = self.begin_planned_split(parent, children, plan.series);
        }
        for (log, Place { home, target }) in plan.moves {
            // A draft that had it could never be proposed, so one mistake would stop every later change.
            if !self.is_spread(&target) {
                debug_assert!(false, "{log} was planned onto {target:?}");
                continue;
            }
            let placement = self.placement_mut(log).expect("it was listed");
            placement.home = home;
            placement.set_target(target);
            // Whoever is judging a newcomer just now has not seen it beside the reserved server.
            if target.iter().any(|&id| self.reservations.holds(id)) {
                self.reservations.revise();
            }
        }
    }
}
