//! The judge of a shard's packets: where "at most once" and "no gaps" are decided.
//!
//! A leader begins only once it has applied all that its predecessors left, and nobody else writes
//! while its term lasts. So it knows exactly what the state will be when its own entries commit, and
//! judges against that. A replay therefore never reaches the log.
//!
//! One rule makes that safe: **nothing is told to anyone until everything accepted before it has
//! committed**, that is, until it is on three servers in two sites. The compiler checks it: a
//! [`Verdict::Saved`] cannot be sent without the proof that the [`CommitQueue`] gives.

use std::{mem, time::Duration};

use directory::{Child, LogId};
use keys::{ClockOffset, GroupTime, WallTime};
use replication::{CommitQueue, Replica};
use wire::{Fingerprint, MAX_REPORTS_PER_TICKET, SessionId, SignedHandshakeKey};

use super::{
    admission::{AdmissionControl, Headroom},
    changes::Changes,
    epochs::{Epochs, Grace},
    meter::Meter,
    probes::Probes,
    refusals::Refusals,
    reorder::{Held, Reorder},
    traffic::Traffic,
};
use crate::{
    Counters, ProbeRefusal, Refusal,
    context::Context,
    load::Load,
    messages::{Call, Forwarded, Packet, Reply, Requester, ResponseBody, Uncommitted, Verdict},
    overload::{Class, Shedder},
    rpc::Rpc,
    shard::state::{
        Command, Index, Ledger, Stage, State,
        compression::Compression,
        entry::{Draft, Record},
        retirement::Retirement,
        session::Session,
        session_snapshot,
        stage::Handover,
    },
    time::{Era, Stamp},
};

/// Replays add no bytes to the log, so what waits for a commit needs a bound of its own.
const MAX_WITHHELD: usize = 200_000;
const FULL_ENTRY_BYTES: usize = 1 << 20;

pub(crate) struct Leader {
    pub term: u64,
    /// As it will be once all that has been accepted commits.
    pub ledger: Ledger,
    pub stage: Stage,
    /// Likewise, for the sessions that are about to change.
    changes: Changes,
    grace: Grace,
    reorder: Reorder,
    pub refusals: Refusals,
    pub meter: Meter,
    pub traffic: Traffic,
    pub probes: Probes,
    draft: Draft,
    /// The length of the draft, if it began with a probe.
    lone_probe_bytes: Option<usize>,
    pub admission: AdmissionControl,
    compression: Compression,
    /// A session has reported twice in one second, so its vehicle may be waiting for each ack to send more.
    saw_stop_and_wait: bool,
    /// What waits for the draft, and for each entry before it that has yet to commit.
    withheld: CommitQueue<Withheld>,
    withheld_count: usize,
}

#[derive(Default)]
struct Withheld {
    /// `None` if there was no entry to propose.
    proposed_at: Option<Duration>,
    /// How many of the leader's `changes` the entry makes.
    changes: usize,
    responses: Vec<(Requester, ResponseBody<Uncommitted>)>,
}

/// What a judgement depends on, besides the packet.
pub(crate) struct LeaderView<'a> {
    pub state: &'a State,
    pub index: &'a Index,
    /// Monotonic.
    pub now: Duration,
    pub time: GroupTime,
    pub date: WallTime,
    pub epochs: Epochs,
    pub headroom: Headroom,
    pub out_of_space: bool,
}

impl Leader {
    pub fn new(term: u64, state: &State, cx: &Context) -> Self {
        Self {
            term,
            ledger: state.ledger.clone(),
            stage: state.stage,
            changes: Changes::new(),
            grace: Grace::default(),
            reorder: Reorder::default(),
            refusals: Refusals::default(),
            traffic: Traffic::new(cx.now),
            meter: Meter::new(cx.directory().quota),
            draft: Draft::after(state.time, state.calendar.offset()),
            lone_probe_bytes: None,
            probes: Probes::new(cx.now),
            admission: AdmissionControl::new(cx.now),
            compression: Compression::default(),
            saw_stop_and_wait: false,
            withheld: CommitQueue::new(term),
            withheld_count: 0,
        }
    }

