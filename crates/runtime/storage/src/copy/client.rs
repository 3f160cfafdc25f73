//! The asking end. It keeps connections open, since a TLS handshake costs more than most requests.

use std::{
    collections::{BTreeMap, VecDeque},
    io::{Cursor, ErrorKind},
    ops::Range,
    time::Duration,
};

use directory::ServerId;
use host::{sync::Mutex, time::Instant};
use types::{Credit, Priority, Purpose};

use super::{
    CheckpointLimit, CopyError, Dial, MAX_RANGE_BYTES, Reply, Request, Stream, counted::Counted,
    receive_reply, send,
};
use crate::lock;

/// The other end hangs up after ten seconds of silence.
const IDLE_TIMEOUT: Duration = Duration::from_secs(8);
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// The least that is asked for at once. The other end checks a whole block for each request, however short.
pub(super) const STEP_BYTES: usize = 16 << 10;
/// Credit is spent in about this many requests, so that the link is busy while each is answered.
const REQUESTS_IN_FLIGHT: usize = 4;

pub struct Peers {
    dial: Dial,
    checkpoint_limit: CheckpointLimit,
    /// At most one for each thread and peer.
    idle: Mutex<Vec<Idle>>,
    credits: Mutex<BTreeMap<ServerId, Credit>>,
    began: Instant,
    uncounted: Mutex<BTreeMap<(ServerId, Purpose), u64>>,
}

struct Idle {
    to: ServerId,
    stream: Box<dyn Stream>,
    since: Instant,
}

impl Peers {
    pub fn new(dial: Dial, checkpoint_limit: CheckpointLimit) -> Self {
        Self {
            dial,
            checkpoint_limit,
            idle: Mutex::default(),
            credits: Mutex::default(),
            began: Instant::now(),
            uncounted: Mutex::default(),
        }
    }

    /// The bytes that have been exchanged with each peer since the last call.
    pub fn take_uncounted(&self) -> impl Iterator<Item = (ServerId, Purpose, u64)> + use<> {
        let all = std::mem::take(&mut *lock(&self.uncounted));
        all.into_iter()
            .map(|((peer, purpose), bytes)| (peer, purpose, bytes))
    }

    pub fn ask(&self, peer: ServerId, request: &Request) -> Result<Reply, CopyError> {
        let purpose = match request {
            Request::Checkpoint { .. } => Purpose::Checkpoints,
            _ => Purpose::Other,
        };
        self.on_a_stream(peer, purpose, |stream| {
            send(stream, request)?;
            let bytes = match receive_reply(stream, request, self.checkpoint_limit)? {
                Reply::Held(bytes) if bytes > self.checkpoint_limit.message_bytes() => {
                    return Err(CopyError::TooLong);
                }
                Reply::Held(bytes) => bytes,
                reply => return Ok(reply),
            };
            let of_held = |offset, len| Request::OfHeld { offset, len };
            let mut framed = Vec::new();
            for part in self.exchange_parts(stream, peer, 0..bytes.into(), of_held)? {
                let Reply::OfHeld(part) = part else {
                    return Err(CopyError::NoAnswer);
                };
                framed.extend_from_slice(&part);
            }
            receive_reply(&mut Cursor::new(framed), request, self.checkpoint_limit)
        })
    }

    /// For what a log may be waiting on. A kept connection to a machine that has lost power is silent for all of
    /// [`STALL_TIMEOUT`], whereas a new one reaches whichever process runs now, or soon fails.
    pub fn ask_on_a_new_connection(
        &self,
        peer: ServerId,
        request: &Request,
    ) -> Result<Reply, CopyError> {
        lock(&self.idle).retain(|idle| idle.to != peer);
        self.ask(peer, request)
    }

    /// Asks for `range` in parts, as fast as the peer's [`Credit`] allows. Returns the reply to each part.
    pub fn ask_in_parts(
        &self,
        peer: ServerId,
        purpose: Purpose,
        range: Range<u64>,
        request_for: impl Fn(u64, u32) -> Request,
    ) -> Result<Vec<Reply>, CopyError> {
        self.on_a_stream(peer, purpose, |stream| {
            self.exchange_parts(stream, peer, range.clone(), &request_for)
        })
    }

    fn exchange_parts(
        &self,
        stream: &mut dyn Stream,
        peer: ServerId,
        range: Range<u64>,
        request_for: impl Fn(u64, u32) -> Request,
    ) -> Result<Vec<Reply>, CopyError> {
        let (mut asked, mut replies) = (VecDeque::new(), Vec::new());
        let mut offset = range.start;
        let mut exchange = || loop {
            while let Some(len) = self.spend(peer, range.end - offset, asked.is_empty()) {
                let request = request_for(offset, len as u32);
                let sent = send(stream, &request);
                asked.push_back((request, len, self.began.elapsed()));
                offset += len as u64;
                sent?;
            }
            let Some(&(ref request, len, sent_at)) = asked.front() else {
                return Ok(());
            };
            replies.push(receive_reply(stream, request, self.checkpoint_limit)?);
            asked.pop_front();
            self.with_credit(peer, |credit| {
                credit.refund(len);
                credit.align(host::time::since_1970(), self.began.elapsed());
                credit.on_answer(sent_at, Duration::ZERO, self.began.elapsed());
            });
        };
        let ended = exchange();
        let unanswered = asked.iter().map(|(_, len, _)| len).sum();
        self.with_credit(peer, |credit| credit.refund(unanswered));
        ended.map(|()| replies)
    }

    /// How much of the bytes that are `wanted` to ask for now. No thread is left with nothing to wait for.
    fn spend(&self, peer: ServerId, wanted: u64, is_idle: bool) -> Option<usize> {
        let now = self.began.elapsed();
        self.with_credit(peer, |credit| {
            let len = (credit.limit() / REQUESTS_IN_FLIGHT).clamp(STEP_BYTES, MAX_RANGE_BYTES);
            let may_ask = wanted > 0 && (is_idle || credit.left(now) > 0);
            let len = may_ask.then_some(wanted.min(len as u64) as usize);
            len.inspect(|len| credit.spend(*len, now))
        })
    }

    fn with_credit<T>(&self, peer: ServerId, act: impl FnOnce(&mut Credit) -> T) -> T {
        let new = || Credit::new(Priority::Copies.target(), STEP_BYTES);
        act(lock(&self.credits).entry(peer).or_insert_with(new))
    }

    fn on_a_stream<T>(
        &self,
        peer: ServerId,
        purpose: Purpose,
        talk: impl Fn(&mut dyn Stream) -> Result<T, CopyError>,
    ) -> Result<T, CopyError> {
        let exchange = |mut stream: Box<dyn Stream>| {
            let mut counted = Counted {
                stream: &mut *stream,
                bytes: 0,
            };
            let reply = talk(&mut counted);
            *lock(&self.uncounted).entry((peer, purpose)).or_default() += counted.bytes;
            let reply = reply?;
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
