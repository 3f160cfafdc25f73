//! The record of the roots that have been added, so that vehicles can be enrolled in them while the group is out of reach.
//!
//! Safety does not rest on it. If it is out of date, enrolment says that a site has no shard. If it lacks a prefix that a
//! restore has lost, that prefix stays reserved, and its vehicles are refused.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use api::KeyRecord;
use directory::{Layout, PrefixClaim, PrefixClaims, Site};
use serde::{Deserialize, Serialize};
use wire::{Prefix, ShardId};

use crate::{Authority, Error, Paths, files};

/// What must outlive a root that a restore or an unsafe recovery has undone, until its site is added again.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LostPrefix {
    /// The only one that may have it again.
    pub site: Option<Site>,
    pub keys: Vec<KeyRecord>,
}

impl LostPrefix {
    /// Its zone may have changed.
    pub fn is_for(&self, site: Option<&Site>) -> bool {
        match self.site.as_ref().zip(site) {
            Some((lost, site)) => lost.is_same_place(site),
            None => self.site.as_ref() == site,
        }
    }
}

impl Authority {
    /// Notes the confirmed claims among those that [`orders::Folder::verified`] has passed, and forgets any that they show to be
    /// of a lost history.
    pub fn note_prefixes(&mut self, claims: &PrefixClaims) -> Result<(), Error> {
        let _lock = self.lock()?;
        let mut known = read(self.paths())?;
        known.retain(|it| !is_superseded(it, claims));
        known.extend(claims.iter().filter(|it| it.is_confirmed));
        known.sort();
        known.dedup();
        files::write_secret_json(&file(self.paths()), &known)?;
        self.prefixes = known;
        Ok(())
    }

    /// Those on record, as the present root key signs them.
    pub fn prefixes(&self) -> PrefixClaims {
        self.prefixes_beside(&PrefixClaims::default())
    }

    /// Likewise, but for any that the group's `claims` show to be of a lost history.
    pub fn prefixes_beside(&self, claims: &PrefixClaims) -> PrefixClaims {
        let standing = self.prefixes.iter().filter(|it| !is_superseded(it, claims));
        standing.map(|&claim| self.sign(claim)).collect()
    }

    pub fn lost_prefixes(&self) -> Result<BTreeMap<Prefix, LostPrefix>, Error> {
        read_lost(self.paths())
    }

    /// Keeps `prefix` for `site`, with any keys that an earlier loss has left.
    pub fn note_lost_prefix(&self, prefix: Prefix, site: Option<Site>) -> Result<(), Error> {
        let _lock = self.lock()?;
        let mut lost = self.lost_prefixes()?;
        lost.entry(prefix).or_default().site = site;
        files::write_secret_json(&lost_file(self.paths()), &lost)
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

impl Paths {
    /// The added roots on record here that an unsafe recovery has taken out of `layout`. No server can know of them.
    pub fn forgotten_roots(&self, layout: &Layout) -> Result<BTreeSet<ShardId>, Error> {
        let confirmed = read(self)?.into_iter().map(|it| it.prefix);
        let roots = confirmed
            .chain(read_lost(self)?.into_keys())
            .map(Prefix::root);
        let is_forgotten =
            |it: &ShardId| layout.unsafe_recoveries.count > 0 && !layout.shards.contains_key(it);
        Ok(roots.filter(is_forgotten).collect())
    }
}

fn read_lost(paths: &Paths) -> Result<BTreeMap<Prefix, LostPrefix>, Error> {
    match lost_file(paths) {
        file if file.exists() => files::read_json(&file),
        _ => Ok(BTreeMap::new()),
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

pub(crate) fn lost_file(paths: &Paths) -> PathBuf {
    paths.authority().join("lost-prefixes.json")
}

fn is_superseded(ours: &PrefixClaim, theirs: &PrefixClaims) -> bool {
    !theirs.contains(ours) && (theirs.is_reserved(ours.prefix) || theirs.has_rival_of(ours))
}
