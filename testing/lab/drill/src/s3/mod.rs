//! The S3-compatible server that a drill starts, so that it needs nothing installed.
//!
//! It speaks the part of S3 that servers use, and keeps one bucket as plain files in a folder. It checks
//! the access key's id but not the signature. It shows how servers behave when a store fails, and is no
//! evidence that they can talk to a real one: the tests in `.ci/run` are.

mod bucket;

use std::{
    io,
    net::{IpAddr, SocketAddr, TcpListener},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use axum::{
    Router,
    body::{Bytes, HttpBody},
    extract::{DefaultBodyLimit, Query, State},
    http::{HeaderMap, Method, StatusCode, Uri, header::AUTHORIZATION},
    response::{IntoResponse, Response},
    serve::ListenerExt,
};
use tokio::runtime;

use bucket::{Bucket, Options};

const BUCKET: &str = "lake";
const ACCESS_KEY: &str = "drill";

/// Stops when dropped.
pub struct S3Server {
    address: SocketAddr,
    shared: Arc<Shared>,
    _runtime: runtime::Runtime,
}

struct Shared {
    bucket: Bucket,
    /// Outages may overlap.
    outages: AtomicUsize,
    fails_after_a_part: AtomicBool,
    refuses_objects: AtomicBool,
    requests: AtomicU64,
    bytes_served: AtomicU64,
}

impl S3Server {
    /// What it accepts, as a server's credentials file has them.
    pub const CREDENTIALS: &str = "AWS_ACCESS_KEY_ID=drill\nAWS_SECRET_ACCESS_KEY=drill\n";

    /// Keeps its objects under `folder`, and listens on a free port of `ip`.
    pub fn start(folder: &Path, ip: IpAddr) -> io::Result<Self> {
        let bucket = Bucket::create(folder)?;
        let shared = Arc::new(Shared {
            bucket,
            outages: 0.into(),
            fails_after_a_part: false.into(),
            refuses_objects: false.into(),
            requests: 0.into(),
            bytes_served: 0.into(),
        });
        let listener = TcpListener::bind((ip, 0))?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        let runtime = runtime::Builder::new_multi_thread()
            .worker_threads(4)
            .thread_name("s3")
            .enable_all()
            .build()?;
        let router = Router::new()
            .fallback(answer)
            .layer(DefaultBodyLimit::disable())
            .with_state(shared.clone());
        let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
        runtime.spawn(
            axum::serve(
                listener.tap_io(|stream| drop(stream.set_nodelay(true))),
                router,
            )
            .into_future(),
        );
        Ok(Self {
            address,
            shared,
            _runtime: runtime,
        })
    }

    /// For `wrenfield archive set`.
    pub fn url(&self) -> String {
        format!("s3://{BUCKET}?endpoint=http://{}", self.address)
    }

    /// Each object is the file of its name in here.
    pub fn objects(&self) -> PathBuf {
        self.shared.bucket.objects.clone()
    }

    /// How many multipart uploads have been sent anything, and have been neither completed nor aborted. One whose sender
    /// died before it could note its id has nothing, and is left to the bucket's lifecycle rule.
    pub fn unfinished_uploads(&self) -> usize {
        let staged = std::fs::read_dir(&self.shared.bucket.staging);
        let staged = staged.into_iter().flatten().flatten();
        let has_a_part = |it: &std::fs::DirEntry| {
            std::fs::read_dir(it.path()).is_ok_and(|mut parts| parts.next().is_some())
        };
        staged.filter(has_a_part).count()
    }

    /// From now on it accepts connections, and never answers what it is asked on them.
    pub fn begin_outage(&self) {
        self.shared.outages.fetch_add(1, Relaxed);
    }

    /// Likewise, but only once it has been sent one part of a multipart upload.
    pub fn begin_outage_after_a_part(&self) {
        self.shared.fails_after_a_part.store(true, Relaxed);
    }

    pub fn is_down(&self) -> bool {
        self.shared.outages.load(Relaxed) > 0
    }

    pub fn end_outage(&self) {
        self.shared.outages.fetch_sub(1, Relaxed);
    }

    /// While it does, it lists history but will not give it, as if a rule had moved it to cold storage.
    pub fn refuse_objects(&self, refuses: bool) {
        self.shared.refuses_objects.store(refuses, Relaxed);
    }

    pub fn requests(&self) -> u64 {
        self.shared.requests.load(Relaxed)
    }

    pub fn bytes_served(&self) -> u64 {
        self.shared.bytes_served.load(Relaxed)
    }
}

async fn answer(
    State(shared): State<Arc<Shared>>,
    method: Method,
    uri: Uri,
    Query(options): Query<Options>,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    // Servers look for that all the time, whatever they are asked.
    if !uri.path().ends_with("/roll-call") {
        shared.requests.fetch_add(1, Relaxed);
    }
    if shared.outages.load(Relaxed) > 0 {
        return std::future::pending().await;
    }
    let signed_by = headers
        .get(AUTHORIZATION)
        .and_then(|value| value.to_str().ok())
        .unwrap_or_default();
    if !signed_by.contains(&format!("Credential={ACCESS_KEY}/")) {
        return (
            StatusCode::FORBIDDEN,
            "<Error><Code>InvalidAccessKeyId</Code></Error>",
        )
            .into_response();
    }
    if shared.refuses_objects.load(Relaxed)
        && method == Method::GET
        && uri.path().ends_with(".parquet")
    {
        return (
            StatusCode::FORBIDDEN,
            "<Error><Code>InvalidObjectState</Code></Error>",
        )
            .into_response();
    }
    if options.part_number.is_some() && shared.fails_after_a_part.swap(false, Relaxed) {
        shared.outages.fetch_add(1, Relaxed);
    }
    let work = move || {
        let path = uri.path().trim_start_matches('/');
        match path.split_once('/').unwrap_or((path, "")) {
            (BUCKET, key) => {
                let response = (shared.bucket).answer(&method, key, &options, &headers, &body)?;
                let bytes = response.body().size_hint().lower();
                shared.bytes_served.fetch_add(bytes, Relaxed);
                Ok(response)
            }
            _ => Err(io::ErrorKind::NotFound.into()),
        }
    };
    match tokio::task::spawn_blocking(work)
        .await
        .unwrap_or_else(|error| Err(io::Error::other(error)))
    {
        Ok(response) => response,
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            StatusCode::NOT_FOUND.into_response()
        }
        Err(error) => (StatusCode::BAD_REQUEST, error.to_string()).into_response(),
    }
}
