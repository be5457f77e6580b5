//! The membership changes and failures that interrupt a checkpoint.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use epochfs_admin::{AdminClient, Service};
use epochfs_local::{LocalCluster, Signal};
use epochfs_map::ServerState;
use epochfs_protocol::admin::ServerChange;
use epochfs_protocol::raft::{ListMembers, MemberRole};
use rand::seq::{IndexedRandom, SliceRandom};
use rustix::process::{Pid, kill_process};
use serde::Serialize;
use tokio::time::sleep;

use super::{CycleSettings, Environment, EventRecord};

const SERVERS_PER_ADDED_SERVER: usize = 15;
const OUTAGE_TIME: Duration = Duration::from_secs(10);
const CLIENT_PAUSE_TIME: Duration = Duration::from_secs(30);
const SLOWDOWN_FACTOR: u64 = 10;
const SLOW_INTERVAL_COUNT: u32 = 4;

/// What happens a quarter of the way into a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Event {
    /// Nothing
    None,
    /// One server per 15 is added, and as many are drained. An existing cluster needs that many on standby
    AddDrain,
    /// A tenth of the clients is paused for 30 s, while servers are added and then others are drained
    PauseClients,
    /// A server is killed, and restarted after 10 s
    KillServer,
    /// A server is paused for 10 s
    FreezeServer,
    /// A server has a tenth of its bandwidth for four intervals, from before the checkpoint
    SlowServer,
    /// The map service's leader is killed, and restarted after 10 s
    KillMapLeader,
    /// The metadata service's leader is killed, and restarted after 10 s
    KillMetadataLeader,
    /// --event-command runs in a shell, and the event lasts until it exits
    Command,
}

impl Event {
    /// Returns whether the event signals processes of the cluster.
    pub fn needs_local_cluster(self) -> bool {
        !matches!(self, Self::None | Self::AddDrain | Self::PauseClients | Self::Command)
    }

    /// Returns the number of standby servers that the event needs.
    pub fn count_standby_servers(self, server_count: usize) -> usize {
        if matches!(self, Self::AddDrain | Self::PauseClients) {
            (server_count / SERVERS_PER_ADDED_SERVER).max(1)
        } else {
            0
        }
    }
}

/// One occurrence of the event.
pub(super) struct EventRun<'a> {
    settings: &'a CycleSettings,
    environment: &'a Environment,
    paused_pids: Vec<u32>,
    /// The slow server, and its normal bandwidth.
    slow_server: Option<(String, u64)>,
}

impl<'a> EventRun<'a> {
    /// Does what must precede the checkpoint. `paused_pids` are the workers for [`Event::PauseClients`].
    pub async fn prepare(
        settings: &'a CycleSettings,
        environment: &'a Environment,
        paused_pids: Vec<u32>,
    ) -> Result<Self> {
        let mut run = Self { settings, environment, paused_pids, slow_server: None };
        if settings.event == Event::SlowServer {
            let name = run.choose_server().await?;
            let bandwidth = run.get_cluster()?.get_disk_bandwidth()?.context("slow-server needs --server-bandwidth")?;
            run.restart_server(&name, bandwidth / SLOWDOWN_FACTOR).await?;
            run.slow_server = Some((name, bandwidth));
        }
        Ok(run)
    }

    /// Starts the event after `delay`, and returns when the cluster has recovered from it.
    pub async fn run(self, delay: Duration, run_start_time: Instant) -> Result<EventRecord> {
        sleep(delay).await;
        let start_time = Instant::now();
        let mut record =
            EventRecord { start_seconds: (start_time - run_start_time).as_secs_f64(), ..EventRecord::default() };
        let Some(admin) = &self.environment.admin else {
            self.cause_event(&mut record).await?;
            return Ok(EventRecord { duration_seconds: start_time.elapsed().as_secs_f64(), ..record });
        };
        let before = admin.get_status().await?;
        self.cause_event(&mut record).await?;
        let after = admin.wait_for_status(|status| Ok(status.migration.is_complete)).await?;
        record.duration_seconds = start_time.elapsed().as_secs_f64();
        record.epoch_count = after.epoch.0 - before.epoch.0;
        record.moved_bytes = after.migration.moved_bytes.saturating_sub(before.migration.moved_bytes);
        record.stale_request_count = after.stale_request_count.saturating_sub(before.stale_request_count);
        record.map_leader_request_count = after.client_request_count.saturating_sub(before.client_request_count);
        let group_counts =
            after.servers.iter().map(|row| f64::from(row.member_group_count)).filter(|count| *count > 0.0);
        let mean_count = group_counts.clone().sum::<f64>() / group_counts.clone().count() as f64;
        record.max_share_ratio = group_counts.fold(0.0, f64::max) / mean_count;
        Ok(record)
    }

