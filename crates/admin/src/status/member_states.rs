//! What the members of a service report by themselves, which needs no leader.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use epochfs_protocol::admin::{Diagnosis, DiagnosisKind, Health};
use epochfs_protocol::namespace::{ABANDONED_NAMESPACE_ID, AbandonNamespace, GetNamespaceRecord};
use epochfs_protocol::raft::{ContinueWithoutMembers, GetMemberState, MemberState};
use epochfs_runtime::{Safeguard, is_safeguard_enabled};
use futures::future::join_all;
use serde::Serialize;
use tokio::time::sleep;

use crate::members::diagnose_small_services;
use crate::{AdminClient, MemberView, Service, StatusView};

const STATE_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The output of `epochfs status` while members of the map service run without a leader.
#[derive(Clone, Debug, Serialize)]
pub struct LeaderlessStatus {
    /// Always [`Health::Unavailable`].
    pub health: Health,
    /// What the members of both services report.
    pub diagnoses: Vec<Diagnosis>,
    /// The required fields of a [`StatusView`] that only a leader knows.
    #[serde(flatten)]
    unknown_fields: UnknownFields,
}

#[derive(Clone, Debug, Default, Serialize)]
struct UnknownFields {
    epoch: (),
    servers: [(); 0],
    migration: UnknownMigration,
}

#[derive(Clone, Debug, Default, Serialize)]
struct UnknownMigration {
    remaining_bytes: (),
    moved_bytes: (),
    eta_seconds: (),
}

impl fmt::Display for LeaderlessStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let texts = self.diagnoses.iter().map(|diagnosis| format!("{} {}", diagnosis.message, diagnosis.remedy));
        formatter.write_str(&Vec::from_iter(texts).join(" "))
    }
}

impl std::error::Error for LeaderlessStatus {}

impl Service {
    /// Returns the sentence that states the risk of `epochfs member continue-without`.
    fn describe_continuation_risk(self) -> String {
        let effect = match self {
            Self::Map => "only those that a storage server has seen are recovered",
            Self::Metadata => "saved files can vanish",
        };
        format!("If a running member has an old copy of its disk, the latest changes are then lost: {effect}.")
    }
}

/// The loss of committed changes that an operator accepts when a service continues without members.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AcceptedLoss {
    /// No member's log is skipped.
    None,
    /// The changes that running members lack if they have undetected old disks.
    IfRestored,
    /// Also the changes that they are known or suspected to lack.
    Known,
}

/// The answers of one service's members.
pub(crate) struct MemberStates {
    service: Service,
    /// By address.
    pub states: BTreeMap<String, MemberState>,
}

fn join_names(names: &BTreeSet<String>) -> String {
    Vec::from_iter(names.iter().map(String::as_str)).join(", ")
}

fn format_continuation(service: Service, names: &BTreeSet<String>) -> String {
    let arguments = shlex::try_join(names.iter().map(String::as_str)).unwrap_or_default();
    format!("epochfs member continue-without {service} {arguments}")
}

impl MemberStates {
    /// Returns the address and the name of each member that any answer lists.
    fn iter_members(&self) -> impl Iterator<Item = (&String, &String)> {
        self.states.values().flat_map(|state| &state.member_names)
    }

    /// A service with a leader waits for no member, although a member that is cut off may.
    fn list_awaited_names(&self) -> BTreeSet<String> {
        let has_leader = self.states.values().any(|state| state.is_leader);
        self.states.values().filter(|_| !has_leader).flat_map(|state| state.awaited_names.clone()).collect()
    }

    fn is_behind_witness(&self) -> bool {
        self.states.values().any(|state| state.is_behind_witness)
    }

    /// Returns the message and the remedy for members that are known or suspected to lack committed changes.
    fn describe_known_loss(&self) -> (String, String) {
        let (service, names) = (self.service, self.list_awaited_names());
        let message = format!(
            "The {service} service waits for {}, because the running members have old disks or copies of unknown \
             age, and may lack saved changes.",
            join_names(&names)
        );
        let remedy = format!(
            "Start or reconnect each. If that is impossible, `{} --accept-data-loss` gives those changes up. Clients \
             can then use the older namespace only after you have backed it up and restored it.",
            format_continuation(service, &names)
        );
        (message, remedy)
    }

    /// Returns the message and the remedy for members that cannot verify their disks.
    fn describe_possible_loss(&self) -> (String, String) {
        let (service, names) = (self.service, self.list_awaited_names());
        let message = format!(
            "The {service} service waits for {}, because its restarted members cannot verify that their disks are current.",
            join_names(&names)
        );
        let remedy = format!(
            "Start or reconnect each. If that is impossible, run `{} --accept-loss-if-restored`. {}",
            format_continuation(service, &names),
            service.describe_continuation_risk()
        );
        (message, remedy)
    }

