# Descriptors with many ranges

An independent model tester found that `verify` of coded, strided files blocked other writes for up to 10 s. It encoded a
descriptor once for each of its 1,024 pieces, and never yielded. It now encodes each once, and yields. The digests are unchanged.
The tester's script then took 0.2 s for its slowest write (one run). It measures time, so it is not among the tests.

The same tester suspected that 2,048 such descriptors, one page of `ListDescriptors`, can exceed the 64 MiB of a body. That was
not reproduced, and has no test. A page now also ends at 262,144 ranges, for callers of feature version 3.
