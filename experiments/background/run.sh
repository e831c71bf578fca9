#!/usr/bin/env bash
# Starts three voters in a temporary directory, and measures them with the program in this directory.
# Afterwards it prints each voter's term and the size of its data. VOTER_SETTING is as in scripts/bench-local.sh.
#
#   run.sh PEERLOG_BINARY BACKGROUND_BINARY BACKGROUND_FLAGS...
set -euo pipefail
peerlog=$1 background=$2 dev_flags="--relays 0 --voters 3 ${DEV_FLAGS:-}"
shift 2
directory=$(mktemp -d)
# shellcheck source=scripts/dev-cluster.sh
source "$(dirname "$0")/../../scripts/dev-cluster.sh"
trap 'stop_cluster || true; rm -rf "$directory"' EXIT
start_cluster
"$background" -dir "$directory" -config "$(jq -r .client_config "$manifest")" -peerlog "$peerlog" "$@"
echo "terms: $(list_voter_urls status | xargs curl -s | jq -j '"\(.term) "')"
du -sh "$directory"/voter-*/data | cut -f 1 | xargs echo "data:"
