package replica

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/codec"
	"meridian.example/cadastre/internal/durable"
)

// A round that replicas drop for a new leader's may still reach the witnesses,
// who then accept nothing else. So each replica keeps what it dropped, as a
// round's command in a file, until a later checkpoint is saved.

const (
	droppedDir  = "dropped"
	droppedPath = "/replica/dropped"
)

// keepDropped stores the log's entries from size on, with their documents.
func (r *Replica) keepDropped(size uint64) error {
	log := r.archive.Log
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
			if data, err := r.archive.Documents.Get(key); err == nil {
				rd.documents = append(rd.documents, document.Document{Key: key, Data: data})
			}
		}
	}
	path := filepath.Join(r.cfg.Dir, droppedDir, fmt.Sprintf("%d-%x", size, to[:]))
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(path, rd.command(), 0o600)
}

// forgetDropped deletes the rounds that start before a saved size. The witnesses
// have signed something else there, or the round was taken back.
func (r *Replica) forgetDropped(saved uint64) {
	files, _ := os.ReadDir(filepath.Join(r.cfg.Dir, droppedDir))
	for _, f := range files {
		var from uint64
		if _, err := fmt.Sscanf(f.Name(), "%d-", &from); err != nil || from < saved {
			_ = os.Remove(filepath.Join(r.cfg.Dir, droppedDir, f.Name())) // the next save tries again
		}
	}
}

// listDropped encodes the commands of all the rounds that are kept.
func (r *Replica) listDropped() []byte {
	var commands [][]byte
	files, _ := os.ReadDir(filepath.Join(r.cfg.Dir, droppedDir))
	for _, f := range files {
		if b, err := os.ReadFile(filepath.Join(r.cfg.Dir, droppedDir, f.Name())); err == nil {
			commands = append(commands, b)
		}
	}
	return appendList(nil, commands)
}

func (r *Replica) serveDropped(w http.ResponseWriter, _ *http.Request) {
	_, _ = w.Write(r.listDropped()) // the caller checks it against a tree
}

// findDropped returns the entries that take the log from a saved size to tree,
// and any documents, if a replica has dropped them.
func (r *Replica) findDropped(ctx context.Context, saved uint64, tree checkpoint.Tree) *lostRound {
	if own := r.pickDropped(r.listDropped(), saved, tree); own != nil {
		return own
	}
	ctx, cancel := context.WithTimeout(ctx, r.group.Patience(surveyTimeout))
	defer cancel()
	var asks []askForRound
	for _, id := range r.group.Others() {
		asks = append(asks, askForRound{r.group.URL(id) + droppedPath, func(ctx context.Context) *lostRound {
			list, _ := r.group.Client(id).Call(ctx, droppedPath, nil) // what came is checked
			return r.pickDropped(list, saved, tree)
		}})
	}
	found, _ := r.askAll(ctx, saved, tree, asks)
	return found
}

// pickDropped is findDropped in one replica's list.
func (r *Replica) pickDropped(list []byte, saved uint64, tree checkpoint.Tree) *lostRound {
	for _, command := range readList(new(codec.NewReader(list))) {
		if len(command) == 0 || command[0] != commandRound {
			continue
		}
		rd, err := parseRound(command[1:])
		if err != nil || rd.from.Size > saved || rd.to.Size < tree.Size {
			continue
		}
		if entries := rd.entries[saved-rd.from.Size : tree.Size-rd.from.Size]; r.growsTo(saved, entries, tree) {
			return &lostRound{entries, slices.DeleteFunc(rd.documents, func(d document.Document) bool { return !d.Matches(d.Data) })}
		}
	}
	return nil
}
