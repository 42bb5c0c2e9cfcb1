#!/bin/bash
# Usage: replica.sh DIRECTORY ACTION...
# Applies the local actions of schedule.toml to the replica in DIRECTORY. `python` and `etcd` come from PATH.
set -eu
cd "$1"
shift
for action in "$@"; do
    case $action in
        start)
            setsid python -m fleetgrad replica --config "$PWD/replica.toml" >>"${REPLICA_LOG:-replica.log}" 2>&1 &
            echo $! >supervisor.pid
            ;;
        stop)
            kill "$(cat supervisor.pid)"
            timeout 15 tail --pid "$(cat supervisor.pid)" -s 0.1 -f /dev/null
            ;;
        save_disk) rm -rf saved && { cp -a data saved || true; } && sync -f . ;; # files may vanish during the copy
        empty_disk) rm -rf data ;;
        copied_disk) rm -rf data && cp -a saved data && sync -f . ;;
        reverted_disk)
            # Overwrites only the changed files, in place, so that the directory does not look like a copy.
            find data -type f -printf '%P\n' | while read -r path; do
                [ -e "saved/$path" ] || rm "data/$path"
            done
            find saved -type f -printf '%P\n' | while read -r path; do
                mkdir -p "$(dirname "data/$path")"
                cmp -s "saved/$path" "data/$path" || cat "saved/$path" >"data/$path"
            done
            sync -f .
            ;;
        *) echo "unknown action: $action" >&2 && exit 2 ;;
    esac
done
