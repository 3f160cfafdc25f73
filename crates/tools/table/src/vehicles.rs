//! The table of vehicles, which gives each session its name.

use std::collections::BTreeMap;

use archive::Store;
use serde_json::{Value, json};

use crate::{delta::Column, shard::Shard, small_table::SmallTable};

const COLUMNS: &[Column] = &[
    Column::required("session", "long"),
    Column {
        nullable: true,
        ..Column::required("name", "string")
    },
    Column::required("revoked", "boolean"),
    Column::required("erased_below", "long"),
    Column {
        nullable: true,
        ..Column::required("unconfirmed_after_ms", "long")
    },
];
const SCHEMA: &str = "message vehicle {
    required int64 session;
    optional binary name (STRING);
    required boolean revoked;
    required int64 erased_below;
    optional int64 unconfirmed_after_ms;
}";

pub fn table(store: &Store, group: u64) -> SmallTable<'_> {
    SmallTable::new(
        store,
        format!("group-{group:016x}/vehicles"),
        COLUMNS,
        SCHEMA,
    )
}

/// `shards` are all of a prefix's, parents before children. A session is in each shard that has ever held it,
/// and the last of those knows best.
pub fn rows(shards: &[Shard]) -> impl ExactSizeIterator<Item = Value> {
    let mut vehicles = BTreeMap::new();
    for shard in shards {
        let sessions = server::sessions_at(&shard.checkpoint);
        vehicles.extend(sessions.expect("its version was checked as it was read"));
    }
    vehicles.into_iter().map(|(session, vehicle)| {
        json!({
            "session": session.0.cast_signed(),
            "name": vehicle.name,
            "revoked": vehicle.revoked,
            "erased_below": vehicle.erased,
            "unconfirmed_after_ms": vehicle.unconfirmed_after.map(|it| it.0),
        })
    })
}
