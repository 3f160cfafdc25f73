//! Where each part of a group lives in the tree that founding writes, and reading those parts back.
//!
//! ```text
//! authority/      the root key and its records: keep this offline
//! successor/      the key that alone can replace the root: keep it offline, and somewhere else
//! founding.json   version 0 of the directory
//! servers/<id>/   all that one server needs: copy it to that machine
//!   data/         made when it first runs, unless the plan puts it elsewhere
//! routing/<id>/   new anycast files for a server whose folder has been moved to its machine
//! targets.json    every server's API address, for Prometheus
//! router.toml
//! admin/ reader/  credentials for the API
//! credentials/    those issued later
//! revocations.json  lets whoever has it revoke any of them, without the root key
//! endings.jsonl   the revocations, replaced keys and erasures of vehicles that were ordered from here
//! vehicles/<name>/  its credentials, and the list of addresses that it starts with
//! replacing/      a note of each `enroll --replace` that has not finished
//! ```

use std::path::{Path, PathBuf};

use api::credentials::ROOT_FILE;
use directory::{Directory, Identity, Member, Region, ServerId};
use wire::SessionId;

use crate::{
    EndingList, Error, Name, Plan,
    enroller::PublicCredentials,
    files,
    ledger::{About, Ledger},
    root::ROOT_KEY_FILE,
};

pub(crate) const FOUNDING_FILE: &str = "founding.json";
pub(crate) const PLAN_FILE: &str = "plan.toml";
pub(crate) const DATA_DIR: &str = "data";

#[derive(Clone, Debug)]
pub struct Paths {
    dir: PathBuf,
    endings: Option<PathBuf>,
}

impl Paths {
    pub fn new(dir: impl Into<PathBuf>) -> Self {
        Self {
            dir: dir.into(),
            endings: None,
        }
    }

    /// The list of endings is then in `file`, if there is one.
    #[must_use]
    pub fn with_endings_in(self, file: Option<PathBuf>) -> Self {
        Self {
            endings: file,
            ..self
        }
    }

    /// The same list, if that was named, beside another tree.
    #[must_use]
    pub fn moved_to(&self, dir: &Path) -> Self {
        Self::new(dir).with_endings_in(self.endings.clone())
    }

    pub fn endings(&self) -> EndingList {
        EndingList {
            file: (self.endings.clone()).unwrap_or_else(|| self.dir.join("endings.jsonl")),
            is_named: self.endings.is_some(),
            root_files: vec![
                self.root_certificates(),
                self.retired_roots(),
                self.admin().join(ROOT_FILE),
            ],
        }
    }

    /// Their certificates, by which only the list of endings is checked.
    pub(crate) fn retired_roots(&self) -> PathBuf {
        self.authority().join("retired-roots.pem")
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// Written last, so a group exists if and only if this file does.
    pub fn founding_file(&self) -> PathBuf {
        self.dir.join(FOUNDING_FILE)
    }

    pub fn server_folder(&self, id: ServerId) -> PathBuf {
        self.server_folders().join(id.to_string())
    }

    pub fn server_folders(&self) -> PathBuf {
        self.dir.join("servers")
    }

    pub fn server_config(&self, id: ServerId) -> PathBuf {
        self.server_folder(id).join("server.toml")
    }

    /// Where a server keeps its data unless its plan says otherwise.
    pub fn data_dir(&self, id: ServerId) -> PathBuf {
        self.server_folder(id).join(DATA_DIR)
    }

    pub fn router_config(&self) -> PathBuf {
        self.dir.join("router.toml")
    }

    /// Where a server's anycast files are written again. A folder that has been moved to its machine is not made anew.
    pub fn routing_folder(&self, id: ServerId) -> PathBuf {
        Some(self.server_folder(id))
            .filter(|it| it.exists())
            .unwrap_or_else(|| self.dir.join("routing").join(id.to_string()))
    }

    pub fn prometheus_targets(&self) -> PathBuf {
        self.dir.join("targets.json")
    }

    /// In the form that Prometheus's `file_sd_configs` reads.
    pub fn write_prometheus_targets<'a>(
        &self,
        servers: impl IntoIterator<Item = &'a Member>,
    ) -> Result<(), Error> {
        let targets = Vec::from_iter(servers.into_iter().map(|it| &it.addresses.api));
        let groups = serde_json::json!([{ "targets": targets }]);
        files::write_public(&self.prometheus_targets(), &format!("{groups:#}\n"))
    }

