//! The readers: a workload's query streams while it runs, and the audit after it.

use std::{
    sync::{
        Mutex,
        atomic::{AtomicUsize, Ordering},
        mpsc,
    },
    thread,
    time::Duration,
};

use api::Start;
use check::record::{Asked, Query, Returned, Seen, Time, Writer};
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use wire::SessionId;
use workload::{QueryStream, Vehicle};

use crate::{
    Error, Progress,
    draws::{Stream, exponential, seconds},
    fleet::{World, in_parallel},
    remote::lock,
};

/// The audit is untimed. This only keeps a hung server from hanging the driver.
const AUDIT_TIMEOUT: Duration = Duration::from_secs(60);
/// Each query under way has a thread. One that finds this many waits, and its time shows that.
const MAX_READERS_PER_STREAM: usize = 1024;
/// One that has waited this long for a thread fails. Or once the driver had fallen behind, it would send every
/// query with no time left.
const MAX_LATENESS: Duration = Duration::from_secs(1);
/// A read waits for a batch and two round trips, so it is latency that limits the audit.
const AUDITORS: usize = 256;
/// A query is skipped if this many draws find no vehicle that has had a session.
const MAX_DRAWS: usize = 1000;

pub struct Readers<'a> {
    pub world: &'a World<'a>,
    pub record: &'a Mutex<Writer>,
}

struct Errand {
    due: Time,
    vehicle: Vehicle,
    session: SessionId,
    asked: Asked,
    audit: bool,
}

impl Readers<'_> {
    /// Plays the `index`th stream, open loop: a slow answer delays no other query.
    pub fn stream(&self, index: usize, zero: Time) -> Result<(), Error> {
        let World {
            workload,
            census,
            remote,
            slice,
            ..
        } = self.world;
        let QueryStream {
            per_s,
            vehicles,
            last,
        } = &workload.queries[index];
        let everyone =
            (0..workload.vehicle_count()).filter(|&vehicle| workload.matches(vehicles, vehicle));
        let (ours, others): (Vec<_>, Vec<_>) =
            everyone.partition(|&vehicle| census.is_ours(vehicle));
        let mean_gap = (ours.len() + others.len()) as f64 / ours.len() as f64 / per_s;
        let asked = if *last == 0 {
            Asked::From(0)
        } else {
            Asked::Last(*last)
        };
        let mut chance =
            Stream::Queries.rng(workload, (index as u64) << 32 | u64::from(slice.index));

        let (send, errands) = mpsc::sync_channel(MAX_READERS_PER_STREAM);
        let (errands, under_way) = (&Mutex::new(errands), &AtomicUsize::new(0));
        thread::scope(move |scope| {
            let (mut due, mut readers) = (zero, 0);
            loop {
                due = due + seconds(mean_gap * exponential(chance.random()));
                if due >= zero + workload.duration {
                    return Ok(());
                }
                remote.sleep(due.since(Time::now()))?;
                let Some((vehicle, session)) = self.draw_session(&ours, &mut chance) else {
                    continue;
                };
                if under_way.fetch_add(1, Ordering::Relaxed) >= readers
                    && readers < MAX_READERS_PER_STREAM
                {
                    readers += 1;
                    thread::Builder::new()
                        .name("query".into())
                        .spawn_scoped(scope, move || {
                            let next = || lock(errands).recv();
                            while let Ok(errand) = next() {
                                self.run(errand);
                                under_way.fetch_sub(1, Ordering::Relaxed);
                            }
                        })?;
                }
                send.send(Errand {
                    due,
                    vehicle,
                    session,
                    asked,
                    audit: false,
                })
                .expect("the receiver is ours");
            }
        })
    }

    fn draw_session(
        &self,
        vehicles: &[Vehicle],
        chance: &mut SmallRng,
    ) -> Option<(Vehicle, SessionId)> {
        (0..MAX_DRAWS).find_map(|_| self.with_session(*vehicles.choose(chance)?))
    }

    fn with_session(&self, vehicle: Vehicle) -> Option<(Vehicle, SessionId)> {
        Some((vehicle, *self.world.census.session(vehicle).get()?))
    }

    /// Reads back the whole session of each audited vehicle that has had one.
    pub fn audit(&self) -> Result<(), Error> {
        let World {
            workload, remote, ..
        } = self.world;
        let audited = (0..workload.vehicle_count()).filter(|&vehicle| workload.is_audited(vehicle));
        let mut sessions = Vec::from_iter(audited.filter_map(|vehicle| self.with_session(vehicle)));
        // In the order in which they are stored, or an archive would be fetched a hundred times over.
        sessions.sort_by_key(|(_, session)| (session.0 << u16::BITS, *session));
        let sessions = Mutex::new(sessions.into_iter());
        let next = || lock(&sessions).next();
        let auditors = in_parallel("audit", remote, 0..AUDITORS, |_| {
            while let Some((vehicle, session)) = next() {
                remote.carry_on()?;
                self.run(Errand {
                    due: Time::now(),
                    vehicle,
                    session,
                    asked: Asked::From(0),
                    audit: true,
                });
            }
            Ok(())
        });
        auditors.map(drop)
    }

    fn run(&self, errand: Errand) {
        let Errand {
            due,
            vehicle,
            asked,
            audit,
            ..
        } = errand;
        let answer = self.ask(
            &errand,
            due + if audit { AUDIT_TIMEOUT } else { Query::TIMEOUT },
        );
        let took_us = Time::now().since(due).as_micros() as u64;
        self.world.remote.count(Progress {
            queries: (!audit).into(),
            query_errors: answer.is_err().into(),
            audited: audit.into(),
            ..Progress::default()
        });
        lock(self.record).vehicle(
            due,
            vehicle,
            &Seen::Query(Box::new(Query {
                audit,
                asked,
                took_us,
                answer,
            })),
        );
    }

    fn ask(&self, errand: &Errand, deadline: Time) -> Result<Vec<Returned>, String> {
        let remote = &self.world.remote;
        remote.carry_on().map_err(|error| error.to_string())?;
        if !errand.audit && Time::now().since(errand.due) > MAX_LATENESS {
            return Err("every reader was busy, so it was never sent".into());
        }
        let server = remote
            .announced_server(&mut rand::rng())
            .ok_or("no server is announced")?;
        let start = match errand.asked {
            Asked::From(seq) => Start::From(seq),
            Asked::Last(count) => Start::Last(count),
        };
        let api = server.api.with_timeout(deadline.since(Time::now()));
        let reports = if errand.audit { api.patient() } else { api }.reports(errand.session, start);
        let reports = reports.map_err(|error| format!("server {}: {error}", server.name))?;
        Ok(reports
            .iter()
            .map(|report| Returned::new(report.seq, &report.payload))
            .collect())
    }
}
