package replica

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/trust"
)

// A round that replicas drop for a new leader's may still reach the witnesses,
// who then accept nothing else. So each replica keeps what it dropped, as a
// round's command in a file, until a later checkpoint is saved.

const (
	droppedDir  = "dropped"
	droppedPath = "/replica/dropped"
)

type droppedRounds struct {
	dir     string
	archive *archive.Archive
}

// keep stores the log's entries from size on, with their documents.
func (d *droppedRounds) keep(size uint64) error {
	log := d.archive.Log
	end := log.Size()
	if end <= size || end-size > maxLostEntries {
		return nil
	}
	from, errFrom := log.Root(size)
	to, errTo := log.Root(end)
	entries, err := log.Read(size, int(end-size), new(segment.Buffer))
	if errors.Join(errFrom, errTo, err) != nil {
		return nil // a damaged tail is no use to anyone, and must not bar its repair
	}
	rd := &round{from: checkpoint.Tree{Size: size, Root: from}, to: checkpoint.Tree{Size: end, Root: to}, entries: entries}
	for i, b := range entries {
		for _, key := range document.Needed(nil, size+uint64(i), b) {
			if data, err := d.archive.Documents.Get(key); err == nil {
				rd.documents = append(rd.documents, document.Document{Key: key, Data: data})
			}
		}
	}
	path := filepath.Join(d.dir, fmt.Sprintf("%d-%x", size, to[:]))
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(path, rd.command(), 0o600)
}

// forget deletes the rounds that start before a saved size. The witnesses
// have signed something else there, or the round was taken back.
func (d *droppedRounds) forget(saved uint64) {
	files, _ := os.ReadDir(d.dir)
	for _, f := range files {
		var from uint64
		if _, err := fmt.Sscanf(f.Name(), "%d-", &from); err != nil || from < saved {
			_ = os.Remove(filepath.Join(d.dir, f.Name())) // the next save tries again
		}
	}
}

// list encodes the commands of all the rounds that are kept.
func (d *droppedRounds) list() []byte {
	var commands [][]byte
	files, _ := os.ReadDir(d.dir)
	for _, f := range files {
		if b, err := os.ReadFile(filepath.Join(d.dir, f.Name())); err == nil {
			commands = append(commands, b)
		}
	}
	return appendList(nil, commands)
}

// parseDropped returns the sound rounds in what list gave, here or at a peer.
func parseDropped(list []byte) (rounds []*round) {
	for _, command := range readList(new(codec.NewReader(list))) {
		if len(command) == 0 || command[0] != commandRound {
			continue
		}
		if rd, err := parseRound(command[1:]); err == nil {
			rounds = append(rounds, rd)
		}
	}
	return rounds
}

// records returns the epoch records that the kept rounds log, oldest first and unchecked.
func (d *droppedRounds) records() []*trust.Record {
	var files [][]byte
	for _, rd := range parseDropped(d.list()) {
		var file []byte
		for _, b := range rd.entries {
			slice, more, isPart := entry.ParseEpochPart(b)
			if file = append(file, slice...); isPart && !more {
				files, file = append(files, file), nil
			}
		}
	}
	records := archive.ParseRecords(files)
	slices.SortFunc(records, func(a, b *trust.Record) int { return cmp.Compare(a.Epoch, b.Epoch) })
	return records
}

func (d *droppedRounds) serve(w http.ResponseWriter, _ *http.Request) {
	_, _ = w.Write(d.list()) // the caller checks it against a tree
}
