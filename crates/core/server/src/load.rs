//! How much work a server has done and is doing, which sets its batch intervals and what it sheds.

use std::time::Duration;

use crate::{
    Counters,
    overload::{CpuPressure, Shedder},
};

#[derive(Default)]
pub(crate) struct Load {
    pub counters: Counters,
    pub cpu: CpuPressure,
    pub shedder: Shedder,
    pub refusals: crate::overload::Refusals,
    /// By all of this process's replicas.
    pub reports_applied: u64,
    /// By all its shards' replicas: how far the log that they share has moved on.
    pub bytes_applied: u64,
    /// About how many of the bytes that it has sent were bulk.
    pub bulk_bytes: u64,
    /// It leads a shard in place of the server that is nearest to that shard's vehicles.
    pub leads_for_another: bool,
    /// And how many others were pages, for readers that kept up.
    pub page_bytes: u64,
    /// When a vehicle last seemed to be waiting on one of our shards' acks before it sent more.
    pub saw_stop_and_wait_at: Option<Duration>,
}
