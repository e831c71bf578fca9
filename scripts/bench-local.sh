#!/usr/bin/env bash
# Starts a fresh local cluster and runs `peerlog bench` on it. Prints what the leader, another voter
# and a follower spent per write in the middle 80% of the measured run, followed by the result.
#
#   scripts/bench-local.sh PEERLOG_BINARY "DEV_FLAGS" BENCH_FLAGS...
set -euo pipefail
peerlog=$1 dev_flags=$2
shift 2
directory=$(mktemp -d)
# shellcheck source=scripts/dev-cluster.sh
source "$(dirname "$0")/dev-cluster.sh"

# Appends "writes, CPU ticks, resident pages, read and write calls, written bytes" to one file per node.
sample_nodes() {
	local write_count pid
	write_count=$(count_committed_writes)
	for pid in "${pids[@]}"; do
		awk -v writes="$write_count" 'NR == 1 { ticks = $14 + $15; pages = $24 } /^sysc[rw]/ { calls += $2 } /^wchar/ { bytes = $2 }
			END { print writes, ticks, pages, calls, bytes }' "/proc/$pid/stat" "/proc/$pid/io" >>"$directory/samples-$pid"
	done
}

trap 'stop_cluster || true; rm -rf "$directory"' EXIT
start_cluster
replicas=$(jq -r '.nodes | map(select(.role == "voter")) + map(select(.role == "follower"))[:1] | .[] | "\(.role) \(.pid) \(.http_address)"' "$manifest")
mapfile -t pids < <(cut -d ' ' -f 2 <<<"$replicas")

"$peerlog" bench --config "$(jq -r .client_config "$manifest")" --json "$@" >"$directory/result" &
bench_pid=$!
while kill -0 $bench_pid 2>/dev/null; do
	sleep 0.25
	sample_nodes
done

# The measured run is the last one, so its writes end the samples. Probes and the preload come before it.
run_writes=$(jq .writes "$directory/result")
total_writes=$(tail -n 1 "$directory/samples-${pids[0]}" | cut -d ' ' -f 1)
while read -r role pid address; do
	status=$(curl -s "$address/status")
	[ "$(jq .is_leader <<<"$status")" = true ] && role=leader
	awk -v role="$role" -v term="$(jq .term <<<"$status")" -v hertz="$(getconf CLK_TCK)" -v page_bytes="$(getconf PAGESIZE)" \
		-v low=$((total_writes - run_writes * 9 / 10)) -v high=$((total_writes - run_writes / 10)) '
		$1 >= low && $1 <= high { if (!count++) split($0, first); split($0, last) }
		END {
			writes = last[1] - first[1]
			if (!writes) { print role ": the run is too short to sample"; exit }
			printf "%s: %.1f us, %.3f read/write calls and %.0f written bytes per write; %d MB, term %d\n", role,
				(last[2] - first[2]) / hertz * 1e6 / writes, (last[4] - first[4]) / writes, (last[5] - first[5]) / writes, last[3] * page_bytes / 1e6, term
		}' "$directory/samples-$pid"
done <<<"$replicas" | sort -s -u -k 1,1
cat "$directory/result"
