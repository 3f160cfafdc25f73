//! What can go wrong.

use std::{io, net::SocketAddr};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("interrupted")]
    Interrupted,
    #[error(transparent)]
    Router(#[from] router::ControlError),
    #[error(
        "the router listens on {0}, but takes emulated vehicles only over loopback; \
         run a router on this machine that listens on 127.0.0.1"
    )]
    RouterNotLocal(SocketAddr),
    #[error(
        "no handshake has finished for {seconds} s; \
         see `wrenfield status`, and that the router lists this group's servers"
    )]
    NoHandshakes { seconds: u64 },
    #[error(transparent)]
    System(#[from] io::Error),
}
