//! The root's limits on where history may be sent, and on how soon it may expire.
//!
//! The settings themselves stay unsigned, so an admin can pause the archive or keep reports for longer while the root
//! key is locked away. Every server holds each directory that it adopts to the latest mandate that it knows of.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Archive, Directory, GroupVersion, Region, Retention, Statement};

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mandate {
    /// The highest counts. The other fields settle a tie, so that all servers choose alike.
    pub serial: u64,
    /// The stores that each region may use. It has two only while it moves.
    pub stores: BTreeSet<(Region, String)>,
    /// The least age at which reports may expire. With `None` they never may.
    pub min_age_s: Option<u64>,
}

impl Statement for Mandate {
    const KIND: &str = "mandate";
}

/// A new group's.
static NOTHING: Mandate = Mandate {
    serial: 0,
    stores: BTreeSet::new(),
    min_age_s: None,
};

impl Mandate {
    /// It allows these settings, and no more.
    pub fn for_just(archive: Option<&Archive>, retention: Option<Retention>) -> Self {
        let mut mandate = Self {
            min_age_s: retention.map(|it| it.age_s),
            ..Self::default()
        };
        mandate.allow_archive(archive);
        mandate
    }

    pub fn allows_store(&self, region: &Region, url: &str) -> bool {
        self.stores.iter().any(|it| it.0 == *region && it.1 == url)
    }

    pub fn allows_archive(&self, archive: Option<&Archive>) -> bool {
        let mut stores = archive.into_iter().flat_map(Archive::stores);
        stores.all(|(region, url)| self.allows_store(&region, url))
    }

    pub fn allow_archive(&mut self, archive: Option<&Archive>) {
        let stores = archive.into_iter().flat_map(Archive::stores);
        self.stores
            .extend(stores.map(|(region, url)| (region, url.clone())));
    }

    /// `None` stands for keeping reports for ever.
    pub fn allows_age(&self, age_s: Option<u64>) -> bool {
        age_s.is_none_or(|age_s| self.min_age_s.is_some_and(|least| least <= age_s))
    }

    pub fn allow_age(&mut self, age_s: Option<u64>) {
        if !self.allows_age(age_s) {
            self.min_age_s = age_s;
        }
    }

    /// Numbered to follow `earlier`, and any that was lost in a series before this one.
    #[must_use]
    pub fn following(self, earlier: &Self, series: u16) -> Self {
        let serial = earlier
            .serial
            .saturating_add(1)
            .max(Directory::first_version_of(series));
        Self { serial, ..self }
    }
}

impl Directory {
    /// `None` if anything is allowed, as it is until an upgrade from group version 1 has been finalised.
    pub fn mandate(&self) -> Option<&Mandate> {
        let has_always_had_one = self.founded_on() >= GroupVersion::V2;
        let signed = self.signed.mandate.as_ref().map(|it| &it.value);
        signed.or(has_always_had_one.then_some(&NOTHING))
    }

    /// Drops any setting that only a thief can have made. Without either, reports stay where they are.
    pub fn keep_to_the_mandate(&mut self) {
        let Some(mandate) = self.mandate() else {
            return;
        };
        let allows_archive = mandate.allows_archive(self.archive.as_ref());
        if !mandate.allows_age(self.retention.map(|it| it.age_s)) {
            self.retention = None;
        }
        if !allows_archive {
            self.archive = None;
        }
    }
}
