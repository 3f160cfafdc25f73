//! The judge of a shard's packets: where "at most once" and "no gaps" are decided.
//!
//! A leader begins only once it has applied all that its predecessors left, and nobody else writes
//! while its term lasts. So it knows exactly what the state will be when its own entries commit, and
//! judges against that. A replay therefore never reaches the log.
//!
//! One rule makes that safe: **nothing is told to anyone until everything accepted before it has
//! committed**, that is, until it is on three servers in two sites. The compiler checks it: a
//! [`Verdict::Saved`] cannot be sent without the `Committed` that the [`CommitQueue`] gives.
//!
//! This file judges packets. A [`Leader`] also proposes entries and releases their answers (`commit`), ends
//! keys (`key_changes`), and does what servers and operators ask (`calls`).

use std::{mem, time::Duration};

use directory::{Child, ServerId};
use keys::{GroupTime, WallTime};
use replication::CommitQueue;
use wire::{Fingerprint, MAX_REPORTS_PER_TICKET, SessionId};

use super::{
    BySession,
    admission::{AdmissionControl, Headroom},
    alarms::implied_by,
    backup_requests::BackupRequests,
    changes::Changes,
    commit::Withheld,
    doubts::Doubts,
    epochs::{Epochs, Grace},
    mail::Postbag,
    meter::Meter,
    probes::Probes,
    refusals::Refusals,
    registration::Reservations,
    reorder::{Held, Reorder},
    roll_call::RollCaller,
    traffic::Traffic,
};
use crate::{
    Name, Names, ProbeRefusal,
    context::Context,
    load::Load,
    messages::{Forwarded, Packet, Requester, ResponseBody, Uncommitted, Verdict},
    overload::Class,
    shard::state::{
        Command, Index, Ledger, Memtable, Run, Stage, State,
        compression::Compression,
        entry::{Draft, Record},
        session::Session,
        session_snapshot,
        stage::Handover,
    },
};

/// Replays add no bytes to the log, so what waits for a commit needs a bound of its own.
const MAX_WITHHELD: usize = 200_000;
/// What is fetched for this many stays in the nearest cache until it is used.
const JUDGED_AT_ONCE: usize = 64;

pub(crate) struct Leader {
    pub term: u64,
    /// When it took the lead.
    pub(super) since: Duration,
    /// As it will be once all that has been accepted commits.
    pub ledger: Ledger,
    pub stage: Stage,
    pub(super) mail: Postbag,
    /// Likewise, for the sessions that are about to change.
    pub(super) changes: Changes,
    pub(super) grace: Grace,
    pub(super) doubts: Doubts,
    /// The sessions whose gateways have been told to try again in place of `Passed`, and have yet to.
    pub(super) put_off: BySession<()>,
    reorder: Reorder,
    pub(super) reservations: Reservations,
    pub refusals: Refusals,
    pub backup_requests: BackupRequests,
    pub meter: Meter,
    pub traffic: Traffic,
    pub probes: Probes,
    pub roll_caller: RollCaller,
    /// The log entry that will be proposed next.
    pub(super) draft: Draft,
    /// The length of the draft, if it began with a probe.
    pub(super) lone_probe_bytes: Option<usize>,
    pub admission: AdmissionControl,
    pub(super) compression: Compression,
    /// A session has reported twice in one second, so its vehicle may be waiting for each ack to send more.
    saw_stop_and_wait: bool,
    /// How long the directory's list was when this leader last went through it.
    pub(super) blocked_names_seen: usize,
    /// What waits for the draft, and for each entry before it that has yet to commit.
    pub(super) withheld: CommitQueue<Withheld>,
    pub(super) withheld_count: usize,
}

/// What a judgement depends on, besides the packet.
pub(crate) struct LeaderView<'a> {
    pub state: &'a State,
    pub index: &'a Index,
    pub memtable: &'a Memtable,
    /// Monotonic.
    pub now: Duration,
    pub time: GroupTime,
    /// For labels, and for refusing what has expired. Only [`age`](super::age) says whether something is old.
    pub date: WallTime,
    /// [`Self::time`], unless that follows a blackout which the calendar has yet to hear of.
    pub measured_until: GroupTime,
    pub sure_date: std::cell::OnceCell<crate::shard::state::calendar::SureDate>,
    pub latest_date: std::cell::OnceCell<WallTime>,
    pub epochs: Epochs,
    pub headroom: Headroom,
    pub out_of_space: bool,
    /// Then any vehicle may have been revoked, for all that the shard knows.
    pub is_given_up: bool,
    /// It has yet to hear what its ancestors have lost.
    pub awaits_parent: bool,
}

