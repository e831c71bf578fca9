#!/bin/bash
# Runs the quick checks of the recovery model. Arguments go to the model: see recovery/main.go.
set -euo pipefail
cd "$(dirname "$0")"
exec go run ./recovery "$@"
