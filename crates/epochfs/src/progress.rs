//! Progress on standard error: a bar on a terminal, and an occasional line elsewhere.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use parking_lot::Mutex;

use crate::output::{format_percent, print_message};

const LINE_INTERVAL: Duration = Duration::from_secs(5);

/// The display of one operation. Dropping it clears the bar.
pub struct Progress {
    bar: ProgressBar,
    last_line_time: Mutex<Instant>,
}

impl Progress {
    pub fn new(label: impl Into<String>) -> Self {
        let style = ProgressStyle::with_template("{prefix} [{bar:24}] {percent:>3}% {wide_msg}");
        let style = style.expect("the template is valid").progress_chars("=> ");
        let bar = ProgressBar::new(1).with_style(style).with_prefix(label.into()).with_finish(ProgressFinish::AndClear);
        Self { bar, last_line_time: Mutex::new(Instant::now()) }
    }

    /// Shows that `position` of `length` units are done.
    pub fn update(&self, position: u64, length: u64, message: String) {
        let mut last_line_time = self.last_line_time.lock();
        if self.bar.is_hidden() && last_line_time.elapsed() >= LINE_INTERVAL {
            *last_line_time = Instant::now();
            print_message(format_args!("{} {} {message}", self.bar.prefix(), format_percent(position, length)));
        }
        self.bar.set_length(length.max(1));
        self.bar.set_position(position);
        self.bar.set_message(message);
    }

    /// Prints a line above the bar.
    pub fn print_message(&self, message: &str) {
        self.bar.suspend(|| print_message(message));
    }
}
