//! The asking end. It keeps connections open, since a TLS handshake costs more than most requests.

use std::{io::ErrorKind, time::Duration};

use directory::ServerId;
use host::{sync::Mutex, time::Instant};
use serde::{Deserialize, Serialize};

use super::{CopyError, Dial, Reply, Request, Stream, receive, send};
use crate::lock;

/// The other end hangs up after ten seconds of silence.
const IDLE_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Urgency {
    /// Someone is waiting, and there may be another way to the answer.
    Query,
    Background,
}

impl Urgency {
    fn stall_timeout(self) -> Duration {
        Duration::from_secs(if self == Self::Query { 2 } else { 10 })
    }
}

pub struct Peers {
    dial: Dial,
    /// At most one for each thread, peer and urgency.
    idle: Mutex<Vec<Idle>>,
}

struct Idle {
    to: (ServerId, Urgency),
    stream: Box<dyn Stream>,
    since: Instant,
}

impl Peers {
    pub fn new(dial: Dial) -> Self {
        Self { dial, idle: Mutex::default() }
    }

    pub fn ask(&self, peer: ServerId, urgency: Urgency, request: &Request) -> Result<Reply, CopyError> {
        let exchange = |mut stream: Box<dyn Stream>| {
            send(&mut *stream, request)?;
            let reply = receive(&mut *stream)?;
            lock(&self.idle).push(Idle { to: (peer, urgency), stream, since: Instant::now() });
            Ok(reply)
        };
        match self.take_idle((peer, urgency)).map(exchange) {
            Some(Ok(reply)) => Ok(reply),
            Some(Err(CopyError::Network(error)))
                if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut) =>
            {
                Err(error.into())
            }
            // The peer may simply have restarted since that connection was last used.
            _ => exchange((self.dial)(peer, urgency.stall_timeout())?),
        }
    }

    fn take_idle(&self, to: (ServerId, Urgency)) -> Option<Box<dyn Stream>> {
        let mut idle = lock(&self.idle);
        idle.retain(|idle| idle.since.elapsed() < IDLE_TIMEOUT);
        let latest = idle.iter().rposition(|idle| idle.to == to)?;
        Some(idle.remove(latest).stream)
    }
}
