//! Sends a server's uploads and read-backs [on credit](connection), so that they fill only what reports leave of a link.
//!
//! `object_store`'s HTTP client does not show its sockets, so these requests have a client of their own. It takes only
//! the plain case. What it cannot deliver, or must send through a proxy, is left to the library's.
//! See `journal/bug-1963-an-upload-fills-a-narrow-link.md`.

mod connection;

use std::{
    error::Error,
    fmt,
    sync::{Arc, Mutex},
    task::{Context, Poll},
    time::{Duration, Instant},
};

use futures_util::future::BoxFuture;
use http_body_util::BodyExt;
use hyper::{
    Uri,
    header::{HeaderValue, USER_AGENT},
};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::{
    client::{
        legacy::{
            self,
            connect::{HttpConnector, capture_connection},
        },
        proxy::matcher::Matcher,
    },
    rt::{TokioExecutor, TokioIo, TokioTimer},
};
use object_store::client::{
    HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse, HttpResponseBody,
};
use rustls::{ClientConfig, RootCertStore, crypto::aws_lc_rs};
use tower_service::Service;

use self::connection::{HeldAt, OnCredit, Unanswered};
use super::{POISONED, TRANSFER_TIMEOUT};

/// A shorter body is within TCP's first window, so no credit would hold it back.
const SMALL_BYTES: usize = 16 << 10;
/// These three are as in the library's client.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const KEEPALIVE: Duration = Duration::from_secs(15);
const UNACKNOWLEDGED_FOR: Duration = Duration::from_secs(30);
/// Credit gives way to whatever else fills a link, and history must be uploaded all the same. So once a part has used
/// up its time while credit was holding bytes back, transfers do without it for a while.
const TOO_SLOW: Duration = TRANSFER_TIMEOUT.saturating_sub(Duration::from_secs(1));
/// A store that has taken nothing for this long is at fault itself.
const HELD_WITHIN: Duration = Duration::from_secs(5);
const WITHOUT_CREDIT_FOR: Duration = Duration::from_secs(600);

/// Marks a request for a whole object that nobody is waiting for.
#[derive(Clone)]
pub(super) struct ReadBack;

pub(super) struct Bulk {
    client: legacy::Client<HttpsConnector<Dialler>, HttpRequestBody>,
    /// `None` if the environment's proxies do not apply.
    proxies: Option<Matcher>,
    held_at: HeldAt,
    without_credit_until: Mutex<Instant>,
}

/// A request that is under way. Its deadline is its caller's, who ends it by dropping it.
struct Timed<'a> {
    bulk: &'a Bulk,
    began: Instant,
}

#[derive(Clone)]
struct Dialler(HttpConnector, HeldAt);

impl Bulk {
    /// `None` if it is to use TLS, and the machine trusts no certificates.
    pub fn new(is_plain: bool, heeds_proxies: bool) -> Option<Self> {
        let provider = Arc::new(aws_lc_rs::default_provider());
        let tls = ClientConfig::builder_with_provider(provider.clone());
        let tls = tls.with_safe_default_protocol_versions().ok()?;
        let tls = match is_plain {
            true => tls.with_root_certificates(RootCertStore::empty()),
            // It is the verifier that the library uses.
            false => (tls.dangerous()).with_custom_certificate_verifier(Arc::new(
                rustls_platform_verifier::Verifier::new(provider).ok()?,
            )),
        };
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
        tcp.set_keepalive(Some(KEEPALIVE));
        tcp.set_keepalive_interval(Some(KEEPALIVE));
        tcp.set_tcp_user_timeout(Some(UNACKNOWLEDGED_FOR));
        let connector = HttpsConnectorBuilder::new().with_tls_config(tls.with_no_client_auth());
        let connector = match is_plain {
            true => connector.https_or_http(),
            false => connector.https_only(),
        };
        let held_at = HeldAt::default();
        let client = legacy::Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .build(
                connector
                    .enable_http1()
                    .wrap_connector(Dialler(tcp, held_at.clone())),
            );
        Some(Self {
            client,
            proxies: heeds_proxies.then(Matcher::from_system),
            held_at,
            without_credit_until: Mutex::new(Instant::now()),
        })
    }

