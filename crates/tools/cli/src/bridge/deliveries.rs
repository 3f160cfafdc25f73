//! What the listener has heard from the broker, and the way back to that broker.
//!
//! One thread both reads the broker's socket and writes to it. So whoever waits for room to write must go on taking
//! what it reads, or each would wait for the other for ever.

use std::{
    path::PathBuf,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
        mpsc::{self, Receiver, RecvTimeoutError, Sender},
    },
    thread,
    time::Duration,
};

use anyhow::Context;
use rumqttc::{Client, ClientError, Publish};

use super::{Saver, backlog::Backlog, journal::Record, news::News};
use crate::signals::LOOK_FOR_SIGNALS_EVERY;

/// More than the guide's window of the longest reports. The listener reads no more while so much waits in the channel.
const MAX_WAITING_BYTES: usize = 16 << 20;
const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_millis(1);

/// The listener's end of the channel.
pub(super) struct Teller {
    channel: Sender<News>,
    waiting_bytes: Arc<AtomicUsize>,
}

impl Teller {
    pub fn is_full(&self) -> bool {
        self.waiting_bytes.load(Relaxed) > MAX_WAITING_BYTES
    }

    pub fn tell(&self, news: News) -> anyhow::Result<()> {
        while self.is_full() && Arc::strong_count(&self.waiting_bytes) > 1 {
            thread::sleep(LOOK_FOR_ROOM_EVERY);
        }
        self.waiting_bytes.fetch_add(news.size(), Relaxed);
        (self.channel.send(news).ok()).context("the bridge has stopped")
    }
}

pub(super) struct Deliveries {
    channel: Receiver<News>,
    waiting_bytes: Arc<AtomicUsize>,
    /// Taken from the channel early, and so ahead of it.
    taken: Backlog,
    /// Of that backlog's disk. Nothing more is given out, or kept.
    failure: Option<anyhow::Error>,
}

impl Deliveries {
    /// A long backlog is kept in `folder`.
    pub fn new(folder: PathBuf) -> (Teller, Self) {
        let ((sender, channel), waiting_bytes) = (mpsc::channel(), Arc::default());
        let teller = Teller {
            channel: sender,
            waiting_bytes: Arc::clone(&waiting_bytes),
        };
        let deliveries = Self {
            channel,
            waiting_bytes,
            taken: Backlog::new(folder),
            failure: None,
        };
        (teller, deliveries)
    }

    /// After an error, the bridge must exit. The broker still has what it has not acknowledged.
    pub fn check(&mut self) -> anyhow::Result<()> {
        self.failure.take().map_or(Ok(()), Err)
    }

    pub fn next(&mut self, wait: Duration) -> Result<News, RecvTimeoutError> {
        if self.failure.is_none() {
            match self.taken.pop() {
                Ok(news) => return news.map_or_else(|| self.receive(wait), Ok),
                Err(error) => self.failure = Some(error),
            }
        }
        Err(RecvTimeoutError::Timeout)
    }

    fn receive(&self, wait: Duration) -> Result<News, RecvTimeoutError> {
        let news = self.channel.recv_timeout(wait)?;
        self.waiting_bytes.fetch_sub(news.size(), Relaxed);
        Ok(news)
    }

    fn keep(&mut self, news: News) {
        if self.failure.is_none() {
            self.failure = self.taken.push(news).err();
        }
    }

    /// `first`, and the messages that wait behind it on the same connection.
    pub fn batch_from(&mut self, first: Publish) -> Vec<Publish> {
        let (mut bytes, mut batch) = (first.payload.len(), vec![first]);
        while batch.len() < Saver::MAX_MESSAGES && bytes < Saver::MAX_BYTES {
            match self.next(Duration::ZERO) {
                Ok(News::Message(it)) => {
                    bytes += it.payload.len();
                    batch.push(it);
                }
                Ok(other) => {
                    self.taken.put_back(other);
                    break;
                }
                Err(_) => break,
            }
        }
        batch
    }

    /// Repeats `request`, which must not wait, until there is room for it or its connection has gone.
    pub fn send(
        &mut self,
        client: &Weak<Client>,
        request: impl Fn(&Client) -> Result<(), Box<ClientError>>,
    ) {
        while client.upgrade().is_some_and(|it| request(&it).is_err()) {
            while let Ok(news) = self.receive(Duration::ZERO) {
                self.keep(news);
            }
            thread::sleep(LOOK_FOR_ROOM_EVERY);
        }
    }

    /// If their connection has gone, the broker sends the messages again.
    pub fn acknowledge(&mut self, client: &Weak<Client>, batch: &[Publish]) {
        for message in batch {
            self.send(client, |it| Ok(it.try_ack(message)?));
        }
    }

    pub fn disconnect(&mut self, client: &Weak<Client>) {
        self.send(client, |it| Ok(it.try_disconnect()?));
    }

    /// Until the broker has read all that was sent to it, or the connection has gone. Says whether it has. Nothing answers an
    /// acknowledgement, so this ends a subscription that was never made, which a broker must answer (MQTT 3.1.1, section 3.10.4).
    pub fn await_broker(&mut self, client: &Weak<Client>, stop: &AtomicBool) -> bool {
        self.send(client, |it| Ok(it.try_unsubscribe("wrenfield/none")?));
        while client.strong_count() > 0 && !stop.load(Relaxed) {
            match self.receive(LOOK_FOR_SIGNALS_EVERY) {
                Ok(News::CaughtUp) => return true,
                Ok(news) => self.keep(news),
                Err(_) => {}
            }
        }
        false
    }

    /// For a connection that has gone: whether the broker still has what it sent by that one. Only the next connection
    /// can say, so this is `None` if there is none within `wait`.
    pub fn will_come_again(&mut self, wait: Duration) -> Option<bool> {
        let has_session = |news: &News| match news {
            News::Connected(Record::Connected { has_session, .. }, _) => Some(*has_session),
            _ => None,
        };
        let mut answer = self.taken.in_memory().find_map(has_session);
        while answer.is_none() {
            let news = match self.receive(wait) {
                Ok(news) => news,
                Err(RecvTimeoutError::Timeout) => return None,
                // They are left to the next bridge.
                Err(RecvTimeoutError::Disconnected) => return Some(true),
            };
            answer = has_session(&news);
            self.keep(news);
        }
        answer
    }
}
