//! The `epochfs` command.

fn main() {}
