package delivery

import (
	"archive/tar"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"slices"
	"strconv"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/parallel"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// A Sender delivers one seed. With no replicas it does nothing. Its methods are for one goroutine at a time.
type Sender struct {
	caller
	replicas []peer.Member
	log      *progress.Log

	steps parallel.Queue
	// waiting has the replicas that answered a call, and have not stalled since. Only steps use it.
	waiting []peer.Member
	// hinted says that they may hold a hint. Only steps use it.
	hinted bool
	// started is set once the seed's state is on its way. preview is on its way, and may become it.
	started bool
	preview *state.Preview
	// cancelGuess ends the sending of a hint or a preview.
	cancelGuess func()
}

// NewSender starts asking the replicas whether they are waiting, so that the
// operator hears of a mistake while there is still time to mend it.
func NewSender(ctx context.Context, logKey *sig.PrivateKey, replicas []peer.Member, log *progress.Log) *Sender {
	s := &Sender{caller: caller{key: logKey}, replicas: replicas, log: log, cancelGuess: func() {}}
	s.CallAbsent(ctx)
	return s
}

// CallAbsent starts asking those that were not waiting whether they are now, so that later states go to them too.
func (s *Sender) CallAbsent(ctx context.Context) {
	ask := func(m peer.Member) error {
		_, err := s.post(ctx, m, readyPath, nil, nil, hopPatience)
		return s.unlessSeeded(ctx, m, err)
	}
	s.step(func() {
		absent := slices.DeleteFunc(slices.Clone(s.replicas), func(m peer.Member) bool { return slices.Contains(s.waiting, m) })
		for i, err := range each(absent, ask) {
			if err == nil {
				s.waiting = append(s.waiting, absent[i])
			} else if !errors.Is(err, errSeeded) {
				s.log.Printf("the replica at %s is not waiting for this seed, and will be tried again at the end: %v", absent[i].Addr, err)
			}
		}
	})
}

// step does work in the background, after the steps before it.
func (s *Sender) step(work func()) {
	s.steps.Add(func() {
		work()
		s.close() // by the next step these connections may be dead, and nothing would show it
	})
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

// Wait returns once nothing is being sent. Cancel the context to hasten that.
func (s *Sender) Wait() { s.steps.Wait() }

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
		snapshot, _, err := durable.OpenRegular(archive.StatePath(dir))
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