    async fn cause_event(&self, record: &mut EventRecord) -> Result<()> {
        match self.settings.event {
            Event::None => Ok(()),
            Event::AddDrain => {
                let changes = self.plan_replacement().await?.concat();
                record.planned_bytes = self.get_admin()?.change_servers(changes, false).await?.move_bytes;
                Ok(())
            }
            Event::PauseClients => self.pause_clients().await,
            Event::KillServer => self.kill_node(&self.choose_server().await?).await,
            Event::FreezeServer => {
                let process = self.find_process(&self.choose_server().await?)?;
                process.send_signal(Signal::STOP)?;
                sleep(OUTAGE_TIME).await;
                process.send_signal(Signal::CONT)?;
                self.get_admin()?
                    .wait_for_status(|status| Ok(status.servers.iter().all(|row| row.server.down_since.is_none())))
                    .await
                    .map(drop)
            }
            Event::SlowServer => {
                sleep(self.settings.interval * SLOW_INTERVAL_COUNT - self.settings.interval / 2).await;
                let (name, bandwidth) = self.slow_server.as_ref().context("the event was not prepared")?;
                self.restart_server(name, *bandwidth).await
            }
            Event::KillMapLeader => self.kill_node(&self.find_leader(Service::Map).await?).await,
            Event::KillMetadataLeader => self.kill_node(&self.find_leader(Service::Metadata).await?).await,
            Event::Command => {
                let command =
                    self.settings.event_command.as_deref().context("--event command needs --event-command")?;
                let status = tokio::process::Command::new("sh")
                    .args(["-c", command])
                    .stdout(std::io::stderr())
                    .kill_on_drop(true)
                    .status()
                    .await?;
                ensure!(status.success(), "--event-command ended with {status}");
                Ok(())
            }
        }
    }

    /// Returns the additions and the drains. Servers that an earlier round drained are added again.
    async fn plan_replacement(&self) -> Result<[Vec<(String, ServerChange)>; 2]> {
        let mut active_names = self.list_running_servers(&[ServerState::Active]).await?;
        let standby_names = self.list_running_servers(&[ServerState::Standby, ServerState::Drained]).await?;
        let count = self.settings.event.count_standby_servers(active_names.len());
        ensure!(standby_names.len() >= count, "{} servers are on standby; start {count}", standby_names.len());
        active_names.shuffle(&mut rand::rng());
        let list_changes = |names: Vec<String>, change: ServerChange| {
            names.into_iter().take(count).map(|name| (name, change.clone())).collect()
        };
        Ok([list_changes(standby_names, ServerChange::Add), list_changes(active_names, ServerChange::Drain)])
    }

    async fn pause_clients(&self) -> Result<()> {
        ensure!(!self.paused_pids.is_empty(), "pause-clients needs workers on this machine");
        let send_signal = |signal| {
            let mut pids = self.paused_pids.iter().filter_map(|pid| Pid::from_raw(*pid as i32));
            pids.try_for_each(|pid| kill_process(pid, signal))
        };
        send_signal(Signal::STOP)?;
        let end_time = tokio::time::Instant::now() + CLIENT_PAUSE_TIME;
        for changes in self.plan_replacement().await? {
            self.get_admin()?.change_servers(changes, false).await?;
            self.get_admin()?.wait_for_status(|status| Ok(status.groups.changing == 0)).await?;
        }
        tokio::time::sleep_until(end_time).await;
        Ok(send_signal(Signal::CONT)?)
    }

    async fn kill_node(&self, name: &str) -> Result<()> {
        self.find_process(name)?.send_signal(Signal::KILL)?;
        sleep(OUTAGE_TIME).await;
        self.get_cluster()?.start_nodes(&[name]).await
    }

    async fn restart_server(&self, name: &str, bytes_per_second: u64) -> Result<()> {
        self.get_cluster()?.set_disk_bandwidth(name, bytes_per_second)?;
        self.find_process(name)?.kill_and_wait()?;
        self.get_cluster()?.start_nodes(&[name]).await?;
        self.get_admin()?.wait_for_status(|status| Ok(status.migration.is_complete)).await.map(drop)
    }

    async fn list_running_servers(&self, states: &[ServerState]) -> Result<Vec<String>> {
        let servers = self.get_admin()?.get_status().await?.servers.into_iter().map(|row| row.server);
        Ok(servers
            .filter(|server| states.contains(&server.state) && server.down_since.is_none())
            .map(|server| server.name)
            .collect())
    }

    async fn choose_server(&self) -> Result<String> {
        let names = self.list_running_servers(&[ServerState::Active]).await?;
        names.choose(&mut rand::rng()).cloned().context("no server is active")
    }

    async fn find_leader(&self, service: Service) -> Result<String> {
        let members = self.get_admin()?.call_service(service, &ListMembers).await?;
        Ok(members
            .into_iter()
            .find(|member| member.role == MemberRole::Leader)
            .context("no member is the leader")?
            .name)
    }

    fn find_process(&self, name: &str) -> Result<epochfs_local::NodeProcess> {
        self.get_cluster()?.find_process(name)?.with_context(|| format!("{name} is not running"))
    }

    fn get_admin(&self) -> Result<&AdminClient> {
        self.environment.admin.as_ref().context("this event needs --config with the cluster's admin.toml")
    }

    fn get_cluster(&self) -> Result<&LocalCluster> {
        self.environment.cluster.as_ref().context("this event needs the benchmark's own cluster")
    }
}
