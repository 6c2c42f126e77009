package worker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/store/archive"
)

// New replicas load a suspect's state file, as a hint, while the log is replayed. A coordinator with no copy reads one from a worker.

// A stateFile describes that of a disk. Its Size is 0 if there is none.
type stateFile struct {
	Size     int64
	Modified time.Time
}

func describeStateFile(dir string) stateFile {
	info, err := os.Stat(archive.StatePath(dir))
	if err != nil || !info.Mode().IsRegular() {
		return stateFile{}
	}
	return stateFile{info.Size(), info.ModTime()}
}

// One connection carries too little, so the file is read in pieces, several at once.
const statePiece, statePiecesAtOnce = 1 << 20, 6

// NewestState returns what writes the newest state file on any worker's disk, or nil. The pool may be nil.
func (p *Pool) NewestState() func(context.Context, io.Writer) error {
	if p == nil {
		return nil
	}
	var newest stateFile
	var write func(context.Context, io.Writer) error
	for _, m := range p.members {
		for disk, d := range m.Disks {
			if d.State.Size > 0 && (write == nil || d.State.Modified.After(newest.Modified)) {
				newest, write = d.State, func(ctx context.Context, w io.Writer) error { return m.copyState(ctx, w, disk) }
			}
		}
	}
	return write
}

func (m *member) copyState(ctx context.Context, w io.Writer, disk int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(statePiecesAtOnce)
	written := make(chan struct{})
	close(written)
	for at := int64(0); at < m.Disks[disk].State.Size; at += statePiece {
		turn, done := written, make(chan struct{})
		written = done
		group.Go(func() error {
			resp, err := m.open(ctx, fmt.Sprint(statePath, disk, "/", at), nil)
			if err != nil {
				return err
			}
			defer resp.Body.Close()
			piece := spareBuffers.Get().(*[]byte)
			defer spareBuffers.Put(piece)
			if *piece, err = readBody(resp.Body, resp.ContentLength, *piece); err != nil {
				return err
			}
			if err := await(ctx, turn); err != nil {
				return err
			}
			if _, err = w.Write(*piece); err == nil {
				close(done)
			}
			return err
		})
		if ctx.Err() != nil { // a suspect file may have any length
			return errors.Join(ctx.Err(), group.Wait())
		}
	}
	return group.Wait()
}

func (s *Server) serveState(w http.ResponseWriter, r *http.Request) error {
	disk, badDisk := number(r, "disk", len(s.Sources))
	at, badOffset := number(r, "offset", math.MaxInt)
	if err := errors.Join(badDisk, badOffset); err != nil {
		return err
	}
	file, _, err := durable.OpenRegular(archive.StatePath(s.Sources[disk]))
	if err != nil {
		return err
	}
	defer file.Close()
	piece := make([]byte, statePiece)
	n, err := file.ReadAt(piece, int64(at))
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	return reply(w, piece[:n])
}
