package archive

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/store/archive/segment"
)

const (
	markerName     = "archive"
	epochsName     = "epochs"
	checkpointName = "checkpoint"
	copiesName     = "copies"

	// maxRecords bounds all of an archive's epoch records together, in bytes.
	maxRecords = 256 << 20
)

var (
	marker = durable.Stamp("cadastre archive 1")
	// rules4Marker stands for the same layout. Releases up to 0.14.0 wrote it, to keep 0.4.0 out.
	rules4Marker = durable.Stamp("cadastre archive 4")
)

// LogDir returns where the archive in dir keeps its log.
func LogDir(dir string) string { return filepath.Join(dir, "log") }

// DocumentDir returns where it keeps its documents.
func DocumentDir(dir string) string { return filepath.Join(dir, "documents") }

// IndexDir returns where a node keeps its index for history.
func IndexDir(dir string) string { return filepath.Join(dir, "history") }

// StatePath returns where it keeps its state snapshot. The file may be shared
// by hard link, so replace it with durable.Create.
func StatePath(dir string) string { return filepath.Join(dir, "state") }

// Exists reports whether dir holds an archive, however damaged.
func Exists(dir string) bool {
	_, noMarker := os.Stat(filepath.Join(dir, markerName))
	_, noLog := os.Stat(LogDir(dir))
	return noMarker == nil || noLog == nil
}

// readFile reads a file that may be on a suspect disk.
func readFile(path string, limit int64) ([]byte, error) {
	f, info, err := segment.OpenRegular(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if info.Size() > limit {
		return nil, fmt.Errorf("%s has %d bytes; the limit is %d", path, info.Size(), limit)
	}
	return io.ReadAll(io.LimitReader(f, limit))
}

// ErrVersion marks an archive that may be sound, and that this release does not read.
var ErrVersion = errors.New("has an unknown version")

func checkMarker(dir string) (present bool, err error) {
	b, _ := readFile(filepath.Join(dir, markerName), 1024)
	if string(b) == rules4Marker {
		return true, nil
	}
	if durable.OtherStamp(b, marker) {
		return false, fmt.Errorf("the archive in %s %w; use the release that wrote it", dir, ErrVersion)
	}
	return string(b) == marker, nil
}

// Create makes the layout in dir, or whatever it lacks.
func Create(dir string) error {
	present, err := checkMarker(dir)
	if err == nil {
		err = errors.Join(
			durable.MkdirAll(LogDir(dir), 0o755),
			durable.MkdirAll(DocumentDir(dir), 0o700),
			durable.MkdirAll(filepath.Join(dir, epochsName), 0o755))
	}
	if err != nil || present {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, markerName), []byte(marker), 0o644)
}

func recordPath(dir string, number uint64) string {
	return filepath.Join(dir, epochsName, fmt.Sprintf("%06d.record", number))
}

// PutRecord durably stores the record of an epoch, numbered from 1.
func PutRecord(dir string, number uint64, record []byte) error {
	return durable.WriteFile(recordPath(dir, number), record, 0o644)
}

// ReadRecords returns the records of epochs 1, 2 and so on, up to the first
// that cannot be read.
func ReadRecords(dir string) [][]byte {
	records, _ := readRecords(dir)
	return records
}

// readRecords is ReadRecords, and also returns why the next one could not be read.
func readRecords(dir string) (records [][]byte, next error) {
	for room := int64(maxRecords); ; {
		b, err := readFile(recordPath(dir, uint64(len(records))+1), room)
		if err != nil {
			return records, err
		}
		records = append(records, b)
		room -= int64(len(b))
	}
}

// PutCheckpoint durably stores the newest fully cosigned checkpoint.
func PutCheckpoint(dir string, note []byte) error {
	return durable.WriteFile(filepath.Join(dir, checkpointName), note, 0o644)
}

// ReadCheckpoint returns the stored checkpoint, or nil.
func ReadCheckpoint(dir string) []byte {
	b, _ := readFile(filepath.Join(dir, checkpointName), checkpoint.MaxNoteBytes)
	return b
}
