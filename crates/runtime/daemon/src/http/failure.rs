//! Why a call fails, and the status and body that say so.

use api::Problem;
use axum::{
    Json,
    http::{
        HeaderValue, StatusCode,
        header::{CONNECTION, RETRY_AFTER},
    },
    response::{IntoResponse, Response},
};
use server::Refusal;

use super::audit::Reason;

pub type Reply = Result<Response, Failure>;

#[derive(Debug, thiserror::Error)]
pub enum Unavailable {
    #[error("these credentials have too many calls in progress here; try again, or ask another")]
    Busy,
    #[error(
        "too many answers here are waiting to be read; read or close yours and try again, or ask another server"
    )]
    NoRoom,
    #[error("this server is starting or stopping; try again, or ask another")]
    NotRunning,
    #[error("this server is out of service: {0}")]
    OutOfService(String),
    #[error(
        "these credentials have been revoked or replaced; `wrenfield credential issue` makes new ones"
    )]
    Revoked,
    #[error(
        "these credentials were issued in another group; `wrenfield credential issue` makes new ones"
    )]
    OtherGroup,
    #[error(
        "these credentials have expired; `wrenfield credential issue --replace` makes new ones"
    )]
    Expired,
    #[error(
        "these credentials have expired by this server's clock, but not by the group's; ask another server"
    )]
    ExpiredByOwnClock,
    #[error(
        "these credentials last longer than their issuer may give; check its clock, and get new ones"
    )]
    TooLongLived,
    #[error(
        "this server has not heard of these new credentials; ask another, or if that lasts run `wrenfield credential publish`"
    )]
    LaterKey,
    #[error(
        "these credentials ended while the call was under way, so it may or may not have been carried out; repeat it with others"
    )]
    EndedMeanwhile,
    #[error(
        "an unsafe recovery or a restore has given new reports of session {0} the numbers that these credentials withhold; have them \
         issued again with --replace, and a --since just after the reports that were lost"
    )]
    Renumbered(wire::SessionId),
    #[error("these credentials do not reach that part of the fleet")]
    OutOfScope,
    #[error("this server knows of no such shard, and so not its region; try again, or ask another")]
    UnknownRegion,
    #[error("this server has not heard that yours has been added; try again, or ask another")]
    NotAMember,
    #[error("a peer gave an answer that does not fit this call; try again, or ask another server")]
    WrongAnswer,
    #[error("{}", Refusal::NotCurrent)]
    NotCurrent,
}

#[derive(Debug, thiserror::Error)]
#[error("{}", .1.error)]
pub struct Failure(StatusCode, Problem);

impl Failure {
    pub fn new(status: StatusCode, error: impl ToString) -> Self {
        Self(
            status,
            Problem {
                error: error.to_string(),
                refusal: None,
                parts: Vec::new(),
            },
        )
    }

    pub fn of(status: StatusCode, problem: Problem) -> Self {
        Self(status, problem)
    }

    pub fn is_transient(&self) -> bool {
        self.0 == StatusCode::SERVICE_UNAVAILABLE
    }
}

impl From<Unavailable> for Failure {
    fn from(why: Unavailable) -> Self {
        let is_forbidden = matches!(
            why,
            Unavailable::Revoked
                | Unavailable::OtherGroup
                | Unavailable::Expired
                | Unavailable::TooLongLived
                | Unavailable::OutOfScope
                | Unavailable::Renumbered(_)
        );
        Self::new(
            if is_forbidden {
                StatusCode::FORBIDDEN
            } else {
                StatusCode::SERVICE_UNAVAILABLE
            },
            why,
        )
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        let status = match refusal {
            _ if refusal.is_transient() => StatusCode::SERVICE_UNAVAILABLE,
            Refusal::ArchiveDamaged { .. } => StatusCode::BAD_GATEWAY,
            Refusal::NoSuchShard(_) | Refusal::UnknownSession(_) => StatusCode::NOT_FOUND,
            Refusal::Expired { .. } | Refusal::Lost { .. } => StatusCode::GONE,
            Refusal::ForeignCursor | Refusal::BadWriter(_) => StatusCode::BAD_REQUEST,
            _ => StatusCode::CONFLICT,
        };
        Self(
            status,
            Problem {
                error: refusal.to_string(),
                refusal: Some(refusal),
                parts: Vec::new(),
            },
        )
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let is_our_own_text = self.1.refusal.is_some()
            || [StatusCode::FORBIDDEN, StatusCode::SERVICE_UNAVAILABLE].contains(&self.0);
        let mut response = (self.0, Json(&self.1)).into_response();
        if is_our_own_text {
            response.extensions_mut().insert(Reason(self.1.error));
        }
        if self.0 == StatusCode::SERVICE_UNAVAILABLE {
            // The header has only whole seconds. A refusal for overload gives milliseconds too.
            response
                .headers_mut()
                .insert(RETRY_AFTER, HeaderValue::from_static("1"));
        } else if self.0 == StatusCode::FORBIDDEN {
            // Or a revoked caller could keep its place in a pool.
            response
                .headers_mut()
                .insert(CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }
}
