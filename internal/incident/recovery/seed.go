package recovery

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/delivery"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/statefile"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// A seedWriter writes the archive from which the new epoch starts, under a name that no replica is given until
// its checkpoint is cosigned. All but the signed record can be written, and sent to the replicas, ahead.
type seedWriter struct {
	dir directory
	log *progress.Log
	// state is the file that becomes the seed's, and sender gives the same to the waiting replicas.
	state  *statefile.Draft
	sender *delivery.Sender
	// written waits for the last state that was prepared.
	written func() error
	// earlyChunks are those in earlyFiles.
	earlyChunks map[uint64]bool
	// given are the sources that the operator named.
	given []string
}

// earlyFile has the seed's state before there is a seed. Its name has the next run remove it after a crash.
const earlyFile = ".tmp-state"

func newSeedWriter(o *Options, sender *delivery.Sender) *seedWriter {
	dir := directory(o.Dir)
	// Replicas that get no delivery may well start from this very file, so it then stays in the page cache.
	draft := statefile.NewDraft(dir.path(earlyFile), len(o.Deliver) > 0)
	return &seedWriter{dir: dir, log: o.Log, state: draft, sender: sender, written: func() error { return nil }, earlyChunks: map[uint64]bool{}, given: o.Sources.Locations}
}

// prepare starts to write and send an audited state, from which the final one will differ little.
func (w *seedWriter) prepare(ctx context.Context, audited *state.State) {
	w.sender.Prepare(ctx, audited)
	w.written = w.state.Prepare(audited)
}

// earlyFiles has the seed's other files, as they would be if the epoch were fenced now.
const earlyFiles = ".tmp-seed"

// prepareFiles starts to send those of an audit of the running registry. If that fails, they cross after the fence.
func (w *seedWriter) prepareFiles(ctx context.Context, chain *trust.Chain, live *audit.Result) {
	if !w.sender.HasReplicas() {
		return
	}
	dir := w.dir.path(earlyFiles)
	if err := w.writeEarlyFiles(ctx, chain, live, dir); err != nil {
		w.log.Printf("some of the seed's files will be sent after the fence: %v", err)
		w.dropEarly() // the disk may be full
		return
	}
	w.sender.PrepareFiles(ctx, dir)
}

// tryFiles writes the files that the seed of a running registry would have, and returns the bytes that those and the state take.
func (w *seedWriter) tryFiles(ctx context.Context, chain *trust.Chain, live *audit.Result) (size uint64, err error) {
	dir := w.dir.path(earlyFiles)
	if !w.dir.has(earlyFiles) { // or else prepareFiles has, and they may be on their way
		err = w.writeEarlyFiles(ctx, chain, live, dir)
	}
	err = errors.Join(err, w.written())
	for _, root := range []string{dir, w.dir.path(earlyFile)} {
		_ = filepath.WalkDir(root, func(_ string, file fs.DirEntry, unread error) error { // what cannot be read counts for nothing
			if unread != nil {
				return unread
			}
			if info, err := file.Info(); err == nil {
				size += uint64(info.Size())
			}
			return nil
		})
	}
	return size, err
}

func (w *seedWriter) writeEarlyFiles(ctx context.Context, chain *trust.Chain, live *audit.Result, dir string) error {
	if err := errors.Join(archive.Create(dir), archive.PutQuarantine(dir, live.Replay.Ledger)); err != nil {
		return err
	}
	// A chunk that an earlier audit pieced together stays, though those that follow it read only what is new.
	lost := merkle.Outermost(provenlog.Lost(chain.Records(0)...), live.Holes)
	chunks := slices.DeleteFunc(w.carriedChunks(live), func(n uint64) bool { return w.earlyChunks[n] })
	seed, err := headLog(ctx, live, lost, chunks, dir)
	if err != nil {
		return err
	}
	for _, n := range chunks {
		w.earlyChunks[n] = true
	}
	seed.Records = chain.Files()
	return archive.WriteSeed(dir, *seed)
}

