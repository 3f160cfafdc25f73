//! The API's threads. One takes connections, answers health checks and, having a runtime to hand, waits for
//! signals. Readers have a second and admins a third, and both give way to the loop.

mod access;
mod answers;
mod bodies;
mod call;
mod caller;
mod commands;
mod confirmation;
mod connections;
mod dated_run;
mod dials;
mod endings;
mod failure;
mod gateways;
mod inherited_flags;
mod late_reports;
mod metrics;
mod pipeline;
mod queries;
mod reports;
mod roles;
mod routes;
mod routing;
mod scopes;
mod session_path;
mod sessions;
mod shares;
mod stalls;
#[cfg(test)]
mod tests;
mod vehicles;
mod workshops;

use std::{
    io,
    net::TcpListener,
    sync::Arc,
    thread::{self, JoinHandle},
};

use api::Credentials;
use tokio::{
    runtime,
    sync::{oneshot, watch},
};

pub use self::{
    access::Access,
    call::{Call, Responder, Snapshot},
    failure::Unavailable,
};
use crate::{inbox, signals};

/// Stops serving when dropped.
pub struct Api {
    access: watch::Sender<Option<Arc<Access>>>,
    dials: Arc<dials::Dials>,
    _threads: [Thread; 3],
}

/// A runtime on a thread of its own, which ends when this is dropped.
struct Thread {
    runtime: runtime::Handle,
    /// `None` only while dropping.
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Api {
    pub fn start(
        listener: TcpListener,
        credentials: &Credentials,
        inbox: inbox::Sender,
    ) -> io::Result<Self> {
        let (main, data, admins) = (
            Thread::start("api")?,
            Thread::start("api-data")?,
            Thread::start("api-admin")?,
        );
        for thread in [&data, &admins] {
            thread
                .runtime
                .spawn(async { host::thread::lower_priority() });
        }
        let entered = main.runtime.enter();
        signals::forward(&inbox)?;
        listener.set_nonblocking(true)?;
        let (access, latest) = watch::channel(None);
        let dials = Arc::<dials::Dials>::default();
        let gate = connections::Gate::new(
            credentials,
            latest,
            dials.clone(),
            inbox,
            [data.runtime.clone(), admins.runtime.clone()],
        );
        main.runtime.spawn(connections::accept(
            tokio::net::TcpListener::from_std(listener)?,
            gate,
        ));
        drop(entered);
        Ok(Self {
            access,
            dials,
            _threads: [data, admins, main],
        })
    }

    /// Whether new connections must give way to reports.
    pub fn pace_dials(&self, are_paced: bool) {
        self.dials.pace(are_paced);
    }

    /// Judges every connection and call by this from now on. The loop still has the last word on each call.
    pub fn follow(&self, access: Arc<Access>) {
        self.access.send_replace(Some(access));
    }
}

impl Thread {
    fn start(name: &str) -> io::Result<Self> {
        let runtime = runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            runtime.block_on(stopped).ok();
        })?;
        Ok(Self {
            runtime: handle,
            running: Some((stop, thread)),
        })
    }
}

impl Drop for Thread {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            thread.join().ok();
        }
    }
}
