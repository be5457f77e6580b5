# shellcheck shell=bash

# Builds the tests of docs/users/semantics.md, and prints the path of their executable.
build_semantics_tests() {
    cargo test --locked --no-run --test mount_semantics --message-format json-render-diagnostics |
        jq --raw-output 'select(.target.name == "mount_semantics") | .executable // empty'
}