// dropEarly removes earlyFiles, to leave room for the seed itself.
func (w *seedWriter) dropEarly() {
	_ = os.RemoveAll(w.dir.path(earlyFiles)) // or else the next run does
	clear(w.earlyChunks)
}

// preview is prepare for a state that is still being built.
func (w *seedWriter) preview(ctx context.Context, p *state.Preview) {
	w.sender.StartPreview(ctx, p)
	w.state.Preview(p)
}

// A seedBody is a seed that lacks its state and its record. The call waits for it.
type seedBody func() (*archive.Seed, error)

// begin starts on all that no signature changes. fenced ends with the epoch that the record closes.
func (w *seedWriter) begin(ctx context.Context, fenced *trust.Chain, record *trust.Record, result *audit.Result) seedBody {
	dir, lost := w.dir.path(partialSeed), provenlog.Lost(append(fenced.Records(0), record)...)
	created := errors.Join(os.RemoveAll(dir), archive.Create(dir))
	body := sync.OnceValues(func() (seed *archive.Seed, err error) {
		if created != nil {
			return nil, created
		}
		verdicts := start(func() error {
			return errors.Join(archive.PutQuarantine(dir, result.Replay.Ledger), w.keepEarlierVerdicts(ctx, fenced, record, result, dir))
		})
		seed, err = w.seedLog(ctx, fenced, result, lost, dir)
		if err == nil {
			err = errors.Join(w.dir.noteCopyOwed(result), w.keepAllDocuments(ctx, fenced, result, dir, seed.Copies))
			addDocuments(ctx, seed, record, result)
			seed.Documents = append(seed.Documents, w.unsavedDocuments(ctx, fenced, result, seed.Erased)...)
		}
		return seed, errors.Join(err, verdicts(), ctx.Err())
	})
	go body() //nolint:errcheck // finish asks again
	return body
}

// keepEarlierVerdicts puts every earlier recovery's verdicts in the seed in dir, if the new epoch has no mirror to keep them. Backups need them all.
func (w *seedWriter) keepEarlierVerdicts(ctx context.Context, fenced *trust.Chain, record *trust.Record, result *audit.Result, dir string) error {
	if len(record.Config.Mirrors.Members) > 0 {
		return nil
	}
	if err := result.KeepCertified(dir); err != nil {
		return err
	}
	for _, earlier := range fenced.Records(0) {
		if earlier.Kind != trust.Recovery || archive.KeepsQuarantine(dir, earlier.QuarantineRoot) {
			continue
		}
		list, _ := archive.FindQuarantine(ctx, append([]string{string(w.dir)}, result.Copies.Locations()...), earlier.QuarantineRoot, earlier.Head.Size, string(w.dir))
		if list == nil {
			w.log.Printf("WARNING: no source gave the verdicts of the recovery that opened epoch %d, so backups will lack them", earlier.Epoch)
		} else if list.Len() > 0 {
			if err := archive.KeepQuarantine(dir, list); err != nil {
				return err
			}
		}
	}
	return nil
}

// sumAhead takes a body's checksums as soon as it is written. The function that it returns waits for them.
func (w *seedWriter) sumAhead(body seedBody) func() (string, error) {
	sums := sync.OnceValues(func() (sums string, err error) {
		if _, err = body(); err == nil {
			sums, err = w.sumBody()
		}
		if err == nil {
			w.log.Printf("the seed lacks only the signed record")
		} else if !errors.Is(err, context.Canceled) {
			w.log.Printf("WARNING: the seed could not be written ahead, and will be tried again once the record is signed: %v", err)
		}
		return sums, err
	})
	go sums() //nolint:errcheck // the caller asks again
	return sums
}

func (w *seedWriter) sumBody() (string, error) {
	dir := w.dir.path(partialSeed)
	verdicts, unread := sumLine(dir, archive.QuarantinePath(""))
	rest, err := sumLines(dir)
	return verdicts + rest, errors.Join(unread, err)
}

