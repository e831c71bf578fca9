#!/usr/bin/env bash
# Preloads seven voters in three sites with small values, and then kills the leader in each trial under a load of
# 1 KB writes. Prints the killed process's memory, and the longest gap between acknowledgements for a client in site A.
#
#   crash.sh PEERLOG_BINARY KEY_COUNT RATE TRIAL_COUNT
set -euo pipefail
peerlog=$1 key_count=$2 rate=$3 trial_count=$4 dev_flags="--site-rtt 20ms,30ms,45ms"
directory=$(mktemp -d) restarted_pids=()
# shellcheck source=scripts/dev-cluster.sh
source "$(dirname "$0")/../../scripts/dev-cluster.sh"
trap 'kill "${restarted_pids[@]}" 2>/dev/null || true; stop_cluster || true; wait; rm -rf "$directory"' EXIT
start_cluster
PEERLOG_CONFIG=$(jq -r .client_config "$manifest")
export PEERLOG_CONFIG
declare -A pids configs addresses
while read -r name pid config address; do
	pids[$name]=$pid configs[$name]=$config addresses[$name]=$address
done < <(jq -r '.nodes[] | select(.role == "voter") | "\(.name) \(.pid) \(.config) \(.http_address)"' "$manifest")

get_status_field() { curl -s "${addresses[$1]}/status" | jq -r ".$2"; }

# The run after the preload would end by reading every key, which takes minutes.
"$peerlog" bench --prefix preloaded/ --keys "$key_count" --value-bytes 16 --preload --keep-keys 2>"$directory/preload" &
until grep -s preloaded "$directory/preload"; do
	kill -0 $!
	sleep 0.2
done
kill -9 $!
for _ in $(seq "$trial_count"); do
	for leader in "${!pids[@]}"; do
		[ "$(get_status_field "$leader" is_leader)" = true ] && break
	done
	"$peerlog" bench --keys 10000 --rate "$rate" --duration 3s --json >"$directory/result" &
	bench_pid=$!
	sleep 2
	memory=$(awk '/^(Rss|AnonHugePages):/ { printf "%s %d MB ", $1, $2 / 1000 }' "/proc/${pids[$leader]}/smaps_rollup")
	kill -9 "${pids[$leader]}"
	wait $bench_pid
	echo "$leader $memory$(jq -c '{longest_ack_gap_ms, p50_ms, errors}' "$directory/result")"
	"$peerlog" node --config "${configs[$leader]}" 2>/dev/null &
	pids[$leader]=$! restarted_pids+=($!)
	until [ "$(get_status_field "$leader" ready)" = true ]; do sleep 0.2; done
	sleep 1
done
