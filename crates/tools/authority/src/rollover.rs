//! Handing over from a root to the successor that it named.
//!
//! Nothing here needs the old root's key, which may be lost, or believes more of what it signed than it must,
//! since it may be stolen. Each step can be repeated.

use std::path::{Path, PathBuf};

use api::{Ended, Identity, credentials::ROOT_FILE};
use directory::{Credential, CredentialList, Statements};
use wire::{KeyId, SignedHandshakeKey};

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

    /// What this root says in the place of all that the group has been `seen` to hold, and the records of
    /// credentials that it leaves out. Those are unknown here, so they may be a thief's. Revocations are
    /// kept, since they are made without the root key. So are unsafe recoveries and claims to prefixes, since none can be taken back.
    pub fn sign_again(&self, seen: &[Statements]) -> Result<(Statements, Vec<Credential>), Error> {
        let mut theirs = Statements::default();
        seen.iter()
            .filter(|it| self.is_from_some_root(it))
            .for_each(|it| theirs.merge(it));
        let (ours, mut revocations, mut left_out) = (self.credentials()?, Vec::new(), Vec::new());
        for record in theirs.credentials.iter() {
            match ours.get(&record.holder) {
                Some(our) if our.serial > record.serial || our == record => {}
                Some(our)
                    if our.key == record.key && !matches!(our.holder, Identity::Server(_)) =>
                {
                    revocations.push(self.sign(Credential {
                        revoked: our.revoked || record.revoked,
                        ..our.clone()
                    }));
                }
                _ => left_out.push(record.clone()),
            }
        }
        self.note_credentials(&revocations.into())?;
        let mut prefixes = self.prefixes();
        theirs
            .prefixes
            .iter()
            .for_each(|&claim| prefixes.insert(self.sign(claim)));
        let statements = Statements {
            prefixes,
            rollovers: self.rollovers.clone(),
            series: None,
            unsafe_recoveries: theirs.unsafe_recoveries.map(|it| self.sign(it.value)),
            recovery: theirs.recovery.map(|it| self.sign(it.value)),
            restoration: theirs.restoration.map(|it| self.sign(it.value)),
            credentials: self.credentials()?,
        };
        Ok((statements, left_out))
    }

    /// The root before this one, if there was one.
    pub fn predecessor(&self) -> Option<Identity> {
        self.root.number.checked_sub(1).map(Identity::Root)
    }

    /// The statement that ends every certificate from the root before this one.
    pub fn retirement(&self) -> Option<Statements> {
        let (number, key) = self
            .roots()
            .so_far()
            .nth(self.root.number.checked_sub(1)?.into())?;
        let record = Credential {
            holder: Identity::Root(number),
            serial: 0,
            key,
            root: number,
            revoked: true,
        };
        let credentials = vec![self.sign(record)].into();
        Some(Statements {
            rollovers: self.rollovers.clone(),
            credentials,
            ..Statements::default()
        })
    }

    /// Call this once the group has the [`retirement`](Self::retirement). No folder here trusts that root again.
    pub fn note_retirement(&self, retirement: &Statements) -> Result<(), Error> {
        let trusted = files::read(&self.paths().root_certificates())?;
        let trusted = Vec::from_iter(trusted.split_inclusive(PEM_END));
        let kept = trusted[trusted.len().saturating_sub(2)..].concat();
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
    let next = match next_file {
        Some(file) if file.exists() => Root::load(next_number, file)?,
        Some(file) => Root::create(next_number, file)?,
        None if usual_file.exists() => return Err(Error::SuccessorExists(usual_file)),
        None => Root::create(next_number, &usual_file)?,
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

    // It only leads vehicles on to the next key, so its secret is thrown away.
    let id = KeyId {
        series: KeyId::first_series_of(root.number),
        date: 0,
    };
    rollovers.push(*root.series_secret(id, next.public()).handshake_key());
    files::write_secret_json(&paths.rollovers(), &rollovers)
}
