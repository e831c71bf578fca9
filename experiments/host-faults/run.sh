#!/usr/bin/env bash
# Runs one node of a `chaos --inventory` cluster until it is killed, and injects seeded
# faults into it for a duration. Use a disposable Linux machine: it deletes the node's data,
# fills its file system and sets the clock. A line with VIOLATION reports a crash or a slow shutdown.
#
# Usage: run.sh PEERLOG MEMBER-DIRECTORY SEED MEAN-INTERVAL-SECONDS DURATION-SECONDS [FAULT...]
# Faults: sigkill sigstop sigterm clock_jump full_disk empty_disk old_disk
set -u
if [ $# -lt 5 ] || [ ! -f "$2/node.toml" ]; then
	echo "usage: $0 PEERLOG MEMBER-DIRECTORY SEED MEAN-INTERVAL-SECONDS DURATION-SECONDS [FAULT...]" >&2
	exit 2
fi
peerlog=$1 directory=$2 RANDOM=$3 mean_interval_seconds=$4 duration_seconds=$5
faults=("${@:6}")
clock_offsets=(2 -2 40 -40 3600 -3600 90000 -90000)

log_event() { echo "$(date -u +%FT%T.%3N) $(basename "$directory") $*"; }
get_uptime_centiseconds() { cut -d ' ' -f 1 /proc/uptime | tr -d .; }
sleep_up_to() { sleep "$((RANDOM % $1)).$((RANDOM % 10))"; }

start_node() {
	"$peerlog" node --config "$directory/node.toml" 2>&1 &
	pid=$!
}

stop_node() {
	kill "-$1" "$pid"
	wait "$pid" 2>/dev/null
}

inject_sigkill() {
	stop_node KILL
	sleep_up_to 10
	start_node
}

inject_sigstop() {
	kill -STOP "$pid"
	sleep_up_to 10
	kill -CONT "$pid"
}

inject_sigterm() {
	local start_centiseconds
	start_centiseconds=$(get_uptime_centiseconds)
	stop_node TERM
	local elapsed_ms=$((($(get_uptime_centiseconds) - start_centiseconds) * 10))
	log_event "exit after $elapsed_ms ms"
	[ "$elapsed_ms" -le 10000 ] || log_event "VIOLATION: the shutdown took more than 10 s"
	start_node
}

inject_clock_jump() {
	local offset_seconds=${clock_offsets[RANDOM % ${#clock_offsets[@]}]}
	date -s "$offset_seconds seconds"
	sleep_up_to 15
	date -s "$((-offset_seconds)) seconds"
}

inject_full_disk() {
	fallocate -l "$(df -B1 --output=avail "$directory" | tail -n 1)" "$directory/filler"
	cat /dev/zero >>"$directory/filler"
	sleep_up_to 15
	rm "$directory/filler"
}

# The rename keeps a power loss from leaving half of the directory.
erase_data() {
	stop_node KILL
	mv "$directory/data" "$directory/data.erased"
	rm -rf "$directory/data.erased"
}

inject_empty_disk() {
	erase_data
	start_node
}

inject_old_disk() {
	stop_node KILL
	cp -a "$directory/data" "$directory/data.old"
	sync -f "$directory"
	start_node
	sleep_up_to 20
	erase_data
	mv "$directory/data.old" "$directory/data"
	start_node
}

for fault in "${faults[@]}"; do
	if ! declare -F "inject_$fault" >/dev/null; then
		echo "$0: unknown fault $fault" >&2
		exit 2
	fi
done
rm -rf "$directory"/{filler,data.old,data.erased} # left by a power loss during a fault
end_centiseconds=$(($(get_uptime_centiseconds) + 100 * duration_seconds))
start_node
while sleep_up_to $((2 * mean_interval_seconds)); do
	if ! kill -0 "$pid"; then
		log_event "VIOLATION: the node exited by itself"
		start_node
	elif [ ${#faults[@]} -gt 0 ] && [ "$(get_uptime_centiseconds)" -lt "$end_centiseconds" ]; then
		fault=${faults[RANDOM % ${#faults[@]}]}
		log_event "inject $fault"
		"inject_$fault"
		log_event "healed $fault"
	fi
done
