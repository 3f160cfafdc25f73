//! This server's end of every connection to a peer: how it proves itself, and whom it believes.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::{IpAddr, SocketAddr},
    sync::{Arc, RwLock},
};

use api::{Credentials, Ended, Holder, Identity, Revoked};
use directory::{Directory, Layout, ServerId};
use rustls::{ClientConfig, ClientConnection, CommonState, ServerConfig, ServerConnection};
use socket2::{Domain, Socket, Type};

/// What a connection is for. TLS refuses a peer that speaks no version we know.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    Frames,
    Copies,
    Stripes,
}

impl Protocol {
    const ALL: [Self; 3] = [Self::Frames, Self::Copies, Self::Stripes];

    fn alpn(self) -> Vec<u8> {
        match self {
            Self::Frames => b"wrenfield-frames/1".into(),
            Self::Copies => b"wrenfield-copies/1".into(),
            Self::Stripes => b"wrenfield-stripes/1".into(),
        }
    }
}

/// The part of the directory that connections depend on.
#[derive(Default)]
pub struct Members {
    pub addresses: BTreeMap<ServerId, String>,
    pub removed: BTreeSet<ServerId>,
    /// Only what can bar a server, so that any change is a reason to look at every connection again.
    pub revoked: Revoked,
    /// Of each server's record in the list of credentials.
    pub serials: BTreeMap<Identity, u32>,
}

impl Members {
    pub fn new(layout: &Layout, credentials: &directory::CredentialList) -> Self {
        let addresses = layout
            .servers()
            .map(|(id, member)| (id, member.addresses.peers.clone()))
            .collect();
        let records = credentials
            .in_force()
            .filter(|it| matches!(it.holder, Identity::Server(_)));
        let mut revoked = Revoked::from(credentials);
        revoked.0.retain(|name, ended| {
            matches!(
                (name, ended),
                (Identity::Server(_), _)
                    | (Identity::Provisioner(_) | Identity::Root(_), Ended::All)
            )
        });
        Self {
            addresses,
            removed: layout.removed.clone(),
            revoked,
            serials: records.map(|it| (it.holder.clone(), it.serial)).collect(),
        }
    }

    /// A certificate that the root issued after our record counts, since only a peer can bring us the later record.
    fn refuse(&self, holder: &Holder) -> bool {
        let serial = self.serials.get(&holder.identity).copied();
        match serial.is_some() && holder.serial > serial {
            true => self.revoked.refuses_an_issuer_of(holder),
            false => self.revoked.refuses(holder),
        }
    }
}

/// Shared by the loop and the threads that copy files.
pub struct Endpoint {
    pub(super) me: ServerId,
    group: u64,
    dial_from: Option<IpAddr>,
    accepting: Arc<ServerConfig>,
    dialling: Arc<ClientConfig>,
    revoked: Revoked,
    members: RwLock<Arc<Members>>,
}

impl Endpoint {
    pub fn new(me: ServerId, credentials: &Credentials, dial_from: Option<IpAddr>) -> Self {
        let mut accepting = credentials.accepting();
        accepting.alpn_protocols = Protocol::ALL.map(Protocol::alpn).into();
        let (accepting, dialling) = (Arc::new(accepting), Arc::new(credentials.dialling()));
        Self {
            me,
            group: credentials.holder().group,
            dial_from,
            accepting,
            dialling,
            revoked: credentials.revoked().clone(),
            members: RwLock::default(),
        }
    }

    pub(super) fn members(&self) -> Arc<Members> {
        self.members
            .read()
            .expect("no holder of the lock panics")
            .clone()
    }

    pub(super) fn set_members(&self, members: Members) {
        *self.members.write().expect("no holder of the lock panics") = Arc::new(members);
    }

    /// For a process that has yet to serve, and knows only the directory on its disk.
    pub fn set_members_unless_known(&self, saved: &Directory) {
        if self.members().addresses.is_empty() {
            self.set_members(Members::new(&saved.layout, &saved.signed.credentials));
        }
    }

    /// A socket that is ready to connect to `to`.
    pub(super) fn socket_towards(&self, to: SocketAddr) -> io::Result<Socket> {
        let socket = Socket::new(Domain::for_address(to), Type::STREAM, None)?;
        // Or the port that we happen to get could stop a server on this machine from listening on it.
        socket.set_reuse_address(true)?;
        if let Some(source) = self.dial_from.filter(|it| it.is_ipv4() == to.is_ipv4()) {
            socket.bind(&SocketAddr::new(source, 0).into())?;
        }
        Ok(socket)
    }

    /// The handshake will fail unless it is `to` that answers.
    pub(super) fn dial_tls(
        &self,
        to: ServerId,
        protocol: Protocol,
    ) -> io::Result<ClientConnection> {
        let name = Identity::Server(to)
            .to_string()
            .try_into()
            .map_err(io::Error::other)?;
        ClientConnection::new_with_alpn(self.dialling.clone(), name, vec![protocol.alpn()])
            .map_err(io::Error::other)
    }

    pub(super) fn accept_tls(&self) -> io::Result<ServerConnection> {
        ServerConnection::new(self.accepting.clone()).map_err(io::Error::other)
    }

    /// Judges a finished handshake. A server of this group that we have not heard of is let in for frames, since it
    /// may be the one that brings us the directory which names it. The server takes nothing else from it.
    pub(super) fn admit(&self, tls: &CommonState) -> io::Result<(ServerId, Protocol)> {
        let refuse = |why| Err(io::Error::new(io::ErrorKind::PermissionDenied, why));
        let Some(
            holder @ Holder {
                identity: Identity::Server(id),
                ..
            },
        ) = tls.peer_certificates().and_then(Holder::of)
        else {
            return refuse("its certificate is not a server's");
        };
        if holder.group != self.group {
            return refuse("its certificate is another group's");
        }
        if id == self.me {
            return refuse("it holds this server's own certificate");
        }
        let members = self.members();
        if members.removed.contains(&id) || members.refuse(&holder) || self.revoked.refuses(&holder)
        {
            return refuse("it has been removed, or its certificate revoked");
        }
        match Protocol::ALL
            .into_iter()
            .find(|protocol| tls.alpn_protocol() == Some(&protocol.alpn()))
        {
            Some(Protocol::Copies | Protocol::Stripes) if !members.addresses.contains_key(&id) => {
                refuse("it is not a member")
            }
            Some(protocol) => Ok((id, protocol)),
            None => refuse("it named no protocol"),
        }
    }
}
