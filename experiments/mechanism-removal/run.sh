#!/bin/sh
# Runs chaos on a scratch copy of HEAD from which some mechanisms are removed.
# journal/mechanism-removal.md has the results.
#
# Usage: run.sh PATCH[,PATCH...] CHAOS-ARGUMENTS...
#        run.sh PATCH[,PATCH...] --simulation GO-TEST-FLAGS...
#        run.sh PATCH[,PATCH...] --explorer GO-TEST-FLAGS...
#        run.sh PATCH[,PATCH...] --core|--rpc GO-TEST-FLAGS...
# Example: run.sh no-pacing,one-lane --scenario snapshot-contention
set -eu
if [ $# -lt 2 ]; then
	echo "usage: $0 PATCH[,PATCH...] CHAOS-ARGUMENTS..." >&2
	exit 2
fi
patch_directory=$(cd "$(dirname "$0")" && pwd)
scratch_directory=$(mktemp -d)
trap 'rm -rf "$scratch_directory"' EXIT
git -C "$patch_directory/../.." archive HEAD | tar -x -C "$scratch_directory"
for name in $(echo "$1" | tr , ' '); do
	patch --silent -p1 -d "$scratch_directory" <"$patch_directory/$name.patch"
done
shift
case $1 in
--simulation) test_package=./internal/testkit/simulation ;;
--explorer) test_package=./internal/replication/consensus/core/explorer ;;
--core) test_package=./internal/replication/consensus/core ;;
--rpc) test_package=./internal/network/rpc ;;
*) test_package= ;;
esac
if [ -n "$test_package" ]; then
	shift
	go test -C "$scratch_directory" -trimpath -timeout 0 "$test_package" "$@"
	exit
fi
(cd "$scratch_directory" && go build -trimpath -o chaos ./cmd/chaos)
"$scratch_directory/chaos" "$@"
