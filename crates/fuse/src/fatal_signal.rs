//! Detection of a caller that is being killed. A FUSE interrupt does not say whether its signal is fatal.

use crate::caller::thread_paths::find_thread_path;

/// Returns whether a signal is terminating `thread_id`.
pub fn is_being_killed(thread_id: u32) -> bool {
    find_thread_path(thread_id, "stat")
        .and_then(|path| std::fs::read(path).ok())
        .is_some_and(|text| shows_fatal_signal(&text))
}

/// Returns the field `number` of `/proc/TID/stat`, as proc_pid_stat(5) counts them.
fn parse_field(stat_text: &[u8], number: usize) -> Option<u64> {
    // Field 2, the command, can contain any bytes.
    let fields_from_third = stat_text.rsplit(|byte| *byte == b')').next()?.trim_ascii();
    str::from_utf8(fields_from_third.split(|byte| *byte == b' ').nth(number - 3)?).ok()?.parse().ok()
}

/// The kernel turns every fatal signal into a `SIGKILL` for each thread, which is pending until its system call returns.
pub fn shows_pending_kill(stat_text: &[u8]) -> bool {
    parse_field(stat_text, 31).is_some_and(|pending_signals| pending_signals & (1 << (libc::SIGKILL - 1)) != 0)
}

/// A thread that has dequeued its `SIGKILL` has `PF_SIGNALED`, and closes its files next. A normal exit ends the
/// process's other threads in the same way, but with an exit code that names no signal.
fn shows_fatal_signal(stat_text: &[u8]) -> bool {
    const PF_EXITING: u64 = 0x4;
    const PF_DUMPCORE: u64 = 0x200;
    const EXIT_SIGNAL_MASK: u64 = 0x7f;
    const PF_SIGNALED: u64 = 0x400;
    let flags = parse_field(stat_text, 9).unwrap_or(0);
    if flags & PF_EXITING != 0 {
        return parse_field(stat_text, 52).is_some_and(|exit_code| exit_code & EXIT_SIGNAL_MASK != 0);
    }
    // The writes of a core dump follow the signal.
    flags & (PF_SIGNALED | PF_DUMPCORE) == PF_SIGNALED || shows_pending_kill(stat_text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_fatal_signals_count_as_being_killed() {
        let is_fatal = |flags: u64, pending_signals: u64, exit_code: i32| {
            let [first_fields, later_fields] = [21, 20].map(|count| "0 ".repeat(count));
            let fields = format!("{flags} {first_fields}{pending_signals} {later_fields}{exit_code}");
            shows_fatal_signal(format!("7 (a) b) S 1 7 7 0 -1 {fields}\n").as_bytes())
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
