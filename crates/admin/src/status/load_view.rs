//! The load by job, user or mount, as `epochfs top` and the status show it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use epochfs_protocol::metadata::{ClientStatus, Load, LoadReport, LoadSource, UNKNOWN_LOAD_NAME};
use serde::Serialize;

/// What the rows of a load table are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum LoadGrouping {
    Job,
    User,
    Mount,
}

/// The rates of one job, user or mount in the last 2 s.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[allow(missing_docs)]
pub struct LoadView {
    pub name: String,
    pub operations_per_second: u64,
    pub read_bytes_per_second: u64,
    pub written_bytes_per_second: u64,
}

/// A library client and a mount of an older release report only their transfers.
fn list_sources(client: &ClientStatus) -> LoadReport {
    client.load_report.clone().unwrap_or_else(|| {
        let rates = client.rates.unwrap_or_default();
        let (read_bytes, written_bytes) = (rates.read_bytes_per_second, rates.written_bytes_per_second);
        vec![(LoadSource::from_name(UNKNOWN_LOAD_NAME), Load { operations: 0, read_bytes, written_bytes })]
    })
}

/// Returns the sums of the clients' loads, the highest first and without idle ones.
pub fn rank_loads(clients: &[ClientStatus], grouping: LoadGrouping) -> Vec<LoadView> {
    let mut sums = BTreeMap::<String, Load>::new();
    for client in clients {
        for (source, load) in list_sources(client).into_iter().filter(|(_, load)| load.get_weight() > 0) {
            let name = match grouping {
                LoadGrouping::Job => source.job,
                LoadGrouping::User => source.user,
                LoadGrouping::Mount => client.client_name.clone(),
            };
            *sums.entry(name).or_default() += load;
        }
    }
    let mut sums = Vec::from_iter(sums);
    sums.sort_by_key(|(_, load)| Reverse(load.get_weight()));
    let build_view = |(name, load): (String, Load)| LoadView {
        name,
        operations_per_second: load.operations,
        read_bytes_per_second: load.read_bytes,
        written_bytes_per_second: load.written_bytes,
    };
    sums.into_iter().map(build_view).collect()
}

/// The 20 highest rows of each table.
#[derive(Clone, Debug, Default, Serialize)]
#[allow(missing_docs)]
pub struct LoadTables {
    pub jobs: Vec<LoadView>,
    pub users: Vec<LoadView>,
    pub mounts: Vec<LoadView>,
}

impl LoadTables {
    const MAX_ROW_COUNT: usize = 20;

    pub(crate) fn new(clients: &[ClientStatus]) -> Self {
        let [jobs, users, mounts] = [LoadGrouping::Job, LoadGrouping::User, LoadGrouping::Mount]
            .map(|grouping| rank_loads(clients, grouping).into_iter().take(Self::MAX_ROW_COUNT).collect());
        Self { jobs, users, mounts }
    }
}
