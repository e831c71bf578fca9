#!/usr/bin/env bash
# Fills the log of three local voters for FILL_DURATION, and then three times erases a voter that does not lead.
# Prints the rate of its backfill, and the latency of RATE writes per second during it and after it.
# Both ends of the copy then take part in every quorum, which is the worst case.
#
#   scripts/bench-backfill.sh PEERLOG_BINARY FILL_DURATION RATE DURATION
set -euo pipefail
peerlog=$1 fill_duration=$2 rate=$3 duration=$4
dev_flags="--voters 3 --relays 0"
directory=$(mktemp -d)
# shellcheck source=scripts/dev-cluster.sh
source "$(dirname "$0")/dev-cluster.sh"
trap 'kill "${voter_pid:-}" || true; stop_cluster || true; rm -rf "$directory"' EXIT
start_cluster
PEERLOG_CONFIG=$(jq -r .client_config "$manifest")
export PEERLOG_CONFIG

run_bench() { "$peerlog" bench --puts-only --incompressible --keys 1000 --keep-keys --json "$@" | tail -n 1; }
measure_latency() { run_bench --rate "$rate" --duration "$duration" | jq -c '{p50_ms, p99_ms, p999_ms, errors}'; }
get_field() { jq -r --arg name "$name" ".nodes[] | select(.name == \$name) | .$1" "$manifest"; }
get_backfill() { curl -s "$(get_field http_address)/status" | jq -r ".backfill.$1"; }

run_bench --rate 60000 --duration "$fill_duration" >/dev/null || true # it exits with 1 if a write was refused
name=$("$peerlog" status --json | jq -r '.leader as $leader | first(.nodes[].name | select(. != $leader))')
voter_pid=$(get_field pid)
for _ in 1 2 3; do
	kill "$voter_pid"
	while curl -s "$(get_field http_address)/livez" >/dev/null; do sleep 0.1; done
	sleep 1
	rm -r "$(get_field data_dir)"
	"$peerlog" node --config "$(get_field config)" 2>/dev/null &
	voter_pid=$!
	until [ "$(get_backfill 'received_bytes > 0')" = true ]; do sleep 0.05; done
	start_time=$(date +%s%N)
	during=$(measure_latency)
	was_complete=$(get_backfill complete)
	"$peerlog" wait >/dev/null 2>&1
	megabytes=$(($(get_backfill received_bytes) / 10 ** 6))
	echo "copied $megabytes MB at $((megabytes * 10 ** 9 / ($(date +%s%N) - start_time))) MB/s"
	echo "  during: $during (complete before its end: $was_complete)"
	echo "  after:  $(measure_latency)"
done
