//! Carries out operators' and readers' requests by calling the logs that they concern, again and
//! again until each has replied or time is up. A shard that has split replies with its children, which must then
//! reply too. So however stale this server's directory is, the shards that have replied cover every session.
//! A shard that knows of a root which the caller does not refuses the call, and the next try includes that root.
//!
//! This is where a read enters the group, so it is where excess is cheapest to refuse, and where retries are limited.

mod copies;
mod mail;
mod plan;
mod registration;
mod serving;
mod trail;
mod witnesses;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use directory::{LogId, ServerId};
use wire::ShardId;

use self::{
    copies::{Copies, SharedPermits},
    plan::{heirs, is_the_roots_removal, plan},
    registration::Registration,
    trail::{Step, Trail},
    witnesses::Witnesses,
};
use crate::{
    Answer, Counters, GroupStatus, HistoryRead, Namesake, Outbox, Query, QueryKind, Refusal,
    Request, RequestId, ServerStatus,
    context::Context,
    control,
    messages::{Call, Once, Permit, RegistrationStep, Reply, RequestBody},
    overload::{Pass, QueryGate, RetryBudget},
    rpc::Rpc,
};

/// Just over the time after which a silent replica is passed over, so that each try takes another way.
const RETRY_AFTER: Duration = Duration::from_millis(350);
const GIVE_UP_AFTER: Duration = HistoryRead::MAX_TIME_LEFT;
/// Time to try three replicas of a log. Whoever asks for status wants what there is, soon.
const GIVE_UP_ON_STATUS_AFTER: Duration = Duration::from_millis(1300);
/// A look-up that has found the vehicle that is registered under a name waits no longer than this for other shards, which
/// could only have sessions with no right to it. So a shard that is down costs no other shard its vehicles' names.
const AWAIT_NAMESAKES_FOR: Duration = GIVE_UP_ON_STATUS_AFTER;
/// More are refused at once. Reads may take only half, so that an operator can always be heard.
const MAX_OPEN: usize = 8192;
/// Status calls every log, and any reader may ask for it. So callers beyond this many wait, and share the next round.
const MAX_STATUS_ROUNDS: usize = 4;

#[derive(Default)]
pub(crate) struct Requests {
    open: BTreeMap<u64, Open>,
    /// Call ids count from 1, so a reply to a call that nobody waits for matches no request.
    last_call: u64,
    /// For reads. Each log has its own, so that one that is down leaves the others theirs.
    retries: BTreeMap<LogId, RetryBudget>,
    pub gate: QueryGate,
    shared_permits: SharedPermits,
    /// Those that no round has begun for. They cannot join one that has, whose replies may be older than their calls.
    awaiting_status: Vec<RequestId>,
    status_rounds: usize,
    /// Since the counters last took them.
    queries: u64,
    refused: u64,
    reports_saved: u64,
}

struct Open {
    request: RequestId,
    call: Call,
    /// For a query. It counts against the share of the gate of the first log called.
    pass: Option<Pass>,
    /// See [`RequestBody::Call`].
    roots: Option<u16>,
    /// The id of its first call, and each log's latest permit.
    command: u64,
    permits: BTreeMap<LogId, Permit>,
    takes_permits_until: Duration,
    /// The logs that it has been sent to under more than one.
    renewed: BTreeSet<LogId>,
    unanswered: BTreeSet<LogId>,
    answered: BTreeSet<LogId>,
    /// For reports that lie before a split.
    trail: Option<Box<Trail>>,
    registration: Option<Box<Registration>>,
    /// For a look-up by name: what the shards have found so far.
    namesakes: Vec<Namesake>,
    /// For a call to mailboxes: what the shards have said of each vehicle so far.
    mail: mail::Gathered,
    retry_at: Duration,
    give_up_at: Duration,
    /// For status: the other callers that share the answer, and what has been gathered.
    sharers: Vec<RequestId>,
    witnesses: Witnesses,
    servers: BTreeMap<ServerId, ServerStatus>,
}

