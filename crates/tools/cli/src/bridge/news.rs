//! What the listener hears from the broker.

use std::sync::Weak;

use rumqttc::{Client, Publish};

use super::journal::Record;

pub(super) enum News {
    /// Its client lasts as long as it does.
    Connected(Record, Weak<Client>),
    /// By the last of those connections.
    Message(Publish),
    /// The broker has answered `Deliveries::await_broker`.
    CaughtUp,
}

impl News {
    /// Roughly the memory that it takes.
    pub fn size(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Message(it) => it.size() + it.topic.len(),
                _ => 0,
            }
    }
}
