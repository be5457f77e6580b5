# `cp` and `tar --sparse` copied a mapped file as zeros

**Found by** a model tester.

**Symptom.** A running program had sized a file and stored into its mapping. `st_blocks` was 0, `SEEK_DATA` found nothing, and both tools exited with 0.

**Cause.** Both answers counted only the writes that had reached the client library.

**Fix.** The guard of the pages' exclusive lease records each range that it has given to the kernel. While it exists, those ranges count as data
for `st_blocks`, `SEEK_DATA` and `SEEK_HOLE`, and in the holder's reports to other mounts. Counting the whole file instead would make a copy read
all of a large sparse file of which one page is mapped.

With only that, `tar` copied the right bytes, but exited with "file changed as we read it": its first read wrote the dirty pages, which set the
times. An open for reading therefore writes them first.

**Test.** `test_sparse_copies_have_mapped_stores`.

**Cost.** Mapped pages that were only read, and their read-ahead, count as data while the file is open for writing. An open for reading waits up to 10 s for the file's dirty pages.
