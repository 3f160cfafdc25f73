//! What a restore takes from every source's record of the group. The latest need not have it all: it may be of a history that
//! went back, in an unsafe recovery or to snapshots.

use std::collections::BTreeSet;

use directory::{Archive, ClockSteps, Leftover};

use server::GroupRecord;

/// What the sources say between them, and one record has no room for.
#[derive(Default)]
pub struct Witnessed {
    /// Each that any of them was using.
    pub stores: BTreeSet<String>,
    /// One list for each history.
    pub clock_steps: Vec<ClockSteps>,
}

impl Witnessed {
    /// Adds what `other` says to this, and to the `latest` record.
    pub fn add(&mut self, latest: &mut GroupRecord, other: &GroupRecord) {
        // All are listed, so that a new one cannot be missed.
        let GroupRecord {
            signed,
            blocked_names,
            left_stores,
            archive,
            clock_steps,
            // These never change.
            id: _,
            root: _,
            successor: _,
            flush_bytes: _,
            // The latest has the last word.
            version: _,
            layout: _,
            schedule: _,
            key: _,
            retention: _,
            quota: _,
            autosplit: _,
            redundancy: _,
            lists_every_left_store: _,
        } = other;
        latest.signed.merge(signed);
        latest.blocked_names.merge(blocked_names);
        recall(&mut latest.left_stores, left_stores.iter());
        let used = archive.iter().flat_map(Archive::stores);
        recall(&mut self.stores, used.map(|(_, url)| url));
        clock_steps.add_to(&mut self.clock_steps);
    }
}

fn recall<'a>(listed: &mut BTreeSet<String>, urls: impl Iterator<Item = &'a String>) {
    for url in urls {
        if Leftover::may_recall(listed, url) {
            listed.insert(url.clone());
        }
    }
}
