//! Two mounts map one file for writing, so its lease moves between them beside every call that changes pages or sizes.

use std::fs::{File, Permissions};
use std::hash::{BuildHasher, RandomState};
use std::io::IoSlice;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use memmap2::{MmapOptions, MmapRaw};
use rustix::fs::FallocateFlags;
use rustix::io::ReadWriteFlags;

use crate::directory::SharedDirectory;

const BLOCK_BYTES: u64 = 64 * 1024;
const COUNTER_COUNT: u64 = 4;
/// No call cuts the file below this size. Each of its blocks starts with a counter.
const FIXED_BYTES: u64 = COUNTER_COUNT * BLOCK_BYTES;
const WORD_BYTES: u64 = 8;
const LONG_RECORD_BYTES: usize = 5_000_000;
/// Number of times that the checking threads of a test repeat their calls.
const ROUND_COUNT: u64 = 25;
const LONG_ROUND_COUNT: u64 = 8;

fn choose_number(limit: u64) -> u64 {
    RandomState::new().hash_one(0) % limit
}

struct MappedFile {
    files: [File; 2],
    mappings: [MmapRaw; 2],
    increment_count: AtomicU64,
    is_stopped: AtomicBool,
}

/// A function that one thread calls repeatedly, with the index of its mount.
type Workload = fn(&MappedFile, usize);

impl MappedFile {
    fn create(directory: &SharedDirectory) -> Self {
        let files = [0, 1].map(|mount_index| directory.open_file(mount_index, "file"));
        files[0].set_len(FIXED_BYTES).unwrap();
        let mappings = files.each_ref().map(|file| MmapOptions::new().len(1 << 20).map_raw(file).unwrap());
        Self { files, mappings, increment_count: AtomicU64::new(0), is_stopped: AtomicBool::new(false) }
    }

    #[allow(unsafe_code)]
    fn get_word(&self, mount_index: usize, offset: u64) -> &AtomicU64 {
        let mapping = &self.mappings[mount_index];
        assert!(offset.is_multiple_of(WORD_BYTES) && offset < mapping.len() as u64);
        // SAFETY: the word is aligned, lies within the mapping, and is accessed only atomically.
        unsafe { AtomicU64::from_ptr(mapping.as_mut_ptr().add(offset as usize).cast()) }
    }

    fn choose_file(&self) -> &File {
        &self.files[choose_number(2) as usize]
    }

    fn read_word(&self, offset: u64) -> u64 {
        let mut bytes = [0; WORD_BYTES as usize];
        self.choose_file().read_exact_at(&mut bytes, offset).unwrap();
        u64::from_ne_bytes(bytes)
    }

    fn increment_counters(&self, mount_index: usize) {
        for index in 0..256 {
            self.get_word(mount_index, index % COUNTER_COUNT * BLOCK_BYTES).fetch_add(1, Ordering::SeqCst);
        }
        self.increment_count.fetch_add(256, Ordering::SeqCst);
    }

