#!/usr/bin/env bash
# Usage: measure.sh PEERLOG MEMBER_COUNT [KEY_COUNT]
#
# Starts seven voters, two followers and ten leaves, and adds offline trucks with their applications up to about
# MEMBER_COUNT members. Prints the write latency at 10,000 puts/s without and with five member changes, and the time
# of some commands. With KEY_COUNT it also times `get --prefix`. See journal/member-lists-at-scale.md.
set -euo pipefail
peerlog=$(realpath "$1") member_count=$2 key_count=${3:-0}
directory=$(mktemp -d)
"$peerlog" dev --dir "$directory" --followers 2 --leaves 10 >"$directory/dev.log" 2>&1 &
trap 'kill $!; wait; rm -rf "$directory"' EXIT
timeout 60 sh -c "until [ -e '$directory/cluster.json' ]; do sleep 0.2; done"
PEERLOG_CONFIG=$(jq -r .client_config "$directory/cluster.json")
export PEERLOG_CONFIG

create_members() { # FIRST_TRUCK TRUCK_COUNT
	jq -n --argjson first "$1" --argjson count "$2" '{members: [range($first; $first + $count) as $truck
		| (["", "leaf", "1"], ["-app", "client", "2"])
		| {name: "t\($truck)\(.[0])", role: .[1], key: ("\(.[2])\("0" * 63)"[:64 - ("\($truck)" | length)] + "\($truck)"),
			read: ["maps/", "t/\($truck)/"], write: ["t/\($truck)/"]}]}'
}
print_time() {
	local TIMEFORMAT="$*: %R s"
	time "$peerlog" "$@" >/dev/null
}
print_latency() {
	"$peerlog" bench --rate 10000 --puts-only --warm-up 1s --duration 6s --keep-keys --json |
		jq -c --arg name "$1" '{$name, p50_ms, p99_ms, p999_ms, longest_ack_gap_ms, errors}'
}

for ((truck = 0; truck < member_count / 2; truck += 2500)); do
	create_members "$truck" $((member_count / 2 - truck < 2500 ? member_count / 2 - truck : 2500)) >"$directory/add.json"
	"$peerlog" member add --file "$directory/add.json" >/dev/null 2>&1
done
print_latency control
(
	sleep 2
	for truck in 1 2 3 4 5; do
		"$peerlog" member remove "t$truck" >/dev/null
		sleep 0.4
	done
) | print_latency changes
print_time status
print_time member list
print_time put key value
if [ "$key_count" -gt 0 ]; then
	"$peerlog" bench --keys "$key_count" --prefix scan/ --preload --rate 100 --duration 1s --keep-keys >/dev/null
	print_time get --prefix scan/
fi
