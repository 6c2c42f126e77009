package provenlog

import (
	"cmp"
	"context"
	"path/filepath"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/provenlog/tail"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
)

// tailBatch is how many bytes of documents wait in memory for one flush.
const tailBatch = 16 << 20

// TailDocumentsDir returns where the documents of the tail in dir are kept. It is an archive with
// an empty log, so that audits, seeds and replicas read it as they do any other copy.
func TailDocumentsDir(dir string) string { return filepath.Join(dir, "tail-documents") }

// UnkeptTailDocuments returns the Sorted keys of the documents that t names, and dir lacks.
func UnkeptTailDocuments(t *tail.Tail, dir string) []document.Key {
	var keys []document.Key
	for i, e := range t.Entries {
		keys = document.Needed(keys, t.First+uint64(i), e)
	}
	kept := document.NewDir(archive.DocumentDir(TailDocumentsDir(dir)))
	return slices.DeleteFunc(document.Sorted(keys), func(k document.Key) bool {
		_, err := kept.Get(k)
		return err == nil
	})
}

// KeepTailDocuments saves in dir the documents that t names, and counts those that no copy gave.
func (c *Copies) KeepTailDocuments(ctx context.Context, t *tail.Tail, dir string) (lacking int, err error) {
	keys := UnkeptTailDocuments(t, dir)
	if len(keys) == 0 {
		return 0, nil
	}
	if err := archive.Create(TailDocumentsDir(dir)); err != nil {
		return 0, err
	}
	store, err := document.Open(archive.DocumentDir(TailDocumentsDir(dir)))
	if err != nil {
		return 0, err
	}
	var mu sync.Mutex
	var batch []document.Document
	var size int
	lacking = len(keys)
	c.Documents().Fetch(ctx, keys, func(int) bool { return false }, true, func(k document.Key, data []byte) {
		mu.Lock()
		defer mu.Unlock()
		lacking--
		batch = append(batch, document.Document{Key: k, Data: slices.Clone(data)})
		size += len(data)
		if size >= tailBatch {
			err = cmp.Or(err, store.Put(batch...))
			batch, size = nil, 0
		}
	})
	return lacking, cmp.Or(err, store.Put(batch...))
}
