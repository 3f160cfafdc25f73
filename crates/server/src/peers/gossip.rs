//! Keeps this server's directory up to date, from whichever peer turns out to know more.

use std::{sync::Arc, time::Duration};

use directory::{Directory, Layout};

use super::Header;

/// Many peers learn of a change at once. One copy is enough, and 480 servers make a large one.
const ASK_EVERY: Duration = Duration::from_millis(200);
/// Every server hears of a change from the control leader within a second. Those that it turns away
/// in each [`ASK_EVERY`] get their copies from neighbours instead.
const MOST_GIVEN: usize = 8;

pub(crate) struct Gossip {
    directory: Arc<Directory>,
    removed_digest: u32,
    next_ask: Duration,
    /// How many copies have been given, in the span that ends then.
    given: (usize, Duration),
    changed: bool,
}

impl Gossip {
    pub fn new(directory: Directory) -> Self {
        let removed_digest = digest(&directory);
        Self {
            directory: Arc::new(directory),
            removed_digest,
            next_ask: Duration::ZERO,
            given: Default::default(),
            changed: true,
        }
    }

    pub fn directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    pub fn describe(&self, header: &mut Header) {
        header.directory_version = self.directory.version;
        header.removed_digest = self.removed_digest;
    }

    /// Whether to ask the sender of `header` for its directory.
    pub fn should_ask(&mut self, header: &Header, now: Duration) -> bool {
        let differs =
            header.directory_version > self.directory.version || header.removed_digest != self.removed_digest;
        let ask = differs && now >= self.next_ask;
        if ask {
            self.next_ask = now + ASK_EVERY;
        }
        ask
    }

    /// A copy for a peer that has asked, unless too many have just had one.
    pub fn give(&mut self, now: Duration) -> Option<Arc<Directory>> {
        if now >= self.given.1 {
            self.given = (0, now + ASK_EVERY);
        }
        self.given.0 += 1;
        (self.given.0 <= MOST_GIVEN).then(|| self.directory.clone())
    }

    pub fn learn(&mut self, other: &Directory) {
        let ours = &self.directory;
        if ours.can_learn_from(other) && other.group == ours.group && other.format == ours.format {
            *self = Self { next_ask: self.next_ask, given: self.given, ..Self::new(ours.merged(other)) };
        }
    }

    /// The directory, if it has changed since this was last called.
    pub fn take_change(&mut self) -> Option<Arc<Directory>> {
        std::mem::take(&mut self.changed).then(|| self.directory.clone())
    }
}

/// FNV-1a over all that can be news whatever the version: removals, write-offs and the series.
fn digest(directory: &Directory) -> u32 {
    let Layout { removed, write_offs, .. } = &directory.layout;
    let counts = [write_offs.count, directory.write_off_series(), directory.seeds.series()].map(u16::from);
    let words = removed.iter().chain(&write_offs.servers).map(|id| id.0).chain(counts);
    words.fold(0x811c_9dc5, |hash, word| (hash ^ u32::from(word)).wrapping_mul(0x0100_0193))
}
