//! The holder of the root key: founding a group, and changing who belongs to it.

use std::{
    fs::{self, File},
    io::ErrorKind,
    path::PathBuf,
    time::SystemTime,
};

use api::{Identity, Registration, credentials::GROUP_SECRET_FILE};
use directory::{Directory, Layout, LayoutError, PrefixClaim, Roots, Signed, SiteId, Statement};
use keys::{GroupTime, PassKey, Schedule, Seeds, SeriesSecret, StoreTerms};
use orders::Verified;
use rand::Rng;
use wire::{Credentials, KeyId, PublicKey, Secret, SignedHandshakeKey};
use zeroize::Zeroizing;

use crate::{
    Applicant, Batch, Bootstrap, Enroller, Error, Name, Passphrase, Paths, Plan, Provisioner,
    files,
    ledger::{About, Ledger},
    lineage::Lineage,
    prefixes,
    root::Root,
};

pub struct Authority {
    pub(crate) root: Root,
    /// A key from each root after the first.
    pub(crate) rollovers: Vec<SignedHandshakeKey>,
    pub(crate) servers: Provisioner,
    /// What simulated vehicles' keys are derived from. It outlasts a rollover, as they must.
    simulation_secret: Secret,
    handshake_key: SignedHandshakeKey,
    pub(crate) prefixes: Vec<PrefixClaim>,
}

impl Authority {
    /// Makes a root key and its successor, and writes into `dir` all that the planned group needs to start.
    pub fn found(dir: impl Into<PathBuf>, plan: &Plan) -> Result<Self, Error> {
        Self::found_under(dir, plan, None)
    }

    /// Likewise. Given a passphrase, neither key is ever written without it.
    pub fn found_under(
        dir: impl Into<PathBuf>,
        plan: &Plan,
        passphrase: Option<Passphrase>,
    ) -> Result<Self, Error> {
        let paths = Paths::new(dir);
        let mut plan = plan.clone();
        plan.divide_sites()?;
        plan.check()?;
        let sites = plan
            .numbered_sites()
            .map(|(id, site)| (id, site.clone()))
            .collect();
        let mut layout = Layout::found_with(sites, plan.members()?, plan.spread)?;
        layout.begin_gathered();

        Self::create_folder(&paths)?;
        let first_series = Self::create_roots(&paths, passphrase, 0)?;
        let founding = first_directory(&first_series, layout, plan.rekey_period_s);
        let handshake_key = *founding.seeds.handshake_key();
        Self::new(paths, founding, plan, handshake_key)?.write_group(&first_series)
    }

    /// Writes the root that signs `series`, its successor and the secrets that go with them, and returns that series.
    /// A series bears its root's number, so any earlier roots are made too, only to hand over.
    pub(crate) fn create_roots(
        paths: &Paths,
        passphrase: Option<Passphrase>,
        series: u16,
    ) -> Result<SeriesSecret, Error> {
        let id = KeyId {
            series,
            date: today(),
        };
        let create = |number: u8| {
            let file = match number == id.root_number() {
                true => paths.root_key(),
                false => paths.successor_key(number),
            };
            let root = Root::create(number, &file, passphrase.clone())?;
            if number < id.root_number() {
                fs::remove_file(&file).map_err(Error::io("delete", &file))?;
            }
            Ok(root)
        };
        let last = (id.root_number().checked_add(1)).ok_or(Error::NoRootsLeft)?;
        let roots = (0..=last).map(create).collect::<Result<Vec<_>, Error>>()?;
        let (root, successor) = (&roots[roots.len() - 2], &roots[roots.len() - 1]);
        files::write_public(
            &paths.root_certificates(),
            &(root.certificate()? + &successor.certificate()?),
        )?;
        let rollovers = (roots[1..].windows(2)).map(|it| it[0].rollover(it[1].public()));
        files::write_secret_json(&paths.rollovers(), &Vec::from_iter(rollovers))?;
        files::write_secret_json(
            &paths.simulation_secret(),
            &Secret::random(&mut rand::rng()),
        )?;
        let lineage = Lineage {
            root: roots[0].public(),
            successor: roots[1].public(),
            pass_key: PassKey(Secret::random(&mut rand::rng())),
        };
        files::write_secret_json(&paths.lineage(), &lineage)?;
        Ok(root.series_secret(id, successor.public()))
    }

