//! Measures the elapsed time, and passes over the trees that have a purge policy.

use std::sync::OnceLock;
use std::time::Duration;

use epochfs_protocol::metadata::{
    InodeId, ListUnusedFiles, MAX_PURGE_NAME_BYTES, MetadataError, PurgeBatch, UnusedPage,
};
use epochfs_runtime::{get_boot_time, get_wall_time};
use epochfs_types::FeatureVersion;
use tokio::time::{Instant, sleep};

use super::{Leader, RequestError, RequestResult};
use crate::state::{Change, State, StateResult};

/// Least time before a leader's first pass, and between two passes.
const MIN_PASS_INTERVAL: Duration = Duration::from_secs(600);
/// A long pass is followed by a pause of this multiple of its duration, up to the maximum.
const PAUSE_FACTOR: u32 = 10;
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(12 * 3600);
/// The pause after each page, which leaves the state to the clients' requests.
const PAGE_INTERVAL: Duration = Duration::from_millis(10);
/// Upper limit of the elapsed time that an idle leader's failure omits.
const ELAPSED_TIME_COMMIT_INTERVAL: Duration = Duration::from_secs(60);
const LEASE_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// The state's elapsed time and `CLOCK_BOOTTIME`, when this leader first found feature version 5.
pub type ElapsedClock = OnceLock<(Duration, Duration)>;

impl Leader {
    /// Returns the value of `Command::elapsed_time`. The state must not be locked.
    pub(super) fn get_elapsed_time(&self) -> Duration {
        let (start_time, start_boot_time) = match self.elapsed_clock.get() {
            Some(origin) => *origin,
            None if self.get_feature_version() < FeatureVersion::V5 => return Duration::ZERO,
            None => {
                let start_time = self.service.raft.get_state().read_state().get_elapsed_time();
                *self.elapsed_clock.get_or_init(|| (start_time, get_boot_time()))
            }
        };
        start_time + get_boot_time().saturating_sub(start_boot_time)
    }

    pub(super) async fn run_elapsed_time_commits(&self) -> RequestResult<()> {
        loop {
            sleep(ELAPSED_TIME_COMMIT_INTERVAL).await;
            if self.read_state(|state| Ok(state.is_recording_uses()))? {
                self.propose_small(Change::RecordElapsedTime).await?;
            }
        }
    }

    /// Refuses a purge before feature version 5, under which the members would remove files by wall clocks alone.
    pub(super) fn check_purge_version(&self) -> Result<(), MetadataError> {
        if self.get_feature_version() < FeatureVersion::V5 {
            return Err(MetadataError::Invalid("purges are paused until `epochfs upgrade finish`".to_owned()));
        }
        Ok(())
    }

    /// Returns once the state has each use of the files of `directory_id`, whose read leases must stay recalled.
    pub(super) async fn wait_for_deferred_opens(&self, directory_id: InodeId) -> RequestResult<()> {
        while self.read_state(|state| Ok(state.may_have_unrecorded_uses(directory_id)))? {
            sleep(LEASE_CHECK_INTERVAL).await;
        }
        Ok(())
    }

    /// Removes those of `opened_ids` whose use would not change the state. Many nodes of a job open the same files.
    pub(super) fn filter_opened_files(&self, opened_ids: &mut Vec<InodeId>) {
        if self.read_state(|state| Ok(state.is_recording_uses())) == Ok(false) {
            return opened_ids.clear();
        }
        let elapsed_time = self.get_elapsed_time();
        opened_ids.retain(|id| self.read_state(|state| state.is_use_unrecorded(*id, elapsed_time)).unwrap_or(true));
    }

    fn build_listing(&self, request: &ListUnusedFiles) -> impl FnOnce(&State) -> StateResult<UnusedPage> {
        let elapsed_time = self.get_elapsed_time();
        move |state| state.list_unused_files(request, get_wall_time().into(), elapsed_time)
    }

    pub async fn list_unused_files(&self, request: ListUnusedFiles) -> RequestResult<UnusedPage> {
        self.check_purge_version()?;
        let directory_id = request.directory_id;
        self.confirm_leadership().await?;
        let list_files = self.build_listing(&request);
        let (page, is_outdated) =
            self.read_state(|state| Ok((list_files(state)?, state.may_have_unrecorded_uses(directory_id))))?;
        if page.files.is_empty() || !is_outdated {
            return Ok(page);
        }
        let _ticket = self.recall_directories(&[directory_id]).await;
        self.wait_for_deferred_opens(directory_id).await?;
        self.query_state(self.build_listing(&request)).await
    }

    pub(super) async fn run_purge_passes(&self) -> RequestResult<()> {
        let mut interval = MIN_PASS_INTERVAL;
        loop {
            sleep(interval).await;
            if self.check_purge_version().is_err() {
                continue;
            }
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
        let page = self.read_state(self.build_listing(&request))?;
        if !page.files.is_empty() {
            let batch = PurgeBatch {
                directory_id,
                user: None,
                names: page.files.iter().map(|file| file.name.clone()).collect(),
            };
            let ticket = self.recall_directories(&[directory_id]).await;
            self.wait_for_deferred_opens(directory_id).await?;
            self.propose_with_ticket(Change::PurgeFiles(Box::new(batch)), 2 * MAX_PURGE_NAME_BYTES, Some(ticket), None)
                .await?;
        }
        Ok(page)
    }
}
