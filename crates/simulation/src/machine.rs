//! One machine: does for a server what the daemon does, with simulated parts.

use std::{mem, time::Duration};

use bytes::Bytes;
use directory::{LogId, ServerId, SiteId};
use rand::Rng;
use server::{
    Done, Health, Job, LogChange, Outbox, Proofs, Request, RequestId, ReturnPath, Server, Setup,
    WorkedHandshake,
};

use crate::{
    World,
    agenda::{Event, ms},
    disk::{Disk, DiskWork, Platter, Queue},
    fleet, history,
    space::SmallDisk,
    uplink::Uplink,
    world::FOUNDED,
};

pub(crate) enum Input {
    Frame(ServerId, Bytes),
    Closed(ServerId),
    Datagram(ReturnPath, Vec<u8>),
    Request(RequestId, Request),
    Done(Done),
    Handshake(WorkedHandshake),
}

pub(crate) struct Machine {
    pub site: SiteId,
    pub process: Option<Process>,
    pub life: u32,
    pub disk: Disk,
    /// A copy of the disk from some time before.
    pub backup: Platter,
    /// In memory that outlives a process, but not a power cut.
    pub proofs: Proofs,
    /// The disk and the memory of the machine that this server last ran on, if it has moved.
    pub former: Option<(Platter, Proofs)>,
    /// Added to every sync.
    pub disk_delay: Duration,
    pub small_disk: Option<SmallDisk>,
    pub uplink: Uplink,
    pub inbound_delay: Duration,
    /// After each turn, the process gets no CPU for this long.
    pub cpu_stall: Duration,
    pub is_busy: bool,
    /// Added to every save of the directory.
    pub directory_delay: Duration,
    pub wall_offset_s: i64,
    /// Two builds of the server write different files for the same reports.
    pub build: u64,
    pub healthy_at: Option<Duration>,
}

pub(crate) struct Process {
    pub server: Server,
    out: Outbox,
    /// Added to true time, so that no two monotonic clocks agree.
    pub uptime_offset: Duration,
    /// What has arrived during a pause.
    pub paused: Option<Vec<Input>>,
    turn_at: Duration,
    last_turn: Duration,
    /// Input waits until then.
    stalled_until: Duration,
    is_syncing: bool,
    /// The last batch handed to the disk that no sync has been started for.
    unreported: Option<u64>,
}

impl Machine {
    pub fn new(site: SiteId) -> Self {
        let (disk, backup) = Default::default();
        Self {
            site,
            process: None,
            life: 0,
            disk,
            backup,
            proofs: Proofs::new(),
            former: None,
            disk_delay: Duration::ZERO,
            small_disk: None,
            uplink: Uplink::default(),
            inbound_delay: Duration::ZERO,
            cpu_stall: Duration::ZERO,
            is_busy: false,
            directory_delay: Duration::ZERO,
            wall_offset_s: 0,
            build: 0,
            healthy_at: None,
        }
    }

    /// Its process, unless that is stopped or paused.
    pub fn running(&self) -> Option<&Process> {
        self.process.as_ref().filter(|process| process.paused.is_none())
    }

    pub fn is_healthy(&self) -> bool {
        self.running().is_some_and(|process| process.server.health() == Health::Healthy)
    }

    pub fn kill(&mut self) {
        self.process = None;
        self.life += 1;
        self.disk.jobs.clear();
        self.disk.manifests.clear();
    }
}

impl World {
    pub(crate) fn start(&mut self, me: ServerId) {
        self.start_from(me, self.founding.clone());
    }

    pub(crate) fn start_from(&mut self, me: ServerId, founding: directory::Directory) {
        let (secret, replace_after) = (self.secret.clone(), self.shape.replace_after);
        let secret = founding.layout.members.contains_key(&me).then_some(secret);
        let disk_key = wire::Secret::new([me.0 as u8; 32]);
        let setup = Setup { me, secret, disk_key, founding, seed: self.rng.random(), replace_after };
        let (now, uptime_offset) = (self.agenda.now, ms(self.rng.random_range(0..1 << 32)));
        let machine = self.machines.get_mut(&me).expect("it is a machine");
        let mut saved = machine.disk.recover();
        saved.add_proofs(&machine.proofs);
        machine.process = Some(Process {
            server: Server::start(setup, saved, now + uptime_offset),
            out: Outbox::default(),
            uptime_offset,
            paused: None,
            turn_at: now,
            last_turn: now,
            stalled_until: now,
            is_syncing: false,
            unreported: None,
        });
        self.agenda.at(now, Event::Turn(me));
    }

    fn process(&mut self, id: ServerId) -> Option<&mut Process> {
        self.machines.get_mut(&id)?.process.as_mut()
    }