/// How some reports came, for the measures of a shard's load.
pub(super) struct Arrival {
    pub via: ServerId,
    pub class: Class,
    pub is_passing: bool,
    pub is_falling_behind: bool,
}

impl Leader {
    pub fn new(term: u64, state: &State, cx: &Context) -> Self {
        Self {
            term,
            since: cx.now,
            ledger: state.ledger.clone(),
            stage: state.stage,
            mail: Postbag::new(state),
            changes: Changes::new(),
            grace: Grace::default(),
            doubts: Doubts::default(),
            put_off: BySession::default(),
            reorder: Reorder::default(),
            reservations: Reservations::default(),
            refusals: Refusals::default(),
            backup_requests: BackupRequests::default(),
            traffic: Traffic::new(cx.now),
            meter: Meter::new(cx.directory().quota),
            draft: Draft::after(state.time, state.calendar.offset()),
            lone_probe_bytes: None,
            probes: Probes::new(cx.now),
            roll_caller: RollCaller::new(cx.now),
            admission: AdmissionControl::new(cx.now),
            compression: Compression::default(),
            saw_stop_and_wait: false,
            blocked_names_seen: 0,
            withheld: CommitQueue::new(term),
            withheld_count: 0,
        }
    }

    /// It takes [`LeaderView`] because those are made only after [`Self::follow_clock`].
    pub fn command(&mut self, command: Command, _: &LeaderView<'_>) {
        self.draft_command(command);
    }

    /// Has the shard backed up once the draft has committed.
    pub fn back_up_soon(&mut self) {
        self.draft_command(Command::BackUp);
    }

    /// Likewise, for a change that an operator will want [confirmed](crate::Request::ConfirmBackup).
    pub fn back_up_for(&mut self, session: SessionId) {
        self.back_up_soon();
        self.backup_requests.assign_last_to(session);
    }

    pub(super) fn draft_command(&mut self, command: Command) {
        if matches!(command, Command::BackUp) {
            self.backup_requests.on_drafted();
        }
        self.ledger.apply(&command);
        self.stage.apply(&command);
        self.draft.push(&Record::Command(command));
    }

    /// Drafts sessions that come from the parent, in `rows` of a session snapshot, and their names.
    pub fn import(&mut self, rows: &[u8], names: &Names, _: &LeaderView<'_>) {
        for row in session_snapshot::rows(rows) {
            let (session, fields) = (
                session_snapshot::id_in(row),
                session_snapshot::fields_in(row),
            );
            self.draft.push(&Record::Import { session, fields });
        }
        let is_sound = |&(id, name): &(SessionId, &str)| Name::is_valid(name) && id.is_named(name);
        for (session, name) in names.iter().filter(is_sound) {
            self.draft.push(&Record::Name { session, name });
        }
    }

    pub fn open(&mut self, handover: Handover, view: &LeaderView<'_>) {
        self.draft
            .continue_from(handover.time, handover.calendar.offset());
        self.traffic = Traffic::new(view.now);
        self.command(Command::Open(Box::new(handover)), view);
        // The recovery may have lost an earlier `Open`, and all that became of the parent's commands after that.
        if self.ledger.unsafe_recoveries() > 0 {
            self.hold_all_mail(view.time, view.date);
        }
    }

    /// No session changes after this, so the packets that are held are answered first.
    pub fn close(&mut self, children: [Child; 2], close_id: u64, view: &LeaderView<'_>) {
        while let Some(held) = self.reorder.take_overdue(Duration::MAX) {
            self.judge_held(&held, view);
        }
        self.command(Command::Close { children, close_id }, view);
    }

    /// In a surge, room is taken as soon as it appears. So it is looked for with each batch, and not only on a tick.
    pub fn update_admission(&mut self, view: &LeaderView<'_>) {
        if self.withheld_count < MAX_WITHHELD {
            self.admission
                .note(&view.headroom, self.draft.bytes(), view.now);
        }
    }

    /// Whether its memory would take a fresh report.
    pub fn has_room(&self, view: &LeaderView<'_>) -> bool {
        view.headroom.fits(Class::Fresh, self.draft.bytes())
    }