    pub(crate) fn create_folder(paths: &Paths) -> Result<(), Error> {
        fs::create_dir_all(paths.dir()).map_err(Error::io("create", paths.dir()))?;
        match fs::create_dir(paths.authority()) {
            Err(cause) if cause.kind() != ErrorKind::AlreadyExists => {
                return Err(Error::io("create", &paths.authority())(cause));
            }
            Ok(()) if !paths.founding_file().exists() => {}
            _ => return Err(Error::AlreadyFounded(paths.dir().into())),
        }
        Ok(())
    }

    /// Writes the servers' folders, the first credentials and, last, the founding file.
    pub(crate) fn write_group(mut self, first_series: &SeriesSecret) -> Result<Self, Error> {
        let (paths, plan) = (self.paths().clone(), self.plan().clone());
        let handshake_key = *first_series.handshake_key();
        // Only now is the group's id settled.
        let terms = StoreTerms {
            group: self.directory().group,
            ..StoreTerms::default()
        };
        let handshake = self.root.set_terms(first_series.clone(), terms).handshake;
        let founding = &mut self.servers.founding;
        founding.pass_key = Lineage::read(&paths)?.pass_key;
        let (schedule, rng) = (founding.schedule, &mut rand::rng());
        founding.seeds = Seeds::new(handshake, &schedule, schedule.founded, rng);
        self.issue(Identity::Admin("operator".into()), &paths.admin())?;
        self.issue(Identity::Reader("analyst".into()), &paths.reader())?;
        self.servers.founding.signed.credentials = self.credentials()?;
        // A restore hands on the old group's list, which vehicles must give up even if the new one has only home.
        if !plan.further.is_empty() || self.address_list()?.is_some() {
            let addresses = self.sign_addresses(&Default::default())?;
            self.servers.founding.signed.take_addresses(&addresses);
            self.note_addresses(Some(&addresses.value.list))?;
        }
        let secret = Zeroizing::new(hex::encode(first_series.secret.0.expose()) + "\n");
        for (id, server) in plan.in_service() {
            self.servers.write_server(&plan, id, server)?;
            files::write_secret(&paths.server_folder(id).join(GROUP_SECRET_FILE), &secret)?;
        }
        self.servers.save_plan(plan.clone())?;
        paths.write_prometheus_targets(plan.members_in_service()?.values())?;
        self.adopt_handshake_key(handshake_key)?;
        self.record_bootstrap(&Bootstrap::NotBegun)?;
        files::write_secret_json(&self.paths().last_series(), &handshake_key.id())?;
        files::write_secret_json(&self.paths().founding_copy(), &self.servers.founding)?;
        files::write_secret_json(&self.paths().founding_file(), &self.servers.founding)?;
        Ok(self)
    }

    pub fn open(dir: impl Into<PathBuf>) -> Result<Self, Error> {
        let paths = Paths::new(dir);
        let founding = paths.read_founding_file()?;
        if !paths.authority().exists() {
            return Err(Error::Offline(paths.authority()));
        }
        let (plan, handshake_key) = (
            paths.read_plan()?,
            files::read_json(&paths.handshake_key())?,
        );
        Self::new(paths, founding, plan, handshake_key)
    }

    pub(crate) fn new(
        paths: Paths,
        founding: Directory,
        plan: Plan,
        handshake_key: SignedHandshakeKey,
    ) -> Result<Self, Error> {
        let (folder, rollovers) = (
            paths.authority(),
            files::read_json::<Vec<_>>(&paths.rollovers())?,
        );
        let load = || Root::load(rollovers.len() as u8, &paths.root_key());
        let (root, certifier) = (load()?, load()?.into_certifier(&folder, founding.group)?);
        if root.public() != founding.roots().as_of(&rollovers).current() {
            return Err(Error::NotTheRoot(paths.root_key()));
        }
        let simulation_secret = files::read_json(&paths.simulation_secret())?;
        let prefixes = prefixes::read(&paths)?;
        let servers = Provisioner {
            paths,
            folder,
            certifier,
            founding,
            plan,
        };
        Ok(Self {
            root,
            rollovers,
            servers,
            simulation_secret,
            handshake_key,
            prefixes,
        })
    }

