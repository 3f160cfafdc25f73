//! Roots that are added after the founding, each with a new prefix, for the vehicles of a new site.
//!
//! A root numbers the nonces that it grants by its prefix, so no prefix may ever have two logs that serve.
//!
//! 1. The control group lists the root as `Pending`, and starts its log as it does a child's. The log names itself
//!    with a random number, and the root is then `Ready`. It serves nothing, and nothing waits for it.
//! 2. The root key signs a *claim* of the prefix for that log. Until then the root may be dropped.
//! 3. Once over two thirds of the servers hold that claim, and none holds a rival, the root key *confirms* it. Only
//!    the log that a confirmed claim names ever serves.
//!
//! A reader may list roots without the control group, by asking those that it knows in its regions. So step 3 also waits
//! until every holder of one of those, a *witness*, has the claim. Whichever of them leads then vouches for no list that
//! lacks the new root. See journal/bug-3621-a-list-could-miss-a-new-site.md.
//!
//! The authority remembers nothing that this depends on, so an old copy of its folder is as safe as the latest.
//!
//! A group that goes back to copies of its disks loses the roots that it had added since, and an unsafe recovery can
//! forget one. Their vehicles keep their prefixes, so the root key *reserves* those. A reserved prefix is given out only
//! when it is asked for by number.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wire::{Prefix, RootPublic, SessionId, ShardId};

use crate::{
    Layout, LayoutError, LogId, Phase, Placement, REPLICAS, Region, ServerId, Shard, Signed,
    SiteId, Statement,
};

/// The root key's word that a prefix belongs to one log. It is enough to list the root again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PrefixClaim {
    pub prefix: Prefix,
    /// See [`Shard::log_number`].
    pub log_number: u64,
    pub home: SiteId,
    pub initial_voters: [ServerId; REPLICAS],
    pub is_confirmed: bool,
}

impl Statement for PrefixClaim {
    const KIND: &str = "prefix claim";
}

impl PrefixClaim {
    /// A claim for no log.
    pub fn reservation(prefix: Prefix) -> Self {
        Self {
            prefix,
            log_number: 0,
            home: SiteId(0),
            initial_voters: [ServerId(0); REPLICAS],
            is_confirmed: false,
        }
    }

    /// Goes with a reservation, to say which region's store has that site's folders. It has a hash of the region's
    /// name in place of a log's number.
    pub fn reservation_in(prefix: Prefix, region: &Region) -> Self {
        Self {
            log_number: SessionId::of_name(prefix, region.0.as_deref().unwrap_or_default()).0,
            ..Self::reservation(prefix)
        }
    }

    fn is_reservation(&self) -> bool {
        let log_number = self.log_number;
        *self
            == Self {
                log_number,
                ..Self::reservation(self.prefix)
            }
    }

    /// Its confirmation, if that is safe when some of the group's `servers` have been `seen` to hold these claims.
    ///
    /// Two such looks have a third of the servers in common, and an honest one shows the later look both claims.
    pub fn confirm(self, seen: &[PrefixClaims], servers: usize) -> Option<Self> {
        let holders = seen.iter().filter(|it| it.has_claim_for(&self)).count();
        let is_safe = 3 * holders > 2 * servers && !seen.iter().any(|it| it.has_rival_of(&self));
        is_safe.then_some(Self {
            is_confirmed: true,
            ..self
        })
    }

    /// Whether it has a witness, given what some servers have been `seen` to hold. Confirm it only then.
    ///
    /// A server that holds a witness later is told so by a directory that has the claim.
    pub fn is_witnessed<'a>(
        &self,
        seen: impl IntoIterator<Item = (ServerId, &'a Layout, &'a PrefixClaims)>,
    ) -> bool {
        let seen = Vec::from_iter(seen.into_iter().filter(|it| it.2.has_claim_for(self)));
        let aware = BTreeSet::from_iter(seen.iter().map(|it| it.0));
        seen.iter().any(|(_, layout, claims)| {
            let is_aware = |id| aware.contains(id) || layout.removed.contains(id);
            let has_it =
                |root: &ShardId| layout.shards[root].placement.holders.iter().all(is_aware);
            let witnesses = layout.witnesses_for(self.home);
            claims.confirmed(self.prefix).is_some()
                || witnesses.is_empty()
                || witnesses.iter().any(has_it)
        })
    }
}

/// Every claim that has been signed. The set only grows, so copies of it merge.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct PrefixClaims(BTreeMap<Prefix, Vec<Signed<PrefixClaim>>>);

impl PrefixClaims {
    pub fn iter(&self) -> impl Iterator<Item = &PrefixClaim> {
        self.0.values().flatten().map(|it| &it.value)
    }

