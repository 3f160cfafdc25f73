//! The parent's part: it closes, and gives each child its half of the sessions.

use std::{collections::BTreeMap, time::Duration};

use directory::{Child, Phase};
use rand::Rng;
use replication::Replica;
use wire::{SessionId, ShardId};

use crate::{
    Counters,
    context::Context,
    messages::{PageRequest, Reply, Requester, SessionPage},
    rpc::Rpc,
    shard::{
        Shard,
        serving::Serving,
        state::{Stage, stage::Handover},
    },
};

/// About 240 KiB without names, which is about what a turn reads from one peer. A small page costs a simulated group, whose
/// flushes are small too, the same paths as a large shard takes.
pub(super) fn max_sessions_a_page(cx: &Context) -> u32 {
    (cx.directory().flush_bytes / 8192).clamp(1, 3584) as u32
}

/// A child that has asked this lately has a leader, and will import at once.
const ASKING_WITHIN: Duration = Duration::from_millis(250);
const KEEP_IDS_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Export {
    /// The children that are waiting for the shard to close, and when each last said so.
    waiting: BTreeMap<ShardId, (Requester, PageRequest, Duration)>,
    /// Each half's sessions in order, and when they were last used.
    ids: Option<([Vec<SessionId>; 2], Duration)>,
}

impl Export {
    pub fn forget_if_idle(&mut self, now: Duration) {
        self.ids.take_if(|(_, used)| now >= *used + KEEP_IDS_FOR);
    }

    fn is_waiting(&self, child: &Child, now: Duration) -> bool {
        let waiting = self.waiting.get(&child.id);
        waiting.is_some_and(|(_, it, at)| {
            it.log_number == child.log_number && now < *at + ASKING_WITHIN
        })
    }
}

impl Shard {
    /// The children to close to now, if any, and an id for that `Close`.
    ///
    /// Usually it waits until both are asking, so that the pause is short. But an unsafe recovery may have lost an
    /// earlier `Close`, and its children may be open. Then it must close before it accepts anything, and as soon as
    /// it has repeated its [endings](crate::shard::endings). A shard closes a second time only to replace a child that the root has abandoned.
    pub(in crate::shard) fn close_due(
        &mut self,
        serving: Serving,
        cx: &Context,
    ) -> Option<([Child; 2], u64)> {
        let leader = self.leader.as_ref()?;
        let children = cx.layout().ready_children(self.id)?;
        let may_have_closed = leader.ledger.unsafe_recoveries() > 0
            || cx.layout().phase(self.id) == Some(Phase::Closed);
        let are_waiting = children
            .iter()
            .all(|it| self.split.export.is_waiting(it, cx.now));
        let is_due = match leader.stage {
            _ if leader.stage != self.state.stage => false,
            Stage::Importing => false,
            Stage::Open { .. } => (may_have_closed || are_waiting) && serving.has_every_ending(),
            Stage::Closed {
                children: named, ..
            } => {
                let may_name = |(old, new): (&Child, &Child)| {
                    (old.id, old.log_number) == (new.id, new.log_number)
                        || cx.directory().signed.has_abandoned(old.id)
                };
                named
                    .iter()
                    .any(|it| cx.directory().signed.has_abandoned(it.id))
                    && named.iter().zip(&children).all(may_name)
                    && !children
                        .iter()
                        .any(|it| cx.directory().signed.has_abandoned(it.id))
            }
        };
        is_due.then(|| (children, self.rng.random()))
    }

    pub(in crate::shard) fn on_page_request(
        &mut self,
        requester: Requester,
        request: PageRequest,
        replica: &mut Replica,
        cx: &Context,
        rpc: &mut Rpc,
        counters: &mut Counters,
    ) {
        let listed = cx.layout().shards.get(&self.id).and_then(|it| it.children);
        if !self.send_pages(requester, request, cx, rpc) {
            let waiting = &mut self.split.export.waiting;
            waiting.insert(request.child, (requester, request, cx.now));
            waiting.retain(|id, _| listed.is_some_and(|it| it.contains(id)));
            // Silence would make the child's server look for another leader.
            rpc.reply(self.log(), requester, 0, Reply::Done);
        }
        // Reports wait from the moment that `Close` is drafted, so it does not wait for the batch interval.
        if let Some((leader, view)) = self.as_leader(replica, cx)
            && leader.stage != view.state.stage
        {
            leader.propose(replica, cx, counters);
        }
    }

    /// Answers the children that were waiting for `Close` to commit.
    pub(in crate::shard) fn begin_export(&mut self, cx: &Context, rpc: &mut Rpc) {
        while self.state.stage.closed_to().is_some()
            && let Some((_, (requester, request, _))) = self.split.export.waiting.pop_first()
        {
            self.send_pages(requester, request, cx, rpc);
        }
    }

    /// It takes several pages if the sessions have much mail. Returns whether there was any to send.
    fn send_pages(
        &mut self,
        requester: Requester,
        mut request: PageRequest,
        cx: &Context,
        rpc: &mut Rpc,
    ) -> bool {
        request.count = request.count.min(max_sessions_a_page(cx));
        while let Some(page) = self.page(request, cx) {
            (request.from, request.count) = (page.until(), request.count - page.count);
            let is_last = request.count == 0 || page.until() >= page.total;
            rpc.reply(self.log(), requester, 0, Reply::Sessions(Box::new(page)));
            if is_last {
                return true;
            }
        }
        false
    }

    /// `None` unless `Close` has committed, and names the very log that asks.
    fn page(&mut self, request: PageRequest, cx: &Context) -> Option<SessionPage> {
        let (state, index) = (&self.state, self.index.as_ref()?);
        let Stage::Closed {
            bucket,
            children,
            close_id,
            ..
        } = state.stage
        else {
            return None;
        };
        let PageRequest {
            child,
            log_number,
            from,
            count,
        } = request;
        let half = children
            .iter()
            .position(|it| (it.id, it.log_number) == (child, log_number))?;
        let halves = bucket.halves()?;
        let (ids, used) = self.split.export.ids.get_or_insert_with(|| {
            let mut ids = [Vec::new(), Vec::new()];
            index.ids().for_each(|id| ids[bucket.half_of(id)].push(id));
            (ids, cx.now)
        });
        *used = cx.now;
        let total = ids[half].len() as u32;
        let ids = ids[half].get(from as usize..).unwrap_or_default();
        let ids = &ids[..ids.len().min(count as usize)];
        let (mail, ids) = state.mail.part_for(ids, state.ledger.history);
        Some(SessionPage {
            child,
            close_id,
            from,
            count: ids.len() as u32,
            mail,
            total,
            rows: index.rows(ids),
            names: index.names(ids.iter().copied()),
            handover: (from == 0).then(|| Handover {
                parent: self.id,
                bucket: halves[half],
                ledger: state.ledger.clone(),
                calendar: state.calendar.clone(),
                unknown: state.spans_for_a_child(),
                alarms: state.alarms_for(halves[half]),
                time: state.time,
                reports_until: state.reports_end(),
                erasures: Vec::from_iter(
                    (state.manifest.erasures.all().iter().copied())
                        .filter(|it| bucket.half_of(it.session) == half),
                ),
            }),
        })
    }
}
