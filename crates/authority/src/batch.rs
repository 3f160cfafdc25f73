//! Enrolling a whole fleet at once: every vehicle of it, or none.

use api::Registration;
use directory::SiteId;
use rayon::prelude::*;
use wire::{PublicKey, Secret};
use zeroize::Zeroizing;

use crate::{Enroller, Error, Name, Paths, enroller::check_public_key, files, ledger::Ledger};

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
}

/// It must not be handed out until its batch is committed.
pub struct Enrolled {
    pub registration: Registration,
    /// As JSON.
    pub(crate) credentials: Zeroizing<String>,
}

impl Batch {
    /// # Panics
    /// If a home is not one of the group's sites.
    pub fn add(&mut self, applicants: &[Applicant]) -> Result<Vec<Enrolled>, Error> {
        applicants.par_iter().try_for_each(|it| check_public_key(&it.name, it.public_key))?;
        let enroller = &self.enroller;
        let enrolled: Vec<_> = applicants.par_iter().map(|applicant| enroll(enroller, applicant)).collect();
        for (Applicant { name, .. }, Enrolled { registration, .. }) in applicants.iter().zip(&enrolled) {
            self.ledger.record(name, registration.session, registration.public_key)?;
        }
        Ok(enrolled)
    }

    /// Enrols one vehicle, and writes [`Paths::vehicle_credentials`].
    pub fn enroll_one(mut self, paths: &Paths, applicant: Applicant) -> Result<Registration, Error> {
        let file = paths.vehicle_credentials(&applicant.name);
        let Enrolled { registration, credentials } = self.add(&[applicant])?.remove(0);
        self.commit()?;
        files::write_secret(&file, &Zeroizing::new(format!("{}\n", *credentials)))?;
        Ok(registration)
    }

    pub fn commit(self) -> Result<(), Error> {
        self.ledger.commit()
    }
}

impl Enrolled {
    /// A line of JSON with its name, session and credentials.
    pub fn line(&self) -> Zeroizing<String> {
        let (Registration { name, session, .. }, credentials) = (&self.registration, &*self.credentials);
        // A name needs no escaping.
        format!("{{\"name\":\"{name}\",\"session\":\"{session}\",\"credentials\":{credentials}}}\n").into()
    }
}

fn enroll(enroller: &Enroller, Applicant { name, home, public_key }: &Applicant) -> Enrolled {
    let session = enroller.session(name.as_str(), *home);
    let (public_key, credentials) = match *public_key {
        Some(public) => (public, serde_json::to_string(&enroller.certify(session, public))),
        None => {
            let credentials = enroller.credentials(session, Secret::random(&mut rand::rng()));
            (credentials.certificate.public, serde_json::to_string(&credentials))
        }
    };
    Enrolled {
        registration: Registration { name: name.to_string(), session, public_key },
        credentials: Zeroizing::new(credentials.expect("every field has a JSON form")),
    }
}
