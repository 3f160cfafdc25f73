//! Why a call failed, and whether to make it again.

use std::time::Duration;

use reqwest::StatusCode;
use types::Refusal;

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// [`Client::save_batch`](crate::Client::save_batch) gives these outcomes in place of this error.
    #[error("some parts of the batch are not known to be saved")]
    Unsaved(Vec<crate::gateway::Outcome>),
    /// The server would not talk, and by our own clock the credentials are over.
    #[error(
        "these credentials have expired; `wrenfield credential issue --replace` makes new ones"
    )]
    Expired,
    /// No answer came. A command may still have been carried out.
    #[error(
        "no answer from {address}: {cause}; check that it is running, and of the same group as these credentials"
    )]
    Unreachable {
        /// Of the server that was called.
        address: String,
        /// The innermost error, such as a refused connection or a timeout.
        cause: String,
    },
    /// The server showed a certificate that the caller's credentials list as ended.
    #[error(
        "the server at {address} is running, but its certificate has been revoked or replaced; if it has been given \
         a new one, see that it has restarted, and that your revoked.txt is the latest"
    )]
    Distrusted {
        /// Of the server that was called.
        address: String,
    },
    /// The group understood, and said no.
    #[error(transparent)]
    Refused(Refusal),
    /// The server turned the call down itself, as it does a malformed one or one beyond the caller's role.
    #[error("{address} answered {status}: {message}")]
    Rejected {
        /// Of the server that was called.
        address: String,
        /// The HTTP status.
        status: u16,
        /// The server's own explanation.
        message: String,
    },
    /// The call succeeded, but its answer is not of the form expected.
    #[error("cannot read the answer from {address}: {cause}; is it running another version?")]
    Unreadable {
        /// Of the server that was called.
        address: String,
        /// What was wrong with the JSON.
        cause: serde_json::Error,
    },
}

impl Error {
    /// How long to wait before asking any server again, if the group is overloaded.
    pub fn retry_after(&self) -> Option<Duration> {
        let Self::Refused(refusal) = self else {
            return None;
        };
        refusal.retry_after()
    }

    /// Whether the same call may work later, or at another server.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Unreachable { .. } | Self::Distrusted { .. } => true,
            Self::Refused(refusal) => refusal.is_transient(),
            Self::Rejected { status, .. } => *status == StatusCode::SERVICE_UNAVAILABLE,
            Self::Unreadable { .. } | Self::Expired | Self::Unsaved(_) => false,
        }
    }
}
