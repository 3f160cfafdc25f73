//! What the listener has heard from the broker, and the way back to that broker.
//!
//! One thread both reads the broker's socket and writes to it. So whoever waits for room to write must go on taking
//! what it reads, or each would wait for the other for ever.

use std::{
    collections::VecDeque,
    sync::{
        Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::{self, Receiver, RecvTimeoutError, SyncSender},
    },
    thread,
    time::Duration,
};

use rumqttc::{Client, ClientError, Publish};

use super::{Saver, journal::Record};
use crate::signals::LOOK_FOR_SIGNALS_EVERY;

/// More than MQTT lets a broker leave unacknowledged. But Mosquitto 2.0.11 sends a whole window more for each
/// acknowledgement. Its backlog then passes through to `taken`, which only the broker's own store bounds.
const MAX_WAITING: usize = 1 << 17;
const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_millis(1);

pub(super) enum News {
    /// Its client lasts as long as it does.
    Connected(Record, Weak<Client>),
    /// By the last of those connections.
    Message(Publish),
    /// The broker has answered [`Deliveries::await_broker`].
    CaughtUp,
}

pub(super) struct Deliveries {
    channel: Receiver<News>,
    /// Taken from the channel early, and so ahead of it.
    taken: VecDeque<News>,
}

impl Deliveries {
    pub fn new() -> (SyncSender<News>, Self) {
        let ((sender, channel), taken) = (mpsc::sync_channel(MAX_WAITING), VecDeque::new());
        (sender, Self { channel, taken })
    }

    pub fn next(&mut self, wait: Duration) -> Result<News, RecvTimeoutError> {
        (self.taken.pop_front()).map_or_else(|| self.channel.recv_timeout(wait), Ok)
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
                    self.taken.push_front(other);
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
            self.taken.extend(self.channel.try_iter());
            thread::sleep(LOOK_FOR_ROOM_EVERY);
        }
    }

    /// If their connection has gone, the broker sends the messages again.
    pub fn acknowledge(&mut self, client: &Weak<Client>, batch: &[Publish]) {
        for message in batch {
            self.send(client, |it| Ok(it.try_ack(message)?));
        }
    }

    /// Until the broker has read all that was sent to it, or the connection has gone. Nothing answers an acknowledgement,
    /// so this ends a subscription that was never made, which a broker must answer (MQTT 3.1.1, section 3.10.4).
    pub fn await_broker(&mut self, client: &Weak<Client>, stop: &AtomicBool) {
        self.send(client, |it| Ok(it.try_unsubscribe("wrenfield/none")?));
        while client.strong_count() > 0 && !stop.load(Relaxed) {
            match self.channel.recv_timeout(LOOK_FOR_SIGNALS_EVERY) {
                Ok(News::CaughtUp) => return,
                news => self.taken.extend(news),
            }
        }
    }

    /// For a connection that has gone: whether the broker still has what it sent by that one. Only the next connection
    /// can say, so this is `None` if there is none within `wait`.
    pub fn will_come_again(&mut self, wait: Duration) -> Option<bool> {
        let has_session = |news: &News| match news {
            News::Connected(Record::Connected { has_session, .. }, _) => Some(*has_session),
            _ => None,
        };
        let mut answer = self.taken.iter().find_map(has_session);
        while answer.is_none() {
            let news = match self.channel.recv_timeout(wait) {
                Ok(news) => news,
                Err(RecvTimeoutError::Timeout) => return None,
                // They are left to the next bridge.
                Err(RecvTimeoutError::Disconnected) => return Some(true),
            };
            answer = has_session(&news);
            self.taken.push_back(news);
        }
        answer
    }
}
