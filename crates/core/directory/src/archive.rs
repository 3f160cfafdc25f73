//! The group's archive: where it is, and when history goes there.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{Directory, Layout, Region, ServerId};

/// It holds no credentials, since the directory is copied to every server and shown to every reader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Archive {
    /// The store of the sites that name no region.
    #[serde(default)]
    pub url: Option<String>,
    /// Those of named regions. A region that has none keeps its history on its servers.
    #[serde(default)]
    pub regions: BTreeMap<String, String>,
    /// A segment is uploaded, and dropped from local disks, once its newest report is this old.
    pub after_s: u64,
    /// The store is read, but nothing in it changes, so it can be copied elsewhere.
    #[serde(default)]
    pub paused: bool,
    /// The regions whose stores a recovery has kept, and which may be a thief's. Each stays paused until it is set again.
    #[serde(default)]
    pub unconfirmed: BTreeSet<Region>,
    /// The version of the directory that brought these settings. An upload counts only under the settings
    /// that it began with, so none lands in a store that the group has left.
    #[serde(default)]
    pub epoch: u64,
}

impl Archive {
    /// Most queries are about the last day, and are then answered from local disks even if the store is down.
    pub const DEFAULT_AFTER_S: u64 = 24 * 3600;

    pub fn new(url: String, after_s: u64) -> Self {
        Self {
            url: Some(url),
            regions: BTreeMap::new(),
            after_s,
            paused: false,
            unconfirmed: BTreeSet::new(),
            epoch: 0,
        }
    }

    /// `present`, or a new archive, running and with `url` as the store of `region`.
    pub fn with_store(present: Option<&Self>, region: &Region, url: String) -> Self {
        let mut archive = Self {
            url: present.and_then(|it| it.url.clone()),
            regions: present.map(|it| it.regions.clone()).unwrap_or_default(),
            after_s: present.map_or(Self::DEFAULT_AFTER_S, |it| it.after_s),
            paused: false,
            unconfirmed: present.map(|it| it.unconfirmed.clone()).unwrap_or_default(),
            epoch: 0,
        };
        archive.unconfirmed.remove(region);
        match &region.0 {
            Some(name) => archive.regions.insert(name.clone(), url),
            None => archive.url.replace(url),
        };
        archive
    }

    pub fn url_in(&self, region: &Region) -> Option<&String> {
        match &region.0 {
            Some(name) => self.regions.get(name),
            None => self.url.as_ref(),
        }
    }

    pub fn is_paused_in(&self, region: &Region) -> bool {
        self.paused || self.unconfirmed.contains(region)
    }

    /// The unconfirmed regions that still have a server, and so a use for their store.
    pub fn unconfirmed_in<'a>(&'a self, layout: &'a Layout) -> impl Iterator<Item = &'a Region> {
        let has_a_server = |region: &&Region| {
            (layout.servers()).any(|(_, it)| layout.region_of(it.site) == *region)
        };
        self.unconfirmed.iter().filter(has_a_server)
    }

    /// Each region that has a store, with its URL.
    pub fn stores(&self) -> impl Iterator<Item = (Region, &String)> {
        let named = self.regions.iter();
        let named = named.map(|(name, url)| (Region(Some(name.clone())), url));
        self.url.iter().map(|url| (Region(None), url)).chain(named)
    }

    /// Whether `next` would take any region's store from it.
    pub fn is_left_for(&self, next: Option<&Self>) -> bool {
        self.stores()
            .any(|(region, url)| next.and_then(|it| it.url_in(&region)) != Some(url))
    }

    pub fn after(&self) -> Duration {
        // Far enough for anyone, and near enough to be added to any time.
        Duration::from_secs(self.after_s.clamp(1, u32::MAX.into()))
    }

    /// Whether two settings are the same but for their epochs.
    pub fn same(a: Option<&Self>, b: Option<&Self>) -> bool {
        let [a, b] = [a, b].map(|archive| {
            archive.map(|it| (&it.url, &it.regions, it.after_s, it.paused, &it.unconfirmed))
        });
        a == b
    }
}

impl Directory {
    /// The only store that `server` uses: its region's.
    pub fn store_of(&self, server: ServerId) -> Option<&String> {
        let region = self.layout.region_of_server(server)?;
        self.archive.as_ref()?.url_in(region)
    }

    /// Whether `server` has a store, and may change what is in it.
    pub fn may_write_to_store(&self, server: ServerId) -> bool {
        let both = self
            .archive
            .as_ref()
            .zip(self.layout.region_of_server(server));
        both.is_some_and(|(it, region)| it.url_in(region).is_some() && !it.is_paused_in(region))
    }
}
