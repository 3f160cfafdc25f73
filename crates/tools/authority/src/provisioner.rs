//! Keeps the list of servers, and writes each one's folder. The root can do this, and so can a delegate.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use api::{Credentials, Ended, Identity};
use directory::{Directory, Layout, Member, ServerId, Site};

use crate::{
    Error, Paths, Plan, ServerPlan,
    catch_up::unknown_server,
    certifier::Certifier,
    files,
    paths::{DATA_DIR, FOUNDING_FILE, PLAN_FILE},
    routing,
};

pub struct Provisioner {
    pub(crate) paths: Paths,
    /// Where its key and its plan are.
    pub(crate) folder: PathBuf,
    pub(crate) certifier: Certifier,
    pub(crate) founding: Directory,
    pub(crate) plan: Plan,
}

impl Provisioner {
    /// A delegate's, from the folder that was issued for it. It writes servers' folders into `paths`.
    pub fn open(folder: &Path, paths: &Paths) -> Result<Self, Error> {
        let credentials = Credentials::load(folder)?;
        let identity = credentials.identity().clone();
        if !matches!(identity, Identity::Provisioner(_)) {
            return Err(Error::WrongRole(identity, "a provisioner"));
        }
        Ok(Self {
            paths: paths.clone(),
            folder: folder.into(),
            certifier: Certifier::delegated(folder, credentials.holder())?,
            founding: config::read_founding_file(&folder.join(FOUNDING_FILE))?,
            plan: Plan::load(&folder.join(PLAN_FILE))?,
        })
    }

    /// As it stands now, with the servers added and retired since the founding.
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    pub fn founding_layout(&self) -> &Layout {
        &self.founding.layout
    }

    /// Fails unless these files were made for the group that has this id.
    pub fn check_group(&self, group: u64) -> Result<(), Error> {
        let ours = self.founding.group;
        (ours == group).then_some(()).ok_or(Error::OtherGroup {
            folder: self.folder.clone(),
            ours,
            theirs: group,
        })
    }

    /// Lists the sites and servers that someone else has added. If one has an id that means another here, nothing changes.
    pub fn catch_up(&mut self, layout: &Layout) -> Result<(), Error> {
        let (_lock, plan) = self.lock_plan()?;
        match plan.conflicts_with(layout)? {
            conflicts if conflicts.is_empty() => self.take_from(layout, plan),
            conflicts => Err(Error::Conflict(conflicts.join("; "))),
        }
    }

    /// Likewise, but where the two differ it takes the group's word. Returns what they differed in.
    pub fn reconcile(&mut self, layout: &Layout) -> Result<Vec<String>, Error> {
        let (_lock, plan) = self.lock_plan()?;
        let conflicts = plan.conflicts_with(layout)?;
        self.take_from(layout, plan).map(|()| conflicts)
    }

    fn take_from(&mut self, layout: &Layout, mut plan: Plan) -> Result<(), Error> {
        plan.take_from(layout)?;
        if plan == self.plan {
            Ok(())
        } else {
            self.save_plan(plan)
        }
    }

    /// Keeps these ids from being given to other servers.
    pub fn spend(&mut self, ids: impl IntoIterator<Item = ServerId>) -> Result<(), Error> {
        let (_lock, mut plan) = self.lock_plan()?;
        ids.into_iter().for_each(|id| _ = plan.spend(id));
        self.save_plan(plan)
    }

    /// Undoes a [`provision`](Self::provision) that the group has refused, since its key would pass for another server's.
    pub fn withdraw(&mut self, id: ServerId) -> Result<(), Error> {
        let (_lock, mut plan) = self.lock_plan()?;
        let folder = self.paths.server_folder(id);
        fs::remove_dir_all(&folder).map_err(Error::io("delete", &folder))?;
        let ours = std::mem::replace(&mut plan.servers[usize::from(id.0) - 1], unknown_server());
        let is_last = plan.sites.last().is_some_and(|it| it.name == ours.site);
        if is_last && plan.servers.iter().all(|it| it.site != ours.site) {
            plan.sites.pop();
            for further in &mut plan.further {
                further.sites.retain(|it| *it != ours.site);
            }
        }
        self.save_plan(plan)
    }

    /// Writes the folder of one more server. `new_site` describes its site if it is the first there.
    /// The group admits the server only once it has been added through the API.
    pub fn provision(
        &mut self,
        server: ServerPlan,
        new_site: Option<Site>,
    ) -> Result<(ServerId, Member), Error> {
        let (_lock, mut plan) = self.lock_plan()?;
        if let Some(site) = new_site {
            plan.give_further_addresses_to(&site);
            plan.sites.push(site);
        }
        plan.servers.push(server.clone());
        plan.check()?;
        let (id, member) = plan.members()?.pop_last().expect("one was just added");
        self.write_server(&plan, id, &server)?;
        let region = plan.region_of(&server).expect("its site was found above");
        if let Some(credentials) = self.paths.archive_credentials(&plan, region)? {
            files::write_secret(
                &self
                    .paths
                    .server_folder(id)
                    .join(config::ARCHIVE_CREDENTIALS_FILE),
                &credentials,
            )?;
        }
        files::distrust(
            &self.paths.server_folder(id),
            plan.retired().map(|id| (Identity::Server(id), Ended::All)),
        )?;
        self.save_plan(plan)?;
        Ok((id, member))
    }

