//! A table whose rows the keeper writes itself, with a small file for each prefix.

use std::{collections::BTreeSet, time::Duration};

use anyhow::Result;
use archive::Store;
use serde_json::Value;
use wire::Prefix;
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    delta::{Column, Definition, File, Log},
    rows,
};

pub struct SmallTable<'a> {
    store: &'a Store,
    log: Log<'a>,
    /// Its columns, as Parquet describes them.
    schema: &'static str,
}

impl<'a> SmallTable<'a> {
    pub fn new(
        store: &'a Store,
        root: String,
        columns: &'static [Column],
        schema: &'static str,
    ) -> Self {
        let definition = Definition {
            root,
            columns,
            has_deletion_vectors: false,
        };
        let log = Log::new(store, definition);
        Self { store, log, schema }
    }

    /// Makes the table, with no rows, unless it is there.
    pub fn create(&mut self) -> Result<()> {
        self.log.commit(Vec::new(), Vec::new())
    }

    /// As [`Log::refresh`].
    pub fn refresh(&mut self) -> Result<bool> {
        self.log.refresh()
    }

    /// Makes these the prefix's only rows.
    pub fn replace(
        &mut self,
        prefix: Prefix,
        rows: impl ExactSizeIterator<Item = Value>,
    ) -> Result<()> {
        let (added, outdated) = self.write(prefix, rows)?;
        self.log.commit(added, outdated)
    }

    /// Likewise, but the earlier rows stay too. Returns their files, to be [removed](Self::remove).
    pub fn add(
        &mut self,
        prefix: Prefix,
        rows: impl ExactSizeIterator<Item = Value>,
    ) -> Result<Vec<String>> {
        if rows.len() == 0 {
            return Ok(self.log.paths(&start_of(prefix)).cloned().collect());
        }
        let (added, outdated) = self.write(prefix, rows)?;
        self.log.commit(added, Vec::new()).map(|()| outdated)
    }

    pub fn remove(&mut self, files: Vec<String>) -> Result<()> {
        self.log.commit(Vec::new(), files)
    }

    /// Returns the file that the next version must add, unless the table has those rows, and the prefix's other files.
    fn write(
        &self,
        prefix: Prefix,
        rows: impl ExactSizeIterator<Item = Value>,
    ) -> Result<(Vec<File>, Vec<String>)> {
        let (count, bytes) = (rows.len() as u64, rows::to_parquet(self.schema, rows)?);
        let (root, start) = (self.log.root(), start_of(prefix));
        let contents = format!("{start}{:032x}", xxh3_128(&bytes));
        let mut others = Vec::from_iter(self.log.paths(&start).cloned());
        for path in self.log.paths(&contents) {
            match self.store.read(&format!("{root}/{path}"), 0..1) {
                Err(archive::Error::Missing(_)) => {}
                read => {
                    others.retain(|it| it != path);
                    return Ok(read.map(|_| (Vec::new(), others))?);
                }
            }
        }
        let path = format!("{contents}-v{}.parquet", self.log.next_version());
        self.store.put(&format!("{root}/{path}"), &bytes)?;
        Ok((
            vec![File::new(path, bytes.len() as u64, count, &[])],
            others,
        ))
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

fn start_of(prefix: Prefix) -> String {
    format!("prefix-{prefix}-")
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

    fn open(store: &Store) -> SmallTable<'_> {
        let mut vehicles = crate::vehicles::table(store, 1);
        vehicles.refresh().unwrap();
        vehicles.create().unwrap();
        vehicles
    }

    fn live_file(vehicles: &SmallTable) -> String {
        let path = vehicles.log.paths("").next().unwrap();
        format!("{}/{path}", vehicles.log.root())
    }

    #[test]
    fn a_keeper_that_was_paused_deletes_no_file_that_another_has_committed_meanwhile() {
        let store = store();
        let (paused, mut other) = (open(&store), open(&store));
        other.replace(Prefix(0), [].into_iter()).unwrap();

        paused.delete_litter().unwrap();

        store.read_whole(&live_file(&other)).unwrap();
    }

    #[test]
    fn a_table_of_an_earlier_release_gains_its_new_columns_once() {
        const EARLIER: &[Column] = &[Column::required("session", "long")];
        let (store, root) = (store(), format!("group-{:016x}/vehicles", 1));
        SmallTable::new(&store, root.clone(), EARLIER, "")
            .create()
            .unwrap();

        let versions = [(); 2].map(|()| open(&store).log.next_version());

        assert_eq!(versions, [2, 2]);
        let commit = store.read_whole(&format!("{root}/_delta_log/{:020}.json", 1));
        assert!(String::from_utf8_lossy(&commit.unwrap()).contains("unconfirmed_after_ms"));
    }

    #[test]
    fn a_live_file_that_has_gone_is_written_again_and_litter_is_deleted() {
        let store = store();
        let mut vehicles = open(&store);
        vehicles.replace(Prefix(0), [].into_iter()).unwrap();
        store.delete(&live_file(&vehicles)).unwrap();
        let litter = format!("{}/prefix-1-0-v1.parquet", vehicles.log.root());
        store.put(&litter, b"never committed").unwrap();

        vehicles.replace(Prefix(0), [].into_iter()).unwrap();
        vehicles.tidy(Duration::ZERO).unwrap();

        store.read_whole(&live_file(&vehicles)).unwrap();
        assert!(store.read_whole(&litter).is_err());
    }
}
