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
        let contents = format!("{start}{:032x}", xxh3_128(&bytes));
        let replaced = Vec::from_iter(self.log.paths(&start).cloned());
        let root = self.log.root();
        if let Some(path) = replaced.iter().find(|it| it.starts_with(&contents)) {
            match self.store.read(&format!("{root}/{path}"), 0..1) {
                Err(archive::Error::Missing(_)) => {}
                read => return Ok(read.map(drop)?),
            }
        }
        let path = format!("{contents}-v{}.parquet", self.log.next_version());
        self.store.put(&format!("{root}/{path}"), &bytes)?;
        let file = File::new(path, bytes.len() as u64, vehicles.len() as u64, &[]);
        self.log.commit(vec![file], replaced)
    }

    /// Deletes old versions, and the files that no version has.
    ///
    /// A file is named for the only version that can add it. Once that has been made, a file that the log lacks is
    /// never needed again. So this is safe however long ago the log was read, and whatever another keeper is doing.
    pub fn tidy(&mut self, keep: Duration) -> Result<()> {
        self.log.trim(keep)?;
        self.delete_litter()
    }

    fn delete_litter(&self) -> Result<()> {
        let named = BTreeSet::from_iter(self.log.paths("").chain(self.log.earlier_paths("")));
        for file in self.store.list(self.log.root())? {
            let is_decided = version_of(&file.name).unwrap_or(0) < self.log.next_version();
            if file.name.starts_with("prefix-") && is_decided && !named.contains(&file.name) {
                let path = format!("{}/{}", self.log.root(), file.name);
                self.store.delete(&path)?;
            }
        }
        Ok(())
    }
}

fn version_of(name: &str) -> Option<u64> {
    name.strip_suffix(".parquet")?
        .rsplit_once("-v")?
        .1
        .parse()
        .ok()
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, time::SystemTime};

    use object_store::memory::InMemory;

    use super::*;

    /// All that it has is very old.
    fn store() -> Store {
        let memory = Arc::new(InMemory::new());
        Store::in_memory(move || Ok(memory.clone()), |_| SystemTime::UNIX_EPOCH)
    }

    fn open(store: &Store) -> Vehicles<'_> {
        let mut vehicles = Vehicles::new(store, 1);
        vehicles.refresh().unwrap();
        vehicles.create().unwrap();
        vehicles
    }

    fn live_file(vehicles: &Vehicles) -> String {
        let path = vehicles.log.paths("").next().unwrap();
        format!("{}/{path}", vehicles.log.root())
    }

    #[test]
    fn a_keeper_that_was_paused_deletes_no_file_that_another_has_committed_meanwhile() {
        let store = store();
        let (paused, mut other) = (open(&store), open(&store));
        other.follow(Prefix(0), &[]).unwrap();

        paused.delete_litter().unwrap();

        store.read_whole(&live_file(&other)).unwrap();
    }

    #[test]
    fn a_live_file_that_has_gone_is_written_again_and_litter_is_deleted() {
        let store = store();
        let mut vehicles = open(&store);
        vehicles.follow(Prefix(0), &[]).unwrap();
        store.delete(&live_file(&vehicles)).unwrap();
        let litter = format!("{}/prefix-1-0-v1.parquet", vehicles.log.root());
        store.put(&litter, b"never committed").unwrap();

        vehicles.follow(Prefix(0), &[]).unwrap();
        vehicles.tidy(Duration::ZERO).unwrap();

        store.read_whole(&live_file(&vehicles)).unwrap();
        assert!(store.read_whole(&litter).is_err());
    }
}