    fn diagnose_wait(&self) -> Option<Diagnosis> {
        let (message, remedy) =
            if self.is_behind_witness() { self.describe_known_loss() } else { self.describe_possible_loss() };
        let (kind, server_names) = (DiagnosisKind::MemberAwaited, Vec::from_iter(self.list_awaited_names()));
        (!server_names.is_empty()).then_some(Diagnosis { kind, server_names, message, remedy })
    }

    fn diagnose_full_members(&self) -> Option<Diagnosis> {
        let missing_mebibytes = self.states.values().filter_map(|state| state.missing_bytes).max()?.div_ceil(1 << 20);
        let full_members = self.states.values().filter(|state| state.missing_bytes.is_some());
        let names: BTreeSet<_> = full_members.map(|state| state.name.clone()).collect();
        let (effect, alternative) = match self.service {
            Service::Map => ("a member exits when it has used its reserve", ""),
            Service::Metadata => (
                "new files fail with ENOSPC unless a majority of the members has space",
                ", or delete files in a mount",
            ),
        };
        let message = format!("The file system of {} is almost full; {effect}.", join_names(&names));
        let remedy = format!("Free or add more than {missing_mebibytes} MiB on each{alternative}.");
        Some(Diagnosis { kind: DiagnosisKind::MemberFull, server_names: Vec::from_iter(names), message, remedy })
    }

    /// Returns the diagnosis of a map service whose members have yet to form it.
    fn diagnose_empty_members(&self) -> Option<Diagnosis> {
        (!self.states.is_empty() && self.iter_members().next().is_none()).then(|| Diagnosis {
            kind: DiagnosisKind::CreationAwaited,
            server_names: Vec::new(),
            message: "The members of the map service that answer are empty.".to_owned(),
            remedy: format!("Start all members. {}", epochfs_protocol::admin::CREATION_REMEDY),
        })
    }

    /// Returns the diagnosis of a service that can elect no leader, because most of its members run with new directories.
    fn diagnose_emptied_majority(&self) -> Option<Diagnosis> {
        let member_names: BTreeMap<_, _> = self.iter_members().collect();
        let is_emptied = |address| self.states.get(address).is_some_and(|state| state.member_names.is_empty());
        let emptied_members = member_names.iter().filter(|(address, _)| is_emptied(**address));
        let names: BTreeSet<_> = emptied_members.map(|(_, name)| (*name).clone()).collect();
        if names.len() <= member_names.len() / 2 || self.states.values().any(|state| state.is_leader) {
            return None;
        }
        let (kind, restore_arguments) = match self.service {
            Service::Map => (DiagnosisKind::MapUnavailable, "map"),
            Service::Metadata => (DiagnosisKind::MetadataUnavailable, "namespace FILE"),
        };
        let message = format!("Most members of the {} service are empty: {}.", self.service, join_names(&names));
        let remedy = format!(
            "Start them on their original disks. If those are lost, stop all members, move the other directories away, \
             start all members empty, and run `epochfs restore {restore_arguments}`."
        );
        Some(Diagnosis { kind, server_names: Vec::from_iter(names), message, remedy })
    }

    fn diagnose_missing_map_leader(&self, error: &anyhow::Error) -> Diagnosis {
        let silent_members = self.iter_members().filter(|(address, _)| !self.states.contains_key(*address));
        let names: BTreeSet<_> = silent_members.map(|(_, name)| name.clone()).collect();
        let remedy = match names.is_empty() {
            true => "Check the members' logs, and the network between them.".to_owned(),
            false => format!("Start the members that do not answer: {}.", join_names(&names)),
        };
        let (kind, message) = (DiagnosisKind::MapUnavailable, format!("{error:#}."));
        Diagnosis { kind, server_names: Vec::from_iter(names), message, remedy }
    }
}

impl AdminClient {
    /// Asks the configured members of `service`, and those that their answers list.
    pub(crate) async fn fetch_member_states(&self, service: Service) -> MemberStates {
        let mut answers = MemberStates { service, states: BTreeMap::new() };
        let (mut addresses, mut asked_addresses) = (self.get_service_client(service).get_addresses(), BTreeSet::new());
        loop {
            addresses.retain(|address| asked_addresses.insert(address.clone()));
            if addresses.is_empty() {
                return answers;
            }
            let calls = addresses.into_iter().map(|address| async move {
                let state = self.endpoint.get_channel(&address, 0).call(&GetMemberState, STATE_TIMEOUT).await;
                Some((address, state.ok()?))
            });
            answers.states.extend(join_all(calls).await.into_iter().flatten());
            addresses = answers.iter_members().map(|(address, _)| address.clone()).collect();
        }
    }

    /// Returns the metadata members to which a client of an earlier release is connected.
    pub(crate) async fn list_members_with_outdated_clients(&self) -> Vec<String> {
        let states = self.fetch_member_states(Service::Metadata).await.states.into_values();
        states.filter(|state| state.outdated_connection_count > 0).map(|state| state.name).collect()
    }