    /// `None` if the library is to send it. It has then had no effect.
    pub async fn send(&self, request: &HttpRequest) -> Option<Result<HttpResponse, HttpError>> {
        if !self.takes(request) {
            return None;
        }
        let mut request = request.clone();
        let agent = HeaderValue::from_static("wrenfield");
        request.headers_mut().insert(USER_AGENT, agent);
        let (bulk, began) = (self, Instant::now());
        let _timed = Timed { bulk, began };
        let connection = capture_connection(&mut request);
        let mut answer = self.client.request(request);
        // It is dropped before `answer`, and so before the connection can close or be used again.
        let mut unanswered = Unanswered(Some(connection));
        let answer = (&mut answer).await;
        unanswered.0.take_if(|_| answer.is_ok());
        match answer {
            Err(error) if error.is_connect() => None,
            Err(error) => Some(Err(interrupted(error))),
            Ok(response) if response.status().is_redirection() => None,
            Ok(response) => {
                Some(Ok(response.map(|body| {
                    HttpResponseBody::new(body.map_err(interrupted))
                })))
            }
        }
    }

    fn takes(&self, request: &HttpRequest) -> bool {
        let is_bulk = request.body().content_length() > SMALL_BYTES
            || request.extensions().get::<ReadBack>().is_some();
        is_bulk
            && (self.proxies.iter()).all(|it| it.intercept(request.uri()).is_none())
            && Instant::now() >= *self.without_credit_until.lock().expect(POISONED)
    }
}

/// The library repeats such a request only if that is safe.
fn interrupted(error: impl Error + Send + Sync + 'static) -> HttpError {
    HttpError::new(HttpErrorKind::Interrupted, error)
}

impl Drop for Timed<'_> {
    fn drop(&mut self) {
        let held_at = *self.bulk.held_at.lock().expect(POISONED);
        if self.began.elapsed() >= TOO_SLOW && held_at.is_some_and(|at| at.elapsed() < HELD_WITHIN)
        {
            *self.bulk.without_credit_until.lock().expect(POISONED) =
                Instant::now() + WITHOUT_CREDIT_FOR;
        }
    }
}

impl fmt::Debug for Bulk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Bulk").finish_non_exhaustive()
    }
}

