# A truncation kept its own kernel's pages if another mount extended the file meanwhile

An independent model tester found that truncated bytes returned, and replaced another mount's saved data.
`regrowth_hides_truncation` shows it with and without a fault.

The kernel discards only the pages beyond the size in the reply, and that size included the later growth.

## Fix

After it has truncated a shared file, the mount drops the removed pages itself. Until that ends, page writes omit their bytes,
as after a hole punch. Replying with the requested size would have hidden growth that this mount had already confirmed.

## Cost

A truncation of a shared file that removes dirty pages takes 250 ms longer, and at least 500 ms longer if the file has grown again.

## What remains

The fix did not apply if the other mount opened the file only between the truncation and its reply. It now also applies under the exclusive
lease, where it waits 10 ms for dirty pages. **No test confirms that change**, so the case below remains an expected failure.

`open_during_truncation` has the calls of that race. It hit it only while the mount's threads were paused at random through `ptrace`, in 1 of 862 rounds.
Delaying every 13th `futex` call of the unfixed mount by 150 ms did not hit it in three runs of 40 s.
