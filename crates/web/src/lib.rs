//! The read-only page, the runs' files and the Prometheus metrics. All are made from what a [`Client`] may ask for.
//!
//! Nothing here checks who is asking. An agent serves it only on links whose peer has shown credentials, and
//! `ledgerline web` only under a secret path, which is why the page's addresses are all relative.

mod files;
mod metrics;
mod report;
mod results;
mod source;

use std::io;
use std::time::{Duration, SystemTime};

use axum::extract::{Path, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use ledgerline_api::client::Client;
use ledgerline_api::{Reply, Request, RunId, RunView, unix_seconds};
use serde_json::{Value, json};
use tokio::io::{AsyncRead, AsyncWrite};

pub use report::Reporter;
use source::{Answer, Source, unexpected};

/// The patience for a site's client: longer than a change of leader, and shorter than Prometheus's time-out.
pub const PATIENCE: Duration = Duration::from_secs(6);
/// How many of the runs that have ended are listed, unless the page asks for more.
const ENDED_SHOWN: usize = 10;

const FILES: [(&str, &str, &str); 9] = [
    ("/", "text/html; charset=utf-8", include_str!("index.html")),
    ("/page.css", "text/css; charset=utf-8", include_str!("page.css")),
    ("/page.js", JAVASCRIPT, include_str!("page.js")),
    ("/nodes.js", JAVASCRIPT, include_str!("nodes.js")),
    ("/readout.js", JAVASCRIPT, include_str!("readout.js")),
    ("/results.js", JAVASCRIPT, include_str!("results.js")),
    ("/chart.js", JAVASCRIPT, include_str!("chart.js")),
    ("/server.js", JAVASCRIPT, include_str!("server.js")),
    ("/show.js", JAVASCRIPT, include_str!("show.js")),
];
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// The page runs no inline script and loads nothing from elsewhere, and its address may be a secret.
const HEADERS: [(header::HeaderName, &str); 4] = [
    (
        header::CONTENT_SECURITY_POLICY,
        "default-src 'self'; img-src 'self' data:; base-uri 'none'; frame-ancestors 'none'",
    ),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::REFERRER_POLICY, "no-referrer"),
    (header::CACHE_CONTROL, "no-store"),
];

/// The page and the metrics of one cluster.
#[derive(Clone)]
pub struct Site(Router<Source>, Source);

impl Site {
    /// The site that shows what `client` sees.
    pub fn new(client: Client) -> Self {
        let mut router = Router::new()
            .route("/metrics", get(scrape))
            .route("/api/cluster", get(|source| overview(source, Path(ENDED_SHOWN))))
            .route("/api/cluster/{ended}", get(overview))
            .route("/api/runs/{run}/files", get(files::list))
            .route("/files/{run}/{*name}", get(files::send))
            .route("/api/runs/{run}", get(run))
            .route("/api/runs/{run}/events/{from}", get(events))
            .route("/api/runs/{run}/names/{tiles}", get(names));
        for (path, kind, text) in FILES {
            router = router.route(path, get(async move || ([(header::CONTENT_TYPE, kind)], text)));
        }
        Self(router, Source::new(client))
    }

    /// Makes it a modeler's own: it gains reports, and moves under a path that can't be guessed, such as `/1f…9c/`. It gives that path.
    pub fn hidden(self, reporter: Reporter) -> (Self, String) {
        let path = format!("/{:032x}/", u128::from_le_bytes(ledgerline_api::options::random()));
        let refuse = async || (StatusCode::FORBIDDEN, "Open the whole address that `ledgerline web` printed.\n");
        let report = async move |State(source), Path(run)| reporter.answer(source, run).await;
        (Self(Router::new().nest(&path, self.0.route("/reports/{run}", get(report))).fallback(refuse), self.1), path)
    }

    /// Answers one connection's requests, until it closes or has been idle for 30 s.
    pub async fn serve(self, connection: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
        let mut http = hyper::server::conn::http1::Builder::new();
        let add_headers = async |mut response: Response| {
            for (name, value) in HEADERS {
                response.headers_mut().entry(name).or_insert(HeaderValue::from_static(value));
            }
            response
        };
        let router = self.0.layer(axum::middleware::map_response(add_headers)).with_state(self.1);
        let (connection, service) = (TokioIo::new(connection), TowerToHyperService::new(router));
        http.timer(TokioTimer::new()).serve_connection(connection, service).await.map_err(io::Error::other)
    }
}

async fn scrape(State(source): State<Source>) -> Answer<impl IntoResponse> {
    let (cluster, runs) = source.everything().await?;
    Ok(([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], metrics::text(&cluster, &runs)))
}

/// The machines, the runs under way, the queue, and the runs that ended last.
async fn overview(State(source): State<Source>, Path(ended): Path<usize>) -> Answer<Json<Value>> {
    let (cluster, mut runs) = source.everything().await?;
    runs.sort_by_key(|run| (run.ended.map(std::cmp::Reverse), run.started.is_none(), run.id));
    let shown = runs.partition_point(|run| run.ended.is_none()).saturating_add(ended);
    Ok(Json(json!({
        "now": unix_seconds(SystemTime::now()),
        "cluster": cluster,
        "runs": Value::from_iter(runs.iter().take(shown).map(RunView::to_json)),
        "older_runs": runs.len().saturating_sub(shown),
    })))
}

async fn run(State(source): State<Source>, Path(id): Path<RunId>) -> Answer<Json<Value>> {
    let Reply::Run(run) = source.ask(Request::Run(id)).await? else { return unexpected() };
    Ok(Json(run.to_json()))
}

/// What has happened to a run from this line of its log on, and the line to ask for next.
async fn events(State(source): State<Source>, Path((id, from)): Path<(RunId, u64)>) -> Answer<Json<Value>> {
    let Reply::Log { first, lines, .. } = source.ask(Request::Log(id, from)).await? else { return unexpected() };
    let events = lines.iter().filter(|line| !line.printed);
    let events = Value::from_iter(events.map(|line| json!({"at": unix_seconds(line.at), "text": line.text})));
    Ok(Json(json!({"next": first + lines.len() as u64, "events": events})))
}

/// `tiles` is a JSON array of `[owner, tile]`, and the answer is one of `[tile, name]`.
async fn names(State(source): State<Source>, Path((id, tiles)): Path<(RunId, String)>) -> Answer<Json<Value>> {
    let tiles = serde_json::from_str(&tiles).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
    let Reply::Names(names) = source.ask(Request::Names(id, tiles)).await? else { return unexpected() };
    Ok(Json(json!(names)))
}
