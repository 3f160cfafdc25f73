//! Enrolling a whole fleet at once: every vehicle of it, or none.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
};

use api::Registration;
use directory::SiteId;
use rayon::prelude::*;
use wire::{PublicKey, SessionId};
use zeroize::Zeroizing;

use crate::{
    AtomicFile, Enroller, Error, Name, NewKey, Paths,
    enroller::check_public_key,
    files,
    ledger::{About, Ledger, draft_of},
    regular_file_at,
};

/// A vehicle to be enrolled.
pub struct Applicant {
    pub name: Name,
    pub home: SiteId,
    /// With `None`, a key is made for it.
    pub public_key: Option<PublicKey>,
}

/// Holds the ledger's lock. Dropping it enrols nobody.
pub struct Batch {
    pub(crate) enroller: Enroller,
    pub(crate) ledger: Ledger,
    /// For its vehicles to start with.
    pub(crate) addresses: Option<wire::AddressList>,
}

/// It must not be handed out until its batch is committed.
pub struct Enrolled {
    pub registration: Registration,
    /// As JSON.
    pub(crate) credentials: Zeroizing<String>,
}

/// A file of a batch's credentials, which appears only if that is committed.
pub struct FleetKeys {
    draft: AtomicFile,
    path: PathBuf,
}

impl Batch {
    /// For ids that only this ledger has been asked about. Its vehicles are served once they are registered.
    #[must_use]
    pub fn provisional(mut self, is_provisional: bool) -> Self {
        self.enroller.is_provisional = is_provisional;
        self.ledger.is_provisional = is_provisional;
        self
    }

    /// For ids whose hashes the group has given to other names, of which the ledger here knows nothing.
    #[must_use]
    pub fn passing_over(mut self, sessions: &[SessionId]) -> Self {
        sessions.iter().for_each(|it| self.ledger.pass_over(*it));
        self
    }

    /// # Panics
    /// If a home is not one of the group's sites.
    pub fn add(&mut self, applicants: &[Applicant]) -> Result<Vec<Enrolled>, Error> {
        applicants
            .par_iter()
            .try_for_each(|it| check_public_key(&it.name, it.public_key))?;
        self.ledger.read(match applicants {
            [only] => About::Word(&only.name),
            _ => About::All,
        })?;
        let enroller = &self.enroller;
        let first_choices: Vec<_> = applicants
            .par_iter()
            .map(|it| enroller.session(it.name.as_str(), it.home))
            .collect();
        let mut sessions = Vec::with_capacity(applicants.len());
        for (Applicant { name, .. }, first) in applicants.iter().zip(first_choices) {
            let session = self.ledger.choose(first);
            sessions.push(session.ok_or_else(|| Error::SessionTaken(name.clone(), first))?);
        }
        let enrolled: Vec<_> = (applicants.par_iter().zip(sessions))
            .map(|(it, session)| {
                certify(
                    enroller,
                    &it.name,
                    session,
                    NewKey::given_or_random(it.public_key),
                )
            })
            .collect();
        for (Applicant { name, .. }, Enrolled { registration, .. }) in
            applicants.iter().zip(&enrolled)
        {
            self.ledger
                .record(name, registration.session, registration.public_key)?;
        }
        Ok(enrolled)
    }

    /// Enrols one vehicle, and writes [`Paths::vehicle_credentials`].
    pub fn enroll_one(self, paths: &Paths, applicant: Applicant) -> Result<Registration, Error> {
        self.enroll_one_if(paths, applicant, |_| Ok(()))
    }

    /// Likewise, unless `check` refuses it.
    pub fn enroll_one_if<E: From<Error>>(
        mut self,
        paths: &Paths,
        applicant: Applicant,
        check: impl FnOnce(&Registration) -> Result<(), E>,
    ) -> Result<Registration, E> {
        let name = applicant.name.clone();
        let enrolled = self.add(&[applicant])?.remove(0);
        check(&enrolled.registration)?;
        Ok(self.hand_out(paths, &name, enrolled)?)
    }

