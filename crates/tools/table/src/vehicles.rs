//! The table of vehicles, which gives each session its name. It has one small file for each prefix.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::Result;
use archive::Store;
use serde_json::json;
use wire::Prefix;
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    delta::{Column, Definition, File, Log},
    keeper::Shard,
    rows,
};

const COLUMNS: &[Column] = &[
    Column::required("session", "long"),
    Column {
        nullable: true,
        ..Column::required("name", "string")
    },
    Column::required("revoked", "boolean"),
    Column::required("erased_below", "long"),
];
const SCHEMA: &str = "message vehicle {
    required int64 session;
    optional binary name (STRING);
    required boolean revoked;
    required int64 erased_below;
}";

pub struct Vehicles<'a> {
    store: &'a Store,
    log: Log<'a>,
}

impl<'a> Vehicles<'a> {
    pub fn new(store: &'a Store, group: u64) -> Self {
        let definition = Definition {
            root: format!("group-{group:016x}/vehicles"),
            columns: COLUMNS,
        };
        let log = Log::new(store, definition);
        Self { store, log }
    }

    /// Makes the table, with no rows, unless it is there.
    pub fn create(&mut self) -> Result<()> {
        self.log.commit(Vec::new(), Vec::new())
    }

    /// As [`Log::refresh`].
    pub fn refresh(&mut self) -> Result<bool> {
        self.log.refresh()
    }

    /// `shards` are all of the prefix's, parents before children. A session is in each shard that has ever held it,
    /// and the last of those knows best.
    pub fn follow(&mut self, prefix: Prefix, shards: &[Shard]) -> Result<()> {
        let mut vehicles = BTreeMap::new();
        for shard in shards {
            let sessions = server::sessions_at(&shard.checkpoint);
            vehicles.extend(sessions.expect("its version was checked as it was read"));
        }
        let rows = vehicles.iter().map(|(session, vehicle)| {
            json!({
                "session": session.0.cast_signed(),
                "name": vehicle.name,
                "revoked": vehicle.revoked,
                "erased_below": vehicle.erased,
            })
        });
        let bytes = rows::to_parquet(SCHEMA, rows)?;

        let start = format!("prefix-{prefix}-");
        let path = format!("{start}{:032x}.parquet", xxh3_128(&bytes));
        let replaced = Vec::from_iter(self.log.paths(&start).cloned());
        if replaced.contains(&path) {
            return Ok(());
        }
        let root = self.log.root();
        self.store.put(&format!("{root}/{path}"), &bytes)?;
        let file = File::new(path, bytes.len() as u64, vehicles.len() as u64, &[]);
        self.log.commit(vec![file], replaced)
    }

    /// Deletes old versions, and the files that no version has. One that is new may be about to be committed.
    pub fn tidy(&mut self, keep: Duration) -> Result<()> {
        self.log.trim(keep)?;
        let named = BTreeSet::from_iter(self.log.paths("").chain(self.log.earlier_paths("")));
        for file in self.store.list(self.log.root())? {
            let is_old = file.modified.elapsed().is_ok_and(|age| age >= keep);
            if file.name.starts_with("prefix-") && is_old && !named.contains(&file.name) {
                let path = format!("{}/{}", self.log.root(), file.name);
                self.store.delete(&path)?;
            }
        }
        Ok(())
    }
}
