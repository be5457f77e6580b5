//! Sends the newest report of each group to the map service.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochfs_protocol::coding::{CodedGroupReport, ReportCodedGroups};
use epochfs_types::GroupIndex;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::node::{CALL_TIMEOUT, Node};

/// Keeps one request in flight, so that scans and conversions continue without the map service.
pub struct ReportSender {
    node: Arc<Node>,
    unsent_reports: Mutex<BTreeMap<GroupIndex, CodedGroupReport>>,
    submitted: Notify,
}

impl ReportSender {
    pub fn new(node: &Arc<Node>) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), unsent_reports: Mutex::default(), submitted: Notify::new() })
    }

    pub fn submit_reports(&self, reports: Vec<CodedGroupReport>) {
        self.unsent_reports.lock().extend(reports.into_iter().map(|report| (report.group, report)));
        self.submitted.notify_one();
    }

    pub async fn send_reports(self: Arc<Self>) {
        for sequence in 1.. {
            self.submitted.notified().await;
            let groups = Vec::from_iter(std::mem::take(&mut *self.unsent_reports.lock()).into_values());
            if !groups.is_empty() {
                let request = ReportCodedGroups { member: self.node.identity, sequence, groups };
                // The call fails only for reasons that also stop the map follower, and with it the server.
                let _ = self.node.map_service.call_leader(&request, CALL_TIMEOUT).await;
            }
        }
    }
}
