# shellcheck shell=bash
# Functions that the acceptance suites share: a local cluster whose membership changes continuously.
#
# EPOCHFS names the binary (default: target/release/epochfs). The cluster is created below TMPDIR.

repository=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
epochfs=${EPOCHFS:-$repository/target/release/epochfs}
failed_cases=()
# Processes that a suite has started, and that end with the cluster.
background_pids=()

# Sets `work_directory` and the array `mounts`. Everything is stopped and deleted at exit, except after a failure.
start_cluster() {
    work_directory=$(mktemp -d "${TMPDIR:-/tmp}/epochfs-test.XXXXXX")
    chmod 755 "$work_directory"
    cluster_directory=$work_directory/cluster
    export EPOCHFS_CONFIG=$cluster_directory/admin.toml
    trap stop_cluster EXIT
    "$epochfs" local up "$cluster_directory" --servers 6 --mounts 4 >"$work_directory/mounts"
    # pjdfstest also runs as other users.
    chmod o+x "$cluster_directory"
    mapfile -t mounts <"$work_directory/mounts"
    echo "Cluster is up, with ${#mounts[@]} mounts."
}

stop_cluster() {
    local exit_status=$?
    if [[ -n ${changer_pid:-} ]]; then
        kill -- "-$changer_pid" 2>/dev/null || true
    fi
    ((${#background_pids[@]} == 0)) || kill "${background_pids[@]}" || true
    "$epochfs" local down "$cluster_directory" || exit_status=1
    if ((exit_status == 0)); then
        rm -rf "$work_directory"
    else
        echo "The logs are in $work_directory." >&2
    fi
    exit "$exit_status"
}

get_epoch() {
    "$epochfs" status --json | jq -e .epoch
}

# Adds a server, then drains the oldest one, kills it and deletes its directory.
replace_oldest_server() {
    local name=$1 node
    "$epochfs" local add-server "$cluster_directory"
    "$epochfs" server drain "$name" --wait
    node=$("$epochfs" local list "$cluster_directory" --json | jq -e --arg name "$name" '.[] | select(.name == $name)')
    kill -KILL "$(jq -er .pid <<<"$node")"
    find "$(jq -er .directory <<<"$node")" -mindepth 1 ! -name '*.toml' ! -name '*.log' -delete
    "$epochfs" server remove "$name"
}

# Replaces one server after another, and waits for the given number of seconds in between.
start_membership_changes() {
    local interval_seconds=$1
    # Job control gives the loop its own process group, which stop_cluster can signal.
    set -m
    (
        for ((server_index = 0; ; server_index++)); do
            replace_oldest_server "storage-$server_index"
            echo "$((server_index + 1))" >"$work_directory/replaced_server_count"
            [[ ! -e $work_directory/stop_changes ]] || break
            sleep "$interval_seconds"
        done
    ) </dev/null >"$work_directory/membership.log" 2>&1 &
    changer_pid=$!
    set +m
}

# Runs the command in the remaining arguments as the case NAME, and repeats it until an epoch has passed during a run.
# The command gets a new directory as its last argument, relative to the root of the file system. The last run's
# files stay, so later changes migrate them.
run_case() {
    local name=$1 log=$work_directory/$1.log start_seconds=$SECONDS run_index=0 start_epoch end_epoch exit_status
    shift
    while true; do
        # finish_suite reports why the membership changes have stopped, and fails.
        kill -0 "$changer_pid" 2>/dev/null || finish_suite
        local directory=$name.$((run_index++))
        mkdir "${mounts[0]}/$directory"
        start_epoch=$(get_epoch)
        # In a condition, `set -e` would have no effect inside the case.
        set +e
        (
            set -e
            "$@" "$directory"
        ) >"$log" 2>&1
        exit_status=$?
        set -e
        end_epoch=$(get_epoch)
        ((exit_status == 0)) || break
        if ((end_epoch > start_epoch)); then
            printf 'ok      %-28s %4d s, epochs %d to %d\n' "$name" $((SECONDS - start_seconds)) "$start_epoch" "$end_epoch"
            return
        fi
        rm -r "${mounts[1]:?}/$directory"
    done
    echo "FAILED  $name"
    tail -n 30 "$log"
    failed_cases+=("$name")
}

# Waits for the running change, checks all stored copies, and fails if anything has failed.
finish_suite() {
    touch "$work_directory/stop_changes"
    if ! wait "$changer_pid"; then
        tail -n 30 "$work_directory/membership.log"
        failed_cases+=(membership-changes)
    fi
    changer_pid=
    "$epochfs" verify || failed_cases+=(verify)
    if ((${#failed_cases[@]} > 0)); then
        echo "Failed: ${failed_cases[*]}" >&2
        return 1
    fi
    echo "All cases passed while $(<"$work_directory/replaced_server_count") servers were replaced."
}
