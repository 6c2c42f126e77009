package delivery

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"sync"

	"github.com/klauspost/compress/s2"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/peer"
	"meridian.example/cadastre/internal/progress"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// A Sender delivers one seed. With no replicas it does nothing.
type Sender struct {
	key      *sig.PrivateKey
	replicas []peer.Member
	log      *progress.Log

	// waiting returns the replicas that answered at the start.
	waiting func() []peer.Member
	sending sync.WaitGroup
}

// NewSender starts asking the replicas whether they are waiting, so that the
// operator hears of a mistake while there is still time to mend it.
func NewSender(ctx context.Context, logKey *sig.PrivateKey, replicas []peer.Member, log *progress.Log) *Sender {
	s := &Sender{key: logKey, replicas: replicas, log: log}
	s.waiting = sync.OnceValue(func() (waiting []peer.Member) {
		for i, err := range s.each(func(m peer.Member) error { return post(ctx, logKey, m, readyPath, nil, nil, hopPatience) }) {
			if err != nil {
				log.Printf("the replica at %s is not waiting for this seed, and will be tried again at the end: %v", replicas[i].Addr, err)
			} else {
				waiting = append(waiting, replicas[i])
			}
		}
		return waiting
	})
	s.sending.Go(func() { s.waiting() })
	return s
}

// each calls f for all the replicas at once.
func (s *Sender) each(f func(peer.Member) error) []error {
	errs := make([]error, len(s.replicas))
	var calls sync.WaitGroup
	for i, m := range s.replicas {
		calls.Go(func() { errs[i] = f(m) })
	}
	calls.Wait()
	return errs
}

// StartState starts sending the seed's state ahead of its other files.
func (s *Sender) StartState(ctx context.Context, recovered *state.State) {
	s.sending.Go(func() {
		chain := s.waiting()
		if len(chain) == 0 {
			return
		}
		err := fanOut(compressed(recovered.WriteSnapshot), func(r io.Reader) error { return postState(ctx, s.key, chain, r, hopPatience) })
		if err == nil {
			s.log.Printf("sent the state to the waiting replicas")
		} else if ctx.Err() == nil {
			s.log.Printf("the state did not get through the replica at %s, so it will be sent to each: %v", chain[0].Addr, err)
		}
	})
}

func compressed(produce func(io.Writer) error) func(io.Writer) error {
	return func(w io.Writer) error {
		z := s2.NewWriter(w)
		err := produce(z)
		return errors.Join(err, z.Close())
	}
}

// Wait returns once nothing is being sent. Cancel the context to hasten that.
func (s *Sender) Wait() { s.sending.Wait() }

// Finish delivers the complete seed in dir, whose state has this root. It returns
// the addresses of the replicas that did not take it.
func (s *Sender) Finish(ctx context.Context, dir string, root entry.Hash) (missed []string) {
	s.Wait()
	for i, err := range s.each(func(m peer.Member) error { return s.finishOne(ctx, m, dir, root) }) {
		if address := s.replicas[i].Addr; err != nil {
			s.log.Printf("the seed was not delivered to %s: %v", address, err)
			missed = append(missed, address)
		} else {
			s.log.Printf("delivered the seed to %s", address)
		}
	}
	return missed
}

func (s *Sender) finishOne(ctx context.Context, to peer.Member, dir string, root entry.Hash) error {
	sendFiles := func() error {
		return fanOut(func(w io.Writer) error { return writeFiles(w, dir) }, func(r io.Reader) error {
			return post(ctx, s.key, to, filesPath, url.Values{"root": {root.String()}}, r, directPatience)
		})
	}
	if err := sendFiles(); !errors.Is(err, errNoState) {
		return err
	}
	snapshot, err := os.Open(archive.StatePath(dir))
	if err != nil {
		return err
	}
	defer snapshot.Close()
	err = fanOut(compressed(copyFrom(snapshot)), func(r io.Reader) error { return postState(ctx, s.key, []peer.Member{to}, r, directPatience) })
	if err != nil {
		return fmt.Errorf("sending the state: %w", err)
	}
	return sendFiles()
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
