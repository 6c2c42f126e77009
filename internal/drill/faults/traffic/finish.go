package traffic

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/promises"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

var web = &http.Client{Timeout: 20 * time.Second}

// entriesAtOnce bounds the memory that copies of a long log take while they are read back.
const entriesAtOnce = 4 << 20

var errOutOfFiles = errors.New("the load ran out of open files, so it shows nothing of the registry: raise ulimit -n, or lower the rate")

// Finish ends the load and reads back what every node holds. No fault may be in
// force. With a key that may read the mirrors' documents, those are read too.
// Liars are witnesses whose history is not to be judged.
func (l *Load) Finish(ctx context.Context, documentKey *sig.PrivateKey, liars ...string) error {
	calm := l.Calm(ctx)
	l.Close()
	if l.outOfFiles.Load() {
		return errOutOfFiles
	}
	patience := Patience
	if !calm {
		patience = 0 // That is a violation already. What is left may still show why.
	}

	last, err := l.newUser("client-"+l.name+"-last", l.options.Chain.Current().Config.Replicas)
	if err != nil {
		return err
	}
	c := last.client.Load()
	defer c.Close()
	if err := persist(ctx, patience, func() error { return l.lastWord(ctx, last) }); err != nil {
		l.recorder.Saw(promises.Progress, "the last change was not saved: %v", err)
	}
	failures := map[string]error{}
	for _, server := range slices.Concat(last.options.Replicas, l.options.Followers) {
		if failures[server] = l.readState(ctx, patience, last.name, server); failures[server] != nil {
			patience = 0 // as above
		}
	}
	head, err := c.Refresh(ctx)
	if err != nil {
		l.recorder.Saw(promises.Progress, "no replica answers at the end: %v", err)
		return ctx.Err()
	}
	chain := c.Chain()
	l.recorder.With(func(r *promises.Record) { r.Epochs = chain.Records(1) })
	l.readWitnesses(ctx, patience, chain, head.Number, liars)
	var readers sync.WaitGroup
	places := make(chan struct{}, max(1, entriesAtOnce/head.Tree.Size))
	read := func(url string, documents documentSource) {
		readers.Go(func() {
			// A node that waits for a place must not gain that time to catch up, so it shows everything first.
			count, failure := l.awaitCopy(ctx, patience, url, head.Tree.Size, documents)
			places <- struct{}{}
			defer func() { <-places }()
			l.readCopy(ctx, patience, promises.Copy{Node: url, Documents: count}, head.Tree.Size, errors.Join(failures[url], failure))
		})
	}
	for _, replica := range last.options.Replicas {
		read(replica, l.replicaDocuments(ctx, last.name, replica))
	}
	for _, follower := range l.options.Followers {
		read(follower, nil)
	}
	for _, mirror := range chain.Current().Config.Mirrors.Members {
		read(mirror.URL, mirrorDocuments(ctx, mirror.URL, documentKey))
	}
	readers.Wait()
	return ctx.Err()
}

