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

// firstRecordOffset is where the records of a log segment begin; see docs/log-format.md.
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

// removeMarker does to a stopped node what a reboot does.
func (r *Run) removeMarker(n *Node) { r.Must(os.RemoveAll(n.MarkerPath)) }

// listFiles returns the sorted paths in the replica of n that match pattern.
func (r *Run) listFiles(n *Node, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(n.DataDirectory, "replica", pattern))
	r.Must(err)
	return paths
}

// listSegments returns the log segments of n that hold records, oldest first. The last is the active one.
func (r *Run) listSegments(n *Node) []string {
	return slices.DeleteFunc(r.listFiles(n, "log/*.segment"), func(path string) bool {
		content, _ := os.ReadFile(path) // a running node may have deleted it
		return len(bytes.TrimRight(content, "\x00")) <= firstRecordOffset
	})
}

// findLargestFile returns the largest file in the replica of n that matches pattern.
func (r *Run) findLargestFile(n *Node, pattern string) string {
	paths := r.listFiles(n, pattern)
	if len(paths) == 0 {
		r.Must(fmt.Errorf("%s has no file that matches %s", n.Name, pattern))
	}
	return slices.MaxFunc(paths, func(a, b string) int { return cmp.Compare(r.measureFiles(a), r.measureFiles(b)) })
}

// measureFiles returns the total size of the files at or below path, which may be changing.
func (r *Run) measureFiles(path string) (byteCount int64) {
	r.Must(filepath.WalkDir(path, func(_ string, entry fs.DirEntry, err error) error {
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
func (r *Run) drawOffset(path string) (content []byte, offset int) {
	content, err := os.ReadFile(path)
	r.Must(err)
	content = bytes.TrimRight(content, "\x00")
	if len(content) == 0 {
		r.Must(fmt.Errorf("%s has no data to damage", path))
	}
	offset = len(content)/4 + r.Random.IntN(len(content)/2+1)
	return content, offset + slices.IndexFunc(content[offset:], func(value byte) bool { return value != 0 })
}

func (r *Run) overwriteFile(path string, offset int, data []byte) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	r.Must(err)
	_, err = file.WriteAt(data, int64(offset))
	r.Must(errors.Join(err, file.Close()))
}

func (r *Run) flipBit(path string) {
	content, offset := r.drawOffset(path)
	r.Logf("flipping a bit at offset %d of %s", offset, path)
	r.overwriteFile(path, offset, []byte{content[offset] ^ 1<<r.Random.IntN(8)})
}

func (r *Run) truncateFile(path string) {
	_, offset := r.drawOffset(path)
	r.Must(os.Truncate(path, int64(offset)))
}

// zeroTail erases synced records from the end of a segment, so that it resembles a torn write.
func (r *Run) zeroTail(path string) {
	const sectorBytes = 512
	content, offset := r.drawOffset(path)
	offset = max(firstRecordOffset, offset/sectorBytes*sectorBytes)
	r.overwriteFile(path, offset, make([]byte, len(content)-offset))
}

func (r *Run) removeFile(path string) { r.Must(os.Remove(path)) }

func (r *Run) findActiveSegment(n *Node) string {
	segments := r.listSegments(n)
	return segments[len(segments)-1]
}
