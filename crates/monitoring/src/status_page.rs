//! The read-only web page: static files, and the JSON documents that the page polls.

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
/// A listing of the disks asks every server.
const DISK_CACHE_DURATION: Duration = Duration::from_secs(5);
/// Without a leader, the members of both services are then asked for up to 1 s each.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(6);
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; frame-ancestors 'none'";

type JsonResponse = Result<Json<Value>, (StatusCode, String)>;

/// The last result of a query, and its time.
#[derive(Default)]
struct CachedDocument(Mutex<Option<(Instant, Result<Value, String>)>>);

impl CachedDocument {
    async fn get_or_fetch(&self, lifetime: Duration, fetch: impl Future<Output = Result<Value>>) -> JsonResponse {
        let mut latest = self.0.lock().await;
        let result = match &*latest {
            Some((time, result)) if time.elapsed() < lifetime => result.clone(),
            _ => {
                let result = fetch.await.map_err(|error| format!("{error:#}"));
                latest.insert((Instant::now(), result)).1.clone()
            }
        };
        result.map(Json).map_err(|message| (StatusCode::SERVICE_UNAVAILABLE, message))
    }
}

struct PageState {
    admin: AdminClient,
    config_option: ConfigOption,
    overview: CachedDocument,
    disks: CachedDocument,
    directories: CachedDocument,
}

/// Serves the page until the future is dropped.
pub async fn serve_status_page(listener: TcpListener, admin: AdminClient, config_option: ConfigOption) -> Result<()> {
    // A client follows the members of a service only after its first call.
    let discovery_admin = admin.clone();
    let discover_members = async |service| {
        while discovery_admin.list_members(service).await.is_err() {
            tokio::time::sleep(REQUEST_TIMEOUT).await;
        }
    };
    let (overview, disks, directories) = Default::default();
    let state =
        Arc::new(PageState { admin: admin.with_timeout(REQUEST_TIMEOUT), config_option, overview, disks, directories });
    let router = Router::new()
        .route("/", serve_file("text/html; charset=utf-8", include_str!("../page/index.html")))
        .route("/style.css", serve_file("text/css", include_str!("../page/style.css")))
        .route("/page.js", serve_file("text/javascript", include_str!("../page/page.js")))
        .route("/elements.js", serve_file("text/javascript", include_str!("../page/elements.js")))
        .route("/directories.js", serve_file("text/javascript", include_str!("../page/directories.js")))
        .route("/directories.json", get(get_directories))
        .route("/overview.json", get(get_overview))
        .route("/disks.json", get(get_disks))
        .layer(from_fn_with_state(listener.local_addr()?.ip().is_loopback(), protect_response))
        .with_state(state);
    tokio::join!(serve_http(listener, router), discover_members(Service::Map), discover_members(Service::Metadata));
    Ok(())
}

fn serve_file(content_type: &'static str, contents: &'static str) -> MethodRouter<Arc<PageState>> {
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

async fn get_overview(State(state): State<Arc<PageState>>) -> JsonResponse {
    state.overview.get_or_fetch(CACHE_DURATION, fetch_overview(&state.admin, &state.config_option)).await
}

async fn get_disks(State(state): State<Arc<PageState>>) -> JsonResponse {
    state.disks.get_or_fetch(DISK_CACHE_DURATION, fetch_disks(&state.admin)).await
}

async fn get_directories(State(state): State<Arc<PageState>>) -> JsonResponse {
    let fetch = async { Ok(json!(state.admin.get_directory_overview().await?)) };
    state.directories.get_or_fetch(CACHE_DURATION, fetch).await
}

async fn fetch_disks(admin: &AdminClient) -> Result<Value> {
    let (mut disks, mut errors) = (Vec::new(), Vec::new());
    for result in admin.list_disks(&[]).await? {
        result.map_or_else(|error| errors.push(format!("{error:#}")), |server_disks| disks.extend(server_disks));
    }
    Ok(json!({ "disks": disks, "errors": errors }))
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
