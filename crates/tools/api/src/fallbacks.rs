//! Takes a query to another server when its own is dead, silent or cut off.
//!
//! A server that is only overloaded still answers, if only to refuse, so this adds nothing to an overload.

use std::{
    collections::HashMap,
    pin::pin,
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use tokio::time::{self, Instant};
use types::Refusal;

use crate::Error;

/// A server that has been asked, and has answered no query for this long, is *silent*. A failover takes about as long.
const SILENT_AFTER: Duration = Duration::from_millis(500);
/// It is passed over until this long after it was asked, and then has another chance.
const SILENT_UNTIL: Duration = Duration::from_secs(10);
/// Two sites may be dark together.
const MAX_SERVERS: usize = 3;

/// For each address, when it was first asked since its last answer. A client's clones share it.
#[derive(Default)]
pub struct Silences(Mutex<HashMap<String, Instant>>);

impl Silences {
    /// The first answer of any server in `addresses`, which are in order of preference. There is at least one.
    pub async fn ask<'a, T, F: Future<Output = Result<T, Error>>>(
        &self,
        addresses: &[&'a str],
        ask: impl Fn(&'a str) -> F,
    ) -> Result<T, Error> {
        let usable = addresses.iter().copied().filter(|it| !self.is_silent(it));
        let mut chosen = Vec::from_iter(usable.take(MAX_SERVERS));
        if chosen.is_empty() {
            chosen.extend(addresses.iter().take(MAX_SERVERS));
        }
        self.ask_in_turn(&chosen, &ask).await
    }

    /// The first is not given up when the next is asked, since the query may simply be a slow one.
    async fn ask_in_turn<'a, T, F: Future<Output = Result<T, Error>>>(
        &self,
        addresses: &[&'a str],
        ask: &impl Fn(&'a str) -> F,
    ) -> Result<T, Error> {
        let (&address, others) = addresses.split_first().expect("there is one");
        self.on_asked(address);
        let mut first = pin!(async {
            let outcome = ask(address).await;
            if is_an_answer(&outcome) {
                self.since().remove(address);
            }
            outcome
        });
        if others.is_empty() {
            return first.await;
        }
        let mut rest = pin!(async { Box::pin(self.ask_in_turn(others, ask)).await });
        let rest_if_silent = async {
            time::sleep(SILENT_AFTER).await;
            while !self.is_silent(address) {
                self.on_asked(address);
                time::sleep(SILENT_AFTER / 5).await;
            }
            (&mut rest).await
        };
        let (outcome, is_first) = tokio::select! {
            outcome = &mut first => (outcome, true),
            outcome = rest_if_silent => (outcome, false),
        };
        match is_first {
            _ if is_an_answer(&outcome) => outcome,
            true => rest.await,
            false => first.await,
        }
    }

    fn on_asked(&self, address: &str) {
        let mut since = self.since();
        if since
            .get(address)
            .is_none_or(|it| it.elapsed() >= SILENT_UNTIL)
        {
            since.insert(address.into(), Instant::now());
        }
    }

    fn is_silent(&self, address: &str) -> bool {
        let since = self.since().get(address).copied();
        since.is_some_and(|it| (SILENT_AFTER..SILENT_UNTIL).contains(&it.elapsed()))
    }

    fn since(&self) -> MutexGuard<'_, HashMap<String, Instant>> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

/// Whether another server would say the same.
fn is_an_answer<T>(outcome: &Result<T, Error>) -> bool {
    match outcome {
        Err(Error::Refused(refusal)) => {
            !matches!(refusal, Refusal::Unavailable(_) | Refusal::NotCurrent)
        }
        Err(error) => !error.is_transient(),
        Ok(_) => true,
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::RefCell, future::pending};

    use super::*;

    /// Each server acts as it is named. Gives whoever answered, and all that were asked.
    async fn ask(silences: &Silences, servers: &[&'static str]) -> (Option<&'static str>, String) {
        let asked = RefCell::new(Vec::new());
        let ask = async |server| {
            asked.borrow_mut().push(server);
            match server {
                "dark" => pending().await,
                "cut-off" => Err(Error::Refused(Refusal::Unavailable(
                    directory::LogId::Control,
                ))),
                "busy" => Err(Error::Refused(Refusal::OVERLOADED)),
                "slow" => {
                    while asked.borrow().len() < 2 {
                        time::sleep(SILENT_AFTER / 5).await;
                    }
                    Ok(server)
                }
                _ => Ok(server),
            }
        };
        let answer = silences.ask(servers, ask).await;
        (answer.ok(), asked.take().join(" "))
    }

    #[tokio::test]
    async fn a_query_goes_on_from_a_server_that_cannot_answer_but_not_from_one_that_is_busy() {
        for (servers, answer, asked) in [
            (&["well", "other"][..], Some("well"), "well"),
            (&["busy", "well"], None, "busy"),
            (
                &["cut-off", "dark", "well"],
                Some("well"),
                "cut-off dark well",
            ),
            (&["slow", "cut-off"], Some("slow"), "slow cut-off"),
            (&["cut-off"; 9], None, "cut-off cut-off cut-off"),
        ] {
            assert_eq!(
                ask(&Silences::default(), servers).await,
                (answer, asked.into())
            );
        }
    }

    #[tokio::test]
    async fn a_silent_server_holds_up_only_the_first_query() {
        let (silences, servers) = (Silences::default(), ["dark", "well"]);
        assert_eq!(ask(&silences, &servers).await.1, "dark well");
        assert_eq!(ask(&silences, &servers).await.1, "well");
    }
}
