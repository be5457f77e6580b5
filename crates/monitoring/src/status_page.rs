//! The read-only web page: static files, and one JSON document that the page polls.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get};
use axum::{Json, Router};
use epochfs_admin::{AdminClient, ConfigOption, LeaderlessStatus, Service};
use epochfs_protocol::admin::GetHistory;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::Mutex;

use crate::http_server::serve_http;

/// Limits the load on the services, however many pages are open.
const CACHE_DURATION: Duration = Duration::from_millis(500);
/// Without a leader, the members of both services are then asked for up to 1 s each.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(6);
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; frame-ancestors 'none'";

struct OverviewCache {
    admin: AdminClient,
    config_option: ConfigOption,
    latest: Mutex<Option<(Instant, Result<Value, String>)>>,
}

/// Serves the page until the future is dropped.
pub async fn serve_status_page(listener: TcpListener, admin: AdminClient, config_option: ConfigOption) -> Result<()> {
    let cache =
        Arc::new(OverviewCache { admin: admin.with_timeout(REQUEST_TIMEOUT), config_option, latest: Mutex::new(None) });
    let router = Router::new()
        .route("/", serve_file("text/html; charset=utf-8", include_str!("../page/index.html")))
        .route("/style.css", serve_file("text/css", include_str!("../page/style.css")))
        .route("/page.js", serve_file("text/javascript", include_str!("../page/page.js")))
        .route("/overview.json", get(get_overview))
        .layer(from_fn_with_state(listener.local_addr()?.ip().is_loopback(), protect_response))
        .with_state(cache);
    serve_http(listener, router).await;
    Ok(())
}

fn serve_file(content_type: &'static str, contents: &'static str) -> MethodRouter<Arc<OverviewCache>> {
    get(move || async move { ([(header::CONTENT_TYPE, content_type)], contents) })
}

/// On loopback, refuses other host names: a web site could otherwise read the page by resolving its name to 127.0.0.1.
async fn protect_response(State(is_loopback): State<bool>, request: Request, next: Next) -> Response {
    let authority = request.headers().get(header::HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    let is_local_name =
        |host: &str| host.eq_ignore_ascii_case("localhost") || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    if is_loopback && !authority.is_some_and(|authority| is_local_name(authority.host())) {
        return (StatusCode::FORBIDDEN, "the Host header must be localhost or an IP address\n").into_response();
    }
    let mut response = next.run(request).await;
    response.headers_mut().insert(header::CONTENT_SECURITY_POLICY, HeaderValue::from_static(CONTENT_SECURITY_POLICY));
    response.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}

async fn get_overview(State(cache): State<Arc<OverviewCache>>) -> Result<Json<Value>, (StatusCode, String)> {
    let mut latest = cache.latest.lock().await;
    let result = match &*latest {
        Some((time, result)) if time.elapsed() < CACHE_DURATION => result.clone(),
        _ => {
            let result = fetch_overview(&cache.admin, &cache.config_option).await.map_err(|error| format!("{error:#}"));
            latest.insert((Instant::now(), result)).1.clone()
        }
    };
    result.map(Json).map_err(|message| (StatusCode::SERVICE_UNAVAILABLE, message))
}

async fn fetch_overview(admin: &AdminClient, config_option: &ConfigOption) -> Result<Value> {
    let mut status = match admin.get_full_status().await {
        Ok(status) => status,
        Err(error) => {
            let mut status: LeaderlessStatus = error.downcast()?;
            for diagnosis in &mut status.diagnoses {
                diagnosis.remedy = config_option.complete_commands(&diagnosis.remedy);
            }
            return Ok(json!({ "status": status }));
        }
    };
    let history = admin.call_service(Service::Map, &GetHistory).await?;
    let remedies = status.diagnoses.iter_mut().map(|diagnosis| &mut diagnosis.remedy);
    remedies.chain(&mut status.coding.width_limit).for_each(|text| *text = config_option.complete_commands(text));
    let mut status_json = json!(status);
    for (index, server) in status.servers.iter().enumerate() {
        let command = server.is_removable.then(|| config_option.format_removal_command(&server.name));
        status_json["servers"][index]["removal_command"] = json!(command);
    }
    let get_unix_seconds = |time: SystemTime| time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
    let epochs = history.epochs.iter().map(|record| {
        json!({ "epoch": record.epoch, "time": get_unix_seconds(record.time), "description": record.description })
    });
    let samples = history.samples.iter().map(|sample| {
        json!({
            "time": get_unix_seconds(sample.time),
            "write": sample.client_write_bytes_per_second,
            "read": sample.client_read_bytes_per_second,
            "migration": sample.migration_bytes_per_second,
        })
    });
    Ok(json!({ "status": status_json, "epochs": epochs.collect::<Value>(), "samples": samples.collect::<Value>() }))
}
