# shellcheck shell=bash disable=SC2154
# Functions for the scripts that load a local cluster. The caller sets peerlog, directory and dev_flags.
manifest=$directory/cluster.json

launch_cluster() {
	rm -f "$manifest"
	# shellcheck disable=SC2086 # dev_flags is a list of words
	"$peerlog" dev --dir "$directory" $dev_flags >/dev/null &
	dev_pid=$!
	until [ -f "$manifest" ]; do
		kill -0 "$dev_pid"
		sleep 0.1
	done
}

stop_cluster() { kill "$dev_pid" && wait "$dev_pid"; }

# VOTER_SETTING, such as 'batch_compression = "zstd"', is added to each voter's config file.
start_cluster() {
	launch_cluster
	if [ -n "${VOTER_SETTING:-}" ]; then
		stop_cluster
		sed -i "1i $VOTER_SETTING" "$directory"/voter-*/node.toml
		launch_cluster
	fi
}

list_voter_urls() { jq -r --arg path "$1" '.nodes[] | select(.role == "voter") | "\(.http_address)/\($path)"' "$manifest"; }

count_committed_writes() {
	list_voter_urls metrics | xargs curl -s | awk '$1 == "peerlog_writes_committed_total" { sum += $2 } END { printf "%.0f", sum }'
}
