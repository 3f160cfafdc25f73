//! What `up` prints: a live line of rates and waits, with events scrolling past above it.

use std::{
    collections::BTreeMap,
    io::{self, IsTerminal, Write},
    time::{Duration, Instant},
};

use super::demo::Tally;
use crate::text;

/// A longer wait than this is worth keeping on the screen.
const NOTICEABLE: Duration = Duration::from_millis(250);
/// The traffic of more sites than this would not fit on the line.
const MAX_SITES_SHOWN: usize = 8;
const ERASE_LINE: &str = "\r\x1b[K";

pub struct Ticker {
    started: Instant,
    /// The router's counts at the last tick.
    forwarded: BTreeMap<router::Site, u64>,
}

impl Ticker {
    pub fn new() -> Self {
        Self {
            started: Instant::now(),
            forwarded: BTreeMap::new(),
        }
    }

    pub fn tick(&mut self, tally: &Tally, routes: Option<router::Status>) {
        let Tally {
            waits,
            handshakes,
            queued,
        } = tally;
        let wait = |percent| tally.wait(percent).map_or("-".into(), text::span);
        let line = format!(
            "{:>4}s {:>6} acked/s  wait p50 {:>5} p99 {:>7}  {queued:>3} queued  {handshakes:>3} handshakes  {}",
            self.started.elapsed().as_secs(),
            text::number(waits.len() as u64),
            wait(50),
            wait(99),
            routes.map_or("router down".into(), |routes| self.traffic(&routes)),
        );
        let uneventful =
            *handshakes == 0 && waits.last().is_none_or(|&longest| longest < NOTICEABLE);
        if uneventful && io::stdout().is_terminal() {
            // With wrapping off, so that in a narrow window the next line still replaces all of this one.
            print(&format!("{ERASE_LINE}\x1b[?7l{line}\x1b[?7h"));
        } else {
            say(&line);
        }
    }

    /// Each site's share of the datagrams since the last tick.
    fn traffic(&mut self, routes: &router::Status) -> String {
        let mut forwarded = BTreeMap::new();
        for it in &routes.servers {
            *forwarded.entry(it.server.site).or_default() += it.forwarded;
        }
        let before = std::mem::replace(&mut self.forwarded, forwarded);
        let lately =
            |(site, &now): (_, &u64)| now.saturating_sub(before.get(site).copied().unwrap_or(0));
        let by_site: Vec<_> = self.forwarded.iter().map(lately).collect();
        let total = by_site.iter().sum::<u64>().max(1);
        let shares: String = by_site
            .iter()
            .map(|count| format!(" {:>2}%", count * 100 / total))
            .collect();
        let announced = routes.servers.iter().filter(|it| it.announced).count();
        let servers = format!("{announced}/{} servers", routes.servers.len());
        if by_site.len() > MAX_SITES_SHOWN {
            servers
        } else {
            format!("{servers}  by site{shares}")
        }
    }
}

/// Prints a line that stays.
pub fn say(line: &str) {
    print(&format!(
        "{}{line}\n",
        if io::stdout().is_terminal() {
            ERASE_LINE
        } else {
            ""
        }
    ));
}

/// The group goes on running even if nobody is reading any more.
fn print(text: &str) {
    let _ = io::stdout()
        .write_all(text.as_bytes())
        .and_then(|()| io::stdout().flush());
}
