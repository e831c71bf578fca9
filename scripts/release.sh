#!/usr/bin/env bash
# Builds one archive for each platform, and SHA256SUMS. Needs Go, GNU tar and zip.
#
#   scripts/release.sh VERSION [OUTPUT_DIRECTORY]
set -euo pipefail

if [[ ! ${1-} =~ ^v[0-9]+\.[0-9]+\.[0-9]+(-[0-9A-Za-z.-]+)?$ || $# -gt 2 ]]; then
	echo "usage: $0 VERSION [OUTPUT_DIRECTORY], with a VERSION such as v1.2.0 or v1.2.0-rc.1" >&2
	exit 2
fi
version=$1
repository=$(realpath "$(dirname "$0")/..")
output_directory=$(realpath -m "${2:-$repository/dist}")
staging=$(mktemp -d)
trap 'rm -rf "$staging"' EXIT
mkdir -p "$output_directory"
cd "$repository"
export CGO_ENABLED=0 TZ=UTC LC_ALL=C
umask 022

# copy_licenses DIRECTORY copies the notices of Go and of each module that is linked for GOOS and GOARCH.
copy_licenses() {
	install -D -m 644 -t "$1/go" "$(go env GOROOT)/LICENSE"
	go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/peerlog | sort -u |
		while read -r module directory; do
			find "$directory" -maxdepth 1 -type f -iregex '.*/\(licen[sc]e\|notice\|copying\)[^/]*' -exec install -D -m 644 -t "$1/$module" {} +
		done
}

for platform in linux/amd64 linux/arm64 darwin/amd64 darwin/arm64 windows/amd64; do
	export GOOS=${platform%/*} GOARCH=${platform#*/}
	name=peerlog-$version-$GOOS-$GOARCH
	echo "building $name" >&2
	go build -trimpath -buildvcs=false -ldflags "-s -w -X $(go list -m)/internal/base/version.release=$version" -o "$staging/$name/" ./cmd/peerlog
	scripts/copy_manual.sh "$staging/$name"
	[ "$GOOS" != linux ] || cp packaging/* "$staging/$name"
	copy_licenses "$staging/$name/licenses"
	# Fixed times, modes, owners and order give equal checksums for equal sources.
	find "$staging/$name" -exec touch -d "@${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct)}" {} +
	chmod -R u=rwX,go=rX "$staging/$name"
	if [ "$GOOS" = windows ]; then
		(cd "$staging" && find "$name" | sort | zip -qX "$name.zip" -@)
	else
		tar -C "$staging" --sort=name --owner=0 --group=0 --numeric-owner -cf - "$name" | gzip -n >"$staging/$name.tar.gz"
	fi
done

cd "$staging"
sha256sum -- *.tar.gz *.zip | tee SHA256SUMS
mv -- *.tar.gz *.zip SHA256SUMS "$output_directory"
