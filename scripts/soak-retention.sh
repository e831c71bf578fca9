#!/usr/bin/env bash
# Pushes incompressible values through three local voters whose retention is small, and prints
# the latency, disk use and memory after each round. A million keys stay live throughout, so
# old segments must be cleaned and not only dropped.
#
#   scripts/soak-retention.sh PEERLOG_BINARY DIRECTORY RATE VALUE_BYTES ROUND_SECONDS ROUND_COUNT
set -euo pipefail
peerlog=$1 directory=$2 rate=$3 value_bytes=$4 round_seconds=$5 round_count=$6
dev_flags='--voters 3 --relays 0'
# shellcheck source=scripts/dev-cluster.sh
source "$(dirname "$0")/dev-cluster.sh"

run_bench() { "$peerlog" bench --config "$directory/client-a/client.toml" --puts-only --incompressible --uniform "$@"; }

VOTER_SETTING='retention_bytes = 2000000000' start_cluster
trap stop_cluster EXIT
run_bench --preload --keep-keys --rate 1000 --duration 1s >/dev/null
for round in $(seq "$round_count"); do
	result=$(run_bench --rate "$rate" --value-bytes "$value_bytes" --keys 50000 --duration "${round_seconds}s") || true
	disk=$(du -sm "$directory"/voter-*/data 2>/dev/null | cut -f 1 | paste -sd /) || true
	memory=$(grep -o '"pid": *[0-9]*' "$manifest" | grep -o '[0-9]*' | while read -r pid; do
		awk '/VmRSS/ { print int($2 / 1024) }' "/proc/$pid/status"
	done | paste -sd /)
	echo "round $round: disk $disk MB, memory $memory MB, $result"
done
