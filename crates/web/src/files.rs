//! A run's files over HTTP, whole or by range.

use std::io;

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::header::{ACCEPT_RANGES, CONTENT_LENGTH, CONTENT_RANGE, CONTENT_TYPE, IF_RANGE, RANGE};
use axum::http::{HeaderMap, Method, StatusCode};
use axum::response::{AppendHeaders, IntoResponse, Response};
use futures_util::{StreamExt, stream};
use http_range::{HttpRange, HttpRangeParseError};
use ledgerline_api::RunId;
use serde_json::{Value, json};

use crate::results::Results;
use crate::source::{Answer, Source};

pub async fn list(State(source): State<Source>, Path(id): Path<RunId>) -> Answer<Json<Value>> {
    let results = Results::of(&source, id).await?;
    Ok(Json(results.files().map(|(name, bytes)| json!({"name": name, "bytes": bytes})).collect()))
}

pub async fn send(
    State(source): State<Source>,
    Path((id, name)): Path<(RunId, String)>,
    method: Method,
    headers: HeaderMap,
) -> Answer<Response> {
    let results = Results::of(&source, id).await?;
    let size = results.size(&name).ok_or_else(|| (StatusCode::NOT_FOUND, format!("run {id} has no file {name:?}")))?;
    // HTTP lets a server send the whole file in place of several ranges, or of one that it can't read.
    let asked = headers.get(RANGE).filter(|_| !headers.contains_key(IF_RANGE));
    let window = match asked.map(|asked| HttpRange::parse_bytes(asked.as_bytes(), size)) {
        Some(Err(HttpRangeParseError::NoOverlap)) => {
            return Ok(
                (StatusCode::RANGE_NOT_SATISFIABLE, [(CONTENT_RANGE, format!("bytes */{size}"))]).into_response()
            );
        }
        Some(Ok(ranges)) if ranges.len() == 1 && ranges[0].length > 0 => Some(ranges[0]),
        _ => None,
    };
    let HttpRange { start, length } = window.unwrap_or(HttpRange { start: 0, length: size });
    let unread = |error: io::Error| (StatusCode::SERVICE_UNAVAILABLE, format!("can't read {name:?}: {error}"));
    let body = if method == Method::HEAD {
        Body::empty()
    } else {
        // A failure in the first batch gets a message. A later one can only cut the answer short of its length.
        let mut batches = results.read(&name, start..start + length).map_err(unread)?.boxed().fuse();
        drop(results);
        let first = batches.next().await.transpose().map_err(unread)?;
        Body::from_stream(stream::iter(first.map(Ok)).chain(batches))
    };
    // A program may export anything, and the page's address is a secret. So no file is given a type that a browser runs.
    let kind = if name.ends_with(".png") { "image/png" } else { "application/octet-stream" };
    Ok((
        if window.is_some() { StatusCode::PARTIAL_CONTENT } else { StatusCode::OK },
        [(CONTENT_TYPE, kind.into()), (ACCEPT_RANGES, "bytes".into()), (CONTENT_LENGTH, length.to_string())],
        AppendHeaders(window.map(|_| (CONTENT_RANGE, format!("bytes {start}-{}/{size}", start + length - 1)))),
        body,
    )
        .into_response())
}
