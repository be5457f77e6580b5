//! Detection of a caller that is being killed. A FUSE interrupt does not say whether its signal is fatal.

/// Returns whether a signal is terminating `thread_id`.
pub fn is_being_killed(thread_id: u32) -> bool {
    std::fs::read_to_string(format!("/proc/{thread_id}/stat")).is_ok_and(|text| shows_fatal_signal(&text))
}

/// Interprets `/proc/TID/stat`. The kernel turns every fatal signal into a pending `SIGKILL` for each thread. A thread
/// that has dequeued it has `PF_SIGNALED`, and closes its files next.
fn shows_fatal_signal(stat_text: &str) -> bool {
    const PF_SIGNALED: u64 = 0x400;
    const SIGKILL_MASK: u64 = 1 << (libc::SIGKILL - 1);
    // The field numbers are those of proc_pid_stat(5). Field 2, the command, can contain spaces and parentheses.
    let (_, fields_from_third) = stat_text.rsplit_once(')').unwrap_or_default();
    let get_field = |number: usize| fields_from_third.split_ascii_whitespace().nth(number - 3)?.parse::<u64>().ok();
    get_field(9).is_some_and(|flags| flags & PF_SIGNALED != 0)
        || get_field(31).is_some_and(|pending_signals| pending_signals & SIGKILL_MASK != 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_fatal_signals_count_as_being_killed() {
        let format_stat = |flags: u64, pending_signals: u64| {
            format!("7 (a) b) S 1 7 7 0 -1 {flags} {}{pending_signals} 0 0", "0 ".repeat(21))
        };
        assert!(!shows_fatal_signal(&format_stat(0x40_0000, 1 << (libc::SIGALRM - 1))));
        assert!(!shows_fatal_signal(&format_stat(0x40_0004, 0)), "a normal exit waits for its data to be saved");
        assert!(shows_fatal_signal(&format_stat(0x40_0000, 0x100)));
        assert!(shows_fatal_signal(&format_stat(0x40_0404, 0)));
    }
}
