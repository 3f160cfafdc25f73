//! The *actions* of which a Delta log is made: a table's definition, and the files that come and go.

use std::{ops::RangeInclusive, time::SystemTime};

use serde::Deserialize;
use serde_json::{Map, Value, json};
use xxhash_rust::xxh3::xxh3_128;

/// No other program knows this feature, so the protocol forbids them all to write, and lets them all read. Otherwise one
/// `VACUUM` would delete the backups, and every object that the table has yet to list.
const WRITER_FEATURE: &str = "wrenfieldArchive";
/// Delta counts a column that cannot be null as an invariant. Spark will not even read a table that has one, unless it
/// lists this feature.
const INVARIANTS: &str = "invariants";
/// For a `VACUUM` that does not look at features. It spares any file that is younger than this.
const VACUUM_SPARES: &str = "interval 2600 weeks";

#[derive(Clone)]
pub struct Definition {
    /// Where the table is, within the store.
    pub root: String,
    pub columns: &'static [Column],
}

pub struct Column {
    pub name: &'static str,
    /// Delta's name for the type.
    pub kind: &'static str,
    pub nullable: bool,
}

/// One of a table's Parquet files.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct File {
    /// From the table's root. It has no character that a URL must escape.
    pub path: String,
    pub size: u64,
    pub modification_time: u64,
    /// JSON, by which readers skip the file.
    pub stats: Option<String>,
}

/// What a keeper needs of a line of the log.
#[derive(Deserialize)]
pub struct Action {
    pub add: Option<File>,
    pub remove: Option<Removal>,
    pub protocol: Option<Protocol>,
}

#[derive(Deserialize)]
pub struct Removal {
    pub path: String,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Protocol {
    pub writer_features: Vec<String>,
}

impl Protocol {
    const WRITER_FEATURES: [&str; 2] = [WRITER_FEATURE, INVARIANTS];

    pub fn is_current(&self) -> bool {
        let is_listed = |feature: &&str| self.writer_features.iter().any(|it| it == feature);
        Self::WRITER_FEATURES.iter().all(is_listed)
    }

    pub fn action() -> Value {
        json!({ "protocol": { "minReaderVersion": 1, "minWriterVersion": 7, "writerFeatures": Self::WRITER_FEATURES } })
    }
}

impl Column {
    pub const fn required(name: &'static str, kind: &'static str) -> Self {
        Self {
            name,
            kind,
            nullable: false,
        }
    }
}

impl Definition {
    pub fn actions(&self) -> [Value; 2] {
        let fields = Vec::from_iter(self.columns.iter().map(
            |it| json!({ "name": it.name, "type": it.kind, "nullable": it.nullable, "metadata": {} }),
        ));
        let metadata = json!({
            "id": self.id(),
            "format": { "provider": "parquet", "options": {} },
            "schemaString": json!({ "type": "struct", "fields": fields }).to_string(),
            "partitionColumns": [],
            "configuration": { "delta.deletedFileRetentionDuration": VACUUM_SPARES },
        });
        [Protocol::action(), json!({ "metaData": metadata })]
    }

    /// In the form of a UUID. The root has the group's id in it, which is random.
    fn id(&self) -> String {
        let mut id = format!("{:032x}", xxh3_128(self.root.as_bytes()));
        [20, 16, 12, 8].iter().for_each(|at| id.insert(*at, '-'));
        id
    }
}

impl File {
    /// `ranges` has the least and greatest values of some columns, which hold no null.
    pub fn new(path: String, size: u64, rows: u64, ranges: &[(&str, RangeInclusive<i64>)]) -> Self {
        let each = |value: fn(&RangeInclusive<i64>) -> i64| {
            let values = ranges.iter();
            Map::from_iter(values.map(|(name, range)| (name.to_string(), value(range).into())))
        };
        let stats = json!({
            "numRecords": rows,
            "minValues": each(|range| *range.start()),
            "maxValues": each(|range| *range.end()),
            "nullCount": each(|_| 0),
        });
        Self {
            stats: Some(stats.to_string()),
            ..Self::unread(path, size)
        }
    }

    /// Nothing is known of its rows, so no reader skips it, or counts them without opening it.
    pub fn unread(path: String, size: u64) -> Self {
        Self {
            path,
            size,
            modification_time: now_ms(),
            stats: None,
        }
    }

    pub fn action(&self) -> Value {
        json!({ "add": {
            "path": self.path,
            "partitionValues": {},
            "size": self.size,
            "modificationTime": self.modification_time,
            "dataChange": true,
            "stats": self.stats,
        }})
    }
}

/// It always counts as a change of data: an archived segment is never compacted, and leaves only if reports do.
pub fn removal(path: &str) -> Value {
    json!({ "remove": { "path": path, "deletionTimestamp": now_ms(), "dataChange": true } })
}

/// What `DESCRIBE HISTORY` shows.
pub fn commit_info() -> Value {
    let engine = concat!("wrenfield ", env!("CARGO_PKG_VERSION"));
    json!({ "commitInfo": { "timestamp": now_ms(), "operation": "WRITE", "engineInfo": engine } })
}

fn now_ms() -> u64 {
    let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    since_1970.as_millis() as u64
}
