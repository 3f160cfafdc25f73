//! The status page: the group's overview in a browser.
//!
//! It shows what its runner's credentials can read, so it is served only on loopback, and only under a
//! random path. That path is what keeps out this machine's other users, and other sites open in the browser.

mod controls;
mod trends;

use std::{
    net::{SocketAddr, TcpListener},
    sync::{Arc, Mutex},
    thread,
    time::Instant,
};

use anyhow::{Context, ensure};
use authority::{Name, Paths};
use axum::{
    Json, Router,
    extract::{Path, State},
    http::{StatusCode, header},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use serde_json::{Value, json};
use tokio::{runtime, task};

pub use self::controls::{Controls, Kill};
use self::{
    controls::Button,
    trends::{Reading, Trends},
};
use crate::{
    group::Group,
    overview::Overview,
    vehicle_status::{VehicleStatus, excerpt},
};

pub const ANY_PORT: &str = "127.0.0.1:0";
const REPORTS_SHOWN: u64 = 8;
/// Requests that are being worked on. Each calls the group, and the rest wait their turn.
const MAX_AT_ONCE: usize = 8;
/// Vehicles choose their reports' bytes, so even if one reached the page as markup it could run nothing.
const POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

pub struct Page {
    pub group: Group,
    pub paths: Paths,
    /// Only `up` has one. Without it the page can change nothing.
    pub controls: Option<Arc<Controls>>,
}

impl Page {
    /// Serves on a thread of its own until the process ends. Returns the page's address.
    pub fn serve(self, listen: SocketAddr) -> anyhow::Result<String> {
        ensure!(
            listen.ip().is_loopback(),
            "the page asks for no credentials, so it listens only on loopback; \
             to see it from elsewhere, forward its port with `ssh -L`"
        );
        let listener =
            TcpListener::bind(listen).with_context(|| format!("cannot listen on {listen}"))?;
        let base = format!("/{}/", hex::encode(rand::random::<[u8; 12]>()));
        let address = format!("http://{}{base}", listener.local_addr()?);

        let runtime = runtime::Builder::new_current_thread()
            .enable_all()
            .max_blocking_threads(MAX_AT_ONCE)
            .build()?;
        listener.set_nonblocking(true)?;
        let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
        let serving = axum::serve(listener, self.routes(&base));
        thread::Builder::new()
            .name("page".into())
            .spawn(move || runtime.block_on(serving.into_future()))?;
        Ok(address)
    }

    fn routes(self, base: &str) -> Router {
        let file = |kind: &'static str, text: &'static str| {
            get(async move || {
                (
                    [
                        (header::CONTENT_TYPE, kind),
                        (header::CONTENT_SECURITY_POLICY, POLICY),
                    ],
                    text,
                )
            })
        };
        let at = |path| format!("{base}{path}");
        let trends = Arc::new(Mutex::new(Trends::new(Instant::now())));
        Router::new()
            .route(
                base,
                file("text/html; charset=utf-8", include_str!("page.html")),
            )
            .route(&at("page.css"), file("text/css", include_str!("page.css")))
            .route(
                &at("page.js"),
                file("text/javascript", include_str!("page.js")),
            )
            .route(
                &at("overview"),
                get(async move |page| answer(page, move |it| it.overview(&trends)).await),
            )
            .route(
                &at("seconds"),
                get(async |page| answer(page, Self::seconds).await),
            )
            .route(
                &at("vehicles/{name}"),
                get(async |page, Path(name): Path<String>| {
                    answer(page, move |it| it.vehicle(&name.parse()?)).await
                }),
            )
            .route(
                &at("press/{button}"),
                post(async |page, Path(button)| answer(page, move |it| it.press(button)).await),
            )
            .with_state(Arc::new(self))
    }

    fn overview(&self, trends: &Mutex<Trends>) -> anyhow::Result<Value> {
        let began = Instant::now();
        let overview = Overview::gather(&mut self.group.clone(), &self.paths)?;
        let readings =
            (overview.counters()).map(|(id, it)| (id, it.map(|(at, it)| Reading::new(at, it))));
        let mut trends = trends.lock().expect("no holder panics");
        trends.record(readings.collect(), began, Instant::now());
        Ok(json!({
            "summary": overview.headlines(),
            "overview": overview,
            "trends": { "now_s": trends.last_s(), "samples": trends.samples },
        }))
    }

    /// Only vehicles know how long they wait, so this is `null` where they are not ours.
    fn seconds(&self) -> anyhow::Result<Value> {
        Ok(json!(
            self.controls.as_ref().map(|controls| controls.seconds())
        ))
    }

    fn vehicle(&self, name: &Name) -> anyhow::Result<Value> {
        let status =
            VehicleStatus::gather(&mut self.group.clone(), &self.paths, name, REPORTS_SHOWN)?;
        let reports = status
            .reports
            .iter()
            .rev()
            .map(|it| (it.seq, it.received, excerpt(it)));
        Ok(json!({ "lines": status.lines(), "reports": Vec::from_iter(reports) }))
    }

    fn press(&self, button: Button) -> anyhow::Result<Value> {
        let controls = self
            .controls
            .as_ref()
            .context("only the page of `wrenfield up` has buttons")?;
        Ok(controls
            .press(button, &mut self.group.clone(), &self.paths)?
            .into())
    }
}

/// The API's client blocks, so each answer is worked out on a thread.
async fn answer(
    State(page): State<Arc<Page>>,
    work: impl FnOnce(&Page) -> anyhow::Result<Value> + Send + 'static,
) -> Response {
    match task::spawn_blocking(move || work(&page))
        .await
        .unwrap_or_else(|panic| Err(panic.into()))
    {
        Ok(value) => Json(value).into_response(),
        Err(error) => (StatusCode::CONFLICT, format!("{error:#}")).into_response(),
    }
}
