//! A real group on loopback: a process for each server, the router, and the network between servers.

mod disk;
mod founding;
mod machine;
mod releases;
mod slowed;

use std::{
    collections::BTreeMap,
    fs::{self, File},
    net::SocketAddr,
    num::NonZeroU64,
    path::Path,
    process::Command,
    sync::Mutex,
    thread,
    time::{Duration, Instant},
};

use anyhow::{bail, ensure};
use api::{ArchiveProbe, ProbeStep};
use authority::Authority;
use check::record::{Note, Time};
use directory::{Archive, Mandate, Member, ServerId};
use rayon::prelude::*;
use workload::{ServerName, Workload};

use crate::{
    Locked,
    addresses::Addresses,
    driver::fit_router,
    host::{self, Dials, Process, Scratch},
    logbook::Logbook,
    network::{Cut, Map, Network, Node},
    s3::S3Server,
    wan::{Routes, Wan},
};
pub use founding::Founding;
pub use machine::{Machine, Sent, Spent};
use slowed::Slowed;

/// Twice what 480 servers are allowed to take.
const START_TIMEOUT: Duration = Duration::from_secs(120);
const START_POLL: Duration = Duration::from_millis(100);

pub struct Group<'a> {
    pub authority: Authority,
    /// Includes those that have yet to be added, and those that have been removed.
    pub servers: BTreeMap<ServerName, Server>,
    network: Option<Mutex<Network>>,
    pub wan: Option<Wan>,
    /// The archive, if the workload has one.
    pub store: Option<S3Server>,
    pub scratch: &'a Scratch,
    program: &'a Path,
    logs: &'a Path,
    router: Mutex<Process>,
    addresses: Addresses,
}

pub struct Server {
    pub name: ServerName,
    pub id: ServerId,
    pub member: Member,
    listen: config::server::Listen,
    /// With an administrator's credentials.
    pub api: api::Client,
    pub dials: Option<Dials>,
    pub slowed: Option<Slowed>,
    pub machine: Mutex<Machine>,
}

impl<'a> Group<'a> {
    /// Returns once every initial voter is healthy and announced, and every shard has a leader.
    pub fn start(founding: &Founding<'a>) -> anyhow::Result<Self> {
        let &Founding {
            workload,
            needs,
            scratch,
            ..
        } = founding;
        let file_limit = host::raise_file_limit()?;
        let addresses = Addresses::claim()?;
        let (authority, servers) = founding.found(&addresses)?;
        let network = needs.network.then(|| {
            let map = map(workload, servers.values(), &addresses);
            Network::start(scratch, &map, file_limit).map(Mutex::new)
        });
        let network = network.transpose()?;
        let wan = founding.private_network.zip(workload.wan.as_ref());
        let wan = wan.map(|(private_network, wan)| {
            let routes = Routes {
                addresses: &addresses,
                congestion_control: &wan.congestion_control,
                within_sites: needs.hurts_connections,
            };
            let map = map(workload, servers.values(), &addresses);
            Wan::start(private_network, map, &routes, workload.seed)
        });
        let wan = wan.transpose()?;
        let router = Mutex::new(start_router(founding, &authority, &servers)?);
        let start_store = || -> anyhow::Result<_> {
            let store = S3Server::start(
                &scratch.dir().join("store"),
                addresses.router().control.ip(),
            )?;
            authority.paths().set_archive_credentials(
                authority.plan(),
                &Default::default(),
                Some(S3Server::CREDENTIALS),
            )?;
            Ok(store)
        };
        let store = workload.cluster.archive.then(start_store).transpose()?;
        let group = Self {
            authority,
            servers,
            network,
            wan,
            store,
            scratch,
            program: founding.program,
            logs: founding.logs,
            router,
            addresses,
        };

        let initial_voters =
            Vec::from_iter(workload.cluster.servers().map(|name| &group.servers[&name]));
        initial_voters
            .iter()
            .try_for_each(|server| server.machine.locked().start(scratch))?;
        group.bootstrap(founding)?;
        group.wait_until_ready(&initial_voters, START_TIMEOUT + workload.cluster.converge)?;
        for server in initial_voters {
            ensure!(
                server.dials.as_ref().is_none_or(Dials::is_attached),
                "slow disks and stepped clocks need a library preloaded into server {}, and it was not; \
                 use a dynamically linked `wrenfield`, and an --out with no space or colon in its path, \
                 on a file system that allows programs",
                server.name
            );
        }
        group.archive_after(workload.cluster.archive_after)?;
        if workload.cluster.light_voters {
            group.insist("its light voters", |server| {
                server.api.set_redundancy(directory::Redundancy::Light)
            })?;
        }
        if let Some(age) = workload.cluster.retention {
            let age_s = NonZeroU64::new(age.as_secs_f64().ceil() as u64);
            group.insist("its retention", |server| {
                group.mandate(server, |it| it.allow_age(age_s.map(NonZeroU64::get)))?;
                server.api.retain(age_s)
            })?;
        }
        Ok(group)
    }

