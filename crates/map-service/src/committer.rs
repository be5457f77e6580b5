//! Applies commands to a copy of the leader's state, and commits the difference. Concurrent commands share one commit.

use std::sync::Arc;

use epochfs_protocol::LeaderResponse;
use epochfs_raft::MAX_COMMAND_BYTES;
use epochfs_runtime::{get_random_u64, get_wall_time, record_coverage, run_blocking};
use tokio::sync::{mpsc, oneshot};

use crate::leader::Observations;
use crate::replica::split_update;
use crate::service::Service;
use crate::state::{Command, CredentialOperation, NamespaceOperation, Operation, Outcome, StateUpdate};

pub const MAX_QUEUED_COMMANDS: usize = 256;
/// Leaves room for the other fields of a log entry.
const MAX_PART_BYTES: usize = MAX_COMMAND_BYTES / 2;

/// The sender is dropped if the commit fails.
pub type QueuedCommand = (Command, oneshot::Sender<Outcome>);

fn is_requested_by_operator(operation: &Operation) -> bool {
    matches!(
        operation,
        Operation::ChangeServers(..)
            | Operation::ChangeCredentials(CredentialOperation::Revoke(_))
            | Operation::ChangeNamespace(NamespaceOperation::Abandon(_))
            | Operation::SetMigration(_)
            | Operation::SetMaintenance(_)
            | Operation::SetCoding(_)
            | Operation::ContinueWithoutServers(_)
            | Operation::DiscardLostData(_)
            | Operation::RaiseFeatureVersion(_)
    )
}

impl Service {
    /// Commits the effect of `command`. After `NotLeader` it may or may not take effect.
    pub async fn commit_command(&self, command: Command) -> LeaderResponse<Outcome> {
        let (sender, receiver) = oneshot::channel();
        // A restore keeps the revocations.
        let survives_restore = matches!(
            command.operation,
            Operation::Restore(_) | Operation::ChangeCredentials(CredentialOperation::Revoke(_))
        );
        if !survives_restore {
            self.wait_for_confirmation().await?;
        }
        if is_requested_by_operator(&command.operation) {
            self.check_not_superseded().await?;
        }
        if self.node.watch_leadership().borrow().is_none() || (self.is_state_lost() && !survives_restore) {
            return Err(self.node.get_not_leader());
        }
        self.command_queue.send((command, sender)).await.map_err(|_| self.node.get_not_leader())?;
        receiver.await.map_err(|_| self.node.get_not_leader())
    }

    pub async fn commit_operation(&self, operation: Operation) -> LeaderResponse<Outcome> {
        self.commit_command(Command { time: get_wall_time(), reports: Vec::new(), operation }).await
    }

    pub async fn commit_queued_commands(self: Arc<Self>, mut queue: mpsc::Receiver<QueuedCommand>) {
        let mut batch = Vec::new();
        while queue.recv_many(&mut batch, MAX_QUEUED_COMMANDS).await > 0 {
            let (commands, senders): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
            let outcomes = self.commit_batch(commands).await.unwrap_or_default();
            if outcomes.iter().any(|outcome| matches!(outcome, Outcome::Restored(Ok(_)))) {
                let revision = self.get_view().state.map.revision;
                _ = self.access_observations(|observations| *observations = Observations::new(revision));
            }
            senders.into_iter().zip(outcomes).for_each(|(sender, outcome)| _ = sender.send(outcome));
        }
    }

    /// Commits even an empty update, which proves that a refusal was decided on the current state.
    async fn commit_batch(&self, commands: Vec<Command>) -> Option<Vec<Outcome>> {
        let (view, update_id) = (self.get_view(), get_random_u64());
        let (outcomes, parts) = run_blocking(move || {
            let mut state = view.state.clone();
            let outcomes = commands.into_iter().map(|command| state.apply_command(command)).collect();
            (outcomes, split_update(&StateUpdate::compute(&view.state, state), update_id, MAX_PART_BYTES))
        })
        .await;
        let mut is_applied = false;
        for part in parts {
            is_applied = self.node.write(&part).await.ok()?;
        }
        if !is_applied {
            record_coverage("map: an update of an outdated state is ignored");
        }
        is_applied.then_some(outcomes)
    }
}
