#!/usr/bin/env bash
# Prints the peak resident memory of a leaf with 63,000 incompressible values of 1 KB. The cluster gets
# 60,000 writes per second for DURATION, and a tenth of them go to the leaf, as to the busiest one of 240.
#
#   scripts/bench-leaf-memory.sh PEERLOG_BINARY DURATION
set -euo pipefail
peerlog=$1 duration=$2
dev_flags="--voters 3 --relays 0 --leaves 1"
directory=$(mktemp -d)
# shellcheck source=scripts/dev-cluster.sh
source "$(dirname "$0")/dev-cluster.sh"
trap 'stop_cluster || true; rm -rf "$directory"' EXIT
start_cluster
PEERLOG_CONFIG=$(jq -r .client_config "$manifest")
export PEERLOG_CONFIG

run_bench() {
	"$peerlog" bench --puts-only --keep-keys --json --duration "$duration" "$@" | tail -n 1 | jq -c .
}
get_field() { jq -r ".nodes[] | select(.role == \"leaf\") | .$1" "$manifest"; }

run_bench --rate 54000 &
bench_pid=$!
run_bench --rate 6000 --prefix truck/1/ --keys 63000 --preload --incompressible
wait "$bench_pid"
curl -s "$(get_field http_address)/status" | jq -c .feed
grep VmHWM "/proc/$(get_field pid)/status"
