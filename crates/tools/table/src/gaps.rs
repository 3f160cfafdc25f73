//! The table of gaps, which says what the table of reports lacks though it may have been acknowledged.

use std::collections::BTreeSet;

use archive::Store;
use keys::WallTime;
use serde_json::{Value, json};
use server::{Gap, Loss};
use wire::Prefix;

use crate::{delta::Column, shard::Shard, small_table::SmallTable};

const COLUMNS: &[Column] = &[
    Column::required("first_session", "long"),
    Column::required("last_session", "long"),
    Column::required("from_ms", "long"),
    Column::required("until_ms", "long"),
    Column::required("reason", "string"),
];
const SCHEMA: &str = "message gap {
    required int64 first_session;
    required int64 last_session;
    required int64 from_ms;
    required int64 until_ms;
    required binary reason (STRING);
}";
/// The end of the year 9999, which every reader can still show as a date.
const NO_END: WallTime = WallTime(253_402_300_799_999);

pub fn table(store: &Store, group: u64) -> SmallTable<'_> {
    SmallTable::new(store, format!("group-{group:016x}/gaps"), COLUMNS, SCHEMA)
}

/// `shards` are all of the prefix's, unless one `is_left_out` because its backup cannot be read.
pub fn rows(
    prefix: Prefix,
    shards: &[Shard],
    is_left_out: bool,
) -> impl ExactSizeIterator<Item = Value> {
    let losses = server::losses_at(shards.iter().map(|it| (it.id, &it.checkpoint)));
    let losses = losses.expect("their versions were checked as they were read");
    let losses = losses.into_iter().map(|(gap, loss)| match loss {
        Loss::Abandoned => (gap, "abandoned"),
        Loss::RolledBack => (gap, "rolled_back"),
        Loss::Alarm => (gap, "alarm"),
    });
    let everything = Gap::of_prefix(prefix, WallTime(0)..NO_END);
    let gaps = losses.chain(is_left_out.then_some((everything, "unreadable_backup")));
    let distinct = BTreeSet::from_iter(gaps.map(|(gap, reason)| {
        // The clocks may have been set back between its ends.
        let dates = [gap.from.min(gap.until), gap.from.max(gap.until)];
        let sessions = [gap.first_session, gap.last_session];
        (
            sessions.map(|it| it.0.cast_signed()),
            dates.map(|it| it.min(NO_END).0),
            reason,
        )
    }));
    distinct.into_iter().map(|([first, last], [from, until], reason)| {
        json!({ "first_session": first, "last_session": last, "from_ms": from, "until_ms": until, "reason": reason })
    })
}
