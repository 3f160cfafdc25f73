//! Groups that go on from a backup: in place, on copies of their disks, or founded anew from the archive.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wire::{KeyId, Prefix, ShardId};

use crate::{
    CopiedEras, Directory, Layout, LayoutError, Placement, Site, Statement, Statements,
    split::SERIALS_A_SERIES,
};

/// The root's word that the group went on from copies of its disks. Only release 0.1.0 signed these: first one that *shut*
/// the group, and then one that opened it. No server runs in a group that is [still a copy](Statements::is_still_a_copy).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Restoration {
    /// Random. It takes the place of the group's id in cursors, since sequence numbers are given out again.
    pub history: u64,
    /// Of the series that begins with it, whose keys the lost history never had.
    pub key: KeyId,
    pub is_open: bool,
    /// It is for spare machines, and means nothing to the servers that it was not given to.
    pub is_rehearsal: bool,
    /// The history in which the copies were taken. Those before it have had their erasures repeated already, and
    /// gave the same sequence numbers to other reports.
    pub copied_in: HistoryRank,
    /// How many there had been when the copies were taken.
    pub unsafe_recoveries: u8,
    /// Only a disk that ends in one of these may join it.
    pub eras: CopiedEras,
}

impl Restoration {
    /// Whether `shard` is a child whose id was given out in an earlier series.
    pub fn is_after(&self, shard: ShardId) -> bool {
        !shard.is_root() && shard.serial() / SERIALS_A_SERIES < self.key.series.into()
    }
}

/// Orders a group's histories, by the root and the date of the key that opened each. The first has zeros.
pub type HistoryRank = (u8, u32);

impl Statements {
    /// Orders restorations by date. Their series cannot, since a restore from a copy of the authority's folder may give
    /// out those of a lost history again.
    pub(crate) fn restoration_rank(&self) -> Option<(HistoryRank, u16, u64)> {
        let it = self.restoration.as_ref()?.value;
        Some((it.key.rank(), it.key.series, it.history))
    }

    /// While a restoration has the group shut, it is still that of the copies.
    pub fn history_rank(&self) -> HistoryRank {
        match self.restoration.as_ref().map(|it| it.value) {
            Some(Restoration {
                is_open: true, key, ..
            }) => (key.root_number(), key.date),
            shut => shut.map(|it| it.copied_in).unwrap_or_default(),
        }
    }

    /// Whether these are of a group that a restoration has shut, or has opened as a rehearsal. It has served no real
    /// vehicle since, so it does not come after the copies' history, which may have gone on beside it.
    pub fn is_still_a_copy(&self) -> bool {
        let serves_nobody = self.series.is_some_and(|it| it.is_for_servers_only());
        (self.restoration.as_ref()).is_some_and(|it| !it.value.is_open || serves_nobody)
    }

    /// Whether a restoration has opened the group as a rehearsal.
    pub fn is_a_rehearsal(&self) -> bool {
        self.is_still_a_copy() && (self.restoration.as_ref()).is_some_and(|it| it.value.is_open)
    }
}

impl Statement for Restoration {
    const KIND: &str = "restoration";
}

impl Directory {
    pub fn restoration(&self) -> Option<Restoration> {
        self.signed.restoration.as_ref().map(|it| it.value)
    }

    /// Within one history, a session and a sequence number always mean the same report.
    pub fn history(&self) -> u64 {
        self.restoration().map_or(self.group, |it| it.history)
    }

    /// Whether this is of a restoration that has opened, and `other` of a history before it, as the older entries of the
    /// control log are. A rival's directory must not be merged at all.
    pub(crate) fn has_ended_history_of(&self, other: &Self) -> bool {
        self.restoration().is_some_and(|it| it.is_open)
            && self.signed.outranks_history_of(&other.signed)
    }

    /// While a restoration has the group shut, it is still that of the copies.
    pub fn stretch(&self) -> crate::Stretch {
        (
            self.signed.history_rank(),
            self.layout.unsafe_recoveries.count,
        )
    }

    /// The roots that look after the folders of `prefix`, if a restore in place has lost its site: the first of each
    /// region. It gives none if they would leave a store unsearched, since the site's region may be unknown.
    /// Nor does it while no archive is set, since they would search nothing, or while the site's region has no root, since
    /// a root that is added there later cannot read another region's erasures.
    pub fn keepers_of(&self, prefix: Prefix) -> Vec<ShardId> {
        let layout = &self.layout;
        let is_lost = self.restoration().is_some()
            && self.signed.prefixes.is_reserved(prefix)
            && !layout.shards.contains_key(&prefix.root());
        let mut keepers = BTreeMap::new();
        for root in layout.roots().filter(|_| is_lost) {
            let home = layout.shards[&root].placement.home;
            keepers.entry(layout.region_of(home)).or_insert(root);
        }
        let searches_all = self.archive.as_ref().is_some_and(|archive| {
            let is_searched = |url| keepers.keys().any(|it| archive.url_in(it) == Some(url));
            archive.stores().all(|(_, url)| is_searched(url))
        });
        let regions = Vec::from_iter(keepers.keys().copied());
        let will_do = searches_all && !self.signed.prefixes.is_reserved_outside(prefix, &regions);
        keepers.into_values().filter(|_| will_do).collect()
    }

    /// Whether it has heard of a restoration, and still has the keys from before that.
    pub fn has_a_lost_historys_keys(&self) -> bool {
        (self.restoration()).is_some_and(|it| self.seeds.series() < it.key.series)
    }
}

impl Layout {
    /// Places each of another group's shards, given its home there.
    /// A shard goes to the site of the same name, or else to the nearest in its region, and never leaves that.
    pub fn place_restored<'a>(
        &self,
        homes: impl IntoIterator<Item = (ShardId, &'a Site)>,
    ) -> Result<BTreeMap<ShardId, Placement>, LayoutError> {
        let home_of = |(shard, old): (ShardId, &Site)| {
            let sites = self
                .servers()
                .map(|(_, it)| (it.site, &self.sites[&it.site]));
            let (home, _) = sites
                .filter(|(_, site)| site.region == old.region)
                .min_by_key(|(_, site)| (site.name != old.name, site.remoteness(old)))
                .ok_or_else(|| LayoutError::RegionTooSmall {
                    region: old.region.clone(),
                    usable: 0,
                })?;
            Ok((shard, home))
        };
        let (shards, homes): (Vec<_>, Vec<_>) =
            homes.into_iter().map(home_of).collect::<Result<_, _>>()?;
        for region in
            std::collections::BTreeSet::from_iter(homes.iter().map(|it| self.region_of(*it)))
        {
            self.check_room(region, |_, it| !it.draining)?;
        }
        Ok(shards.into_iter().zip(self.place_shards(&homes)).collect())
    }
}