    #[allow(unsafe_code)]
    fn start_writeback(&self, mount_index: usize) {
        let file = &self.files[mount_index];
        if choose_number(4) == 0 {
            return file.sync_all().unwrap();
        }
        // SAFETY: the call has no pointer argument.
        assert_eq!(unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) }, 0);
    }

    /// The kernel adopts the size in the reply to `fchmod` however late.
    fn use_attributes(&self, mount_index: usize) {
        self.files[mount_index].set_permissions(Permissions::from_mode(0o666)).unwrap();
        assert!(self.files[mount_index].metadata().unwrap().len() >= FIXED_BYTES);
    }

    /// Writes a word in the page of a counter, and loads it through both mappings.
    fn write_word(&self, mount_index: usize) {
        let (offset, value) = ((1 + mount_index as u64) * WORD_BYTES, choose_number(u64::MAX));
        self.files[mount_index].write_all_at(&value.to_ne_bytes(), offset).unwrap();
        assert_eq!(self.get_word(mount_index, offset).load(Ordering::SeqCst), value, "a write is lost");
        assert_eq!(self.get_word(1 - mount_index, offset).load(Ordering::SeqCst), value, "a page is stale");
    }

    /// Stores a word in the page of a counter, and clears it with a hole punch through a random mount.
    fn punch_word(&self, mount_index: usize) {
        let offset = BLOCK_BYTES + (1 + mount_index as u64) * WORD_BYTES;
        self.get_word(mount_index, offset).store(u64::MAX, Ordering::SeqCst);
        assert_eq!(self.read_word(offset), u64::MAX, "a store is lost");
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        rustix::fs::fallocate(self.choose_file(), flags, offset, WORD_BYTES).unwrap();
        assert_eq!(self.get_word(mount_index, offset).load(Ordering::SeqCst), 0, "a hole punch is undone");
    }

    /// Shrinks the file, extends it, stores beyond the former end, and reads that back.
    fn change_tail(&self, _: usize) {
        let low_size = FIXED_BYTES + choose_number(1000) * WORD_BYTES;
        let last_offset = low_size + (1 + choose_number(2000)) * WORD_BYTES;
        self.choose_file().set_len(low_size).unwrap();
        match choose_number(2) {
            0 => self.choose_file().set_len(last_offset + WORD_BYTES).unwrap(),
            _ => self.choose_file().write_all_at(&[0; WORD_BYTES as usize], last_offset).unwrap(),
        }
        let (mount_index, value) = (choose_number(2) as usize, 1 + choose_number(u64::MAX - 1));
        assert_eq!(self.files[mount_index].metadata().unwrap().len(), last_offset + WORD_BYTES);
        assert_eq!(self.get_word(mount_index, low_size).swap(value, Ordering::SeqCst), 0, "cut bytes have returned");
        self.get_word(mount_index, last_offset).store(value, Ordering::SeqCst);
        assert_eq!([low_size, last_offset].map(|offset| self.read_word(offset)), [value; 2], "a store is lost");
    }

    /// Makes a write and an append that the kernel splits inside a block.
    fn write_long_records(&self, mount_index: usize) {
        let (file, record) = (&self.files[mount_index], vec![1; LONG_RECORD_BYTES]);
        self.increment_counters(mount_index);
        file.write_all_at(&record, FIXED_BYTES + 1).unwrap();
        self.increment_counters(mount_index);
        let append_result = rustix::io::pwritev2(file, &[IoSlice::new(&record)], 0, ReadWriteFlags::APPEND);
        assert_eq!(append_result, Ok(LONG_RECORD_BYTES));
        file.set_len(FIXED_BYTES).unwrap();
    }

    fn truncate_file(&self, mount_index: usize) {
        self.files[mount_index].set_len(FIXED_BYTES + choose_number(BLOCK_BYTES)).unwrap();
    }
}

/// Runs each of `checks` `round_count` times on its mount, while both mounts increment the counters and run `disturbances`.
fn check_counters_beside(round_count: u64, checks: &[(Workload, usize)], disturbances: &[Workload]) {
    let directory = SharedDirectory::create();
    let file = &MappedFile::create(&directory);
    let background: [Workload; 3] =
        [MappedFile::increment_counters, MappedFile::increment_counters, MappedFile::start_writeback];
    std::thread::scope(|scope| {
        for (workload, mount_index) in background.iter().chain(disturbances).flat_map(|run| [(run, 0), (run, 1)]) {
            scope.spawn(move || {
                while !file.is_stopped.load(Ordering::SeqCst) {
                    workload(file, mount_index);
                    std::thread::sleep(Duration::from_micros(200));
                }
            });
        }
        let start_check = |&(check, mount_index): &(Workload, usize)| {
            scope.spawn(move || (0..round_count).for_each(|_| check(file, mount_index)))
        };
        let results = Vec::from_iter(Vec::from_iter(checks.iter().map(start_check)).into_iter().map(|run| run.join()));
        file.is_stopped.store(true, Ordering::SeqCst);
        results.into_iter().for_each(|result| result.unwrap());
    });
    let sum: u64 = (0..COUNTER_COUNT).map(|index| file.read_word(index * BLOCK_BYTES)).sum();
    assert_eq!(sum, file.increment_count.load(Ordering::SeqCst), "increments are lost");
    file.files.iter().for_each(|file| file.sync_all().unwrap());
}

#[test]
fn stores_of_two_mounts_survive_writes_and_size_changes() {
    let checks: [(Workload, usize); 3] =
        [(MappedFile::write_word, 0), (MappedFile::write_word, 1), (MappedFile::change_tail, 0)];
    check_counters_beside(ROUND_COUNT, &checks, &[MappedFile::use_attributes]);
}

#[test]
fn stores_of_two_mounts_survive_truncations_on_both() {
    check_counters_beside(
        ROUND_COUNT,
        &[(MappedFile::write_word, 0), (MappedFile::write_word, 1)],
        &[MappedFile::truncate_file],
    );
}

#[test]
fn stores_of_two_mounts_survive_hole_punches_in_their_pages() {
    let checks: [(Workload, usize); 3] =
        [(MappedFile::punch_word, 0), (MappedFile::punch_word, 1), (MappedFile::change_tail, 0)];
    check_counters_beside(ROUND_COUNT, &checks, &[]);
}

#[test]
fn split_writes_end_beside_the_recalls_of_their_mount() {
    check_counters_beside(LONG_ROUND_COUNT, &[(MappedFile::write_long_records, 0)], &[]);
}
