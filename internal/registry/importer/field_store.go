package importer

import (
	"slices"
	"sync/atomic"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spill"
)

// Fields are written a page at a time. Those beyond fieldRoom go to a temporary file.
const fieldPage, fieldRoom = 1 << 20, 32 << 20

// A fieldStore holds the objects' fields, which are nearly all of a dump, until every file has been checked against the others.
type fieldStore struct {
	bytes *spill.Bytes
	pages []int64 // their offsets
	open  []byte  // the next page
	// failure is the first of the disk. Nothing that get has returned since counts.
	failure atomic.Pointer[error]
}

// storedFields is where a fieldStore has some.
type storedFields struct{ page, start, length uint32 }

func newFieldStore(room int64) *fieldStore { return &fieldStore{bytes: spill.NewBytes("", room)} }

func (s *fieldStore) put(fields entry.Fields) storedFields {
	if len(s.open) >= fieldPage {
		offset, err := s.bytes.Append(s.open)
		s.pages, s.open = append(s.pages, offset), s.open[:0]
		s.note(err)
	}
	at := storedFields{uint32(len(s.pages)), uint32(len(s.open)), uint32(len(fields))}
	s.open = append(s.open, fields...)
	return at
}

// get may run beside other gets.
func (s *fieldStore) get(at storedFields) entry.Fields {
	if int(at.page) == len(s.pages) {
		return slices.Clone(s.open[at.start:][:at.length])
	}
	if s.err() != nil {
		return nil
	}
	fields := make(entry.Fields, at.length)
	if _, err := s.bytes.ReadAt(fields, s.pages[at.page]+int64(at.start)); err != nil {
		s.note(err)
		return nil
	}
	return fields
}

func (s *fieldStore) note(err error) {
	if err != nil {
		s.failure.CompareAndSwap(nil, &err)
	}
}

func (s *fieldStore) err() error {
	if err := s.failure.Load(); err != nil {
		return *err
	}
	return nil
}
