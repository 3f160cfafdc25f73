//! How other threads reach the loop.
//!
//! The queue needs no bound of its own: each input answers something that the server asked for, and
//! it bounds those, or is an API call, which holds a permit.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
    mpsc,
};

use mio::Waker;
use server::WorkedHandshake;

use crate::http::Call;

#[expect(
    clippy::large_enum_variant,
    reason = "nearly every input is of that variant"
)]
pub enum Input {
    Storage(storage::Event),
    Handshakes(Vec<WorkedHandshake>),
    Call(Box<Call>),
    Stop,
}

pub struct Inbox {
    inputs: mpsc::Receiver<Input>,
    sender: Sender,
}

#[derive(Clone)]
pub struct Sender {
    inputs: mpsc::Sender<Input>,
    bell: Arc<Bell>,
}

struct Bell {
    waker: Waker,
    /// Saves every sender after a turn's first the system call.
    rung: AtomicBool,
}

impl Inbox {
    pub fn new(waker: Waker) -> Self {
        let (sender, inputs) = mpsc::channel();
        let bell = Arc::new(Bell {
            waker,
            rung: AtomicBool::new(false),
        });
        Self {
            inputs,
            sender: Sender {
                inputs: sender,
                bell,
            },
        }
    }

    pub fn sender(&self) -> Sender {
        self.sender.clone()
    }

    /// Moves all that is waiting to `inputs`. Whatever comes later wakes the loop again.
    pub fn collect(&self, inputs: &mut Vec<Input>) {
        // A swap, so that we see the input of every sender that found the bell already rung.
        self.sender.bell.rung.swap(false, Ordering::AcqRel);
        inputs.extend(self.inputs.try_iter());
    }
}

impl Sender {
    pub fn send(&self, input: Input) {
        if self.inputs.send(input).is_ok() {
            self.wake();
        }
    }

    /// Starts a turn, for input that the loop finds elsewhere than in its inbox.
    pub fn wake(&self) {
        if !self.bell.rung.swap(true, Ordering::AcqRel) {
            self.bell.waker.wake().expect("an eventfd can be written");
        }
    }
}
