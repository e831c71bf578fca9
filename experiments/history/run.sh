#!/usr/bin/env bash
# Runs six seeds that together cover every feature, two at a time, and prints one verdict for each.
# It takes about six minutes on 12 cores. Usage: run.sh OUTPUT_DIRECTORY [FIRST_SEED]
set -euo pipefail
output_directory=$(realpath -m "${1:?usage: run.sh OUTPUT_DIRECTORY [FIRST_SEED]}")
first_seed=${2:-$((RANDOM * 10))}
time_limit_seconds=410
cd "$(dirname "$0")"
mkdir -p "$output_directory"
go -C ../.. build -o "$output_directory/peerlog" ./cmd/peerlog
go build -o "$output_directory/history" .

# run_seed NAME SEED_OFFSET FLAGS... keeps the seed's logs and history only if it fails.
run_seed() {
	local name=$1 seed=$((first_seed + $2)) remaining_seconds=$((time_limit_seconds - SECONDS)) exit_code=0
	local directory=$output_directory/$name-$seed
	shift 2
	timeout $((remaining_seconds > 0 ? remaining_seconds : 1)) "$output_directory/history" \
		-binary "$output_directory/peerlog" -directory "$directory" -seed "$seed" "$@" >"$directory.txt" 2>&1 ||
		exit_code=$?
	case $exit_code in
	0) rm -r "$directory" ;;
	124) rm -rf "$directory/nodes" && echo "TIMEOUT seed=$seed" >>"$directory.txt" ;;
	esac
	echo "$name: $(tail -n 1 "$directory.txt")"
	[ "$exit_code" = 0 ] || touch "$output_directory/failed"
}

load=(-duration 60s -phase 30s -interval-factor 5 -rate 300)
applications=feed-servers,outbox,groups,jobs
recovery=(-features "feed-servers,recover" -duration 21s -interval-factor 3 -retention-mib 64)
rm -f "$output_directory/failed"
{
	run_seed recover 0 "${recovery[@]}" -faults process,network,fleet,power-loss
	run_seed every-fault 1 "${load[@]}" -features "$applications,standbys" -faults all,dead-voters
	run_seed fleet 2 "${load[@]}" -features "$applications" -retention-mib 64 -voter-percent 30 \
		-faults fleet,fleet,process,partition,grants,roaming,disk-full
} &
run_seed recover-roaming 3 "${recovery[@]}" -faults process,fleet,roaming
run_seed dead-voters 4 "${load[@]}" -features "$applications,standbys" -retention-mib 64 -voter-percent 85 \
	-faults dead-voters,dead-voters,membership,disk,process,partition
run_seed no-feed-servers 5 "${load[@]}" -features outbox,groups,jobs,standbys -faults all,dead-voters,-overload \
	-wan -interval-factor 12 -rate 100 # the delay line needs CPU too
wait
[ ! -e "$output_directory/failed" ]
