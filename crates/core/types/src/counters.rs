//! What a server has done since it started. Bad input is counted here, and never logged.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// One server's totals since it started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Datagrams of any kind from vehicles, or from anyone else.
    pub datagrams: u64,
    /// Acks that said "saved", now or already.
    pub acks: u64,
    /// Reports that those acks said were saved now.
    pub reports_saved: u64,
    /// Welcomes that carried a key.
    pub handshakes: u64,
    /// To other servers. One frame carries many messages.
    pub frames_sent: u64,
    /// The total length of those frames.
    pub frame_bytes_sent: u64,
    /// What has crossed to or from other sites. It is all zeros from release 0.3.0.
    #[serde(default)]
    pub bytes_between_sites: crate::BetweenSites,
    /// Entries that shards led from here have proposed, not counting those with only a probe. Replays must not add to it.
    pub entries_proposed: u64,
    /// Queries and pages of the feed that callers have asked of this server.
    pub queries: u64,
    /// Those that it told to try again because there were too many, here or further on.
    pub queries_refused: u64,
    /// Input that saved nothing, by reason.
    pub dropped: BTreeMap<Dropped, u64>,
    /// They are empty from release 0.3.0.
    #[serde(default)]
    pub latencies: crate::Latencies,
    /// Only the metrics give this: for how long the loop has neither run nor chosen to sleep.
    #[serde(skip)]
    pub waited_for_core: std::time::Duration,
    /// Likewise: elections that this server has won in place of a leader that did not hand over.
    #[serde(skip)]
    pub elections: u64,
    /// Likewise: those of them whose former leader turned out to be less than a second late.
    #[serde(skip)]
    pub needless_elections: u64,
    /// Likewise: appends that it has passed on to the other voter of its site.
    #[serde(skip)]
    pub appends_relayed: u64,
    /// Likewise: how often a shard that it leads has gone back to sending reports to its light voters.
    #[serde(skip)]
    pub light_voter_wakes: u64,
    /// Likewise: how many commands have entered each state in shards led from here.
    #[serde(skip)]
    pub commands: BTreeMap<crate::mail::State, u64>,
}

/// Why a datagram or a frame saved nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Dropped {
    /// Not a datagram of our protocol.
    Malformed,
    /// Longer than its kind of datagram may be.
    Oversized,
    /// Its tag did not verify. A ticket from before a fresh rekey looks the same, so it was sent a hint.
    Forged,
    /// Its ticket's time is over. It was answered with a hint.
    Expired,
    /// Its key has been replaced. It was told the epoch in force.
    Stale,
    /// Under a key that this server does not have yet.
    UnknownKey,
    /// A late copy of a packet that this server has already handled, or a retry of a packet or a hello that it is working on.
    Replayed,
    /// Under the key of a handshake that another has replaced.
    Superseded,
    /// From a vehicle that an operator has revoked.
    Revoked,
    /// Ahead of a report that never came.
    Gap,
    /// Refused with a time to retry.
    Busy,
    /// Its vehicle has saved all that the quota allows for now. It was told when to retry.
    OverQuota,
    /// Likewise, because its shard's disks are nearly full.
    DiskFull,
    /// Its shard gave no verdict in time.
    Unanswered,
    /// This server has no time or no nonces yet.
    NotReady,
    /// A hello that this group's root did not certify.
    Stranger,
    /// A hello that came under load, and was answered with a cookie.
    NeedsCookie,
    /// A hello for a handshake key that has been replaced. It was told the new one.
    OldHandshakeKey,
    /// A frame from a peer that could not be read, or from a removed one.
    BadFrame,
    /// A directory that no honest server would send.
    InvalidDirectory,
    /// Entries for a shard's log that no honest leader would send.
    InvalidEntry,
}

impl Counters {
    /// Counts one more input as dropped.
    pub fn count(&mut self, reason: Dropped) {
        *self.dropped.entry(reason).or_default() += 1;
    }
}
