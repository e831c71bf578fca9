#!/bin/sh
# Installs the release beside this script and one node's directory on this machine,
# and starts or restarts the node under systemd. Run it as root.
# The node's data is kept, unless --replace-data moves it aside for that in DIRECTORY, if any.
set -eu

if [ ! -f "${1-}/node.toml" ] || [ $# -gt 2 ] || [ "${2---replace-data}" != --replace-data ]; then
	echo "usage: $0 DIRECTORY [--replace-data], where DIRECTORY has a node.toml" >&2
	exit 2
fi
release=$(dirname "$0")
name=$(basename "$(realpath "$1")")
state=${DESTDIR-}/var/lib/peerlog/$name

# A wrong setting or architecture fails here, while the old process still runs.
"$release/peerlog" node --config "$1/node.toml" --print-config >/dev/null

id peerlog >/dev/null 2>&1 || useradd --system --user-group --home-dir /var/lib/peerlog --shell /usr/sbin/nologin peerlog
install -D -m 755 "$release/peerlog" "${DESTDIR-}/usr/local/bin/peerlog"
install -D -m 644 "$release/peerlog@.service" "${DESTDIR-}/etc/systemd/system/peerlog@.service"
install -d -m 700 "$state"
systemctl daemon-reload

if [ $# -eq 2 ]; then
	systemctl stop "peerlog@$name"
	if [ -e "$state/data" ]; then
		mv "$state/data" "$(mktemp -d "$state/old-$(date +%F)-XXX")"
	fi
	if [ -e "$1/data" ]; then
		cp -r "$1/data" "$state/data"
	fi
fi
find "$1/" -maxdepth 1 -xtype f -exec install -m 600 -t "$state" {} +
chown -R --from=root peerlog: "$state"
sync --file-system "$state"
# A second copy of a founder's permit could be installed again after a disk is lost.
[ "$(realpath "$1")" = "$(realpath "$state")" ] || rm -f "$1/permit.toml"
systemctl enable --quiet "peerlog@$name"
systemctl restart "peerlog@$name"
echo "started peerlog@$name"
