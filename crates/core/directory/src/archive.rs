//! The group's archive: where it is, and when history goes there.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Directory, Region, ServerId};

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
            epoch: 0,
        };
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
        let [a, b] =
            [a, b].map(|archive| archive.map(|it| (&it.url, &it.regions, it.after_s, it.paused)));
        a == b
    }
}

impl Directory {
    /// The only store that `server` uses: its region's.
    pub fn store_of(&self, server: ServerId) -> Option<&String> {
        let region = self.layout.region_of_server(server)?;
        self.archive.as_ref()?.url_in(region)
    }
}
