//! The API's threads. One takes connections, answers health checks and, having a runtime to hand, waits for
//! signals. Readers have a second and admins a third, and both give way to the loop.

mod access;
mod answers;
mod audit;
mod audit_file;
mod bodies;
mod call;
mod caller;
mod commands;
mod confirmation;
mod connections;
mod dated_run;
mod dials;
mod earlier_reports;
mod endings;
mod failure;
mod gateways;
mod health_port;
mod inherited_flags;
mod late_reports;
mod mail_routing;
mod metrics;
mod pipeline;
mod queries;
mod reports;
mod roles;
mod routes;
mod routing;
mod saved_by;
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
    audit_file::AuditFile,
    call::{Call, Knowledge, Responder, Snapshot},
};
use crate::{inbox, signals};

/// Stops serving when dropped.
pub struct Api {
    access: watch::Sender<Option<Arc<Access>>>,
    dials: Arc<dials::Dials>,
    _threads: [Thread; 4],
    /// After the threads, so that it has the lines of the calls that they cut short.
    _audit: FlushOnDrop,
}

struct FlushOnDrop(Arc<audit::Audit>);

impl Drop for FlushOnDrop {
    fn drop(&mut self) {
        self.0.file.iter().for_each(AuditFile::flush);
    }
}

/// What a server has only if it is told to.
#[derive(Default)]
pub struct Extras {
    pub health_port: Option<TcpListener>,
    pub audit_log: Option<AuditFile>,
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
        extras: Extras,
    ) -> io::Result<Self> {
        let (main, data, admins, door) = (
            Thread::start("api")?,
            Thread::start("api-data")?,
            Thread::start("api-admin")?,
            Thread::start("api-dials")?,
        );
        for thread in [&data, &admins, &door] {
            thread
                .runtime
                .spawn(async { host::thread::lower_priority() });
        }
        let entered = main.runtime.enter();
        signals::forward(&inbox)?;
        listener.set_nonblocking(true)?;
        let (access, latest) = watch::channel(None);
        let dials = Arc::<dials::Dials>::default();
        let audit = Arc::new(audit::Audit {
            server: credentials.identity().clone(),
            file: extras.audit_log,
        });
        let gate = connections::Gate::new(
            credentials,
            latest,
            dials.clone(),
            inbox,
            audit.clone(),
            [
                data.runtime.clone(),
                admins.runtime.clone(),
                main.runtime.clone(),
            ],
        );
        if let Some(port) = extras.health_port {
            port.set_nonblocking(true)?;
            let port = tokio::net::TcpListener::from_std(port)?;
            let me = gate.caller(credentials.holder());
            main.runtime.spawn(health_port::accept(port, me));
        }
        drop(entered);
        // A TLS handshake costs as much as dozens of reports, so it must not have the loop's claim on a core.
        let entered = door.runtime.enter();
        door.runtime.spawn(connections::accept(
            tokio::net::TcpListener::from_std(listener)?,
            gate,
        ));
        let paced = dials.clone();
        door.runtime.spawn(async move { paced.give_turns().await });
        drop(entered);
        Ok(Self {
            access,
            dials,
            _threads: [data, admins, main, door],
            _audit: FlushOnDrop(audit),
        })
    }

    /// How far new connections must give way to reports.
    pub fn pace_dials(&self, pressure: types::Pressure) {
        self.dials.follow(pressure);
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
