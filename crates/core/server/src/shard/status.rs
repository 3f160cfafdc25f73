//! What a shard's replica says of itself in `status`.

use std::collections::BTreeMap;

use directory::{LoadSample, LogId};
use keys::{GroupTime, WallTime};
use replication::Replica;
use wire::{SessionId, ShardId};

use super::{
    Shard,
    call_class::Subject,
    history,
    history_driver::history_view,
    state::{Index, Stage},
    write::epochs::Epochs,
};
use crate::{
    ArchiveProgress, Gap, LogStatus, Name, Rollback, ShardEvidence, ShardStage, TurnedAway,
    context::Context,
};

/// Adds to each closed shard's losses the end of its log, if an unsafe recovery has taken reports that its children count.
/// Neither can tell that alone.
pub(crate) fn list_lost_ends(logs: &mut BTreeMap<LogId, LogStatus>) {
    for log in Vec::from_iter(logs.keys().copied()) {
        let (LogId::Shard(shard), Some(ShardStage::Closed { children })) = (log, logs[&log].stage)
        else {
            continue;
        };
        let counted = children.map(|it| logs.get(&LogId::Shard(it))?.inherited_until);
        let parent = logs.get_mut(&log).expect("it is one of the keys");
        let (end, from) = parent.reports_end;
        if let Some((_, until)) = counted.into_iter().flatten().find(|it| it.0 > end) {
            (parent.history.lost).push(Gap::of_prefix(shard.prefix(), from..until));
        }
    }
}

/// More than are ever run at once.
const RECENT_REKEYS: usize = 8;

impl Shard {
    pub fn describe(&self, status: &mut LogStatus, replica: &Replica, cx: &Context) {
        let ledger = &self.state.ledger;
        status.stage = Some(self.stage_status(cx));
        if status.stage == Some(ShardStage::Open) {
            let schedule = &cx.directory().schedule;
            status.epoch = cx
                .stamp()
                .map(|stamp| Epochs::new(ledger, 0, schedule, stamp.time()).current());
            let as_of_last_flush = self.memtable.session_snapshot().len();
            status.sessions = self
                .index
                .as_ref()
                .map_or(as_of_last_flush, Index::sessions) as u64;
            status.alarms = self.state.alarm_status(|it| self.name_of(it));
            status.commands = self.state.mail.totals();
            // One that has been cut off would find every vehicle silent.
            let is_current = self.serving(replica, cx).takes(Subject::VehiclesOrReaders);
            status.roll_call =
                (self.leader.as_ref().filter(|_| is_current)).and_then(|it| it.roll_caller.last);
        }
        status.out_of_space = self.low_disk.refuses_reports;
        status.reports = self.state.reports;
        let dated = |position| match position {
            GroupTime(0) => (position, WallTime(0)),
            _ => (position, self.state.calendar.date_of(position)),
        };
        let (end, inherited) = (self.state.reports_end(), self.state.inherited_until);
        let is_kept = inherited > ledger.expire_before && !self.state.timeline.has_expired_any();
        status.reports_end = dated(end);
        status.inherited_until = is_kept.then_some(dated(inherited));
        status.last_rekey = ledger.rekeys.back().copied();
        status.recent_rekeys =
            Vec::from_iter(ledger.rekeys.iter().rev().take(RECENT_REKEYS).copied());
        status.keys_since = ledger.keys_since;
        status.awaits_endings = self.replay.awaits_the_list && ledger.owes_endings();
        let view = history_view(&self.state, &self.memtable, replica, cx);
        let archive = self.history.archive_progress(&view);
        let obstacles = [
            self.replay.obstacle.clone(),
            archive.obstacle,
            self.backups.obstacle.clone(),
            self.footprints.obstacle.clone(),
            self.tails.obstacle(),
        ];
        status.archive = ArchiveProgress {
            obstacle: (obstacles.into_iter().flatten())
                .min_by_key(|it| !ArchiveProgress::is_a_fault(it)),
            lacks_s: (self.leader.as_ref())
                .and_then(|_| {
                    self.tails.lack(
                        (&self.state, &self.memtable),
                        self.backups.obstacle.is_some(),
                        cx,
                    )
                })
                .map(|it| it.as_secs()),
            backed_up: self.backups.date(),
            ..archive
        };
        status.history = self.history.status(&view);
        for erasure in &mut status.history.erasures.oldest {
            erasure.name = self.name_of(erasure.session);
        }
        status.evidence = self.evidence(&view);
        let signs = [
            (cx.awaits_restoration(), Rollback::CopiedDisk),
            (self.is_behind(replica, cx), Rollback::BehindBackup),
            (
                self.is_kept_waiting_by_the_store(replica, cx),
                Rollback::Unchecked,
            ),
        ];
        status.rolled_back = signs.into_iter().find(|it| it.0).map(|it| it.1);
        status.turned_away = self.turned_away(cx).unwrap_or_default();
    }

