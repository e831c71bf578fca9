#!/usr/bin/env bash
# Checks the promises of compatibility on real processes, with data that the earlier releases write during the run.
# Usage, as root, from a checkout with its history: experiments/compatibility/run.sh
# RELEASE_DIRECTORY keeps the builds of the releases between runs. See journal/release-checks.md.
set -euo pipefail
source_directory=$(dirname "$(realpath "$0")")
work_directory=$(mktemp -d)
release_directory=${RELEASE_DIRECTORY:-$work_directory}

go build -o "$work_directory/peerlog" ./cmd/peerlog
for commit in 96579a4 5ff527e; do
	[ -d "$release_directory/$commit" ] || git archive --prefix "$commit/" "$commit" | tar -x -C "$release_directory"
	[ -x "$release_directory/$commit/peerlog" ] || go build -C "$release_directory/$commit" ./cmd/peerlog
done
cp -r "$source_directory/application" "$release_directory/5ff527e/cmd"
go build -C "$release_directory/5ff527e" -o "$work_directory/application" ./cmd/application

export PEERLOG=$work_directory/peerlog APPLICATION=$work_directory/application
failure_count=0

# run_check SCRIPT COMMIT [ARGUMENT] runs in namespaces of its own, and keeps its directory only if it fails.
run_check() {
	local directory=$work_directory/$1-$2-${3-}
	mkdir "$directory"
	RELEASED_PEERLOG=$release_directory/$2/peerlog env -C "$directory" timeout -s KILL 200 \
		unshare --net --mount --pid --fork --kill-child --mount-proc \
		python3 -B "$source_directory/$1.py" "${@:3}" 2>&1 | sed -u "s/^/$*: /" || return
	rm -r "$directory"
}

run_check rolling_upgrade 5ff527e || failure_count=$((failure_count + 1))
process_ids=()
for commit in 96579a4 5ff527e; do
	for signal in SIGTERM SIGKILL; do
		run_check released_data "$commit" "$signal" &
		process_ids+=($!)
	done
done
for process_id in "${process_ids[@]}"; do
	wait "$process_id" || failure_count=$((failure_count + 1))
done

if ((failure_count > 0)); then
	echo "$failure_count of 5 checks failed; their files are in $work_directory"
	exit 1
fi
rm -r "$work_directory"
echo "all 5 checks passed"
