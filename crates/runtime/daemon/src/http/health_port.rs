//! One call in plain HTTP, for a load balancer that has no certificate: should vehicles be sent here?
//!
//! Anyone may ask, so it gives away one word, and however many ask it costs the loop the same.

use std::{collections::VecDeque, convert::Infallible, sync::Arc, time::Duration};

use api::Health;
use axum::{
    http::{Method, Request, StatusCode},
    response::{IntoResponse, Response},
};
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use tokio::{
    net::TcpListener,
    sync::Mutex,
    task::JoinHandle,
    time::{self, Instant},
};

use super::{call::Call, caller::Caller, failure::Unavailable};

/// Beyond this the oldest is dropped, so that silent connections cannot keep a probe out.
const MAX_CONNECTIONS: usize = 64;
const CONNECTION_LASTS: Duration = Duration::from_secs(5);
/// The least that `hyper` allows.
const BUFFER_BYTES: usize = 8 << 10;
const ANSWER_LASTS: Duration = Duration::from_millis(100);
/// Balancers wait for two seconds or more.
const LOOP_TIMEOUT: Duration = Duration::from_secs(1);

struct Prober {
    me: Caller,
    /// `Err` has the reason why vehicles should go elsewhere.
    latest: Mutex<Option<(Instant, Result<(), String>)>>,
}

/// `me` calls as this server.
pub async fn accept(listener: TcpListener, me: Caller) {
    let latest = Mutex::default();
    let prober = Arc::new(Prober { me, latest });
    let mut open = VecDeque::<JoinHandle<_>>::new();
    loop {
        let Ok((socket, _)) = listener.accept().await else {
            // Most likely out of descriptors, which takes a while to pass.
            time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        open.retain(|it| !it.is_finished());
        if open.len() >= MAX_CONNECTIONS {
            open.pop_front().inspect(|oldest| oldest.abort());
        }
        let prober = prober.clone();
        let service = service_fn(move |request| prober.clone().answer(request));
        let connection = http1::Builder::new()
            .max_buf_size(BUFFER_BYTES)
            .keep_alive(false)
            .serve_connection(TokioIo::new(socket), service);
        open.push_back(tokio::spawn(time::timeout(CONNECTION_LASTS, connection)));
        // It is served before the next is taken, unless it has to wait.
        tokio::task::yield_now().await;
    }
}

impl Prober {
    async fn answer(self: Arc<Self>, request: Request<Incoming>) -> Result<Response, Infallible> {
        let reads = matches!(*request.method(), Method::GET | Method::HEAD);
        let (status, word) = match reads && request.uri().path() == "/health" {
            false => (StatusCode::NOT_FOUND, "ask GET /health".into()),
            true => match self.health().await {
                Ok(()) => (StatusCode::OK, "healthy".into()),
                Err(why) => (StatusCode::SERVICE_UNAVAILABLE, why),
            },
        };
        Ok((status, word + "\n").into_response())
    }

    async fn health(&self) -> Result<(), String> {
        let mut latest = self.latest.lock().await;
        if let Some((_, known)) = latest.as_ref().filter(|it| it.0.elapsed() < ANSWER_LASTS) {
            return known.clone();
        }
        let verdict = match time::timeout(LOOP_TIMEOUT, self.me.call(Call::Look)).await {
            Ok(Ok(seen)) if seen.status.health == Health::Healthy => Ok(()),
            Ok(Ok(seen)) => Err(word_for(seen.status.health)),
            Ok(Err(Unavailable::OutOfService(_))) => Err("out_of_service".into()),
            _ => Err("not_answering".into()),
        };
        latest.insert((Instant::now(), verdict)).1.clone()
    }
}

/// As `/v1/health` has it.
fn word_for(health: Health) -> String {
    let json = serde_json::to_string(&health).expect("it has a JSON form");
    json.trim_matches('"').into()
}
