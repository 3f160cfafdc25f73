//! Takes each message from a peer, or from this server itself, to the part that it is for.

use directory::{LogId, ServerId};
use keys::NonceRange;

use super::Server;
use crate::{
    Dropped, Job, Outbox,
    peers::{Ask, Asked, Asker, Detoured, Message, Reply, Tell, Told},
    shard::Forwarded,
};

impl Server {
    pub(super) fn read_own_post(&mut self, out: &mut Outbox) {
        while let Some(message) = self.local.post.to_self.pop_front() {
            self.on_message(self.local.me, message, out);
        }
    }

    pub(super) fn on_message(&mut self, from: ServerId, message: Message, out: &mut Outbox) {
        let (wall, local) = (self.wall_clock(), &mut self.local);
        match message {
            Message::Ask(ask) => self.on_ask(from, ask, out),
            Message::Tell(tell) if tell.origin == local.origin() => self.on_tell(from, tell, out),
            Message::Tell(tell) if tell.origin.server != local.me => {
                tell.leader
                    .inspect(|&leader| self.on_leader_heard(tell.log, leader, from));
                self.local
                    .post
                    .send(tell.origin.server, Message::Tell(tell))
            }
            Message::WhatTime { run, asked_at } => {
                if let Some(wall) = wall {
                    let answer = local.clock.answer(wall, local.now);
                    local.post.send(
                        from,
                        Message::Time {
                            run,
                            asked_at,
                            answer,
                        },
                    );
                }
            }
            Message::Time {
                run,
                asked_at,
                answer,
            } if run == local.run => {
                local
                    .clock
                    .answered(from, asked_at, answer, wall.unwrap_or_default(), local.now);
            }
            Message::WantDirectory => {
                if let Some(copy) = local.gossip.give(local.now) {
                    local.post.send(from, copy);
                }
            }
            Message::Directory(directory, secrets) => {
                if local.gossip.hear(&directory, secrets).is_err() {
                    local.counters.count(Dropped::InvalidDirectory);
                }
            }
            Message::Transfer(transfer) => out.jobs.push(Job::Transfer(transfer)),
            Message::Leader { log, leader, term } => {
                if local.leaders.hinted(log, leader, term, local.now) {
                    self.resend(log);
                }
            }
            Message::Probe => local.post.send(from, Message::ProbeReply),
            Message::ProbeReply => self.vitals.isolation.on_probe_reply(),
            Message::Pulse(pulse) => self.slow.on_pulse(from, pulse, local.now),
            Message::Suspicion(suspicion) => {
                self.slow.on_suspicion(from, suspicion, local);
                self.hosted
                    .values_mut()
                    .for_each(|hosted| hosted.replace_a_slow_leader(&self.slow, local));
            }
            Message::Detoured(detoured) => self.on_detoured(from, detoured),
            Message::Read(message) => out.jobs.push(Job::Receive { from, message }),
            Message::Hail | Message::Padding(_) => {}
            // For an earlier process of this server.
            Message::Tell(_) | Message::Time { .. } => {}
        }
    }

    fn on_detoured(&mut self, sender: ServerId, detoured: Detoured) {
        let (local, &Detoured { log, from, to, .. }) = (&mut self.local, &detoured);
        let is_sound = local
            .layout()
            .placement(log)
            .is_some_and(|it| detoured.stays_within(it, sender));
        let Some(hosted) = self.hosted.get_mut(&log).filter(|_| is_sound) else {
            return;
        };
        if to != local.me {
            if from == sender {
                local.post.send(to, Message::Detoured(detoured));
            }
        } else if let Ok(message) = replication::Message::decode(detoured.message) {
            local.detours.on_detoured(from, local.now);
            hosted.step(from, message, local);
        }
    }

    fn on_ask(&mut self, from: ServerId, Ask { log, origin, asked }: Ask, out: &mut Outbox) {
        let (local, asker) = (
            &mut self.local,
            Asker {
                origin,
                through: from,
            },
        );
        let (asked, leader) = match self.hosted.get_mut(&log) {
            Some(hosted) => match hosted.on_ask(asker, asked, local, out) {
                Ok(()) => return,
                Err(asked) => (asked, hosted.other_leader(local)),
            },
            // A neighbour that cannot reach the replicas itself.
            None if from == origin.server && from != local.me => {
                (asked, local.route(log).filter(|to| *to != local.me))
            }
            None => (asked, None),
        };
        match (leader.filter(|_| from == origin.server), asked) {
            (Some(leader), asked) => local
                .post
                .send(leader, Message::Ask(Ask { log, origin, asked })),
            (None, Asked::Verdicts(batch)) => {
                local.tell_leaderless(
                    log,
                    asker,
                    Told::no_leader(Forwarded::all_in(&batch).map(|item| item.id())),
                );
            }
            // Whoever called will call again.
            (None, Asked::Call { .. }) => {}
        }
    }

    fn on_tell(
        &mut self,
        from: ServerId,
        Tell {
            log, leader, told, ..
        }: Tell,
        out: &mut Outbox,
    ) {
        let local = &mut self.local;
        match (told, log) {
            // They will be sent again as soon as there is a leader, which is sooner than vehicles would.
            (Told::Verdicts { .. }, _)
                if leader.is_none() && local.leaders.refused(log, local.now) => {}
            (Told::Verdicts { offer, verdicts }, _) => {
                self.receiver.on_verdicts(verdicts, offer, local, out)
            }
            (
                Told::Reply {
                    id,
                    reply: Reply::Nonces { grant },
                },
                LogId::Shard(shard),
            ) => {
                self.receiver
                    .nonces
                    .granted(id, NonceRange { shard, grant });
            }
            (
                Told::Reply {
                    reply:
                        Reply::CheckedIn {
                            directory_version,
                            may_leave_routes,
                            date,
                        },
                    ..
                },
                _,
            ) => {
                date.into_iter()
                    .for_each(|agreed| local.clock.set_date(agreed, local.now));
                self.slow.may_leave_routes = may_leave_routes;
                self.vitals.current_version = Some(directory_version);
                local.gossip.confirm(directory_version);
            }
            (
                Told::Reply {
                    reply: Reply::NotAMember,
                    ..
                },
                _,
            ) => {
                self.hosted
                    .get_mut(&log)
                    .into_iter()
                    .for_each(|hosted| hosted.has_left = true);
            }
            (
                Told::Reply {
                    reply: Reply::Inventory(reply),
                    ..
                },
                _,
            ) => {
                if let Some(hosted) = self.hosted.get_mut(&log) {
                    hosted.on_inventory_reply(*reply, local, out);
                }
            }
            (Told::Reply { id, reply }, _) => self.requests.on_reply(log, id, reply, local, out),
        }
        leader
            .into_iter()
            .for_each(|leader| self.on_leader_heard(log, leader, from));
    }

    fn on_leader_heard(&mut self, log: LogId, leader: ServerId, through: ServerId) {
        if self
            .local
            .leaders
            .answered(log, leader, through, self.local.now)
        {
            self.resend(log);
        }
    }
}
