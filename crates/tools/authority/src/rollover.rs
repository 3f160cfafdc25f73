//! Handing over from a root to the successor that it named.
//!
//! Nothing here needs the old root's key, which may be lost, or believes more of what it signed than it must,
//! since it may be stolen. Each step can be repeated.

use std::{
    cmp::Ordering,
    path::{Path, PathBuf},
};

use api::{Credentials, Ended, Identity, credentials::ROOT_FILE};
use directory::{Credential, CredentialList, Statements};
use orders::{Current, Folder, rollover::Records};
use wire::SignedHandshakeKey;

use crate::{Authority, Error, Paths, files, read_credential_list, root::Root};

const PEM_END: &str = "-----END CERTIFICATE-----\n";

impl Authority {
    /// Makes the key in `key_file` the root of the files in `dir`. It names as its own successor the key in
    /// `next_file`, which is made if it is missing. The group has yet to be told.
    pub fn roll(
        dir: impl Into<PathBuf>,
        key_file: &Path,
        next_file: Option<&Path>,
    ) -> Result<Self, Error> {
        let paths = Paths::new(dir);
        let (founding, _lock) = (
            paths.read_founding_file()?,
            files::lock(&paths.authority())?,
        );
        crate::restore::check_is_not_replaced(&paths, founding.group)?;
        let rollovers: Vec<SignedHandshakeKey> = files::read_json(&paths.rollovers())?;
        let (roots, given) = (
            founding.roots().as_of(&rollovers),
            Root::load(0, key_file)?.public(),
        );
        if given == roots.successor() {
            name_the_next(&paths, rollovers, key_file, next_file)?;
        } else if given != roots.current() || rollovers.is_empty() {
            return Err(Error::NotTheSuccessor {
                file: key_file.into(),
                wanted: rollovers.len() + 1,
            });
        } else if let Some(file) = next_file.filter(|it| it.exists())
            && Root::load(0, file)?.public() != roots.successor()
        {
            // The roll is being repeated, and its successor has been named.
            return Err(Error::NotTheSuccessor {
                file: file.into(),
                wanted: rollovers.len() + 1,
            });
        }
        files::write_secret(&paths.root_key(), &files::read(key_file)?)?;

        let authority = Self::open(paths.dir())?;
        let records = Vec::from_iter(
            authority
                .credentials()?
                .iter()
                .map(|it| authority.sign(it.clone())),
        );
        authority.write_credentials(&records.into())?;
        Ok(authority)
    }

    /// Call before [`Self::roll`]. If the group has been `seen` to have had that roll, it takes no other successor than
    /// the one that was named then.
    pub fn check_roll(
        paths: &Paths,
        key_file: &Path,
        next_file: Option<&Path>,
        seen: &Statements,
    ) -> Result<(), Error> {
        let founding = paths.read_founding_file()?;
        let ours: Vec<SignedHandshakeKey> = files::read_json(&paths.rollovers())?;
        let roots = founding.roots().as_of(&ours);
        let is_genuine = seen.are_from(founding.group, &roots, &Statements::default());
        let is_new_here = Root::load(0, key_file)?.public() == roots.successor();
        let Some(theirs) = seen
            .rollovers
            .get(ours.len())
            .filter(|_| is_genuine && is_new_here)
        else {
            return Ok(());
        };
        match next_file.filter(|it| it.exists()) {
            Some(file) if Root::load(0, file)?.public() == theirs.successor => Ok(()),
            _ => Err(Error::RolledElsewhere(ours.len() + 2)),
        }
    }

    pub fn public_key_in(key_file: &Path) -> Result<wire::RootPublic, Error> {
        Ok(Root::load(0, key_file)?.public())
    }

    /// Whether `file` has the key that this root has named as its successor.
    pub fn is_the_successor(&self, file: &Path) -> bool {
        Root::load(0, file).is_ok_and(|it| it.public() == self.roots().successor())
    }

    /// Credentials that last only as long as this process, for a look at a group that refuses the operator's.
    /// `key_file` has the key of the folder's root, or of its successor.
    pub fn visitor(paths: &Paths, key_file: &Path) -> Result<Credentials, Error> {
        let founding = paths.read_founding_file()?;
        let rollovers: Vec<SignedHandshakeKey> = files::read_json(&paths.rollovers())?;
        let (roots, given) = (
            founding.roots().as_of(&rollovers),
            Root::load(0, key_file)?.public(),
        );
        let is_successor = given == roots.successor();
        if !is_successor && given != roots.current() {
            return Err(Error::NotTheSuccessor {
                file: key_file.into(),
                wanted: rollovers.len() + 1,
            });
        }
        let number = (rollovers.len() as u8).saturating_add(is_successor.into());
        // What a crash leaves there is as far from a thief as the root key's file is.
        let within = paths.authority();
        let folder = tempfile::tempdir_in(&within).map_err(Error::io("write in", &within))?;
        // A thief could have revoked any name that can be foreseen.
        let name = format!("visitor-{:016x}", rand::random::<u64>());
        // `enroll` asks whether names are free, which a reader may not.
        let name = match is_successor {
            true => Identity::Reader(name),
            false => Identity::Admin(name),
        };
        Root::load(number, key_file)?
            .into_certifier(&within, founding.group)?
            .issue(&name, &Default::default(), None, folder.path())?;
        Credentials::load(folder.path()).map_err(|problem| Error::invalid(folder.path(), problem))
    }

