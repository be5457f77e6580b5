//! Combines the items of concurrent callers into one request, with one request in flight and no task while idle.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// Each item is sent in a batch that starts after the item was submitted.
pub struct Batcher<Item, Output>(Arc<Mutex<Queue<Item, Output>>>);

struct Queue<Item, Output> {
    entries: Vec<(Item, oneshot::Sender<Output>)>,
    is_sending: bool,
}

impl<Item, Output> Default for Batcher<Item, Output> {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Queue { entries: Vec::new(), is_sending: false })))
    }
}

impl<Item: Send + 'static, Output: Send + 'static> Batcher<Item, Output> {
    /// Queues `item`. If no batch is in flight, a task calls `send_batch` until the queue is empty.
    ///
    /// `send_batch` returns one output for each item. The receiver of an item without an output gets an error.
    pub fn submit<F: Future<Output = Vec<Output>> + Send>(
        &self,
        item: Item,
        send_batch: impl Fn(Vec<Item>) -> F + Send + 'static,
    ) -> oneshot::Receiver<Output> {
        let (sender, receiver) = oneshot::channel();
        let was_sending = {
            let mut queue = self.0.lock();
            queue.entries.push((item, sender));
            std::mem::replace(&mut queue.is_sending, true)
        };
        if !was_sending {
            let queue = self.0.clone();
            crate::spawn(async move {
                while let Some((items, senders)) = take_batch(&queue) {
                    for (sender, output) in senders.into_iter().zip(send_batch(items).await) {
                        // The caller may have stopped waiting.
                        let _ = sender.send(output);
                    }
                }
            });
        }
        receiver
    }
}

fn take_batch<Item, Output>(queue: &Mutex<Queue<Item, Output>>) -> Option<(Vec<Item>, Vec<oneshot::Sender<Output>>)> {
    let mut queue = queue.lock();
    queue.is_sending = !queue.entries.is_empty();
    queue.is_sending.then(|| std::mem::take(&mut queue.entries).into_iter().unzip())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn items_that_arrive_during_a_batch_share_the_next_one() {
        let batcher = Batcher::default();
        let send_batch = |items: Vec<u32>| async move {
            tokio::task::yield_now().await;
            vec![items.clone(); items.len()]
        };
        let first = batcher.submit(1, send_batch);
        tokio::task::yield_now().await;
        let (second, third) = (batcher.submit(2, send_batch), batcher.submit(3, send_batch));
        let batches = [first.await.unwrap(), second.await.unwrap(), third.await.unwrap()];
        assert_eq!(batches, [vec![1], vec![2, 3], vec![2, 3]]);
    }
}
