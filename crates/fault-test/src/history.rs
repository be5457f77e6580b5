//! The record of what each client sent and got back, as one JSON object per line.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

/// What a read found in one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BlockValue {
    Zeros,
    /// Exactly the bytes that this write stored in this block.
    Write(u64),
    /// Anything else.
    Mixed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operation {
    /// One `write` call on consecutive blocks of the shared file.
    WriteBlocks {
        write_id: u64,
        first_block: u64,
        block_count: u64,
    },
    /// `fsync` of the shared file. It saves the thread's earlier writes.
    Sync,
    ReadBlock {
        block: u64,
        value: BlockValue,
    },
    /// Creation, writing and `close` of a checkpoint file.
    SaveCheckpoint {
        checkpoint_id: u64,
    },
    ReadCheckpoint {
        checkpoint_id: u64,
        is_correct: bool,
    },
    /// Recorded before the file is unlinked.
    DeleteCheckpoint {
        checkpoint_id: u64,
    },
    /// The epoch that a mount reports.
    ObserveEpoch {
        epoch: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    /// Unique over all clients. A thread runs one operation at a time.
    pub thread_id: u64,
    /// Wall clock time in microseconds.
    pub start_time: u64,
    pub end_time: u64,
    pub operation: Operation,
    pub error: Option<String>,
}

/// The threads from this ID on write through a mount that is killed.
pub const FIRST_VICTIM_THREAD_ID: u64 = 2 << 20;

/// Returns the wall clock time in microseconds.
pub fn get_time() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().expect("the clock is after 1970").as_micros() as u64
}

/// Appends one thread's events to its file.
pub struct Recorder {
    thread_id: u64,
    file: File,
}

impl Recorder {
    pub fn create(history_directory: &Path, thread_id: u64) -> Result<Self> {
        let path = history_directory.join(format!("{thread_id}.jsonl"));
        let file = File::create_new(&path).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self { thread_id, file })
    }

    /// Records an operation that has just ended, and returns whether it succeeded.
    pub fn record_event(
        &mut self,
        start_time: u64,
        operation: Operation,
        error: Option<std::io::Error>,
    ) -> Result<bool> {
        let error = error.map(|error| error.to_string());
        let event = Event { thread_id: self.thread_id, start_time, end_time: get_time(), operation, error };
        self.file.write_all((serde_json::to_string(&event)? + "\n").as_bytes())?;
        Ok(event.error.is_none())
    }
}

/// Returns the events of all history files in `history_directory`, by start time.
pub fn load_events(history_directory: &Path) -> Result<Vec<Event>> {
    let mut events = Vec::new();
    for entry in history_directory.read_dir().with_context(|| format!("cannot list {}", history_directory.display()))? {
        let path = entry?.path();
        for line in BufReader::new(File::open(&path)?).lines() {
            events.push(
                serde_json::from_str::<Event>(&line?).with_context(|| format!("cannot parse {}", path.display()))?,
            );
        }
    }
    events.sort_by_key(|event| event.start_time);
    Ok(events)
}
