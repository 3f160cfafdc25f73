//! The kinds of answer that a handler can expect.
//!
//! An answer comes from a peer, so its kind is no invariant of this server. One of another kind is a reason to try again.

use api::{InitialVoters, Progress};
use server::{Answer, FeedPage, GroupStatus, Namesake, Page, Span, Summary, VehiclePage, mail};
use types::{ListedReplacement, PartOutcome, ShardAnswer};
use wire::ShardId;

use super::failure::Unavailable;

pub trait Expected: Sized {
    fn from_answer(answer: Answer) -> Result<Self, Unavailable>;
}

macro_rules! expect {
    ($($kind:ty: $pattern:pat => $value:expr,)*) => {$(
        impl Expected for $kind {
            fn from_answer(answer: Answer) -> Result<Self, Unavailable> {
                match answer {
                    $pattern => Ok($value),
                    _ => Err(Unavailable::WrongAnswer),
                }
            }
        }
    )*};
}

expect! {
    Page: Answer::Reports(it) => it,
    Option<Summary>: Answer::Summary(it) => it,
    Vec<Namesake>: Answer::Found(it) => it,
    FeedPage: Answer::Feed(it) => it,
    Vec<ShardId>: Answer::Roots(it) => it,
    GroupStatus: Answer::Status(it) => *it,
    InitialVoters: Answer::InitialVoters(incarnations) => Self { incarnations },
    Progress: Answer::WaitingFor(waiting_for) => Self { waiting_for },
    Span: Answer::Span(it) => it,
    VehiclePage: Answer::Vehicles(it) => it,
    Vec<ListedReplacement>: Answer::OfShard(ShardAnswer::Replacements(it)) => it,
    Vec<PartOutcome>: Answer::OfShard(ShardAnswer::Parts(it)) => it,
    types::Ending: Answer::OfShard(ShardAnswer::Ending(it)) => *it,
    bool: Answer::OfShard(ShardAnswer::Repeated(it)) => it,
    mail::ShardCounts: Answer::OfShard(ShardAnswer::Counts(it)) => it,
    mail::Answer: Answer::Mail(it) => it,
}
