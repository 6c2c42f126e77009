package delivery

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
)

// documentsPatience allows for a replica that must fetch the entries which name the documents.
const documentsPatience = time.Minute

// SendDocuments gives running replicas the documents of the first size entries, as far as the seed in dir has them.
// It fails only if no replica took them, since the others fetch them from one that did.
func (s *Sender) SendDocuments(ctx context.Context, dir string, size uint64) error {
	defer s.close()
	errs := each(s.lanes.all, func(l *lane) error {
		body, w := io.Pipe()
		defer body.Close()
		go func() {
			pack := document.NewWriter(w)
			err := document.NewDir(archive.DocumentDir(dir)).Scan(0, size, func(k document.Key, data []byte) { pack.Add(document.Document{Key: k, Data: data}) })
			_ = w.CloseWithError(errors.Join(err, pack.Flush())) // which cannot fail
		}()
		_, err := s.post(ctx, l.Member, call{path: DocumentsPath, body: body, patience: documentsPatience})
		return err
	})
	if slices.Contains(errs, nil) {
		return nil
	}
	return errors.Join(errs...)
}