    pub fn paths(&self) -> &Paths {
        &self.servers.paths
    }

    /// Version 0.
    pub fn directory(&self) -> &Directory {
        &self.servers.founding
    }

    pub fn roots(&self) -> Roots {
        self.directory().roots().as_of(&self.rollovers)
    }

    /// How many rollovers there have been.
    pub fn root_number(&self) -> u8 {
        self.root.number
    }

    /// As it stands now, with the servers added and retired since the founding.
    pub fn plan(&self) -> &Plan {
        &self.servers.plan
    }

    /// The newest that the group is known to use.
    pub fn handshake_key(&self) -> &SignedHandshakeKey {
        &self.handshake_key
    }

    pub fn servers(&mut self) -> &mut Provisioner {
        &mut self.servers
    }

    /// Fails unless these files were made for the group that has this id.
    pub fn check_group(&self, group: u64) -> Result<(), Error> {
        self.servers.check_group(group)
    }

    pub fn into_provisioner(self) -> Provisioner {
        self.servers
    }

    pub fn sign<T: Statement>(&self, statement: T) -> Signed<T> {
        Signed::new(
            statement,
            self.directory().group,
            &self.root.for_handshakes(),
        )
    }

    /// The secret of a series after the one that has been `seen`, and after every one signed here. It is noted before anyone sees
    /// it, since a command that is interrupted may yet have reached servers that are then lost.
    ///
    /// Its date also puts it after any that a restored copy of these files has forgotten.
    pub fn fresh_series(&self, seen: &Verified) -> Result<SeriesSecret, Error> {
        // Real vehicles would move to it. Both must say that this is what release 0.1.0 has left of a restore in place,
        // since a spare machine could give the running group its series.
        if self.handshake_key.is_for_servers_only()
            && seen.series.is_some_and(|it| it.is_for_servers_only())
        {
            return Err(Error::HalfRestored);
        }
        self.unsurveyed_series(seen.key_id())
    }

    /// Likewise, but it is a *cure*: a restore will not believe a backup that is tagged in any earlier series.
    pub fn curing_series(&self, seen: &Verified) -> Result<SeriesSecret, Error> {
        self.as_a_cure(self.fresh_series(seen)?)
    }

    /// No command may call this. Tests do, to play a thief or a command that was interrupted.
    #[doc(hidden)]
    pub fn unsurveyed_series(&self, in_use: KeyId) -> Result<SeriesSecret, Error> {
        crate::restore::check_is_not_replaced(self.paths(), self.directory().group)?;
        let (_lock, file) = (self.lock()?, self.paths().last_series());
        let used = [files::read_json(&file)?, in_use];
        let series = self
            .root
            .series_after(used, today(), self.roots().successor())?;
        files::write_secret_json(&file, &series.handshake_key().id())?;
        let terms = StoreTerms {
            group: self.directory().group,
            cure: self.cure()?,
        };
        Ok(self.root.set_terms(series, terms))
    }

    #[doc(hidden)]
    pub fn as_a_cure(&self, series: SeriesSecret) -> Result<SeriesSecret, Error> {
        let terms = StoreTerms {
            group: self.directory().group,
            cure: series.handshake_key().id().rank(),
        };
        let series = self.root.set_terms(series, terms);
        self.note_cure(series.handshake.store_certificate())?;
        Ok(series)
    }

    /// Call this once the group uses `key`. Vehicles enrolled from then on never trust an older one.
    pub fn adopt_handshake_key(&mut self, key: SignedHandshakeKey) -> Result<(), Error> {
        self.handshake_key = key;
        files::write_secret_json(&self.paths().handshake_key(), &key)
    }

    /// Likewise for a key that the group has been seen to use, if this root has signed it since, from another copy of
    /// these files. It is not saved, since the servers that were asked may be spare ones.
    pub fn consider_handshake_key(&mut self, key: &SignedHandshakeKey) {
        if key.id().is_after(self.handshake_key.id()) && self.is_for_vehicles(key) {
            self.handshake_key = *key;
        }
    }

    /// Takes the key of a group that serves vehicles, however old, in place of one that no vehicle could reach it with.
    /// That is what a rehearsal leaves here, or a restore that was given up. It is not saved either.
    pub fn leave_key_for_servers_only(&mut self, key: &SignedHandshakeKey) {
        if self.handshake_key.is_for_servers_only() && self.is_for_vehicles(key) {
            self.handshake_key = *key;
        }
    }