impl Requests {
    pub fn begin(
        &mut self,
        request: RequestId,
        what: Request,
        time_left: Duration,
        cx: &mut Context,
        rpc: &mut Rpc,
        out: &mut Outbox,
    ) {
        self.queries += u64::from(matches!(what, Request::Query(_)));
        let registration = Registration::of(&what).map(Box::new);
        let planned = check_is_in_touch(&what, cx, rpc)
            .and_then(|()| plan(what, &mut cx.gossip, &cx.redirects))
            .and_then(|(call, logs)| Ok((self.admit(&call, &logs, cx.now)?, call, logs)));
        let (pass, call, unanswered) = match planned {
            Ok((_, Call::ConfirmBackup { .. } | Call::ConfirmCredentials(_), logs))
                if logs.is_empty() =>
            {
                return self.answer(request, Ok(Answer::WaitingFor(Vec::new())), cx, out);
            }
            Ok(planned) => planned,
            Err(refusal) => return self.answer(request, Err(refusal), cx, out),
        };
        let timeout = if matches!(call, Call::Status) {
            GIVE_UP_ON_STATUS_AFTER
        } else {
            GIVE_UP_AFTER
        };
        // A command is carried out even if its caller has gone.
        let timeout = if call.query_kind().is_some() {
            timeout.min(time_left)
        } else {
            timeout
        };
        let (retry_at, give_up_at) = (cx.now, cx.now + timeout);
        let sharing = (unanswered.iter()).filter(|_| Copies::of(&call) == Copies::ShareAPermit);
        let permits = sharing.filter_map(|&log| Some((log, self.shared_permits.get(log, cx.now)?)));
        let mut open = Open {
            request,
            pass,
            roots: call.roots_to_reach(cx),
            command: self.last_call + 1,
            permits: permits.collect(),
            renewed: BTreeSet::new(),
            takes_permits_until: give_up_at,
            call,
            unanswered,
            answered: BTreeSet::new(),
            trail: None,
            registration,
            namesakes: Vec::new(),
            mail: Default::default(),
            retry_at,
            give_up_at,
            sharers: Vec::new(),
            witnesses: Witnesses::default(),
            servers: BTreeMap::new(),
        };
        self.last_call += 1;
        open.send(self.last_call, cx, rpc, |_| true);
        self.open.insert(self.last_call, open);
    }

    fn admit(
        &mut self,
        call: &Call,
        logs: &BTreeSet<LogId>,
        now: Duration,
    ) -> Result<Option<Pass>, Refusal> {
        let Some(&log) = logs.first() else {
            return Ok(None);
        };
        let Some(kind) = call.query_kind() else {
            return (self.open.len() < MAX_OPEN)
                .then_some(None)
                .ok_or(Refusal::Unavailable(log));
        };
        let max_open = if kind == QueryKind::Admin {
            MAX_OPEN
        } else {
            MAX_OPEN / 2
        };
        if self.open.len() >= max_open {
            return Err(Refusal::OVERLOADED);
        }
        let pass = self.gate.open(log, kind, now).ok_or(Refusal::OVERLOADED)?;
        logs.iter()
            .for_each(|log| self.retries.entry(*log).or_default().on_first_try());
        Ok(Some(pass))
    }

    /// Makes no more calls for a request. Those that have been sent may still act.
    pub fn abandon(&mut self, request: RequestId, cx: &Context, out: &mut Outbox) {
        let is_it = |open: &Open| open.request == request && open.sharers.is_empty();
        for (_, open) in Vec::from_iter(self.open.extract_if(.., |_, open| is_it(open))) {
            self.close(open, Some(Err(Refusal::NotCurrent)), cx, out);
        }
    }

    pub fn queue_for_status(&mut self, request: RequestId) {
        self.awaiting_status.push(request);
    }

    pub fn may_begin_status(&self) -> bool {
        !self.awaiting_status.is_empty() && self.status_rounds < MAX_STATUS_ROUNDS
    }

    /// The answer has this server's `own` status, which is fresher than the control group's copy.
    pub fn begin_status(
        &mut self,
        own: ServerStatus,
        cx: &mut Context,
        rpc: &mut Rpc,
        out: &mut Outbox,
    ) {
        let Some(request) = self.awaiting_status.pop() else {
            return;
        };
        self.begin(request, Request::Status, Duration::MAX, cx, rpc, out);
        if let Some(open) = self
            .open
            .get_mut(&self.last_call)
            .filter(|open| open.request == request)
        {
            open.servers.insert(cx.me, own);
            open.sharers = mem::take(&mut self.awaiting_status);
            self.status_rounds += 1;
        }
    }

