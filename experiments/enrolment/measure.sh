#!/usr/bin/env bash
# Usage: measure.sh PEERLOG join|add|none [MEMBER_COUNT]
#
# Starts seven voters, two relays, two followers and ten leaves, with about MEMBER_COUNT offline members. Then starts
# 500 processes at once, each of which adds one truck and its application: by `join`, or by an admin's `member add`.
# With none they only print the version, which shows the cost of starting them on the voters' machine.
# Prints their time, and the write latency at 10,000 puts/s without and with them. See journal/enrolment.md.
set -euo pipefail
peerlog=$(realpath "$1") mode=$2 member_count=${3:-0} device_count=500
directory=$(mktemp -d)
"$peerlog" dev --dir "$directory" --relays 2 --followers 2 --leaves 10 >"$directory/dev.log" 2>&1 &
cluster_process_id=$!
trap 'kill $cluster_process_id; wait; rm -rf "$directory"' EXIT
timeout 60 sh -c "until [ -e '$directory/cluster.json' ]; do sleep 0.2; done"
PEERLOG_CONFIG=$(jq -r .client_config "$directory/cluster.json")
export PEERLOG_CONFIG

create_members() { # FIRST_TRUCK TRUCK_COUNT
	jq -n --argjson first "$1" --argjson count "$2" '{members: [range($first; $first + $count) as $truck
		| (["", "leaf", "1"], ["-app", "client", "2"])
		| {name: "t\($truck)\(.[0])", role: .[1], key: ("\(.[2])\("0" * 63)"[:64 - ("\($truck)" | length)] + "\($truck)"),
			read: ["t/t\($truck)/"], write: ["t/t\($truck)/"]}]}'
}
print_latency() {
	"$peerlog" bench --rate 10000 --puts-only --warm-up 1s --duration 8s --keep-keys --json |
		jq -c --arg name "$1" '{$name, p99_ms, p999_ms, longest_ack_gap_ms, errors}'
}
add_device() { # TRUCK; the devices share this machine, so they yield to the cluster
	if [ "$mode" = join ]; then
		GOMAXPROCS=1 nice -n 19 "$peerlog" join "$token" --name "t$1" --dir "$device_directory"
	elif [ "$mode" = none ]; then
		GOMAXPROCS=1 nice -n 19 "$peerlog" version
	else
		GOMAXPROCS=1 nice -n 19 "$peerlog" member add --file "$device_directory/$1.json" --retry-timeout 1m
	fi
}
get_members_version() { "$peerlog" member list --json | jq .version; }

for ((truck = 0; truck < member_count / 2; truck += 2500)); do
	create_members "$truck" $((member_count / 2 - truck < 2500 ? member_count / 2 - truck : 2500)) >"$directory/add.json"
	"$peerlog" member add --file "$directory/add.json" >/dev/null 2>&1
done
device_directory=$(mktemp -d -p /dev/shm) # a device's syncs do not reach the voters' disks
trap 'kill $cluster_process_id; wait; rm -rf "$directory" "$device_directory"' EXIT
trucks=$(seq 100001 $((100000 + device_count)))
if [ "$mode" = join ]; then
	token=$("$peerlog" member token --role leaf --read 't/{name}/' --write 't/{name}/' --uses $device_count 2>/dev/null)
elif [ "$mode" = add ]; then
	for truck in $trucks; do create_members "$truck" 1 >"$device_directory/$truck.json"; done
fi
print_latency control
first_version=$(get_members_version)
(
	sleep 2
	start_time=${EPOCHREALTIME/./}
	for truck in $trucks; do { add_device "$truck" >/dev/null 2>&1 || echo >>"$directory/failures"; } & done
	wait
	echo $(((${EPOCHREALTIME/./} - start_time) / 1000)) >"$directory/milliseconds"
) | print_latency "$mode"
touch "$directory/failures"
echo "$mode: $(cat "$directory/milliseconds") ms, $(wc -l <"$directory/failures") failures," \
	"$(($(get_members_version) - first_version)) list versions"
