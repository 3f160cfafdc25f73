//! The readers: a workload's query streams while it runs, and the audit after it.

use std::{
    sync::{Mutex, mpsc},
    time::Duration,
};

use api::Start;
use check::record::{Asked, Query, Returned, Seen, Time, Writer};
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use tokio::runtime::{self, Runtime};
use wire::SessionId;
use workload::{QueryStream, Vehicle};

use crate::{
    Error, Progress, Remote,
    draws::{Stream, exponential, seconds},
    remote::lock,
    world::{Subjects, World, in_parallel},
};

/// The audit is untimed. This only keeps a hung server from hanging the driver.
const AUDIT_TIMEOUT: Duration = Duration::from_secs(60);
/// Queries hold no thread while they wait. The client bounds their connections, and refuses any more at once.
const MIN_THREADS: usize = 4;
const MAX_THREADS: usize = 16;
const QUERIES_PER_S_PER_THREAD: f64 = 3_000.0;
/// A stream sends all that has fallen due this often, since a wake-up for each would cost as much as the query.
const TICK: Duration = Duration::from_millis(1);
/// One that is this late fails. Or once the driver had fallen behind, it would send every query with no time left.
const MAX_LATENESS: Duration = Duration::from_secs(1);
/// A read waits for a batch and two round trips, so it is latency that limits the audit.
const AUDITORS: usize = 256;
/// A query is skipped if this many draws find no vehicle that has had a session.
const MAX_DRAWS: usize = 1000;

pub struct Readers<'a> {
    world: &'a World<'a>,
    pub record: &'a Mutex<Writer>,
    runtime: Runtime,
}

#[derive(Clone, Copy)]
struct Job {
    due: Time,
    vehicle: Vehicle,
    session: SessionId,
    asked: Asked,
    fallbacks: usize,
    audit: bool,
}

impl<'a> Readers<'a> {
    pub fn new(world: &'a World<'a>, record: &'a Mutex<Writer>) -> Result<Self, Error> {
        let streams = world.workload.queries.iter().zip(&world.subjects);
        let per_s: f64 = streams.map(|(stream, it)| stream.per_s * it.share).sum();
        let threads = ((per_s / QUERIES_PER_S_PER_THREAD) as usize).clamp(MIN_THREADS, MAX_THREADS);
        let runtime = runtime::Builder::new_multi_thread()
            .worker_threads(threads)
            .thread_name("query")
            .enable_all()
            .build()?;
        Ok(Self {
            world,
            record,
            runtime,
        })
    }

    /// Plays the `index`th stream, open loop: a slow answer delays no other query.
    pub fn stream(&self, index: usize, zero: Time) -> Result<(), Error> {
        let World {
            workload,
            remote,
            slice,
            ..
        } = self.world;
        let QueryStream {
            per_s,
            last,
            fallbacks,
            ..
        } = &workload.queries[index];
        let Subjects { ours, share } = &self.world.subjects[index];
        let mean_gap = 1.0 / (share * per_s);
        let asked = if *last == 0 {
            Asked::From(0)
        } else {
            Asked::Last(*last)
        };
        let mut chance =
            Stream::Queries.rng(workload, (index as u64) << 32 | u64::from(slice.index));

        let (finish, finished) = mpsc::channel();
        let mut due = zero;
        loop {
            due = due + seconds(mean_gap * exponential(chance.random()));
            if due >= zero + workload.duration {
                break;
            }
            if due > Time::now() {
                finished
                    .try_iter()
                    .for_each(|(job, query)| self.note(job, query));
                remote.sleep(due.since(Time::now()).max(TICK))?;
            }
            let Some((vehicle, session)) = self.draw_session(ours, &mut chance) else {
                continue;
            };
            let job = Job {
                due,
                vehicle,
                session,
                asked,
                fallbacks: *fallbacks,
                audit: false,
            };
            let (finish, remote) = (finish.clone(), remote.clone());
            self.runtime
                .spawn(async move { finish.send((job, job.run(&remote).await)) });
        }
        drop(finish);
        finished
            .iter()
            .for_each(|(job, query)| self.note(job, query));
        Ok(())
    }

    fn draw_session(
        &self,
        vehicles: &[Vehicle],
        chance: &mut SmallRng,
    ) -> Option<(Vehicle, SessionId)> {
        (0..MAX_DRAWS).find_map(|_| self.with_session(*vehicles.choose(chance)?))
    }

    fn with_session(&self, vehicle: Vehicle) -> Option<(Vehicle, SessionId)> {
        Some((vehicle, *self.world.assignment.session(vehicle).get()?))
    }

    /// Reads back the whole session of each audited vehicle that has had one.
    pub fn audit(&self) -> Result<(), Error> {
        let World {
            workload,
            assignment,
            remote,
            ..
        } = self.world;
        let audited = assignment
            .sessions()
            .filter(|&(vehicle, _)| workload.is_audited(vehicle));
        let mut sessions =
            Vec::from_iter(audited.filter_map(|(vehicle, session)| Some((vehicle, session?))));
        // In the order in which they are stored, or an archive would be fetched a hundred times over.
        sessions.sort_by_key(|(_, session)| (session.0 << u16::BITS, *session));
        let sessions = Mutex::new(sessions.into_iter());
        let next = || lock(&sessions).next();
        let auditors = in_parallel("audit", remote, 0..AUDITORS, |_| {
            while let Some((vehicle, session)) = next() {
                remote.carry_on()?;
                let job = Job {
                    due: Time::now(),
                    vehicle,
                    session,
                    asked: Asked::From(0),
                    fallbacks: 0,
                    audit: true,
                };
                self.note(job, self.runtime.block_on(job.run(remote)));
            }
            Ok(())
        });
        auditors.map(drop)
    }

    fn note(&self, job: Job, query: Query) {
        self.world.remote.count(Progress {
            queries: (!query.audit).into(),
            query_errors: query.answer.is_err().into(),
            audited: query.audit.into(),
            ..Progress::default()
        });
        lock(self.record).vehicle(job.due, job.vehicle, &Seen::Query(Box::new(query)));
    }
}

impl Job {
    async fn run(self, remote: &Remote) -> Query {
        let answer = self.ask(remote).await;
        Query {
            audit: self.audit,
            asked: self.asked,
            took_us: Time::now().since(self.due).as_micros() as u64,
            answer,
        }
    }

    async fn ask(self, remote: &Remote) -> Result<Vec<Returned>, String> {
        remote.carry_on().map_err(|error| error.to_string())?;
        if !self.audit && Time::now().since(self.due) > MAX_LATENESS {
            return Err("the driver was behind, so it was never sent".into());
        }
        let server = remote
            .announced_server(self.fallbacks, &mut rand::rng())
            .ok_or("no server is announced")?;
        let start = match self.asked {
            Asked::From(seq) => Start::From(seq),
            Asked::Last(count) => Start::Last(count),
        };
        let deadline = self.due
            + if self.audit {
                AUDIT_TIMEOUT
            } else {
                Query::TIMEOUT
            };
        let api = server.api.with_timeout(deadline.since(Time::now()));
        let api = if self.audit { api.patient() } else { api };
        let reports = api.reports_async(self.session, start).await;
        let reports = reports.map_err(|error| format!("server {}: {error}", server.name))?;
        Ok(reports
            .iter()
            .map(|report| Returned::new(report.seq, &report.payload))
            .collect())
    }
}
