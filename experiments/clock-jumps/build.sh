#!/bin/sh
# Builds a chaos executable that can move the wall clock of each node. It has the
# scenario clock-jumps, and one more kind of fault in random-faults.
#
# Go reads the clock through the vDSO, so libfaketime has no effect, and a time namespace
# cannot move the wall clock. This overlays package time with a copy that adds an offset.
#
# Usage: build.sh OUTPUT-PATH
set -eu
if [ $# -ne 1 ]; then
	echo "usage: $0 OUTPUT-PATH" >&2
	exit 2
fi
output_path=$(realpath "$1")
cd "$(dirname "$0")/../.."
scratch_directory=$(mktemp -d)
trap 'rm -rf "$scratch_directory"' EXIT
original_path=$(go env GOROOT)/src/time/time.go
sed 's/^\tsec, nsec, mono := runtimeNow()$/&; sec += WallOffsetSeconds.Load()/' "$original_path" >"$scratch_directory/time.go"
if cmp -s "$original_path" "$scratch_directory/time.go"; then
	echo "$0: $original_path has no call of runtimeNow to patch" >&2
	exit 1
fi
echo 'package time; import "sync/atomic"; var WallOffsetSeconds atomic.Int64' >"$scratch_directory/offset.go"
cat >"$scratch_directory/overlay.json" <<END
{"Replace": {"$original_path": "$scratch_directory/time.go", "${original_path%/*}/offset.go": "$scratch_directory/offset.go"}}
END
go build -overlay "$scratch_directory/overlay.json" -tags clockjumps -o "$output_path" ./cmd/chaos
