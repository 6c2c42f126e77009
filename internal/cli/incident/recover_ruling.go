package incident

import (
	"io/fs"
	"os"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/incident/ruling"
)

// A watchedRuling is the file of --ruling, which the trustees may amend during days of waiting for signatures.
type watchedRuling struct {
	path   string
	log    *progress.Log
	digest entry.Hash
	// read is the file as it was last read.
	read fs.FileInfo
	// next is a changed ruling that the recovery has yet to take up, or nil.
	next *ruling.Draft
}

// watchRuling takes the draft that was read from path, which is nil if there is none.
func watchRuling(path string, draft *ruling.Draft, log *progress.Log) *watchedRuling {
	w := &watchedRuling{path: path, log: log}
	if draft != nil {
		w.digest = draft.Digest()
	}
	return w
}

// hasChanged sets next if the file now holds another ruling.
func (w *watchedRuling) hasChanged() bool {
	now, err := os.Stat(w.path)
	if err != nil || !now.Mode().IsRegular() || input.IsUnchanged(now, w.read) {
		return false
	}
	w.read = now
	draft, err := input.ReadText(w.path, input.MaxEvidence, ruling.ParseDraft)
	if err != nil {
		w.log.Printf("WARNING: keeping the earlier ruling, since %v", err)
	} else if draft.Digest() != w.digest {
		w.digest, w.next = draft.Digest(), &draft
	}
	return w.next != nil
}
