package main

import "testing"

// startDeployedVoter deploys a cluster of one voter that holds the key "job", in the directory of a release.
func startDeployedVoter(t *testing.T) *workstation {
	t.Parallel()
	w := startWorkstation(t)
	w.run(w.addresses.Replace(`cd release
		export PATH="$PWD:$PATH" PEERLOG_CONFIG="$PWD/cluster/admin/client.toml" STATE="$HOSTS/host/var/lib/peerlog/voter-1"
		echo 'members = [{name = "voter-1", role = "voter", addresses = ["10.0.1.1:7100"]},
			{name = "admin", role = "client", read = [""], write = [""], admin = true}]' > members.toml
		peerlog init --members members.toml --dir cluster
		./deploy.sh host cluster/voter-1
		peerlog wait
		peerlog put job first`))
	return w
}

// requireFailure requires command to exit with a nonzero code, and to print expectedMessage.
func (w *workstation) requireFailure(command, expectedMessage string) {
	w.t.Helper()
	w.run(`if ` + command + ` > output 2>&1; then cat output; exit 1; fi
		cat output; grep "` + expectedMessage + `" output`)
}

func TestDeployKeepsTheKeyAndDataOfAnotherCluster(t *testing.T) {
	w := startDeployedVoter(t)
	w.run(`peerlog init --members members.toml --dir staging`)
	w.requireFailure(`./deploy.sh host staging/voter-1`, "belongs to another cluster or key")
	w.run(`cmp cluster/voter-1/key.pem $STATE/key.pem; test -e staging/voter-1/permit.toml; peerlog get job`)

	w.run(`./deploy.sh host staging/voter-1 --replace-data
		peerlog wait --config staging/admin/client.toml
		cmp cluster/voter-1/key.pem $STATE/old-*/key.pem
		peerlog restore --from-node $STATE/old-*/node.toml --dir rescued`)

	// A key that was generated on the machine has no data yet.
	w.run(`ssh host systemctl stop peerlog@voter-1; rm -r $STATE/data`)
	w.requireFailure(`./deploy.sh host cluster/voter-1`, "holds another key")
}

func TestRepeatedDeployOfARestoreKeepsNewWrites(t *testing.T) {
	w := startDeployedVoter(t)
	w.run(`peerlog backup monday.backup
		peerlog restore --from monday.backup --dir restored
		for name in voter-1 admin; do cp -p cluster/$name/key.pem restored/$name/; done
		export PEERLOG_CONFIG="$PWD/restored/admin/client.toml"`)
	w.requireFailure(`./deploy.sh empty-host restored/voter-1`, "has restored data")
	w.run(`./deploy.sh host restored/voter-1 --replace-data
		peerlog wait
		peerlog put job second
		./deploy.sh host restored/voter-1 --replace-data
		peerlog wait
		test "$(peerlog get job)" = second`)
}

func TestDeployReplacesDataOnAMountPoint(t *testing.T) {
	w := startDeployedVoter(t)
	// A real mount needs privileges. The inode shows that the directory was never moved.
	w.run(`peerlog backup monday.backup
		peerlog put job second
		peerlog restore --from monday.backup --dir restored --ignore-other-survivors
		for name in voter-1 admin; do cp -p cluster/$name/key.pem restored/$name/; done
		mkdir mounted $STATE/data/lost+found
		printf '#!/bin/sh\n[ "$2" = %s ]\n' $STATE/data > mounted/mountpoint
		chmod +x mounted/mountpoint
		inode=$(stat -c %i $STATE/data)
		PATH="$PWD/mounted:$PATH" ./deploy.sh host restored/voter-1 --replace-data
		test "$(stat -c %i $STATE/data)" = $inode
		test -d $STATE/data/lost+found
		test "$(peerlog get job --config restored/admin/client.toml)" = first
		peerlog restore --from-node $STATE/data/old-*/node.toml --dir rescued`)
}

func TestDeployRefusesToMoveAMountPointWithinTheData(t *testing.T) {
	w := startDeployedVoter(t)
	w.run(`peerlog backup monday.backup
		peerlog put job second
		peerlog restore --from monday.backup --dir restored --ignore-other-survivors
		cp -p cluster/voter-1/key.pem restored/voter-1/
		mkdir mounted
		printf '#!/bin/sh\n[ "$2" = %s ]\n' $STATE/data/replica/log > mounted/mountpoint
		chmod +x mounted/mountpoint
		PATH="$PWD/mounted:$PATH" ./deploy.sh host restored/voter-1 --replace-data 2> refusal && exit 1
		grep -q 'replica/log is a mount point' refusal
		test "$(peerlog get job)" = second`)
}

