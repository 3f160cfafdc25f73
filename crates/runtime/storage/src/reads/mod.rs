//! Reads reports back from history: one session's for a query, and a span of time for the feed.
//!
//! No thread here waits for a network. One [dispatcher] decides everything and touches no disk, and a few
//! workers read the disk and decode.
//!
//! - A lookup concerns one part of each segment. It is sent whole, as a message, to a server that holds that part.
//! - If it begins in the archive, that server reads the archive too, so that one page can have all the reports.
//!   Should that fail or be slow, it is tried here, or at any peer with the copies of indexes that this disk lacks.
//! - If no holder answers, or all of it is archived, it is done here. A worker goes as far as it can with the
//!   [bytes to hand](remote), and names those that it lacks. The dispatcher asks for them, and has the
//!   [lookup](pending) run again when they have come. It keeps its [findings], and the blocks that its last run used.

mod decoded;
mod dispatcher;
mod findings;
mod input;
mod peers;
mod pending;
mod reader;
mod remote;
mod session_filters;
mod workers;

use std::sync::Arc;

use directory::ServerId;
use host::{sync::mpsc, time::Instant};
use server::{HistoryRead, ReadMessage};

use self::{dispatcher::Dispatcher, input::Input};
pub use self::{findings::Searches, session_filters::SessionFilters};
use crate::{Threads, shared::Shared};

pub struct Reads {
    inputs: Arc<mpsc::Sender<Input>>,
    _dispatcher: Threads,
}

impl Reads {
    pub fn start(shared: &Arc<Shared>) -> Self {
        let (inputs, received) = mpsc::channel();
        let inputs = Arc::new(inputs);
        let (dispatcher, mut thread) = (Dispatcher::new(shared, &inputs), Threads::default());
        thread.spawn("dispatch-reads", move || dispatcher.run(&received));
        Self {
            inputs,
            _dispatcher: thread,
        }
    }

    pub fn begin(&self, id: u64, read: HistoryRead) {
        self.send(Input::Read {
            id,
            read,
            came: Instant::now(),
        });
    }

    pub fn receive(&self, from: ServerId, message: ReadMessage) {
        self.send(Input::Message {
            from,
            message,
            came: Instant::now(),
        });
    }

    fn send(&self, input: Input) {
        self.inputs.send(input).ok();
    }
}

impl Drop for Reads {
    fn drop(&mut self) {
        self.send(Input::Stop);
    }
}
