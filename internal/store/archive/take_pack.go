package archive

import (
	"errors"
	"io"

	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// TakePack stores those documents of a pack that the log names, and that are not erased. It passes over any others.
func (a *Archive) TakePack(pack io.Reader) error {
	var unread error
	batch, filter := a.Documents.NewBatch(), a.servable(0, segment.Size)
	err := document.ReadPack(pack, func(k document.Key, data []byte) {
		if first := k.Index - k.Index%segment.Size; first != filter.first { // one filter for the whole log would fill the memory
			filter = a.servable(first, first+segment.Size)
		}
		if filter.allows(k) {
			batch.Add(k, data)
		} else if filter.unread != nil {
			unread = filter.unread
		}
	})
	return errors.Join(err, unread, batch.Flush())
}
