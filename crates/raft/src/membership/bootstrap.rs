//! Creates a service from empty members, unless another one has a member at their addresses.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochfs_protocol::raft::{CreateService, MIN_BOOTSTRAP_MEMBER_COUNT};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::member::Member;
use crate::peer::messages::Description;
use crate::types::MemberInfo;

pub(crate) struct Bootstrap {
    member: Arc<Member>,
    /// When a Raft request for another member ID last arrived, and its sender's address.
    foreign_request: Mutex<Option<(Instant, String)>>,
}

impl Bootstrap {
    pub fn new(member: Arc<Member>) -> Self {
        Self { member, foreign_request: Mutex::new(None) }
    }

    pub fn record_foreign_request(&self, sender_address: String) {
        *self.foreign_request.lock() = Some((Instant::now(), sender_address));
    }

    /// Creates the service if this is the first of the initial members, once all of them run and are empty.
    ///
    /// A service that has ever committed an entry has a majority that is not empty. After a change of its members, the
    /// initial ones need not include any of that majority, so fewer than three of them wait for an operator.
    pub async fn create_service(&self) {
        let addresses = &self.member.options.initial_members;
        if (1..MIN_BOOTSTRAP_MEMBER_COUNT).contains(&addresses.len()) && self.member.describe().is_empty() {
            tracing::warn!(
                "this member is empty, and waits for its service, `epochfs cluster create DIRECTORY` or a restore"
            );
        }
        if addresses.len() < MIN_BOOTSTRAP_MEMBER_COUNT || addresses.iter().min() != Some(&self.member.options.address)
        {
            return;
        }
        while self.member.describe().is_empty() {
            let descriptions = self.member.fetch_descriptions(addresses).await;
            if descriptions.iter().flatten().any(|description| !description.is_empty())
                || self.initialize_members(addresses, descriptions).await.is_ok()
            {
                return;
            }
            sleep(self.member.options.heartbeat_interval).await;
        }
    }

    /// Creates the service for an operator, whatever the initial members are.
    pub async fn handle_creation(&self, CreateService { addresses }: CreateService) -> Result<(), String> {
        self.initialize_members(&addresses, self.member.fetch_descriptions(&addresses).await).await
    }

    async fn initialize_members(
        &self,
        addresses: &[String],
        descriptions: Vec<Option<Description>>,
    ) -> Result<(), String> {
        let foreign_request = self.foreign_request.lock().clone();
        if let Some((_, address)) =
            foreign_request.filter(|(time, _)| time.elapsed() < 2 * self.member.options.get_silence_timeout())
        {
            return Err(format!("the member at {address} has the state of an existing service"));
        }
        let mut members = BTreeMap::new();
        for (description, address) in descriptions.into_iter().zip(addresses) {
            let description = description.filter(Description::is_empty);
            let description = description.ok_or_else(|| format!("the node at {address} is not an empty member"))?;
            members.insert(description.member_id, MemberInfo { name: description.name, address: address.clone() });
        }
        self.member.raft.initialize(members).await.map_err(|error| error.to_string())
    }
}
