//! What one server has done since it started, or since it came back from a failure of its disk.

use serde::{Deserialize, Serialize};

/// The answer to `GET /v1/counters`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Counters {
    /// Acks, handshakes, and dropped input by reason.
    pub server: types::Counters,
    /// Its traffic with vehicles.
    pub socket: SocketCounters,
    /// Its traffic with other servers.
    pub peers: PeerCounters,
    /// Includes how far each repair has got.
    pub storage: types::StorageStatus,
    /// How often its main loop has run.
    pub turns: u64,
    /// What it has cost its machine.
    pub process: ProcessCounters,
    /// What its machine allows it. `None` from release 0.1.0.
    #[serde(default)]
    pub host: Option<HostCounters>,
}

/// What a server's machine may withhold without any error.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostCounters {
    /// The kernel's buffer for vehicles' datagrams, which is twice what it granted.
    pub receive_buffer_bytes: u64,
    /// Likewise for replies.
    pub send_buffer_bytes: u64,
    /// Datagrams that the kernel dropped before the server could read them. It wraps at 2³².
    pub kernel_dropped: u64,
    /// The limit on open files.
    pub max_open_files: u64,
    /// Lines of the log that its reader did not take.
    pub log_lines_dropped: u64,
    /// Why no proof is kept with which it would count at once after a restart.
    pub no_restart_proof: Option<String>,
    /// `wrenfield announce` cannot reach BIRD, or has seen that every BGP session of some address family is down.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unrouted: bool,
}

impl HostCounters {
    /// What a server asks for, each way.
    pub const BUFFER_BYTES: u64 = 16 << 20;
    /// With a lower limit, callers get fewer connections.
    pub const ENOUGH_OPEN_FILES: u64 = 16_384;

    /// Whether `net.core.rmem_max` or `wmem_max` has cut a buffer.
    pub fn has_small_buffers(&self) -> bool {
        self.receive_buffer_bytes.min(self.send_buffer_bytes) < 2 * Self::BUFFER_BYTES
    }
}

/// The whole process, through any failures of its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessCounters {
    /// Since 1970, by the server's wall clock. It changes only with a restart.
    pub started_ms: u64,
    /// User and system.
    pub cpu_us: u64,
    /// The most memory that it has had resident.
    pub peak_rss_bytes: u64,
}

/// The vehicles' UDP socket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SocketCounters {
    /// Datagrams that the kernel took.
    pub replies_sent: u64,
    /// Refused by the kernel: its buffer was full, or there was no route.
    pub replies_dropped: u64,
    /// Health probes from routers.
    pub probes: u64,
    /// Behind a router: dropped for coming from somewhere else.
    pub not_from_router: u64,
    /// Behind a router: dropped for having no valid PROXY header.
    pub bad_proxy_header: u64,
}

/// Frames between servers. Bytes include length prefixes, but not TLS or file copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerCounters {
    /// Peers with an open connection right now.
    pub connected: u64,
    /// Attempts to connect to a peer.
    pub dials: u64,
    /// Callers that were not servers of this group, or had been removed from it.
    pub refused: u64,
    /// Includes the empty frames that only say that a frame arrived.
    pub messages_sent: u64,
    /// The total length of the frames sent.
    pub bytes_sent: u64,
    /// Counted as `messages_sent` is.
    pub messages_received: u64,
    /// The total length of the frames received.
    pub bytes_received: u64,
    /// Never sent, because the peer was too slow or out of reach.
    pub messages_dropped: u64,
}
