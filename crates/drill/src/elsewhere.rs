//! A slice of a workload's load, against a group that is already running on other machines.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, ToSocketAddrs},
    path::PathBuf,
    time::{Instant, SystemTime},
};

use anyhow::{Context, ensure};
use authority::Authority;
use check::record::Time;
use load::{Fleet, Remote, Slice};
use workload::{ServerName, Workload};

use crate::{
    driver::{enroller, fit_router, with_progress},
    events::befalls_servers,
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
}

impl Load {
    /// Writes a record for `check` to judge.
    pub fn run(&self) -> anyhow::Result<()> {
        let authority = Authority::open(&self.group)?;
        let servers = self.find_servers(&authority)?;
        for event in self.workload.events.iter().filter(|event| befalls_servers(event)) {
            eprintln!("left to whoever runs the servers: the {} at {:?}", event.kind, event.at);
        }
        let anywhere = (Ipv4Addr::LOCALHOST, 0).into();
        let mut config = router::Config::new(anywhere, anywhere, Vec::new());
        fit_router(&mut config, &self.workload)?;
        let router = router::Router::start(config)?;

        // Each run gets vehicles of its own, so that its sessions start empty.
        let Time(run_id) = self.start_at.map_or_else(Time::now, Time::from);
        let remote = Remote::default();
        let timeline = self.workload.timeline();
        let setup = load::Setup {
            workload: &self.workload,
            timeline: &timeline,
            slice: self.slice,
            router_control: router.control_address(),
            servers,
            enroll: &enroller(&authority, format!("load-{run_id}")),
            record: &self.record,
            remote: remote.clone(),
        };
        let fleet = with_progress(&remote, Instant::now(), || Fleet::prepare(setup))?;

        let wait = self.start_at.map_or(Ok(LEAD_IN), |at| at.duration_since(SystemTime::now()));
        let zero =
            Instant::now() + wait.context("the vehicles were not ready by --start-at; give a later time")?;
        Ok(with_progress(&remote, zero, || fleet.run(zero.into())?.audit())?)
    }

    /// Asks the group who its members are now. A site's servers are numbered in the order of their ids.
    fn find_servers(&self, authority: &Authority) -> anyhow::Result<Vec<load::Server>> {
        let reader = api::Client::new(&api::Credentials::load(&authority.paths().reader())?, "");
        let mut known = authority.plan().in_service().map(|(_, server)| reader.at(server.addresses().api));
        let directory = known.find_map(|server| server.directory().ok());
        let layout = directory.context("no server of the group answers; try `wrenfield status`")?.layout;
        ensure!(
            layout.sites.len() == usize::from(self.workload.cluster.sites),
            "the group has {} sites; set the workload's `sites` to that",
            layout.sites.len()
        );

        let mut numbers = BTreeMap::new();
        let mut servers = Vec::new();
        for (id, member) in &layout.members {
            let number = *numbers.entry(member.site).and_modify(|number| *number += 1).or_insert(1);
            if !layout.removed.contains(id) {
                let directory::Addresses { vehicles, api, .. } = &member.addresses;
                let resolved = vehicles.to_socket_addrs().ok().and_then(|mut found| found.next());
                servers.push(load::Server {
                    name: ServerName { site: member.site.0, number },
                    vehicles: resolved.with_context(|| format!("cannot resolve {vehicles}"))?,
                    api: reader.at(api),
                });
            }
        }
        Ok(servers)
    }
}
