package recovery

import (
	"context"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/documents"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/trust"
)

// addDocuments gives a new seed the erasures, and the restored documents that are at hand.
func addDocuments(ctx context.Context, seed *archive.Seed, record *trust.Record, result *audit.Result) {
	for _, doc := range result.Findings.Documents.Erased {
		seed.Erased = append(seed.Erased, doc.Key())
	}
	// If entries are given up, only the Finish step knows which documents those had erased.
	if len(result.Findings.Documents.Restored) > seedDocumentCount || record.GivesUp() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, seedDocumentTime)
	defer cancel()
	seed.Documents = result.Documents.FetchRestored(ctx, result.Findings, seedDocumentBytes, true)
}

// keepAllDocuments puts in the seed in dir every document that its copies will not give, if no mirror was bound to keep
// them. That cannot wait until writes have resumed: the old replicas are then shut down, and serve no key of the new epoch.
func (w *seedWriter) keepAllDocuments(ctx context.Context, fenced *trust.Chain, result *audit.Result, dir string, copies []string) error {
	if fenced.Current().Config.Mirrors.Quorum > 0 {
		return nil
	}
	w.log.Printf("with no mirrors, the seed must have every document that is in no directory")
	store, err := document.Open(archive.DocumentDir(dir))
	if err != nil {
		return err
	}
	directories := reach(slices.DeleteFunc(slices.Clone(copies), archive.IsURL))
	_, err = result.Documents.HandOn(ctx, result.Findings, result.Log.Again(), documents.Handover{
		Reachable: directories.has, Put: func(docs []document.Document) error { return store.Put(docs...) },
	})
	return err // the Finish step seeks any that are left
}

// unsavedDocuments fetches those of the head's last entries, if a node that was given as a source has entries which no
// quorum of mirrors is shown to hold. It may be an old replica, which is about to be shut down, and the only one with them.
func (w *seedWriter) unsavedDocuments(ctx context.Context, fenced *trust.Chain, result *audit.Result, erased []document.Key) (docs []document.Document) {
	span := unsavedSpan(fenced, result)
	isBrought := func(src *provenlog.Source) bool {
		return src.Remote && src.Size() > span.First && slices.Contains(w.given, src.Name())
	}
	if !slices.ContainsFunc(result.Copies.Opened, isBrought) {
		return nil
	}
	var keys []document.Key
	reader := result.Head.Tree.NewReader()
	for index := span.First; index < min(span.End, span.First+maxUnsavedEntries); index++ {
		keys = document.Needed(keys, index, reader.Entry(index))
	}
	keys = slices.DeleteFunc(document.Sorted(keys), func(k document.Key) bool { return slices.Contains(erased, k) })
	var mu sync.Mutex
	size := 0
	result.Copies.Documents().Fetch(ctx, keys, func(int) bool { return false }, true, func(k document.Key, data []byte) {
		mu.Lock()
		defer mu.Unlock()
		if size += len(data); size <= maxSeedDocuments {
			docs = append(docs, document.Document{Key: k, Data: slices.Clone(data)})
		}
	})
	if len(docs) < len(keys) {
		w.log.Printf("WARNING: the seed lacks %d documents of the last entries, so keep the old replicas' disks", len(keys)-len(docs))
	}
	return docs
}
