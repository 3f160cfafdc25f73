//! What a gateway asks a shard to save, and what becomes of it.

use bytes::Bytes;
use directory::{since_v4, since_v4_1};
use keys::WallTime;
use serde::{Deserialize, Serialize};
use wire::{Fingerprint, MAX_REPORT_BYTES, Making, Position, SessionId};

/// The parts of a gateway's batch that are for one shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GatewayBatch {
    /// A number that the gateway chose, for the parts that have none of their own.
    pub writer: u32,
    /// Each is judged by itself.
    pub parts: Vec<GatewayPart>,
}

/// One vehicle's next reports.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GatewayPart {
    /// The vehicle's.
    pub session: SessionId,
    /// What the session has in place of a key, if it has been given to this gateway.
    pub key: Fingerprint,
    /// Where the session stands before the first of `reports`. `None` only asks for that.
    pub expected: Option<Position>,
    /// In order.
    pub reports: Vec<Bytes>,
    /// A session takes nothing from a lower number than it has seen.
    #[serde(with = "since_v4")]
    pub writer: Writer,
    /// When each of `reports` was made, if the gateway says that of any.
    #[serde(with = "since_v4_1")]
    pub made: Vec<Option<WallTime>>,
}

/// Which of a gateway's processes a part is from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Writer {
    /// [`GatewayBatch::writer`], which another process may have chosen too.
    #[default]
    OfBatch,
    /// It asks for a number, and takes the session over.
    Wanted,
    /// The session gave it this one.
    Issued(u32),
}

impl Writer {
    /// For a part of `batch`.
    pub fn number(self, batch: &GatewayBatch) -> Option<u32> {
        match self {
            Self::OfBatch => Some(batch.writer),
            Self::Wanted => None,
            Self::Issued(number) => Some(number),
        }
    }
}

impl GatewayPart {
    /// As many as a packet can have. A part is taken whole, so this bounds how far it can overdraw a quota.
    pub const MAX_REPORTS: usize = u8::MAX as usize;

    /// No session gets this far. A part that expects it is a *claim*: it is fenced by a writer of its own number too.
    pub const CLAIM: Position = Position {
        next: (1 << 40) - 1,
        hash: [0; 16],
    };

    /// The dates of 13 digits, from 2001 on. Any other is in the wrong unit, or from a clock that was never set.
    pub const DATES_MS: std::ops::Range<u64> = 1_000_000_000_000..10_000_000_000_000;

    /// Of its `nth` report, if that is saved at `date`. No report is made after it arrives, whatever a phone's clock says.
    /// The age is rounded down, as a vehicle's is, so that no report is dated before it was made.
    pub fn making(&self, nth: usize, date: WallTime) -> Making {
        let made = self.made.get(nth).copied().flatten().unwrap_or(date);
        let age_s = date.0.saturating_sub(made.0) / 1000;
        Making {
            age_s: age_s.min(Making::MAX_AGE_S.into()) as u32,
            overtaken_by: 0,
        }
    }

    /// Whether it expects [`Self::CLAIM`].
    pub fn is_a_claim(&self) -> bool {
        self.expected == Some(Self::CLAIM)
    }

    /// What is wrong with it, if no shard could take it.
    pub fn fault(&self) -> Option<String> {
        let is_bad = |it: &&Bytes| !(1..=MAX_REPORT_BYTES).contains(&it.len());
        if let Some(bad) = self.reports.iter().find(is_bad) {
            let bytes = bad.len();
            Some(format!(
                "a report is 1 to {MAX_REPORT_BYTES} bytes, and one has {bytes}"
            ))
        } else if self.reports.len() > Self::MAX_REPORTS {
            Some(format!("a part has at most {} reports", Self::MAX_REPORTS))
        } else if ![0, self.reports.len()].contains(&self.made.len()) {
            Some("`made_ms` needs a date or a null for each of its reports".into())
        } else if let Some(WallTime(bad)) =
            (self.made.iter().flatten()).find(|it| !Self::DATES_MS.contains(&it.0))
        {
            Some(format!(
                "`made_ms` is in milliseconds since 1970, and so has 13 digits, but one is {bad}; give null for an unknown date"
            ))
        } else if self.writer == Writer::Wanted && self.expected.is_some() {
            Some("it has no `writer`; a part with only a session is given one".into())
        } else {
            let lacks_a_position = self.expected.is_none() && !self.reports.is_empty();
            lacks_a_position.then(|| "a part with reports needs `next` and `hash`".into())
        }
    }
}

/// A position here is the session's own, and has committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartOutcome {
    /// All its reports are saved, and end at this position. So many of them were new.
    Saved(Position, u8),
    /// The session has other bytes, at or before the part's numbers.
    Conflict(Position),
    /// The session has not reached the part's first number.
    Gap(Position),
    /// The session has gone beyond the part's last number, so its bytes can no longer be compared.
    Passed(Position),
    /// This writer has taken over. It is a later one, unless the part is a [claim](GatewayPart::CLAIM).
    Fenced(u32),
    /// There is no such session, or it has not been given to this gateway.
    NotGiven,
    /// An operator has revoked the vehicle.
    Revoked,
    /// The vehicle must wait this many milliseconds.
    OverQuota(u32),
    /// The part may or may not be saved, and should come again after this many milliseconds.
    TryAgain(u32),
    /// The session belongs to the writer of this number, which nobody else is given.
    Claimed(#[serde(serialize_with = "since_v4::variant")] u32, Position),
    /// The session may have the part's bytes before here, but they may be another's, or lost. This try has saved nothing.
    Doubtful(#[serde(serialize_with = "since_v4::variant")] Position),
}

impl PartOutcome {
    /// For a shard that is silent, full or has split.
    pub const NOT_NOW: Self = Self::TryAgain(250);
}
