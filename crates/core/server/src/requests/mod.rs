//! Carries out operators' and readers' requests by calling the logs that they concern, again and
//! again until each has replied or time is up.
//!
//! This is where a read enters the group, so it is where excess is cheapest to refuse, and where retries are limited.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use directory::{Directory, Invalid, LogId, ServerId};
use keys::SeriesSecret;
use wire::SessionId;

use crate::{
    Answer, GroupStatus, HistoryRead, LogStatus, Outbox, Query, QueryKind, Refusal, Request,
    RequestId, ServerStatus,
    context::{Context, Gossip},
    control,
    messages::{Call, Change, Reply, RequestBody},
    overload::{RetryBudget, Throttle},
    rpc::Rpc,
};

/// Just over the time after which a silent replica is passed over, so that each try takes another way.
const RETRY_AFTER: Duration = Duration::from_millis(350);
const GIVE_UP_AFTER: Duration = HistoryRead::MAX_TIME_LEFT;
/// Time to try three replicas of a log. Whoever asks for status wants what there is, soon.
const GIVE_UP_ON_STATUS_AFTER: Duration = Duration::from_millis(1300);
/// More are refused at once. Reads may take only half, so that an operator can always be heard.
const MAX_OPEN: usize = 8192;

#[derive(Default)]
pub(crate) struct Requests {
    open: BTreeMap<u64, Open>,
    /// Call ids count from 1, so a reply to a call that nobody waits for matches no request.
    last_call: u64,
    /// For reads. Each log has its own, so that one that is down leaves the others theirs.
    retries: BTreeMap<LogId, RetryBudget>,
    throttles: BTreeMap<(LogId, QueryKind), Throttle>,
}

