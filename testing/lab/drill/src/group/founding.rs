//! Turns a workload's `[cluster]` into a group's files, by the product's own procedure.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::Path,
    process::Command,
    sync::Mutex,
};

use authority::{Authority, Plan, ServerPlan};
use directory::Site;
use workload::{ServerName, Workload};

use super::{Server, disk::Disk, machine::Machine, releases, slowed::Slowed};
use crate::{
    addresses::Addresses,
    host::{Dials, PrivateMounts, PrivateNetwork, Scratch},
    needs::Needs,
};

/// What a group is founded from.
pub struct Founding<'a> {
    pub workload: &'a Workload,
    pub needs: &'a Needs,
    /// Present if any server needs a volume.
    pub mounts: Option<PrivateMounts>,
    /// Present if the workload has a `[wan]`.
    pub private_network: Option<PrivateNetwork>,
    pub scratch: &'a Scratch,
    /// The `wrenfield` binary.
    pub program: &'a Path,
    /// That of the previous release, if the group is to begin on it.
    pub previous: Option<&'a Path>,
    pub logs: &'a Path,
}

impl Founding<'_> {
    /// Servers that are to be added get their folders now too, so that adding one takes no time here.
    pub(super) fn found(
        &self,
        addresses: &Addresses,
    ) -> anyhow::Result<(Authority, BTreeMap<ServerName, Server>)> {
        let cluster = &self.workload.cluster;
        let disks = self.needs.servers.iter().map(|name| {
            let mounts = self.mounts.filter(|_| self.needs.volumes.contains(name));
            Disk::create(self.scratch.dir().join(format!("disk-{name}")), mounts)
        });
        let disks: Vec<Disk> = disks.collect::<Result<_, _>>()?;
        let named = || self.needs.servers.iter().copied();
        let mut plans = Vec::from_iter(
            named()
                .zip(&disks)
                .map(|(name, disk)| self.plan(name, disk, addresses)),
        );
        let added = plans.split_off(self.needs.initial_voters);

        let in_a_row = |site: u16| {
            let zone = cluster.site_zones.get(usize::from(site) - 1);
            Ok(Site {
                zone: zone
                    .map(|it| it.parse())
                    .transpose()
                    .map_err(anyhow::Error::msg)?,
                ..Site::new(site.to_string(), [site.into(), 0.0])
            })
        };
        let spread = cluster.spread.as_deref().map(str::parse).transpose();
        let plan = Plan {
            anycast: Default::default(),
            further: Vec::new(),
            rekey_period_s: cluster.rekey_period.as_secs_f64(),
            router: Some(addresses.router()),
            sites: (1..=cluster.sites)
                .map(in_a_row)
                .collect::<anyhow::Result<_>>()?,
            servers: plans,
            spread: spread.map_err(anyhow::Error::msg)?.unwrap_or_default(),
        };
        let dir = self.scratch.dir().join("group");
        let mut authority = match self.previous {
            Some(previous) => releases::found_with(previous, dir, &plan)?,
            None => Authority::found(dir, &plan)?,
        };
        let mut members = Vec::from_iter(plan.members()?);
        for server in added {
            members.push(authority.servers().provision(server, None)?);
        }

        let admin = api::Credentials::load(&authority.paths().admin())?;
        fs::create_dir_all(self.logs)?;
        let mut servers = BTreeMap::new();
        for ((name, disk), (id, member)) in named().zip(disks).zip(members) {
            let mut command = match self.previous {
                Some(previous) => Command::new(releases::install(previous, authority.paths(), id)?),
                None => Command::new(self.program),
            };
            command
                .arg("server")
                .arg("--config")
                .arg(authority.paths().server_config(id));
            let runtime_dir = self.scratch.memory_dir().join(name.to_string());
            command.arg("--runtime-dir").arg(&runtime_dir);
            if !cluster.segmentation_offload {
                reply_singly(&authority.paths().server_config(id))?;
            }
            let folder = authority.paths().server_folder(id);
            let dials = self
                .needs
                .dials
                .contains(&name)
                .then(|| Dials::create(&folder))
                .transpose()?;
            dials.iter().for_each(|dials| dials.attach(&mut command));
            let listen = addresses.listen(name);
            let slow = || Slowed::start(&folder, addresses.datagram_relay(name), listen.vehicles);
            let slowed = self.needs.uplinks.contains(&name).then(slow).transpose()?;
            let log = self.logs.join(format!("server-{name}.log"));
            File::create(&log)?;
            let (api, machine) =
                // A client has one thread for all its calls, which is too little for a whole group's.
                (api::Client::new(&admin, &member.addresses.api), Mutex::new(Machine::new(disk, runtime_dir, command, log)));
            servers.insert(
                name,
                Server {
                    name,
                    id,
                    member,
                    listen,
                    api,
                    dials,
                    slowed,
                    machine,
                },
            );
        }
        Ok((authority, servers))
    }

    fn plan(&self, name: ServerName, disk: &Disk, addresses: &Addresses) -> ServerPlan {
        let mut plan = ServerPlan::new(name.site.to_string(), addresses.listen(name));
        plan.data_dir = Some(disk.data_dir());
        let node = addresses.node(name);
        if self.needs.network {
            plan.advertise = Some(directory::Addresses {
                peers: node.front.to_string(),
                ..plan.addresses()
            });
        }
        if self.needs.network || self.private_network.is_some() {
            plan.dial_from = Some(node.behind.ip());
        }
        plan
    }
}

fn reply_singly(config_file: &Path) -> anyhow::Result<()> {
    let mut config = config::server::Config::load(config_file)?;
    config
        .behind_router
        .as_mut()
        .expect("the plan has a router")
        .reply_singly = true;
    Ok(fs::write(config_file, config.to_toml()?)?)
}
