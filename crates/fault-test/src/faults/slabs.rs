//! Finds and kills the nodes on which the claims of the file of slabs depend.

use std::collections::BTreeSet;
use std::fs;
use std::slice::from_ref;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::Value;

use super::FaultInjector;
use crate::cluster::{Process, retry_until_success};
use crate::history::FIRST_VICTIM_THREAD_ID;
use crate::network::{Network, run_command};
use crate::run::{create_client_command, wait_for_client};

const CLAIM_METRIC: &str = "epochfs_storage_claim_requests_total";
const SAMPLE_TIME: Duration = Duration::from_secs(1);

impl FaultInjector<'_> {
    /// Returns the storage server that gets the most claim requests now.
    pub(super) fn find_grantor(&self) -> Result<String> {
        let servers = self.cluster.list_nodes("storage");
        let read_count = |name: &String| {
            let mut command = Network::create_command(self.cluster.get_host(name), std::env::current_exe()?);
            let output = run_command(command.args(["metric", &self.cluster.get_metrics_url(name)?, CLAIM_METRIC]))?;
            Ok(output.trim().parse()?)
        };
        retry_until_success(|| {
            let old_counts = servers.iter().map(read_count).collect::<Result<Vec<u64>>>()?;
            sleep(SAMPLE_TIME);
            let new_counts = servers.iter().map(read_count).collect::<Result<Vec<u64>>>()?;
            let increases = new_counts.iter().zip(old_counts).map(|(new_count, old_count)| new_count - old_count);
            let busiest = increases.zip(&servers).max().filter(|(increase, _)| *increase > 0);
            Ok(busiest.context("no server grants claims")?.1.clone())
        })
    }

    pub(super) fn find_metadata_leader(&self) -> Result<String> {
        retry_until_success(|| {
            let status = self.cluster.get_status()?;
            let members = status["members"].as_array().context("the status has no members")?;
            let leaders = members.iter().filter(|member| member["role"] == "leader");
            let name = leaders.filter_map(|member| member["name"].as_str()).find(|name| name.starts_with("metadata"));
            Ok(name.context("the metadata service has no leader")?.to_owned())
        })
    }

    pub(super) fn kill_writer(&mut self) -> Result<()> {
        let old_session_ids = self.list_session_ids()?;
        let mount = self.cluster.create_mount()?;
        let client_index = self.cluster.get_host(&mount) as u64;
        let mut command = create_client_command(self.cluster, &mount, "victim", self.history_directory, client_index)?;
        let mut client = Process(command.spawn()?);
        let session_id = retry_until_success(|| {
            self.list_session_ids()?.difference(&old_session_ids).next().copied().context("the mount has no session")
        })?;
        let history_path = self.history_directory.join(format!("{}.jsonl", FIRST_VICTIM_THREAD_ID + client_index));
        retry_until_success(|| (fs::metadata(&history_path)?.len() > 0).then_some(()).context("no call has returned"))?;
        self.wait_random_time();
        self.cluster.kill_nodes(from_ref(&mount))?;
        wait_for_client(&mut client)?;
        self.cluster.remove_mount(&mount);
        self.cluster.run_admin(&format!("client evict {session_id}")).map(drop)
    }

    fn list_session_ids(&self) -> Result<BTreeSet<u64>> {
        let sessions: Vec<Value> =
            serde_json::from_str(&retry_until_success(|| self.cluster.run_admin("client list --json"))?)?;
        Ok(sessions.iter().filter_map(|session| session["session_id"].as_u64()).collect())
    }
}
