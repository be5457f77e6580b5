# shellcheck shell=bash
# Command-line parsing and process management shared by the scripts of the peer file systems.
# A peer script defines install_peer, start_cluster, start_mount, add_server,
# drain_server and is_balanced, then calls run_command "$@".
set -euo pipefail

# Capacity of one storage server, in GiB.
export server_gib=${SERVER_GIB:-6}
# Address of the monitor or master. It exists only inside the cluster's network namespace.
service_address=192.168.213.1
servers_per_addition=1
# Number of servers that store a piece of data. Three copies are the case of one data fragment.
group_width=$((${DATA_FRAGMENT_COUNT:-1} + 2))

exit_with_error() { echo "${0##*/}: $*" >&2; exit 1; }

exit_with_usage() {
    cat >&2 <<END
usage: ${0##*/} install
       ${0##*/} up STATE_DIRECTORY [--servers N] [--mounts M]
       ${0##*/} add-server|wait-balanced|down STATE_DIRECTORY
       ${0##*/} drain-server|server-pid STATE_DIRECTORY INDEX
END
    exit 2
}

# Installs Debian packages without starting their services.
install_packages() {
    local policy_file=/usr/sbin/policy-rc.d
    if [[ ! -e $policy_file ]]; then
        printf '#!/bin/sh\nexit 101\n' >$policy_file
        chmod +x $policy_file
        trap 'rm -f /usr/sbin/policy-rc.d' EXIT
    fi
    DEBIAN_FRONTEND=noninteractive apt-get install -y --no-install-recommends "$@"
}

# Unlike "ip netns exec", nsenter keeps the mount namespace, so FUSE mounts are visible to the caller.
run_in_namespace() { nsenter --net="/run/netns/$namespace" "$@"; }

# start_daemon NAME COMMAND...: runs a foreground daemon and records its PID in pids/NAME.
start_daemon() {
    local name=$1
    shift
    setsid nsenter --net="/run/netns/$namespace" "$@" >"$state_directory/logs/$name.out" 2>&1 </dev/null 3>&- &
    echo $! >"$state_directory/pids/$name"
    disown
}

# wait_until TIMEOUT_SECONDS COMMAND...
wait_until() {
    local timeout_seconds=$1 deadline=$((SECONDS + $1))
    shift
    until "$@" >/dev/null 2>&1; do
        ((SECONDS < deadline)) || exit_with_error "'$*' did not succeed within $timeout_seconds s; see $state_directory/logs"
        sleep 0.3
    done
}

get_server_count() { cat "$state_directory/server_count"; }
get_server_address() { echo "192.168.213.$((10 + $1))"; }
get_server_pid() { cat "$state_directory/pids/server$1"; }
is_stopped() { [[ ! -e /proc/$1/ns/net ]]; }
is_namespace_empty() { [[ -z $(ip netns pids "$namespace") ]]; }

stop_server() {
    local pid
    pid=$(get_server_pid "$1")
    kill "$pid"
    wait_until 60 is_stopped "$pid"
}

create_cluster() {
    local server_count=6 mount_count=4 index
    while (($#)); do
        case $1 in
        --servers) server_count=${2:-} ;;
        --mounts) mount_count=${2:-} ;;
        *) exit_with_usage ;;
        esac
        shift 2 || exit_with_usage
    done
    [[ $server_count =~ ^[0-9]+$ && $server_count -ge $group_width ]] ||
        exit_with_error "--servers must be at least $group_width, got '$server_count'"
    [[ $mount_count =~ ^[0-9]+$ && $mount_count -ge 1 ]] || exit_with_error "--mounts must be at least 1, got '$mount_count'"
    [[ ! -e $state_directory ]] || exit_with_error "STATE_DIRECTORY $state_directory already exists"
    mkdir -p "$state_directory"/{pids,logs,run}
    echo "${0##*/}" >"$state_directory/peer"
    echo "$server_count" >"$state_directory/server_count"
    ip netns add "$namespace"
    run_in_namespace ip link set lo up
    run_in_namespace ip address add $service_address/24 dev lo
    start_cluster "$server_count"
    for ((index = 0; index < mount_count; index++)); do
        mkdir "$state_directory/mount$index"
        start_mount "mount$index"
    done
    for ((index = 0; index < mount_count; index++)); do
        wait_until 60 mountpoint -q "$state_directory/mount$index"
        echo "$state_directory/mount$index" >&3
    done
}

# Kills the processes in the cluster's private network namespace by PID, then deletes all state.
destroy_cluster() {
    local pid mount_point
    if [[ -e /run/netns/$namespace ]]; then
        for pid in $(ip netns pids "$namespace"); do kill -KILL "$pid" 2>/dev/null || true; done
        wait_until 120 is_namespace_empty
        ip netns delete "$namespace"
    fi
    awk -v prefix="$state_directory/" 'index($2, prefix) == 1 {print $2}' /proc/mounts |
        while read -r mount_point; do umount --lazy --no-canonicalize "$mount_point"; done
    rm -rf --one-file-system "$state_directory"
}

run_command() {
    local command=${1:-} index
    if [[ $command == install ]]; then install_peer; return; fi
    (($# >= 2)) || exit_with_usage
    state_directory=$(realpath -m "$2")
    namespace=peer-$(md5sum <<<"$state_directory" | cut -c1-8)
    shift 2
    # Descriptor 3 carries results; output of the administration tools goes to stderr.
    exec 3>&1 1>&2
    if [[ $command == up ]]; then create_cluster "$@"; return; fi
    [[ $(cat "$state_directory/peer" 2>/dev/null) == "${0##*/}" ]] ||
        exit_with_error "STATE_DIRECTORY $state_directory was not created by '${0##*/} up'"
    if [[ $command == drain-server || $command == server-pid ]]; then
        [[ ${1:-} =~ ^[0-9]+$ && $1 -lt $(get_server_count) ]] ||
            exit_with_error "INDEX must be in 0..$(($(get_server_count) - 1)), got '${1:-}'"
    fi
    case $command in
    add-server)
        { # The lock makes concurrent add-server calls safe.
            flock 4
            index=$(get_server_count)
            echo $((index + servers_per_addition)) >"$state_directory/server_count"
        } 4>"$state_directory/lock"
        add_server "$index"
        echo "$index" >&3
        ;;
    drain-server) drain_server "$1" ;;
    server-pid) get_server_pid "$1" >&3 ;;
    wait-balanced) wait_until "${BALANCE_TIMEOUT_SECONDS:-900}" is_balanced ;;
    down) destroy_cluster ;;
    *) exit_with_usage ;;
    esac
}