    /// Those that name a log.
    fn of(&self, prefix: Prefix) -> impl Iterator<Item = &PrefixClaim> {
        let claims = self.0.get(&prefix).into_iter().flatten();
        claims.map(|it| &it.value).filter(|it| !it.is_reservation())
    }

    pub fn contains(&self, claim: &PrefixClaim) -> bool {
        let mut claims = self.0.get(&claim.prefix).into_iter().flatten();
        claims.any(|it| it.value == *claim)
    }

    pub fn is_reserved(&self, prefix: Prefix) -> bool {
        self.contains(&PrefixClaim::reservation(prefix))
    }

    /// Whether `prefix` is reserved for a site that is known to have been in none of `regions`.
    pub(crate) fn is_reserved_outside(&self, prefix: Prefix, regions: &[&Region]) -> bool {
        let claims = self.0.get(&prefix).into_iter().flatten();
        let mut reservations = claims.map(|it| it.value).filter(|it| it.is_reservation());
        reservations.any(|it| {
            it != PrefixClaim::reservation(prefix)
                && (regions.iter()).all(|region| it != PrefixClaim::reservation_in(prefix, region))
        })
    }

    /// Whether `prefix` is reserved, and no log has claimed it since.
    pub fn awaits_its_site(&self, prefix: Prefix) -> bool {
        self.is_reserved(prefix) && self.of(prefix).next().is_none()
    }

    pub fn has_claim_for(&self, claim: &PrefixClaim) -> bool {
        self.of(claim.prefix)
            .any(|it| it.log_number == claim.log_number)
    }

    pub fn has_rival_of(&self, claim: &PrefixClaim) -> bool {
        self.of(claim.prefix)
            .any(|it| it.log_number != claim.log_number)
    }

    pub fn confirmed(&self, prefix: Prefix) -> Option<&PrefixClaim> {
        self.of(prefix).find(|it| it.is_confirmed)
    }

    pub fn insert(&mut self, claim: Signed<PrefixClaim>) {
        let claims = self.0.entry(claim.value.prefix).or_default();
        if let Err(place) = claims.binary_search_by_key(&claim.value, |it| it.value) {
            claims.insert(place, claim);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        for claim in other.0.values().flatten() {
            self.insert(claim.clone());
        }
    }

    /// Those in `known` are not checked again.
    pub fn are_from(&self, group: u64, root: &RootPublic, known: &Self) -> bool {
        self.0.iter().all(|(prefix, claims)| {
            let is_sound =
                |it: &Signed<PrefixClaim>| it.value.prefix == *prefix && it.is_from(group, root);
            known.0.get(prefix) == Some(claims)
                || !claims.is_empty()
                    && claims.is_sorted_by(|a, b| a.value < b.value)
                    && claims.iter().all(is_sound)
        })
    }
}

impl FromIterator<Signed<PrefixClaim>> for PrefixClaims {
    fn from_iter<T: IntoIterator<Item = Signed<PrefixClaim>>>(claims: T) -> Self {
        let mut all = Self::default();
        claims.into_iter().for_each(|claim| all.insert(claim));
        all
    }
}

impl Layout {
    /// Whether `shard` is a root that the group was not founded with.
    pub fn is_added_root(&self, shard: ShardId) -> bool {
        shard.is_root() && shard.prefix().0 >= self.founding_prefixes
    }

    /// Whether a later layout could list a root for `prefix` that this one does not.
    pub fn may_yet_add(&self, prefix: Prefix) -> bool {
        prefix.0 < Prefix::LIMIT && !self.shards.contains_key(&prefix.root())
    }

    /// Each one that is listed, in any phase.
    pub fn added_roots(&self) -> impl Iterator<Item = (ShardId, &Shard)> {
        let later = self.shards.range(ShardId(self.founding_prefixes.into())..);
        later
            .map(|(&id, it)| (id, it))
            .take_while(|(id, _)| id.is_root())
    }

    /// What the root key would sign for `root`, once its log runs.
    pub fn claim_for(&self, root: ShardId) -> Option<PrefixClaim> {
        let shard = self.shards.get(&root);
        let shard = shard.filter(|it| self.is_added_root(root) && it.phase >= Phase::Ready)?;
        Some(PrefixClaim {
            prefix: root.prefix(),
            log_number: shard.log_number,
            home: shard.placement.home,
            initial_voters: shard.placement.initial_voters,
            is_confirmed: false,
        })
    }

