# One pool for all tests

## Problem

The whole run took 31 to 34 minutes on 32 cores, because its suites ran in series although most tests only wait. 158 of 418
regression cases could not fail on a user's kernel, and 62 passed with `/bin/false` as the product.

## Options

| Option | Result |
|---|---|
| `cargo nextest`, pytest and the shell suites side by side | Not built. Three schedulers cannot share a limit, so the load would peak at the start |
| pytest-xdist over everything, with each Rust test as a process | Chosen. The regression cases already needed it |
| Recording the seed that detects each safeguard | Rejected. Every change of the product changes which seeds fail. The searches run in parallel instead |

Simulations run at idle priority, because their time is virtual. Tests are ordered by a hash, which spreads the clusters that
write to the disk. A worker starts with two adjacent tests, so slow tests alternate with others.

## What it found

- Two tests left their thread with another user's ID, and passed only while a concurrent test kept the shared cluster alive.
- With strict markers, 15 of 62 expected failures of the previous release were wrong in one run: 11 passed, and 4 failed with
  an `OSError` before their check.

## Wrong guess

`nice` was expected to give a build priority over other test clusters. With scheduler autogroups, each detached node has a
group of its own, so a few clusters starve any build, whatever its `nice` value.