    /// Gives the group its archive, if it has a store. An `age` of `None` is the product's own.
    pub fn archive_after(&self, age: Option<Duration>) -> anyhow::Result<()> {
        let Some(store) = &self.store else {
            return Ok(());
        };
        let after_s = age.map_or(Archive::DEFAULT_AFTER_S, |age| {
            age.as_secs_f64().ceil().max(1.0) as u64
        });
        let archive = Archive::new(store.url(), after_s);
        let set = |server: &Server| {
            // As in `wrenfield archive set`, the probe leaves the group's mark in the store.
            for step in [
                ProbeStep::Write,
                ProbeStep::Read { writer: server.id },
                ProbeStep::Delete,
                ProbeStep::Mark,
            ] {
                server.api.probe_archive(&ArchiveProbe {
                    url: store.url(),
                    token: 0,
                    step,
                })?;
            }
            self.mandate(server, |it| {
                if !it.allows_archive(Some(&archive)) {
                    *it = Mandate::for_just(Some(&archive), None);
                }
            })?;
            let present = server.api.directory()?.archive;
            (server.api).set_archive(Some(&archive), present.map_or(0, |it| it.epoch))
        };
        self.insist("its archive", set)
    }

    /// Has the root sign a `change`, unless there is none. A group on version 1 has no mandate, and needs none.
    fn mandate(
        &self,
        server: &Server,
        change: impl FnOnce(&mut Mandate),
    ) -> Result<(), api::Error> {
        let Some(present) = server.api.directory()?.mandate else {
            return Ok(());
        };
        let mut mandate = present.clone();
        change(&mut mandate);
        if mandate != present {
            let signed = self.authority.sign(mandate.following(&present, 0));
            _ = server.api.set_mandate(&signed)?;
        }
        Ok(())
    }

    /// Repeats a change of `setting` until it is done.
    fn insist(
        &self,
        setting: &str,
        set: impl Fn(&Server) -> Result<api::Progress, api::Error>,
    ) -> anyhow::Result<()> {
        let deadline = Instant::now() + START_TIMEOUT;
        while !set(self.running()[0]).is_ok_and(|progress| progress.is_done()) {
            ensure!(
                Instant::now() < deadline,
                "the group did not take {setting}; see logs/"
            );
            thread::sleep(START_POLL);
        }
        Ok(())
    }

    /// What the shards say that they have in the archive.
    pub fn archived_bytes(&self) -> u64 {
        let status = self
            .store
            .as_ref()
            .and_then(|_| self.running().first()?.api.status().ok());
        status
            .into_iter()
            .flat_map(|status| status.logs)
            .filter_map(|(_, seen)| Some(seen?.archive.bytes))
            .sum()
    }

    pub fn router_control(&self) -> SocketAddr {
        self.addresses.router().control
    }

    /// Its place in the network's map.
    pub fn node(&self, server: ServerName) -> usize {
        self.servers.range(..server).count()
    }

    /// Replaces all the cuts between servers.
    pub fn set_cuts(&self, cuts: &[&Cut]) -> anyhow::Result<()> {
        if let Some(wan) = &self.wan {
            wan.links.set_cuts(cuts);
            return Ok(());
        }
        let network = self.network.as_ref().expect("`Needs` saw this event");
        network.locked().set_cuts(cuts)
    }

    /// Passes over any whose machine is busy with a fault.
    pub fn running(&self) -> Vec<&Server> {
        let is_running =
            |server: &&Server| server.machine.try_lock().is_ok_and(|it| it.is_running());
        self.servers.values().filter(is_running).collect()
    }

    /// Notes servers' unasked exits. The end of any other process spoils the run, and is an error.
    pub fn watch(&self, logbook: &Logbook) -> anyhow::Result<()> {
        for (server, how) in self.unasked_exits()? {
            logbook.note(Note::Exited {
                at: Time::now(),
                server,
                how,
            });
        }
        Ok(())
    }

    /// What each server has used since it first started.
    pub fn spent(&self) -> Vec<Spent> {
        self.servers
            .values()
            .map(|server| server.machine.locked().spent())
            .collect()
    }

    /// Brings [`Spent::sent`] up to date, which unlike the rest takes a call to each server.
    pub fn ask_counters(&self) {
        self.running()
            .par_iter()
            .for_each(|server| server.ask_counters(Duration::from_secs(5)));
    }

    fn unasked_exits(&self) -> anyhow::Result<Vec<(ServerName, String)>> {
        if let Some(status) = self.router.locked().ended()? {
            bail!("the router ended ({status}); see logs/router.log");
        }
        self.network
            .iter()
            .try_for_each(|network| network.locked().ensure_running())?;
        self.wan.iter().try_for_each(Wan::ensure_running)?;
        let mut exits = Vec::new();
        for server in self.servers.values() {
            let has_relay = server
                .slowed
                .as_ref()
                .is_none_or(|slowed| !slowed.relay.is_finished());
            ensure!(
                has_relay,
                "the relay of server {}'s datagrams ended",
                server.name
            );
            if let Ok(mut machine) = server.machine.try_lock() {
                machine.watch()?;
                exits.extend(machine.take_unasked_exit().map(|how| (server.name, how)));
            }
        }
        Ok(exits)
    }

