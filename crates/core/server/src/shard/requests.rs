//! Takes each request that reaches a shard's leader to its write path, its history or its reads.

use std::mem;

use replication::Replica;
use types::ShardRequest;

use super::{
    Shard,
    call_class::{Class, OnceClosed, Subject},
    confirmation::Awaited,
    history_driver::history_view,
    read::{Read, Wanted},
    state::{Command, Stage},
};
use crate::{
    HistoryRead, Query, Refusal,
    context::Context,
    load::Load,
    messages::{Call, Onward, Reply, RequestBody, Requester, ResponseBody},
    rpc::Rpc,
};

impl Shard {
    /// Gives the request back if this replica cannot answer it.
    pub fn on_peer_request(
        &mut self,
        requester: Requester,
        body: RequestBody,
        replica: &mut Replica,
        cx: &Context,
        rpc: &mut Rpc,
        load: &mut Load,
    ) -> Result<(), RequestBody> {
        let (shard, log) = (self.id, self.log());
        let class = Class::of(&body);
        let Some((leader, view)) = self.as_leader_if(replica, cx, |it| it.takes(class.subject))
        else {
            return Err(body);
        };
        if let Some((id, refusal)) = body.refusal_for_a_missed_root(cx.layout()) {
            rpc.reply(log, requester, id, refusal);
            return Ok(());
        }
        match (view.state.stage, leader.stage.children()) {
            (Stage::Importing, _) if class.subject != Subject::History => return Err(body),
            (_, Some(children)) if class.once_closed != OnceClosed::Stays => {
                let id = match (&body, class.once_closed) {
                    (RequestBody::Call { id, .. }, OnceClosed::Redirected) => *id,
                    _ => 0,
                };
                let reply = Reply::Closed { children };
                match view.state.stage.children() {
                    Some(_) => rpc.reply(log, requester, id, reply),
                    None => leader.withhold(requester, ResponseBody::Reply { id, reply }),
                }
                // That was no answer to such a call, which is told below to try again.
                if class.once_closed == OnceClosed::Redirected {
                    return Ok(());
                }
            }
            _ => {}
        }
        let (id, call, time_left, once) = match body {
            RequestBody::Call {
                id,
                call,
                time_left,
                once,
                ..
            } => (id, call, time_left, once),
            RequestBody::Verdicts(batch) => {
                if let Some(refusals) = leader.judge(requester, &batch, &view, cx, load) {
                    rpc.respond(log, requester, refusals);
                }
                leader.propose_if_full(replica, cx, &mut load.counters);
                return Ok(());
            }
        };
        // A closed shard has history like any other, but its children have more.
        let done = match view.state.stage.children() {
            Some(children) => Reply::Closed { children },
            None => Reply::Done,
        };
        let mut page = None;
        let wanted = match call {
            Call::Query(Query::Feed { cursor, .. })
                if ![0, cx.directory().history()].contains(&cursor.history) =>
            {
                rpc.reply(
                    log,
                    requester,
                    id,
                    Reply::Answer(Err(Refusal::OtherHistory)),
                );
                return Ok(());
            }
            Call::Query(query) => Wanted::Query(query),
            Call::Inherited(inherited) => Wanted::Inherited(inherited),
            Call::Onward(Onward::Seek(seek)) => Wanted::Seek(seek),
            Call::Onward(Onward::Vehicles(unfinished)) => {
                page = Some(*unfinished);
                Wanted::Latest
            }
            Call::Flush => {
                leader.command(Command::Flush, &view);
                leader.withhold(requester, ResponseBody::Reply { id, reply: done });
                return Ok(());
            }
            // These bring thousands of sessions each, so they are bounded as reports are. The caller calls again.
            Call::Register(_) | Call::Reinstate(_) | Call::Mail(_) if !leader.has_room(&view) => {
                rpc.reply_without_an_answer(log, requester);
                return Ok(());
            }
            Call::Register(step) => {
                let reply = leader.take_registration_step(shard, step, &view);
                leader.withhold(requester, ResponseBody::Reply { id, reply });
                leader.propose_if_full(replica, cx, &mut load.counters);
                return Ok(());
            }
            Call::AtShard(ref request)
                if let ShardRequest::RepeatEndings { recovery, endings } = &**request =>
            {
                self.take_listed_endings((*recovery, endings), (requester, id), replica, cx, rpc);
                return Ok(());
            }
            Call::AtShard(ref request) if let ShardRequest::EndingOf(session) = **request => {
                if let Some(reply) = leader.ending_of(session, &view, cx) {
                    // A leader that has been deposed may never have seen the change.
                    leader.command(Command::NoOp, &view);
                    leader.withhold(requester, ResponseBody::Reply { id, reply });
                } else {
                    rpc.reply_without_an_answer(log, requester);
                }
                return Ok(());
            }
            Call::Export(request) => {
                self.on_page_request(requester, request, replica, cx, rpc, &mut load.counters);
                return Ok(());
            }
            // An heir that loses its disk may begin its log again, until that has settled.
            Call::GrantNonces
                if cx.layout().is_yet_to_begin_again(log)
                    || (leader.ledger.next_grant())
                        .is_some_and(|it| directory::nonce_range(shard, it).is_none()) =>
            {
                rpc.reply_without_an_answer(log, requester);
                return Ok(());
            }
            Call::Inventory(inventory) => {
                let view = history_view(&self.state, &self.memtable, replica, cx);
                self.history.on_inventory(requester, *inventory, &view);
                return Ok(());
            }
            Call::Transferred { id, outcome } => {
                self.history.on_transferred(id, *outcome, cx.now);
                rpc.reply_without_an_answer(log, requester);
                return Ok(());
            }
            // The first such call begins it, and the operator repeats the call until it is answered.
            Call::Compact { id: compaction } => {
                if !leader.ledger.compactions.contains(&compaction) {
                    leader.command(Command::Compact { id: compaction }, &view);
                }
                match self.history.has_compacted(compaction, &self.state) {
                    true => rpc.reply(log, requester, id, done),
                    false => rpc.reply_without_an_answer(log, requester),
                }
                return Ok(());
            }
            Call::Purge { session } => {
                let erasures = &view.state.manifest.erasures;
                let count = erasures.count_through(session);
                if erasures.due() < count {
                    leader.command(Command::Purge, &view);
                } else if self.history.has_purged(count, &self.state, cx.directory()) {
                    rpc.reply(log, requester, id, done);
                    return Ok(());
                }
                rpc.reply_without_an_answer(log, requester);
                return Ok(());
            }
            Call::MarkHistoryLost => {
                let (reign, mut permits) = ((log, replica.term()), mem::take(&mut rpc.permits));
                let mark = || self.mark_history_lost(replica, cx, rpc).then_some(done);
                let reply = permits.carry_out(reign, requester.origin, once, cx.now, mark);
                rpc.permits = permits;
                match reply.unwrap_or_else(|permit| Some(Reply::Permit(permit))) {
                    Some(reply) => rpc.reply(log, requester, id, reply),
                    None => rpc.reply_without_an_answer(log, requester),
                }
                return Ok(());
            }
            Call::ConfirmBackup {
                session,
                is_blocked,
            } => {
                let awaited = Awaited::Session {
                    session,
                    is_blocked,
                };
                self.confirm_backup(&awaited, (requester, id, done), replica, cx, rpc);
                return Ok(());
            }
            Call::ConfirmCredentials(list) => {
                let awaited = Awaited::Credentials(list);
                self.confirm_backup(&awaited, (requester, id, done), replica, cx, rpc);
                return Ok(());
            }
            Call::AskForLostParts(child) => {
                self.tell_of_losses(child, cx, rpc);
                rpc.reply_without_an_answer(log, requester);
                return Ok(());
            }
            Call::NoteLostParts { lost, reports_end } => {
                self.on_parents_losses(requester.origin.server, (lost, reports_end), cx, rpc);
                rpc.reply_without_an_answer(log, requester);
                return Ok(());
            }
            Call::Ping => {
                rpc.reply(log, requester, id, Reply::Done);
                return Ok(());
            }
            call => {
                let (reign, via) = ((log, replica.term()), requester.origin.server);
                let draft = || leader.carry_out(&call, via, &view, cx);
                match (rpc.permits).carry_out(reign, requester.origin, once, cx.now, draft) {
                    Ok(Some(reply)) => {
                        leader.withhold(requester, ResponseBody::Reply { id, reply })
                    }
                    Ok(None) => rpc.reply_without_an_answer(log, requester),
                    Err(permit) => rpc.reply(log, requester, id, Reply::Permit(permit)),
                }
                leader.propose_if_full(replica, cx, &mut load.counters);
                return Ok(());
            }
        };
        let recalled = match wanted {
            Wanted::Query(Query::Summary { session, .. }) => leader.refusals.last(session),
            _ => Default::default(),
        };
        let deadline = cx.now
            + time_left
                .unwrap_or_default()
                .min(HistoryRead::MAX_TIME_LEFT);
        self.reads.history = cx.directory().history();
        self.reads.recovery = self.state.ledger.unsafe_recoveries();
        let read = Read {
            requester,
            call: id,
            wanted,
            recalled,
            kept_from: None,
            erased: false,
            deadline,
            token: 0,
        };
        match page {
            Some(page) => self.reads.admit_unfinished(read, page, rpc),
            None => self.reads.admit(read, &self.state, replica, cx.now, rpc),
        }
        // Someone is waiting for a query. The feed's readers ask again at once, so they keep to the batch interval.
        if !matches!(wanted, Wanted::Query(Query::Feed { .. })) {
            self.reads.request_read_index(replica, cx.now);
        }
        Ok(())
    }
}
