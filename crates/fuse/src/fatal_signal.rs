//! Detection of a caller that is being killed. A FUSE interrupt does not say whether its signal is fatal.

use crate::caller::thread_paths::find_thread_path;

/// Returns whether a signal is terminating `thread_id`.
pub fn is_being_killed(thread_id: u32) -> bool {
    // The thread's name can be any bytes.
    find_thread_path(thread_id, "stat")
        .and_then(|path| std::fs::read(path).ok())
        .is_some_and(|bytes| shows_fatal_signal(&String::from_utf8_lossy(&bytes)))
}

/// Interprets `/proc/TID/stat`. The kernel turns every fatal signal into a pending `SIGKILL` for each thread. A thread
/// that has dequeued it has `PF_SIGNALED`, and closes its files next. A normal exit ends the process's other threads
/// in the same way, but with an exit code that names no signal.
fn shows_fatal_signal(stat_text: &str) -> bool {
    const PF_EXITING: u64 = 0x4;
    const PF_DUMPCORE: u64 = 0x200;
    const EXIT_SIGNAL_MASK: u64 = 0x7f;
    const PF_SIGNALED: u64 = 0x400;
    const SIGKILL_MASK: u64 = 1 << (libc::SIGKILL - 1);
    // The field numbers are those of proc_pid_stat(5). Field 2, the command, can contain spaces and parentheses.
    let (_, fields_from_third) = stat_text.rsplit_once(')').unwrap_or_default();
    let get_field = |number: usize| fields_from_third.split_ascii_whitespace().nth(number - 3)?.parse::<u64>().ok();
    let flags = get_field(9).unwrap_or(0);
    if flags & PF_EXITING != 0 {
        return get_field(52).is_some_and(|exit_code| exit_code & EXIT_SIGNAL_MASK != 0);
    }
    // The writes of a core dump follow the signal.
    flags & (PF_SIGNALED | PF_DUMPCORE) == PF_SIGNALED
        || get_field(31).is_some_and(|pending_signals| pending_signals & SIGKILL_MASK != 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_fatal_signals_count_as_being_killed() {
        let is_fatal = |flags: u64, pending_signals: u64, exit_code: i32| {
            let [first_fields, later_fields] = [21, 20].map(|count| "0 ".repeat(count));
            shows_fatal_signal(&format!(
                "7 (a) b) S 1 7 7 0 -1 {flags} {first_fields}{pending_signals} {later_fields}{exit_code}"
            ))
        };
        assert!(!is_fatal(0x40_0000, 1 << (libc::SIGALRM - 1), 0));
        assert!(!is_fatal(0x40_0004, 0, 0), "a normal exit waits for its data to be saved");
        assert!(!is_fatal(0x40_0404, 0, 1 << 8), "so does another thread of the process");
        assert!(!is_fatal(0x40_0600, 0, 0), "a core dump continues");
        assert!(is_fatal(0x40_0600, 0x100, 0));
        assert!(is_fatal(0x40_0000, 0x100, 0));
        assert!(is_fatal(0x40_0404, 0, libc::SIGTERM));
    }
}