    pub fn epochs(&self, time: GroupTime, cx: &Context) -> Epochs {
        Epochs::new(
            &self.ledger,
            self.grace.steps(cx.now),
            &cx.directory().schedule,
            time,
        )
    }

    /// Comes before anything is drafted. The calendar takes the span that leads up to an era's first entry for
    /// a blackout, so that entry must be dated in the new era, and must be the first that is.
    pub fn follow_clock(&mut self, stamp: Stamp, date: WallTime, cx: &Context) {
        let (offset_before, offset) = (
            self.draft.offset(),
            ClockOffset::between(stamp.time(), date),
        );
        self.draft.follow_clock(stamp.time(), offset);

        let key = cx.directory().seeds.handshake_key();
        let has_begun = self.ledger.era != Era::default();
        if has_begun && stamp.era != self.ledger.era {
            if cx.clock.has_counted_since(self.ledger.era) {
                self.draft_command(Command::EnterEra(stamp.era));
            } else {
                self.end_keys(stamp, offset_before);
            }
        }
        let are_too_old = self
            .ledger
            .retirement
            .is_some_and(|it| it.cannot_wait(offset));
        if !has_begun || are_too_old || !self.ledger.has_reached(key) {
            self.end_tickets(key, stamp.era);
        }
    }

    /// Nobody knows how long a blackout lasted, so any key may be past its 10 s. Vehicles have been told of no
    /// step beyond the present one, so one more, with no grace, ends the keys of every period.
    fn end_keys(&mut self, stamp: Stamp, offset_before: ClockOffset) {
        let retirement = Retirement::begin(self.ledger.retirement, offset_before, stamp.time());
        self.grace = Grace::default();
        self.draft_command(Command::Retire {
            era: stamp.era,
            retirement: Some(retirement),
        });
    }

    pub fn retire_tickets(&mut self, view: &LeaderView<'_>) {
        if let Some(due) = self
            .ledger
            .retirement
            .filter(|it| it.is_step_due(view.time))
        {
            self.grace.begin(view.now);
            let (era, retirement) = (self.ledger.era, due.after_step(view.time));
            self.command(Command::Retire { era, retirement }, view);
        }
    }

    fn end_tickets(&mut self, key: &SignedHandshakeKey, era: Era) {
        let series = Some(*key).filter(|key| !self.ledger.has_reached(key));
        self.grace = Grace::default();
        self.draft_command(Command::EndTickets { series, era });
    }

    /// After an unsafe recovery, skips every grant and every key that the lost entries could have got to.
    pub fn allow_for_loss(&mut self, view: &LeaderView<'_>, cx: &Context) {
        let count = cx.layout().unsafe_recoveries.count;
        if count > self.ledger.unsafe_recoveries() {
            self.end_tickets(cx.directory().latest_key(), self.ledger.era);
            self.command(Command::UnsafeRecovery { count }, view);
        }
    }

    /// Drafts what a call asks for. The reply, if there is to be one, must be withheld.
    pub fn carry_out(&mut self, call: &Call, view: &LeaderView<'_>, cx: &Context) -> Option<Reply> {
        match *call {
            Call::GrantNonces => {
                let grant = self.ledger.next_grant()?;
                self.command(Command::GrantNonces, view);
                return Some(Reply::Nonces { grant });
            }
            Call::Rekey { id } if self.ledger.rekeys.contains(&id) => {}
            Call::Rekey { .. } if !self.ledger.may_rekey_in(view.epochs.period) => {
                return Some(Reply::Answer(Err(Refusal::TooManyRekeys)));
            }
            Call::Rekey { id } => self.rekey(id, view, cx),
            Call::ReachSeries(series) if cx.directory().seeds.series() >= series => {}
            Call::Revoke { session } if self.stage.accepts(session) => self.revoke(session, view),
            Call::ReplaceKey {
                session,
                public_key,
            } if self.stage.accepts(session) => self.replace_key(session, public_key, view),
            _ => return None,
        }
        Some(Reply::Done)
    }

