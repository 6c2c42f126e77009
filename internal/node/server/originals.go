package server

import (
	"sync"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/reading"
	"meridian.example/cadastre/notice"
)

// originalsAt reads each original once for a checkpoint, so that no flood of queries reaches the disk.
func (s *Server) originalsAt(v *Served) reading.Originals {
	var reads sync.Map
	return func(stamp entry.Stamp) ([]byte, []checkpoint.Hash) {
		read, _ := reads.LoadOrStore(stamp, sync.OnceValues(func() ([]byte, []checkpoint.Hash) {
			if !notice.IsDraft(v.Chain, stamp) {
				return nil, nil
			}
			logged, err := s.readEntry(v, stamp.Seq)
			if err != nil {
				return nil, nil
			}
			proof, err := s.proveEntry(v, stamp.Seq)
			if err != nil || v.signed.Includes(stamp.Seq, logged, proof) != nil {
				return nil, nil
			}
			return logged, proof
		}))
		return read.(func() ([]byte, []checkpoint.Hash))()
	}
}