    pub(crate) fn feed(&mut self, id: ServerId, input: Input) {
        let (true_now, turn) = (self.agenda.now, self.shape.turn);
        let Some(process) = self.machines.get_mut(&id).and_then(|it| it.process.as_mut()) else { return };
        if let Some(waiting) = &mut process.paused {
            return waiting.push(input);
        }
        let until = process.stalled_until;
        if true_now < until {
            return self.agenda.at(until, Event::Input { server: id, life: self.machines[&id].life, input });
        }
        let Process { server, out, .. } = process;
        let now = true_now + process.uptime_offset;
        match input {
            Input::Frame(from, frame) => server.on_frame(now, from, frame, out),
            Input::Closed(peer) => server.on_connection_closed(now, peer),
            Input::Datagram(path, datagram) => {
                server.on_datagram(now, path, &datagram, out);
                fleet::delivery_of(path).into_iter().for_each(|it| self.promises.tried(it, server));
            }
            Input::Request(id, request) => server.on_request(now, id, request, out),
            Input::Done(done) => server.on_done(now, done),
            Input::Handshake(worked) => server.on_handshake(now, worked),
        }
        let turn_at = true_now.max(process.last_turn + turn);
        if turn_at < process.turn_at {
            process.turn_at = turn_at;
            self.agenda.at(turn_at, Event::Turn(id));
        }
    }

    pub(crate) fn resume(&mut self, id: ServerId) {
        let now = self.agenda.now;
        let Some(process) = self.process(id) else { return };
        let waiting = process.paused.take().unwrap_or_default();
        process.turn_at = now;
        waiting.into_iter().for_each(|input| self.feed(id, input));
        self.agenda.at(now, Event::Turn(id));
    }

    pub(crate) fn turn(&mut self, id: ServerId) {
        self.measure_disk_if_due(id);
        let now = self.agenda.now;
        let machine = self.machines.get_mut(&id).expect("it is a machine");
        let Some(process) = machine.process.as_mut().filter(|it| it.paused.is_none() && it.turn_at == now)
        else {
            return;
        };
        let wall = Duration::from_secs(FOUNDED.as_secs().saturating_add_signed(machine.wall_offset_s)) + now;
        let listed = Done::Listed { seconds_left: None, can_use_archive: true };
        process.server.on_done(now + process.uptime_offset, listed);
        process.server.on_cpu_time(now + process.uptime_offset, now * u32::from(machine.is_busy));
        let due = process.server.end_turn(now + process.uptime_offset, wall, &mut process.out)
            - process.uptime_offset;
        (process.last_turn, process.stalled_until) = (now + machine.cpu_stall, now + machine.cpu_stall);
        process.turn_at = due.max(process.last_turn + self.shape.turn);
        self.agenda.at(process.turn_at, Event::Turn(id));

        let (out, life, has_stopped) =
            (mem::take(&mut process.out), machine.life, process.server.has_stopped());
        if let Some(proofs) = out.proofs {
            machine.proofs = proofs;
        }
        if let Some(batch) = out.log {
            process.unreported = Some(batch.number);
            machine.disk.written.push_back(batch);
        }
        let jobs = Vec::from_iter(out.jobs.into_iter().filter_map(|job| self.begin_store_work(id, job)));
        let idle: Vec<_> = jobs.into_iter().filter_map(|job| self.machine(id).disk.submit(job)).collect();
        idle.into_iter().for_each(|queue| self.start_job(id, queue));
        self.start_sync(id);
        out.frames.into_iter().for_each(|(to, frame)| self.send_frame(id, to, frame.into()));
        out.replies.iter().for_each(|(path, reply)| self.send_reply(id, path, reply));
        out.answers.into_iter().for_each(|(request, answer)| self.on_answer(request, answer));
        for handshake in out.handshakes {
            self.agenda
                .after(ms(1), Event::Input { server: id, life, input: Input::Handshake(handshake.work()) });
        }
        if self.machines[&id].is_healthy() {
            self.machine(id).healthy_at = Some(now);
        }
        if has_stopped {
            self.end_process(id);
        }
    }

    pub(crate) fn end_process(&mut self, id: ServerId) {
        self.machine(id).kill();
        Vec::from_iter(self.machines.keys().copied()).into_iter().for_each(|to| self.send_close(id, to));
    }

    pub(crate) fn machine(&mut self, id: ServerId) -> &mut Machine {
        self.machines.get_mut(&id).expect("it is a machine")
    }

