//! Keeps a group's archive readable as a [Delta Lake](https://delta.io) table.
//!
//! The archive's objects are Parquet already, so nothing is copied. A [`Keeper`] reads the shards' backups, which say
//! which objects count, and writes the same thing down in Delta's log. It needs the store, and no server.
//!
//! ```text
//! group-5f0c…/_delta_log/     the table of reports
//! group-5f0c…/shard-12/       its files, which only the shard's leader writes and deletes
//! group-5f0c…/vehicles/       a second table, with a row for each vehicle
//! group-5f0c…/gaps/           a third, with a row for each span of reports that is lost
//! ```

mod delta;
mod erased;
mod gaps;
mod keeper;
mod reports;
mod rows;
mod shard;
mod small_table;
mod vehicles;

pub use keeper::Keeper;
