//! Enrolling a whole fleet at once: every vehicle of it, or none.

use directory::SiteId;
use rayon::prelude::*;
use wire::{PublicKey, Secret, SessionId};
use zeroize::Zeroizing;

use crate::{Enroller, Error, Name, enroller::check_public_key, ledger::Ledger};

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

impl Batch {
    /// Returns, for each applicant, a line of JSON with its name, session and credentials. They must not
    /// be handed out until the batch is committed.
    ///
    /// # Panics
    /// If a home is not one of the group's sites.
    pub fn add(&mut self, applicants: &[Applicant]) -> Result<Vec<Zeroizing<String>>, Error> {
        applicants.par_iter().try_for_each(|it| check_public_key(&it.name, it.public_key))?;
        let mut sessions = Vec::new();
        for Applicant { name, home, .. } in applicants {
            let session = self.enroller.session(name.as_str(), *home);
            self.ledger.record(name, session)?;
            sessions.push(session);
        }
        let enroller = &self.enroller;
        Ok(applicants
            .par_iter()
            .zip(sessions)
            .map(|(applicant, session)| line(enroller, applicant, session))
            .collect())
    }

    pub fn commit(self) -> Result<(), Error> {
        self.ledger.commit()
    }
}

fn line(
    enroller: &Enroller,
    Applicant { name, public_key, .. }: &Applicant,
    session: SessionId,
) -> Zeroizing<String> {
    let credentials = match public_key {
        Some(public) => serde_json::to_string(&enroller.certify(session, *public)),
        None => serde_json::to_string(&enroller.credentials(session, Secret::random(&mut rand::rng()))),
    };
    let credentials = Zeroizing::new(credentials.expect("every field has a JSON form"));
    // A name needs no escaping.
    format!("{{\"name\":\"{name}\",\"session\":\"{session}\",\"credentials\":{}}}\n", *credentials).into()
}
