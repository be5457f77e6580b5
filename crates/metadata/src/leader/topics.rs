//! Wakes the tasks that wait for a change of the state.

use epochfs_protocol::metadata::InodeId;
use futures::future::select_all;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::watch;

use crate::state::Topic;

/// Has an entry only for a topic on which a task is waiting.
#[derive(Default)]
pub struct Topics(Mutex<FxHashMap<Topic, watch::Sender<()>>>);

struct Subscription<'a> {
    topics: &'a Topics,
    topic: Topic,
    /// `None` only during the drop.
    receiver: Option<watch::Receiver<()>>,
}

impl Drop for Subscription<'_> {
    fn drop(&mut self) {
        let mut senders = self.topics.0.lock();
        drop(self.receiver.take());
        if senders.get(&self.topic).is_some_and(watch::Sender::is_closed) {
            senders.remove(&self.topic);
        }
    }
}

impl Topics {
    /// Wakes the tasks that wait on any of `topics`.
    pub fn publish(&self, topics: impl IntoIterator<Item = Topic>) {
        let mut senders = self.0.lock();
        for topic in topics {
            senders.remove(&topic);
        }
    }

    /// Returns the first value of `check`, which runs now and after each publication of one of `topics`.
    pub async fn wait_until<T>(&self, topics: &[Topic], mut check: impl FnMut() -> Option<T>) -> T {
        loop {
            let mut subscriptions: Vec<_> = topics.iter().map(|topic| self.subscribe(*topic)).collect();
            if let Some(value) = check() {
                return value;
            }
            let receivers = subscriptions.iter_mut().flat_map(|subscription| &mut subscription.receiver);
            drop(select_all(receivers.map(|receiver| Box::pin(receiver.changed()))).await);
        }
    }

    /// Counts `inode_id` as awaited until the result is dropped, for a task that does not wait on [`Topic::File`].
    pub fn mark_awaited(&self, inode_id: InodeId) -> impl Drop {
        self.subscribe(Topic::Release(inode_id))
    }

    /// Returns the files for which a task is waiting, in ascending order.
    pub fn list_awaited_files(&self) -> Vec<InodeId> {
        let get_file = |topic: &Topic| if let Topic::File(id) | Topic::Release(id) = *topic { Some(id) } else { None };
        let mut inode_ids = Vec::from_iter(self.0.lock().keys().filter_map(get_file));
        inode_ids.sort_unstable();
        inode_ids.dedup();
        inode_ids
    }

    fn subscribe(&self, topic: Topic) -> Subscription<'_> {
        Subscription { topics: self, topic, receiver: Some(self.0.lock().entry(topic).or_default().subscribe()) }
    }
}