    /// Notes that the group has removed a server, so that nothing starts it or routes to it again,
    /// and lists it as revoked in every credentials folder here.
    pub fn retire(&mut self, id: ServerId) -> Result<(), Error> {
        let (_lock, mut plan) = self.lock_plan()?;
        if plan.spend(id) {
            plan.servers[usize::from(id.0) - 1].retired = true;
        }
        // A folder that has been moved to its machine is not made again.
        let servers = plan
            .in_service()
            .map(|(id, _)| self.paths.server_folder(id))
            .filter(|it| it.exists());
        for folder in servers.chain(self.paths.clients()) {
            let ended = plan.retired().chain([id]);
            files::distrust(&folder, ended.map(|id| (Identity::Server(id), Ended::All)))?;
        }
        self.save_plan(plan)
    }

    /// Undoes [`retire`](Self::retire). A later server at its address is retired in its place.
    pub fn reinstate(&mut self, id: ServerId) -> Result<(), Error> {
        let (_lock, mut plan) = self.lock_plan()?;
        for folder in self.paths.credentials_folders() {
            files::trust_again(&folder, &Identity::Server(id))?;
        }
        let Some(index) = plan
            .retired()
            .find(|it| *it == id)
            .map(|_| usize::from(id.0) - 1)
        else {
            return Ok(());
        };
        let peers = plan.servers[index].addresses().peers;
        for other in plan.servers.iter_mut().filter(|it| !it.unknown) {
            other.retired |= other.addresses().peers == peers;
        }
        plan.servers[index].retired = false;
        self.save_plan(plan)
    }

    /// Takes the anycast addresses and BGP sessions of `described`, and writes each server's files for them into
    /// its [`Paths::routing_folder`].
    pub fn update_routing(&mut self, described: &Plan) -> Result<(), Error> {
        let (_lock, mut plan) = self.lock_plan()?;
        plan.take_routing_from(described)?;
        for (id, server) in plan.in_service() {
            let anycast = plan.anycast_in(&server.site);
            routing::write_files(&self.paths.routing_folder(id), &anycast, id, server)?;
        }
        self.save_plan(plan)
    }

    /// Reads the plan anew under a lock, so that two commands at once cannot give out one id.
    fn lock_plan(&self) -> Result<(File, Plan), Error> {
        Ok((
            files::lock(&self.folder)?,
            Plan::load(&self.folder.join(PLAN_FILE))?,
        ))
    }

    /// Brings the router's list of servers into line too, and keeps its other settings.
    pub(crate) fn save_plan(&mut self, plan: Plan) -> Result<(), Error> {
        if let Some(router) = &plan.router {
            let file = self.paths.router_config();
            let kept = config::router::Config::load(&file);
            let mut config = kept.unwrap_or_else(|_| {
                config::router::Config::new(router.listen, router.control, vec![])
            });
            if !plan.further.is_empty() || !self.plan.further.is_empty() {
                config.further = plan.further_for_router();
            }
            files::write_public(
                &file,
                &config::router::Config {
                    servers: plan.routed_servers()?,
                    ..config
                }
                .to_toml(),
            )?;
        }
        files::write_toml(&self.folder.join(PLAN_FILE), toml::to_string(&plan))?;
        self.plan = plan;
        Ok(())
    }

    pub(crate) fn write_server(
        &self,
        plan: &Plan,
        id: ServerId,
        server: &ServerPlan,
    ) -> Result<(), Error> {
        let folder = self.paths.server_folder(id);
        let (holder, api) = (Identity::Server(id), server.addresses().api);
        (self.certifier).issue_at(&holder, &Default::default(), None, Some(&api), &folder)?;
        files::write_secret_json(&folder.join(FOUNDING_FILE), &self.founding)?;

        let config = config::server::Config {
            id,
            data_dir: server.data_dir.clone().unwrap_or_else(|| DATA_DIR.into()),
            runtime_dir: None,
            credentials_dir: ".".into(),
            founding_file: FOUNDING_FILE.into(),
            dial_from: server.dial_from,
            listen: server.listen,
            xdp_interface: None,
            behind_router: plan.router.as_ref().map(|at| config::server::Routers {
                addresses: at.sources(),
                reply_singly: false,
            }),
            tuning: config::server::Tuning::default(),
            anycast: plan.anycast_in(&server.site),
            health_listen: None,
            audit_log: None,
        };
        routing::write_files(&folder, &config.anycast, id, server)?;
        files::write_toml(&self.paths.server_config(id), config.to_toml())
    }
}
