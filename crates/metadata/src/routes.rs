//! Connects each method to its handler on the leader.

use std::sync::Arc;

use epochfs_protocol::allocation::FindAllocations;
use epochfs_protocol::claims::{CheckOnlyWriters, GetGrantors, RecallClaims};
use epochfs_protocol::metadata::*;
use epochfs_protocol::reclamation::{AnnounceServer, FindDeletedData, GetDeletions};
use epochfs_protocol::{LeaderResponse, Method, Role};
use epochfs_runtime::expect_more_events;
use epochfs_transport::{Request, Responder, Router};
use futures::FutureExt;
use prometheus_client::metrics::histogram::Histogram;
use tokio::time::Instant;

use crate::leader::{Leader, LeaseScope, RequestError, RequestResult};
use crate::service::Service;
use crate::state::Applied;
use crate::witness_probe::add_witness_probe;

struct Routes<'a> {
    service: &'a Arc<Service>,
    router: &'a mut Router,
}

/// Adds every method of the service to `router`.
pub fn add_routes(service: &Arc<Service>, router: &mut Router) {
    add_witness_probe(service, router);
    let mut routes = Routes { service, router };
    routes.add_session_methods();
    routes.add_query_methods();
    routes.add_lease_methods();
    routes.add_backup_methods();
    routes.add_tree_methods();
    routes.add_checkpoint_methods();
    routes.add_purge_methods();
    routes.add_mutate_method(|request: Mutate| (request, None));
    routes.add_mutate_method(|MutateBefore { request, deadline }| (request, Some(deadline)));
    routes.add_batch_method();
    routes
        .add_method("wait_for_lock", |leader, request: WaitForLock| async move { leader.wait_for_lock(request).await });
    routes.add_method("wait_for_unlocks", |leader, request: WaitForUnlocks| async move {
        leader.wait_for_unlocks(request).await
    });
    routes.add_handler("announce_server", |request: AnnounceServer, reply| {
        reply.leader.record_announcement(request);
        reply.send(Ok(()));
    });
    routes.add_handler("get_routing_sources", |_: GetRoutingSources, reply| {
        let sources = reply.leader.get_routing_sources();
        reply.send(Ok(sources));
    });
    routes.add_leader_method("get_deletions", |leader, request: GetDeletions| async move {
        leader.get_deletions(request).await
    });
    routes.add_leader_method("find_allocations", |leader, request: FindAllocations| async move {
        leader.find_allocations(request).await
    });
    routes.add_leader_method("find_deleted_data", |leader, request: FindDeletedData| async move {
        leader.find_deleted_data(request).await
    });
}

