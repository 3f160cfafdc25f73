//! One TLS connection on a non-blocking socket.

use std::{
    io::{self, BufRead, ErrorKind, IoSlice, Read, Write},
    time::Duration,
};

use bytes::Bytes;
use directory::ServerId;
use mio::{event::Event, net::TcpStream};
use rustls::Connection;
use socket2::{SockRef, TcpKeepalive};

use super::{
    framing::{self, Deframer},
    loss::{Loss, Losses},
    pacing,
    window::Window,
};

/// Keeps the path of a warm but unused connection open too. Firewalls and on-demand tunnels between sites
/// may forget a path after half a minute, and a flap would then wait for them instead of for TLS.
const TCP_KEEPALIVE: Duration = Duration::from_secs(20);

pub struct Link {
    pub socket: TcpStream,
    pub tls: Connection,
    pub stage: Stage,
    pub is_stripe: bool,
    /// The stream whose pieces this stripe has brought.
    pub stream: Option<u64>,
    losses: Losses,
    /// Since its losses were last counted.
    has_sent: bool,
    deframer: Deframer,
    /// Readiness is edge-triggered, so it is remembered until a system call says otherwise.
    readable: bool,
    writable: bool,
    hung_up: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Accepting,
    Dialling(ServerId),
    Open(ServerId),
}

impl Link {
    pub fn new(socket: TcpStream, mut tls: Connection, stage: Stage) -> io::Result<Self> {
        // A turn has done the batching already.
        socket.set_nodelay(true)?;
        SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(TCP_KEEPALIVE))?;
        // Bounded by us instead: frames are sealed only once earlier ones have left.
        tls.set_buffer_limit(None);
        let deframer = Deframer::default();
        Ok(Self {
            socket,
            tls,
            stage,
            is_stripe: false,
            stream: None,
            losses: Losses::default(),
            has_sent: false,
            deframer,
            readable: false,
            writable: false,
            hung_up: false,
        })
    }

    pub fn note(&mut self, event: &Event) {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.hung_up;
        self.writable |= event.is_writable();
    }

    pub fn is_readable(&self) -> bool {
        self.readable
    }

    pub fn is_mid_frame(&self) -> bool {
        self.deframer.is_mid_frame()
    }

    pub fn was_dialled(&self) -> bool {
        matches!(self.tls, Connection::Client(_))
    }

    /// Whether it loses packets though it is paced. Call it at each sweep. An idle link costs no system call.
    pub fn is_lossy(&mut self, is_sending_bulk: bool, now: Duration) -> bool {
        let window = std::mem::take(&mut self.has_sent).then(|| Window::of(&self.socket));
        let Some(Ok(mut window)) = window else {
            return false;
        };
        window.is_overfull = !self.writable;
        let loss = self.losses.judge(window, is_sending_bulk, now);
        if loss == Loss::Begun {
            pacing::turn_on(&self.socket);
        }
        loss == Loss::Steady
    }

    /// Takes the handshake as far as it will go, and returns whether it is done.
    pub fn shake_hands(&mut self) -> io::Result<bool> {
        while self.readable && self.tls.is_handshaking() {
            match self.tls.read_tls(&mut self.socket) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(_) => self.decrypt()?,
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.readable = false,
                Err(error) => return Err(error),
            }
        }
        self.write_sealed()?;
        Ok(!self.tls.is_handshaking())
    }

    /// Reads once, which is this link's share of a turn. Left to itself rustls would make a system
    /// call for every 4 KiB. Returns whether any bytes came.
    pub fn receive(
        &mut self,
        scratch: &mut [u8],
        deliver: &mut impl FnMut(Bytes),
    ) -> io::Result<bool> {
        // Frames may have come in with the end of the handshake.
        self.deframe(deliver)?;
        if !self.readable {
            return Ok(false);
        }
        let filled = match self.socket.read(scratch) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(filled) => filled,
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            Err(error) => return Err(error),
        };
        // A short read means that a stream is drained (epoll(7)), which saves the call that says so.
        self.readable = filled == scratch.len() || (filled > 0 && self.hung_up);

        let mut sealed = &scratch[..filled];
        while !sealed.is_empty() {
            if self.tls.read_tls(&mut sealed)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            self.decrypt()?;
            self.deframe(deliver)?;
        }
        Ok(filled > 0)
    }

    fn decrypt(&mut self) -> io::Result<()> {
        self.tls.process_new_packets().map(drop).map_err(|error| {
            // The alert tells the other end's operator what is wrong.
            self.tls.write_tls(&mut self.socket).ok();
            io::Error::new(ErrorKind::InvalidData, error)
        })
    }

    fn deframe(&mut self, deliver: &mut impl FnMut(Bytes)) -> io::Result<()> {
        let mut reader = self.tls.reader();
        loop {
            let plain = match reader.fill_buf() {
                Ok([]) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(plain) => plain,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            };
            let length = plain.len();
            self.deframer.push(plain, deliver)?;
            reader.consume(length);
        }
    }

    pub fn seal(&mut self, frame: &[u8]) -> io::Result<()> {
        self.has_sent = true;
        let prefix = framing::prefix(frame);
        // With no buffer limit, rustls takes it all.
        self.tls
            .writer()
            .write_vectored(&[IoSlice::new(&prefix), IoSlice::new(frame)])
            .map(drop)
    }

    /// Returns whether the socket took everything.
    pub fn write_sealed(&mut self) -> io::Result<bool> {
        while self.writable && self.tls.wants_write() {
            match self.tls.write_tls(&mut self.socket) {
                Ok(_) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.writable = false,
                Err(error) => return Err(error),
            }
        }
        Ok(!self.tls.wants_write())
    }

    /// Makes closing discard what the kernel has not sent, instead of delivering it long after.
    pub fn discard_unsent(&self) {
        SockRef::from(&self.socket)
            .set_linger(Some(Duration::ZERO))
            .ok();
    }
}