    /// Drafts a probe if fresh reports are being accepted.
    pub fn probe(&mut self, view: &LeaderView<'_>, cx: &Context) -> Result<(), ProbeRefusal> {
        if view.out_of_space {
            return Err(ProbeRefusal::OutOfSpace);
        } else if !self.admission.admits_a_probe(view.now) {
            return Err(ProbeRefusal::Overloaded);
        } else if view.epochs.key_step.series != cx.directory().seeds.series() {
            return Err(ProbeRefusal::NoKeys);
        }
        let is_alone = self.draft.is_empty();
        self.command(Command::Probe, view);
        self.lone_probe_bytes = is_alone.then(|| self.draft.bytes());
        Ok(())
    }

    /// Judges one receiver's batch of packets and hellos. Returns the refusals that can be sent at once.
    pub fn judge(
        &mut self,
        requester: Requester,
        batch: &[u8],
        view: &LeaderView<'_>,
        cx: &Context,
        load: &mut Load,
    ) -> Option<ResponseBody> {
        self.update_admission(view);
        let batch = Forwarded::collect_from(batch);
        let (mut verdicts, mut refusals) = (Vec::with_capacity(batch.len()), Vec::new());
        let mut mail = Vec::new();
        for (nth, &forwarded) in batch.iter().enumerate() {
            if nth % JUDGED_AT_ONCE == 0 {
                self.prefetch(&batch[nth..batch.len().min(nth + JUDGED_AT_ONCE)], view);
            }
            load.bulk_bytes += (forwarded.bulk_bytes() * (directory::REPLICAS - 1)) as u64;
            let decided = match forwarded {
                // Its receiver has a false directory.
                _ if !self.stage.accepts(forwarded.session()) => Err(Verdict::NO_LEADER),
                _ if view.is_given_up => Err(Verdict::Revoked),
                _ if self.must_await_parent(
                    forwarded.session(),
                    |it| forwarded.first_seq(it),
                    view,
                ) =>
                {
                    Err(Verdict::NO_LEADER)
                }
                _ if let Err(wait) = self.admit(&forwarded, view) => Err(Verdict::overloaded(wait)),
                Forwarded::Hello {
                    session,
                    public_key,
                    by_root,
                    ..
                } => Ok(self.judge_hello(session, public_key, by_root, view)),
                Forwarded::Packet { id, packet }
                | Forwarded::Opening { id, packet, .. }
                | Forwarded::Mail { id, packet, .. } => {
                    match self.judge_packet(requester, packet, forwarded.acknowledged(), view) {
                        Verdict::Gap { next }
                            if self.reorder.hold(requester, id, packet, next, cx.now) =>
                        {
                            continue;
                        }
                        Verdict::Stale if view.epochs.key_step == view.state.ledger.key_step() => {
                            Err(Verdict::Stale)
                        }
                        verdict => Ok(verdict),
                    }
                }
            };
            let why = decided.map_or_else(Verdict::refusal, Verdict::refusal);
            self.refusals
                .note(forwarded.session(), why, requester.origin.server, view.date);
            if let Ok(Verdict::Known { .. }) = decided {
                (self.refusals).note_welcome(
                    forwarded.session(),
                    requester.origin.server,
                    view.date,
                );
            }
            match decided {
                Ok(verdict) => {
                    verdicts.push((forwarded.id(), verdict));
                    mail.extend(self.mail_for(&forwarded, verdict, view, cx));
                    self.drain_reorder_buffer(forwarded.session(), verdict, view, load);
                }
                Err(refusal) => refusals.push((forwarded.id(), refusal)),
            }
        }
        self.traffic.credit(requester.origin.server);
        if mem::take(&mut self.saw_stop_and_wait) {
            load.saw_stop_and_wait_at = Some(cx.now);
        }
        let key_step = view.epochs.key_step;
        let lag = view.headroom.lag.max(load.shedder.lag(cx.now));
        let lag_ms = lag.as_millis().try_into().unwrap_or(u16::MAX);
        if !verdicts.is_empty() {
            self.withhold(
                requester,
                ResponseBody::Verdicts {
                    key_step,
                    verdicts,
                    lag_ms,
                    mail,
                },
            );
        }
        // "Not now" promises nothing, and nor does naming a step that has committed, so they need not wait.
        (!refusals.is_empty()).then_some(ResponseBody::Verdicts {
            key_step,
            verdicts: refusals,
            lag_ms,
            mail: Vec::new(),
        })
    }