    pub fn on_reply(
        &mut self,
        log: LogId,
        id: u64,
        reply: Reply,
        cx: &Context,
        rpc: &mut Rpc,
        out: &mut Outbox,
    ) {
        let Some(open) = self.open.get_mut(&id) else {
            return;
        };
        let reply = match (reply, &mut open.pass) {
            (Reply::Delayed, Some(pass)) => return pass.was_delayed = true,
            (Reply::ArchiveOverloaded, Some(pass)) => {
                pass.was_refused_by_archive = true;
                Reply::Answer(Err(Refusal::OVERLOADED))
            }
            (Reply::Permit(permit), _) => {
                let held = open.permits.entry(log).or_default();
                if permit.renews(*held)
                    && open.unanswered.contains(&log)
                    && cx.now < open.takes_permits_until
                {
                    let is_first = mem::replace(held, permit) == Permit::default();
                    self.shared_permits.put(log, permit, cx.now);
                    // Whatever its caller is told, no copy may act after that.
                    open.give_up_at = open.give_up_at.max(cx.now + Permit::GOOD_FOR);
                    // No earlier copy can act, so the id stays, and other logs' permits are still taken.
                    if is_first {
                        return open.send(id, cx, rpc, |to| to == log);
                    }
                    open.renewed.insert(log);
                    // Only a reply under the new permit shows that no copy can still use it.
                    let mut open = self.open.remove(&id).expect("it was found above");
                    self.last_call += 1;
                    open.send(self.last_call, cx, rpc, |_| true);
                    self.open.insert(self.last_call, open);
                }
                return;
            }
            // Neither may pass for the answer to a command.
            (Reply::Delayed | Reply::ArchiveOverloaded, None) => return,
            (reply, _) if open.renewed.contains(&log) => copies::without_refusals(reply, log),
            (reply, _) => reply,
        };
        if !open.unanswered.remove(&log) {
            return;
        }
        open.answered.insert(log);
        if matches!(open.call, Call::Query(Query::Roots))
            && (log == LogId::Control || open.unanswered.iter().eq([&LogId::Control]))
        {
            open.unanswered.clear();
        }
        let answer = match reply {
            Reply::Closed { children } if let LogId::Shard(parent) = log => {
                open.registration
                    .iter_mut()
                    .for_each(|it| it.on_closed(parent));
                let heirs = heirs(&open.call, parent, children, cx.layout());
                open.unanswered.extend(heirs.difference(&open.answered));
                open.send_first(id, &heirs, &mut self.retries, cx, rpc);
                None
            }
            Reply::AskParent {
                parent,
                wanted,
                end,
                erased,
                perhaps_incomplete,
                unconfirmed_after,
            } if let LogId::Shard(child) = log => {
                let begin = || Trail::begin(&open.call, child, end).map(Box::new);
                open.trail = open.trail.take().or_else(begin);
                let step = match &mut open.trail {
                    Some(trail) => {
                        trail.flag(perhaps_incomplete, unconfirmed_after);
                        trail.on_sent_to_parent(child, parent, wanted, erased)
                    }
                    None => Step::Finish(Err(Refusal::Unavailable(log))),
                };
                return self.take_step(id, step, cx, rpc, out);
            }
            Reply::Onward { parent, onward } if open.pass.is_some() => {
                return self.take_step(id, Step::Call(parent, Call::Onward(onward)), cx, rpc, out);
            }
            Reply::Reserved(reservation, new)
                if let (Some(it), LogId::Shard(shard)) = (&mut open.registration, log) =>
            {
                it.on_reserved(shard, reservation, new);
                None
            }
            Reply::Registered(sessions)
                if let (Some(it), LogId::Shard(shard)) = (&mut open.registration, log) =>
            {
                it.on_registered(shard, sessions);
                None
            }
            Reply::Answer(Ok(Answer::Found(found)))
                if matches!(open.call, Call::Query(Query::Find { .. })) =>
            {
                if found.iter().any(Namesake::is_rightful) {
                    // Well before its caller gives up.
                    let wait = AWAIT_NAMESAKES_FOR.min(open.give_up_at.saturating_sub(cx.now) / 2);
                    open.give_up_at = cx.now + wait;
                }
                open.namesakes.extend(found);
                None
            }
            Reply::Answer(Ok(Answer::Mail(answer))) if matches!(open.call, Call::Mail(_)) => {
                open.mail.add(answer);
                None
            }
            Reply::Answer(answer) if let Some(trail) = &mut open.trail => {
                let step = trail.on_answer(answer);
                return self.take_step(id, step, cx, rpc, out);
            }
            // Done only once our own directory shows it, or the next `status` here could deny it.
            Reply::Answer(Ok(Answer::WaitingFor(logs))) if logs.is_empty() => {
                Some(Ok(Answer::WaitingFor(match &open.call {
                    Call::Change(change) => control::outstanding(change, cx.directory()),
                    _ => logs,
                })))
            }
            Reply::Answer(answer) => Some(answer),
            Reply::Status {
                log: status,
                servers,
            } => {
                if matches!(open.call, Call::Status)
                    && !open.witnesses.hear(log, *status, id, cx, rpc)
                {
                    open.unanswered.insert(log);
                }
                open.servers
                    .extend(servers.into_iter().flatten().filter(|(id, _)| *id != cx.me));
                None
            }
            _ => None,
        };
        if let (None, Some(it), Call::Register(done)) =
            (&answer, &mut open.registration, &open.call)
            && open.unanswered.is_empty()
        {
            let step = it.after(done, cx.layout());
            self.take_step(id, step, cx, rpc, out);
        } else if answer.is_some() || open.unanswered.is_empty() {
            let open = self.open.remove(&id).expect("it was found above");
            self.close(open, answer, cx, out);
        }
    }