func TestDeployInstallsNothingAfterTarFailed(t *testing.T) {
	w := startDeployedVoter(t)
	// Like tar with an unreadable file, this writes a valid archive and then fails.
	w.run(`mkdir failing
		printf '#!/bin/sh\n%s "$@" && [ "$1" != -cf ]\n' "$(command -v tar)" > failing/tar
		chmod +x failing/tar
		cp $HOSTS/voter-1.pid old.pid`)
	w.requireFailure(`PATH="$PWD/failing:$PATH" ./deploy.sh host cluster/voter-1`, "nothing was installed")
	w.run(`cmp old.pid $HOSTS/voter-1.pid`)
}

func TestRestoreCopiedOverOldDataChangesNeither(t *testing.T) {
	w := startDeployedVoter(t)
	w.run(`peerlog backup monday.backup
		peerlog put job second
		peerlog restore --from monday.backup --dir restored --ignore-other-survivors
		ssh host systemctl stop peerlog@voter-1
		cp -r restored/voter-1/. $STATE/`)
	w.requireFailure(`timeout 30 peerlog node --config $STATE/node.toml`, "belongs to cluster")
	w.run(`diff -r restored/voter-1/data/restored $STATE/data/restored
		rm -r $STATE/data/restored
		./deploy.sh host cluster/voter-1
		peerlog wait
		test "$(peerlog get job)" = second`)
}

func TestDeploySyncsEachFileBeforeItGetsItsName(t *testing.T) {
	w := startDeployedVoter(t)
	w.run(`for name in peerlog peerlog@.service node.toml key.pem; do grep "/$name.installing$" $HOSTS/synced; done`)
}

func TestDeployFailsIfTheNodeExitsAtOnce(t *testing.T) {
	w := startDeployedVoter(t)
	w.run(`sed s/voter-1/voter-2/ members.toml > same-port.toml; peerlog init --members same-port.toml --dir second`)
	w.requireFailure(`./deploy.sh host second/voter-2`, "did not start")
	w.run(`grep "address already in use" $HOSTS/voter-2.log; test ! -e second/voter-2/permit.toml`)
}

func TestDeployReplacesDataOutsideTheNodeDirectory(t *testing.T) {
	for layout, command := range map[string]string{
		"relative": `sed -i "s#^data_dir.*#data_dir = '../disk/data'#" restored/voter-1/node.toml`,
		"symlink":  `ln -s ../disk/data $STATE/data`,
	} {
		t.Run(layout, func(t *testing.T) {
			w := startDeployedVoter(t)
			w.run(`peerlog backup monday.backup
				peerlog put job second
				peerlog restore --from monday.backup --dir restored --ignore-other-survivors
				for name in voter-1 admin; do cp -p cluster/$name/key.pem restored/$name/; done
				ssh host systemctl stop peerlog@voter-1
				mkdir $STATE/../disk
				mv $STATE/data $STATE/../disk/
				` + command + `
				./deploy.sh host restored/voter-1 --replace-data
				test "$(peerlog get job --config restored/admin/client.toml)" = first
				test -e $STATE/../disk/old-*/data/owner.json
				test -e $STATE/../disk/data/owner.json`)
		})
	}
}

func TestDeployRefusesToReplaceUnrelatedFilesBehindALink(t *testing.T) {
	w := startDeployedVoter(t)
	w.run(`ssh host systemctl stop peerlog@voter-1
		mkdir unrelated; touch unrelated/file
		rm -r $STATE/data; ln -s "$PWD/unrelated" $STATE/data`)
	w.requireFailure(`./deploy.sh host cluster/voter-1 --replace-data`, "neither empty nor the data of a node")
	w.run(`test -e unrelated/file`)
}

