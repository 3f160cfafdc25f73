//! The *actions* of which a Delta log is made: a table's definition, and the files that come and go.

use std::{ops::RangeInclusive, time::SystemTime};

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use xxhash_rust::xxh3::xxh3_128;

use super::DeletionVector;

/// No other program knows this feature, so the protocol forbids them all to write, and lets them all read. Otherwise one
/// `VACUUM` would delete the backups, and every object that the table has yet to list.
const WRITER_FEATURE: &str = "wrenfieldArchive";
/// Delta counts a column that cannot be null as an invariant. Spark will not even read a table that has one, unless it
/// lists this feature.
const INVARIANTS: &str = "invariants";
/// A reader that does not know this feature must refuse the table, and so never gives a deleted row.
const DELETION_VECTORS: &str = "deletionVectors";
/// For a `VACUUM` that does not look at features. It spares any file that is younger than this.
const VACUUM_SPARES: &str = "interval 2600 weeks";

#[derive(Clone)]
pub struct Definition {
    /// Where the table is, within the store.
    pub root: String,
    pub columns: &'static [Column],
    pub has_deletion_vectors: bool,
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
    pub deletion_vector: Option<DeletionVector>,
    #[serde(default)]
    pub tags: Tags,
}

/// What a keeper notes of a file for itself. Readers ignore it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tags {
    /// Names the erasures that its deletion vector obeys.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub erasures: Option<String>,
}

/// What a keeper needs of a line of the log.
#[derive(Deserialize)]
pub struct Action {
    pub add: Option<File>,
    pub remove: Option<Removal>,
    pub protocol: Option<Protocol>,
    #[serde(rename = "metaData")]
    pub metadata: Option<Metadata>,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Metadata {
    pub schema_string: String,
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
    fn writer_features(&self) -> Vec<&'static str> {
        let optional = self.has_deletion_vectors.then_some(DELETION_VECTORS);
        Vec::from_iter([WRITER_FEATURE, INVARIANTS].into_iter().chain(optional))
    }

    pub fn is_met_by(&self, protocol: &Protocol) -> bool {
        let is_listed = |feature: &&str| protocol.writer_features.iter().any(|it| it == feature);
        self.writer_features().iter().all(is_listed)
    }

    pub fn has_the_columns_of(&self, metadata: &Metadata) -> bool {
        metadata.schema_string == self.schema()
    }

    fn schema(&self) -> String {
        let fields = Vec::from_iter(self.columns.iter().map(
            |it| json!({ "name": it.name, "type": it.kind, "nullable": it.nullable, "metadata": {} }),
        ));
        json!({ "type": "struct", "fields": fields }).to_string()
    }

    pub fn actions(&self) -> [Value; 2] {
        let mut metadata = json!({
            "id": self.id(),
            "format": { "provider": "parquet", "options": {} },
            "schemaString": self.schema(),
            "partitionColumns": [],
            "configuration": { "delta.deletedFileRetentionDuration": VACUUM_SPARES },
        });
        let mut protocol = json!({ "minReaderVersion": 1, "minWriterVersion": 7, "writerFeatures": self.writer_features() });
        if self.has_deletion_vectors {
            protocol["minReaderVersion"] = 3.into();
            protocol["readerFeatures"] = json!([DELETION_VECTORS]);
            metadata["configuration"]["delta.enableDeletionVectors"] = "true".into();
        }
        [
            json!({ "protocol": protocol }),
            json!({ "metaData": metadata }),
        ]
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
            // The ends of a range may be in rows that a deletion vector leaves out.
            "tightBounds": false,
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
            deletion_vector: None,
            tags: Tags::default(),
        }
    }

    pub fn action(&self, is_a_change: bool) -> Value {
        json!({ "add": {
            "path": self.path,
            "partitionValues": {},
            "size": self.size,
            "modificationTime": self.modification_time,
            "dataChange": is_a_change,
            "stats": self.stats,
            "deletionVector": self.deletion_vector,
            "tags": self.tags,
        }})
    }

    /// It always counts as a change of data: an archived segment is never compacted, and leaves only if reports do.
    /// Readers know a file by its path and its deletion vector together.
    pub fn removal(&self) -> Value {
        json!({ "remove": {
            "path": self.path,
            "deletionTimestamp": now_ms(),
            "dataChange": true,
            "deletionVector": self.deletion_vector,
        }})
    }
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