    fn bootstrap(&self, founding: &Founding) -> anyhow::Result<()> {
        let (mut command, paths) = (
            Command::new(founding.previous.unwrap_or(founding.program)),
            self.authority.paths(),
        );
        command
            .arg("--dir")
            .arg(paths.dir())
            .arg("bootstrap")
            .arg("--credentials")
            .arg(paths.admin());
        let log = founding.logs.join("bootstrap.log");
        File::create(&log)?;
        let mut process = Process::start(self.scratch, &mut command, &log)?;
        loop {
            self.ensure_started()?;
            match process.ended()? {
                None => thread::sleep(START_POLL),
                Some(status) if status.success() => return Ok(()),
                Some(status) => {
                    bail!("`wrenfield bootstrap` failed ({status}); see logs/bootstrap.log")
                }
            }
        }
    }

    fn ensure_started(&self) -> anyhow::Result<()> {
        match self.unasked_exits()?.first() {
            Some((server, how)) => bail!("server {server} did not start: {how}"),
            None => Ok(()),
        }
    }

    fn wait_until_ready(
        &self,
        initial_voters: &[&Server],
        patience: Duration,
    ) -> anyhow::Result<()> {
        let deadline = Instant::now() + patience;
        loop {
            self.ensure_started()?;
            match self.ensure_ready(initial_voters) {
                Err(_) if Instant::now() < deadline => thread::sleep(START_POLL),
                Err(why) => bail!("the group was not ready after {patience:?}: {why}; see logs/"),
                Ok(()) => return Ok(()),
            }
        }
    }

    fn ensure_ready(&self, initial_voters: &[&Server]) -> anyhow::Result<()> {
        let routes = router::Client::connect(self.router_control())?.status()?;
        if let Some(silent) = routes.servers.iter().find(|route| !route.announced) {
            bail!("server {} is not announced", silent.server.name);
        }
        let status = initial_voters[0].api.status()?;
        for (log, status) in &status.logs {
            ensure!(
                status
                    .as_ref()
                    .is_some_and(|status| status.replica.leader.is_some()),
                "{log} has no leader"
            );
        }
        Ok(())
    }
}

impl Server {
    pub fn for_load(&self) -> load::Server {
        load::Server {
            name: self.name,
            vehicles: self.reached_at(),
            api: self.api.clone(),
        }
    }

    /// By vehicles' datagrams.
    fn reached_at(&self) -> SocketAddr {
        self.slowed
            .as_ref()
            .map_or(self.listen.vehicles, |slowed| slowed.front)
    }

    /// Counters die with the process, so this is also done just before a stop. No answer leaves the last.
    pub fn ask_counters(&self, patience: Duration) {
        if let Ok(api::Counters { peers, server, .. }) = self.api.with_timeout(patience).counters()
        {
            self.machine.locked().set_sent(Sent {
                messages: peers.messages_sent,
                bytes: peers.bytes_sent,
                between_sites: server.bytes_between_sites,
            });
        }
    }
}

fn map<'a>(
    workload: &Workload,
    servers: impl Iterator<Item = &'a Server>,
    addresses: &Addresses,
) -> Map {
    let node = |server: &Server| Node {
        uplink: server.slowed.as_ref().map(|slowed| slowed.file.clone()),
        ..addresses.node(server.name)
    };
    let sites = || 1..=workload.cluster.sites;
    Map {
        nodes: servers.map(node).collect(),
        one_way: sites()
            .map(|from| {
                sites()
                    .map(|to| workload.cluster.rtt(from, to) / 2)
                    .collect()
            })
            .collect(),
    }
}

fn start_router(
    founding: &Founding,
    authority: &Authority,
    servers: &BTreeMap<ServerName, Server>,
) -> anyhow::Result<Process> {
    let &Founding {
        workload,
        needs,
        scratch,
        program,
        logs,
        ..
    } = founding;
    let file = authority.paths().router_config();
    let mut config = router::Config::load(&file)?;
    config.servers.truncate(needs.initial_voters);
    for (route, name) in config.servers.iter_mut().zip(&needs.servers) {
        route.address = servers[name].reached_at();
    }
    fit_router(&mut config, workload)?;
    fs::write(&file, config.to_toml())?;

    let log = logs.join("router.log");
    File::create(&log)?;
    let mut command = Command::new(program);
    command.arg("router").arg("--config").arg(file);
    // It stands for the network, which takes no core from a server. It inherits the priority of the thread that starts it.
    let start = || {
        ::host::thread::lower_priority();
        Process::start(scratch, &mut command, &log)
    };
    std::thread::scope(|scope| scope.spawn(start).join()).expect("a panic ends the drill")
}
