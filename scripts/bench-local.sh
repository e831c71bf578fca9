#!/usr/bin/env bash
# Starts a fresh local cluster, runs `peerlog bench` on it, and prints the CPU time that the
# leader, another voter and a follower spent per write, followed by the result.
#
#   scripts/bench-local.sh PEERLOG_BINARY "DEV_FLAGS" BENCH_FLAGS...
set -euo pipefail
peerlog=$1 dev_flags=$2
shift 2
directory=$(mktemp -d)
# shellcheck disable=SC2086 # dev_flags is a list of words
"$peerlog" dev --dir "$directory" $dev_flags >/dev/null &
dev_pid=$!
trap 'kill $dev_pid; wait $dev_pid; rm -rf "$directory"' EXIT
manifest=$directory/cluster.json
until [ -f "$manifest" ]; do kill -0 $dev_pid && sleep 0.1; done

result=$("$peerlog" bench --config "$(jq -r .client_config "$manifest")" --json "$@") || true
jq -r '.nodes[] | select(.role == "voter" or .role == "follower") | "\(.role) \(.pid) \(.http_address)"' "$manifest" |
	while read -r role pid address; do
		status=$(curl -s "$address/status")
		[ "$(jq .is_leader <<<"$status")" = true ] && role=leader
		awk -v role="$role" -v writes="$(jq .writes <<<"$result")" -v term="$(jq .term <<<"$status")" -v hertz="$(getconf CLK_TCK)" \
			'{ printf "%s: %.1f us/write, %d MB, term %d\n", role, ($14 + $15) / hertz * 1e6 / writes, $24 / 256, term }' "/proc/$pid/stat"
	done | sort -s -u -k 1,1
echo "$result"