func TestDeployChangesTheOwnerOnlyOfAnEmptyLinkTarget(t *testing.T) {
	w := startDeployedVoter(t)
	// This chown marks each directory that it would change. Like chown -R, it follows a link only before a slash.
	w.run(`ssh host systemctl stop peerlog@voter-1
		mkdir marking empty unrelated; touch unrelated/file
		printf '#!/bin/sh\nfor path; do :; done; find "$path" -type d -exec chmod +t {} +\n' > marking/chown
		chmod +x marking/chown
		rm -r $STATE/data; ln -s "$PWD/empty" $STATE/data
		PATH="$PWD/marking:$PATH" ./deploy.sh host cluster/voter-1
		test -k empty
		ssh host systemctl stop peerlog@voter-1
		ln -sfn "$PWD/unrelated" $STATE/data
		PATH="$PWD/marking:$PATH" ./deploy.sh host cluster/voter-1 || test $? = 3
		test ! -k unrelated`)
}

func TestDeployRefusesALinkWithNoTarget(t *testing.T) {
	w := startDeployedVoter(t)
	w.run(`ssh host systemctl stop peerlog@voter-1
		rm -r $STATE/data; ln -s "$PWD/target" $STATE/data`)
	w.requireFailure(`./deploy.sh host cluster/voter-1`, "which does not exist")
	w.requireFailure(`./deploy.sh host cluster/voter-1 --replace-data`, "which does not exist")
	w.run(`mkdir target; ./deploy.sh host cluster/voter-1`)
}

func TestDeployWithNoNewDataKeepsTheTargetOfALink(t *testing.T) {
	w := startDeployedVoter(t)
	w.run(`peerlog init --members members.toml --dir staging
		ssh host systemctl stop peerlog@voter-1
		mkdir $STATE/../disk
		mv $STATE/data $STATE/../disk/
		ln -s ../disk/data $STATE/data
		./deploy.sh host staging/voter-1 --replace-data
		peerlog wait --config staging/admin/client.toml
		test -e $STATE/../disk/old-*/data/owner.json
		test -e $STATE/../disk/data/owner.json`)
}

func TestInterruptedDeployLeavesNoDataThatRootOwns(t *testing.T) {
	t.Run("directory", func(t *testing.T) { checkOwnerAfterInterruptedDeploy(t, "none") })
	t.Run("mount point", func(t *testing.T) { checkOwnerAfterInterruptedDeploy(t, "*/disk/data") })
}

func checkOwnerAfterInterruptedDeploy(t *testing.T, mountPattern string) {
	w := startDeployedVoter(t)
	// This chown marks each directory that it would change. Like the real one, it does not follow a link.
	w.run(`peerlog backup monday.backup
		peerlog restore --from monday.backup --dir restored
		cp -p cluster/voter-1/key.pem restored/voter-1/
		ssh host systemctl stop peerlog@voter-1
		mkdir $STATE/../disk marking failing
		mv $STATE/data $STATE/../disk/
		ln -s ../disk/data $STATE/data
		printf '#!/bin/sh\nfind "$4" -type d -exec chmod +t {} +\n' > marking/chown
		printf '#!/bin/sh\ncase $1 in */key.pem.installing) exit 1 ;; esac\n' > failing/sync
		printf '#!/bin/sh\ncase $2 in ` + mountPattern + `) ;; *) exit 1 ;; esac\n' > marking/mountpoint
		chmod +x marking/* failing/sync
		PATH="$PWD/marking:$PWD/failing:$PATH" ./deploy.sh host restored/voter-1 --replace-data && exit 1
		test -e $STATE/../disk/data/restored/owner.json
		PATH="$PWD/marking:$PATH" ./deploy.sh host restored/voter-1 --replace-data
		test -k $STATE/../disk/data`)
}

func TestDeployOfARestoreKeepsTheOutbox(t *testing.T) {
	w := startDeployedVoter(t)
	w.run(`peerlog backup monday.backup
		peerlog restore --from monday.backup --dir restored
		for name in voter-1 admin; do cp -p cluster/$name/key.pem restored/$name/; done
		mkdir $STATE/data/outbox
		echo queued > $STATE/data/outbox/1.1.queue
		./deploy.sh host restored/voter-1 --replace-data
		test "$(cat $STATE/data/outbox/1.1.queue)" = queued
		test "$(peerlog get job --config restored/admin/client.toml)" = first
		peerlog restore --from-node $STATE/old-*/node.toml --dir rescued`)
}
