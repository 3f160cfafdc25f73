//! Carries out operators' and readers' requests by calling the logs that they concern, again and
//! again until each has replied or time is up.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use context::HandshakeSeed;
use directory::{Directory, LogId, ServerId};
use wire::{SessionId, ShardId};

use crate::{
    Answer, GroupStatus, LogStatus, Outbox, Refusal, Request, RequestId, ServerStatus, control,
    local::Local,
    peers::{Call, Change, Reply},
};

/// Just over the time after which a silent replica is passed over, so that each try takes another way.
const RETRY_AFTER: Duration = Duration::from_millis(350);
/// Outlasts a failover.
const GIVE_UP_AFTER: Duration = Duration::from_secs(4);
/// Time to try three replicas of a log. Whoever asks for status wants what there is, soon.
const GIVE_UP_ON_STATUS_AFTER: Duration = Duration::from_millis(1300);
/// More are refused at once.
const MOST_OPEN: usize = 8192;

#[derive(Default)]
pub(crate) struct Requests {
    open: BTreeMap<u64, Open>,
    /// Call ids count from 1, so a reply to a call that nobody waits for matches no request.
    last_call: u64,
}

struct Open {
    request: RequestId,
    call: Call,
    unanswered: BTreeSet<LogId>,
    retry_at: Duration,
    give_up_at: Duration,
    /// What a request for status has gathered.
    logs: BTreeMap<LogId, LogStatus>,
    servers: Option<BTreeMap<ServerId, ServerStatus>>,
}

impl Requests {
    pub fn begin(&mut self, request: RequestId, what: Request, local: &mut Local, out: &mut Outbox) {
        let planned = plan(what, local).and_then(|(call, logs)| match logs.first() {
            Some(&log) if self.open.len() >= MOST_OPEN => Err(Refusal::Unavailable(log)),
            _ => Ok((call, logs)),
        });
        let (call, unanswered) = match planned {
            Ok(planned) => planned,
            Err(refusal) => return out.answers.push((request, Err(refusal))),
        };
        let patience = if matches!(call, Call::Status) { GIVE_UP_ON_STATUS_AFTER } else { GIVE_UP_AFTER };
        let (retry_at, give_up_at) = (local.now, local.now + patience);
        let mut open =
            Open { request, call, unanswered, retry_at, give_up_at, logs: BTreeMap::new(), servers: None };
        self.last_call += 1;
        open.send(self.last_call, local);
        self.open.insert(self.last_call, open);
    }

    pub fn on_reply(&mut self, log: LogId, id: u64, reply: Reply, local: &Local, out: &mut Outbox) {
        let Some(open) = self.open.get_mut(&id) else { return };
        open.unanswered.remove(&log);
        let answer = match reply {
            // Done only once our own directory shows it, or the next `status` here could deny it.
            Reply::Answer(Ok(Answer::WaitingFor(logs))) if logs.is_empty() => {
                Some(Ok(Answer::WaitingFor(match &open.call {
                    Call::Change(change) => control::outstanding(change, local.directory()),
                    _ => logs,
                })))
            }
            Reply::Answer(answer) => Some(answer),
            Reply::Status { log: status, servers } => {
                open.logs.insert(log, *status);
                open.servers = open.servers.take().or(servers.map(BTreeMap::from_iter));
                None
            }
            _ => None,
        };
        if answer.is_some() || open.unanswered.is_empty() {
            let open = self.open.remove(&id).expect("it was found above");
            out.answers.push((open.request, answer.unwrap_or_else(|| open.conclude(local))));
        }
    }

    pub fn tick(&mut self, local: &mut Local, out: &mut Outbox) {
        let now = local.now;
        for (_, open) in self.open.extract_if(.., |_, open| now >= open.give_up_at) {
            out.answers.push((open.request, open.conclude(local)));
        }
        for (&id, open) in self.open.iter_mut().filter(|(_, open)| now >= open.retry_at) {
            open.send(id, local);
        }
    }
}

