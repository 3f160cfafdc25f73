//! Who gets a connection to the API, for how long, and on which thread.

use std::{
    collections::VecDeque,
    convert::Infallible,
    io,
    os::fd::{AsFd, OwnedFd},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use api::{Credentials, Holder, Identity, Revoked};
use axum::{Router, body::Body, http::StatusCode, response::IntoResponse};
use futures_util::future::{self, Either};
use hyper::{
    body::Incoming,
    server::conn::http1,
    service::{HttpService, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use rustls::{ServerConfig, server::Acceptor};
use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    runtime,
    sync::Semaphore,
    task::JoinHandle,
    time::{self, Instant},
};
use tokio_rustls::{LazyConfigAcceptor, server::TlsStream};
use tracing::debug;

use super::{
    access::{Access, LatestAccess},
    audit::{Audit, Trail},
    caller::Caller,
    dials::{Dialler, Dials},
    failure::{Failure, Unavailable},
    pipeline,
    shares::Shares,
    stalls::Evictable,
};
use crate::{descriptors, inbox};

/// Connections that have yet to show a certificate. Beyond this the oldest is dropped, so that strangers
/// cannot lock anyone out by holding some open.
const MAX_UNPROVEN: usize = 1024;
/// But it is given this long first, or a burst of callers would drop each other's handshakes. The kernel
/// queues the rest, and even if every one is silent its queue of 1,024 is through in half a second.
const MIN_TIME_TO_PROVE: Duration = Duration::from_millis(500);
const UNPROVEN_FOR: Duration = Duration::from_secs(10);
/// Connections that are over their share wait this long for a call, to be told so. Any more are just closed.
const MAX_TURNED_AWAY: usize = 256;
const TURN_AWAY_TIMEOUT: Duration = Duration::from_secs(1);
/// A key that has ended may still publish the root's records, and is told why it can do nothing else.
const ENDED_KEY_TIMEOUT: Duration = Duration::from_secs(10);
/// With no call, or with no room for more of an answer while another caller wants its place.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// With no room for more of an answer, though nobody wants its place.
const STALL_TIMEOUT: Duration = Duration::from_secs(3600);
/// Bounds a request's head.
const BUFFER_BYTES: usize = 16 << 10;
/// The kernel would otherwise keep megabytes for each caller that has stopped reading.
const UNSENT_BYTES: u32 = 64 << 10;
const NO_PLACE: &str = "there is no room for another connection";

pub struct Gate {
    tls: Arc<ServerConfig>,
    revoked: Revoked,
    access: LatestAccess,
    dials: Arc<Dials>,
    shares: Shares,
    turned_away: Arc<Semaphore>,
    router: TowerToHyperService<Router>,
    inbox: inbox::Sender,
    audit: Arc<Audit>,
    /// Pages of reports take milliseconds to encode, so health checks do not share a thread with them.
    for_data: runtime::Handle,
    for_admins: runtime::Handle,
    for_checks: runtime::Handle,
}

impl Gate {
    pub fn new(
        credentials: &Credentials,
        access: LatestAccess,
        dials: Arc<Dials>,
        inbox: inbox::Sender,
        audit: Arc<Audit>,
        threads: [runtime::Handle; 3],
    ) -> Arc<Self> {
        let [for_data, for_admins, for_checks] = threads;
        Arc::new(Self {
            tls: Arc::new(credentials.accepting()),
            revoked: credentials.revoked().clone(),
            access,
            dials,
            shares: Shares::new(credentials.holder().clone()),
            turned_away: Arc::new(Semaphore::new(MAX_TURNED_AWAY)),
            router: TowerToHyperService::new(pipeline::router()),
            inbox,
            audit,
            for_data,
            for_admins,
            for_checks,
        })
    }

    /// Answers one call with `failure`, and then gives up the `place`.
    fn turn_away(
        &self,
        stream: TlsStream<TcpStream>,
        trail: Arc<Trail>,
        place: impl Send + 'static,
        failure: impl Fn() -> Failure + Send + Sync + 'static,
    ) {
        self.for_data.spawn(async move {
            let refusal = service_fn(|request| {
                future::ok::<_, Infallible>(trail.begin(&request).end(failure().into_response()))
            });
            let served = serve(stream, refusal, false, &trail);
            time::timeout(TURN_AWAY_TIMEOUT, served).await.ok();
            drop(place);
        });
    }

    /// For calls that come by no connection of the API's.
    pub fn caller(&self, holder: &Holder) -> Caller {
        let (share, access) = (self.shares.of(holder), self.access.clone());
        Caller::new(self.inbox.clone(), holder.clone(), share, access)
    }
}

pub async fn accept(listener: TcpListener, gate: Arc<Gate>) {
    let mut unproven = VecDeque::<(Instant, JoinHandle<_>)>::new();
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
        unproven.retain(|(_, task)| !task.is_finished());
        if unproven.len() >= MAX_UNPROVEN.min(descriptors::for_strangers())
            && let Some((began, mut oldest)) = unproven.pop_front()
            && time::timeout_at(began + MIN_TIME_TO_PROVE, &mut oldest)
                .await
                .is_err()
        {
            oldest.abort();
        }
        let admission = time::timeout(UNPROVEN_FOR, admit(socket, gate.clone()));
        unproven.push_back((Instant::now(), tokio::spawn(admission)));
    }
}

async fn admit(socket: TcpStream, gate: Arc<Gate>) -> Option<()> {
    let from = socket.peer_addr().ok()?;
    socket.set_nodelay(true).ok()?;
    let options = SockRef::from(&socket);
    options.set_tcp_user_timeout(Some(STALL_TIMEOUT)).ok();
    options.set_tcp_notsent_lowat(UNSENT_BYTES).ok();
    // To read the first message costs next to nothing. It is the answer that must wait.
    let hello = (LazyConfigAcceptor::new(Acceptor::default(), socket).await).ok()?;
    let mut protocols = hello.client_hello().alpn().into_iter().flatten();
    let dialler = match protocols.any(|it| it == api::OPERATORS_PROTOCOL) {
        true => Dialler::Operator,
        false => Dialler::Anyone,
    };
    drop(protocols);
    let turn = gate.dials.wait_for_turn(from.ip(), dialler);
    if let Either::Left(_) = future::select(pin!(hung_up(&hello.io)), pin!(turn)).await {
        return None;
    }
    let stream = (hello.into_stream(gate.tls.clone()).await)
        .inspect_err(|error| {
            debug!(%error, "refused an API caller");
            if let Some(reason) = fault_in_certificate(error) {
                Trail::new(&gate.audit, from, None).refuse(reason);
            }
        })
        .ok()?;
    let holder = Holder::of(stream.get_ref().1.peer_certificates()?);
    let trail = Trail::new(&gate.audit, from, holder.as_ref());
    let Some(holder) = holder else {
        trail.refuse("its certificate is not of a form that its issuer may give");
        return None;
    };
    if gate.revoked.refuses(&holder) {
        // It is told so, since that is how a removed server's machine learns to withdraw its route.
        let place = gate.shares.ended.take_connection();
        let place = place.filter(|_| descriptors::can_spare_briefly(stream.get_ref().0));
        match place {
            Some(place) => gate.turn_away(stream, trail, place, || Unavailable::Revoked.into()),
            None => trail.refuse(Unavailable::Revoked),
        }
        return None;
    }
    let mut access = gate.access.clone();
    let judged = holder.clone();
    let has_ended =
        move |access: &Option<Arc<Access>>| access.as_ref().is_some_and(|it| it.has_ended(&judged));
    let is_current = !has_ended(&access.borrow());
    let (thread, share) = match holder.identity {
        _ if !is_current => (gate.for_data.clone(), gate.shares.ended.clone()),
        Identity::Server(_) | Identity::Scraper(_) => {
            (gate.for_checks.clone(), gate.shares.of(&holder))
        }
        Identity::Admin(_) => (gate.for_admins.clone(), gate.shares.of(&holder)),
        _ => (gate.for_data.clone(), gate.shares.of(&holder)),
    };
    let kept = stream.get_ref().0.as_fd().try_clone_to_owned().ok()?;
    let place = match descriptors::can_spare(&kept) {
        true => share.take_connection(),
        false => share.take_reserved_connection(),
    };
    match place {
        Some(place) => drop(thread.spawn(async move {
            let caller = Caller::new(gate.inbox.clone(), holder, share.clone(), access.clone());
            let latest = access.clone();
            let service = service_fn(|request| {
                let entry = trail.begin(&request);
                pipeline::answer(&gate.router, caller.clone(), latest.clone(), entry, request)
            });
            let ending = async {
                access.wait_for(has_ended).await.ok();
                // A key that ends gives its place back at once.
                let _place = (!is_current).then_some(place);
                time::sleep(ENDED_KEY_TIMEOUT).await;
            };
            if let Ok(stream) = move_here(stream, kept) {
                let stream = Evictable::new(stream, share, IDLE_TIMEOUT);
                let served = serve(stream, service, is_current, &trail);
                future::select(pin!(served), pin!(ending)).await;
            }
        })),
        None if !is_current || !descriptors::can_spare_briefly(stream.get_ref().0) => {
            trail.refuse(NO_PLACE);
            return None;
        }
        None => {
            let permit = gate.turned_away.clone().try_acquire_owned();
            let permit = permit.inspect_err(|_| trail.refuse(NO_PLACE)).ok()?;
            let why = format!(
                "{} has all the connections that it may; use fewer, or ask another server",
                holder.identity
            );
            let failure = move || Failure::new(StatusCode::SERVICE_UNAVAILABLE, &why);
            gate.turn_away(stream, trail, permit, failure)
        }
    };
    Some(())
}

/// For a caller that is waiting for our first message.
async fn hung_up(socket: &TcpStream) {
    if matches!(socket.peek(&mut [0]).await, Ok(1..)) {
        future::pending().await
    }
}

/// `None` for a scan of the port, or a connection that broke.
fn fault_in_certificate(error: &io::Error) -> Option<String> {
    use rustls::Error::{InvalidCertificate, NoCertificatesPresented};
    let error: &rustls::Error = error.get_ref()?.downcast_ref()?;
    matches!(error, InvalidCertificate(_) | NoCertificatesPresented).then(|| error.to_string())
}

/// A socket is polled by the runtime that made it, so each call would otherwise wake the first thread too.
fn move_here(mut stream: TlsStream<TcpStream>, copy: OwnedFd) -> io::Result<TlsStream<TcpStream>> {
    let (socket, _) = stream.get_mut();
    *socket = TcpStream::from_std(copy.into())?;
    Ok(stream)
}

async fn serve(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    service: impl HttpService<Incoming, ResBody = Body>,
    keep_alive: bool,
    trail: &Arc<Trail>,
) {
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(BUFFER_BYTES)
        // Or it would copy each answer, and the copy would count against nobody's share.
        .writev(true)
        .keep_alive(keep_alive)
        .serve_connection(TokioIo::new(stream), service);
    if let Err(error) = connection.await
        && error.is_parse()
    {
        trail.refuse(error);
    }
}
