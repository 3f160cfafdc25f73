//! One life of a [`Server`], from reading its disk until it is stopped or that disk fails: the loop.

use std::{collections::HashMap, io, mem, sync::Arc, time::Duration};

use api::Replicas;
use rand::{TryRngCore, rngs::OsRng};
use server::{Answer, Health, Outbox, Refusal, Request, RequestId, Server, Setup};
use storage::Storage;
use tracing::{info, warn};

use crate::{
    Error, clock,
    handshakes::Workers,
    http::{Access, Call, Knowledge, Responder, Snapshot},
    inbox::Input,
    mesh::{self, Members, Mesh, copies},
    pacer::NextTurn,
    peers::{Arrivals, Conditions, Peers},
    process::{PEERS, Process, VEHICLES},
};

/// It takes a system call, so not every turn does it.
const READ_CPU_EVERY: Duration = Duration::from_millis(100);

/// The control group gives the date well within this. If it cannot, a server must go by its own clock.
const AWAIT_THE_DATE_FOR: Duration = Duration::from_secs(3);

pub enum Ended {
    Stopped,
    MissedRestore,
    DiskFailed(storage::Failure, Box<Storage>),
}

pub struct Service<'p> {
    process: &'p mut Process,
    server: Server,
    // Dropped before the storage, so that peers hear at once, and no copy keeps it waiting.
    peers: Peers,
    workers: Workers,
    storage: Storage,

    access: Arc<Access>,
    out: Outbox,
    inputs: Vec<Input>,
    arrivals: Arrivals,
    unanswered: HashMap<RequestId, Unanswered>,
    started_at: Duration,
    requests: u64,
    turns: u64,
    turn_ended_at: Duration,
    cpu_read_at: Duration,
    health: Option<Health>,
    has_seen_the_group_begin: bool,
    /// How often it has been told to stop.
    stop_signals: u32,
    failure: Option<storage::Failure>,
}

struct Unanswered {
    responder: Responder<Result<Answer, Refusal>>,
    is_open_to_an_ended_key: bool,
}

impl<'p> Service<'p> {
    pub fn start(process: &'p mut Process) -> Result<Self, Error> {
        let tuning = process.config.tuning;
        let (dialler, inbox) = (
            copies::Dialler::new(process.endpoint.clone()),
            process.inbox.sender(),
        );
        let notify = move |event| inbox.send(Input::Storage(event));
        let repair_bytes_per_s = tuning.repair_mib_per_s.saturating_mul(1 << 20);
        let (storage, mut saved) = Storage::open(
            &process.data_dir,
            repair_bytes_per_s,
            dialler.for_storage(),
            notify,
        )?;
        saved.add_proofs(process.proofs.latest());

        let credentials = process
            .config
            .credentials_dir
            .join(config::ARCHIVE_CREDENTIALS_FILE);
        storage.open_archives_with(move |url| {
            archive::Store::new(url, &credentials).map(archive::Store::on_credit)
        });

        let source = storage.copy_source();
        let copies = copies::Copies::new(dialler, move |stream| source.serve(stream));
        let listener = process.peer_listener.try_clone()?;
        let peers = Peers::start(
            |registry| Mesh::new(process.endpoint.clone(), listener, copies, registry),
            (process.pacer.registry(), PEERS),
            process.inbox.sender(),
        )?;
        let workers = Workers::start(tuning.handshake_threads, &process.inbox.sender())?;

        let setup = Setup {
            me: process.config.id,
            secret: process.secret.clone(),
            disk_key: process.disk_key.clone(),
            founding: process.founding.clone(),
            entropy: Box::new(OsRng.unwrap_err()),
            replace_after: Duration::from_secs(tuning.replace_after_s),
        };
        let mut server = Server::start(setup, saved, clock::now());
        if let Some(seconds) = tuning.tail_after_s {
            server.send_tails_after(Duration::from_secs(seconds));
        }
        Ok(Self {
            access: process.follow_access(&server),
            process,
            server,
            peers,
            workers,
            storage,
            out: Outbox::default(),
            inputs: Vec::new(),
            arrivals: Arrivals::default(),
            unanswered: HashMap::new(),
            started_at: clock::now(),
            requests: 0,
            turns: 0,
            turn_ended_at: Duration::ZERO,
            cpu_read_at: Duration::ZERO,
            health: None,
            has_seen_the_group_begin: false,
            stop_signals: 0,
            failure: None,
        })
    }

