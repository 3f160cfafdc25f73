//! The holder of the root key: founding a group, and changing who belongs to it.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::ErrorKind,
    path::{Path, PathBuf},
    time::SystemTime,
};

use api::{
    Identity, Registration, Revoked,
    credentials::{GROUP_SECRET_FILE, REVOKED_FILE},
};
use context::{GroupTime, HandshakeSeed, Schedule, Seeds};
use directory::{Directory, Layout, LayoutError, Member, ServerId, Site, SiteId};
use rand::Rng;
use wire::{Credentials, PublicKey, SignedHandshakeKey};
use zeroize::Zeroizing;

use crate::{
    Applicant, Batch, Bootstrap, Enroller, Error, Name, Paths, Plan, ServerPlan, files,
    ledger::Ledger,
    paths::{DATA_DIR, FOUNDING_FILE},
    root::Root,
};

pub struct Authority {
    paths: Paths,
    root: Root,
    founding: Directory,
    plan: Plan,
    handshake_key: SignedHandshakeKey,
}

impl Authority {
    /// Makes a root key, and writes into `dir` all that the planned group needs to start.
    pub fn found(dir: impl Into<PathBuf>, plan: &Plan) -> Result<Self, Error> {
        let paths = Paths::new(dir);
        plan.check()?;
        let sites = plan.numbered_sites().map(|(id, site)| (id, site.clone())).collect();
        let layout = Layout::found(sites, plan.members()?)?;

        fs::create_dir_all(paths.dir()).map_err(Error::io("create", paths.dir()))?;
        match fs::create_dir(paths.authority()) {
            Err(cause) if cause.kind() != ErrorKind::AlreadyExists => {
                return Err(Error::io("create", &paths.authority())(cause));
            }
            Ok(()) if !paths.founding_file().exists() => {}
            _ => return Err(Error::AlreadyFounded(paths.dir().into())),
        }
        let root = Root::create(&paths.authority())?;
        let founding = first_directory(&root, layout, plan.rekey_period_s);
        let handshake_key = *founding.seeds.handshake_key();
        let mut authority = Self { paths, root, founding, plan: plan.clone(), handshake_key };

        for (id, server) in plan.in_service() {
            authority.write_server(id, server)?;
        }
        authority.root.issue(&Identity::Admin("operator".into()), &authority.paths.admin())?;
        authority.root.issue(&Identity::Reader("analyst".into()), &authority.paths.reader())?;
        authority.save_plan(plan.clone())?;
        authority.adopt_handshake_key(handshake_key)?;
        authority.record_bootstrap(&Bootstrap::NotBegun)?;
        files::write_secret_json(&authority.paths.last_series(), &handshake_key.series)?;
        files::write_secret_json(&authority.paths.founding_file(), &authority.founding)?;
        Ok(authority)
    }

    pub fn open(dir: impl Into<PathBuf>) -> Result<Self, Error> {
        let paths = Paths::new(dir);
        let founding = paths.read_founding_file()?;
        if !paths.authority().exists() {
            return Err(Error::Offline(paths.authority()));
        }
        Ok(Self {
            root: Root::load(&paths.authority())?,
            founding,
            plan: paths.read_plan()?,
            handshake_key: files::read_json(&paths.handshake_key())?,
            paths,
        })
    }

    pub fn paths(&self) -> &Paths {
        &self.paths
    }

    /// Version 0.
    pub fn directory(&self) -> &Directory {
        &self.founding
    }

    /// As it stands now, with the servers added and retired since the founding.
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// The newest that the group is known to use.
    pub fn handshake_key(&self) -> &SignedHandshakeKey {
        &self.handshake_key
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
        revoke_retired(&plan, &self.paths.server_folder(id))?;
        self.save_plan(plan)?;
        Ok((id, member))
    }

    /// Notes that the group has removed a server, so that nothing starts it or routes to it again,
    /// and lists it as revoked in every credentials folder here.
    pub fn retire(&mut self, id: ServerId) -> Result<(), Error> {
        let (_lock, mut plan) = self.lock_plan()?;
        let server = usize::from(id.0).checked_sub(1).and_then(|index| plan.servers.get_mut(index));
        server.ok_or(LayoutError::UnknownServer(id))?.retired = true;
        // A folder that has been moved to its machine is not made again.
        let servers = plan.in_service().map(|(id, _)| self.paths.server_folder(id));
        for folder in servers.chain([self.paths.admin(), self.paths.reader()]).filter(|it| it.exists()) {
            revoke_retired(&plan, &folder)?;
        }
        self.save_plan(plan)
    }

    /// A key of a series after `in_use`, and after every one signed here. It is noted before anyone sees
    /// it, since a command that is interrupted may yet have reached servers that are then lost.
    pub fn fresh_handshake_key(&self, in_use: u8) -> Result<HandshakeSeed, Error> {
        let (_lock, file) = (self.lock()?, self.paths.last_series());
        let signed: u8 = files::read_json(&file)?;
        let series = signed.max(in_use).checked_add(1).ok_or(Error::NoSeriesLeft)?;
        files::write_secret_json(&file, &series)?;
        Ok(self.root.handshake_seed(series))
    }

    /// Call this once the group uses `key`. Vehicles enrolled from then on never trust an older one.
    pub fn adopt_handshake_key(&mut self, key: SignedHandshakeKey) -> Result<(), Error> {
        self.handshake_key = key;
        files::write_secret_json(&self.paths.handshake_key(), &key)
    }

    pub fn enroller(&self) -> Enroller {
        // Shards keep their homes for life, so only the sites can be newer than the founding file.
        let sites = self.plan.numbered_sites().map(|(id, site)| (id, site.clone())).collect();
        Enroller::new(&self.root, self.handshake_key, &Layout { sites, ..self.founding.layout.clone() })
    }

