//! What has become of each part of a gateway's batch.

use serde::{Deserialize, Serialize};
use types::PartOutcome;
use wire::Position;

/// What has become of one part. Only `Saved` says that its reports are safe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum Outcome {
    /// Its reports are on 3 servers in 2 sites, and the session stands just after them.
    Saved(Standing),
    /// The session has other bytes, at or before the part's numbers.
    Conflict(Standing),
    /// The session has not reached the part's first number.
    Gap(Standing),
    /// The session has gone beyond the part's last number, so its bytes can no longer be compared.
    Passed(Standing),
    /// A later run of the gateway has taken the session over.
    Fenced {
        /// That run's.
        writer: u32,
    },
    /// There is no such session, or it has not been given to this gateway.
    NotGiven,
    /// An operator has revoked the vehicle.
    Revoked,
    /// The vehicle has used its quota.
    OverQuota {
        /// When the same part should come again.
        retry_after_ms: u32,
    },
    /// Its reports may or may not be saved.
    TryAgain {
        /// When the same part should come again.
        retry_after_ms: u32,
    },
    /// The session has been taken over for the caller.
    Claimed {
        /// To give with each later part of that session. No other process has it.
        writer: u32,
        /// Where its first part belongs.
        #[serde(flatten)]
        at: Standing,
    },
    /// The session has the part's bytes up to here, but they may be another's, or lost. This try has saved nothing.
    Doubtful(Standing),
}

/// Where a session stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The sequence number of its next report.
    pub next: u64,
    /// Of all its reports before that.
    pub hash: RunningHash,
}

/// See [`Position::hash`]. In JSON it is hex.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunningHash(#[serde(with = "hex")] pub [u8; 16]);

impl From<Standing> for Position {
    fn from(Standing { next, hash }: Standing) -> Self {
        Self { next, hash: hash.0 }
    }
}

impl From<PartOutcome> for Outcome {
    fn from(outcome: PartOutcome) -> Self {
        let standing = |Position { next, hash }| Standing {
            next,
            hash: RunningHash(hash),
        };
        match outcome {
            PartOutcome::Saved(at, _) => Self::Saved(standing(at)),
            PartOutcome::Conflict(at) => Self::Conflict(standing(at)),
            PartOutcome::Gap(at) => Self::Gap(standing(at)),
            PartOutcome::Passed(at) => Self::Passed(standing(at)),
            PartOutcome::Fenced(writer) => Self::Fenced { writer },
            PartOutcome::Claimed(writer, at) => Self::Claimed {
                writer,
                at: standing(at),
            },
            PartOutcome::Doubtful(at) => Self::Doubtful(standing(at)),
            PartOutcome::NotGiven => Self::NotGiven,
            PartOutcome::Revoked => Self::Revoked,
            PartOutcome::OverQuota(retry_after_ms) => Self::OverQuota { retry_after_ms },
            PartOutcome::TryAgain(retry_after_ms) => Self::TryAgain { retry_after_ms },
        }
    }
}