    /// Has the lookups for these wait for memory together, and not one after another.
    fn prefetch(&self, some: &[Forwarded<'_>], view: &LeaderView<'_>) {
        let ids = || some.iter().map(Forwarded::session);
        for id in ids() {
            view.index.prefetch(id);
            self.changes.prefetch(id);
        }
        ids().for_each(|id| self.meter.warm(id));
        ids().for_each(|id| self.changes.prefetch_change(id));
    }

    /// Takes a packet or a hello, or says how long its vehicle should wait.
    fn admit(&mut self, forwarded: &Forwarded<'_>, view: &LeaderView<'_>) -> Result<(), Duration> {
        let fits = match forwarded {
            // It writes nothing, and a refusal would throw away its curve work, at both ends.
            Forwarded::Hello { .. } => true,
            Forwarded::Packet { packet, .. }
            | Forwarded::Opening { packet, .. }
            | Forwarded::Mail { packet, .. } => {
                view.headroom.fits(packet.class, self.draft.bytes())
            }
        };
        match fits && self.withheld_count < MAX_WITHHELD {
            true => Ok(()),
            false => Err(self.admission.waitlist.join(forwarded.session(), view.now)),
        }
    }

    /// A hello only reads, so a replayed one changes no session.
    fn judge_hello(
        &mut self,
        id: SessionId,
        public_key: Fingerprint,
        by_root: bool,
        view: &LeaderView<'_>,
    ) -> Verdict<Uncommitted> {
        let session @ Session {
            revoked,
            public_key: registered,
            generation,
            ..
        } = self.session(id, view);
        if revoked || registered.is_some_and(|registered| registered != public_key) {
            return Verdict::Revoked;
        }
        // An enroller's word counts only once it is registered, which a revoked one cannot do. So does the root's, if it
        // is provisional. This may be an honest vehicle whose registration is still to come, so it is not told to
        // give up.
        if registered.is_none() && !by_root {
            return Verdict::Superseded;
        }
        self.meter.wait_for_ticket(id, view.now).map_or(
            Verdict::Known {
                generation: generation.get(),
                position: self.position_to_welcome(id, &session, view),
            },
            Verdict::over_quota,
        )
    }

    fn judge_packet(
        &mut self,
        requester: Requester,
        packet: Packet<'_>,
        acknowledged: Option<&wire::Position>,
        view: &LeaderView<'_>,
    ) -> Verdict<Uncommitted> {
        let Packet {
            session: id,
            generation,
            epoch,
            first,
            supports,
            class,
            is_falling_behind,
            mut reports,
        } = packet;
        let mut session = self.session(id, view);
        let (next, is_opening) = (session.position.next, !session.is_on(generation));
        // A vehicle with a large quota needs many tickets, and has paid for them in reports.
        let was_due_a_ticket = !session.has_numbers_for(MAX_REPORTS_PER_TICKET / 2);
        if is_opening && generation.succeeds(session.generation.get()) {
            session.open(generation, supports);
        }
        // An empty packet only asks for the position, so its sequence number means nothing.
        let first = if reports.0.is_empty() {
            Some(next)
        } else {
            first.nearest(next)
        };
        let already_saved = first.and_then(|first| next.checked_sub(first));
        reports
            .by_ref()
            .take(already_saved.unwrap_or(0) as usize)
            .for_each(drop);
        let new = reports.count() as u8;

        if let Some(refusal) = view.epochs.refusal(epoch) {
            return refusal;
        } else if session.revoked {
            return Verdict::Revoked;
        } else if !session.is_on(generation) || !session.has_numbers_for(new.into()) {
            return Verdict::Superseded;
        } else if view.out_of_space && new > 0 {
            return Verdict::DiskFull;
        } else if let Some(wait) = self.meter.wait(id, view.now).filter(|_| new > 0) {
            return Verdict::over_quota(wait);
        }

        if self.is_in_doubt(id, &session, view) {
            if !is_opening || !self.may_settle_on_opening(id) {
                return Verdict::Superseded;
            }
            self.settle_doubt(id, &mut session, acknowledged.copied(), view);
        }
        if is_opening {
            let implied = || implied_by(&packet, &session, view.state);
            if let Some(acknowledged) = acknowledged.copied().or_else(implied) {
                self.raise_alarm_if_behind(id, &session, acknowledged, view);
            }
            if !was_due_a_ticket {
                self.meter.charge_ticket(id, view.now);
            }
            self.draft.push(&Record::Open {
                session: id,
                generation,
                supports,
            });
        }
        let saves = already_saved.is_some() && new > 0;
        if saves {
            self.saw_stop_and_wait |= view.time <= session.heard_by();
            let arrival = Arrival {
                via: requester.origin.server,
                class,
                // Reports that have an age and yet are fresh were held on purpose, and so come steadily.
                is_passing: class.is_passing(reports.0.len(), new)
                    && !(class == Class::Fresh && reports.has_makings()),
                is_falling_behind,
            };
            self.save_reports(id, &mut session, (reports, new), arrival, view);
        }
        if new == 0 && already_saved.is_some() {
            let idle = crate::IdlePacket {
                is_repeat: !packet.reports.0.is_empty(),
                at: view.date,
                via: requester.origin.server,
            };
            self.refusals.note_idle(id, idle);
        }
        if is_opening || saves {
            self.change(id, session);
        }
        match already_saved {
            Some(_) => Verdict::Saved {
                position: session.position,
                saved_now: new,
                commit: Uncommitted,
            },
            None => Verdict::Gap { next },
        }
    }

    /// Drafts `count` reports as the session's next, whether a packet or a gateway has brought them. The caller must
    /// [change](Self::change) the session.
    #[inline]
    pub(super) fn save_reports(
        &mut self,
        id: SessionId,
        session: &mut Session,
        (reports, count): (Run<'_>, u8),
        arrival: Arrival,
        view: &LeaderView<'_>,
    ) {
        let first_seq = session.position.next;
        session.position = reports.fold(session.position, wire::Position::after);
        self.meter.charge(id, reports, view.now);
        if let Stage::Open { bucket, .. } = self.stage {
            let (is_passing, is_behind) = (arrival.is_passing, arrival.is_falling_behind);
            (self.traffic).count(
                id,
                bucket.half_of(id),
                count,
                is_passing,
                is_behind,
                view.now,
            );
        }
        self.admission.waitlist.on_admitted(view.now);
        self.withheld.next.has_bulk |= arrival.class == Class::Backlog;
        self.draft.push(&Record::Reports {
            session: id,
            first_seq,
            via: arrival.via,
            reports,
        });
    }

    /// Judges the held packets that were waiting for the one that got `verdict`.
    fn drain_reorder_buffer(
        &mut self,
        session: SessionId,
        verdict: Verdict<Uncommitted>,
        view: &LeaderView<'_>,
        load: &mut Load,
    ) {
        let Verdict::Saved {
            position,
            saved_now: 1..,
            ..
        } = verdict
        else {
            return;
        };
        let mut next = position.next;
        loop {
            let verdict = if let Some(held) = self.reorder.take_ready(session, next, view.now) {
                self.judge_held(&held, view)
            } else if let Some(kept) = self.reorder.take_kept(session, next, view.now) {
                let verdict = self.judge_packet(kept.requester, kept.packet(), None, view);
                // No receiver will hear of these, and count them.
                if let Verdict::Saved { saved_now, .. } = verdict {
                    load.counters.reports_saved += u64::from(saved_now);
                }
                verdict
            } else {
                return;
            };
            if let Verdict::Saved { position, .. } = verdict {
                next = position.next;
            }
        }
    }

    /// Answers the held packets whose predecessors have not come.
    pub fn judge_overdue(&mut self, view: &LeaderView<'_>, cx: &Context) {
        while let Some(held) = self.reorder.take_overdue(cx.now) {
            self.judge_held(&held, view);
        }
    }

    fn judge_held(&mut self, held: &Held, view: &LeaderView<'_>) -> Verdict<Uncommitted> {
        let verdict = self.judge_packet(held.requester, held.packet(), None, view);
        self.refusals.note(
            held.packet().session,
            verdict.refusal(),
            held.requester.origin.server,
            view.date,
        );
        let word = match verdict {
            Verdict::Saved { .. } => self.word_for(held.packet().session, view),
            _ => None,
        };
        self.withhold(
            held.requester,
            ResponseBody::Verdicts {
                key_step: view.epochs.key_step,
                verdicts: vec![(held.id, verdict)],
                lag_ms: 0,
                mail: Vec::from_iter(word.map(|it| (held.id, it))),
            },
        );
        verdict
    }

    pub(in crate::shard) fn session(&self, id: SessionId, view: &LeaderView<'_>) -> Session {
        let changing = self.changes.get(id).copied();
        changing
            .or_else(|| view.index.session(id))
            .unwrap_or_default()
    }

    /// Says where each session will stand, if it has changes that have yet to be released.
    pub fn judged_positions(&self, ids: &[SessionId]) -> Vec<Option<wire::Position>> {
        let mut positions = Vec::with_capacity(ids.len());
        (self.changes.get_all(ids)).for_each(|it| positions.push(it.map(|it| it.position)));
        positions
    }

    pub(super) fn change(&mut self, id: SessionId, session: Session) {
        assert!(
            self.stage.accepts(id),
            "session {id} is not this shard's to change"
        );
        self.changes.push(id, session);
        self.withheld.next.changes += 1;
    }
}
