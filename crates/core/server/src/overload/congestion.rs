//! How late frames are everywhere, as when the whole network or every machine is overloaded.
//!
//! Silence and lag then say nothing about any one server. To act on them would add connections, elections and
//! resends, which make frames later still. So timeouts grow with congestion, and nobody is suspected during it.
//!
//! Each server tells its neighbours the median lag of its links, and congestion is the median of what they tell it.
//! So a slow server or site is not congestion, to itself or to anyone else, and nor is a dead one.

use std::time::Duration;

use directory::SiteId;
use types::Priority;

/// A report crosses a leader's link twice, so less lag than this leaves a near one's wait under 250 ms.
pub(crate) const MIN_LAG: Duration = Duration::from_millis(75);
/// A request to a new peer takes this many round trips, with the handshakes of TCP and TLS, and the commit.
const ROUND_TRIPS: u32 = 4;
/// So no timeout grows by more than 8 s, whatever neighbours say.
const MAX_LAG: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default)]
pub(crate) struct Congestion {
    /// The lag that most servers see on most of their links.
    lag: Duration,
    /// And that this one does.
    own_lag: Duration,
}

impl Congestion {
    pub fn among(neighbours: impl Iterator<Item = (SiteId, Duration)>, own_lag: Duration) -> Self {
        let lag = reached_by_most(neighbours).min(MAX_LAG);
        Self { lag, own_lag }
    }

    /// Whether even the last class of bulk would give way, on this server's link or on most. Bytes are then not free.
    pub fn is_link_full(self) -> bool {
        self.lag.max(self.own_lag) > Priority::Copies.target()
    }

    pub fn lag(self) -> Duration {
        self.lag
    }

    /// What to add to a timeout that waits for a peer.
    pub fn allowance(self) -> Duration {
        self.lag * ROUND_TRIPS
    }

    /// Whether the usual link lags enough to be called slow.
    pub fn is_severe(self) -> bool {
        self.lag > MIN_LAG
    }
}

/// The lag that most sites reach. One site may hold most of a server's neighbours, and its uplink would speak for all of them.
pub(crate) fn reached_by_most(lags: impl Iterator<Item = (SiteId, Duration)>) -> Duration {
    let mut lags = Vec::from_iter(lags);
    lags.sort_unstable();
    let sites = lags.chunk_by(|a, b| a.0 == b.0);
    let mut by_site = Vec::from_iter(sites.filter_map(lower_median).map(|&(_, lag)| lag));
    by_site.sort_unstable();
    lower_median(&by_site).copied().unwrap_or_default()
}

/// Half is not most.
fn lower_median<T>(sorted: &[T]) -> Option<&T> {
    sorted.get(sorted.len().checked_sub(1)? / 2)
}