    fn name_of(&self, session: SessionId) -> Option<Name> {
        self.index.as_ref()?.name(session)?.parse().ok()
    }

    fn turned_away(&self, cx: &Context) -> Option<Vec<TurnedAway>> {
        let leader = self.leader.as_ref()?;
        let lately = leader.refusals.lately_turned_away(cx.clock.date(cx.now)?);
        // Earlier command lines would take that reason for the quota.
        let has_another_key = |id| {
            cx.directory().group_version() >= directory::GroupVersion::V4
                && (self.index.as_ref().and_then(|it| it.session(id))).is_some_and(|it| !it.revoked)
        };
        let describe = |(session, why)| TurnedAway {
            session,
            name: self.name_of(session),
            why: match why {
                crate::Dropped::Revoked if has_another_key(session) => crate::Dropped::Superseded,
                why => why,
            },
        };
        Some(lately.into_iter().map(describe).collect())
    }

    fn stage_status(&self, cx: &Context) -> ShardStage {
        match self.state.stage.children() {
            Some(children) => ShardStage::Closed { children },
            None if self.is_importing() => {
                // A child makes no probe before it opens, so they have been awaited since it was first led.
                let led_since = self.leader.as_ref().map(|it| it.probes.check(cx.now).1);
                let for_ms = led_since.map_or(0, |since| (cx.now - since).as_millis() as u64);
                ShardStage::Importing { for_ms }
            }
            None => ShardStage::Open,
        }
    }

    /// `None` unless it leads, and takes reports.
    pub fn load(&self, cx: &Context) -> Option<(ShardId, LoadSample)> {
        let is_open = matches!(self.state.stage, Stage::Open { .. });
        let traffic = &self.leader.as_ref().filter(|_| is_open)?.traffic;
        let home = cx.layout().placement(self.log())?.home;
        let sample = LoadSample {
            sessions: self.index.as_ref().map_or(0, Index::sessions) as u32,
            needs_room_for_mail: (self.leader.as_ref().zip(self.index.as_ref()))
                .is_some_and(|(leader, index)| leader.needs_a_split_for_mail(index)),
            ..traffic.sample(home, cx.layout(), cx.now)?
        };
        Some((self.id, sample))
    }

    fn evidence(&self, view: &history::View<'_>) -> Option<ShardEvidence> {
        let (leader, history, now) = (
            self.leader.as_ref()?,
            self.history.evidence(view)?,
            view.now,
        );
        let (admission, (probe, probed_at)) = (&leader.admission, leader.probes.check(now));
        let (local_read, read_at) = history.local_read;
        let (archive_read, archive_read_at) = history.archive_read;
        Some(ShardEvidence {
            probe,
            probe_refusal: leader.probes.refusal,
            backlogs_refused_ms: admission.backlogs_refused_for(now).as_millis() as u64,
            flushes_stuck_ms: admission.flushes_stuck_for(now).as_millis() as u64,
            local_read,
            archive_read,
            age_ms: (now - probed_at.min(read_at)).as_millis() as u64,
            archive_age_ms: (now - archive_read_at).as_millis() as u64,
            census: history.census,
        })
    }
}
