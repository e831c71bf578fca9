#!/bin/bash
# Runs the quick checks of the models. Arguments go to the recovery model: see recovery/main.go.
set -euo pipefail
cd "$(dirname "$0")"
[ $# -gt 0 ] || go run ./succession
[ $# -gt 0 ] || go run ./retention
exec go run ./recovery "$@"
