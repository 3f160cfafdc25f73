//! Host names, looked up away from the loop: `getaddrinfo` can block for seconds.

use std::{
    collections::HashMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    thread::{self, JoinHandle},
    time::Duration,
};

use tracing::warn;

/// A name in use is looked up again this often, so that a peer which moved is found.
const REFRESH_EVERY: Duration = Duration::from_secs(5);

pub struct Resolver {
    /// One entry for each name that the directory has held.
    names: HashMap<String, Name>,
    look_up: fn(&str) -> io::Result<Vec<SocketAddr>>,
}

#[derive(Default)]
struct Name {
    /// The first is the next to try.
    addresses: Vec<SocketAddr>,
    refresh_at: Duration,
    /// At most one at a time, and on a thread of its own, so that a name which times out delays no other.
    lookup: Option<JoinHandle<io::Result<Vec<SocketAddr>>>>,
}

impl Default for Resolver {
    fn default() -> Self {
        Self {
            names: HashMap::new(),
            look_up: |host_port| Ok(host_port.to_socket_addrs()?.collect()),
        }
    }
}

impl Resolver {
    /// What is known of `host_port` right now. Each call gives the next of a name's addresses, so
    /// that a dead one is not the only one tried.
    pub fn resolve(&mut self, host_port: &str, now: Duration) -> Option<SocketAddr> {
        if let Ok(address) = host_port.parse() {
            return Some(address);
        }
        let complain = |error| warn!(host_port, %error, "cannot look up a peer's address");
        let name = self.names.entry(host_port.into()).or_default();
        if let Some(lookup) = name.lookup.take_if(|it| it.is_finished()) {
            let found = lookup.join().expect("a lookup does not panic");
            found.map_or_else(complain, |it| name.learn(it));
        }
        if now >= name.refresh_at && name.lookup.is_none() {
            name.refresh_at = now + REFRESH_EVERY;
            let (look_up, asked) = (self.look_up, host_port.to_owned());
            let thread = thread::Builder::new().name("resolver".into());
            name.lookup = thread.spawn(move || look_up(&asked)).map_err(complain).ok();
        }
        let address = *name.addresses.first()?;
        name.addresses.rotate_left(1);
        Some(address)
    }
}

impl Name {
    /// New addresses go first. The rest keep their turns, or the last of many would never have one.
    fn learn(&mut self, mut found: Vec<SocketAddr>) {
        found.sort_by_key(|new| self.addresses.iter().position(|it| it == new));
        self.addresses = found;
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, time::Instant};

    use super::*;

    fn resolver() -> Resolver {
        Resolver {
            look_up: |name| {
                while name.starts_with("dead") {
                    thread::park();
                }
                Ok((1..=8).map(|it| ([127, 0, 0, it], 1).into()).collect())
            },
            ..Resolver::default()
        }
    }

    /// Resolves `live:1`, and waits for any lookup that this has begun.
    fn resolve_live(resolver: &mut Resolver, now: Duration) -> Option<SocketAddr> {
        let (address, began) = (resolver.resolve("live:1", now), Instant::now());
        while !resolver.names["live:1"]
            .lookup
            .iter()
            .all(JoinHandle::is_finished)
        {
            assert!(began.elapsed().as_secs() < 120, "the lookup never ends");
            thread::sleep(Duration::from_millis(1));
        }
        address
    }

    #[test]
    fn a_name_that_is_never_answered_holds_up_no_other() {
        let mut resolver = resolver();
        assert_eq!(resolver.resolve("dead:1", Duration::ZERO), None);
        resolve_live(&mut resolver, Duration::ZERO);
        assert!(resolve_live(&mut resolver, Duration::ZERO).is_some());
    }

    #[test]
    fn every_address_has_a_turn_though_the_name_is_refreshed_between_dials() {
        let mut resolver = resolver();
        let tried = (0..=8).filter_map(|nth| resolve_live(&mut resolver, REFRESH_EVERY * nth));
        assert_eq!(BTreeSet::from_iter(tried).len(), 8);
    }
}
