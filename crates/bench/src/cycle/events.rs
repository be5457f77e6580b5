//! The membership changes and failures that interrupt a checkpoint.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use epochfs_admin::{AdminClient, Service};
use epochfs_map::ServerState;
use epochfs_protocol::admin::ServerChange;
use epochfs_protocol::raft::{ListMembers, MemberRole};
use rand::seq::SliceRandom;
use serde::Serialize;
use tokio::time::sleep;

use super::node_control::{NodeAction, run_command};
use super::{CycleSettings, Environment, EventRecord};

const SERVERS_PER_ADDED_SERVER: usize = 15;
const OUTAGE_TIME: Duration = Duration::from_secs(10);
pub(super) const CLIENT_PAUSE_TIME: Duration = Duration::from_secs(30);
const SLOW_INTERVAL_COUNT: u32 = 4;

/// What happens a quarter of the way into a checkpoint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Event {
    /// Nothing
    #[default]
    None,
    /// One server per 15 is added, and as many are drained. An existing cluster needs that many on standby
    AddDrain,
    /// One server is drained
    DrainServer,
    /// The same, while the clients behave as with --always-ask-map-service
    DrainServerAskingMapService,
    /// A tenth of the clients is paused for 30 s, while a server is added and then another is drained
    PauseClients,
    /// A server is killed, and restarted after 10 s
    KillServer,
    /// A server is paused for 10 s
    FreezeServer,
    /// A server has a tenth of its bandwidth for four times --min-interval, from before the checkpoint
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
    pub fn needs_node_control(self) -> bool {
        use Event::*;
        matches!(self, KillServer | FreezeServer | SlowServer | KillMapLeader | KillMetadataLeader)
    }

    /// Returns the number of standby servers that the event needs.
    pub fn count_standby_servers(self, server_count: usize) -> usize {
        match self {
            Self::AddDrain => (server_count / SERVERS_PER_ADDED_SERVER).max(1),
            Self::PauseClients => 1,
            _ => 0,
        }
    }
}

impl std::fmt::Display for Event {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// One occurrence of the event.
pub(super) struct EventRun<'a> {
    settings: &'a CycleSettings,
    environment: &'a Environment,
    event: Event,
    slow_server_name: Option<String>,
}

impl<'a> EventRun<'a> {
    /// Does what must precede the checkpoint.
    pub async fn prepare(settings: &'a CycleSettings, environment: &'a Environment, event: Event) -> Result<Self> {
        let mut run = Self { settings, environment, event, slow_server_name: None };
        if event == Event::SlowServer {
            let name = run.choose_server().await?;
            run.restart_server(NodeAction::Throttle, &name).await?;
            run.slow_server_name = Some(name);
        }
        Ok(run)
    }

    /// Starts the event after `delay`, and returns when the cluster has recovered from it.
    pub async fn run(self, delay: Duration, run_start_time: Instant) -> Result<EventRecord> {
        sleep(delay).await;
        let start_time = Instant::now();
        let start_seconds = (start_time - run_start_time).as_secs_f64();
        let mut record = EventRecord { event: self.event, start_seconds, ..EventRecord::default() };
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
        match self.event {
            Event::None => Ok(()),
            Event::AddDrain => self.change_servers(self.plan_replacement().await?.concat(), record).await,
            Event::DrainServer | Event::DrainServerAskingMapService => {
                self.change_servers(vec![(self.choose_other_servers(1).await?.concat(), ServerChange::Drain)], record)
                    .await
            }
            Event::PauseClients => self.change_servers_during_pause(record).await,
            Event::KillServer => self.kill_node(&self.choose_server().await?).await,
            Event::FreezeServer => {
                let name = self.choose_server().await?;
                self.apply_action(NodeAction::Pause, &name).await?;
                sleep(OUTAGE_TIME).await;
                self.apply_action(NodeAction::Resume, &name).await?;
                self.get_admin()?
                    .wait_for_status(|status| Ok(status.servers.iter().all(|row| row.server.down_since.is_none())))
                    .await
                    .map(drop)
            }
            Event::SlowServer => {
                sleep(self.settings.min_interval * SLOW_INTERVAL_COUNT - self.settings.min_interval / 2).await;
                let name = self.slow_server_name.as_ref().context("the event was not prepared")?;
                self.restart_server(NodeAction::Unthrottle, name).await
            }
            Event::KillMapLeader => self.kill_node(&self.find_leader(Service::Map).await?).await,
            Event::KillMetadataLeader => self.kill_node(&self.find_leader(Service::Metadata).await?).await,
            Event::Command => {
                let command =
                    self.settings.event_command.as_deref().context("--event command needs --event-command")?;
                run_command(tokio::process::Command::new("sh").args(["-c", command]), "--event-command").await
            }
        }
    }

