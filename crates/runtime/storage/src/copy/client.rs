//! The asking end. It keeps connections open, since a TLS handshake costs more than most requests.

use std::{io::ErrorKind, time::Duration};

use directory::ServerId;
use host::{sync::Mutex, time::Instant};

use super::{CopyError, Dial, Reply, Request, Stream, receive_reply, send};
use crate::lock;

/// The other end hangs up after ten seconds of silence.
const IDLE_TIMEOUT: Duration = Duration::from_secs(8);
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Peers {
    dial: Dial,
    /// At most one for each thread and peer.
    idle: Mutex<Vec<Idle>>,
}

struct Idle {
    to: ServerId,
    stream: Box<dyn Stream>,
    since: Instant,
}

impl Peers {
    pub fn new(dial: Dial) -> Self {
        Self {
            dial,
            idle: Mutex::default(),
        }
    }

    pub fn ask(&self, peer: ServerId, request: &Request) -> Result<Reply, CopyError> {
        let exchange = |mut stream: Box<dyn Stream>| {
            send(&mut *stream, request)?;
            let reply = receive_reply(&mut *stream, request)?;
            lock(&self.idle).push(Idle {
                to: peer,
                stream,
                since: Instant::now(),
            });
            Ok(reply)
        };
        match self.take_idle(peer).map(exchange) {
            Some(Ok(reply)) => Ok(reply),
            Some(Err(CopyError::Network(error)))
                if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut) =>
            {
                Err(error.into())
            }
            // The peer may simply have restarted since that connection was last used.
            _ => exchange((self.dial)(peer, STALL_TIMEOUT)?),
        }
    }

    fn take_idle(&self, to: ServerId) -> Option<Box<dyn Stream>> {
        let mut idle = lock(&self.idle);
        idle.retain(|idle| idle.since.elapsed() < IDLE_TIMEOUT);
        let latest = idle.iter().rposition(|idle| idle.to == to)?;
        Some(idle.remove(latest).stream)
    }
}
