//! Keeps the list of servers, and writes each one's folder. The root can do this, and so can a delegate.

use std::{
    fs::File,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use api::{Credentials, Ended, Identity};
use config::server::Listen;
use directory::{Directory, Layout, LayoutError, Member, ServerId, Site};

use crate::{
    Error, Paths, Plan, ServerPlan,
    certifier::Certifier,
    files,
    paths::{DATA_DIR, FOUNDING_FILE, PLAN_FILE},
};

/// An id is spent even if its `add` is interrupted, so a few may be missing from the group's list.
const MAX_IDS_SKIPPED: u16 = 16;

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
            certifier: Certifier::provisioner(folder, credentials.holder())?,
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

    /// Lists the sites and servers that someone else has added, so that their ids are not given again.
    pub fn catch_up(&mut self, layout: &Layout) -> Result<(), Error> {
        let (_lock, mut plan) = self.lock_plan()?;
        while let Some((id, site)) = layout
            .sites
            .iter()
            .find(|(id, _)| is_next(id.0, plan.sites.len()))
        {
            let unused = |nth| Site {
                name: format!("unused-{nth}"),
                ..site.clone()
            };
            plan.sites.extend(
                (plan.sites.len() + 1..id.0.into())
                    .map(unused)
                    .chain([site.clone()]),
            );
        }
        while let Some((id, member)) = layout
            .members
            .iter()
            .find(|(id, _)| is_next(id.0, plan.servers.len()))
        {
            let site = plan.numbered_sites().find(|(site, _)| *site == member.site);
            let site = site.ok_or(LayoutError::UnknownSite(member.site))?.1;
            // Only its own configuration says where it listens.
            let unknown = SocketAddr::from(([0; 4], 0));
            let server = ServerPlan {
                advertise: Some(member.addresses.clone()),
                retired: layout.removed.contains(id),
                ..ServerPlan::new(
                    &site.name,
                    Listen {
                        vehicles: unknown,
                        peers: unknown,
                        api: unknown,
                    },
                )
            };
            plan.servers.resize(
                usize::from(id.0) - 1,
                ServerPlan {
                    retired: true,
                    ..server.clone()
                },
            );
            plan.servers.push(server);
        }
        if plan == self.plan {
            Ok(())
        } else {
            self.save_plan(plan)
        }
    }

    /// Writes the folder of one more server. `new_site` describes its site if it is the first there.
    /// The group admits the server only once it has been added through the API.
    pub fn provision(
        &mut self,
        server: ServerPlan,
        new_site: Option<Site>,
    ) -> Result<(ServerId, Member), Error> {
        let (_lock, mut plan) = self.lock_plan()?;
        plan.sites.extend(new_site);
        plan.servers.push(server.clone());
        plan.check()?;
        let (id, member) = plan.members()?.pop_last().expect("one was just added");
        self.write_server(id, &server)?;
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
        let server = usize::from(id.0)
            .checked_sub(1)
            .and_then(|index| plan.servers.get_mut(index));
        server.ok_or(LayoutError::UnknownServer(id))?.retired = true;
        // A folder that has been moved to its machine is not made again.
        let servers = plan
            .in_service()
            .map(|(id, _)| self.paths.server_folder(id))
            .filter(|it| it.exists());
        for folder in servers.chain(self.paths.clients()) {
            files::distrust(
                &folder,
                plan.retired().map(|id| (Identity::Server(id), Ended::All)),
            )?;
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
            let config = kept.unwrap_or_else(|_| {
                config::router::Config::new(router.listen, router.control, vec![])
            });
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

    pub(crate) fn write_server(&self, id: ServerId, server: &ServerPlan) -> Result<(), Error> {
        let folder = self.paths.server_folder(id);
        self.certifier.issue(&Identity::Server(id), None, &folder)?;
        files::write_secret_json(&folder.join(FOUNDING_FILE), &self.founding)?;

        let config = config::server::Config {
            id,
            data_dir: server.data_dir.clone().unwrap_or_else(|| DATA_DIR.into()),
            runtime_dir: None,
            credentials_dir: ".".into(),
            founding_file: FOUNDING_FILE.into(),
            dial_from: server.dial_from,
            listen: server.listen,
            behind_router: self.plan.router.as_ref().map(|at| config::server::Routers {
                addresses: at.sources(),
            }),
            tuning: config::server::Tuning::default(),
        };
        files::write_toml(&self.paths.server_config(id), config.to_toml())
    }
}

fn is_next(id: u16, listed: usize) -> bool {
    (listed + 1..=listed + usize::from(MAX_IDS_SKIPPED)).contains(&id.into())
}
