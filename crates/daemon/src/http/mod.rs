//! The API's thread: it serves HTTPS and, having a runtime to hand, waits for signals.

mod call;
mod connections;
mod metrics;
mod reports;
mod routes;
#[cfg(test)]
mod tests;

use std::{
    io,
    net::TcpListener,
    thread::{self, JoinHandle},
};

use api::Credentials;
use tokio::{runtime, sync::oneshot};

pub use self::call::{Call, Responder, Snapshot};
use crate::{inbox, signals};

/// Stops serving when dropped.
pub struct Api {
    /// `None` only while dropping.
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Api {
    pub fn start(listener: TcpListener, credentials: &Credentials, inbox: inbox::Sender) -> io::Result<Self> {
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        let entered = runtime.enter();
        signals::forward(&inbox)?;
        listener.set_nonblocking(true)?;
        runtime.spawn(connections::accept(
            tokio::net::TcpListener::from_std(listener)?,
            connections::Gate::new(credentials),
            routes::router(call::Caller::new(inbox), credentials.identity().clone()),
        ));
        drop(entered);

        let (stop, stopped) = oneshot::channel();
        let thread = thread::Builder::new().name("api".into()).spawn(move || {
            runtime.block_on(stopped).ok();
        })?;
        Ok(Self { running: Some((stop, thread)) })
    }
}

impl Drop for Api {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            thread.join().ok();
        }
    }
}