    pub fn run(mut self) -> io::Result<Ended> {
        // When the first of the turns began that have each left peers' frames unread.
        let mut behind_since = None;
        loop {
            let began = behind_since.unwrap_or_else(clock::now);
            let due = self.turn()?;
            let now = clock::now();
            let datagrams_since = self.process.vehicles.waiting_since().unwrap_or(now);
            self.server
                .on_input_delay(now, now - began.min(datagrams_since));
            behind_since = self.peers.is_backed_up().then_some(began);
            let has_ended = self.has_ended();
            // Whoever has the socket next must be woken by it.
            let doze_until = if has_ended {
                Duration::ZERO
            } else {
                self.server.takes_datagrams_at()
            };
            let Process {
                pacer, vehicles, ..
            } = self.process;
            vehicles.doze(doze_until, clock::now(), pacer.registry(), VEHICLES)?;
            if has_ended {
                return Ok(match self.failure.filter(|_| self.stop_signals == 0) {
                    Some(failure) => Ended::DiskFailed(failure, Box::new(self.storage)),
                    None if self.server.has_missed_a_restoration() => Ended::MissedRestore,
                    None => Ended::Stopped,
                });
            }
            let due = (self.process.vehicles).beat(self.health == Some(Health::Healthy), due);
            let next = self.next_turn(due.min(self.process.vehicles.dozes_until.unwrap_or(due)));
            let Process {
                pacer, vehicles, ..
            } = self.process;
            pacer.wait(next, self.server.rest(), |event| match event.token() {
                VEHICLES => vehicles.note_readable(),
                PEERS => self.peers.note_ready(),
                _ => {}
            })?;
        }
    }

    /// One pass of the event loop. Returns when the next is due.
    /// Throughout, the clock is read after the input that it dates: a pause in between must not make that input
    /// look older than it is.
    fn turn(&mut self) -> io::Result<Duration> {
        self.turns += 1;
        self.drain_inbox();
        self.receive_frames();
        if self.process.vehicles.may_have_input(clock::now()) {
            let healthy = self.note_health() == Health::Healthy;
            let opener = self.server.opener(clock::now());
            self.process.vehicles.receive(healthy, opener, |opened| {
                self.server.on_opened(clock::now(), opened, &mut self.out);
            })?;
        }

        let now = clock::now();
        let takes_readings = now >= self.cpu_read_at + READ_CPU_EVERY;
        if takes_readings {
            self.cpu_read_at = now;
            let cpu = self.process.pacer.cpu_time();
            self.server.on_cpu_time(now, cpu);
            self.peers.on_cpu_time(now, cpu.used);
            self.process.api.pace_dials(self.server.pressure());
            (self.server).on_bytes_copied(self.storage.copy_source().bytes_copied());
            (self.server).on_copies(self.storage.copy_source().take_uncounted());
        }
        self.turn_ended_at = now;
        let due = self.server.end_turn(now, clock::wall(), &mut self.out);
        self.process.proofs.keep(self.out.proofs.take(), now)?;
        self.carry_out(now);
        if takes_readings {
            self.note_health();
            if !self.has_seen_the_group_begin && self.server.directory().version > 0 {
                self.has_seen_the_group_begin = true;
                self.process.has_run.note();
                self.process.delete_first_checkpoints();
            }
        }
        Ok(due)
    }

    fn note_health(&mut self) -> Health {
        let health = self.server.health();
        if self.health.replace(health) != Some(health) {
            info!(?health, "health changed");
            if health == Health::NotFinalised {
                warn!("{}", server::Refusal::NotMigrated);
            }
        }
        health
    }

