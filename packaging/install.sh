#!/bin/sh
# Installs the release beside this script and one node's directory on this machine,
# and starts or restarts the node under systemd. Run it as root.
# It never deletes a key or data. It refuses another key or cluster than the installed one,
# unless --replace-data moves the old key and data aside for those in DIRECTORY, if any.
# A leaf's outbox then stays, because it has the only copy of the queued writes.
# With --join, it first makes the keys and the directories of NAME on this machine; see peerlog join.
# Exit code 3 means that everything was installed, but the node did not start.
set -eu

release=$(dirname "$0")
if [ "${1-}" = --join ] && [ $# -ge 3 ]; then
	token=$2 name=$3 parent=${DESTDIR-}/var/lib/peerlog
	shift 3
	install -d -m 755 "$parent"
	# join deletes a token's file, so a repetition that only has to install cannot read it.
	[ -f "$parent/$name/node.toml" ] && [ ! -e "$token" ] && [ "${token#peerlog-token-}" = "$token" ] && [ "$token" != - ] ||
		"$release/peerlog" join "$token" --name "$name" --dir "$parent" "$@"
	set -- "$parent/$name"
fi
if [ ! -f "${1-}/node.toml" ] || [ $# -gt 2 ] || [ "${2---replace-data}" != --replace-data ]; then
	echo "usage: $0 DIRECTORY [--replace-data], where DIRECTORY has a node.toml" >&2
	echo "       $0 --join TOKEN NAME [FLAG of peerlog join...], with the token of a leaf or a follower" >&2
	exit 2
fi
directory=$(realpath "$1")
replaces_data=${2-}
name=$(basename "$directory")
state=${DESTDIR-}/var/lib/peerlog/$name

refuse_install() {
	echo "$0: $name: $*" >&2
	exit 1
}

# Prints setting $1 from the output $2 of --print-config.
get_setting() { printf '%s\n' "$2" | sed -n "s/^$1 = .\(.*\).\$/\1/p"; }

# Prints where the path of setting $1 leads once the configuration is installed. A relative path may lead out of
# $directory, so it is resolved from a copy of node.toml at $state below a temporary root.
get_installed_path() (
	temporary_root=$(mktemp -d)
	trap 'rm -rf "$temporary_root"' EXIT
	temporary_root=$(realpath "$temporary_root")
	config_copy=$temporary_root$(realpath -ms "$state")/node.toml
	install -D "$directory/node.toml" "$config_copy"
	installed_settings=$("$release/peerlog" node --config "$config_copy" --print-config)
	path=$(get_setting "$1" "$installed_settings")
	echo "${path#"$temporary_root"}"
)

# Installs file $2 as $3 with mode $1. A power loss leaves the old file or the new one.
replace_file() {
	install -D -m "$1" "$2" "$3.installing"
	sync "$3.installing"
	mv -f "$3.installing" "$3"
}

# Copies each ReadWritePaths= that an operator has added to the installed unit $1 into a drop-in, which no deploy replaces.
keep_writable_paths() {
	if [ ! -f "$1" ] || ! grep -q '^ReadWritePaths=' "$1"; then return 0; fi
	drop_in=$1.d/read-write-paths.conf
	install -d -m 755 "$1.d"
	{ echo '[Service]' && grep -hs '^ReadWritePaths=' "$drop_in" "$1" | sort -u; } >"$drop_in.new"
	replace_file 644 "$drop_in.new" "$drop_in"
	rm "$drop_in.new"
}

# Runs find, with the arguments after $1, on the entries of the data directory $1 other than owner.json.
find_data_entries() {
	data_directory=$1
	shift
	find "$data_directory/" -mindepth 1 -maxdepth 1 \
		! -name 'old-*' ! -name .installing ! -name lost+found ! -name owner.json "$@"
}

# Moves the data directory $1 to $2. If $data is a mount point or keeps its outbox, it moves the entries.
# owner.json goes last: until then a repeated command still finds the old owner, and a node refuses the new replica.
move_data() {
	if [ "$old_parent" != "$data" ] && [ -z "$kept_entry" ]; then
		mv "$1" "$2"
		return
	fi
	mkdir -p "$2"
	find_data_entries "$1" ! -name "$kept_entry" -exec mv -t "$2" {} +
	sync --file-system "$2"
	[ ! -e "$1/owner.json" ] || mv "$1/owner.json" "$2/"
	[ "$1" = "$data" ] || rmdir "$1"
}

# Every check precedes the first change, so that a refusal leaves the old process running.
settings=$("$release/peerlog" node --config "$directory/node.toml" --print-config)
data=$(get_installed_path data_dir)
key_file=$(get_setting key_file "$settings")
installed_key_file=$(get_installed_path key_file)
[ -e "$key_file" ] || key_file=$installed_key_file
[ -e "$key_file" ] || refuse_install "neither the directory nor $key_file has its key." \
	"If that was lost with a disk, run 'peerlog keygen' for a new $(basename "$key_file") in the node's directory," \
	"pass its output to 'peerlog member update $name --key', and deploy again. A voter must be replaced instead."
key=$("$release/peerlog" keygen --show "$key_file")
first_key=$("$release/peerlog" keygen --show-first "$key_file")

conflict=
if [ -e "$installed_key_file" ] && [ "$("$release/peerlog" keygen --show "$installed_key_file")" != "$key" ]; then
	conflict="$installed_key_file holds another key"
fi
is_data_current=
owner_file=$data/owner.json
[ -e "$owner_file" ] || owner_file=$data/restored/owner.json
if [ -e "$owner_file" ]; then
	if grep -q "$(get_setting cluster_id "$settings")" "$owner_file" && grep -q -e "$key" -e "$first_key" "$owner_file"; then
		is_data_current=yes
	else
		conflict="$data belongs to another cluster or key"
	fi
elif [ -e "$directory/data" ] && [ -z "$replaces_data" ]; then
	refuse_install "the directory has restored data. Pass --replace-data to install it, or delete it to start empty."
fi
if [ -n "$conflict" ] && [ -z "$replaces_data" ]; then
	refuse_install "$conflict. Check the directory, or pass --replace-data to move the old key and data aside."
fi
stages_data=
[ ! -e "$directory/data" ] || stages_data=yes
is_dangling=
[ ! -L "$data" ] || [ -e "$data" ] || is_dangling=yes
# A symbolic link stays, and its target is replaced, so that the new data is on the same disk.
# The node's user can change the link, so root must not move a target with unrelated files.
if [ -n "$replaces_data" ] && [ -z "$is_data_current" ] && [ -L "$data" ]; then
	data=$(realpath -m "$data")
	# A node does not create the target of a link, since a missing one may be on a disk that is not mounted.
	if [ -e "$data" ] || [ -e "$data.installing" ]; then stages_data=yes; fi
	if [ -e "$data" ] && [ ! -e "$owner_file" ] && { [ ! -d "$data" ] || [ -n "$(find_data_entries "$data" ! -name outbox)" ]; }; then
		refuse_install "data_dir is a symbolic link to $data, which is neither empty nor the data of a node."
	fi
fi
# The link would pass to the node's user, and no later deploy could then safely give that user the target.
if [ -n "$is_dangling" ] && { [ -z "$replaces_data" ] || [ -z "$stages_data" ]; }; then
	refuse_install "data_dir is a symbolic link to $(realpath -m "$data"), which does not exist." \
		"Mount or create it first."
fi
# A move would carry such a mount along, and the next boot would put the old files over the new ones.
if [ -n "$replaces_data" ] && [ -z "$is_data_current" ]; then
	for nested in "$data/replica" "$data/replica/log" "$data/replica/state"; do
		if mountpoint -q "$nested"; then
			refuse_install "$nested is a mount point, which --replace-data cannot replace." \
				"Stop the node, unmount it and remove it from fstab first."
		fi
	done
fi

id peerlog >/dev/null 2>&1 || useradd --system --user-group --home-dir /var/lib/peerlog --shell /usr/sbin/nologin peerlog
executable=${DESTDIR-}/usr/local/bin/peerlog
unit=${DESTDIR-}/etc/systemd/system/peerlog@.service
replace_file 755 "$release/peerlog" "$executable"
keep_writable_paths "$unit"
replace_file 644 "$release/peerlog@.service" "$unit"
install -d -m 700 "$state"
systemctl daemon-reload

# Data of this cluster and key is at least as new as a restore's, so a repeated command keeps it.
if [ -n "$replaces_data" ] && [ -n "$is_data_current" ]; then
	echo "keeping $data, which already belongs to this cluster and key"
	replaces_data=
fi
kept_entry=
[ ! -e "$data/outbox" ] || [ -e "$directory/data/outbox" ] || kept_entry=outbox
# A mount point cannot be renamed, so its old and new data stay inside it.
old_parent=$(dirname "$data")
staged=$data.installing
if mountpoint -q "$data"; then
	old_parent=$data
	staged=$data/.installing
fi
if [ -n "$replaces_data" ] && [ -n "$stages_data" ]; then
	# Elsewhere, a missing parent may be a disk that is not mounted.
	case $data in "$(dirname "$state")"/*) (umask 022 && mkdir -p "$old_parent") ;; esac
	rm -rf "$staged"
	if [ -e "$directory/data" ]; then cp -r "$directory/data" "$staged"; else mkdir -m 700 "$staged"; fi
	# A command that is repeated after the move does not follow a link to the data.
	chown -R --from=root peerlog: "$staged"
	[ "$old_parent" != "$data" ] || chown -R --from=root peerlog: "$data"
	sync --file-system "$staged"
fi
if [ -n "$replaces_data$conflict" ]; then
	systemctl stop "peerlog@$name"
	if [ -e "$data" ] || [ -n "$conflict" ]; then
		old=$(mktemp -d "$old_parent/old-$(date +%F)-XXX")
		for file in "$installed_key_file" "$state/node.toml"; do
			[ ! -e "$file" ] || cp -p "$file" "$old/"
		done
		[ -z "$replaces_data" ] || [ ! -e "$data" ] || move_data "$data" "$old/data"
		sync --file-system "$old"
	fi
	[ -z "$replaces_data" ] || [ -z "$stages_data" ] || move_data "$staged" "$data"
fi
for file in "$directory"/* "$directory"/.[!.]*; do
	[ ! -f "$file" ] || replace_file 600 "$file" "$state/$(basename "$file")"
done
# chown -R follows no link. The node's user can replace the link, so root must own it, and its target must be empty.
if [ -L "$data" ] && [ -d "$data" ] && [ "$(stat -c %u "$data")" = "$(id -u)" ] && [ -z "$(find_data_entries "$data")" ]; then
	chown --from=root peerlog: "$data/"
fi
chown -R --from=root peerlog: "$state"
[ ! -e "$data" ] || chown -R --from=root peerlog: "$data"
systemctl enable --quiet "peerlog@$name"
sync --file-system "$state" "$executable" "$unit"
[ ! -e "$data" ] || sync --file-system "$data"
# A second copy of a founder's permit could be installed again after a disk is lost.
[ "$directory" = "$(realpath "$state")" ] || rm -f "$directory/permit.toml"
if ! systemctl restart "peerlog@$name"; then
	echo "$0: peerlog@$name did not start; see journalctl -u peerlog@$name" >&2
	exit 3
fi
echo "started peerlog@$name"
