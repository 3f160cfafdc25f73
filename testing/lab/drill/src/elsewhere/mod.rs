//! A slice of a workload's load, against a group that is already running on other machines.
//!
//! A driver does to the servers all that their API allows: it reads what they use, and it rekeys. Faults
//! are left to whoever has the machines, who also reads each disk afterwards with [`record_disk`].

mod meter;
mod trunk;

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, ToSocketAddrs},
    path::{Path, PathBuf},
    thread,
    time::{Instant, SystemTime},
};

use anyhow::{Context, ensure};
use authority::Authority;
use check::record::{Note, Time};
use load::{Drained, Fleet, Remote, Slice};
use wire::{Position, SessionId};
use workload::{Action, ServerName, Timeline, Workload};

use self::meter::Meter;
pub use self::trunk::run_far_end;
use crate::{
    driver::{Stopwatch, fit_router, with_progress},
    events::{Clock, Operator, befalls_servers},
    logbook::Logbook,
    names::enroller,
    run::LEAD_IN,
};

pub struct Load {
    pub workload: Workload,
    pub slice: Slice,
    /// The group's directory. The authority must be in it, to enrol the vehicles.
    pub group: PathBuf,
    /// The workload's time 0, which all the slices of a run must share. `None`: as soon as it can be.
    pub start_at: Option<SystemTime>,
    pub record: PathBuf,
    /// Whether vehicles reach each server by way of [`run_far_end`] on its machine.
    pub is_trunked: bool,
}

impl Load {
    /// Writes a record for `check` to judge.
    pub fn run(&self) -> anyhow::Result<()> {
        crate::host::raise_file_limit()?;
        let authority = Authority::open(&self.group)?;
        let mut servers = self.find_servers(&authority)?;
        if self.is_trunked {
            let addresses = Vec::from_iter(servers.iter().map(|server| server.vehicles));
            for (server, stand_in) in servers.iter_mut().zip(trunk::start_near_end(&addresses)?) {
                server.vehicles = stand_in;
            }
        }
        for event in self
            .workload
            .events
            .iter()
            .filter(|event| befalls_servers(event) && event.action != Action::Rekey)
        {
            eprintln!(
                "left to whoever runs the servers: the {} at {:?}",
                event.kind, event.at
            );
        }
        if self.workload.mail.is_some() {
            eprintln!("left out: the workload's commands, which only a drill sends");
        }
        let anywhere = (Ipv4Addr::LOCALHOST, 0).into();
        let mut config = router::Config::new(anywhere, anywhere, Vec::new());
        fit_router(&mut config, &self.workload)?;
        let router = router::Router::start(config)?;

        // Each run gets vehicles of its own, so that its sessions start empty.
        let Time(run_id) = self.start_at.map_or_else(Time::now, Time::from);
        let (remote, mut stopwatch) = (Remote::default(), Stopwatch::start());
        let timeline = self.workload.timeline();
        let setup = load::Setup {
            workload: &self.workload,
            timeline: &timeline,
            slice: self.slice,
            router_control: router.control_address(),
            servers: servers.clone(),
            enroll: &enroller(&authority, &self.workload, format!("load-{run_id}")),
            record: &self.record,
            remote: remote.clone(),
        };
        let fleet = with_progress(&remote, Instant::now(), || Fleet::prepare(setup))?;
        stopwatch.lap("setting up");

        let wait = self
            .start_at
            .map_or(Ok(LEAD_IN), |at| at.duration_since(SystemTime::now()));
        let zero = Instant::now()
            + wait.context("the vehicles were not ready by --start-at; give a later time")?;
        let logbook = Logbook::create(
            &self.record,
            &format!("slice-{}-servers", self.slice.nth()),
            &self.workload,
        )?;
        let operator = Operator {
            clock: &Clock::starting_at(zero),
            logbook: &logbook,
        };
        with_progress(&remote, zero, || {
            self.play(fleet, &timeline, &servers, &operator)?.audit()
        })?;
        Ok(logbook.finish()?)
    }

    /// From time 0 to the end of the drain. Every driver meters a share of the servers, and the first rekeys.
    fn play<'a>(
        &self,
        fleet: Fleet<'a>,
        timeline: &Timeline,
        servers: &[load::Server],
        operator: &Operator,
    ) -> Result<Drained<'a>, load::Error> {
        let Operator { clock, logbook } = operator;
        let is_our_rekey =
            |&run: &usize| self.slice.nth() == 1 && timeline.event_of(run).action == Action::Rekey;
        thread::scope(|scope| {
            for nth in self.slice.share_of(servers.len() as u32) {
                scope.spawn(move || {
                    Meter::new(&servers[nth as usize], timeline).run(clock, logbook)
                });
            }
            for run in (0..timeline.runs.len()).filter(is_our_rekey) {
                let (at, name) = (timeline.runs[run].at, timeline.runs[run].servers[0]);
                match servers.iter().find(|server| server.name == name) {
                    Some(server) => {
                        scope.spawn(move || {
                            clock
                                .sleep_until(at)
                                .then(|| operator.rekey(run, name, &server.api))
                        });
                    }
                    None => logbook.note(Note::Unfinished {
                        command: format!("rekey: there is no server {name}"),
                    }),
                }
            }
            let drained = fleet.run(clock.zero.into());
            clock.end();
            drained
        })
    }

    /// Asks the group who its members are now. A site's servers are numbered in the order of their ids.
    fn find_servers(&self, authority: &Authority) -> anyhow::Result<Vec<load::Server>> {
        let admin = api::Client::new(&api::Credentials::load(&authority.paths().admin())?, "");
        let mut known = authority
            .plan()
            .in_service()
            .map(|(_, server)| admin.at(server.addresses().api));
        let directory = known.find_map(|server| server.directory().ok());
        let layout = directory
            .context("no server of the group answers; try `wrenfield status`")?
            .layout;
        ensure!(
            layout.sites.len() == usize::from(self.workload.cluster.sites),
            "the group has {} sites; set the workload's `sites` to that",
            layout.sites.len()
        );

        let mut numbers = BTreeMap::new();
        let mut servers = Vec::new();
        for (id, member) in &layout.members {
            let number = *numbers
                .entry(member.site)
                .and_modify(|number| *number += 1)
                .or_insert(1);
            if !layout.removed.contains(id) {
                let directory::Addresses { vehicles, api, .. } = &member.addresses;
                let resolved = vehicles
                    .to_socket_addrs()
                    .ok()
                    .and_then(|mut found| found.next());
                servers.push(load::Server {
                    name: ServerName {
                        site: member.site.0,
                        number,
                    },
                    vehicles: resolved.with_context(|| format!("cannot resolve {vehicles}"))?,
                    api: admin.at(api),
                });
            }
        }
        Ok(servers)
    }
}

/// Adds what one server's disk held after a run to a record. A disk that nobody adds counts as lost.
pub fn record_disk(
    record: &Path,
    workload: &Workload,
    server: ServerName,
    held: Vec<(SessionId, Position)>,
) -> anyhow::Result<()> {
    let logbook = Logbook::create(record, &format!("disk-{server}"), workload)?;
    logbook.note(Note::Survey {
        survey: 0,
        at: Time::now(),
        unread: Vec::new(),
    });
    logbook.disk(0, server, held);
    Ok(logbook.finish()?)
}