    fn start_sync(&mut self, server: ServerId) {
        let Machine { process: Some(process), disk, life, disk_delay, .. } =
            self.machines.get_mut(&server).unwrap()
        else {
            return;
        };
        let Some(number) = process.unreported.take_if(|_| !process.is_syncing) else { return };
        process.is_syncing = true;
        let mut changes = disk.written.iter().flat_map(|batch| &batch.changes);
        let (batches, delay) = match changes
            .any(|(_, it)| matches!(it, LogChange::Write(write) if write.must_sync()))
        {
            true => {
                (disk.written.len(), *disk_delay + ms(self.rng.random_range(1..=self.shape.longest_sync_ms)))
            }
            false => (0, Duration::ZERO),
        };
        self.agenda
            .after(delay, Event::Disk { server, life: *life, work: DiskWork::Sync { batches, number } });
    }

    fn start_job(&mut self, server: ServerId, queue: Queue) {
        let machine = &self.machines[&server];
        let (most_ms, syncs) = match machine.disk.jobs[&queue].front() {
            Some(Job::Fetch { .. }) => (1500, 2),
            Some(Job::Read { .. }) => (5, 0),
            Some(Job::Make { .. }) => (40, 1),
            Some(_) => (200, 1),
            None => return,
        };
        let delay = machine.disk_delay * syncs + ms(self.rng.random_range(0..=most_ms));
        let delay = if queue == Queue::Directory { delay + machine.directory_delay } else { delay };
        self.agenda.after(delay, Event::Disk { server, life: machine.life, work: DiskWork::Job(queue) });
    }

    pub(crate) fn finish_disk_work(&mut self, id: ServerId, work: DiskWork) {
        let done = match work {
            DiskWork::Sync { batches, number } => {
                self.sync(id, batches);
                self.process(id).expect("its life goes on").is_syncing = false;
                self.start_sync(id);
                Some(Done::Synced(number))
            }
            DiskWork::Job(queue) => {
                let job = self.machine(id).disk.jobs.get_mut(&queue).and_then(|jobs| jobs.pop_front());
                self.start_job(id, queue);
                self.do_job(id, job.expect("a job was started"))
            }
        };
        done.into_iter().for_each(|done| self.feed(id, Input::Done(done)));
    }

    fn do_job(&mut self, me: ServerId, job: Job) -> Option<Done> {
        let (shrunk, done) = match job {
            Job::Flush { shard, cut, segment, pieces } => {
                let (checkpoint, files) = history::flush(&cut, segment, pieces, self.machines[&me].build);
                files.into_iter().for_each(|(id, file)| self.change_piece(me, shard, id, Some(file)));
                return Some(Done::Flushed { shard, checkpoint });
            }
            Job::Fetch { log, from, after } => {
                let source = Some(&self.machines[&from])
                    .filter(|it| it.running().is_some() && self.network.joins(me, from));
                let checkpoint = source.and_then(|source| source.disk.platter.checkpoints.get(&log));
                return Some(Done::Fetched {
                    log,
                    checkpoint: checkpoint.filter(|it| it.at.index > after).cloned(),
                });
            }
            Job::Read { id, shard, lookup, silent } => {
                return Some(self.look_up(me, shard, lookup, &silent, id));
            }
            Job::Make { shard, tasks, silent } => {
                tasks.into_iter().for_each(|task| self.carry_out(me, shard, task, &silent));
                return None;
            }
            Job::SaveDirectory(directory) => {
                self.machine(me).disk.platter.directory = Some(directory.clone());
                return Some(Done::DirectorySaved(directory));
            }
            Job::Manifest { .. } | Job::Transfer(_) | Job::Sweep(_) | Job::Sample(_) => {
                unreachable!("they are never queued")
            }

            Job::SaveCheckpoint { log, checkpoint } => {
                self.machine(me).disk.platter.save_checkpoint(log, &checkpoint);
                (log, Some(Done::Checkpointed { log, checkpoint }))
            }
            Job::Delete { shard, pieces } => {
                pieces.into_iter().for_each(|id| self.change_piece(me, shard, id, None));
                (LogId::Shard(shard), None)
            }
            Job::Discard { log } => {
                self.machine(me).disk.platter.checkpoints.remove(&log);
                let pieces = self.pieces_on(me).into_iter().filter(|(shard, _)| LogId::Shard(*shard) == log);
                pieces.for_each(|(shard, id)| self.change_piece(me, shard, id, None));
                (log, None)
            }
        };
        if let LogId::Shard(shard) = shrunk {
            self.check_copies(shard);
        }
        done
    }

    pub(crate) fn sync(&mut self, id: ServerId, batches: usize) {
        let Machine { disk, site, .. } = self.machines.get_mut(&id).expect("it is a machine");
        disk.sync(batches, |session, seq, payload| self.promises.synced(id, *site, session, seq, payload));
    }
}
