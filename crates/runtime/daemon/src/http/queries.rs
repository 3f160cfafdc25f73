//! Asks the loop a query for a handler that may wait out an overload.

use server::{Query, Refusal, Request};
use tokio::time;

use super::{answers::Expected, caller::Caller, failure::Failure};

/// A stream that has begun cannot be refused, so in an overload it waits as a client would, up to this many times a page.
pub const MAX_WAITS: usize = 40;

pub async fn ask<T: Expected>(caller: &Caller, query: Query, waits: usize) -> Result<T, Failure> {
    Ok(try_ask(caller, query, waits).await??)
}

/// In an overload it waits for as long as it is told to, and asks again, up to `waits_left` times.
pub async fn try_ask<T: Expected>(
    caller: &Caller,
    query: Query,
    mut waits_left: usize,
) -> Result<Result<T, Refusal>, Failure> {
    loop {
        let answer = caller.try_ask(Request::Query(query)).await?;
        let wait = answer.as_ref().err().and_then(Refusal::retry_after);
        match wait.filter(|_| waits_left > 0) {
            Some(wait) => time::sleep(wait).await,
            None => return Ok(answer),
        }
        waits_left -= 1;
    }
}