    fn drain_inbox(&mut self) {
        let mut inputs = mem::take(&mut self.inputs);
        self.process.inbox.collect(&mut inputs);
        let now = clock::now();
        for input in inputs.drain(..) {
            match input {
                Input::Storage(storage::Event::Done(done)) => self.server.on_done(now, done),
                Input::Storage(storage::Event::Failed(failure)) => self.failure = Some(failure),
                Input::Handshakes(batch) => {
                    for worked in batch {
                        self.server.on_handshake(now, worked);
                    }
                }
                Input::Call(call) => self.on_call(*call, now),
                Input::Stop => {
                    let limit = self.process.config.stop_within();
                    info!(
                        ?limit,
                        "stopping, once its leaderships and its vehicles have moved"
                    );
                    self.server.stop(limit);
                    self.stop_signals += 1;
                }
            }
        }
        self.inputs = inputs;
        if let Some(usage) = self.storage.take_disk_usage() {
            self.server.on_disk_usage(usage);
        }
    }

    fn on_call(&mut self, call: Call, now: Duration) {
        self.refresh_access();
        let knowledge = Knowledge {
            of_its_group: self.server.knows_its_group(),
            of_revocations: self.server.knows_revocations(),
            awaits_the_date: self.server.date().is_none()
                && now < self.started_at + AWAIT_THE_DATE_FOR,
        };
        if let Err(why) = call.check(&self.access, knowledge) {
            return call.refuse(why);
        }
        let is_open_to_an_ended_key = call.is_open_to_an_ended_key(&self.access);
        match call {
            Call::Ask(Request::InitialVoters, responder) if self.process.has_run.is_known() => {
                responder.answer(Err(Refusal::HasRun))
            }
            Call::Ask(request, responder) => {
                let time_left = responder.time_left(now);
                if matches!(request, Request::Query(_)) && time_left.is_zero() {
                    return responder.answer(Err(Refusal::OVERLOADED));
                }
                self.requests += 1;
                let id = RequestId(self.requests);
                let unanswered = Unanswered {
                    responder,
                    is_open_to_an_ended_key,
                };
                self.unanswered.insert(id, unanswered);
                self.server
                    .on_request(now, id, request, time_left, &mut self.out);
            }
            Call::ProbeArchive(probe, responder) => self
                .storage
                .probe_archive(probe, |probed| responder.answer(probed)),
            Call::WipeLog(responder) => {
                let status = self.server.status();
                responder.answer(api::WipedLog {
                    // Until the first listing, `on_disk` may lack a folder.
                    is_wiped: self.storage.wipe_log() && status.listed_ms_ago.is_some(),
                    on_disk: status.on_disk,
                    directory_version: self.server.directory().version,
                    undeleted: (self.has_seen_the_group_begin)
                        .then(|| self.process.delete_first_checkpoints())
                        .flatten(),
                })
            }
            Call::Look(responder) => responder.answer(Snapshot {
                status: self.server.status(),
                time: self.server.time(),
                date: self.server.date(),
                logs: self.server.logs(),
                replicas: Replicas {
                    server: self.process.config.id,
                    replicas: self.server.replicas(),
                    disk: self.server.disk_past(),
                },
                directory: self.server.directory().clone(),
                counters: api::Counters {
                    server: self.server_counters(),
                    socket: self.process.vehicles.counters(),
                    peers: self.peers.counters(),
                    storage: self.storage.status(),
                    turns: self.turns,
                    process: self.process.counters(),
                    host: Some(self.process.host_counters()),
                },
            }),
        }
    }

    /// With the junk that never reached it.
    fn server_counters(&self) -> server::Counters {
        let mut counters = self.server.counters().clone();
        if let junk @ 1.. = self.process.vehicles.junk_drops() {
            counters.datagrams += junk;
            *counters
                .dropped
                .entry(server::Dropped::Malformed)
                .or_default() += junk;
        }
        counters
    }

