package parts

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// mountRecordPrefix begins the name of an empty file in the data directory, which says that a part is a volume.
// Without it, a node that starts before the mount would copy the data to the disk below.
const mountRecordPrefix = "mounted-"

var mountableNames = []string{ReplicaName, LogName, StateName}

func (s *Set) getMountRecordPath(name string) string {
	return s.FS.PathJoin(s.DataDirectory, mountRecordPrefix+name)
}

func (s *Set) isMounted(name string) bool { return disk.IsMountPoint(s.FS, s.getPath(name)) }

// ListMountPoints returns the paths of the replica that are volumes.
func (s *Set) ListMountPoints() (paths []string) {
	for _, name := range mountableNames {
		if s.isMounted(name) {
			paths = append(paths, s.getPath(name))
		}
	}
	return paths
}

// findVolume returns the name of the volume that holds the part called name, or "" if the data directory's does.
func (s *Set) findVolume(name string) string {
	for _, candidate := range []string{name, ReplicaName} {
		if s.isMounted(candidate) {
			return candidate
		}
	}
	return ""
}

func (s *Set) checkMounts() error {
	for _, name := range mountableNames {
		_, err := s.FS.Stat(s.getMountRecordPath(name))
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return err
		case !s.isMounted(name):
			return fmt.Errorf("%s %w, or, if that is permanently gone or you moved its files here, delete %s",
				s.getPath(name), ErrUnavailable, s.getMountRecordPath(name))
		}
	}
	return nil
}

func (s *Set) recordMounts() error {
	for _, name := range mountableNames {
		path := s.getMountRecordPath(name)
		if _, err := s.FS.Stat(path); err == nil || !s.isMounted(name) {
			continue
		}
		if err := disk.ReplaceFile(s.FS, path, nil); err != nil {
			return err
		}
	}
	return nil
}