/// The call that carries out a request, and the logs to make it to.
fn plan(request: Request, local: &mut Local) -> Result<(Call, BTreeSet<LogId>), Refusal> {
    let layout = local.layout();
    let log_of = |session: SessionId| match LogId::Shard(session.shard()) {
        log if layout.placement(log).is_some() => Ok(log),
        _ => Err(Refusal::NoSuchShard(session)),
    };
    let to_shard = |session, call| log_of(session).map(|log| (call, [log].into()));
    let to_all_shards = |call| Ok((call, layout.shard_ids().map(LogId::Shard).collect()));
    let to_control = |change| Ok((Call::Change(Box::new(change)), [LogId::Control].into()));
    match request {
        Request::Reports { session, start, limit } => {
            to_shard(session, Call::Reports { session, start, limit })
        }
        Request::Summary { session } => to_shard(session, Call::Summary { session }),
        // A name gives all of a session's id but its shard. Enrolment keeps those bits unique.
        Request::Find { name } => {
            to_all_shards(Call::Find { within_shard: SessionId::of_name(ShardId(0), &name).0 })
        }
        Request::Feed { cursor, most_bytes } => {
            let call = Call::Feed { cursor, most_bytes };
            to_shard(SessionId::new(cursor.shard, 0), call).map_err(|_| Refusal::ForeignCursor)
        }
        Request::Register { vehicles } => {
            let logs = vehicles.iter().map(|&(session, _)| log_of(session)).collect::<Result<_, _>>()?;
            Ok((Call::Register(vehicles), logs))
        }
        Request::Revoke { session } => to_shard(session, Call::Revoke { session }),
        Request::Founders | Request::Bootstrap { .. } => unreachable!("a server answers these by itself"),
        Request::Status => Ok((Call::Status, layout.placements().map(|(log, _)| log).collect())),
        Request::Rekey { id } => to_all_shards(Call::Rekey { id }),
        Request::Cut => to_all_shards(Call::Cut),
        Request::Compact { id } => to_all_shards(Call::Compact { id }),
        Request::WriteOffHistory => to_all_shards(Call::WriteOffHistory),
        Request::FreshRekey { handshake }
            if local.directory().seeds.handshake_key() == handshake.handshake_key() =>
        {
            to_all_shards(Call::ReachSeries(handshake.series()))
        }
        Request::FreshRekey { handshake } => to_control(Change::FreshRekey(handshake)),
        Request::Add { id, member, site } => to_control(Change::Add { id, member, site }),
        Request::Retain { age_s } => to_control(Change::Retain { age_s }),
        Request::SetQuota(quota) => to_control(Change::Quota(quota)),
        Request::Drain { id } => to_control(Change::Drain(id)),
        Request::Remove { id } => {
            change_by_gossip(local, |directory| Ok(directory.layout.remove(id)?))?;
            to_control(Change::Remove(id))
        }
        Request::WriteOff { servers, handshake } => {
            change_by_gossip(local, |directory| write_off(directory, &servers, handshake))?;
            to_control(Change::WriteOff(servers))
        }
    }
}

/// For a change that the control group may be unable to elect a leader without. It takes effect here.
fn change_by_gossip(
    local: &mut Local,
    change: impl FnOnce(&mut Directory) -> Result<(), Refusal>,
) -> Result<(), Refusal> {
    let mut directory = Directory::clone(local.directory());
    change(&mut directory).map(|()| local.gossip.learn(&directory))
}

fn write_off(
    directory: &mut Directory,
    servers: &BTreeSet<ServerId>,
    handshake: HandshakeSeed,
) -> Result<(), Refusal> {
    let is_repeat = servers.is_subset(&directory.layout.write_offs.servers)
        && handshake.series() <= directory.latest_series();
    if !is_repeat {
        control::check_is_fresh(&handshake, directory)?;
        directory.layout.write_off(servers)?;
        directory.write_off_key = Some(handshake);
    }
    Ok(())
}

impl Open {
    fn send(&mut self, id: u64, local: &mut Local) {
        self.retry_at = local.now + RETRY_AFTER;
        for &log in &self.unanswered {
            local.call(log, id, self.call.clone());
        }
    }

    /// The answer, once every log has replied or time is up.
    fn conclude(mut self, local: &Local) -> Result<Answer, Refusal> {
        let directory = local.directory();
        match (&self.call, self.unanswered.first()) {
            (Call::Status, _) => Ok(Answer::Status(Box::new(GroupStatus {
                time: local.stamp().map(|stamp| stamp.time()),
                date: local.clock.date(local.now),
                keys_until: directory.seeds.last_until(&directory.schedule),
                layout: directory.layout.clone(),
                servers: self.servers,
                logs: directory.layout.placements().map(|(log, _)| (log, self.logs.remove(&log))).collect(),
            }))),
            (
                Call::Reports { .. } | Call::Summary { .. } | Call::Find { .. } | Call::Feed { .. },
                Some(&log),
            ) => Err(Refusal::Unavailable(log)),
            (Call::Find { .. }, None) => Ok(Answer::Found(None)),
            _ => Ok(Answer::WaitingFor(self.unanswered.into_iter().collect())),
        }
    }
}
