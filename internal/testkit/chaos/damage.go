package chaos

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// firstRecordOffset is where the records of a log segment begin; see wal/format.go.
const firstRecordOffset = 1024

// saveDisk kills n and copies its data directory. rollBack kills n and puts the copy in its place.
func (r *Run) saveDisk(n *Node) (rollBack func()) {
	r.KillNodes(n)
	copyPath := n.DataDirectory + ".old"
	r.Must(os.RemoveAll(copyPath))
	r.Must(os.CopyFS(copyPath, os.DirFS(n.DataDirectory)))
	return func() {
		r.EraseDisk(n)
		r.Must(os.Rename(copyPath, n.DataDirectory))
	}
}

// fileDamager finds and damages the files of a node.
type fileDamager struct{ *supervisor }

// removeMarker does to a stopped node what a reboot does.
func (d *fileDamager) removeMarker(n *Node) { d.Must(os.RemoveAll(n.MarkerPath)) }

// listFiles returns the sorted paths in the replica of n that match pattern.
func (d *fileDamager) listFiles(n *Node, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(n.DataDirectory, "replica", pattern))
	d.Must(err)
	return paths
}

// listSegments returns the log segments of n that hold records, oldest first. The last is the active one.
func (d *fileDamager) listSegments(n *Node) []string {
	return slices.DeleteFunc(d.listFiles(n, "log/*.segment"), func(path string) bool {
		content, _ := os.ReadFile(path) // a running node may have deleted it
		return len(bytes.TrimRight(content, "\x00")) <= firstRecordOffset
	})
}

// findLargestFile returns the largest file in the replica of n that matches pattern.
func (d *fileDamager) findLargestFile(n *Node, pattern string) string {
	paths := d.listFiles(n, pattern)
	if len(paths) == 0 {
		d.Must(fmt.Errorf("%s has no file that matches %s", n.Name, pattern))
	}
	return slices.MaxFunc(paths, func(a, b string) int { return cmp.Compare(d.measureFiles(a), d.measureFiles(b)) })
}

// measureFiles returns the total size of the files at or below path, which may be changing.
func (d *fileDamager) measureFiles(path string) (byteCount int64) {
	d.Must(filepath.WalkDir(path, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				byteCount += info.Size()
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
	return byteCount
}

// drawOffset returns the content of a file without its trailing zeros, and a
// seeded offset in its middle half. The byte there is not zero, so it is not padding.
func (d *fileDamager) drawOffset(path string) (content []byte, offset int) {
	content, err := os.ReadFile(path)
	d.Must(err)
	content = bytes.TrimRight(content, "\x00")
	if len(content) == 0 {
		d.Must(fmt.Errorf("%s has no data to damage", path))
	}
	offset = len(content)/4 + d.Random.IntN(len(content)/2+1)
	return content, offset + slices.IndexFunc(content[offset:], func(value byte) bool { return value != 0 })
}

func (d *fileDamager) overwriteFile(path string, offset int, data []byte) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	d.Must(err)
	_, err = file.WriteAt(data, int64(offset))
	d.Must(errors.Join(err, file.Close()))
}

func (d *fileDamager) flipBit(path string) {
	content, offset := d.drawOffset(path)
	d.Logf("flipping a bit at offset %d of %s", offset, path)
	d.overwriteFile(path, offset, []byte{content[offset] ^ 1<<d.Random.IntN(8)})
}

func (d *fileDamager) truncateFile(path string) {
	_, offset := d.drawOffset(path)
	d.Must(os.Truncate(path, int64(offset)))
}

// zeroTail erases synced records from the end of a segment, so that it resembles a torn write.
func (d *fileDamager) zeroTail(path string) {
	const sectorBytes = 512
	content, offset := d.drawOffset(path)
	offset = max(firstRecordOffset, offset/sectorBytes*sectorBytes)
	d.overwriteFile(path, offset, make([]byte, len(content)-offset))
}

func (d *fileDamager) removeFile(path string) { d.Must(os.Remove(path)) }

func (d *fileDamager) findActiveSegment(n *Node) string {
	segments := d.listSegments(n)
	return segments[len(segments)-1]
}
