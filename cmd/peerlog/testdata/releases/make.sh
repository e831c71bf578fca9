#!/usr/bin/env bash
# Writes the fixture of one release: the stopped nodes of every role, and its backups. See release_data_test.go.
# The nodes use unassigned ports, so that no server answers when a test's nodes dial the addresses that they remember.
#
# Usage: sudo unshare --net make.sh EXECUTABLE OUTPUT.tar.gz [different-founders]
# With the last argument, the member file of voter-3 has one more client than those of the other voters.
set -euo pipefail

peerlog=$(realpath "$1")
output=$(realpath "$2")
directory=$(mktemp -d)
trap 'jobs -p | xargs -r kill; rm -rf "$directory"' EXIT
cd "$directory"
ip link set lo up

nodes=(voter-1 voter-2 voter-3 follower-1 leaf-1 relay-1)
for index in "${!nodes[@]}"; do
	role=${nodes[index]%-*}
	printf '[[members]]\nname = "%s"\nrole = "%s"\naddresses = ["127.77.0.%d:4"]\n' "${nodes[index]}" "$role" $((index + 1))
	[ "$role" != leaf ] || echo 'read = ["truck/"]'
done >members.toml
printf '[[members]]\nname = "admin"\nrole = "client"\nread = [""]\nwrite = [""]\nadmin = true\n' >>members.toml
"$peerlog" init --members members.toml --dir cluster
if [ "${3:-}" = different-founders ]; then
	printf '[[members]]\nname = "extra"\nrole = "client"\nkey = "%s"\nwrite = ["invoice/"]\n' \
		"$("$peerlog" keygen extra.pem)" >>cluster/voter-3/members.toml
fi
export PEERLOG_CONFIG=cluster/admin/client.toml

node_processes=()
for name in "${nodes[@]}"; do
	subcommand=node
	[ "$name" != relay-1 ] || subcommand=relay
	"$peerlog" "$subcommand" --config "cluster/$name/node.toml" --marker-file "$directory/$name.marker" \
		--http-address "127.0.0.1:$((8100 + ${#node_processes[@]}))" 2>"$name.log" &
	node_processes+=($!)
done
"$peerlog" wait voter-{1..3} follower-1 leaf-1

mkdir expected
"$peerlog" put truck/7/route Paris
"$peerlog" put truck/7/route Lyon
"$peerlog" put depot/1/stock 12
"$peerlog" put truck/8/route Nice
"$peerlog" del truck/8/route
"$peerlog" log append truck/7/events departed
"$peerlog" log append truck/7/events arrived
"$peerlog" put invoice/1 paid --request-id invoice-1 >expected/request-result
"$peerlog" lease grant 1h >expected/lease
"$peerlog" put truck/7/online yes --lease "$(cat expected/lease)"
# The command kills the holder of the lock, which therefore never releases it.
# shellcheck disable=SC2016
"$peerlog" lock dock/3 --ttl 1h -- sh -c 'echo "$PEERLOG_LOCK_GUARD" >expected/lock-guard; kill -KILL "$(cat holder)"' &
echo $! >holder
wait $! || [ -s expected/lock-guard ]
has_outbox=false
if "$peerlog" help | grep -q '^ *outbox'; then
	has_outbox=true
	"$peerlog" log append truck/7/queued uploaded --queue --node leaf-1
	"$peerlog" put truck/7/refused yes --if-value no --queue --node leaf-1
	"$peerlog" outbox flush --node leaf-1 || "$peerlog" outbox list --node leaf-1 | grep -q rejected
fi

"$peerlog" backup default.backup
if "$peerlog" backup --help | grep -q -- --no-events; then
	"$peerlog" backup --no-events no-events.backup
fi
"$peerlog" wait voter-{1..3} follower-1 leaf-1
"$peerlog" verify
if $has_outbox; then
	# The leaf keeps two writes that it cannot upload.
	kill "${node_processes[@]:0:4}"
	wait "${node_processes[@]:0:4}"
	node_processes=("${node_processes[@]:4}")
	cp cluster/admin/client.toml cluster/admin/offline.toml
	printf '[nodes.leaf-1]\nrole = "leaf"\nkey = "%s"\naddresses = ["127.77.0.5:4"]\n' \
		"$("$peerlog" keygen --show cluster/leaf-1/key.pem)" >>cluster/admin/offline.toml
	for event in first-pending second-pending; do
		"$peerlog" log append truck/7/queued "$event" --queue --node leaf-1 --config cluster/admin/offline.toml
	done
	rm cluster/admin/offline.toml
fi
kill "${node_processes[@]}"
for process in "${node_processes[@]}"; do
	wait "$process"
done

find cluster -name RESERVE -delete # preallocated space, which a node allocates again
tar --create --gzip --sparse --sort=name --owner=0 --group=0 --file "$output" cluster expected ./*.backup