    fn take_step(&mut self, id: u64, step: Step, cx: &Context, rpc: &mut Rpc, out: &mut Outbox) {
        let mut open = self.open.remove(&id).expect("it has just had a reply");
        let (logs, call) = match step {
            Step::Finish(answer) => return self.close(open, Some(answer), cx, out),
            Step::Call(shard, call) => ([LogId::Shard(shard)].into(), call),
            Step::CallEach(logs, call) => (logs, call),
        };
        open.roots = call.roots_to_reach(cx);
        (open.call, open.unanswered) = (call, logs.clone());
        open.answered.clear();
        // A shard may be called twice, and a repeat of its first reply is no reply to the second call.
        self.last_call += 1;
        open.send_first(self.last_call, &logs, &mut self.retries, cx, rpc);
        self.open.insert(self.last_call, open);
    }

    fn close(
        &mut self,
        mut open: Open,
        answer: Option<Result<Answer, Refusal>>,
        cx: &Context,
        out: &mut Outbox,
    ) {
        let (request, pass) = (open.request, open.pass);
        let sharers = mem::take(&mut open.sharers);
        self.status_rounds -= usize::from(matches!(open.call, Call::Status));
        let answer = answer.unwrap_or_else(|| open.conclude(cx));
        out.answers
            .extend(sharers.into_iter().map(|sharer| (sharer, answer.clone())));
        if let Some(pass) = pass {
            self.gate.close(pass, &answer);
        }
        self.answer(request, answer, cx, out);
    }

    fn answer(
        &mut self,
        request: RequestId,
        answer: Result<Answer, Refusal>,
        cx: &Context,
        out: &mut Outbox,
    ) {
        if matches!(answer, Err(Refusal::Overloaded { .. })) {
            self.refused += 1;
            self.gate.on_refused(cx.now);
        }
        if let Ok(Answer::OfShard(answer)) = &answer {
            self.reports_saved += answer.reports_saved();
        }
        out.answers.push((request, answer));
    }

    pub fn add_to(&mut self, counters: &mut Counters) {
        counters.queries += mem::take(&mut self.queries);
        counters.reports_saved += mem::take(&mut self.reports_saved);
        counters.queries_refused += mem::take(&mut self.refused);
    }

    pub fn has_shed_queries_for(&self, now: Duration) -> Duration {
        self.gate.has_refused_for(now)
    }

