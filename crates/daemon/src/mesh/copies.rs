//! Connections that carry file copies. They share the peer port, but block on threads of their own,
//! so that rebuilding a replica never holds up a frame.

use std::{
    io::{self, ErrorKind},
    net::{Shutdown, TcpStream, ToSocketAddrs},
    sync::Arc,
    thread::{self, JoinHandle},
    time::Duration,
};

use directory::ServerId;
use rustls::{ClientConnection, ServerConnection, StreamOwned};

use super::endpoint::{Endpoint, Protocol};

/// One more is turned away, and its dialler tries another holder or tries later.
const MAX_SERVED: usize = 16;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

pub type Accepted = StreamOwned<ServerConnection, TcpStream>;

/// Blocks until `to` has proved who it is.
pub fn dial(endpoint: &Endpoint, to: ServerId) -> io::Result<StreamOwned<ClientConnection, TcpStream>> {
    let members = endpoint.members();
    let mut connected = Err(io::Error::new(ErrorKind::NotFound, format!("server {to} has no address")));
    if let Some(host_port) = members.addresses.get(&to) {
        for address in host_port.to_socket_addrs()? {
            connected = connected.or_else(|_| {
                let socket = endpoint.socket_towards(address)?;
                socket.connect_timeout(&address.into(), CONNECT_TIMEOUT)?;
                Ok(TcpStream::from(socket))
            });
        }
    }
    let mut socket = connected?;
    let mut tls = endpoint.dial_tls(to, Protocol::Copies)?;
    block_for(&socket, CONNECT_TIMEOUT)?;
    while tls.is_handshaking() {
        tls.complete_io(&mut socket)?;
    }
    block_for(&socket, STALL_TIMEOUT)?;
    Ok(StreamOwned::new(tls, socket))
}

fn block_for(socket: &TcpStream, timeout: Duration) -> io::Result<()> {
    socket.set_nonblocking(false)?;
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(timeout))?;
    socket.set_write_timeout(Some(timeout))
}

/// The copies that peers are taking from this server.
pub struct Copies {
    serve: Arc<dyn Fn(Accepted) + Send + Sync>,
    running: Vec<Running>,
}

struct Running {
    peer: ServerId,
    socket: TcpStream,
    thread: JoinHandle<()>,
}

impl Copies {
    pub fn new(serve: impl Fn(Accepted) + Send + Sync + 'static) -> Self {
        Self { serve: Arc::new(serve), running: Vec::new() }
    }

    pub(super) fn start(&mut self, peer: ServerId, stream: Accepted) -> io::Result<()> {
        self.cut(|_| false);
        if self.running.len() >= MAX_SERVED {
            return Err(io::Error::new(ErrorKind::ResourceBusy, "too many copies are running"));
        }
        block_for(&stream.sock, STALL_TIMEOUT)?;
        let (socket, closer) = (stream.sock.try_clone()?, stream.sock.try_clone()?);
        let serve = self.serve.clone();
        let thread = thread::Builder::new().name("copy-source".into()).spawn(move || {
            serve(stream);
            // Our own handle would otherwise keep the peer waiting on an open socket.
            closer.shutdown(Shutdown::Write).ok();
        })?;
        self.running.push(Running { peer, socket, thread });
        Ok(())
    }

    /// Ends the copies of the chosen peers, and forgets those that have ended.
    pub(super) fn cut(&mut self, chosen: impl Fn(ServerId) -> bool) {
        self.running.retain(|copy| !copy.thread.is_finished());
        for copy in self.running.iter().filter(|copy| chosen(copy.peer)) {
            copy.socket.shutdown(Shutdown::Both).ok();
        }
    }
}

impl Drop for Copies {
    fn drop(&mut self) {
        self.cut(|_| true);
    }
}