    /// Enrols a vehicle, and writes [`Paths::vehicle_credentials`]. Given its public key, that file
    /// holds no private one; otherwise a new key is made for it.
    pub fn enroll(
        &self,
        name: &Name,
        home: SiteId,
        public: Option<PublicKey>,
    ) -> Result<Registration, Error> {
        self.plan.numbered_sites().find(|(id, _)| *id == home).ok_or(LayoutError::UnknownSite(home))?;
        let mut batch = self.begin_batch()?;
        let enrolled = batch.add(&[Applicant { name: name.clone(), home, public_key: public }])?.remove(0);
        batch.commit()?;
        files::write_secret(
            &self.paths.vehicle_credentials(name),
            &Zeroizing::new(format!("{}\n", *enrolled.credentials)),
        )?;
        Ok(enrolled.registration)
    }

    /// For a fleet, whose credentials would be too many files. Other enrolments wait until it is over.
    pub fn begin_batch(&self) -> Result<Batch, Error> {
        Ok(Batch { enroller: self.enroller(), ledger: Ledger::lock(&self.paths.ledger())? })
    }

    /// Like [`Enroller::derive`], but the names go into the ledger, so that they can be looked up.
    /// A name that was simulated before keeps its session.
    pub fn enroll_simulated(&self, vehicles: &[(Name, SiteId)]) -> Result<Vec<Credentials>, Error> {
        let enroller = self.enroller();
        let mut ledger = Ledger::lock(&self.paths.ledger())?;
        let enroll = |(name, home): &(Name, SiteId)| match ledger.session(name) {
            Some(session) if !self.paths.vehicle_folder(name).exists() => Ok(enroller.derive_for(session)),
            _ => {
                let credentials = enroller.derive(name.as_str(), *home);
                ledger
                    .record(name, credentials.session(), credentials.certificate.public)
                    .map(|()| credentials)
            }
        };
        let enrolled = vehicles.iter().map(enroll).collect::<Result<_, _>>()?;
        ledger.commit()?;
        Ok(enrolled)
    }

    /// Reads the plan anew under a lock, so that two commands at once cannot give out one id.
    fn lock_plan(&self) -> Result<(File, Plan), Error> {
        Ok((self.lock()?, self.paths.read_plan()?))
    }

    pub(crate) fn lock(&self) -> Result<File, Error> {
        let folder = self.paths.authority();
        File::open(&folder).and_then(|lock| lock.lock().map(|()| lock)).map_err(Error::io("lock", &folder))
    }

    /// Brings the router's list of servers into line too, and keeps its other settings.
    fn save_plan(&mut self, plan: Plan) -> Result<(), Error> {
        if let Some(router) = &plan.router {
            let file = self.paths.router_config();
            let kept = router::Config::load(&file);
            let config = kept.unwrap_or_else(|_| router::Config::new(router.listen, router.control, vec![]));
            files::write_public(
                &file,
                &router::Config { servers: plan.routed_servers()?, ..config }.to_toml(),
            )?;
        }
        write_toml(&self.paths.plan(), toml::to_string(&plan))?;
        self.plan = plan;
        Ok(())
    }

    fn write_server(&self, id: ServerId, server: &ServerPlan) -> Result<(), Error> {
        let folder = self.paths.server_folder(id);
        self.root.issue(&Identity::Server(id), &folder)?;
        let secret = Zeroizing::new(hex::encode(self.root.group_secret().0.expose()) + "\n");
        files::write_secret(&folder.join(GROUP_SECRET_FILE), &secret)?;
        files::write_secret_json(&folder.join(FOUNDING_FILE), &self.founding)?;

        let config = daemon::Config {
            id,
            data_dir: server.data_dir.clone().unwrap_or_else(|| DATA_DIR.into()),
            credentials_dir: ".".into(),
            founding_file: FOUNDING_FILE.into(),
            dial_from: server.dial_from,
            listen: server.listen,
            behind_router: self.plan.router.as_ref().map(|at| daemon::Routers { addresses: at.sources() }),
            tuning: daemon::Tuning::default(),
        };
        write_toml(&self.paths.server_config(id), config.to_toml())
    }
}

/// Adds the retired servers to what `folder` lists as revoked, and keeps any that an operator has listed.
fn revoke_retired(plan: &Plan, folder: &Path) -> Result<(), Error> {
    let file = folder.join(REVOKED_FILE);
    let Revoked(listed) = Revoked::load(folder).map_err(|problem| Error::invalid(&file, problem))?;
    let retired = (1..).map(ServerId).zip(&plan.servers).filter(|(_, server)| server.retired);
    let revoked = retired.map(|(id, _)| Identity::Server(id)).chain(listed);
    let lines: BTreeSet<_> = revoked.map(|identity| format!("{identity}\n")).collect();
    files::write_public(&file, &String::from_iter(lines))
}

fn first_directory(root: &Root, layout: Layout, rekey_period_s: f64) -> Directory {
    let mut rng = rand::rng();
    let now = GroupTime(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let schedule = Schedule::new(now, (rekey_period_s * 1000.0) as u64);
    Directory {
        format: Directory::FORMAT,
        group: rng.random(),
        root: root.for_handshakes().public(),
        version: 0,
        layout,
        schedule,
        seeds: Seeds::new(root.handshake_seed(0), &schedule, now, &mut rng),
        write_off_key: None,
        cut_bytes: Directory::USUAL_CUT_BYTES,
        retention: None,
        quota: Default::default(),
    }
}

fn write_toml(file: &Path, text: Result<String, toml::ser::Error>) -> Result<(), Error> {
    files::write_public(file, &text.map_err(|problem| Error::invalid(file, problem))?)
}