impl Service<Uri> for Dialler {
    type Response = TokioIo<OnCredit>;
    type Error = Box<dyn Error + Send + Sync>;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.0.poll_ready(cx).map_err(Into::into)
    }

    fn call(&mut self, store: Uri) -> Self::Future {
        let (socket, held_at) = (self.0.call(store), self.1.clone());
        Box::pin(async {
            Ok(TokioIo::new(OnCredit::new(
                socket.await?.into_inner(),
                held_at,
            )?))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{BufRead, BufReader, ErrorKind, Read, Write},
        net::TcpListener,
        pin::Pin,
        task::Waker,
        thread,
    };

    use tokio::io::AsyncWrite;

    use super::*;

    const BYTES: usize = 3 << 20;

    fn put(address: &str, bytes: usize) -> HttpRequest {
        let body = Vec::from_iter((0..bytes).map(|nth| (nth % 251) as u8));
        let request = hyper::Request::put(format!("http://{address}/part"));
        let request = request.header("content-length", bytes);
        request.body(body.into()).unwrap()
    }

    /// A store that answers one request of [`BYTES`] with `status` and the same body, or hangs up if there is no status.
    fn echo(status: Option<u16>) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        thread::spawn(move || {
            let mut link = BufReader::new(listener.accept().ok()?.0);
            (link.by_ref().lines()).find(|it| it.as_ref().map_or(true, String::is_empty));
            let (status, mut body) = (status?, vec![0; BYTES]);
            link.read_exact(&mut body).ok()?;
            let head = format!("HTTP/1.1 {status} X\r\ncontent-length: {BYTES}\r\n\r\n");
            (link.get_mut().write_all(&[head.as_bytes(), &body].concat())).ok()
        });
        address
    }

    #[tokio::test]
    async fn bytes_on_credit_arrive_whole_both_ways() {
        let (bulk, request) = (Bulk::new(true, false), put(&echo(Some(200)), BYTES));

        let response = bulk.unwrap().send(&request).await.unwrap().unwrap();

        let echoed = response.into_body().bytes().await.unwrap();
        assert!(Some(&echoed) == request.body().as_bytes());
    }

    #[tokio::test]
    async fn only_a_request_that_has_had_no_effect_is_left_to_the_library() {
        let bulk = Bulk::new(true, false).unwrap();
        let send = async |address: &str| bulk.send(&put(address, BYTES)).await;

        assert!(send("127.0.0.1:0").await.is_none());
        assert!(send(&echo(Some(307))).await.is_none());
        assert!(matches!(send(&echo(None)).await, Some(Err(_))));
        assert!(matches!(send(&echo(Some(500))).await, Some(Ok(_))));
    }

    /// Looks at `is_so` until it holds.
    async fn until(what: &str, mut is_so: impl FnMut() -> bool) {
        let began = Instant::now();
        while !is_so() {
            assert!(began.elapsed() < Duration::from_secs(20), "{what}");
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    /// Bug 2370. The store reads nothing until the request has been dropped.
    #[tokio::test]
    async fn no_more_is_sent_of_an_upload_that_was_given_up() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let request = put(&listener.local_addr().unwrap().to_string(), BYTES);
        let bulk = Bulk::new(true, false).unwrap();
        let begun = async {
            let link = listener.accept().await.unwrap().0;
            link.peek(&mut [0]).await.unwrap();
            link
        };
        let link = tokio::select! {
            _ = bulk.send(&request) => panic!("nothing has answered"),
            link = begun => link,
        };

        let (mut bytes, mut buffer) = (0, vec![0; BYTES]);
        let mut end = None;
        until("the connection lives on", || {
            match link.try_read(&mut buffer) {
                Ok(read @ 1..) => bytes += read,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                other => end = Some(other.map_err(|it| it.kind())),
            }
            end.is_some()
        })
        .await;

        assert!(bytes < BYTES, "the whole body came");
        // Only a reset drops what the kernel had yet to send.
        assert_eq!(end, Some(Err(ErrorKind::ConnectionReset)));
    }

    /// Bug 2371.
    #[tokio::test]
    async fn a_write_that_waits_for_credit_fails_once_its_connection_is_reset() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = tokio::net::TcpStream::connect(listener.local_addr().unwrap());
        let mut link = OnCredit::new(socket.await.unwrap(), HeldAt::default()).unwrap();
        let (store, bytes) = (listener.accept().await.unwrap().0, vec![0; BYTES]);
        let mut write = || {
            let cx = &mut Context::from_waker(Waker::noop());
            Pin::new(&mut link).poll_write(cx, &bytes)
        };
        let mut waits = 0;
        until("a store that reads nothing took it all", || {
            waits = if write().is_pending() { waits + 1 } else { 0 };
            waits == 40
        })
        .await;

        drop(store);

        until("it waits for ever", || {
            matches!(write(), Poll::Ready(Err(_)))
        })
        .await;
    }

    #[test]
    fn credit_is_lifted_only_if_it_has_made_a_part_late() {
        let takes_after = |took: Duration, is_held: bool| {
            let bulk = &Bulk::new(true, false).unwrap();
            *bulk.held_at.lock().unwrap() = is_held.then(Instant::now);
            let began = Instant::now() - took;
            drop(Timed { bulk, began });
            bulk.takes(&put("127.0.0.1:0", BYTES))
        };
        assert!(takes_after(Duration::ZERO, true));
        assert!(takes_after(TRANSFER_TIMEOUT, false));
        assert!(!takes_after(TRANSFER_TIMEOUT, true));
    }

    /// What is left to the library is held back only by TCP.
    async fn assert_that_an_upload_takes_credit(bulk: &Bulk, address: &str) {
        let outcome = bulk.send(&put(address, BYTES)).await;
        assert!(outcome.expect("it goes without credit").is_ok());
    }

    #[tokio::test]
    #[should_panic(expected = "it goes without credit")]
    async fn known_issue_1963_an_upload_takes_credit_even_after_a_part_was_late() {
        let bulk = &Bulk::new(true, false).unwrap();
        *bulk.held_at.lock().unwrap() = Some(Instant::now());
        let began = Instant::now() - TRANSFER_TIMEOUT;
        drop(Timed { bulk, began });

        assert_that_an_upload_takes_credit(bulk, &echo(Some(200))).await;
    }

    #[tokio::test]
    #[should_panic(expected = "it goes without credit")]
    async fn known_issue_1963_an_upload_takes_credit_through_a_proxy() {
        let (mut bulk, address) = (Bulk::new(true, false).unwrap(), echo(Some(200)));
        bulk.proxies = Some(
            Matcher::builder()
                .all(format!("http://{address}"))
                .build_lossy(),
        );

        assert_that_an_upload_takes_credit(&bulk, &address).await;
    }
}
