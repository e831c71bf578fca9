#!/bin/bash
# Prints what one log codec costs outside the write path: disk, the feed, and reads. It needs Linux, curl and jq.
# Usage: compare_codec.sh PEERLOG zstd|s2|none [KEY-COUNT]
set -eu
peerlog=$1 key_count=${3:-300000} directory=$(mktemp -d)
PEERLOG_BATCH_COMPRESSION=$2 "$peerlog" dev --dir "$directory" --relays 0 --voters 3 --followers 2 --leaves 4 >/dev/null 2>&1 &
dev_pid=$!
trap 'kill $dev_pid; wait $dev_pid; rm -rf "$directory"' EXIT
until [ -s "$directory/cluster.json" ]; do sleep 0.1; done
config=$(jq -r .client_config "$directory/cluster.json")

sum_cpu_ticks() {
	for pid in $(jq '.nodes[].pid' "$directory/cluster.json"); do cat "/proc/$pid/stat"; done | awk '{sum += $14 + $15} END {print sum}'
}

sum_metric() {
	for address in $(jq -r '.nodes[].http_address' "$directory/cluster.json"); do curl -s "$address/metrics"; done |
		awk -v name="$1" '$1 == name {sum += $2} END {printf "%.0f MB", sum / 1e6}'
}

# time_command prints the wall time of a peerlog command, and the CPU time of all nodes meanwhile.
time_command() {
	local label=$1 ticks start
	shift
	ticks=$(sum_cpu_ticks) start=$(date +%s%3N)
	"$peerlog" "$@" --config "$config" >/dev/null 2>&1
	echo -n "$label $(($(date +%s%3N) - start)) ms, CPU $((($(sum_cpu_ticks) - ticks) * 1000 / $(getconf CLK_TCK))) ms; "
}

echo -n "$2: "
time_command load bench --prefix truck/ --preload --keep-keys --keys "$key_count" --rate 100 --duration 1s
echo -n "logs $(sum_metric peerlog_log_written_bytes_total); feed $(sum_metric peerlog_feed_sent_bytes_total); "
time_command scan get --prefix truck/
time_command "log read" log read truck/
time_command verify verify
echo
