//! The two things that a survey reads: the root key's folder, and the group's servers.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use api::{PublicDirectory, Replicas};
use directory::{
    Directory, Member, PrefixClaims, Roots, ServerId, Signed, Site, SiteId, Statement, Statements,
};

pub type Members = BTreeMap<ServerId, Member>;

/// The sites and servers of a plan, which is the authority's or a provisioner's.
#[derive(Clone)]
pub struct Roster {
    pub sites: BTreeMap<SiteId, Site>,
    pub members: Members,
    /// Those that were added with this plan. The rest were copied from a directory, which a thief may have written.
    pub first_hand: BTreeSet<ServerId>,
    pub retired: BTreeSet<ServerId>,
}

impl Roster {
    pub(crate) fn in_service(&self) -> Members {
        let mut members = self.members.clone();
        members.retain(|id, _| !self.retired.contains(id));
        members
    }
}

/// The root key, and the records beside it.
pub trait Folder {
    /// Version 0 of the directory.
    fn founding(&self) -> &Directory;
    fn roots(&self) -> Roots;
    fn roster(&self) -> Result<Roster>;
    /// Fails unless the folder was made for the group that has this id.
    fn check_group(&self, group: u64) -> Result<()>;
    /// Fails unless the latest root that has been `seen` is the folder's.
    fn check_root(&self, seen: &[PublicDirectory]) -> Result<()>;
    /// The claims on record, but for any that the group's `claims` show to be of a lost history.
    fn prefixes_beside(&self, claims: &PrefixClaims) -> PrefixClaims;
    fn sign<T: Statement>(&self, statement: T) -> Signed<T>;

    fn is_from_some_root(&self, seen: &Statements) -> bool {
        seen.are_from(self.founding().group, &self.roots(), &Statements::default())
    }

    /// What the present root has signed of `seen`. A server may be lying, so unless all of it is, that is nothing.
    fn verified(&self, seen: &Statements) -> Statements {
        let present = self.roots().so_far().last().map(|(number, _)| number);
        match present == Some(seen.root_number()) && self.is_from_some_root(seen) {
            true => seen.clone(),
            false => Statements::default(),
        }
    }
}

/// Whatever answers at the members' addresses.
pub trait Servers {
    /// That of whichever server the operator's own list leads to.
    fn any_directory(&mut self) -> Result<PublicDirectory>;
    /// The control group's leader, and a directory that has all that it has committed. `None` if no leader is reached.
    fn confirmed_directory(&mut self) -> Option<(ServerId, PublicDirectory)>;
    /// Leaves out those that are silent.
    fn directories(&self, members: &Members) -> BTreeMap<ServerId, PublicDirectory>;
    fn replicas(&self, members: &Members) -> BTreeMap<ServerId, Result<Replicas>>;
    /// Takes `member` off the operator's list, or with `None` puts off the one that last answered.
    fn shun(&mut self, member: Option<&Member>);

    /// Those of `members` that answer with their own keys.
    fn genuine(&self, members: &Members) -> Members {
        let answers = self.replicas(members).into_iter();
        let genuine = answers.filter(|(id, it)| it.as_ref().is_ok_and(|it| it.server == *id));
        genuine.map(|(id, _)| (id, members[&id].clone())).collect()
    }
}