    pub fn tick(&mut self, cx: &Context, rpc: &mut Rpc, out: &mut Outbox) {
        let now = cx.now;
        for (_, open) in Vec::from_iter(self.open.extract_if(.., |_, open| now >= open.give_up_at))
        {
            self.close(open, None, cx, out);
        }
        for (&id, open) in self
            .open
            .iter_mut()
            .filter(|(_, open)| now >= open.retry_at)
        {
            let is_read = open.call.query_kind().is_some();
            open.send(id, cx, rpc, |log| {
                !is_read || self.retries.entry(log).or_default().spend(now)
            });
        }
    }

    /// For when `log`'s leader has changed. That is rare, and these were lost, so they need no budget.
    pub fn resend_reads(&mut self, log: LogId, cx: &Context, rpc: &mut Rpc) {
        let is_lost =
            |open: &Open| open.call.query_kind().is_some() && open.unanswered.contains(&log);
        for (&id, open) in self.open.iter_mut().filter(|(_, open)| is_lost(open)) {
            open.send(id, cx, rpc, |to| to == log);
        }
    }
}

/// A shard that has been given up cannot say that it never had a name.
fn given_up_that_may_have_had(within_shard: u64, layout: &directory::Layout) -> Option<LogId> {
    let sessions = layout
        .roots()
        .map(|root| wire::SessionId::new(root.prefix(), within_shard));
    let mut logs = sessions
        .filter_map(|it| layout.shard_of(it))
        .map(LogId::Shard);
    logs.find(|log| layout.has_given_up(*log))
}

impl Call {
    fn roots_to_reach(&self, cx: &Context) -> Option<u16> {
        self.is_for_every_prefix()
            .then(|| cx.layout().roots().count() as u16)
    }

    fn is_for_every_prefix(&self) -> bool {
        matches!(
            self,
            Self::Rekey { .. }
                | Self::ReachSeries(_)
                | Self::Flush
                | Self::ClearAlarms(None)
                | Self::Compact { .. }
                | Self::MarkHistoryLost
                | Self::Register(RegistrationStep::Check { .. })
                | Self::Query(Query::Find { .. } | Query::Roots)
        )
    }

    fn query_kind(&self) -> Option<QueryKind> {
        match self {
            Self::Query(query) => Some(query.kind()),
            Self::Inherited(_) | Self::Onward(_) => Some(QueryKind::Older),
            _ => None,
        }
    }
}

impl Open {
    /// To logs that a reply has just named.
    fn send_first(
        &mut self,
        id: u64,
        logs: &BTreeSet<LogId>,
        retries: &mut BTreeMap<LogId, RetryBudget>,
        cx: &Context,
        rpc: &mut Rpc,
    ) {
        self.send(id, cx, rpc, |log| logs.contains(&log));
        if self.pass.is_some() {
            logs.iter()
                .for_each(|log| retries.entry(*log).or_default().on_first_try());
        }
    }

    fn send(
        &mut self,
        id: u64,
        cx: &Context,
        rpc: &mut Rpc,
        mut may_send: impl FnMut(LogId) -> bool,
    ) {
        self.retry_at = cx.now + RETRY_AFTER;
        if matches!(self.call, Call::AtShard(_)) {
            // It may be large, and a shard that is slow must not be sent ever more. So each wait is as long as all before it.
            let waited = GIVE_UP_AFTER.saturating_sub(self.give_up_at.saturating_sub(cx.now));
            self.retry_at = self.retry_at.max(cx.now + waited);
        }
        let time_left = self
            .call
            .query_kind()
            .map(|_| self.give_up_at.saturating_sub(cx.now));
        for &log in self.unanswered.iter().filter(|log| may_send(**log)) {
            rpc.request(
                cx,
                log,
                RequestBody::Call {
                    id,
                    call: mail::part_for(&self.call, log, cx),
                    time_left,
                    roots: self.roots,
                    once: (Copies::of(&self.call) != Copies::AreHarmless).then(|| Once {
                        command: self.command,
                        permit: self.permits.get(&log).copied().unwrap_or_default(),
                    }),
                },
            );
        }
    }

