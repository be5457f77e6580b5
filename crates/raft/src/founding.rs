//! Creates a service from empty members, unless another one has a member at their addresses.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use epochfs_protocol::raft::CreateService;
use tokio::time::{Instant, sleep};

use crate::member::Member;
use crate::messages::Description;
use crate::types::MemberInfo;

/// The signs that an existing service has a member at this node's address.
#[derive(Default)]
pub(crate) struct Contacts {
    /// When another node last asked for this one's description, as a leader or a restarted member does.
    pub description_time: Option<Instant>,
    /// When a Raft request for another member ID last arrived, and its sender's address.
    pub foreign_request: Option<(Instant, String)>,
}

impl Member {
    /// Creates the service if this is the first of the initial members, once all of them run and are empty.
    ///
    /// A service that has ever committed an entry has a majority that is not empty. After a change of its members,
    /// the initial ones need not include any of that majority, so they first listen for it. They may be cut off from
    /// it, and therefore also need [`crate::Options::is_founding_permitted`].
    pub async fn create_service(&self) {
        let (addresses, start_time) = (&self.options.initial_members, Instant::now());
        if addresses.iter().min() != Some(&self.options.address) {
            return;
        }
        if self.describe().is_empty() && !self.options.is_founding_permitted.load(Ordering::SeqCst) {
            tracing::info!("waiting for an existing service, a restore, or three storage servers of a new cluster");
        }
        while self.describe().is_empty() {
            let descriptions = self.describe_members(addresses).await;
            if descriptions.iter().flatten().any(|description| !description.is_empty()) {
                return;
            }
            let quiet_time = self.contacts.lock().description_time.unwrap_or(start_time).max(start_time).elapsed();
            if quiet_time >= self.options.founding_delay
                && self.options.is_founding_permitted.load(Ordering::SeqCst)
                && self.initialize_members(addresses, descriptions).await.is_ok()
            {
                return;
            }
            sleep(self.options.heartbeat_interval).await;
        }
    }

    /// Creates the service for an operator, whatever the initial members are.
    pub async fn handle_creation(&self, CreateService { addresses }: CreateService) -> Result<(), String> {
        self.initialize_members(&addresses, self.describe_members(&addresses).await).await
    }

    /// Does not call this node, which would take that for another node's request.
    async fn describe_members(&self, addresses: &[String]) -> Vec<Option<Description>> {
        let mut other_addresses = addresses.to_vec();
        other_addresses.retain(|address| *address != self.options.address);
        let mut others = self.fetch_descriptions(&other_addresses).await.into_iter();
        let describe =
            |address: &String| if *address == self.options.address { Some(self.describe()) } else { others.next()? };
        addresses.iter().map(describe).collect()
    }

    async fn initialize_members(
        &self,
        addresses: &[String],
        descriptions: Vec<Option<Description>>,
    ) -> Result<(), String> {
        let foreign_request = self.contacts.lock().foreign_request.clone();
        if let Some((_, address)) =
            foreign_request.filter(|(time, _)| time.elapsed() < 2 * self.options.get_silence_timeout())
        {
            return Err(format!("the member at {address} has the state of an existing service"));
        }
        let mut members = BTreeMap::new();
        for (description, address) in descriptions.into_iter().zip(addresses) {
            let description = description.filter(Description::is_empty);
            let description = description.ok_or_else(|| format!("the node at {address} is not an empty member"))?;
            members.insert(description.member_id, MemberInfo { name: description.name, address: address.clone() });
        }
        self.raft.initialize(members).await.map_err(|error| error.to_string())
    }
}
