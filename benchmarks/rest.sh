# shellcheck shell=bash

is_tmpfs() { [[ $(stat -f -c %T "$1") == tmpfs ]]; }

# rest_disk DIRECTORY: leaves the disk idle for REST_SECONDS, unless DIRECTORY is on tmpfs.
# A virtual disk or an SSD can be several times slower after a burst of writes, so every measured write starts rested.
rest_disk() {
    sync
    is_tmpfs "$1" || sleep "${REST_SECONDS:-30}"
}
