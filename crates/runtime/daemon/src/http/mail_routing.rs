//! Takes a call about many mailboxes to those that the group has, so that a vehicle which it has lost fails no other.

use directory::LogId;
use server::{
    Refusal, Request,
    mail::{self, Outcome, Refused},
};

use super::{caller::Caller, failure::Failure, routing};

/// The answer has an outcome for each vehicle, in order of session.
pub async fn ask_each(
    caller: &Caller,
    mut request: mail::Request,
) -> Result<mail::Answer, Failure> {
    let sessions = request.vehicles();
    let shards = routing::shards_of(caller, &sessions).await?;
    let directory = caller.directory()?;
    let (unknown, given_up) = match request {
        mail::Request::Relay { .. } => (Refused::NotGiven, Some(Refused::VehicleRevoked)),
        mail::Request::Send(_) => (Refused::UnknownVehicle, Some(Refused::VehicleRevoked)),
        // No reason for one vehicle says that nothing is known of its commands.
        mail::Request::Act { .. } | mail::Request::Follow { .. } => (Refused::UnknownVehicle, None),
    };
    let refusal = |(&session, shard)| {
        let refused = match shard {
            Ok(shard) => given_up.filter(|_| directory.layout.lacks_an_heir(LogId::Shard(shard))),
            Err(Refusal::NoSuchShard(_)) => Some(unknown),
            Err(_) => None,
        };
        refused.is_some().then(|| Outcome {
            session,
            commands: Vec::new(),
            refused,
        })
    };
    let mut refusals = Vec::from_iter(sessions.iter().zip(shards).filter_map(refusal));
    refusals.sort_by_key(|it| it.session);
    request.retain(|session| (refusals.binary_search_by_key(&session, |it| it.session)).is_err());
    let mut answer = match refusals.len() < sessions.len() {
        true => caller.ask(Request::Mail(request)).await?,
        false => mail::Answer::default(),
    };
    answer.outcomes.extend(refusals);
    answer.outcomes.sort_by_key(|it| it.session);
    Ok(answer)
}