    /// The answer, once every log has replied or time is up.
    fn conclude(mut self, cx: &Context) -> Result<Answer, Refusal> {
        let directory = cx.directory();
        crate::shard::list_lost_ends(&mut self.witnesses.logs);
        match (&self.call, self.unanswered.first()) {
            (Call::Status, _) => Ok(Answer::Status(Box::new(GroupStatus {
                addresses: cx.directory().signed.published().cloned(),
                seen_by: cx.me,
                time: cx.stamp().map(|stamp| stamp.time()),
                date: cx.clock.date(cx.now),
                keys_until: directory.seeds.last_until(&directory.schedule),
                group_version: directory.group_version(),
                layout: directory.layout.clone(),
                archive: directory.archive.clone(),
                servers: self.servers,
                logs: directory
                    .layout
                    .placements()
                    .map(|(log, _)| (log, self.witnesses.logs.remove(&log)))
                    .collect(),
            }))),
            (Call::Mail(request), silent) => self.mail.conclude(request, silent, cx),
            (&Call::Query(Query::Find { within_shard, .. }), None)
                if self.namesakes.is_empty()
                    && let Some(log) =
                        given_up_that_may_have_had(within_shard, &directory.layout) =>
            {
                Err(directory::LayoutError::GivenUp(log).into())
            }
            (Call::Query(Query::Find { .. }), silent)
                if silent.is_none() || self.namesakes.iter().any(Namesake::is_rightful) =>
            {
                Ok(Answer::Found(self.namesakes))
            }
            (Call::Query(_) | Call::Inherited(_) | Call::Onward(_), Some(&log)) => {
                let refusal = match self.pass.is_some_and(|it| it.was_delayed) {
                    true => Refusal::OVERLOADED,
                    false => Refusal::Unavailable(log),
                };
                self.trail.and_then(|it| it.page_so_far()).ok_or(refusal)
            }
            (Call::Query(Query::Roots), None) => {
                Ok(Answer::Roots(directory.layout.roots().collect()))
            }
            // Nobody asked for this call. It stands for a request of any kind, which may be for a site that we have missed.
            (Call::RefuseUnlessAdded { .. }, _) => Err(Refusal::Unavailable(LogId::Control)),
            (Call::AtShard(_), silent) if let Some(&log) = silent.or(self.answered.first()) => {
                Err(Refusal::Unavailable(log))
            }
            // Only a reply that no honest shard gives leaves a read with nobody to ask.
            _ if let Some(pass) = self.pass => Err(Refusal::Unavailable(pass.log)),
            // Or a registration that had stopped half way would pass for one that is done.
            (_, None) if self.registration.is_some() => Err(Refusal::Unavailable(LogId::Control)),
            // A root may have been added just before, which this server has heard of only from the replies.
            (Call::Rekey { .. } | Call::ReachSeries(_), None) => {
                let is_covered = |shard: &ShardId| {
                    let mut line = directory.layout.ancestry(*shard);
                    line.any(|it| self.answered.contains(&LogId::Shard(it)))
                        || directory.layout.is_yet_to_begin_again(LogId::Shard(*shard))
                };
                let missed = directory.layout.open_shards().filter(|it| !is_covered(it));
                Ok(Answer::WaitingFor(missed.map(LogId::Shard).collect()))
            }
            _ => Ok(Answer::WaitingFor(self.unanswered.into_iter().collect())),
        }
    }
}

/// A removal needs no quorum, and spreads from here for good. So a server that is cut off, and may have missed its
/// caller's revocation, takes none. It asks its peers, so that the caller's next try may pass. They may be cut off with
/// it, so only the control group's word will do, unless the root has signed.
fn check_is_in_touch(request: &Request, cx: &Context, rpc: &mut Rpc) -> Result<(), Refusal> {
    let (directory, layout) = (cx.directory(), cx.layout());
    let Request::Remove { id, .. } = *request else {
        return Ok(());
    };
    // Servers on copies of their disks answer no such question.
    if !layout.has_server(id) || cx.awaits_restoration() {
        return Ok(());
    }
    if cx.gossip.is_in_touch(cx.now) {
        let is_allowed = is_the_roots_removal(request, directory)
            || cx.gossip.has_just_checked_in(cx.now)
            || directory.group_version() < directory::GroupVersion::V4;
        return is_allowed.then_some(()).ok_or(Refusal::NeedsTheRootKey(id));
    }
    let (run, asked_at) = (cx.run, cx.now);
    for (peer, _) in layout.servers().filter(|(id, _)| *id != cx.me) {
        rpc.send(peer, crate::messages::Message::WhatTime { run, asked_at });
    }
    Err(Refusal::NotCurrent)
}
