#!/usr/bin/env bash
# Runs trucks against three voters, three relays and three feed servers on this machine. See journal/large-fleet.md.
# Usage: run_local.sh PEERLOG_BINARY PLAN_FILE TRUCK_HOST_COUNT TRUCKS_PER_HOST [LEAF_SETTING]
# It prints the times of the status views during the first phase, and then the report. Linux only.
# SERVER_CPUS, such as "A:0-2 C:3-5", names the sites of the feed servers instead, and the CPUs of each. The trucks
# are then in those sites, and OTHER_CPUS has the CPUs of every other process.
set -euo pipefail
peerlog=$(realpath "$1") plan_file=$(realpath "$2") host_count=$3 truck_count=$4 leaf_setting=${5-}
work_directory=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work_directory"' EXIT
cd "$work_directory"

all_cpus=$(awk '/^Cpus_allowed_list/ { print $2 }' /proc/self/status)
read -ra servers <<<"${SERVER_CPUS:-A:$all_cpus B:$all_cpus C:$all_cpus}"
sites=(A B C) host_names=(A B C)
declare -A cpus_by_host
{
  echo 'relay_only_percent = 20'
  echo 'first_port = 13100'
  for index in 0 1 2; do
    printf '[[hosts]]\nname = "%s"\naddress = "127.0.9.%d"\nsite = "%s"\n' "${sites[index]}" $((index + 1)) "${sites[index]}"
    printf 'voters = 1\nrelays = 1\nclients = %d\n' $((index == 0))
  done
  for index in "${!servers[@]}"; do
    name=server-${servers[index]%:*}
    host_names+=("$name")
    cpus_by_host[$name]=${servers[index]#*:}
    printf '[[hosts]]\nname = "%s"\naddress = "127.0.9.%d"\nsite = "%s"\nfeed_servers = 1\n' \
      "$name" $((index + 4)) "${servers[index]%:*}"
  done
  for number in $(seq "$host_count"); do
    host_names+=("trucks-$number")
    printf '[[hosts]]\nname = "trucks-%d"\naddress = "127.0.9.%d"\nsite = "%s"\ntrucks = %d\n' \
      "$number" $((number + 10)) "${servers[number % ${#servers[@]}]%:*}" "$truck_count"
  done
  printf '[settings.feed-server]\nhttp_profiles = true\n[settings.leaf]\n%s\n' "$leaf_setting"
} >inventory.toml
"$peerlog" init --inventory inventory.toml --dir cluster >/dev/null

for name in "${host_names[@]}"; do
  cpus=${cpus_by_host[$name]:-${OTHER_CPUS:-$all_cpus}}
  cpu_count=$(taskset -c "$cpus" nproc)
  GOMAXPROCS=${GOMAXPROCS:-$((cpu_count < 8 ? cpu_count : 8))} taskset -c "$cpus" \
    "$peerlog" bench host --inventory inventory.toml --plan "$plan_file" --dir cluster \
    --seed 1 --output records --host "$name" >"$name.log" 2>&1 &
done

server_url=http://127.0.9.4:13101
measure_view() {
  local name=$1 start_time=${EPOCHREALTIME/./} byte_count
  byte_count=$({ "${@:2}" || true; } | wc -c)
  echo "$name: $byte_count bytes in $(((${EPOCHREALTIME/./} - start_time) / 1000)) ms"
}
until grep -q 'phase starts' A.log; do
  [ "$(jobs -r | wc -l)" = "${#host_names[@]}" ] || { tail -n 3 ./*.log; exit 1; }
  sleep 0.5
done
sleep 1 # the rest of this fits into the warm-up
measure_view 'peerlog status' "$peerlog" status --config cluster/A/client-1/client.toml
for path in fleet fleet/metrics ''; do measure_view "/$path" curl -s "http://127.0.9.1:13101/$path"; done
measure_view 'feed server /status' curl -s "$server_url/status"
if [ -n "${PROFILE_FILE-}" ]; then
  sleep 4
  curl -s -o "$PROFILE_FILE" "$server_url/debug/pprof/${PROFILE_QUERY:-profile?seconds=5}"
fi
wait
grep -h 'truck' trucks-1.log | cut -d ' ' -f 3- || true
"$peerlog" bench report records
