# Metadata throughput

## Problem

A checkpoint creates, writes and closes 768,000 files in 5 s, which leaves 6.5 µs per file for any one thread of the leader. A
mount sent four requests for each file. Each unlink woke every server, and each rank of a shared file had its own handle.
