#!/bin/sh
# Runs chaos on a scratch copy of HEAD from which some mechanisms are removed.
# journal/mechanism-removal.md has the results.
#
# Usage: run.sh PATCH[,PATCH...] CHAOS-ARGUMENTS...
#        run.sh PATCH[,PATCH...] --simulation GO-TEST-FLAGS...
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
if [ "$1" = --simulation ]; then
	shift
	go test -C "$scratch_directory" -trimpath -timeout 0 ./internal/simulation "$@"
	exit
fi
(cd "$scratch_directory" && go build -trimpath -o chaos ./cmd/chaos)
"$scratch_directory/chaos" "$@"
