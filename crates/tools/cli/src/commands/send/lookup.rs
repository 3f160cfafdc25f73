//! Finds the group's addresses while the vehicle goes on taking reports. One that starts out of coverage has no DNS.

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::mpsc::{self, Receiver},
    thread,
    time::Duration,
};

use anyhow::ensure;

const RETRY_AFTER: Duration = Duration::from_millis(500);

pub struct Lookup {
    address: String,
    tries: Receiver<io::Result<Vec<SocketAddr>>>,
    /// Why it has no addresses yet.
    failure: Option<String>,
}

impl Lookup {
    pub fn start(address: String) -> anyhow::Result<Self> {
        let parts = address.rsplit_once(':');
        ensure!(
            parts.is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok()),
            "cannot resolve {address}; give the group's address as --to HOST:PORT"
        );
        let resolve = |it: &str| it.to_socket_addrs().map(Vec::from_iter);
        Ok(Self::with(address, resolve))
    }

    fn with(
        address: String,
        mut resolve: impl FnMut(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
    ) -> Self {
        let (sender, tries) = mpsc::sync_channel(1);
        if let Ok(literal) = address.parse() {
            sender.send(Ok(vec![literal])).expect("it has room");
        } else {
            let name = address.clone();
            // One try can take many seconds.
            thread::spawn(move || {
                loop {
                    let found = resolve(&name);
                    let is_found = found.is_ok();
                    if sender.send(found).is_err() || is_found {
                        return;
                    }
                    thread::sleep(RETRY_AFTER);
                }
            });
        }
        Self {
            address,
            tries,
            failure: Some("the name server has not answered".into()),
        }
    }

    /// Gives the addresses once, when they have been found.
    pub fn poll(&mut self) -> Option<Vec<SocketAddr>> {
        let found = self.tries.try_recv().ok()?;
        self.failure = found.as_ref().err().map(io::Error::to_string);
        found.ok()
    }

    /// `None` once the addresses have been given.
    pub fn failure(&self) -> Option<String> {
        let (address, why) = (&self.address, self.failure.as_ref()?);
        Some(format!(
            "cannot resolve {address} ({why}); check --to, and this vehicle's coverage"
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 3003.
    #[test]
    fn a_name_is_looked_up_again_until_it_is_found() {
        let group = vec![SocketAddr::from(([127, 0, 0, 1], 7100))];
        let mut answers = vec![Ok(group.clone()), Err(io::Error::other("no coverage"))];
        let mut lookup = Lookup::with("ingest:7100".into(), move |_| answers.pop().unwrap());
        let mut failures = Vec::new();
        let found = loop {
            match lookup.poll() {
                Some(found) => break found,
                None => failures.extend(lookup.failure()),
            }
            thread::sleep(Duration::from_millis(10));
        };

        assert_eq!((found, lookup.failure()), (group, None));
        assert!(failures.last().unwrap().contains("no coverage"));
    }
}
