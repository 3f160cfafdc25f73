//! Chooses among the addresses of a host name.
//!
//! The HTTP library moves on only from an address that refuses the connection. One that is silent, as a dead machine or
//! a paused server is, would take all of every call's time.

use std::{
    collections::HashMap,
    net::SocketAddr,
    sync::{Mutex, MutexGuard},
    time::{Duration, Instant},
};

use tokio::{net, task::JoinSet, time};

/// Each address has a head start over the next, as in RFC 8305, and all have been tried within this.
const STAGGER_IN_ALL: Duration = Duration::from_millis(500);
/// The name is then looked up again, in case it has moved.
const CHOICE_LASTS: Duration = Duration::from_secs(30);

/// When each name was looked up, and what was chosen.
type Choices = HashMap<String, (Instant, Option<SocketAddr>)>;

#[derive(Default)]
pub struct Names(Mutex<Choices>);

impl Names {
    /// An address at which a server has answered. `None` if there is nothing to choose, and the name will do.
    pub async fn choose(&self, host_port: &str, http: &reqwest::Client) -> Option<SocketAddr> {
        if host_port.parse::<SocketAddr>().is_ok() {
            return None;
        }
        let known = self.choices().get(host_port).copied();
        if let Some((_, chosen)) = known.filter(|(at, _)| at.elapsed() < CHOICE_LASTS) {
            return chosen;
        }
        let mut addresses = Vec::from_iter(net::lookup_host(host_port).await.ok()?);
        // A caller stays with one server for as long as it answers.
        addresses.sort_by_key(|it| Some(*it) != known.and_then(|(_, chosen)| chosen));
        let chosen = match addresses.len() {
            ..2 => None,
            _ => first_to_answer(addresses, http).await,
        };
        self.choices()
            .insert(host_port.into(), (Instant::now(), chosen));
        chosen
    }

    /// The next call chooses again.
    pub fn forget(&self, host_port: &str) {
        self.choices().remove(host_port);
    }

    fn choices(&self) -> MutexGuard<'_, Choices> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

/// It asks for health, since the call itself may be a command, which must go to one server alone.
async fn first_to_answer(addresses: Vec<SocketAddr>, http: &reqwest::Client) -> Option<SocketAddr> {
    let stagger = STAGGER_IN_ALL / addresses.len() as u32;
    let mut probes = JoinSet::new();
    for (nth, address) in (0..).zip(addresses) {
        let probe = http.get(format!("https://{address}/v1/health"));
        probes.spawn(async move {
            time::sleep(stagger * nth).await;
            let status = probe.send().await.ok()?.status();
            (!status.is_server_error()).then_some(address)
        });
    }
    loop {
        if let Ok(Some(address)) = probes.join_next().await? {
            return Some(address);
        }
    }
}