    fn is_for_vehicles(&self, key: &SignedHandshakeKey) -> bool {
        key.id().root_number() == self.root.number
            && self.roots().have_signed(key)
            && !key.is_for_servers_only()
    }

    pub fn enroller(&self) -> Enroller {
        self.enroller_in(&self.layout())
    }

    fn enroller_in(&self, layout: &Layout) -> Enroller {
        Enroller::of_root(
            &self.root,
            self.simulation_secret.clone(),
            self.handshake_key,
            self.directory().pass_key.clone(),
            layout,
        )
    }

    /// Enrols a vehicle, and writes [`Paths::vehicle_credentials`]. Given its public key, that file
    /// holds no private one; otherwise a new key is made for it.
    pub fn enroll(
        &self,
        name: &Name,
        home: SiteId,
        public: Option<PublicKey>,
    ) -> Result<Registration, Error> {
        self.servers
            .plan
            .numbered_sites()
            .find(|(id, _)| *id == home)
            .ok_or(LayoutError::UnknownSite(home))?;
        self.begin_batch()?.enroll_one(
            self.paths(),
            Applicant {
                name: name.clone(),
                home,
                public_key: public,
            },
        )
    }

    /// For a fleet, whose credentials would be too many files. Other enrolments wait until it is over.
    pub fn begin_batch(&self) -> Result<Batch, Error> {
        self.begin_batch_in(&self.layout())
    }

    /// Likewise, for a caller that knows more of the shards than [`Self::layout`] does.
    pub fn begin_batch_in(&self, layout: &Layout) -> Result<Batch, Error> {
        Ok(Batch {
            addresses: self.address_list()?,
            enroller: self.enroller_in(layout),
            ledger: Ledger::lock(&self.paths().ledger())?,
        })
    }

    /// Like [`Enroller::derive`], but the names go into the ledger, so that they can be looked up.
    /// A name that was simulated before keeps its session.
    pub fn enroll_simulated(&self, vehicles: &[(Name, SiteId)]) -> Result<Vec<Credentials>, Error> {
        let enroller = self.enroller();
        let mut ledger = Ledger::open(&self.paths().ledger(), About::All)?;
        let enroll = |(name, home): &(Name, SiteId)| match ledger.session(name) {
            Some(session) if !self.paths().vehicle_folder(name).exists() => {
                Ok(enroller.derive_for(session))
            }
            _ => {
                let first = enroller.session(name.as_str(), *home);
                let credentials = enroller.derive_for(ledger.choose(first).unwrap_or(first));
                ledger
                    .record(name, credentials.session(), credentials.certificate.public)
                    .map(|()| credentials)
            }
        };
        let enrolled = vehicles.iter().map(enroll).collect::<Result<_, _>>()?;
        ledger.commit()?;
        Ok(enrolled)
    }

    pub(crate) fn lock(&self) -> Result<File, Error> {
        files::lock(&self.paths().authority())
    }
}

/// As a handshake key is dated.
pub(crate) fn today() -> u32 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_secs()
        .try_into()
        .unwrap_or(u32::MAX)
}

pub(crate) fn first_directory(
    series: &SeriesSecret,
    layout: Layout,
    rekey_period_s: f64,
) -> Directory {
    let mut rng = rand::rng();
    let now = GroupTime(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let schedule = Schedule::new(now, (rekey_period_s * 1000.0) as u64);
    Directory {
        format: Directory::FORMAT,
        group: rng.random(),
        root: series.handshake_key().root,
        successor: series.handshake_key().successor,
        version: 0,
        layout,
        schedule,
        seeds: Seeds::new(series.handshake.clone(), &schedule, now, &mut rng),
        signed: Default::default(),
        flush_bytes: Directory::USUAL_FLUSH_BYTES,
        retention: None,
        quota: Default::default(),
        autosplit: Default::default(),
        blocked_names: Default::default(),
        // It is taken from the lineage when the group is written.
        pass_key: PassKey(Secret::new([0; 32])),
        finalisation: None,
        leftover_record: Default::default(),
        clock_steps: Default::default(),
        archive: None,
        redundancy: Default::default(),
    }
}