    /// Whether the group that this folder last gave a key to was a rehearsal, or half restored.
    pub fn is_rehearsing(paths: &Paths) -> Result<bool, Error> {
        let key: SignedHandshakeKey = files::read_json(&paths.handshake_key())?;
        Ok(key.is_for_servers_only())
    }

    /// The number of the latest root that has signed any of `seen`.
    pub fn latest_root_in<'a>(&self, seen: impl IntoIterator<Item = &'a Statements>) -> u8 {
        let mut seen = Vec::from_iter(seen);
        seen.sort_by_key(|it| it.root_number());
        let genuine = seen.into_iter().rfind(|it| self.is_from_some_root(it));
        genuine.map_or(0, Statements::root_number)
    }

    /// Fails unless the group, of which this has been `seen`, is under this root.
    pub fn check_root<'a>(
        &self,
        seen: impl IntoIterator<Item = &'a Statements>,
    ) -> Result<(), Error> {
        match self.latest_root_in(seen).cmp(&self.root.number) {
            Ordering::Less => Err(Error::RollUnfinished),
            Ordering::Equal => Ok(()),
            Ordering::Greater => Err(Error::RootWasReplaced(self.paths().authority())),
        }
    }

    /// See [`Records::sign_again`].
    pub fn sign_again(
        &self,
        survey: &Current,
        is_stolen: bool,
    ) -> Result<(Statements, Vec<Credential>), Error> {
        let records = Records {
            rollovers: self.rollovers.clone(),
            credentials: self.credentials()?,
            confirmed_claims: self.prefixes.clone(),
        };
        let (mut statements, foreign) = records.sign_again(self, survey, is_stolen);
        let theirs = orders::rollover::surveyed(self, survey);
        statements.addresses = self.sign_addresses_again(theirs, is_stolen);
        Ok((statements, foreign))
    }

    /// The root before this one, if there was one.
    pub fn predecessor(&self) -> Option<Identity> {
        self.root.number.checked_sub(1).map(Identity::Root)
    }

    /// The statement that ends every certificate from the root before this one.
    pub fn retirement(&self) -> Option<Statements> {
        orders::rollover::retirement(self, &self.rollovers)
    }

    /// Call this once the group has the [`retirement`](Self::retirement). No folder here trusts that root again.
    pub fn note_retirement(&self, retirement: &Statements) -> Result<(), Error> {
        let trusted = files::read(&self.paths().root_certificates())?;
        let trusted = Vec::from_iter(trusted.split_inclusive(PEM_END));
        let (retired, kept) = trusted.split_at(trusted.len().saturating_sub(2));
        let (file, kept) = (self.paths().retired_roots(), kept.concat());
        if !retired.is_empty() {
            let earlier = file.exists().then(|| files::read(&file)).transpose()?;
            let all = earlier.unwrap_or_default().to_string() + &retired.concat();
            files::write_public(&file, &all)?;
        }
        files::write_public(&self.paths().root_certificates(), &kept)?;
        for folder in self.paths().credentials_folders() {
            files::write_public(&folder.join(ROOT_FILE), &kept)?;
            files::distrust(&folder, self.predecessor().map(|root| (root, Ended::All)))?;
        }
        self.note_credentials(&retirement.credentials)
    }
}

/// The rollover has happened once its record is written, so all that it names is written first.
fn name_the_next(
    paths: &Paths,
    mut rollovers: Vec<SignedHandshakeKey>,
    key_file: &Path,
    next_file: Option<&Path>,
) -> Result<(), Error> {
    let next_number = u8::try_from(rollovers.len() + 2).map_err(|_| Error::NoRootsLeft)?;
    let root = Root::load(next_number - 1, key_file)?;
    // Until then some servers may have folders that do not trust this successor.
    let records = CredentialList::from(read_credential_list(&paths.credential_list())?);
    if root
        .number
        .checked_sub(2)
        .is_some_and(|number| records.get(&Identity::Root(number)).is_none())
    {
        return Err(Error::NotRetired);
    }

    // A key that is merely found here could have been left by whoever stole the old root. Or it is the one
    // that vehicles already expect, and must not be written over.
    let usual_file = paths.successor_key(next_number);
    let passphrase = crate::KeyFile::read(key_file)?.passphrase;
    let next = match next_file {
        Some(file) if file.exists() => Root::load(next_number, file)?,
        Some(file) => Root::create(next_number, file, passphrase)?,
        None if usual_file.exists() => return Err(Error::SuccessorExists(usual_file)),
        None => Root::create(next_number, &usual_file, passphrase)?,
    };
    let earlier = paths.read_founding_file()?.roots().as_of(&rollovers);
    if let Some(file) = next_file
        && (next.public() == root.public()
            || earlier.so_far().any(|(_, used)| used == next.public()))
    {
        return Err(Error::UsedAsRoot(file.into()));
    }
    let trusted = files::read(&paths.root_certificates())?;
    let in_force = String::from_iter(trusted.split_inclusive(PEM_END).take(2));
    files::write_public(
        &paths.root_certificates(),
        &(in_force + &next.certificate()?),
    )?;

    rollovers.push(root.rollover(next.public()));
    files::write_secret_json(&paths.rollovers(), &rollovers)
}
