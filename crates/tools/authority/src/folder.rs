//! The authority's files, as a survey reads them.

use api::PublicDirectory;
use directory::{Directory, PrefixClaims, Roots, Signed, Statement};
use orders::{Folder, Roster};

use crate::{Authority, Plan, PlanError};

impl Plan {
    pub fn roster(&self) -> Result<Roster, PlanError> {
        let members = self.members()?;
        let first_hand = members.keys().copied().filter(|id| self.is_first_hand(*id));
        Ok(Roster {
            sites: (self.known_sites().map(|(id, it)| (id, it.clone()))).collect(),
            first_hand: first_hand.collect(),
            retired: self.retired().collect(),
            members,
        })
    }
}

impl Folder for Authority {
    fn founding(&self) -> &Directory {
        self.directory()
    }

    fn roots(&self) -> Roots {
        self.roots()
    }

    fn roster(&self) -> orders::Result<Roster> {
        Ok(self.plan().roster()?)
    }

    fn check_group(&self, group: u64) -> orders::Result<()> {
        Ok(self.check_group(group)?)
    }

    fn check_root(&self, seen: &[PublicDirectory]) -> orders::Result<()> {
        Ok(self.check_root(seen.iter().map(|it| &it.signed))?)
    }

    fn prefixes_beside(&self, claims: &PrefixClaims) -> PrefixClaims {
        self.prefixes_beside(claims)
    }

    fn sign<T: Statement>(&self, statement: T) -> Signed<T> {
        self.sign(statement)
    }
}
