#!/usr/bin/env bash
# Prints what idle leaves cost while others write: the IP bytes of both directions, and the writes to an ext4 device.
# Each truck is a network namespace. It runs a leaf and an application that has written once
# and watches its keys. The measurement starts SETTLE_SECONDS after the start. It needs root, ip, nft, jq and loop devices.
#
#   scripts/bench-idle-leaf.sh PEERLOG_BINARY WRITES_PER_SECOND SETTLE_SECONDS DURATION_SECONDS [KIND...]
#
# A KIND is default or metered, optionally followed by -relayed or -trusted (trust_disk_offline).
set -euo pipefail
if [ -z "${IS_ISOLATED-}" ]; then
	directory=$(mktemp -d)
	trap 'rm -rf "$directory"' EXIT
	script=$(realpath "$0") binary=$(realpath "$1")
	cd "$directory"
	IS_ISOLATED=1 unshare --net --mount --pid --fork --kill-child --mount-proc "$script" "$binary" "${@:2}"
	exit
fi
peerlog=$1 rate=$2 settle_seconds=$3 duration_seconds=$4
kinds=("${@:5}")
[ ${#kinds[@]} -gt 0 ] || kinds=(default default-relayed default-trusted metered metered-relayed metered-trusted)
mount -t tmpfs tmpfs /dev/shm
mount -t tmpfs tmpfs /run
ip link set lo up
ip link add wan type bridge
ip address add 10.0.0.1/16 dev wan
ip link set wan up

start_node() { "${launcher[@]}" "$peerlog" node --config "cluster/$1/node.toml" --http-address off "${@:2}" 2>"$1.log" & }
run_admin() { "$peerlog" "$@" --config cluster/admin/client.toml; }

{
	echo 'members = [{ name = "admin", role = "client", read = [""], write = [""], admin = true },'
	for number in 1 2 3; do echo "{ name = 'voter-$number', role = 'voter', addresses = ['10.0.0.1:710$number'] },"; done
	for number in 1 2; do echo "{ name = 'relay-$number', role = 'relay', addresses = ['10.0.0.1:720$number'] },"; done
	echo ']'
} >members.toml
"$peerlog" init --members members.toml --dir cluster >/dev/null
launcher=()
for name in voter-{1,2,3}; do start_node "$name" --retention-bytes 600000000; done
for name in relay-{1,2}; do start_node "$name"; done
run_admin wait &>/dev/null

for index in "${!kinds[@]}"; do
	name=${kinds[index]} flags=()
	ip netns add "$name"
	ip link add "truck$index" gso_max_segs 1 type veth peer name e0 gso_max_segs 1 netns "$name"
	ip link set "truck$index" master wan up
	ip -n "$name" address add "10.0.1.$((index + 1))/16" dev e0
	ip -n "$name" link set e0 up
	ip -n "$name" link set lo up
	# A cellular link has neither ARP nor neighbor discovery, so only the packets of IPv4 count.
	ip netns exec "$name" nft 'table ip usage { counter total {}
		chain received { type filter hook input priority 0; iifname e0 counter name total; }
		chain sent { type filter hook output priority 0; oifname e0 counter name total; }; }'
	run_admin member add "$name" --role leaf --read "$name/" --dir cluster &>/dev/null
	run_admin member add "$name-app" --role client --read "$name/" --write "$name/" --dir cluster &>/dev/null
	truncate -s 300M "$name.image"
	mkfs.ext4 -q -b 4096 -E lazy_itable_init=0,lazy_journal_init=0 "$name.image"
	mkdir "$name.disk"
	mount -o loop "$name.image" "$name.disk"
	[[ $name != metered* ]] || sed -i '1i metered = true' "cluster/$name/node.toml" "cluster/$name-app/client.toml"
	[[ $name != *-relayed ]] || ip netns exec "$name" nft 'table ip firewall {
		chain sent { type filter hook output priority 1; tcp dport 7101-7103 drop; }; }'
	[[ $name != *-trusted ]] || flags+=(--trust-disk-offline)
	launcher=(nsenter "--net=/run/netns/$name")
	start_node "$name" --data-dir "$PWD/$name.disk/data" "${flags[@]}"
	run_admin wait "$name" &>/dev/null
	application=(--config "cluster/$name-app/client.toml" --node "$name")
	"${launcher[@]}" "$peerlog" put "$name/position" 0 "${application[@]}" >/dev/null
	"${launcher[@]}" "$peerlog" watch --prefix "$name/" "${application[@]}" >"$name.events" &
done

# read_counters prints the bytes on the link, and those written to the device.
read_counters() {
	local device
	device=$(findmnt -n -o SOURCE "$1.disk")
	echo "$(ip netns exec "$1" nft -j list counter ip usage total | jq '.nftables[1].counter.bytes')" \
		"$(awk '{ print $7 * 512 }' "/sys/block/${device#/dev/}/stat")"
}
run_admin bench --puts-only --keys 10000 --rate "$rate" --duration "$((settle_seconds + duration_seconds + 30))s" &>bench.log &
sleep "$settle_seconds"
declare -A start_counters
for name in "${kinds[@]}"; do start_counters[$name]=$(read_counters "$name"); done
sleep "$duration_seconds"
for name in "${kinds[@]}"; do
	echo "$name ${start_counters[$name]} $(read_counters "$name")"
done | awk -v seconds="$duration_seconds" '{
	printf "%-16s link %.3f MB/h, %.1f MB in 30 days; device %.1f MB a day\n", $1,
		($4 - $2) / seconds * 3600 / 1e6, ($4 - $2) / seconds * 2592000 / 1e6, ($5 - $3) / seconds * 86400 / 1e6
}'
run_admin status | cut -c 1-110
for name in "${kinds[@]}"; do
	start_time=${EPOCHREALTIME/./}
	run_admin put "$name/route" Turin >/dev/null
	# shellcheck disable=SC2016
	timeout 5 bash -c 'until grep -q Turin "$0"; do sleep 0.005; done' "$name.events"
	echo "$name: the watch had a change $(((${EPOCHREALTIME/./} - start_time) / 1000)) ms after the start of its put"
	run_admin get "$name/route" --node "$name" >/dev/null
done
