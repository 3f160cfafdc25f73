//! The record of the roots that have been added, so that vehicles can be enrolled in them while the group is out of reach.
//!
//! Safety does not rest on it. If it is out of date, enrolment says that a site has no shard.

use std::path::PathBuf;

use directory::{Layout, PrefixClaim, PrefixClaims};

use crate::{Authority, Error, Paths, files};

impl Authority {
    /// Notes the confirmed claims among those that [`Self::verified`] has passed.
    pub fn note_prefixes(&mut self, claims: &PrefixClaims) -> Result<(), Error> {
        let _lock = self.lock()?;
        let mut known = read(self.paths())?;
        known.extend(claims.iter().filter(|it| it.is_confirmed));
        known.sort();
        known.dedup();
        files::write_secret_json(&file(self.paths()), &known)?;
        self.prefixes = known;
        Ok(())
    }

    /// Those on record, as the present root key signs them.
    pub fn prefixes(&self) -> PrefixClaims {
        self.prefixes
            .iter()
            .map(|&claim| self.sign(claim))
            .collect()
    }

    /// The sites and servers on record, and each root where it began.
    pub fn layout(&self) -> Layout {
        let plan = self.plan();
        let sites = plan.numbered_sites().map(|(id, site)| (id, site.clone()));
        let mut layout = Layout {
            sites: sites.collect(),
            members: plan.members().unwrap_or_default(),
            removed: plan.retired().collect(),
            ..self.directory().layout.clone()
        };
        layout.follow_claims(&self.prefixes());
        layout
    }
}

pub(crate) fn read(paths: &Paths) -> Result<Vec<PrefixClaim>, Error> {
    match file(paths) {
        file if file.exists() => files::read_json(&file),
        _ => Ok(Vec::new()),
    }
}

fn file(paths: &Paths) -> PathBuf {
    paths.authority().join("prefixes.json")
}