    fn rekey(&mut self, id: u64, view: &LeaderView<'_>, cx: &Context) {
        self.grace.begin(cx.now);
        self.command(
            Command::Rekey {
                id,
                period: view.epochs.period,
            },
            view,
        );
    }

    /// It takes [`LeaderView`] because those are made only after [`Self::follow_clock`].
    pub fn command(&mut self, command: Command, _: &LeaderView<'_>) {
        self.draft_command(command);
    }

    fn draft_command(&mut self, command: Command) {
        self.ledger.apply(&command);
        self.stage.apply(&command);
        self.draft.push(&Record::Command(command));
    }

    /// Drafts sessions that come from the parent, in `rows` of a session snapshot.
    pub fn import(&mut self, rows: &[u8], _: &LeaderView<'_>) {
        for row in session_snapshot::rows(rows) {
            let (session, fields) = (
                session_snapshot::id_in(row),
                session_snapshot::fields_in(row),
            );
            self.draft.push(&Record::Import { session, fields });
        }
    }

    pub fn open(&mut self, handover: Handover, view: &LeaderView<'_>) {
        self.draft
            .continue_from(handover.time, handover.calendar.offset());
        self.traffic = Traffic::new(view.now);
        self.command(Command::Open(Box::new(handover)), view);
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

    /// Notes all of `vehicles` or, if one is registered with another key, none. Nothing shows that a session
    /// which connected before it was registered used this key, so for that only an admin's word will do.
    pub fn register(
        &mut self,
        vehicles: &[(SessionId, Fingerprint)],
        by_admin: bool,
        view: &LeaderView<'_>,
    ) -> Reply {
        let is_taken = |&&(id, key): &&_| {
            self.session(id, view)
                .public_key
                .is_some_and(|it| it != key)
        };
        if let Some(&(id, _)) = vehicles.iter().find(is_taken) {
            return Reply::Answer(Err(Refusal::SessionTaken(id)));
        }
        for &(id, public_key) in vehicles {
            let session = self.session(id, view);
            if !session.is_a_vehicles() || by_admin && { session.public_key }.is_none() {
                self.draft.push(&Record::Register {
                    session: id,
                    public_key,
                });
                self.change(
                    id,
                    Session {
                        public_key: Some(public_key),
                        ..session
                    },
                );
            }
        }
        Reply::Done
    }

    /// A repeat changes nothing, so it neither fences off the new device nor undoes a later revocation.
    fn replace_key(&mut self, id: SessionId, public_key: Fingerprint, view: &LeaderView<'_>) {
        let mut session = self.session(id, view);
        if { session.public_key } != Some(public_key) {
            self.meter.forgive(id);
            let record = Record::ReplaceKey {
                session: id,
                public_key,
            };
            session.apply(&record, view.time);
            self.draft.push(&record);
            self.change(id, session);
        }
    }

    fn revoke(&mut self, id: SessionId, view: &LeaderView<'_>) {
        let mut session = self.session(id, view);
        if !mem::replace(&mut session.revoked, true) {
            self.draft.push(&Record::Revoke { session: id });
            self.change(id, session);
        }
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
        let batch: Vec<_> = Forwarded::all_in(batch).collect();
        for id in batch.iter().map(Forwarded::session) {
            view.index.prefetch(id);
            self.changes.prefetch(id);
        }
        let (mut verdicts, mut refusals) = (Vec::with_capacity(batch.len()), Vec::new());
        for forwarded in batch {
            let decided = match forwarded {
                // Its receiver has a false directory.
                _ if !self.stage.accepts(forwarded.session()) => Err(Verdict::NO_LEADER),
                _ if let Err(wait) =
                    self.admit(requester, &forwarded, &view.headroom, cx, &mut load.shedder) =>
                {
                    Err(Verdict::overloaded(wait))
                }
                Forwarded::Hello {
                    session,
                    public_key,
                    by_root,
                    ..
                } => Ok(self.judge_hello(session, public_key, by_root, view)),
                Forwarded::Packet { id, packet } => {
                    match self.judge_packet(requester, packet, view) {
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
            match decided {
                Ok(verdict) => {
                    verdicts.push((forwarded.id(), verdict));
                    self.drain_reorder_buffer(forwarded.session(), verdict, view);
                }
                Err(refusal) => refusals.push((forwarded.id(), refusal)),
            }
        }
        self.traffic.credit(requester.origin.server);
        if mem::take(&mut self.saw_stop_and_wait) {
            load.saw_stop_and_wait_at = Some(cx.now);
        }
        let key_step = view.epochs.key_step;
        if !verdicts.is_empty() {
            self.withhold(requester, ResponseBody::Verdicts { key_step, verdicts });
        }
        // "Not now" promises nothing, and nor does naming a step that has committed, so they need not wait.
        (!refusals.is_empty()).then_some(ResponseBody::Verdicts {
            key_step,
            verdicts: refusals,
        })
    }

    /// Takes a packet or a hello, or says how long its vehicle should wait.
    fn admit(
        &mut self,
        requester: Requester,
        forwarded: &Forwarded<'_>,
        headroom: &Headroom,
        cx: &Context,
        shedder: &mut Shedder,
    ) -> Result<(), Duration> {
        let (class, reports, fits) = match forwarded {
            // It writes nothing, and a refusal would throw away its curve work, at both ends.
            Forwarded::Hello { .. } => (Class::Fresh, 0, true),
            Forwarded::Packet { packet, .. } => {
                let reports = packet.reports.count();
                let class = headroom.rank(packet.class);
                (
                    class,
                    reports,
                    self.admission.fits(class, headroom, self.draft.bytes()),
                )
            }
        };
        if !fits || self.withheld_count >= MAX_WITHHELD {
            Err(self.admission.refuse(class, cx.now))
        } else if requester.origin.server != cx.me {
            shedder.admit_forwarded(class, reports, cx.now)
        } else {
            Ok(())
        }
    }

    /// A hello only reads, so a replayed one changes nothing.
    fn judge_hello(
        &self,
        id: SessionId,
        public_key: Fingerprint,
        by_root: bool,
        view: &LeaderView<'_>,
    ) -> Verdict<Uncommitted> {
        let Session {
            revoked,
            public_key: registered,
            generation,
            position,
            ..
        } = self.session(id, view);
        if revoked || registered.is_some_and(|registered| registered != public_key) {
            return Verdict::Revoked;
        }
        // An enroller's word counts only once it is registered, which a revoked one cannot do. This may be
        // an honest vehicle whose registration is still to come, so it is not told to give up.
        if registered.is_none() && !by_root {
            return Verdict::Superseded;
        }
        self.meter.wait_for_ticket(id, view.now).map_or(
            Verdict::Known {
                generation: generation.get(),
                position,
            },
            Verdict::over_quota,
        )
    }

    fn judge_packet(
        &mut self,
        requester: Requester,
        packet: Packet<'_>,
        view: &LeaderView<'_>,
    ) -> Verdict<Uncommitted> {
        let Packet {
            session: id,
            generation,
            epoch,
            first,
            supports,
            class,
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

        if is_opening {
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
            session.position = reports.fold(session.position, wire::Position::after);
            self.saw_stop_and_wait |= view.time <= session.heard_by();
            self.meter.charge(id, reports, view.now);
            if let Stage::Open { bucket, .. } = self.stage
                && class != Class::Backlog
            {
                self.traffic.count(bucket.half_of(id), new);
            }
            self.admission
                .charge(view.headroom.rank(class), reports.0.len(), view.now);
            let via = requester.origin.server;
            self.draft.push(&Record::Reports {
                session: id,
                first_seq: next,
                via,
                reports,
            });
        }
        if is_opening || saves {
            self.change(id, session);
        }
        match already_saved {
            Some(_) => Verdict::Saved {
                position: session.position,
                saved_now: new,
                proof: Uncommitted,
            },
            None => Verdict::Gap { next },
        }
    }

    /// Judges the held packets that were waiting for the one that got `verdict`.
    fn drain_reorder_buffer(
        &mut self,
        session: SessionId,
        verdict: Verdict<Uncommitted>,
        view: &LeaderView<'_>,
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
        while let Some(held) = self.reorder.take_ready(session, next) {
            if let Verdict::Saved { position, .. } = self.judge_held(&held, view) {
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
        let verdict = self.judge_packet(held.requester, held.packet(), view);
        self.refusals.note(
            held.packet().session,
            verdict.refusal(),
            held.requester.origin.server,
            view.date,
        );
        self.withhold(
            held.requester,
            ResponseBody::Verdicts {
                key_step: view.epochs.key_step,
                verdicts: vec![(held.id, verdict)],
            },
        );
        verdict
    }

    fn session(&self, id: SessionId, view: &LeaderView<'_>) -> Session {
        let changing = self.changes.get(id).copied();
        changing
            .or_else(|| view.index.session(id))
            .unwrap_or_default()
    }

    /// Says where each session will stand, if it has changes that have yet to be released.
    pub fn judged_positions(&self) -> impl Fn(SessionId) -> Option<wire::Position> {
        self.changes.prefetch_all();
        |id| self.changes.get(id).map(|session| session.position)
    }

    fn change(&mut self, id: SessionId, session: Session) {
        assert!(
            self.stage.accepts(id),
            "session {id} is not this shard's to change"
        );
        self.changes.push(id, session);
        self.withheld.next.changes += 1;
    }

    /// Tells `requester` once all that has been accepted so far has committed.
    pub fn withhold(&mut self, requester: Requester, body: ResponseBody<Uncommitted>) {
        self.withheld_count += body.count();
        self.withheld.next.responses.push((requester, body));
    }

    pub fn has_draft(&self) -> bool {
        !self.draft.is_empty() || !self.withheld.next.responses.is_empty()
    }

    /// Whether all that it has accepted has been applied.
    pub fn has_applied_all(&self) -> bool {
        self.draft.is_empty() && !self.withheld.has_proposed()
    }

    pub fn has_full_draft(&self) -> bool {
        self.draft.bytes() >= FULL_ENTRY_BYTES
    }

    /// Proposes the draft. If the replica cannot take it just now, it stays for the next batch interval.
    pub fn propose(&mut self, replica: &mut Replica, cx: &Context, counters: &mut Counters) {
        if !self.draft.is_empty() {
            let is_work = self.lone_probe_bytes != Some(self.draft.bytes());
            let entry = self.compression.apply(self.draft.finish());
            let Some(withheld) = self.withheld.propose(entry, replica) else {
                return;
            };
            withheld.proposed_at = Some(cx.now);
            counters.entries_proposed += u64::from(is_work);
            self.lone_probe_bytes = None;
            self.draft.clear();
        } else if !self.withheld.next.responses.is_empty() {
            self.withheld.propose_nothing();
        }
    }

    /// Sends the responses whose entries have committed.
    pub fn release(
        &mut self,
        replica: &Replica,
        log: LogId,
        cx: &Context,
        rpc: &mut Rpc,
        counters: &mut Counters,
    ) {
        while let Some((withheld, proof)) = self.withheld.pop_committed(replica) {
            if let Some(proposed_at) = withheld.proposed_at {
                counters
                    .latencies
                    .commit
                    .record(cx.now.saturating_sub(proposed_at));
            }
            self.changes.release(withheld.changes);
            for (requester, body) in withheld.responses {
                self.withheld_count -= body.count();
                rpc.respond(log, requester, body.committed(proof));
            }
        }
    }

    /// Our entries may or may not commit now. Either way the vehicles' retries will find out.
    pub fn resign(self, log: LogId, rpc: &mut Rpc) {
        let withheld = self.withheld.abandon();
        for (requester, body) in withheld.flat_map(|withheld| withheld.responses) {
            if let ResponseBody::Verdicts { verdicts, .. } = body {
                rpc.respond_without_leader(
                    log,
                    requester,
                    ResponseBody::no_leader(verdicts.into_iter().map(|(id, _)| id)),
                );
            }
        }
    }
}
