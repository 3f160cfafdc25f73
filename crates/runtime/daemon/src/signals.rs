//! What signals do to a server.

use std::io;

use tokio::signal::unix::{SignalKind, signal};

use crate::inbox::{self, Input};

/// Turns SIGTERM and SIGINT into inputs, for as long as the current runtime runs.
pub fn forward(inbox: &inbox::Sender) -> io::Result<()> {
    for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
        let (mut signals, inbox) = (signal(kind)?, inbox.clone());
        tokio::spawn(async move {
            while signals.recv().await.is_some() {
                inbox.send(Input::Stop);
            }
        });
    }
    // A handler stays for good. A write past a limit on file size then fails, instead of killing us.
    signal(SignalKind::from_raw(libc::SIGXFSZ)).map(drop)
}