    /// From the server's own directory, which may be later than the last one that it handed out.
    fn refresh_access(&mut self) {
        if !Arc::ptr_eq(&self.access.directory, self.server.directory())
            || self.access.redirects != *self.server.redirects()
        {
            self.access = self.process.follow_access(&self.server);
            // Or a call that was made while the server was cut off would be sent once its links are up.
            for (&id, it) in &self.unanswered {
                if !it.is_open_to_an_ended_key && it.responder.is_refused_by(&self.access) {
                    self.server.abandon(id, &mut self.out);
                }
            }
        }
        self.access.follow_date(self.server.date());
    }

    fn receive_frames(&mut self) {
        self.peers.receive(&mut self.arrivals);
        let now = clock::now();
        for (from, frame) in self.arrivals.frames.drain(..) {
            self.server.on_frame(now, from, frame, &mut self.out);
        }
        for peer in std::mem::take(&mut self.arrivals.mid_frame) {
            self.server.on_part_of_a_frame(now, peer);
        }
        for peer in self.arrivals.hung_up.drain(..) {
            self.server.on_connection_closed(now, peer);
        }
    }

    /// The disk goes first, so that it works while we send.
    fn carry_out(&mut self, now: Duration) {
        self.refresh_access();
        let Outbox {
            proofs: _,
            replies,
            frames,
            log,
            jobs,
            handshakes,
            answers,
            directory,
            invalid_draft,
        } = &mut self.out;
        if let Some(why) = invalid_draft.take() {
            tracing::error!(
                "the control group has dropped a draft of the directory, since {why}. Moves may not finish. If a server \
                 may have been stolen, see 'A stolen server' in the guide; otherwise report this as a bug"
            );
        }
        if let Some(directory) = directory.take() {
            let members = Members::new(&directory.layout, &directory.signed.credentials);
            self.peers.set_members(members);
            self.storage.set_directory(directory);
        }
        if let Some(batch) = log.take() {
            self.storage.write(batch);
        }

        let conditions = Conditions {
            allowance: self.server.congestion_allowance(),
            is_sending_bulk: self.server.is_sending_bulk(),
        };
        let frames = frames.drain(..).map(|(to, frame)| (to, frame.into()));
        for peer in self.peers.send(frames, conditions) {
            self.server.on_connecting(now, peer);
        }
        self.process.vehicles.send(replies);
        (self.server).set_cannot_reply(self.process.vehicles.cannot_reply());

        for job in jobs.drain(..) {
            self.storage.submit(job);
        }
        self.workers.submit(handshakes);
        for (id, answer) in answers.drain(..) {
            let Unanswered { responder, .. } = self
                .unanswered
                .remove(&id)
                .expect("each request gets one answer");
            match answer {
                Ok(
                    data @ (Answer::Reports(_)
                    | Answer::Feed(_)
                    | Answer::Summary(_)
                    | Answer::Found(_)
                    | Answer::Roots(_)
                    | Answer::Vehicles(_)
                    | Answer::Span(_)),
                ) => responder.answer_with_data(data, &self.access),
                _ => responder.answer(answer),
            }
        }
    }

    fn has_ended(&self) -> bool {
        // An operator who asks twice will not wait.
        self.failure.is_some() || self.server.has_stopped() || self.stop_signals > 1
    }

    fn is_backed_up(&self) -> bool {
        self.peers.is_backed_up() || self.process.vehicles.is_backed_up()
    }

    fn next_turn(&self, due: Duration) -> NextTurn {
        if self.is_backed_up() {
            NextTurn::AtOnce
        } else if self.peers.wants_a_turn() || due <= self.turn_ended_at {
            // Paced: strangers at the peer port must not be able to make us spin.
            NextTurn::Soon
        } else {
            NextTurn::By(due.min(clock::now() + mesh::SWEEP_EVERY))
        }
    }
}