    /// Returns the additions and the drains. Servers that an earlier round drained are added again.
    async fn plan_replacement(&self) -> Result<[Vec<(String, ServerChange)>; 2]> {
        let active_count = self.list_running_servers(&[ServerState::Active]).await?.len();
        let standby_names = self.list_running_servers(&[ServerState::Standby, ServerState::Drained]).await?;
        let count = self.event.count_standby_servers(active_count);
        ensure!(standby_names.len() >= count, "{} servers are on standby; start {count}", standby_names.len());
        let list_changes = |names: Vec<String>, change: ServerChange| {
            names.into_iter().take(count).map(|name| (name, change.clone())).collect()
        };
        let drained_names = self.choose_other_servers(count).await?;
        Ok([list_changes(standby_names, ServerChange::Add), list_changes(drained_names, ServerChange::Drain)])
    }

    async fn change_servers(&self, changes: Vec<(String, ServerChange)>, record: &mut EventRecord) -> Result<()> {
        record.planned_bytes += self.get_admin()?.change_servers(changes, false).await?.move_bytes;
        Ok(())
    }

    /// The workers pause themselves at the same time.
    async fn change_servers_during_pause(&self, record: &mut EventRecord) -> Result<()> {
        let end_time = tokio::time::Instant::now() + CLIENT_PAUSE_TIME;
        for changes in self.plan_replacement().await? {
            self.change_servers(changes, record).await?;
            self.get_admin()?.wait_for_status(|status| Ok(status.groups.changing == 0)).await?;
        }
        tokio::time::sleep_until(end_time).await;
        Ok(())
    }

    async fn kill_node(&self, name: &str) -> Result<()> {
        self.apply_action(NodeAction::Kill, name).await?;
        sleep(OUTAGE_TIME).await;
        self.apply_action(NodeAction::Start, name).await
    }

    async fn restart_server(&self, action: NodeAction, name: &str) -> Result<()> {
        self.apply_action(action, name).await?;
        self.get_admin()?.wait_for_status(|status| Ok(status.migration.is_complete)).await.map(drop)
    }

    async fn apply_action(&self, action: NodeAction, name: &str) -> Result<()> {
        let control = self.environment.node_control.as_ref().context("this event needs --node-program")?;
        control.apply_action(action, name).await
    }

    async fn list_running_servers(&self, states: &[ServerState]) -> Result<Vec<String>> {
        let servers = self.get_admin()?.get_status().await?.servers.into_iter().map(|row| row.server);
        Ok(servers
            .filter(|server| states.contains(&server.state) && server.down_since.is_none())
            .map(|server| server.name)
            .collect())
    }

    /// Returns the server that fails.
    async fn choose_server(&self) -> Result<String> {
        match &self.settings.event_server {
            Some(name) => Ok(name.clone()),
            None => Ok(self.choose_other_servers(1).await?.concat()),
        }
    }

    /// Returns `count` random active servers other than `event_server`.
    async fn choose_other_servers(&self, count: usize) -> Result<Vec<String>> {
        let mut names = self.list_running_servers(&[ServerState::Active]).await?;
        names.retain(|name| Some(name) != self.settings.event_server.as_ref());
        ensure!(names.len() >= count, "{} servers are active; the event needs {count}", names.len());
        names.shuffle(&mut rand::rng());
        names.truncate(count);
        Ok(names)
    }

    async fn find_leader(&self, service: Service) -> Result<String> {
        let members = self.get_admin()?.call_service(service, &ListMembers).await?;
        Ok(members
            .into_iter()
            .find(|member| member.role == MemberRole::Leader)
            .context("no member is the leader")?
            .name)
    }

    fn get_admin(&self) -> Result<&AdminClient> {
        self.environment.admin.as_ref().context("this event needs --config with the cluster's admin.toml")
    }
}
