package parts

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Format version 2 described volumes by the names of empty files: a label and a generation on the volume, and the
// latest generation in the data directory. They count only until the first Adopt.
const (
	// ReleasedLabelPrefix begins the name of a label.
	ReleasedLabelPrefix    = "volume-"
	volumeGenerationPrefix = ".generation-"
	generationRecordPrefix = "generation-"
)

// listSuffixes returns the rest of each name in directory that begins with prefix. A failure to list shows elsewhere.
func (s *Set) listSuffixes(directory, prefix string) (suffixes []string) {
	names, _ := s.FS.List(directory)
	for _, name := range names {
		if suffix, hasPrefix := strings.CutPrefix(name, prefix); hasPrefix {
			suffixes = append(suffixes, suffix)
		}
	}
	return suffixes
}

func (s *Set) hasOwnLabel(name string) bool {
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %s %s", s.ClusterID, s.Key, name))
	return slices.Contains(s.listSuffixes(s.getPath(name), ReleasedLabelPrefix), fmt.Sprintf("%x", digest[:8]))
}

// listForeignLabels returns the names of the labels on the volume at name, unless one of them is this node's.
func (s *Set) listForeignLabels(name string) (labels []string) {
	if s.hasOwnLabel(name) {
		return nil
	}
	for _, suffix := range s.listSuffixes(s.getPath(name), ReleasedLabelPrefix) {
		labels = append(labels, ReleasedLabelPrefix+suffix)
	}
	return labels
}

// isKnownVolume reports whether this node has used the volume at name, as a label or an owner file on it shows.
func (s *Set) isKnownVolume(name string) bool {
	if s.hasOwnLabel(name) {
		return true
	}
	return name == ReplicaName && slices.ContainsFunc([]string{LogName, StateName}, func(partName string) bool {
		found, _ := s.readPart(partName)
		return found.hasOwnerFile && !s.isMounted(partName)
	})
}

// checkReleasedLabel refuses the part at path if it, or the replica around it, has the label of another node or path.
func (s *Set) checkReleasedLabel(path string) error {
	for _, name := range []string{s.FS.PathBase(path), ReplicaName} {
		if len(s.listForeignLabels(name)) > 0 {
			return fmt.Errorf("%s %w; the current one belongs to another node or path", s.getPath(name), ErrUnavailable)
		}
	}
	return nil
}

func (s *Set) findHighestGeneration(directory, prefix string) (highest uint64) {
	for _, suffix := range s.listSuffixes(directory, prefix) {
		generation, _ := strconv.ParseUint(suffix, 10, 63) // a temporary file counts as 0
		highest = max(highest, generation)
	}
	return highest
}

// checkReleasedGenerations returns ErrLost if the voter has been ready on a later copy of a volume with its log.
func (s *Set) checkReleasedGenerations() error {
	if log, err := s.readPart(LogName); err != nil || log.isEmpty || log.hasOwnerFile {
		return err
	}
	for _, name := range []string{ReplicaName, LogName} {
		actual := s.findHighestGeneration(s.getPath(name), volumeGenerationPrefix)
		expected := s.findHighestGeneration(s.DataDirectory, generationRecordPrefix+name+"-")
		if s.isMounted(name) && actual != 0 && actual < expected {
			return fmt.Errorf("%w: %s is an earlier copy, of generation %d instead of %d",
				ErrLost, s.getPath(name), actual, expected)
		}
	}
	return nil
}