impl Routes<'_> {
    fn add_session_methods(&mut self) {
        self.add_method(
            "open_session",
            |leader, request: OpenSession| async move { leader.open_session(request).await },
        );
        self.add_method(
            "close_session",
            |leader, request: CloseSession| async move { leader.close_session(request).await },
        );
        self.add_method(
            "evict_client",
            |leader, request: EvictClient| async move { leader.evict_client(request).await },
        );
        self.add_method("claim_ranges", |_, _: ClaimRanges| async { Ok(None) });
        self.add_method(
            "get_grantors",
            |leader, request: GetGrantors| async move { leader.get_grantors(request).await },
        );
        self.add_method(
            "recall_claims",
            |leader, request: RecallClaims| async move { leader.recall_claims(request).await },
        );
        self.add_method("check_followers", |leader, request: CheckFollowers| async move {
            leader.check_followers(request).await
        });
        self.add_method("check_only_writers", |leader, request: CheckOnlyWriters| async move {
            leader.check_only_writers(request).await
        });
        self.add_method("raise_feature_version", |leader, request: RaiseMetadataVersion| async move {
            leader.raise_feature_version(request.0).await
        });
        self.add_method("list_clients", |leader, _: ListClients| async move { leader.list_clients().await });
        self.add_method(
            "report_links",
            |leader, request: ReportLinks| async move { leader.report_links(request).await },
        );
        self.add_method(
            "get_connectivity",
            |leader, _: GetConnectivity| async move { leader.get_connectivity().await },
        );
        self.add_method("report_size", |leader, request: ReportSize| async move { leader.report_size(request) });
        self.add_method("announce_changes", |leader, request: AnnounceChanges| async move {
            leader.announce_changes(request).await.map(drop)
        });
        self.add_method("announce_changes", |leader, request: AnnounceSave| async move {
            leader.announce_changes(request.0).await
        });
        self.add_method("announce_late_growth", |leader, request: AnnounceLateGrowth| async move {
            leader.announce_late_growth(request).await
        });
        self.add_method("watch_file", |leader, request: WatchFile| async move { leader.watch_file(request).await });
        self.add_method("confirm_invalidation", |leader, request: ConfirmInvalidation| async move {
            leader.confirm_invalidation(request)
        });
        self.add_leader_method("poll_session", |leader, request: PollSession| async move {
            separate_refusal(leader.poll_session(request).await)
        });
    }

    fn add_query_methods(&mut self) {
        self.add_method("lookup", |leader, request: Lookup| async move { leader.lookup(request).await });
        self.add_method(
            "resolve_path",
            |leader, request: ResolvePath| async move { leader.resolve_path(request).await },
        );
        self.add_method("lookup_promptly", |leader, request: LookupPromptly| async move {
            leader.lookup_promptly(request.0).await
        });
        self.add_method(
            "lookup_path",
            |leader, request: LookupPath| async move { leader.lookup_path(request.0).await },
        );
        self.add_method("check_links", |leader, request: CheckLinks| async move { leader.check_links(request).await });
        self.add_method("get_attributes", |leader, request: GetAttributes| async move {
            leader.get_attributes(request).await
        });
        self.add_method("get_statistics", |leader, _: GetStatistics| async move { leader.get_statistics().await });
        self.add_method("read_directory", |leader, request: ReadDirectory| async move {
            leader.read_directory(request).await
        });
        self.add_method("read_link", |leader, request: ReadLink| async move {
            leader.query_state(|state| state.read_link(request.inode_id)).await
        });
        self.add_method("get_extended_attribute", |leader, request: GetExtendedAttribute| async move {
            let mut attributes = leader.query_state(|state| state.get_extended_attributes(request.inode_id)).await?;
            Ok(attributes.remove(&request.name).ok_or(MetadataError::NoAttribute)?)
        });
        self.add_method("list_extended_attributes", |leader, request: ListExtendedAttributes| async move {
            leader.query_state(|state| state.list_extended_attributes(request.inode_id)).await
        });
        self.add_method("record_accesses", |leader, request: RecordAccesses| async move {
            leader.record_accesses(request).await
        });
        self.add_method("get_acls", |leader, request: GetAcls| async move {
            leader.query_state(|state| state.get_acls(request.inode_id)).await
        });
        self.add_method("find_conflicting_lock", |leader, request: FindConflictingLock| async move {
            let lock = HeldLock { session_id: request.session_id, lock: request.lock };
            leader.query_state(|state| Ok(state.find_conflicting_lock(request.inode_id, &lock))).await
        });
        self.add_method("get_append_status", |leader, request: GetAppendStatus| async move {
            leader.query_state(|state| state.get_append_status(request.inode_id, request.session_id)).await
        });
        self.add_method("list_files", |leader, request: ListFiles| async move {
            leader.query_state(|state| state.list_files(request.cursor)).await
        });
        self.add_method(
            "prepare_data_loss",
            |leader, _: PrepareDataLoss| async move { leader.prepare_data_loss().await },
        );
    }

    fn add_lease_methods(&mut self) {
        self.add_leased_query(
            "lookup",
            |query: &Lookup| LeaseScope::Path(query.parent_id, vec![query.name.clone()]),
            |leader, query| async move { leader.lookup(query).await },
        );
        self.add_leased_query(
            "lookup_promptly",
            |LookupPromptly(query)| LeaseScope::Path(query.parent_id, vec![query.name.clone()]),
            |leader, query: LookupPromptly| async move { leader.lookup_promptly(query.0).await },
        );
        self.add_leased_query(
            "lookup_path",
            |LookupPath(query)| LeaseScope::Path(query.start_id, query.names.clone()),
            |leader, query: LookupPath| async move { leader.lookup_path(query.0).await },
        );
        self.add_leased_query(
            "get_attributes",
            |query: &GetAttributes| LeaseScope::Path(query.inode_id, Vec::new()),
            |leader, query| async move { leader.get_attributes(query).await },
        );
        self.add_leased_query(
            "read_directory",
            |query: &ReadDirectory| LeaseScope::Page(query.clone()),
            |leader, query| async move { leader.read_directory(query).await },
        );
        self.add_method("lookup_batch", |leader, request: WithLeases<LookupBatch>| async move {
            leader.record_request(request.session_id);
            leader.lookup_batch(request).await
        });
        self.add_method(
            "confirm_recalls",
            |leader, request: ConfirmRecalls| async move { leader.confirm_recalls(request) },
        );
    }

    /// Adds the form of a query that also grants leases. `handler` must confirm the leadership.
    fn add_leased_query<M, T, F>(
        &mut self,
        name: &'static str,
        get_scope: fn(&M) -> LeaseScope,
        handler: fn(Arc<Leader>, M) -> F,
    ) where
        WithLeases<M>: Method<Response = LeasedResponse<T>>,
        M: Send + 'static,
        T: Send + 'static,
        F: Future<Output = RequestResult<T>> + Send + 'static,
    {
        self.add_method(name, move |leader, WithLeases { session_id, cursor, query }| async move {
            leader.record_request(session_id);
            let scope = get_scope(&query);
            match separate_refusal(handler(leader.clone(), query).await)? {
                Err(error) if error != MetadataError::NotFound => Err(error.into()),
                result => Ok((result, leader.grant_leases(session_id, cursor, &[scope])?)),
            }
        });
    }

    fn add_tree_methods(&mut self) {
        self.add_method("check_tree_removal", |leader, request: CheckTreeRemoval| async move {
            let CheckTreeRemoval { directory_id, user, cursor } = request;
            leader.query_state(|state| state.check_tree_removal(directory_id, user.as_ref(), cursor)).await
        });
        self.add_method("recall_detached_trees", |leader, _: RecallDetachedTrees| async move {
            leader.query_state(|_| Ok(())).await?;
            leader.recall_detached_trees().await
        });
        self.add_method("get_removal_backlog", |leader, _: GetRemovalBacklog| async move {
            leader.get_removal_backlog().await
        });
        self.add_method("is_immutable", |leader, request: IsImmutable| async move {
            let is_immutable = |state: &crate::state::State| match request.ignores_seal {
                true => state.has_immutable_flag(request.inode_id),
                false => Ok(state.get_committed_attributes(request.inode_id)?.is_immutable),
            };
            leader.query_state(is_immutable).await
        });
        self.add_method("get_quota", |leader, request: GetQuota| async move {
            leader.query_state(|state| state.get_quota(request)).await
        });
        self.add_method("list_quotas", |leader, _: ListQuotas| async move {
            leader.query_state(|state| state.list_quotas()).await
        });
        self.add_method("get_policy", |leader, request: GetPolicy| async move {
            leader.query_state(|state| state.get_policy(request.inode_id)).await
        });
        self.add_leader_method("get_redundancies", |leader, request: GetRedundancies| async move {
            leader.get_redundancies(request).await
        });
    }

    fn add_checkpoint_methods(&mut self) {
        self.add_method("get_checkpoint", |leader, GetCheckpoint { directory_id, user }| async move {
            let result = leader.query_state(|state| state.get_checkpoint(directory_id, user.as_ref())).await?;
            Ok(result.map_err(CheckpointRefusal::from))
        });
        self.add_method("list_checkpoints", |leader, _: ListCheckpoints| async move {
            leader.query_state(|state| state.list_recent_checkpoints()).await
        });
        self.add_method("scan_checkpoint", Leader::scan_checkpoint);
        self.add_method("describe_writer", Leader::describe_writer);
        self.add_method("report_waits", Leader::report_waits);
    }

    fn add_purge_methods(&mut self) {
        self.add_method("get_purge_policy", |leader, request: GetPurgePolicy| async move {
            leader.query_state(|state| state.get_purge_policy(request.directory_id)).await
        });
        self.add_method("collect_accesses", |_, _: CollectAccesses| async { Ok(None) });
        self.add_method("list_unused_files", |leader, request: ListUnusedFiles| async move {
            leader.list_unused_files(request).await
        });
        self.add_method("read_purge_log", |leader, request: ReadPurgeLog| async move {
            leader.query_state(|state| state.read_purge_log(&request)).await
        });
    }

    fn add_backup_methods(&mut self) {
        self.add_method("read_backup", Leader::read_backup);
        self.add_method("restore_backup", |leader, request: RestoreBackup| async move {
            leader.restore_backup(request).await
        });
        self.add_method("adjust_restored_files", |leader, request: AdjustRestoredFiles| async move {
            leader.adjust_restored_files(request).await
        });
        self.add_method("release_unreferenced_data", |leader, _: ReleaseUnreferencedData| async move {
            leader.release_unreferenced_data().await
        });
        self.add_method("write_restore_report", |leader, request: WriteRestoreReport| async move {
            leader.write_restore_report(request).await
        });
        self.add_method("read_restore_report", |leader, request: ReadRestoreReport| async move {
            leader.query_state(|state| state.read_restore_report(request.min_page_id)).await
        });
        self.add_method("restore_empty_namespace", |leader, _: RestoreEmptyNamespace| async move {
            leader.restore_empty_namespace().await
        });
        self.add_method("check_namespace", |leader, _: CheckNamespace| async move { leader.check_namespace().await });
    }

    /// Most mutations wait for nothing but their commit. The proposer answers those, which saves a task and a timer.
    fn add_mutate_method<M>(&mut self, split_message: fn(M) -> (Mutate, Option<LeaderTime>))
    where
        M: Method<Response = MetadataResponse<Outcome>>,
    {
        self.add_handler("mutate", move |message: M, reply| {
            let (request, deadline) = split_message(message);
            let (leader, session_id) = (reply.leader.clone(), request.session_id);
            if let Err(error) = leader.check_not_suspended() {
                return reply.send(Ok(Err(error)));
            }
            leader.record_request(session_id);
            let on_result = move |reply: Reply<M>, result| match result {
                Ok(Applied::Complete(outcome)) => reply.send(Ok(Ok(outcome))),
                Err(error) => reply.send(Ok(Err(error))),
                Ok(applied) => reply
                    .spawn(move |leader| limit_wait(async move { leader.finish_mutation(session_id, applied).await })),
            };
            if let Some((request, reply)) = leader.try_start_mutation(request, deadline, reply, on_result) {
                reply.spawn(|leader| limit_wait(async move { leader.mutate(request, deadline).await }));
            }
        });
    }

    fn add_batch_method(&mut self) {
        self.add_handler("mutate", |MutateBatch(requests), reply| {
            let leader = reply.leader.clone();
            if let Some((request, _)) = requests.first() {
                leader.record_request(request.session_id);
            }
            match leader.check_not_suspended() {
                Ok(()) => leader.start_mutation_batch(requests, |results| reply.send(Ok(Ok(results)))),
                Err(error) => reply.send(Ok(Err(error))),
            }
        });
    }

    /// Adds a method that answers `Pending` if `handler` takes longer than [`MAX_WAIT`].
    ///
    /// A client's request is refused unless the namespace is the cluster's: a missing file would be a wrong answer.
    fn add_method<M, T, F>(&mut self, name: &'static str, handler: impl Fn(Arc<Leader>, M) -> F + Send + Sync + 'static)
    where
        M: Method<Response = MetadataResponse<T>>,
        T: Send + 'static,
        F: Future<Output = RequestResult<T>> + Send + 'static,
    {
        let needs_namespace = M::ROLE == Role::Client && ![GetStatistics::ID, CloseSession::ID].contains(&M::ID);
        self.add_leader_method(name, move |leader, request: M| {
            let handling = handler(leader.clone(), request);
            limit_wait(async move {
                if needs_namespace {
                    leader.check_namespace().await?;
                }
                handling.await
            })
        });
    }

    /// Adds a method whose `handler` bounds its own duration.
    fn add_leader_method<M, T, F>(
        &mut self,
        name: &'static str,
        handler: impl Fn(Arc<Leader>, M) -> F + Send + Sync + 'static,
    ) where
        M: Method<Response = LeaderResponse<T>>,
        T: Send + 'static,
        F: Future<Output = RequestResult<T>> + Send + 'static,
    {
        self.add_handler(name, move |request: M, reply| reply.spawn(|leader| handler(leader, request)));
    }

    /// Adds a method that a follower answers with `NotLeader`.
    fn add_handler<M, T>(&mut self, name: &'static str, handler: impl Fn(M, Reply<M>) + Send + Sync + 'static)
    where
        M: Method<Response = LeaderResponse<T>>,
    {
        let (service, durations) = (self.service.clone(), self.service.metrics.get_request_durations(name));
        // Announcements lead to a confirmation, and an operator must be able to back up any namespace.
        let needs_confirmation = M::ID != AnnounceServer::ID && M::ROLE != Role::Administrator;
        self.router.add_synchronous_handler(move |request: Request<M>, responder| {
            let is_overdue = needs_confirmation && service.record_follower.is_refresh_overdue();
            let leader = service.leader.read().clone();
            let Some(leader) = leader.filter(|_| !is_overdue) else {
                return responder.send(&Err(service.raft.get_not_leader()));
            };
            expect_more_events();
            handler(
                request.message,
                Reply { leader, responder, durations: durations.clone(), start_time: Instant::now() },
            );
        });
    }
}

