//! A TCP connection that keeps only as many bytes on their way as its [`Credit`] allows, in either direction.
//!
//! TCP alone fills whatever buffer it finds. The kernel's round trips show that queue, so they serve as receipts.
//! What is sent is held back here. What is received is held back by the window that the store is told of.

use std::{
    io,
    pin::Pin,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll, ready},
    time::{Duration, Instant, SystemTime},
};

use futures_util::task::AtomicWaker;
use hyper::http::Extensions;
use hyper_util::client::legacy::connect::{CaptureConnection, Connected, Connection};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::{Sleep, sleep},
};
use types::{Credit, Priority};

use crate::store::POISONED;

const TARGET: Duration = Priority::Copies.target();
/// The unit of credit. Twice this is about what TCP begins with.
const STEP_BYTES: usize = 8 << 10;
/// With fewer on their way, a receiver may delay its ack, and that would pass for lag.
const LEAST_PACKETS: usize = 4;
/// No event says that an ack has come, so a sender that waits for one looks this often in a round trip.
const LOOKS_A_ROUND: u32 = 8;
/// The kernel's state for a connection that has been reset or has timed out.
const TCP_CLOSE: u8 = 7;

/// When bytes that had waited for credit last went, on any connection to the store.
pub(super) type HeldAt = Arc<Mutex<Option<Instant>>>;

pub(super) struct OnCredit {
    socket: TcpStream,
    sending: Flow,
    receiving: Flow,
    written: u64,
    read: u64,
    pause: Option<Pin<Box<Sleep>>>,
    held_at: HeldAt,
    cut: Arc<Cut>,
}

/// Ends a request's connection as it is dropped, unless it is emptied first. `hyper` would send the rest of the body,
/// however late, and the store would then keep an object that a purge may have replaced.
pub(super) struct Unanswered(pub Option<CaptureConnection>);

#[derive(Default)]
struct Cut {
    is_made: AtomicBool,
    writer: AtomicWaker,
}

impl Cut {
    fn check(&self) -> io::Result<()> {
        match self.is_made.load(Ordering::SeqCst) {
            true => Err(io::ErrorKind::ConnectionAborted.into()),
            false => Ok(()),
        }
    }
}

impl Drop for Unanswered {
    fn drop(&mut self) {
        let mut extras = Extensions::new();
        if let Some(request) = &self.0
            && let Some(connection) = &*request.connection_metadata()
        {
            connection.poison();
            connection.get_extras(&mut extras);
        }
        if let Some(cut) = extras.get::<Arc<Cut>>() {
            cut.is_made.store(true, Ordering::SeqCst);
            cut.writer.wake();
        }
    }
}

struct Flow {
    credit: Credit,
    began: Instant,
    /// When this round began, and how many bytes had arrived by then.
    round: (Duration, u64),
}

impl Flow {
    /// `distance` is the handshake's round trip.
    fn new(distance: Duration) -> Self {
        let mut credit = Credit::new(TARGET, STEP_BYTES);
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        credit.align(since_1970, Duration::ZERO);
        credit.on_answer(Duration::ZERO, Duration::ZERO, distance);
        Self {
            credit,
            began: Instant::now(),
            round: (distance, 0),
        }
    }

    /// How many bytes may be on their way, now that so many have `arrived` in all.
    fn window(&mut self, arrived: u64, round_trip_us: u32, packet_bytes: u32) -> usize {
        let (now, round_trip) = (self.began.elapsed(), from_us(round_trip_us));
        let (since, before) = self.round;
        let bytes = arrived.saturating_sub(before) as usize;
        // Zero means that the kernel has timed nothing yet.
        if bytes > 0 && !round_trip.is_zero() && now >= since + round_trip {
            self.credit.spend(bytes, now);
            self.credit.on_answer(now - round_trip, Duration::ZERO, now);
            self.credit.refund(bytes);
            self.round = (now, arrived);
        }
        (self.credit.window()).max(LEAST_PACKETS * packet_bytes as usize)
    }
}

fn from_us(us: u32) -> Duration {
    Duration::from_micros(us.into())
}

impl OnCredit {
    /// It fails if the kernel does not count what has been acknowledged, as some sandboxes do not.
    pub fn new(socket: TcpStream, held_at: HeldAt) -> io::Result<Self> {
        let info = host::tcp::info(&socket)?;
        // The handshake counts as a byte.
        if info.tcpi_bytes_acked == 0 {
            return Err(io::ErrorKind::Unsupported.into());
        }
        Ok(Self {
            socket,
            sending: Flow::new(from_us(info.tcpi_rtt)),
            receiving: Flow::new(from_us(info.tcpi_rtt)),
            written: info.tcpi_bytes_acked,
            read: 0,
            pause: None,
            held_at,
            cut: Arc::default(),
        })
    }
}

impl Drop for OnCredit {
    /// After a plain close, the kernel would go on sending what it has.
    fn drop(&mut self) {
        if self.cut.check().is_err() {
            let _ = self.socket.set_zero_linger();
        }
    }
}

impl AsyncWrite for OnCredit {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.cut.writer.register(cx.waker());
        self.cut.check()?;
        loop {
            if let Some(pause) = &mut self.pause {
                ready!(pause.as_mut().poll(cx));
            }
            let info = host::tcp::info(&self.socket)?;
            let acked = info.tcpi_bytes_acked;
            let window = self.sending.window(acked, info.tcpi_rtt, info.tcpi_snd_mss);
            let is_idle = info.tcpi_unacked == 0 && info.tcpi_notsent_bytes == 0;
            // No ack will come on a connection that has failed, and the next write says why.
            let room = match is_idle || info.tcpi_state == TCP_CLOSE {
                true => window,
                false => window.saturating_sub(self.written.saturating_sub(acked) as usize),
            };
            if room >= bytes.len().min(info.tcpi_snd_mss as usize) {
                if self.pause.take().is_some() {
                    *self.held_at.lock().expect(POISONED) = Some(Instant::now());
                }
                let bytes = &bytes[..bytes.len().min(room)];
                let written = ready!(Pin::new(&mut self.socket).poll_write(cx, bytes))?;
                self.written += written as u64;
                return Poll::Ready(Ok(written));
            }
            let pause = (from_us(info.tcpi_rtt) / LOOKS_A_ROUND).max(Duration::from_micros(1));
            self.pause = Some(Box::pin(sleep(pause)));
        }
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.cut.check()?;
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

impl AsyncRead for OnCredit {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(cx, buffer))?;
        self.read += (buffer.filled().len() - before) as u64;
        let (info, read) = (host::tcp::info(&self.socket)?, self.read);
        let window = (self.receiving).window(read, info.tcpi_rcv_rtt, info.tcpi_advmss);
        // A kernel that refuses only goes on as it was.
        let _ = host::tcp::clamp_window(&self.socket, window);
        Poll::Ready(Ok(()))
    }
}

impl Connection for OnCredit {
    fn connected(&self) -> Connected {
        self.socket.connected().extra(self.cut.clone())
    }
}