func persist(ctx context.Context, patience time.Duration, try func() error) error {
	for deadline := time.Now().Add(patience); ; time.Sleep(200 * time.Millisecond) {
		if err := try(); err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

// lastWord saves one more change, so that all the others lie before its checkpoint.
func (l *Load) lastWord(ctx context.Context, u *user) error {
	change, err := u.client.Load().Draft(ctx, assignment(entry.CodeCreateRecord, l.members[0].ID, l.part(0, 1), map[string]string{"descr": "last"}))
	if err != nil {
		return err
	}
	if result := l.submit(ctx, u, l.sign(change))[0]; result.Outcome != api.Saved {
		return errors.New(result.Reason)
	}
	return nil
}

// readState reads the whole arena from one replica, with the named client's memory.
func (l *Load) readState(ctx context.Context, patience time.Duration, name, replica string) error {
	u, err := l.newUser(name, []string{replica})
	if err != nil {
		return err
	}
	defer u.client.Load().Close()
	var queries []number.Range
	for offset := range market {
		queries = append(queries, l.part(offset, 1))
	}
	for offset := 0; offset < reserveEnd; offset += 512 {
		queries = append(queries, l.part(offset, 512))
	}
	return persist(ctx, patience, func() error {
		for ; len(queries) > 0; queries = queries[1:] {
			if l.read(ctx, u, queries[0]) == nil {
				return fmt.Errorf("it gives no current answer for %s", queries[0])
			}
		}
		return nil
	})
}

// A documentSource fetches a document from one node.
type documentSource func(index uint64, hash entry.Hash) ([]byte, error)

func (l *Load) replicaDocuments(ctx context.Context, name, replica string) documentSource {
	open := sync.OnceValues(func() (*openClient, error) {
		u, err := l.newUser(name, []string{replica})
		return u.client.Load(), err
	})
	return func(index uint64, hash entry.Hash) ([]byte, error) {
		c, err := open()
		if err != nil {
			return nil, err
		}
		return c.Document(ctx, index, hash, (*l.registrars.Load())[0])
	}
}

func mirrorDocuments(ctx context.Context, url string, key *sig.PrivateKey) documentSource {
	if key == nil {
		return nil
	}
	remote := archive.NewRemote(url, key, web)
	return func(index uint64, hash entry.Hash) ([]byte, error) {
		return remote.Get(ctx, fmt.Sprintf("%s/%d/%s", archive.DocumentsPath, index, hash), entry.MaxDocument)
	}
}

// readCopy records the log that a node serves.
func (l *Load) readCopy(ctx context.Context, patience time.Duration, held promises.Copy, size uint64, failure error) {
	var log [][]byte
	failure = errors.Join(failure, scanLog(ctx, patience, held.Node, size, func(_ uint64, e []byte) { log = append(log, e) }))
	held.Tree = promises.TreeOf(log)
	if failure != nil {
		held.Failure = failure.Error()
	}
	l.recorder.With(func(r *promises.Record) {
		r.Copies = append(r.Copies, held)
		if len(log) > len(r.Log) {
			r.Log = log
		}
	})
}

// awaitCopy waits until a node has served the whole log and the evidence of the load's sales, which it counts. It keeps no entry.
func (l *Load) awaitCopy(ctx context.Context, patience time.Duration, url string, size uint64, fetch documentSource) (count int, _ error) {
	evidence := map[uint64]entry.Hash{}
	err := scanLog(ctx, patience, url, size, func(index uint64, e []byte) {
		if change, err := entry.ParseChange(e); err == nil {
			if sale, ok := change.Op.(*entry.Transfer); ok && l.arena.Contains(sale.Range) && len(sale.Evidence) > 0 {
				evidence[index] = sale.Evidence[0]
			}
		}
	})
	if err != nil || fetch == nil {
		return 0, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(4)
	for index, hash := range evidence {
		if ctx.Err() != nil {
			break
		}
		count++
		group.Go(func() error {
			var document entry.Document
			err := persist(ctx, patience, func() (err error) {
				document, err = fetch(index, hash)
				return err
			})
			if err == nil && document.Hash() != hash {
				err = errors.New("it is altered")
			}
			if err != nil {
				return fmt.Errorf("the evidence of entry %d: %w", index, err)
			}
			return nil
		})
	}
	return count, group.Wait()
}

func (l *Load) readWitnesses(ctx context.Context, patience time.Duration, chain *trust.Chain, goal checkpoint.Number, liars []string) {
	caller := cosign.NewClient(nil)
	defer caller.Close()
	deadline := time.Now().Add(patience)
	for _, witness := range chain.Current().Config.Witnesses.Members {
		if witness.Stock || slices.Contains(liars, witness.Name) {
			continue
		}
		end := promises.End{Node: witness.Name, Goal: goal}
		_ = persist(ctx, time.Until(deadline), func() error { // The checker judges how far it got.
			status, err := caller.Status(ctx, witness, chain)
			if err == nil && len(status.Recent) > 0 {
				end.Reached = checkpoint.Number{Epoch: status.Epoch, Size: status.Recent[len(status.Recent)-1].Size}
			}
			if end.Reached.Less(goal) {
				return errors.New("it is behind")
			}
			return nil
		})
		points, err := caller.Retained(ctx, witness, chain, 0, 1<<60, cosign.MaxRetained)
		if err != nil {
			l.recorder.Saw(promises.Progress, "%s does not give its history at the end: %v", witness.Name, err)
		}
		l.recorder.With(func(r *promises.Record) {
			r.Ends = append(r.Ends, end)
			for _, p := range points {
				r.Points = append(r.Points, promises.SeenCheckpoint{Node: witness.Name, Epoch: p.Number.Epoch, Tree: p.Tree})
			}
		})
	}
}

// scanLog waits for a node that lacks an entry, but never asks again for what it has served.
func scanLog(ctx context.Context, patience time.Duration, url string, size uint64, see func(index uint64, e []byte)) error {
	var have uint64
	return persist(ctx, patience, func() error {
		source := tiles.NewClient(ctx, url+"/log", web)
		for have < size {
			entries, err := source.Read(have, int(min(size-have, 1024)), new(segment.Buffer))
			if err != nil {
				return fmt.Errorf("reading entries from %d: %w", have, err)
			}
			for _, e := range entries {
				see(have, e)
				have++
			}
		}
		return nil
	})
}