    /// The root that has been added for `site`, unless it can never be confirmed.
    pub fn root_added_for(&self, site: SiteId, claims: &PrefixClaims) -> Option<ShardId> {
        let is_for_it = |(id, shard): &(ShardId, &Shard)| match claims.confirmed(id.prefix()) {
            Some(claim) => claim.home == site,
            None => {
                let claim = self.claim_for(*id);
                shard.placement.home == site && !claim.is_some_and(|it| claims.has_rival_of(&it))
            }
        };
        self.added_roots().find(is_for_it).map(|(id, _)| id)
    }

    /// Lists a `Pending` root, under the `reserved` prefix, or else one that no earlier root has had.
    pub(crate) fn list_root(
        &mut self,
        home: SiteId,
        voters: [ServerId; REPLICAS],
        reserved: Option<Prefix>,
        claims: &PrefixClaims,
    ) -> Result<(), LayoutError> {
        let used = self.last_serials.keys().chain(claims.0.keys());
        let next = used
            .map(|it| it.0.saturating_add(1))
            .fold(self.founding_prefixes, u16::max);
        let prefix = Some(Prefix(next)).filter(|_| next < Prefix::LIMIT);
        let prefix = match reserved {
            Some(it) if claims.awaits_its_site(it) && self.may_yet_add(it) => it,
            Some(it) => return Err(LayoutError::RootGone(it.root())),
            None => prefix.ok_or(LayoutError::NoPrefixLeft)?,
        };
        let shard = Shard {
            phase: Phase::Pending,
            ..Shard::root(prefix, Placement::found(home, voters))
        };
        self.last_serials.insert(prefix, 0);
        self.shards.insert(prefix.root(), shard);
        Ok(())
    }

    /// The roots that a reader asks, to learn of any new root of that site: those of its region, or else all.
    fn witnesses_for(&self, site: SiteId) -> Vec<ShardId> {
        let (near, far): (Vec<_>, _) = (self.roots())
            .filter(|it| !self.is_yet_to_begin_again(LogId::Shard(*it)))
            .partition(|it| self.may_hold(self.shards[it].placement.home, site));
        if near.is_empty() { far } else { near }
    }

    /// Whether `root` may be the witness of one that is not open here. That may have been confirmed, unknown to us.
    pub fn awaits_a_confirmation(&self, root: ShardId, claims: &PrefixClaims) -> bool {
        claims.iter().filter(|it| !it.is_reservation()).any(|it| {
            self.phase(it.prefix.root()) < Some(Phase::Open)
                && self.witnesses_for(it.home).contains(&root)
        })
    }

    /// Whether a reader of that region has a root there to ask about new ones.
    pub fn has_a_witness_in(&self, region: &str) -> bool {
        let mut roots = (self.roots()).filter(|it| !self.is_yet_to_begin_again(LogId::Shard(*it)));
        roots.any(|it| self.region_of(self.shards[&it].placement.home).0.as_deref() == Some(region))
    }

    /// Whether a root may still be dropped: nothing has been signed for its log.
    pub fn is_unclaimed_root(&self, root: ShardId, claims: &PrefixClaims) -> bool {
        self.is_added_root(root)
            && self.phase(root) < Some(Phase::Open)
            && !self
                .claim_for(root)
                .is_some_and(|it| claims.has_claim_for(&it))
    }

    /// Whether `shard` is a root that was dropped before it could serve. A layout that is merely older says no.
    pub(crate) fn has_dropped_root(&self, shard: ShardId, claims: &PrefixClaims) -> bool {
        self.is_added_root(shard)
            && !self.shards.contains_key(&shard)
            && self.last_serials.contains_key(&shard.prefix())
            && claims.of(shard.prefix()).next().is_none()
    }

    /// Opens each confirmed root, and lists it again if it is missing. So neither a thief nor lost entries can
    /// hide one, or have its log begun a second time.
    pub fn follow_claims(&mut self, claims: &PrefixClaims) {
        for claim in claims.0.keys().filter_map(|&it| claims.confirmed(it)) {
            let (id, voters) = (claim.prefix.root(), claim.initial_voters);
            // A layout from before the site was added can only wait for a later one.
            if !self.is_added_root(id)
                || !self.sites.contains_key(&claim.home)
                || !self.is_spread(&voters)
            {
                continue;
            }
            self.last_serials.entry(claim.prefix).or_default();
            let as_founded = || Shard::root(claim.prefix, Placement::found(claim.home, voters));
            let shard = self.shards.entry(id).or_insert_with(as_founded);
            if shard.placement.initial_voters != voters {
                shard.placement = as_founded().placement;
            }
            shard.phase = shard.phase.max(Phase::Open);
            (shard.bootstrap, shard.log_number) = (None, claim.log_number);
        }
    }
}
