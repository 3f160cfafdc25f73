//! The connections on which servers' disks copy from each other. Like TCP's, they lose nothing, and stall while
//! the network is cut.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, Read, Write},
    sync::{Arc, Weak},
    time::Duration,
};

use directory::ServerId;
use host::{
    sync::{Condvar, Mutex},
    thread,
};

use crate::{
    World,
    daemon::{Notice, Notices},
    event_queue::Event,
    machine::Process,
};

/// Both as in the daemon.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const SERVE_TIMEOUT: Duration = Duration::from_secs(10);

/// One direction of a connection.
pub(crate) struct Pipe {
    from: ServerId,
    to: ServerId,
    carries_replies: bool,
    state: Mutex<Received>,
    changed: Condvar,
}

#[derive(Default)]
struct Received {
    bytes: VecDeque<u8>,
    has_ended: bool,
    /// When the last packet arrives. The next cannot overtake it.
    busy_until: Duration,
}

pub(crate) enum Packet {
    /// With the way back.
    Open(Arc<Pipe>),
    Bytes(Vec<u8>),
    Close,
}

/// One end of a connection.
struct Socket {
    incoming: Arc<Pipe>,
    outgoing: Arc<Pipe>,
}

/// One server's ends, until it hangs up on all of them.
pub(crate) struct Sockets {
    me: ServerId,
    notices: Notices,
    open: Mutex<Option<Vec<Weak<Socket>>>>,
}

pub(crate) struct Stream {
    socket: Arc<Socket>,
    sockets: Arc<Sockets>,
    timeout: Duration,
}

impl Pipe {
    fn new(from: ServerId, to: ServerId, carries_replies: bool) -> Arc<Self> {
        Arc::new(Self {
            from,
            to,
            carries_replies,
            state: Mutex::default(),
            changed: Condvar::default(),
        })
    }

    fn receive(&self, change: impl FnOnce(&mut Received)) {
        change(&mut self.state.lock());
        self.changed.notify_all();
    }
}

impl Sockets {
    pub fn new(me: ServerId, notices: Notices) -> Arc<Self> {
        Arc::new(Self {
            me,
            notices,
            open: Mutex::new(Some(Vec::new())),
        })
    }

    pub fn dialler(self: &Arc<Self>) -> storage::Dial {
        let sockets = self.clone();
        Arc::new(move |to, timeout| Ok(Box::new(sockets.dial(to, timeout)?)))
    }

    fn dial(self: &Arc<Self>, to: ServerId, timeout: Duration) -> io::Result<Stream> {
        let socket = Socket {
            incoming: Pipe::new(to, self.me, true),
            outgoing: Pipe::new(self.me, to, false),
        };
        let mut stream = self.adopt(socket, CONNECT_TIMEOUT);
        stream.send(Packet::Open(stream.socket.incoming.clone()))?;
        stream.read_exact(&mut [0])?;
        stream.timeout = timeout;
        Ok(stream)
    }

    fn adopt(self: &Arc<Self>, socket: Socket, timeout: Duration) -> Stream {
        let socket = Arc::new(socket);
        if let Some(open) = &mut *self.open.lock() {
            open.retain(|socket| socket.strong_count() > 0);
            open.push(Arc::downgrade(&socket));
        }
        Stream {
            socket,
            sockets: self.clone(),
            timeout,
        }
    }

    /// Wakes the threads that are reading. Returns the pipes to the peers, which have not been told.
    pub fn hang_up(&self) -> Vec<Arc<Pipe>> {
        let open = self
            .open
            .lock()
            .take()
            .into_iter()
            .flatten()
            .filter_map(|socket| socket.upgrade());
        let end = |socket: Arc<Socket>| {
            socket
                .incoming
                .receive(|received| received.has_ended = true);
            socket.outgoing.clone()
        };
        open.map(end).collect()
    }
}

impl Stream {
    fn send(&self, packet: Packet) -> io::Result<()> {
        self.sockets
            .open
            .lock()
            .as_ref()
            .ok_or(ErrorKind::ConnectionAborted)?;
        self.sockets
            .notices
            .post(Notice::Packet(self.socket.outgoing.clone(), packet));
        Ok(())
    }
}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Pipe { state, changed, .. } = &*self.socket.incoming;
        let is_silent = |received: &mut Received| received.bytes.is_empty() && !received.has_ended;
        let mut received = changed.wait_timeout_while(state.lock(), self.timeout, is_silent);
        if is_silent(&mut received) {
            Err(ErrorKind::WouldBlock.into())
        } else {
            received.bytes.read(buffer)
        }
    }
}

impl Write for Stream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.send(Packet::Bytes(bytes.to_vec()))
            .map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        // If this fails, the server has hung up already.
        let _ = self.send(Packet::Close);
    }
}

impl World {
    pub(crate) fn send_packet(&mut self, pipe: Arc<Pipe>, mut packet: Packet) {
        // Each message is written at once. A single byte stands for the handshake.
        if let (Some(forge), Packet::Bytes(message)) = (&mut self.network.copy_forger, &mut packet)
            && message.len() > 1
        {
            forge(message, pipe.carries_replies);
        }
        let bytes = match &packet {
            Packet::Bytes(bytes) => bytes.len(),
            Packet::Open(_) | Packet::Close => 0,
        };
        let Some(arrives) = self.arrival_of_packet(pipe.from, pipe.to, bytes) else {
            return;
        };
        let mut received = pipe.state.lock();
        received.busy_until = arrives.max(received.busy_until);
        self.event_queue
            .at(received.busy_until, Event::Packet(pipe.clone(), packet));
    }

    pub(crate) fn on_packet(&mut self, pipe: Arc<Pipe>, packet: Packet) {
        match packet {
            Packet::Open(back) => self.accept(Socket {
                incoming: pipe,
                outgoing: back,
            }),
            Packet::Bytes(bytes) => self
                .threads
                .as_process(0, || pipe.receive(|it| it.bytes.extend(bytes))),
            Packet::Close => self
                .threads
                .as_process(0, || pipe.receive(|it| it.has_ended = true)),
        }
    }

    fn accept(&mut self, socket: Socket) {
        let (me, peer) = (socket.incoming.to, socket.incoming.from);
        let machine = &self.machines[&me];
        let admits =
            |process: &&Process| !process.server.directory().layout.removed.contains(&peer);
        let Some(Process { opened, pid, .. }) = machine.process.as_ref().filter(admits) else {
            if !machine.is_off {
                self.send_packet(socket.outgoing, Packet::Close);
            }
            return;
        };
        let (mut stream, source) = (
            opened.sockets.adopt(socket, SERVE_TIMEOUT),
            opened.storage.copy_source(),
        );
        let serve = move || {
            if stream.write_all(&[0]).is_ok() {
                source.serve(stream);
            }
        };
        self.threads
            .as_process(*pid, || thread::spawn("copy-source", serve));
    }
}
