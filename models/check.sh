#!/bin/bash
# Checks recovery.pml with spin: no write is lost with every rule in place, and
# one is lost when any rule is removed. Needs spin and a C compiler.
# With arguments, runs one configuration instead: check.sh safe -DVOTERS=4
set -euo pipefail
model=$(cd "$(dirname "$0")" && pwd)/recovery.pml
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# check_model EXPECTED OPTION...: EXPECTED is "safe" or "loses-write".
check_model() {
	local expected=$1 actual=incomplete
	shift
	spin -a "$@" "$model"
	cc -O1 -w -DSAFETY -DNOREDUCE -o pan pan.c
	./pan -m100000 -w24 >output || true
	if grep -q '^pan:1: assertion violated.*ancestors' output; then
		actual=loses-write
	elif grep -q 'errors: 0' output && ! grep -Eq 'not completed|too small|out of memory' output; then
		actual=safe
	fi
	printf '%-12s %9s states  %s\n' "$actual" "$(awk '/states, stored/ { print $1 }' output)" "$*"
	if [ "$actual" != "$expected" ]; then
		cat output
		echo "expected the result $expected" >&2
		exit 1
	fi
}

if [ $# -gt 0 ]; then
	check_model "$@"
	exit
fi

check_model safe -DVOTERS=5 -DMAX_TERM=3
check_model safe -DVOTERS=3 -DMAX_CAMPAIGNS=3 -DEMPTY_DISKS=1
check_model loses-write -DVOTERS=5 -DMAX_TERM=3 -DWITHOUT_VERIFICATION
check_model loses-write -DVOTERS=5 -DMAX_TERM=3 -DWITHOUT_BOOT_ENTRY
check_model loses-write -DVOTERS=5 -DMAX_TERM=3 -DWITHOUT_EXTRA_PARTICIPANT
check_model loses-write -DVOTERS=5 -DMAX_TERM=3 -DWITHOUT_UNANIMITY
check_model loses-write -DVOTERS=5 -DMAX_TERM=3 -DWITHOUT_PRE_VOTE_TERM
check_model loses-write -DVOTERS=3 -DMAX_CAMPAIGNS=3 -DEMPTY_DISKS=1 -DWITHOUT_EMPTY_DISK_CHECK
# The documented limit: two old disks that no marker exposes.
check_model loses-write -DVOTERS=3 -DOLD_DISKS=2
