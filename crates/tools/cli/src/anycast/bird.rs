//! BIRD's control socket, which takes the same commands as `birdc`.

use std::{
    collections::BTreeSet,
    io::{BufRead, BufReader, Write},
    os::unix::net::UnixStream,
    path::Path,
    time::Duration,
};

use anyhow::{Context, bail};
use config::anycast::Family;

use super::Route;

/// Well within the unit's watchdog, so that a hung BIRD is reported as such.
const TIMEOUT: Duration = Duration::from_millis(500);

pub struct Bird(BufReader<UnixStream>);

impl Bird {
    pub fn connect(socket: &Path) -> anyhow::Result<Self> {
        let stream = UnixStream::connect(socket).with_context(|| {
            format!(
                "cannot reach BIRD at {}; start it, and run this in its group, or name its socket with --bird-socket",
                socket.display()
            )
        })?;
        stream.set_read_timeout(Some(TIMEOUT))?;
        stream.set_write_timeout(Some(TIMEOUT))?;
        let mut bird = Self(BufReader::new(stream));
        bird.read_reply()?;
        Ok(bird)
    }

    /// A repeat changes nothing. The order leaves no moment with a route that is neither the old one nor the new.
    pub fn announce(&mut self, family: Family, route: Route) -> anyhow::Result<()> {
        let (healthy, last_resort) = (family.healthy_protocol(), family.last_resort_protocol());
        let commands = match route {
            // The last resort stays on underneath, so that switching off the first never leaves no route.
            Route::Healthy => [("enable", healthy), ("enable", last_resort)],
            Route::LastResort => [("enable", last_resort), ("disable", healthy)],
            Route::Withdrawn => [("disable", last_resort), ("disable", healthy)],
        };
        for (verb, protocol) in commands {
            self.run(&format!("{verb} {protocol}"))?;
        }
        Ok(())
    }

    /// The families that have BGP sessions, of which none is up. One that has none is routed in some other way.
    pub fn families_without_a_session(&mut self) -> anyhow::Result<BTreeSet<Family>> {
        let (mut is_bgp, mut channel) = (false, None);
        let (mut configured, mut up) = (BTreeSet::new(), BTreeSet::new());
        for line in self.run("show protocols all")? {
            match Vec::from_iter(line.split_whitespace())[..] {
                [_, kind, ..] if !line.starts_with(' ') => is_bgp = kind == "BGP",
                ["Channel", "ipv4"] if is_bgp => channel = Some(Family::V4),
                ["Channel", "ipv6"] if is_bgp => channel = Some(Family::V6),
                ["State:", state] if let Some(family) = channel.take() => {
                    configured.insert(family);
                    up.extend((state == "UP").then_some(family));
                }
                _ => {}
            }
        }
        Ok(&configured - &up)
    }

    fn run(&mut self, command: &str) -> anyhow::Result<Vec<String>> {
        let sent = (self.0.get_mut()).write_all(format!("{command}\n").as_bytes());
        sent.context("BIRD has stopped")?;
        self.read_reply()
            .with_context(|| format!("cannot {command}"))
    }

    /// The lines before the last, without their codes. The last begins with four digits and a space, and the others with
    /// four digits and a dash, or with a space alone. Codes from 8000 are errors.
    fn read_reply(&mut self) -> anyhow::Result<Vec<String>> {
        let mut lines = Vec::new();
        for line in (&mut self.0).lines() {
            let line = line.context("BIRD does not answer")?;
            let (code, text) = line.split_once(' ').unwrap_or_default();
            match code.parse::<u16>() {
                Ok(..8000) => return Ok(lines),
                Ok(_) => bail!(
                    "BIRD says {text:?}; give it this server's bird.conf, and run `birdc configure`"
                ),
                Err(_) if code.is_empty() => lines.push(text.into()),
                Err(_) => lines.push(line.get(5..).unwrap_or_default().into()),
            }
        }
        bail!("BIRD has stopped")
    }
}
