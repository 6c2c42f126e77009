package delivery

import (
	"archive/tar"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"strconv"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/peer"
	"meridian.example/cadastre/internal/progress"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// A Sender delivers one seed. With no replicas it does nothing. Its methods are for one goroutine at a time.
type Sender struct {
	caller
	replicas []peer.Member
	log      *progress.Log

	// waiting returns the replicas that answered at the start.
	waiting func() []peer.Member
	sending sync.WaitGroup
	// started is set once the seed's state is on its way. preview is on its way, and may become it.
	started       bool
	preview       *state.Preview
	cancelPreview func()
}

// NewSender starts asking the replicas whether they are waiting, so that the
// operator hears of a mistake while there is still time to mend it.
func NewSender(ctx context.Context, logKey *sig.PrivateKey, replicas []peer.Member, log *progress.Log) *Sender {
	s := &Sender{caller: caller{key: logKey}, replicas: replicas, log: log}
	ask := func(m peer.Member) error {
		_, err := s.post(ctx, m, readyPath, nil, nil, hopPatience)
		return s.unlessSeeded(ctx, m, err)
	}
	s.waiting = sync.OnceValue(func() (waiting []peer.Member) {
		// By the end of a replay these connections may be dead, and nothing would show it.
		defer s.close()
		for i, err := range each(replicas, ask) {
			if err == nil {
				waiting = append(waiting, replicas[i])
			} else if !errors.Is(err, errSeeded) {
				log.Printf("the replica at %s is not waiting for this seed, and will be tried again at the end: %v", replicas[i].Addr, err)
			}
		}
		return waiting
	})
	s.sending.Go(func() { s.waiting() })
	return s
}

var errSeeded = errors.New("it has the seed already")

// unlessSeeded returns errSeeded if that is why a call failed, and otherwise the call's error.
func (s *Sender) unlessSeeded(ctx context.Context, m peer.Member, failure error) error {
	if failure == nil || errors.Is(failure, errStalled) {
		return failure
	}
	if _, err := s.post(ctx, m, SeededPath, nil, nil, hopPatience); err != nil {
		return failure
	}
	return errSeeded
}

// StartPreview starts sending a state that is likely to become the seed's, in place of any earlier one.
func (s *Sender) StartPreview(ctx context.Context, p *state.Preview) {
	s.dropPreview()
	ctx, cancel := context.WithCancel(ctx)
	s.preview, s.cancelPreview = p, cancel
	s.sending.Go(func() {
		defer cancel()
		defer context.AfterFunc(ctx, p.Abandon)()
		s.spread(ctx, rand.Text(), p.WriteSnapshot)
	})
}

func (s *Sender) dropPreview() {
	if s.preview != nil {
		s.cancelPreview()
		s.preview = nil
		s.Wait()
	}
}

// StartState starts sending the seed's state ahead of its other files, or what a preview left of it.
func (s *Sender) StartState(ctx context.Context, recovered *state.State) {
	if s.preview != nil && s.preview.Settle(recovered) {
		s.started, s.preview = true, nil
		return
	}
	s.start(ctx, entry.Hash(recovered.Root()).String(), recovered.WriteSnapshot)
}

func (s *Sender) start(ctx context.Context, snapshot string, write func(io.Writer) error) {
	s.dropPreview()
	s.started = true
	s.sending.Go(func() { s.spread(ctx, snapshot, write) })
}

func (s *Sender) spread(ctx context.Context, snapshot string, write func(io.Writer) error) {
	if len(s.waiting()) == 0 {
		return
	}
	err := s.sendState(ctx, s.waiting(), snapshot, 0, write)
	if err == nil {
		s.log.Printf("sent the state to the waiting replicas")
	} else if ctx.Err() == nil {
		s.log.Printf("some replicas missed a part of the state, and will get it directly: %v", err)
	}
}

// Wait returns once nothing is being sent. Cancel the context to hasten that.
func (s *Sender) Wait() { s.sending.Wait() }

// Finish delivers the complete seed in dir, whose state has this root. It returns
// the addresses of the replicas that neither took it nor had it.
func (s *Sender) Finish(ctx context.Context, dir string, root entry.Hash) (missed []string) {
	defer s.close()
	if !s.started {
		s.start(ctx, root.String(), storedState(dir))
	}
	deliver := func(m peer.Member) error {
		err := s.unlessSeeded(ctx, m, s.finishOne(ctx, m, dir, root.String()))
		if errors.Is(err, errSeeded) {
			s.log.Printf("the replica at %s has the seed already", m.Addr)
			return nil
		}
		if err != nil {
			s.log.Printf("the seed was not delivered to %s: %v", m.Addr, err)
		} else {
			s.log.Printf("delivered the seed to %s", m.Addr)
		}
		return err
	}
	for i, err := range each(s.replicas, deliver) {
		if err != nil {
			missed = append(missed, s.replicas[i].Addr)
		}
	}
	return missed
}

func (s *Sender) finishOne(ctx context.Context, to peer.Member, dir, root string) error {
	query := url.Values{"root": {root}}
	files, w := io.Pipe()
	go func() { _ = w.CloseWithError(writeFiles(w, dir)) }()
	defer files.Close()
	if _, err := s.post(ctx, to, filesPath, query, files, directPatience); err != nil {
		return err
	}
	// A replica with a seed passes on no more pieces.
	s.Wait()
	missing, err := s.post(ctx, to, completePath, query, nil, directPatience)
	if err != nil || missing == "" {
		return err
	}
	first, _ := strconv.Atoi(missing) // or else all of it
	unsent := s.sendState(ctx, []peer.Member{to}, root, first, storedState(dir))
	// Even after a failure, since this has the replica drop a state that it could not take.
	missing, err = s.post(ctx, to, completePath, query, nil, directPatience)
	if err == nil && missing != "" {
		return fmt.Errorf("sending the state: %w", cmp.Or(unsent, errors.New("the replica still lacks some of it")))
	}
	return err
}

// storedState writes the snapshot of the seed in dir.
func storedState(dir string) func(io.Writer) error {
	return func(w io.Writer) error {
		snapshot, err := os.Open(archive.StatePath(dir))
		if err != nil {
			return err
		}
		defer snapshot.Close()
		return copyFrom(snapshot)(w)
	}
}

// writeFiles writes all of a seed but its state as a tar file.
func writeFiles(w io.Writer, dir string) error {
	out, seed := tar.NewWriter(w), os.DirFS(dir)
	err := fs.WalkDir(seed, ".", func(name string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() || name == archive.StatePath("") {
			return err
		}
		f, err := seed.Open(name)
		if err != nil {
			return err
		}
		defer f.Close()
		info, err := f.Stat()
		if err != nil {
			return err
		}
		if err := out.WriteHeader(&tar.Header{Name: name, Size: info.Size(), Mode: int64(info.Mode().Perm())}); err != nil {
			return err
		}
		return copyFrom(f)(out)
	})
	if err != nil {
		return err
	}
	return out.Close()
}
