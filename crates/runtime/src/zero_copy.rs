//! Sends memory pages through a TCP socket by reference, with `vmsplice` and `splice`.
//!
//! An ordinary write allocates socket pages and copies into them; see `journal/design/write-path.md` for the cost.

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, IoSlice};
use std::os::fd::{BorrowedFd, OwnedFd};

use rustix::pipe::{IoSliceRaw, PipeFlags, SpliceFlags, fcntl_setpipe_size, pipe_with, splice, vmsplice};

/// It counts toward `fs.pipe-user-pages-soft`, for each thread.
const PIPE_BYTES: usize = 256 << 10;

/// It is empty between calls, so all connections of a thread share it.
struct Pipe {
    output: OwnedFd,
    input: OwnedFd,
    null_device: File,
}

thread_local! {
    static PIPE: RefCell<Option<Pipe>> = const { RefCell::new(None) };
}

impl Pipe {
    fn create() -> io::Result<Self> {
        let (output, input) = pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
        // Above the user's limit the pipe stays smaller, which only takes more system calls.
        let _ = fcntl_setpipe_size(&input, PIPE_BYTES);
        Ok(Self { output, input, null_device: File::options().write(true).open("/dev/null")? })
    }

    /// Returns the result of the send; an outer error means that the pipe may not be empty.
    fn send(&self, socket: BorrowedFd<'_>, slices: &[IoSlice<'_>]) -> io::Result<io::Result<usize>> {
        let raw_slices: Vec<_> = slices.iter().map(|slice| IoSliceRaw::from_slice(slice)).collect();
        // SAFETY: on the input end of a pipe, `vmsplice` only reads the slices. The kernel holds its own references to
        // their pages, so freeing them later cannot violate memory safety.
        #[allow(unsafe_code)]
        let queued_bytes = unsafe { vmsplice(&self.input, &raw_slices, SpliceFlags::NONBLOCK) }?;
        let result = splice(&self.output, None, socket, None, queued_bytes, SpliceFlags::NONBLOCK);
        let mut unsent_bytes = queued_bytes - result.unwrap_or(0);
        while unsent_bytes > 0 {
            unsent_bytes -= splice(&self.output, None, &self.null_device, None, unsent_bytes, SpliceFlags::NONBLOCK)?;
        }
        Ok(result.map_err(Into::into))
    }
}

/// Like `writev` on the non-blocking `socket`, but the kernel reads the memory of `slices` after the call has returned.
pub(crate) fn send_by_reference(socket: BorrowedFd<'_>, slices: &[IoSlice<'_>]) -> io::Result<usize> {
    let pipe = PIPE.take().map_or_else(Pipe::create, Ok)?;
    let result = pipe.send(socket, slices)?;
    PIPE.set(Some(pipe));
    result
}
