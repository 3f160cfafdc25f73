//! The group's archive: where it is, and when history goes there.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// It holds no credentials, since the directory is copied to every server and shown to every reader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Archive {
    pub url: String,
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
            url,
            after_s,
            paused: false,
            epoch: 0,
        }
    }

    pub fn after(&self) -> Duration {
        // Far enough for anyone, and near enough to be added to any time.
        Duration::from_secs(self.after_s.clamp(1, u32::MAX.into()))
    }

    /// Whether two settings are the same but for their epochs.
    pub fn same(a: Option<&Self>, b: Option<&Self>) -> bool {
        let [a, b] = [a, b].map(|archive| archive.map(|it| (&it.url, it.after_s, it.paused)));
        a == b
    }
}
