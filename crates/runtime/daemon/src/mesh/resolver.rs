//! Host names, looked up away from the loop: `getaddrinfo` can block for seconds.

use std::{
    collections::HashMap,
    net::{SocketAddr, ToSocketAddrs},
    sync::mpsc::{Receiver, SyncSender, sync_channel},
    thread,
    time::Duration,
};

use tracing::warn;

/// A name in use is looked up again this often, so that a peer which moved is found.
const REFRESH_EVERY: Duration = Duration::from_secs(5);
/// A name that does not fit is asked for again at its next refresh.
const MAX_WAITING: usize = 1024;

#[derive(Default)]
pub struct Resolver {
    /// One entry for each name that the directory has held.
    names: HashMap<String, Name>,
    /// Started by the first name, so a group of plain addresses never pays for the thread.
    lookups: Option<Lookups>,
}

#[derive(Default)]
struct Name {
    addresses: Vec<SocketAddr>,
    refresh_at: Duration,
}

struct Lookups {
    questions: SyncSender<String>,
    answers: Receiver<(String, Vec<SocketAddr>)>,
}

impl Resolver {
    /// What is known of `host_port` right now. Each call gives the next of a name's addresses, so
    /// that a dead one is not the only one tried.
    pub fn resolve(&mut self, host_port: &str, now: Duration) -> Option<SocketAddr> {
        if let Ok(address) = host_port.parse() {
            return Some(address);
        }
        let lookups = self.lookups.get_or_insert_with(Lookups::start);
        for (host_port, addresses) in lookups.answers.try_iter() {
            self.names.entry(host_port).or_default().addresses = addresses;
        }
        let name = self.names.entry(host_port.into()).or_default();
        if now >= name.refresh_at {
            name.refresh_at = now + REFRESH_EVERY;
            lookups.questions.try_send(host_port.into()).ok();
        }
        let address = *name.addresses.first()?;
        name.addresses.rotate_left(1);
        Some(address)
    }
}

impl Lookups {
    fn start() -> Self {
        let (questions, asked) = sync_channel::<String>(MAX_WAITING);
        let (answer, answers) = sync_channel(MAX_WAITING);
        let look_up = move || {
            for host_port in asked {
                match host_port.to_socket_addrs() {
                    Ok(addresses) => drop(answer.send((host_port, addresses.collect()))),
                    Err(error) => warn!(host_port, %error, "cannot look up a peer's address"),
                }
            }
        };
        thread::Builder::new()
            .name("resolver".into())
            .spawn(look_up)
            .expect("a thread can be started");
        Self { questions, answers }
    }
}
