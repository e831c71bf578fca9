package node

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/delvane/peerlog/internal/storage/disk"
)

// A generation orders the copies of a volume, which random tokens cannot. It ends the name of an empty file on the
// volume and of one in the data directory. A voter increments it whenever it becomes ready, on the volume first,
// so neither a crash nor a rolled-back data directory leaves the volume's generation below the recorded one.
const (
	volumeGenerationPrefix = ".generation-" // a dot file is neither data nor a label, to any release
	generationRecordPrefix = "generation-"
)

// generationFiles lists the generations in one directory. An interrupted increment leaves several.
type generationFiles struct {
	tokenFiles
	highest uint64 // 0 if there is none
}

func (d *DataDirectory) findGenerationFiles(directory, prefix string) (generationFiles, error) {
	names, err := d.fs.List(directory)
	files := generationFiles{tokenFiles: findTokenFiles(directory, prefix, names)}
	files.tokens = slices.DeleteFunc(files.tokens, func(suffix string) bool {
		generation, err := strconv.ParseUint(suffix, 10, 63)
		if err == nil {
			files.highest = max(files.highest, generation)
		}
		return err != nil
	})
	return files, err
}

func (d *DataDirectory) readGenerations(path string) (onVolume, recorded generationFiles, err error) {
	if onVolume, err = d.findGenerationFiles(path, volumeGenerationPrefix); err == nil {
		recorded, err = d.findGenerationFiles(d.path, generationRecordPrefix+d.fs.PathBase(path)+"-")
	}
	return onVolume, recorded, err
}

func (d *DataDirectory) getGenerationPath(files generationFiles, generation uint64) string {
	return d.fs.PathJoin(files.directory, files.prefix+strconv.FormatUint(generation, 10))
}

// checkGeneration returns errVolumeMissing if the voter has been ready on a later copy of the volume at path.
func (d *DataDirectory) checkGeneration(path string) error {
	onVolume, recorded, err := d.readGenerations(path)
	if err != nil || onVolume.highest == 0 || onVolume.highest >= recorded.highest {
		return err
	}
	return fmt.Errorf("%s %w; the current one is an earlier copy (generation %d, expected %d) and may lack "+
		"acknowledged writes, so, only if the latest one is permanently gone, delete %s",
		path, errVolumeMissing, onVolume.highest, recorded.highest, d.getGenerationPath(recorded, recorded.highest))
}

// incrementGenerations outdates the earlier copies of a ready voter's volumes.
// It omits the state's volume, because the log replays onto an earlier state, or does not open with it.
func (d *DataDirectory) incrementGenerations() error {
	for _, path := range []string{d.join(replicaName), d.GetLogPath()} {
		if err := d.incrementGeneration(path); err != nil {
			return fmt.Errorf("increment the generation of %s: %w", path, err)
		}
	}
	return nil
}

func (d *DataDirectory) incrementGeneration(path string) error {
	status, err := d.readVolumeStatus(path)
	if err != nil || status.isMounted && !status.hasLatestToken() { // it may not be the volume that was opened
		return err
	}
	onVolume, recorded, err := d.readGenerations(path)
	// A part that was moved off its volume continues the count, which outdates that volume.
	if err != nil || !status.isMounted && recorded.highest == 0 {
		return err
	}
	// If the operator deleted the record to accept an earlier copy, only the clock outdates the abandoned volume.
	generation := max(onVolume.highest+1, recorded.highest+1, uint64(max(0, time.Now().UnixMilli())))
	for _, files := range []generationFiles{onVolume, recorded} {
		if err := disk.ReplaceFile(d.fs, d.getGenerationPath(files, generation), nil); err != nil {
			return err
		}
	}
	if !status.isMounted { // the recorded token would still identify that volume as the latest one
		names, err := d.fs.List(d.path)
		tokens := findTokenFiles(d.path, tokenRecordPrefix+d.fs.PathBase(path)+"-", names)
		if err := errors.Join(err, d.removeTokens(tokens)); err != nil {
			return err
		}
	}
	return d.removeTokens(recorded.tokenFiles, onVolume.tokenFiles)
}
