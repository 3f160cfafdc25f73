//! News that had to be read before its turn, in order, with all but its two ends on disk.
//!
//! Mosquitto 2.0.11 sends a whole window more for each acknowledgement, so this can be all that the broker holds.
//! Its files have no names and are never synced, since the broker sends again whatever has not been acknowledged.

use std::{
    collections::VecDeque,
    fs::File,
    ops::Range,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{Arc, Weak},
};

use anyhow::{Context, bail};
use bytes::BytesMut;
use rumqttc::Packet;

use super::news::News;

/// So much is written or read at a time. Twice this is in memory.
const CHUNK_BYTES: usize = 4 << 20;
/// A file's room is given back once all of it has been read.
const FILE_BYTES: u64 = 256 << 20;

enum Entry {
    News(News),
    Messages(Arc<File>, Range<u64>),
}

pub(super) struct Backlog {
    folder: PathBuf,
    entries: VecDeque<Entry>,
    /// What comes after `entries`, and the memory that it takes.
    newest: (Vec<News>, usize),
    /// The one that is being written, and its length.
    file: (Weak<File>, u64),
}

impl Backlog {
    pub fn new(folder: PathBuf) -> Self {
        Self {
            folder,
            entries: VecDeque::new(),
            newest: (Vec::new(), 0),
            file: (Weak::new(), 0),
        }
    }

    /// All that is not a message is among these.
    pub fn in_memory(&self) -> impl Iterator<Item = &News> {
        let earlier = self.entries.iter().filter_map(|it| match it {
            Entry::News(news) => Some(news),
            Entry::Messages(..) => None,
        });
        earlier.chain(&self.newest.0)
    }

    pub fn push(&mut self, news: News) -> anyhow::Result<()> {
        self.newest.1 += news.size();
        self.newest.0.push(news);
        if self.newest.1 < CHUNK_BYTES {
            return Ok(());
        }
        let mut bytes = BytesMut::new();
        for news in std::mem::take(&mut self.newest).0 {
            match news {
                News::Message(it) => _ = it.write(&mut bytes)?,
                other => {
                    self.store(&bytes.split())?;
                    self.entries.push_back(Entry::News(other));
                }
            }
        }
        self.store(&bytes)
    }

    fn store(&mut self, bytes: &[u8]) -> anyhow::Result<()> {
        let failed = || {
            format!(
                "cannot keep the broker's backlog in {}",
                self.folder.display()
            )
        };
        let (file, start) = match self.file.0.upgrade() {
            Some(file) if self.file.1 < FILE_BYTES => (file, self.file.1),
            _ => (
                tempfile::tempfile_in(&self.folder)
                    .with_context(failed)?
                    .into(),
                0,
            ),
        };
        file.write_all_at(bytes, start).with_context(failed)?;
        self.file = (Arc::downgrade(&file), start + bytes.len() as u64);
        (self.entries).push_back(Entry::Messages(file, start..self.file.1));
        Ok(())
    }

    pub fn put_back(&mut self, news: News) {
        self.entries.push_front(Entry::News(news));
    }

    pub fn pop(&mut self) -> anyhow::Result<Option<News>> {
        loop {
            match self.entries.pop_front() {
                Some(Entry::News(news)) => return Ok(Some(news)),
                Some(Entry::Messages(file, place)) => {
                    let messages = read(&file, place).with_context(|| {
                        format!(
                            "cannot read the broker's backlog in {}",
                            self.folder.display()
                        )
                    })?;
                    messages.into_iter().rev().for_each(|it| self.put_back(it));
                }
                None if self.newest.0.is_empty() => return Ok(None),
                None => {
                    let newest = std::mem::take(&mut self.newest).0;
                    self.entries.extend(newest.into_iter().map(Entry::News));
                }
            }
        }
    }
}

fn read(file: &File, place: Range<u64>) -> anyhow::Result<Vec<News>> {
    let mut bytes = BytesMut::zeroed((place.end - place.start) as usize);
    file.read_exact_at(&mut bytes, place.start)?;
    let mut messages = Vec::new();
    while !bytes.is_empty() {
        let Packet::Publish(it) = Packet::read(&mut bytes, usize::MAX)? else {
            bail!("it is damaged");
        };
        messages.push(News::Message(it));
    }
    Ok(messages)
}

#[cfg(test)]
mod tests {
    use rumqttc::{Publish, QoS};

    use super::*;

    /// Bug 4034.
    #[test]
    fn a_long_backlog_comes_back_whole_and_in_order_from_little_memory() {
        let message = |nth: u32| {
            let qos = [QoS::AtMostOnce, QoS::AtLeastOnce][usize::from(!nth.is_multiple_of(7))];
            let mut it = Publish::new(format!("fleet/{nth}"), qos, [nth as u8; 1000]);
            it.pkid = u16::from(qos != QoS::AtMostOnce) * (nth as u16 | 1);
            (it.dup, it.retain) = (!nth.is_multiple_of(3), !nth.is_multiple_of(5));
            (!nth.is_multiple_of(9000)).then_some(it)
        };
        let folder = tempfile::tempdir().unwrap();
        let (mut backlog, mut expected) = (Backlog::new(folder.path().into()), 0..50_000);
        let mut check = |news| match (news, message(expected.next().unwrap())) {
            (News::Message(it), wanted) => assert_eq!(Some(it), wanted),
            (_, wanted) => assert_eq!(wanted, None),
        };
        for nth in 0..50_000 {
            (backlog.push(message(nth).map_or(News::CaughtUp, News::Message))).unwrap();
            if nth % 500 == 0 {
                check(backlog.pop().unwrap().unwrap());
                assert!(backlog.in_memory().map(News::size).sum::<usize>() < 3 * CHUNK_BYTES);
            }
        }
        while let Some(news) = backlog.pop().unwrap() {
            check(news);
        }
        assert!(expected.is_empty() && backlog.file.0.upgrade().is_none());
    }
}