    /// Returns the members' answers once `service` waits for a member, or the map service has only empty ones.
    async fn poll_until_waiting(&self, service: Service) -> MemberStates {
        loop {
            sleep(POLL_INTERVAL).await;
            let answers = self.fetch_member_states(service).await;
            if !answers.list_awaited_names().is_empty()
                || (service == Service::Map && answers.diagnose_empty_members().is_some())
            {
                return answers;
            }
        }
    }

    /// Returns the status that the leaders and the members report. The error can be a [`LeaderlessStatus`].
    pub async fn get_full_status(&self) -> Result<StatusView> {
        let fetch_metadata_states = || self.fetch_member_states(Service::Metadata);
        let result = tokio::select! {
            biased;
            result = self.get_status_view() => Ok(result),
            map = self.poll_until_waiting(Service::Map) => Err(map),
        };
        let map_diagnosis = match result {
            Ok(Ok(mut view)) => {
                let (map, metadata) = tokio::join!(self.fetch_member_states(Service::Map), fetch_metadata_states());
                let has_metadata_leader = view.members.iter().any(|member| member.service == Service::Metadata);
                let diagnoses = [
                    metadata.diagnose_emptied_majority().filter(|_| !has_metadata_leader),
                    metadata.diagnose_wait(),
                    map.diagnose_full_members(),
                    metadata.diagnose_full_members(),
                ];
                diagnoses.into_iter().flatten().for_each(|diagnosis| view.add_diagnosis(diagnosis));
                diagnose_small_services(&view.members).into_iter().for_each(|diagnosis| view.add_diagnosis(diagnosis));
                return Ok(view);
            }
            Ok(Err(error)) => match self.fetch_member_states(Service::Map).await {
                map if map.states.is_empty() => return Err(error),
                map => map
                    .diagnose_wait()
                    .or_else(|| map.diagnose_empty_members())
                    .or_else(|| map.diagnose_emptied_majority())
                    .or_else(|| Some(map.diagnose_missing_map_leader(&error))),
            },
            Err(map) => map.diagnose_wait().or_else(|| map.diagnose_empty_members()),
        };
        let diagnoses = [map_diagnosis, fetch_metadata_states().await.diagnose_wait()].into_iter().flatten().collect();
        Err(LeaderlessStatus { health: Health::Unavailable, diagnoses, unknown_fields: UnknownFields::default() }
            .into())
    }

    /// Ends the wait of `service` for the members `names`, and returns its members once it has a leader.
    ///
    /// It is refused unless `accepted_loss` covers what the running members may lack.
    pub async fn continue_without_members(
        &self,
        service: Service,
        names: BTreeSet<String>,
        accepted_loss: AcceptedLoss,
    ) -> Result<Vec<MemberView>> {
        if service == Service::Metadata {
            self.get_map().await.context("the members need the map service to check their disks")?;
        }
        let answers = self.fetch_member_states(service).await;
        let member_names: BTreeSet<_> = answers.iter_members().map(|(_, name)| name.clone()).collect();
        if let Some(name) = names.difference(&member_names).next().filter(|_| !member_names.is_empty()) {
            bail!("the {service} service has no member {name}; its members are {}", join_names(&member_names));
        }
        let request = ContinueWithoutMembers { names };
        // Members that have started at different times also start to wait at different times.
        let send_requests = async {
            loop {
                let answers = self.poll_until_waiting(service).await;
                let awaited_names = answers.list_awaited_names();
                ensure!(
                    awaited_names.is_subset(&request.names),
                    "the {service} service waits for {}; start each, or run `{} --accept-loss-if-restored`",
                    join_names(&awaited_names),
                    format_continuation(service, &awaited_names)
                );
                if answers.is_behind_witness() {
                    let (message, remedy) = answers.describe_known_loss();
                    ensure!(accepted_loss == AcceptedLoss::Known, "{message} {remedy}");
                    let record = self.call_service(Service::Map, &GetNamespaceRecord).await?;
                    if record.namespace_id != Some(ABANDONED_NAMESPACE_ID) {
                        self.call_service(Service::Map, &AbandonNamespace::from(record)).await?;
                    }
                }
                let (message, remedy) = answers.describe_possible_loss();
                ensure!(
                    accepted_loss != AcceptedLoss::None || !is_safeguard_enabled(Safeguard::LogSkipConsent),
                    "{message} {remedy}"
                );
                for (address, state) in &answers.states {
                    let result = self.endpoint.get_channel(address, 0).call(&request, STATE_TIMEOUT).await;
                    result
                        .with_context(|| format!("{} did not accept the request; run the command again", state.name))?;
                }
            }
        };
        tokio::select! {
            biased;
            result = self.list_members(service) => result,
            result = send_requests => result,
        }
    }
}
