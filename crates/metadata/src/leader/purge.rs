//! Passes over the trees that have a purge policy, and collects the sessions' reads before any removal.

use std::time::Duration;

use epochfs_protocol::metadata::{
    CollectAccesses, InodeId, LeaderTime, ListUnusedFiles, MAX_PURGE_NAME_BYTES, Notification, PurgeBatch, UnusedPage,
};
use epochfs_runtime::{Safeguard, get_boot_time, is_safeguard_enabled};
use futures::future::{try_join, try_join_all};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::{Leader, RequestError, RequestResult};
use crate::state::{Change, SessionPhase};

/// Least time before a leader's first pass, and between two passes.
const MIN_PASS_INTERVAL: Duration = Duration::from_secs(600);
/// A long pass is followed by a pause of this multiple of its duration, up to the maximum.
const PAUSE_FACTOR: u32 = 10;
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(12 * 3600);
/// The pause after each page, which leaves the state to the clients' requests.
const PAGE_INTERVAL: Duration = Duration::from_millis(10);
/// Files are removed only within this time of the end of a collection. Later reads are reported within a second anyway.
const COLLECTION_LIFETIME: Duration = Duration::from_secs(10);

/// The rounds in which every session reports its reads, and the members compare their clocks. Times are values of `CLOCK_BOOTTIME`.
#[derive(Default)]
pub struct AccessCollections {
    /// A collection must start at this time or later.
    requested_time: watch::Sender<Option<Duration>>,
    /// The start and the end of the last one that has finished.
    last_period: watch::Sender<Option<(Duration, Duration)>>,
}

impl AccessCollections {
    async fn wait_for_collection(
        &self,
        min_start_time: Duration,
        is_sufficient: impl Fn((Duration, Duration)) -> bool,
    ) {
        if !self.last_period.borrow().is_some_and(&is_sufficient) && is_safeguard_enabled(Safeguard::AccessCollection) {
            self.requested_time.send_modify(|time| *time = Some(min_start_time).max(*time));
            let mut receiver = self.last_period.subscribe();
            receiver.wait_for(|period| period.is_some_and(&is_sufficient)).await.map(drop).expect("self is the sender");
        }
    }
}

impl Leader {
    pub(super) async fn run_access_collections(&self) -> RequestResult<()> {
        let AccessCollections { requested_time, last_period } = &self.access_collections;
        let mut receiver = requested_time.subscribe();
        loop {
            let last_start_time = last_period.borrow().map(|(start_time, _)| start_time);
            receiver.wait_for(|time| *time > last_start_time).await.map(drop).expect("self is the sender");
            let start_time = get_boot_time();
            let sessions =
                self.query_state(|state| Ok(Vec::from_iter(state.list_sessions(SessionPhase::Active)))).await?;
            let build_notification = |query_id| Notification::ReportAccesses { query_id };
            let request_report = |(id, _)| self.request_report(id, build_notification, self.wait_for_session_end(id));
            try_join(try_join_all(sessions.into_iter().map(request_report)), self.check_clocks()).await?;
            last_period.send_replace(Some((start_time, get_boot_time())));
        }
    }

    /// The first request only returns the time, so that its repetitions wait for the same collection.
    pub async fn collect_accesses(&self, CollectAccesses(time): CollectAccesses) -> RequestResult<Option<LeaderTime>> {
        let now = self.get_leader_time();
        let Some(time) = time.filter(|time| time.term == now.term && time.boot_time <= now.boot_time) else {
            return Ok(Some(now));
        };
        self.access_collections
            .wait_for_collection(time.boot_time, |(start_time, _)| start_time >= time.boot_time)
            .await;
        Ok(None)
    }

    /// Returns once this leader has the reads from before a recent moment.
    pub(super) async fn wait_for_recent_accesses(&self) {
        let now = get_boot_time();
        self.access_collections.wait_for_collection(now, |(_, end_time)| end_time + COLLECTION_LIFETIME > now).await;
    }

    pub async fn list_unused_files(&self, request: ListUnusedFiles) -> RequestResult<UnusedPage> {
        self.query_state(|state| state.list_unused_files(&request)).await
    }

    pub(super) async fn run_purge_passes(&self) -> RequestResult<()> {
        let mut interval = MIN_PASS_INTERVAL;
        loop {
            sleep(interval).await;
            self.check_clocks().await?;
            let (start_time, mut previous_id) = (Instant::now(), InodeId(0));
            while let Some((root_id, is_outermost)) =
                self.read_state(|state| state.find_next_purge_root(previous_id))?
            {
                previous_id = root_id;
                if is_outermost {
                    self.purge_tree(root_id).await?;
                }
                tokio::task::yield_now().await;
            }
            interval = (PAUSE_FACTOR * start_time.elapsed()).clamp(MIN_PASS_INTERVAL, MAX_PASS_INTERVAL);
        }
    }

    async fn purge_tree(&self, root_id: InodeId) -> RequestResult<()> {
        let mut cursors = vec![(root_id, 0)];
        while let Some((directory_id, after_cookie)) = cursors.pop() {
            match self.purge_page(ListUnusedFiles { directory_id, user: None, after_cookie }).await {
                Ok(UnusedPage { next_cookie, subdirectories, .. }) => {
                    cursors.extend(next_cookie.map(|cookie| (directory_id, cookie)));
                    cursors.extend(subdirectories.into_iter().map(|(_, id)| (id, 0)));
                }
                // The directory has been removed.
                Err(RequestError::Refused(_)) => {}
                Err(error) => return Err(error),
            }
            sleep(PAGE_INTERVAL).await;
        }
        Ok(())
    }

    async fn purge_page(&self, request: ListUnusedFiles) -> RequestResult<UnusedPage> {
        let directory_id = request.directory_id;
        let page = self.read_state(|state| state.list_unused_files(&request))?;
        if !page.files.is_empty() {
            self.wait_for_recent_accesses().await;
            let batch = PurgeBatch {
                directory_id,
                user: None,
                names: page.files.iter().map(|file| file.name.clone()).collect(),
            };
            let ticket = self.recall_directories(&[directory_id]).await;
            self.propose_with_ticket(Change::PurgeFiles(Box::new(batch)), 2 * MAX_PURGE_NAME_BYTES, Some(ticket), None)
                .await?;
        }
        Ok(page)
    }
}
