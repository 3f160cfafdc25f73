//! Says of each request when a shard may take it, and what becomes of it once the shard has split.
//!
//! The matches here have no default, so a new call does not compile until both have been decided.

use types::{ShardRequest, WorkshopRequest, mail::Request};

use crate::{
    QueryKind,
    messages::{Call, RegistrationStep, RequestBody},
};

pub(super) struct Class {
    pub subject: Subject,
    pub once_closed: OnceClosed,
}

/// What a request touches. [`Serving::takes`](super::serving::Serving::takes) goes by this alone.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Subject {
    /// A shard answers these even before it opens, so that it can be repaired and moved.
    History,
    /// It brings the endings that the shard owes, which even a short log can take.
    Endings,
    /// It gives out nothing of a vehicle's, and changes no key.
    Upkeep,
    /// It puts back keys that the shard has lost.
    Reinstatement,
    /// It gives a session a key, or ends one.
    Keys,
    VehiclesOrReaders,
    /// It brings reports to be saved.
    Reports,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum OnceClosed {
    /// The closed shard answers it itself.
    Stays,
    /// It concerns the sessions or their keys, so the answer names the children.
    Redirected,
    /// As for packets, the caller learns where to send the next. It must not take one child's answer for the whole,
    /// so the call itself is told to try again.
    Retried,
}

impl Class {
    pub fn of(body: &RequestBody) -> Self {
        let (subject, once_closed) = match body {
            RequestBody::Verdicts(_) => (Subject::Reports, OnceClosed::Redirected),
            RequestBody::Call { call, .. } => classify(call),
        };
        Self {
            subject,
            once_closed,
        }
    }
}

fn classify(call: &Call) -> (Subject, OnceClosed) {
    use OnceClosed::{Redirected, Retried, Stays};
    use Subject::{History, Keys, Reinstatement, Reports, Upkeep, VehiclesOrReaders};
    match call {
        Call::Inventory(_)
        | Call::Transferred { .. }
        | Call::Flush
        | Call::Compact { .. }
        | Call::MarkHistoryLost => (History, Stays),

        Call::Ping | Call::Rekey { .. } | Call::ReachSeries(_) | Call::ClearAlarms(_) => {
            (Upkeep, Redirected)
        }
        Call::Erase { .. }
        | Call::Purge { .. }
        | Call::Export(_)
        | Call::ConfirmBackup { .. }
        | Call::ConfirmCredentials(_)
        | Call::NoteLostParts { .. }
        | Call::AskForLostParts(_) => (Upkeep, Stays),

        Call::Reinstate(_) => (Reinstatement, Redirected),
        Call::Revoke { .. } | Call::ReplaceKey { .. } => (Keys, Redirected),
        Call::Register(step) => match step {
            RegistrationStep::Reserve(_)
            | RegistrationStep::Check { .. }
            | RegistrationStep::Commit { .. } => (Keys, Redirected),
            RegistrationStep::Name(_) | RegistrationStep::CheckBlocks(_) => (Keys, Stays),
        },

        Call::Query(query) => match query.kind() {
            QueryKind::Session | QueryKind::Admin => (Upkeep, Stays),
            QueryKind::Latest | QueryKind::Older | QueryKind::Feed | QueryKind::Vehicles => {
                (VehiclesOrReaders, Stays)
            }
        },
        Call::GrantNonces | Call::Inherited(_) | Call::Onward(_) => (VehiclesOrReaders, Stays),
        Call::Mail(request) => match request {
            Request::Send(_) | Request::Act { .. } => (VehiclesOrReaders, Redirected),
            Request::Follow { .. } => (VehiclesOrReaders, Stays),
            // It waits for all that a vehicle's own packet would.
            Request::Relay { .. } => (Reports, Redirected),
        },
        Call::AtShard(request) => match &**request {
            ShardRequest::EndingOf(_) => (Upkeep, Retried),
            ShardRequest::RepeatEndings { .. } => (Subject::Endings, Stays),
            ShardRequest::CountCommand { .. } => (VehiclesOrReaders, Retried),
            ShardRequest::Gateway(_) => (Reports, Retried),
            ShardRequest::Workshop(request) => match request {
                // A root goes on counting after it has closed.
                WorkshopRequest::Count { .. } => (VehiclesOrReaders, Stays),
                WorkshopRequest::Replace { .. }
                | WorkshopRequest::List { .. }
                | WorkshopRequest::Undo(_) => (VehiclesOrReaders, Retried),
            },
        },

        // These are for any replica, or for the control group. A shard's leader has nothing to do for them.
        Call::Status
        | Call::MayDiscard
        | Call::CheckIn(_)
        | Call::Settled { .. }
        | Call::StillHolds { .. }
        | Call::Change(_)
        | Call::RefuseUnlessAdded { .. }
        | Call::SplitProgress { .. } => (Upkeep, Stays),
    }
}
