#!/usr/bin/env bash
# Offers CLIENT_COUNT times RATE puts per second to a fresh local cluster for 10 s. Prints the rate that the
# cluster committed from second 4 to second 9, its highest peak memory and term, and each client's result.
#
#   scripts/bench-overload.sh PEERLOG_BINARY "DEV_FLAGS" CLIENT_COUNT RATE BENCH_FLAGS...
set -euo pipefail
peerlog=$1 dev_flags=$2 client_count=$3 rate=$4
shift 4
directory=$(mktemp -d)
# shellcheck source=scripts/dev-cluster.sh
source "$(dirname "$0")/dev-cluster.sh"
trap 'stop_cluster || true; rm -rf "$directory"' EXIT
start_cluster

get_term() { list_voter_urls status | xargs curl -s | jq -s 'map(.term) | max'; }

first_term=$(get_term) bench_pids=()
for client in $(seq "$client_count"); do
	"$peerlog" bench --config "$(jq -r .client_config "$manifest")" --puts-only --keep-keys --rate "$rate" --duration 10s "$@" \
		>"$directory/result-$client" 2>&1 &
	bench_pids+=($!)
done
sleep 4
start_count=$(count_committed_writes) start_time=$(date +%s%N)
sleep 5
end_count=$(count_committed_writes) end_time=$(date +%s%N)
wait "${bench_pids[@]}" || true # a client exits with 1 if a write was refused
peak_kilobytes=$(jq -r '.nodes[] | "/proc/\(.pid)/status"' "$manifest" | xargs grep -h VmHWM | tr -dc '0-9\n' | sort -n | tail -n 1)
echo "committed $(((end_count - start_count) * 10 ** 9 / (end_time - start_time)))/s, peak $((peak_kilobytes / 1000)) MB, term $first_term to $(get_term)"
cat "$directory"/result-*