struct Open {
    request: RequestId,
    call: Call,
    unanswered: BTreeSet<LogId>,
    retry_at: Duration,
    give_up_at: Duration,
    /// What a request for status has gathered.
    logs: BTreeMap<LogId, LogStatus>,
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
        let planned = plan(what, &mut cx.gossip)
            .and_then(|(call, logs)| self.admit(&call, &logs, cx.now).map(|()| (call, logs)));
        let (call, unanswered) = match planned {
            Ok(planned) => planned,
            Err(refusal) => return out.answers.push((request, Err(refusal))),
        };
        let patience = if matches!(call, Call::Status) {
            GIVE_UP_ON_STATUS_AFTER
        } else {
            GIVE_UP_AFTER
        };
        // A command is carried out even if its caller has gone.
        let patience = if call.query_kind().is_some() {
            patience.min(time_left)
        } else {
            patience
        };
        let (retry_at, give_up_at) = (cx.now, cx.now + patience);
        let mut open = Open {
            request,
            call,
            unanswered,
            retry_at,
            give_up_at,
            logs: BTreeMap::new(),
            servers: BTreeMap::new(),
        };
        self.last_call += 1;
        open.send(self.last_call, cx, rpc, |_| true);
        self.open.insert(self.last_call, open);
    }

    fn admit(&mut self, call: &Call, logs: &BTreeSet<LogId>, now: Duration) -> Result<(), Refusal> {
        let Some(&log) = logs.first() else {
            return Ok(());
        };
        let Some(kind) = call.query_kind() else {
            return (self.open.len() < MAX_OPEN)
                .then_some(())
                .ok_or(Refusal::Unavailable(log));
        };
        if self.open.len() >= MAX_OPEN / 2
            || !self.throttles.entry((log, kind)).or_default().admits(now)
        {
            return Err(Refusal::OVERLOADED);
        }
        logs.iter()
            .for_each(|log| self.retries.entry(*log).or_default().on_first_try());
        Ok(())
    }

    /// The answer has this server's `own` status, which is fresher than the control group's copy.
    pub fn begin_status(
        &mut self,
        request: RequestId,
        own: ServerStatus,
        cx: &mut Context,
        rpc: &mut Rpc,
        out: &mut Outbox,
    ) {
        self.begin(request, Request::Status, Duration::MAX, cx, rpc, out);
        if let Some(open) = self
            .open
            .get_mut(&self.last_call)
            .filter(|open| open.request == request)
        {
            open.servers.insert(cx.me, own);
        }
    }

    pub fn on_reply(&mut self, log: LogId, id: u64, reply: Reply, cx: &Context, out: &mut Outbox) {
        let Some(open) = self.open.get_mut(&id) else {
            return;
        };
        open.unanswered.remove(&log);
        if let Some(kind) = open.call.query_kind() {
            let throttle = self.throttles.entry((log, kind)).or_default();
            match reply {
                Reply::Answer(Err(Refusal::Overloaded { .. })) => throttle.on_refused(),
                _ => throttle.on_accepted(),
            }
        }
        let answer = match reply {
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
                open.logs.insert(log, *status);
                open.servers
                    .extend(servers.into_iter().flatten().filter(|(id, _)| *id != cx.me));
                None
            }
            _ => None,
        };
        if answer.is_some() || open.unanswered.is_empty() {
            let open = self.open.remove(&id).expect("it was found above");
            out.answers
                .push((open.request, answer.unwrap_or_else(|| open.conclude(cx))));
        }
    }

    pub fn tick(&mut self, cx: &Context, rpc: &mut Rpc, out: &mut Outbox) {
        let now = cx.now;
        for (_, open) in self.open.extract_if(.., |_, open| now >= open.give_up_at) {
            out.answers.push((open.request, open.conclude(cx)));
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

/// The call that carries out a request, and the logs to make it to.
fn plan(request: Request, gossip: &mut Gossip) -> Result<(Call, BTreeSet<LogId>), Refusal> {
    check_is_current(&request, gossip)?;
    let layout = &gossip.directory().layout;
    let log_of = |session: SessionId| match LogId::Shard(session.shard()) {
        log if layout.placement(log).is_some() => Ok(log),
        _ => Err(Refusal::NoSuchShard(session)),
    };
    let to_shard = |session, call| log_of(session).map(|log| (call, [log].into()));
    let to_all_shards = |call| Ok((call, layout.shard_ids().map(LogId::Shard).collect()));
    let to_control = |change| Ok((Call::Change(Box::new(change)), [LogId::Control].into()));
    match request {
        Request::Query(query) => match query {
            Query::Reports { session, .. } | Query::Summary { session } => {
                to_shard(session, Call::Query(query))
            }
            Query::Find { .. } => to_all_shards(Call::Query(query)),
            Query::Feed { cursor, .. } => {
                to_shard(SessionId::new(cursor.shard, 0), Call::Query(query))
                    .map_err(|_| Refusal::ForeignCursor)
            }
        },
        Request::Register { vehicles, by_admin } => {
            let logs = vehicles
                .iter()
                .map(|&(session, _)| log_of(session))
                .collect::<Result<_, _>>()?;
            Ok((Call::Register { vehicles, by_admin }, logs))
        }
        Request::ReplaceKey {
            session,
            public_key,
        } => to_shard(
            session,
            Call::ReplaceKey {
                session,
                public_key,
            },
        ),
        Request::Revoke { session } => to_shard(session, Call::Revoke { session }),
        Request::InitialVoters | Request::Bootstrap { .. } => {
            unreachable!("a server answers these by itself")
        }
        Request::Status => Ok((
            Call::Status,
            layout.placements().map(|(log, _)| log).collect(),
        )),
        Request::Rekey { id } => to_all_shards(Call::Rekey { id }),
        Request::Flush => to_all_shards(Call::Flush),
        Request::Compact { id } => to_all_shards(Call::Compact { id }),
        Request::MarkHistoryLost => to_all_shards(Call::MarkHistoryLost),
        Request::FreshRekey {
            secret,
            signed,
            removed,
        } => begin_series(gossip, *secret, |directory| {
            directory.signed.merge(&signed);
            directory.layout.unsafe_recoveries = directory.signed.unsafe_recoveries();
            directory.layout.removed.extend(removed);
        }),
        Request::Recover {
            secret,
            recovery,
            layout,
        } => {
            let version = Directory::first_version_of(secret.series());
            begin_series(gossip, *secret, |directory| {
                (directory.layout, directory.signed.recovery) = (*layout, Some(recovery));
                directory.layout.unsafe_recoveries = directory.signed.unsafe_recoveries();
                (directory.version, directory.retention, directory.quota) =
                    (version, None, Default::default());
                // A thief may have named a store of their own. `status` asks for the real one.
                directory.archive = None;
            })
        }
        Request::Credentials(list) => {
            change_by_gossip(gossip, None, |directory| {
                directory.signed.credentials.merge(&list);
                Ok(())
            })?;
            to_control(Change::Credentials(list))
        }
        Request::Add { id, member, site } => to_control(Change::Add { id, member, site }),
        Request::Retain { age_s } => to_control(Change::Retain { age_s }),
        Request::SetArchive(archive) => to_control(Change::Archive(archive)),
        Request::SetRedundancy(scheme) => to_control(Change::Redundancy(scheme)),
        Request::SetQuota(quota) => to_control(Change::Quota(quota)),
        Request::Drain { id } => to_control(Change::Drain(id)),
        Request::CancelDrain { id } => to_control(Change::CancelDrain(id)),
        Request::Remove { id } => {
            change_by_gossip(gossip, None, |directory| Ok(directory.layout.remove(id)?))?;
            to_control(Change::Remove(id))
        }
        Request::UnsafeRecovery {
            unsafe_recoveries,
            secret,
        } => {
            let servers = unsafe_recoveries.value.servers.clone();
            if !servers.is_subset(&layout.unsafe_recoveries.servers)
                || secret.series() > gossip.directory().latest_series()
            {
                layout.clone().unsafe_recovery(&servers)?;
                // It must count as a new one, or shards would not skip the nonces that it has lost.
                if !servers.is_subset(&layout.unsafe_recoveries.servers)
                    && unsafe_recoveries.value.count <= layout.unsafe_recoveries.count
                {
                    return Err(Refusal::Invalid(Invalid::Forged));
                }
                begin_series(gossip, *secret, |directory| {
                    directory.layout.unsafe_recoveries = unsafe_recoveries.value.clone();
                    directory.signed.unsafe_recoveries = Some(unsafe_recoveries);
                })?;
            }
            to_control(Change::UnsafeRecovery(servers))
        }
    }
}

/// A caller's credentials mean nothing until this server knows who has been revoked.
fn check_is_current(request: &Request, gossip: &Gossip) -> Result<(), Refusal> {
    let is_current = match request {
        // These carry the root's own authority, and status is how an operator finds out what is wrong.
        Request::FreshRekey { .. }
        | Request::Recover { .. }
        | Request::UnsafeRecovery { .. }
        | Request::Credentials(_)
        | Request::Status => true,
        Request::Query(_) => gossip.may_serve_data(),
        _ => gossip.may_take_commands(),
    };
    is_current.then_some(()).ok_or(Refusal::NotCurrent)
}

/// For a change that the control group may be unable to elect a leader without. It takes effect here.
fn change_by_gossip(
    gossip: &mut Gossip,
    secret: Option<SeriesSecret>,
    change: impl FnOnce(&mut Directory) -> Result<(), Refusal>,
) -> Result<(), Refusal> {
    let mut directory = Directory::clone(gossip.directory());
    change(&mut directory)?;
    Ok(gossip.learn(&directory, secret.into_iter().collect())?)
}

/// Makes `change` together with the step to a later series, unless that step has been taken. It may skip some:
/// the root signs each only once, and some never reach the group or are lost by it.
fn begin_series(
    gossip: &mut Gossip,
    secret: SeriesSecret,
    change: impl FnOnce(&mut Directory),
) -> Result<(Call, BTreeSet<LogId>), Refusal> {
    let (key, series, after) = (
        *secret.handshake_key(),
        secret.series(),
        gossip.directory().latest_series(),
    );
    let latest = *gossip.directory().latest_key();
    if key != latest {
        // Servers go by the series, and vehicles by the date.
        let is_later = series > after && key.id().is_after(latest.id());
        if !is_later || !secret.matches_its_key() || key.verify_after(&latest).is_err() {
            return Err(Refusal::WrongHandshakeKey { after });
        }
        change_by_gossip(gossip, Some(secret), |directory| {
            change(directory);
            directory.signed.series = Some(key);
            Ok(())
        })?;
    }
    // It is the control group's business until our own directory has the new seeds, and then the shards'.
    Ok(match gossip.directory().seeds.series() == series {
        true => (
            Call::ReachSeries(series),
            gossip
                .directory()
                .layout
                .shard_ids()
                .map(LogId::Shard)
                .collect(),
        ),
        false => (
            Call::Change(Box::new(Change::FreshRekey)),
            [LogId::Control].into(),
        ),
    })
}

impl Call {
    fn query_kind(&self) -> Option<QueryKind> {
        let Self::Query(query) = self else {
            return None;
        };
        Some(query.kind())
    }
}

impl Open {
    fn send(
        &mut self,
        id: u64,
        cx: &Context,
        rpc: &mut Rpc,
        mut may_send: impl FnMut(LogId) -> bool,
    ) {
        self.retry_at = cx.now + RETRY_AFTER;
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
                    call: self.call.clone(),
                    time_left,
                },
            );
        }
    }

    /// The answer, once every log has replied or time is up.
    fn conclude(mut self, cx: &Context) -> Result<Answer, Refusal> {
        let directory = cx.directory();
        match (&self.call, self.unanswered.first()) {
            (Call::Status, _) => Ok(Answer::Status(Box::new(GroupStatus {
                seen_by: cx.me,
                time: cx.stamp().map(|stamp| stamp.time()),
                date: cx.clock.date(cx.now),
                keys_until: directory.seeds.last_until(&directory.schedule),
                layout: directory.layout.clone(),
                archive: directory.archive.clone(),
                servers: self.servers,
                logs: directory
                    .layout
                    .placements()
                    .map(|(log, _)| (log, self.logs.remove(&log)))
                    .collect(),
            }))),
            (Call::Query(_), Some(&log)) => Err(Refusal::Unavailable(log)),
            (Call::Query(Query::Find { .. }), None) => Ok(Answer::Found(None)),
            _ => Ok(Answer::WaitingFor(self.unanswered.into_iter().collect())),
        }
    }
}
