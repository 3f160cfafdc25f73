//! Why a server could not start, or go on.

use std::{io, net::SocketAddr, path::PathBuf};

use api::{CredentialsError, Identity};
use directory::ServerId;

use crate::FoundingError;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Credentials(#[from] CredentialsError),
    #[error(
        "the configuration says id = {id}, but the certificate in {dir} is for {holder}; \
         give each server the credentials that were issued for it"
    )]
    WrongCertificate {
        id: ServerId,
        holder: Identity,
        dir: PathBuf,
    },
    #[error(transparent)]
    Founding(#[from] FoundingError),
    #[error("cannot listen on {address}: {cause}; {}, or change listen.{key} in the configuration", advice(.cause))]
    Listen {
        key: &'static str,
        address: SocketAddr,
        cause: io::Error,
    },
    #[error("cannot listen on {0}: {1}; {advice}, or change --health-listen", advice = advice(.1))]
    HealthPort(SocketAddr, io::Error),
    #[error(
        "cannot open the audit log {0}: {1}; give --audit-log a file in a folder that this user can write, or `-`"
    )]
    AuditLog(PathBuf, io::Error),
    #[error(transparent)]
    Storage(#[from] storage::OpenError),
    #[error(
        "the group has been restored in place without this server, so {0} may be of the history that was lost, and \
         would stop shards. Nothing in it has been deleted. If this server did take part in the last restore, move \
         nothing: a peer is of a lost history, so stop the servers that took no part, and start this one again. \
         Otherwise move what it holds aside, and start this server on an empty directory. Keep what you moved until \
         `wrenfield status` is healthy, and wipe it then, since no erasure reaches it. If that restore was a rehearsal, or was \
         never finished, no server can start: finish it with release 0.1.0, or run `wrenfield restore --disk`"
    )]
    MissedRestore(PathBuf),
    #[error(
        "this process may open only {0} files, which is too few for a server; raise the hard limit to 65536, with \
         LimitNOFILE= in its systemd unit or `ulimit -n` in the shell that starts it"
    )]
    FewOpenFiles(u64),
    #[error(
        "the operating system failed us: {0}; check the limits on open files, threads and memory"
    )]
    System(io::Error),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::System(error)
    }
}

fn advice(cause: &io::Error) -> &'static str {
    match cause.kind() {
        io::ErrorKind::AddrInUse => "stop the program that holds the port (`ss -tulpn` names it)",
        io::ErrorKind::PermissionDenied => "grant CAP_NET_BIND_SERVICE",
        _ => "give this machine that address",
    }
}