    pub fn admin(&self) -> PathBuf {
        self.dir.join("admin")
    }

    pub fn reader(&self) -> PathBuf {
        self.dir.join("reader")
    }

    /// Where a credential goes when it is issued, unless it is asked for elsewhere.
    pub fn credential_folder(&self, holder: &Identity) -> PathBuf {
        match (holder, holder.role_and_name()) {
            (Identity::Server(id), _) => self.server_folder(*id),
            (_, (role, name)) => self.dir.join("credentials").join(format!("{name}.{role}")),
        }
    }

    /// The credentials folders here, other than servers'.
    pub(crate) fn clients(&self) -> impl Iterator<Item = PathBuf> {
        let later = self
            .dir
            .join("credentials")
            .read_dir()
            .into_iter()
            .flatten()
            .flatten();
        [self.admin(), self.reader()]
            .into_iter()
            .chain(later.map(|entry| entry.path()))
            .filter(|it| it.is_dir())
    }

    /// Every credentials folder here. One that has been moved to its machine is left out.
    pub(crate) fn credentials_folders(&self) -> impl Iterator<Item = PathBuf> {
        let servers = self
            .dir
            .join("servers")
            .read_dir()
            .into_iter()
            .flatten()
            .flatten();
        servers.map(|it| it.path()).chain(self.clients())
    }

    pub fn revocations(&self) -> PathBuf {
        self.dir.join("revocations.json")
    }

    /// The records that `credential revoke` has published from here while the root key was locked or away.
    pub(crate) fn revoked_without_the_key(&self) -> PathBuf {
        self.dir.join("revoked-credentials.json")
    }

    pub fn credential_list(&self) -> PathBuf {
        self.authority().join("credentials.json")
    }

    pub(crate) fn address_list(&self) -> PathBuf {
        self.authority().join(crate::ADDRESSES_FILE)
    }

    pub(crate) fn cure(&self) -> PathBuf {
        self.authority().join("cure.json")
    }

    pub(crate) fn lineage(&self) -> PathBuf {
        self.authority().join("lineage.json")
    }

    pub fn vehicle_folder(&self, name: &Name) -> PathBuf {
        self.dir.join("vehicles").join(name.as_str())
    }

    pub fn vehicle_credentials(&self, name: &Name) -> PathBuf {
        self.vehicle_folder(name).join("credentials.json")
    }

    pub fn read_founding_file(&self) -> Result<Directory, Error> {
        let mut files = [self.founding_file(), self.founding_copy()].into_iter();
        let file = files.find(|it| it.exists());
        let file = file.ok_or_else(|| Error::NoGroup(self.dir.clone()))?;
        Ok(config::read_founding_file(&file)?)
    }

    /// So that the authority's folder is all that need be kept for a disaster.
    pub fn founding_copy(&self) -> PathBuf {
        self.authority().join(FOUNDING_FILE)
    }

    pub fn read_plan(&self) -> Result<Plan, Error> {
        Plan::load(&self.plan())
    }

    /// [`Paths::vehicle_credentials`], if that file exists.
    pub fn find_vehicle_credentials(&self, name: &Name) -> Result<PathBuf, Error> {
        Some(self.vehicle_credentials(name))
            .filter(|file| file.exists())
            .ok_or(Error::NotEnrolled(name.clone()))
    }

