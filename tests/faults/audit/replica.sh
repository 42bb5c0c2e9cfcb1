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
        hide_copy)
            # A block-level snapshot keeps the sentinel's ctime, so only the peers' records can expose it.
            sentinel_name=$(grep -oP '"sentinel_name":"\K[^"]+' data/marker.json)
            ctime_ns=$(stat -c %.9Z "data/etcd/$sentinel_name" | tr -d .)
            sed -i -E "s/(\"sentinel_ctime_ns\":)[0-9]+/\1$ctime_ns/" data/marker.json
            sync -f .
            ;;
        *) echo "unknown action: $action" >&2 && exit 2 ;;
    esac
done
