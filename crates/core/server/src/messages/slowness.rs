//! What neighbours exchange in order to find the servers that are slow.

use directory::{LogId, ServerId, since_v2};
use serde::{Deserialize, Serialize};

/// Times a round trip, and carries what the sender has measured of itself.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LatencyProbe {
    /// By the sender's monotonic clock, which the receiver only echoes.
    pub sent_us: u64,
    /// Of the latency probes that the sender has read since its last, the `sent_us` of the one that took longest,
    /// and how long it has held it. Any other could hide a stall, during which that one waited unread.
    pub echo: Option<(u64, u32)>,
    pub disk_lag: DiskLag,
    pub is_busy: bool,
    pub is_slow: bool,
    /// No round trip of the sender's to another site has lately been on time.
    pub sees_only_lag: bool,
    /// Most of the sender's links lag by at least this.
    pub usual_lag_ms: u32,
    /// It has lately been swamped, and wants no lead that another can keep.
    #[serde(default, with = "since_v2::hint")]
    pub declines_to_lead: bool,
    /// How long this probe would wait behind bursts, on a link that could carry only the sender's usual output.
    #[serde(default, with = "since_v2::hint")]
    pub queue_ms: u16,
}

/// How the sender's machine is coping, and with what.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Strain {
    /// For how much of the last second its loop waited for a core.
    pub waited_percent: u8,
    pub datagrams_per_s: u32,
    /// It is out of the routes for its CPU or its disk. So entries that queue for it delay nobody, as they could on a slow link.
    pub is_straggler: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Symptom {
    RoundTrips,
    Disk,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct DiskLag {
    pub sync_ms: u32,
    /// Checkpoints count as flushes.
    pub flush_ms: u32,
}

/// "I find this server slow." It goes to that server, and to the other voters of the logs that it leads.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Suspicion {
    pub server: ServerId,
    pub symptom: Symptom,
    /// The logs that it leads in which the sender's vote counts.
    pub logs: Vec<LogId>,
}