    /// The session of the vehicle that has `word` as its name or its session id, if the files here list it.
    pub fn look_up(&self, word: &Name) -> Result<Option<SessionId>, Error> {
        if let Ok(file) = self.find_vehicle_credentials(word) {
            return Ok(Some(
                files::read_json::<PublicCredentials>(&file)?
                    .certificate
                    .session,
            ));
        }
        let ledger = self
            .ledger()
            .exists()
            .then(|| Ledger::consult(&self.ledger(), About::Word(word)))
            .transpose()?;
        Ok(ledger.and_then(|ledger| ledger.session(word).or_else(|| ledger.session_by_id(word))))
    }

    /// The key in the vehicle's credentials, if they are here.
    pub fn key_of_vehicle(&self, name: &Name) -> Option<wire::PublicKey> {
        let credentials = files::read_json::<PublicCredentials>(&self.vehicle_credentials(name));
        Some(credentials.ok()?.certificate.public)
    }

    /// The name that the ledger here has for `session`.
    pub fn name_of(&self, session: SessionId) -> Result<Option<Name>, Error> {
        match self.ledger().exists() {
            true => Ok(Ledger::consult(&self.ledger(), About::Session(session))?.name(session)),
            false => Ok(None),
        }
    }

    /// The credentials for the archive that the servers' folders here have, if any do.
    pub fn archive_credentials(
        &self,
        plan: &Plan,
        region: &Region,
    ) -> Result<Option<String>, Error> {
        let file = self
            .archive_credentials_files(plan, region)
            .into_iter()
            .find(|file| file.exists());
        file.map(|file| files::read(&file).map(|contents| contents.to_string()))
            .transpose()
    }

    /// Gives the folder here of every server in `region` these credentials, or takes them away.
    pub fn set_archive_credentials(
        &self,
        plan: &Plan,
        region: &Region,
        contents: Option<&str>,
    ) -> Result<(), Error> {
        self.archive_credentials_files(plan, region)
            .into_iter()
            .try_for_each(|file| match contents {
                Some(contents) => files::write_secret(&file, contents),
                None => files::delete_if_present(&file),
            })
    }

    /// A folder that has been moved to its machine is left out.
    pub fn archive_credentials_files(&self, plan: &Plan, region: &Region) -> Vec<PathBuf> {
        plan.in_service()
            .filter(|(_, server)| plan.region_of(server) == Some(region))
            .map(|(id, _)| self.server_folder(id))
            .filter(|folder| folder.exists())
            .map(|folder| folder.join(config::ARCHIVE_CREDENTIALS_FILE))
            .collect()
    }

    pub(crate) fn handshake_key(&self) -> PathBuf {
        self.authority().join("handshake-key.json")
    }

    pub fn root_key(&self) -> PathBuf {
        self.authority().join(ROOT_KEY_FILE)
    }

    pub(crate) fn root_certificates(&self) -> PathBuf {
        self.authority().join(ROOT_FILE)
    }

    /// Where the key of the root with this number is written, for the operator to take away.
    pub fn successor_key(&self, number: u8) -> PathBuf {
        self.dir
            .join("successor")
            .join(format!("root-{number}.key"))
    }

    pub(crate) fn rollovers(&self) -> PathBuf {
        self.authority().join("rollovers.json")
    }

    pub(crate) fn simulation_secret(&self) -> PathBuf {
        self.authority().join("simulated-vehicles.json")
    }

    pub(crate) fn last_series(&self) -> PathBuf {
        self.authority().join("last-series.json")
    }

    pub(crate) fn unnoted_moves(&self, group: u64) -> PathBuf {
        self.authority().join(format!("left-{group:016x}.json"))
    }

    pub(crate) fn restored_note(&self, group: u64) -> PathBuf {
        self.authority().join(format!("restored-{group:016x}"))
    }

    pub fn authority(&self) -> PathBuf {
        self.dir.join("authority")
    }

    pub fn plan(&self) -> PathBuf {
        self.authority().join(PLAN_FILE)
    }

    pub fn ledger(&self) -> PathBuf {
        self.authority().join("vehicles.csv")
    }
}
