//! Who gets a connection to the API, and for how long.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use api::{Credentials, Identity, Revoked};
use axum::{Router, extract::Request};
use hyper::{
    body::Incoming,
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    task::JoinHandle,
    time,
};
use tokio_rustls::TlsAcceptor;
use tracing::debug;

/// Connections that have yet to show a reader's or an admin's certificate. Beyond this the oldest is
/// dropped, so that strangers cannot lock anyone out by holding some open.
const MAX_UNPROVEN: usize = 256;
const UNPROVEN_FOR: Duration = Duration::from_secs(10);
/// Connections that may stay open between calls. One more gets a single call.
const MAX_KEPT: usize = 1024;
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Bounds a request's head.
const BUFFER_BYTES: usize = 64 << 10;

pub struct Gate {
    tls: TlsAcceptor,
    revoked: Revoked,
    kept: Arc<Semaphore>,
}

impl Gate {
    pub fn new(credentials: &Credentials) -> Arc<Self> {
        let (tls, revoked) = (Arc::new(credentials.accepting()).into(), credentials.revoked().clone());
        Arc::new(Self { tls, revoked, kept: Arc::new(Semaphore::new(MAX_KEPT)) })
    }
}

pub async fn accept(listener: TcpListener, gate: Arc<Gate>, router: Router) {
    let mut unproven = VecDeque::<JoinHandle<_>>::new();
    loop {
        let socket = match listener.accept().await {
            Ok((socket, _)) => socket,
            Err(error) => {
                debug!(%error, "cannot accept an API connection");
                // Most likely out of descriptors, which takes a while to pass.
                time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        unproven.retain(|task| !task.is_finished());
        if unproven.len() == MAX_UNPROVEN
            && let Some(oldest) = unproven.pop_front()
        {
            oldest.abort();
        }
        let admission = admit(socket, gate.clone(), router.clone());
        unproven.push_back(tokio::spawn(time::timeout(UNPROVEN_FOR, admission)));
    }
}

async fn admit(socket: TcpStream, gate: Arc<Gate>, router: Router) -> Option<()> {
    socket.set_nodelay(true).ok()?;
    let stream =
        gate.tls.accept(socket).await.inspect_err(|error| debug!(%error, "refused an API caller")).ok()?;
    let identity = Identity::of(stream.get_ref().1.peer_certificates()?.first()?)
        .filter(|who| !gate.revoked.contains(who))?;
    let permit = match identity {
        Identity::Admin(_) | Identity::Reader(_) => gate.kept.clone().try_acquire_owned().ok(),
        Identity::Server(_) => None,
    };

    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(identity.clone());
        router.call(request)
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(BUFFER_BYTES)
        .keep_alive(permit.is_some())
        .serve_connection(TokioIo::new(stream), service);
    let Some(permit) = permit else { return connection.await.ok() };
    tokio::spawn(async move {
        connection.await.ok();
        drop(permit);
    });
    Some(())
}
