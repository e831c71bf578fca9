#!/usr/bin/env bash
# Runs 7 voters, 2 relays and a fleet on this machine at each RATE in turn, and prints latency, lag and
# the cost of each role. A first phase runs the first RATE without the fleet. DURATION is that of a phase.
# The nodes take 10 loopback ports each, from FIRST_PORT.
#
#   scripts/bench-fleet.sh PEERLOG_BINARY FOLLOWERS LEAVES RATE...
set -euo pipefail
peerlog=$(realpath "$1") followers=$2 leaves=$3 duration=${DURATION:-15s}
shift 3
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cd "$directory"

cat >inventory.toml <<END
first_port = ${FIRST_PORT:-2100}
relay_only_percent = 20
leaf_prefix_count = 240
hosts = [{ name = "local", address = "127.0.0.1", voters = 7, relays = 2, followers = $followers, leaves = $leaves, clients = 1 }]
END
{
	echo "keys = 100_000"
	echo "leader = 'voter-1'"
	echo "phases = [{ name = 'no-fleet', rate = $1, duration = '$duration', stop_fleet = true },"
	for rate in "$@"; do
		echo "{ name = 'rate-$rate', rate = $rate, duration = '$duration' },"
	done
	echo "]"
} >plan.toml

"$peerlog" init --inventory inventory.toml --dir cluster >/dev/null
"$peerlog" bench host --inventory inventory.toml --plan plan.toml --dir cluster --host local --seed $RANDOM --output records >&2 || exit_code=$?
"$peerlog" bench report records
exit "${exit_code:-0}"
