//! Connections that carry file copies. They share the peer port, but block on threads of their own,
//! so that rebuilding a replica never holds up a frame.

use std::{
    io::{self, ErrorKind, Read, Write},
    net::{Shutdown, SocketAddr, TcpStream, ToSocketAddrs},
    sync::{Arc, Mutex, MutexGuard, Weak},
    thread::{self, JoinHandle},
    time::Duration,
};

use directory::ServerId;
use rustls::{ClientConnection, ServerConnection, StreamOwned};
use socket2::SockRef;

use super::{
    endpoint::{Endpoint, Protocol},
    pacing,
};

/// One more is turned away, and its dialler tries another holder or tries later. Each of a server's
/// dozen peers may keep one open for each of its threads that copy history.
const MAX_SERVED: usize = 192;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

pub type Accepted = StreamOwned<ServerConnection, TcpStream>;

/// Opens the copies that this server takes from its peers.
pub struct Dialler {
    endpoint: Arc<Endpoint>,
    /// So that a thread which is blocked on a stalled peer can be woken. `None` once it has closed.
    open: Mutex<Option<Sockets>>,
}

type Sockets = Vec<(ServerId, Weak<TcpStream>)>;

/// A socket that its [`Dialler`] can shut down, for as long as it is in use.
pub struct Dialled(Arc<TcpStream>);

impl Dialler {
    pub fn new(endpoint: Arc<Endpoint>) -> Arc<Self> {
        Arc::new(Self {
            endpoint,
            open: Mutex::new(Some(Vec::new())),
        })
    }

    pub fn for_storage(self: &Arc<Self>) -> storage::Dial {
        let dialler = self.clone();
        Arc::new(move |to, timeout| Ok(Box::new(dialler.dial(to, timeout)?)))
    }

    /// Blocks until `to` has proved who it is.
    pub fn dial(
        &self,
        to: ServerId,
        stall_timeout: Duration,
    ) -> io::Result<StreamOwned<ClientConnection, Dialled>> {
        let members = self.endpoint.members();
        let mut connected = Err(io::Error::new(
            ErrorKind::NotFound,
            format!("server {to} has no address"),
        ));
        if let Some(host_port) = members.addresses.get(&to) {
            for address in host_port.to_socket_addrs()? {
                connected = connected.or_else(|_| self.connect(to, address));
            }
        }
        let mut socket = connected?;
        let mut tls = self.endpoint.dial_tls(to, Protocol::Copies)?;
        block_for(&socket.0, CONNECT_TIMEOUT)?;
        while tls.is_handshaking() {
            tls.complete_io(&mut socket)?;
        }
        if self.endpoint.admit(&tls)?.0 != to {
            return Err(io::Error::new(
                ErrorKind::PermissionDenied,
                "its certificate names two servers",
            ));
        }
        block_for(&socket.0, stall_timeout)?;
        Ok(StreamOwned::new(tls, socket))
    }

    fn connect(&self, to: ServerId, address: SocketAddr) -> io::Result<Dialled> {
        let socket = Arc::new(TcpStream::from(self.endpoint.socket_towards(address)?));
        match &mut *self.open() {
            Some(open) => open.push((to, Arc::downgrade(&socket))),
            None => {
                return Err(io::Error::new(
                    ErrorKind::ConnectionAborted,
                    "this server is stopping",
                ));
            }
        }
        SockRef::from(&socket).connect_timeout(&address.into(), CONNECT_TIMEOUT)?;
        Ok(Dialled(socket))
    }

    fn open(&self) -> MutexGuard<'_, Option<Sockets>> {
        self.open.lock().expect("no holder of the lock panics")
    }
}

impl Read for Dialled {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (&*self.0).read(buffer)
    }
}

impl Write for Dialled {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        (&*self.0).write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Ends the connections to the chosen peers, and forgets those that have ended.
fn hang_up(sockets: &mut Sockets, chosen: impl Fn(ServerId) -> bool) {
    sockets.retain(|(peer, socket)| {
        let Some(socket) = socket.upgrade() else {
            return false;
        };
        if chosen(*peer) {
            socket.shutdown(Shutdown::Both).ok();
        }
        true
    });
}

fn block_for(socket: &TcpStream, timeout: Duration) -> io::Result<()> {
    socket.set_nonblocking(false)?;
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(timeout))?;
    socket.set_write_timeout(Some(timeout))
}

/// Every copy to or from this server. Dropping this ends them all, so that none keeps its storage open.
pub struct Copies {
    dialler: Arc<Dialler>,
    serve: Arc<dyn Fn(Accepted) + Send + Sync>,
    running: Vec<Running>,
}

struct Running {
    peer: ServerId,
    socket: TcpStream,
    thread: JoinHandle<()>,
}

impl Copies {
    pub fn new(dialler: Arc<Dialler>, serve: impl Fn(Accepted) + Send + Sync + 'static) -> Self {
        Self {
            dialler,
            serve: Arc::new(serve),
            running: Vec::new(),
        }
    }

    pub(super) fn start(&mut self, peer: ServerId, stream: Accepted) -> io::Result<()> {
        self.cut(|_| false);
        if self.running.len() >= MAX_SERVED {
            return Err(io::Error::new(
                ErrorKind::ResourceBusy,
                "too many copies are running",
            ));
        }
        block_for(&stream.sock, STALL_TIMEOUT)?;
        pacing::turn_on(&stream.sock);
        let (socket, closer) = (stream.sock.try_clone()?, stream.sock.try_clone()?);
        let serve = self.serve.clone();
        let thread = thread::Builder::new()
            .name("copy-source".into())
            .spawn(move || {
                serve(stream);
                // Our own handle would otherwise keep the peer waiting on an open socket.
                closer.shutdown(Shutdown::Write).ok();
            })?;
        self.running.push(Running {
            peer,
            socket,
            thread,
        });
        Ok(())
    }

    /// Ends the copies of the chosen peers, and forgets those that have ended.
    pub(super) fn cut(&mut self, chosen: impl Fn(ServerId) -> bool) {
        self.running.retain(|copy| !copy.thread.is_finished());
        for copy in self.running.iter().filter(|copy| chosen(copy.peer)) {
            copy.socket.shutdown(Shutdown::Both).ok();
        }
        self.dialler
            .open()
            .iter_mut()
            .for_each(|sockets| hang_up(sockets, &chosen));
    }
}

impl Drop for Copies {
    fn drop(&mut self) {
        self.dialler
            .open()
            .take()
            .iter_mut()
            .for_each(|sockets| hang_up(sockets, |_| true));
        self.cut(|_| true);
    }
}