    /// Certifies a new key for a vehicle's session. `tell_group` runs first, so that credentials which
    /// work are never overwritten by some that do not.
    /// `tell_group` returns how many replacements of this session's key the group has then counted.
    pub fn replace_key<E: From<Error>>(
        mut self,
        paths: &Paths,
        (name, session): (&Name, SessionId),
        key: NewKey,
        tell_group: impl FnOnce(PublicKey) -> Result<u8, E>,
    ) -> Result<(), E> {
        self.ledger.read(About::Word(name))?;
        let enrolled = self.certify(name, session, key)?;
        let replacements = tell_group(enrolled.registration.public_key)?;
        self.ledger.record_key(
            name.as_str(),
            session,
            enrolled.registration.public_key,
            replacements,
        );
        self.hand_out(paths, name, enrolled)?;
        Ok(())
    }

    /// Certifies a new key for a vehicle's session, and records nothing.
    pub fn certify(&self, name: &Name, session: SessionId, key: NewKey) -> Result<Enrolled, Error> {
        if let NewKey::Given(public_key) = key {
            check_public_key(name, Some(public_key))?;
        }
        Ok(certify(&self.enroller, name, session, key))
    }

    /// Records the keys that the group has given these vehicles, each with the group's count of its replacements.
    pub fn record_replaced(
        mut self,
        vehicles: &[Registration],
        count_of: impl Fn(SessionId) -> u8,
    ) -> Result<(), Error> {
        for it in vehicles {
            (self.ledger).record_key(&it.name, it.session, it.public_key, count_of(it.session));
        }
        self.ledger.commit()
    }

    fn hand_out(
        self,
        paths: &Paths,
        name: &Name,
        enrolled: Enrolled,
    ) -> Result<Registration, Error> {
        let text = Zeroizing::new(format!("{}\n", *enrolled.credentials));
        // A file of its own, since earlier firmware refuses credentials that have a field which it does not know.
        let (addresses, file) = (self.addresses.clone(), paths.vehicle_credentials(name));
        fs::create_dir_all(paths.vehicle_folder(name)).map_err(Error::io("write", &file))?;
        if let Some(list) = addresses {
            files::write_bytes(&file.with_file_name(crate::ADDRESSES_FILE), &list.0)?;
        }
        // A buffer would keep a copy of a secret.
        let mut draft = AtomicFile::with(&draft_of(&file), 0o600, 0)?;
        (draft.write_all(text.as_bytes())).map_err(Error::io("write", &file))?;
        self.ledger.commit_handing_out(draft, &file)?;
        Ok(enrolled.registration)
    }

    /// Takes the names, and has `keys` appear. If either fails, nobody is enrolled. If the process is stopped between the
    /// two, the next batch finishes this one.
    pub fn commit_with(self, keys: FleetKeys) -> Result<(), Error> {
        self.ledger.commit_handing_out(keys.draft, &keys.path)
    }
}

impl FleetKeys {
    /// Call it once the batch has begun.
    pub fn begin(path: &Path) -> Result<Self, Error> {
        let path = regular_file_at(path).map_err(Error::io("write", path))?;
        let draft = draft_of(&path);
        if draft.exists() {
            let why = "it is left from another enrolment, and may be the only copy of some keys; choose another --out";
            return Err(Error::io("write", &draft)(io::Error::other(why)));
        }
        let draft = AtomicFile::of(&draft)?;
        Ok(Self { draft, path })
    }

    pub fn add(&mut self, enrolled: &Enrolled) -> Result<(), Error> {
        (self.draft.write_all(enrolled.line().as_bytes())).map_err(Error::io("write", &self.path))
    }
}

impl Enrolled {
    /// A line of JSON with its name, session and credentials.
    pub fn line(&self) -> Zeroizing<String> {
        let (Registration { name, session, .. }, credentials) =
            (&self.registration, &*self.credentials);
        // A name needs no escaping.
        format!("{{\"name\":\"{name}\",\"session\":\"{session}\",\"credentials\":{credentials}}}\n")
            .into()
    }
}

fn certify(enroller: &Enroller, name: &Name, session: SessionId, key: NewKey) -> Enrolled {
    let (public_key, credentials) = match key {
        NewKey::Given(public) => (
            public,
            serde_json::to_string(&enroller.certify(session, public)),
        ),
        NewKey::Made(secret) => {
            let credentials = enroller.credentials(session, secret);
            (
                credentials.certificate.public,
                serde_json::to_string(&credentials),
            )
        }
    };
    Enrolled {
        registration: Registration {
            name: name.to_string(),
            session,
            public_key,
        },
        credentials: Zeroizing::new(credentials.expect("every field has a JSON form")),
    }
}
