#!/bin/sh
# Runs a command with a loopback interface of its own, so that parallel tests cannot take each other's ports.
exec unshare --map-root-user --net sh -c 'ip link set lo up && exec "$@"' sh "$@"