/// A request that the leader has accepted.
struct Reply<M> {
    leader: Arc<Leader>,
    responder: Responder<M>,
    durations: Histogram,
    start_time: Instant,
}

impl<T: Send + 'static, M: Method<Response = LeaderResponse<T>>> Reply<M> {
    fn send(self, result: RequestResult<T>) {
        self.responder.send(&result.map_err(|_| self.leader.get_not_leader()));
        self.durations.observe(self.start_time.elapsed().as_secs_f64());
    }

    /// Sends the result of `handler` from a new task, or `NotLeader` if the leadership ends first.
    fn spawn<F: Future<Output = RequestResult<T>> + Send + 'static>(self, handler: impl FnOnce(Arc<Leader>) -> F) {
        // Boxing keeps the large future from being copied into each one that wraps it.
        let handling = Box::pin(handler(self.leader.clone()));
        self.leader.clone().spawn_handler(async move {
            let result = self.leader.run_until_stopped(handling).await;
            self.send(result);
        });
    }
}

fn limit_wait<T>(
    handling: impl Future<Output = RequestResult<T>>,
) -> impl Future<Output = RequestResult<Result<T, MetadataError>>> {
    let handling = tokio::time::timeout(MAX_WAIT, handling);
    handling.map(|result| separate_refusal(result.unwrap_or(Err(MetadataError::Pending.into()))))
}

fn separate_refusal<T>(result: RequestResult<T>) -> RequestResult<Result<T, MetadataError>> {
    match result {
        Err(RequestError::Refused(error)) => Ok(Err(error)),
        result => result.map(Ok),
    }
}
