#!/usr/bin/env bash
# Times the bulk commands on seven voters with 1 KB keys, all in memory.
# Usage: taskset -c 0-11 experiments/bulk/measure.sh PEERLOG [KEY_COUNT]
set -euo pipefail
peerlog=$1
key_count=${2:-1000000}
directory=$(mktemp -d -p /dev/shm)

"$peerlog" dev --dir "$directory/cluster" >"$directory/dev.log" 2>&1 &
cluster_pid=$!
trap 'kill $cluster_pid; wait $cluster_pid || true; rm -rf "$directory"' EXIT
until [[ -f $directory/cluster/cluster.json ]]; do
	kill -0 $cluster_pid
	sleep 0.1
done
export PEERLOG_CONFIG=$directory/cluster/client-a/client.toml

# time_command NAME ARGUMENT... runs peerlog with its standard output in the file "output".
time_command() {
	local TIMEFORMAT="$1: %R s, user %U s, system %S s"
	shift
	rm -f "$directory/output"
	time "$peerlog" "$@" >"$directory/output" 2>"$directory/errors" || { cat "$directory/errors" && false; }
}

time_command preload bench --preload --keep-keys --keys "$key_count" --duration 100ms --rate 100
time_command "get --prefix" get --prefix bench/
wc -l <"$directory/output"
time_command "log read" log read
wc -l <"$directory/output"
time_command backup backup "$directory/backup"
time_command restore restore --from "$directory/backup" --dir "$directory/restored" \
	--keep-backup-members --ignore-other-survivors
if "$peerlog" import --help >/dev/null 2>&1; then
	time_command "get --prefix --json" get --prefix bench/ --json
	mv "$directory/output" "$directory/keys.json"
	time_command import import "$directory/keys.json"
	cat "$directory/output"
	time_command "get --prefix, written in key order" get --prefix bench/
fi