// finish adds the state, and the record with which chain ends.
func (w *seedWriter) finish(ctx context.Context, body seedBody, chain *trust.Chain, recovered *state.State, opening checkpoint.Tree) error {
	dir := w.dir.path(partialSeed)
	w.sender.Prepare(ctx, recovered)
	w.dropEarly()
	var group errgroup.Group
	group.Go(func() error { return w.dir.write(documentsOwed, nil) })
	group.Go(func() error { return w.state.Finish(recovered, archive.StatePath(dir)) })
	group.Go(func() error {
		seed, err := body()
		if err != nil {
			return err
		}
		if appendRecord(seed, chain); seed.Root() != opening.Root {
			return errors.New("a source changed after the audit read it: run the recovery again")
		}
		return archive.WriteSeed(dir, *seed)
	})
	if err := group.Wait(); err != nil {
		// Removing it leaves room for the audit's progress, if the disk is full.
		return errors.Join(fmt.Errorf("writing the seed: %w", err), w.abandon(body))
	}
	w.log.Printf("wrote the seed")
	return os.RemoveAll(w.dir.path(workdir.RepairsDir))
}

func (w *seedWriter) abandon(body seedBody) error {
	_, _ = body() // which must have stopped writing
	return os.RemoveAll(w.dir.path(partialSeed))
}

// seedLog is headLog for a seed. It writes to dir the chunks that no one copy
// holds whole, which may be the whole log, and those that a mirror may have to be fed.
func (w *seedWriter) seedLog(ctx context.Context, fenced *trust.Chain, result *audit.Result, lost merkle.Holes, dir string) (*archive.Seed, error) {
	chunks := slices.Concat(w.carriedChunks(result), unsavedChunks(fenced, result, lost))
	slices.Sort(chunks)
	seed, err := headLog(ctx, result, lost, slices.Compact(chunks), dir)
	seed.Copies = result.Copies.SeedLocations()
	return seed, err
}

// carriedChunks lists, in order, the whole chunks that no one source holds.
func (w *seedWriter) carriedChunks(result *audit.Result) []uint64 {
	count, _ := slices.BinarySearch(result.Repaired, result.Head.Tree.Size()/stitch.ChunkSize)
	chunks := slices.Concat(result.Repaired[:count], w.dir.onlyKept(result))
	slices.Sort(chunks)
	return slices.Compact(chunks)
}

func appendRecord(seed *archive.Seed, chain *trust.Chain) {
	seed.Records, seed.Repaired = chain.Files(), map[uint64][][]byte{}
	seed.Tail = slices.Concat(seed.Tail, certificate.Entries(chain.Current().Record))
	for len(seed.Tail) >= stitch.ChunkSize { // the record filled the last chunk
		n, entries := uint64(len(seed.Chunks)), seed.Tail[:stitch.ChunkSize]
		seed.Chunks = append(seed.Chunks, seed.Unheld.RootOf(entries, n*stitch.ChunkSize, seed.Holes))
		seed.Repaired[n], seed.Tail = entries, seed.Tail[stitch.ChunkSize:]
	}
}

// headLog gathers the head's proven hashes and its tail, and writes these whole chunks to the archive in dir.
func headLog(ctx context.Context, result *audit.Result, lost merkle.Holes, chunks []uint64, dir string) (*archive.Seed, error) {
	tree := result.Head.Tree
	seed := new(archive.Seed)
	seed.Holes = lost
	whole := tree.Size() / stitch.ChunkSize
	for n := range whole {
		h, _ := tree.Hash(stitch.ChunkLevel, n) // there is none inside a hole
		seed.Chunks = append(seed.Chunks, h)
	}
	log := provenlog.NewLog(tree, lost)
	log.Repairs = result.Log.Repairs
	err := log.Deliver(ctx, chunks, archive.LogDir(dir))
	if whole < tree.Chunks() && err == nil {
		var last stitch.Chunk
		last, err = log.ProvenChunk(tree.NewReader(), whole)
		seed.Tail, seed.Unheld = last.Entries, last.Unheld
	}
	return seed, err
}
