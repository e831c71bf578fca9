#!/usr/bin/env bash
# Pauses a follower for 8 s under RATE writes per second, five times, and prints how fast it replays each backlog.
# No link is limited, so this is the rate of the feed and of the follower's disk and CPU. FLAGS go to peerlog bench.
#
#   scripts/bench-catch-up.sh PEERLOG_BINARY RATE [FLAGS...]
set -euo pipefail
peerlog=$1 rate=$2
shift 2
dev_flags="--voters 3 --relays 0 --followers 1"
directory=$(mktemp -d)
# shellcheck source=scripts/dev-cluster.sh
source "$(dirname "$0")/dev-cluster.sh"
trap 'kill "${bench_pid:-}" || true; stop_cluster || true; rm -rf "$directory"' EXIT
start_cluster

get_field() { jq -r --arg name "$1" ".nodes[] | select(.name == \$name) | .$2" "$manifest"; }
get_log_index() { curl -s "$1/status" | jq .log_index; }
get_millis() { echo $(($(date +%s%N) / 10 ** 6)); }
follower_pid=$(get_field follower-1 pid)
follower_address=$(get_field follower-1 http_address)
voter_address=$(get_field voter-1 http_address)

"$peerlog" bench --config "$(jq -r .client_config "$manifest")" --rate "$rate" --duration 10m "$@" >/dev/null 2>&1 &
bench_pid=$!
sleep 3
for _ in 1 2 3 4 5; do
	start_index=$(get_log_index "$follower_address")
	kill -STOP "$follower_pid"
	sleep 8
	end_index=$(get_log_index "$voter_address")
	start_millis=$(get_millis)
	kill -CONT "$follower_pid"
	until [ "$(get_log_index "$follower_address")" -ge "$end_index" ]; do sleep 0.005; done
	write_count=$((end_index - start_index)) millis=$(($(get_millis) - start_millis))
	echo "$write_count writes in $millis ms: $((write_count * 1000 / millis)) writes/s"
	sleep 1
done
