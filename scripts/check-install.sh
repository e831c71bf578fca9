#!/usr/bin/env bash
# Installs the last commit outside the checkout, from a release archive and with go install,
# and runs `peerlog demo` with each. Needs Linux, Go, git, zip and systemd-analyze.
set -euo pipefail

repository=$(realpath "$(dirname "$0")/..")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"
git -c advice.detachedHead=false clone --quiet "file://$repository" clone

echo "== from a release archive"
version=v0.0.0-check
platform=$(go env GOOS)-$(go env GOARCH)
clone/scripts/release.sh "$version" archives
(cd archives && sha256sum --check --quiet SHA256SUMS)
tar -xzf "archives/peerlog-$version-$platform.tar.gz"
release=$PWD/peerlog-$version-$platform
"$release/peerlog" --version | grep -F "$version"
go version -m "$release/peerlog" | grep -F CGO_ENABLED=0
"$release/peerlog" demo

echo "== systemd unit"
sed -i "s|/usr/local/bin|$release|" "$release/peerlog@.service"
# A misspelled directive is only a warning, so any output about the unit fails the check.
findings=$(systemd-analyze verify "$release/peerlog@voter-1.service" 2>&1) || findings+=" peerlog@.service is invalid"
if grep -F peerlog@ <<<"$findings"; then
	exit 1
fi

echo "== from a clone"
GOBIN=$PWD/installed go -C clone install -trimpath ./cmd/peerlog
rm -rf clone
installed/peerlog --version
installed/peerlog demo
