package certificates

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// A node looks for what it lacks after lookEvery, and ever less often up to longestPause.
const lookEvery, longestPause = time.Second, time.Minute

// recheckEvery is how often it looks again at what it has.
const recheckEvery = 24 * time.Hour

// uncountedSuffix marks a certificate that waits for its verdicts. Nobody signs
// their count, so it is not served until they have been counted.
const uncountedSuffix = ".uncounted"

// ErrInvalid wraps the reason why Put did not take a file.
var ErrInvalid = errors.New("that is not a certificate of this registry")

// storing is held from reading a stored certificate until it is replaced.
var storing sync.Mutex

// Put stores what Apart returned in the archive in dir, if it is valid, unless
// the one there proves as much.
func Put(dir string, chain *trust.Chain, file []byte) error {
	c, v, err := check(chain, file)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	_, err = store(dir, chain, v.Record, valid{c, v})
	return err
}

// Copy gives the archive in dir each valid certificate that the one in from has. With no mirrors, only a seed brings them to the replicas.
func Copy(from, dir string, chain *trust.Chain) (err error) {
	for _, record := range chain.Records(1) {
		if record.Kind != trust.Recovery {
			continue
		}
		if c := load(pathOf(from, record.Epoch), chain, record); c.Certificate != nil {
			_, unstored := store(dir, chain, record, c)
			err = errors.Join(err, unstored)
		}
	}
	return err
}

// HowToPublish tells the operators what to do about a certificate that no node serves.
func HowToPublish(chain *trust.Chain) string {
	if len(chain.Current().Config.Mirrors.Members) > 0 {
		return "run cadastre certificate publish"
	}
	return "copy the file certificate-N from that recovery's seed into a replica's --dir, after running its recover command again if the seed lacks it"
}

// store keeps the best of a recovery's certificates: those in dir, and one that
// is offered, or zero. It reports whether there is any.
func store(dir string, chain *trust.Chain, recovery *trust.Record, offered valid) (held bool, err error) {
	storing.Lock()
	defer storing.Unlock()
	path := pathOf(dir, recovery.Epoch)
	var best valid
	for _, c := range []valid{load(path, chain, recovery), load(path+uncountedSuffix, chain, recovery), offered} {
		if c.Certificate != nil && c.provesMore(best) {
			best = c
		}
	}
	if best.Certificate == nil {
		return false, nil
	}
	keep, drop := path+uncountedSuffix, path
	if count, ok := countVerdicts(dir, chain, recovery); ok {
		best.Unlisted = count
		keep, drop = drop, keep
	}
	file, err := best.Marshal()
	if err != nil {
		return false, err
	}
	if stored, _ := bounded.ReadFile(keep, maxBytes); !bytes.Equal(stored, file) {
		if err := durable.WriteFile(keep, file, 0o644); err != nil {
			return false, err
		}
	}
	return true, durable.Remove(drop)
}

// load returns the certificate in a file, or zero if it is absent or damaged.
func load(path string, chain *trust.Chain, recovery *trust.Record) valid {
	file, _ := bounded.ReadFile(path, maxBytes) // check refuses what is left
	c, v, err := check(chain, file)
	if err != nil || v.Record.Epoch != recovery.Epoch {
		return valid{}
	}
	return valid{c, v}
}

// countVerdicts counts a recovery's verdicts, if dir has them intact.
func countVerdicts(dir string, chain *trust.Chain, recovery *trust.Record) (count int, ok bool) {
	if recovery.QuarantineRoot == (verdict.List{}).Root() {
		return 0, true
	}
	for _, path := range verdictPaths(dir, chain, recovery) {
		f, err := archive.OpenQuarantine(path)
		if err != nil {
			continue
		}
		root, count, err := verdict.ReadRoot(f)
		_ = f.Close() // It was only read.
		if err == nil && root == recovery.QuarantineRoot {
			return count, true
		}
	}
	return 0, false
}

// Keep fetches from peers what the archive in dir lacks of each recovery, until ctx ends.
func Keep(ctx context.Context, dir string, chain func() *trust.Chain, peers func() []string, log *slog.Logger) {
	keepers := map[uint64]*keeper{}
	var tried time.Time
	var pause time.Duration
	var newest uint64
	pauses := retry.Doubling(lookEvery/2, longestPause)
	for again := true; again; again = sleep.For(ctx, lookEvery) {
		known := chain()
		if known.Current().Number != newest {
			newest, pause = known.Current().Number, 0
			pauses.Reset()
		}
		if time.Since(tried) < pause {
			continue
		}
		next := pauses.Next()
		for _, record := range known.Records(1) {
			if record.Kind != trust.Recovery {
				continue
			}
			if k := keepers[record.Epoch]; k == nil || time.Since(k.began) > recheckEvery {
				keepers[record.Epoch] = &keeper{dir: dir, recovery: record, began: time.Now(), heard: map[string]bool{}}
			}
			err := keepers[record.Epoch].complete(ctx, known, peers())
			// It warns once, after about a minute: a recovery publishes only when it has ended.
			if err != nil && pause < longestPause && next == longestPause {
				log.Warn("a recovery's certificate is not served: "+HowToPublish(known), "epoch", record.Epoch, "cause", err)
			}
		}
		tried, pause = time.Now(), next
	}
}

// A keeper completes one recovery's certificate and verdicts.
type keeper struct {
	dir      string
	recovery *trust.Record
	began    time.Time
	whole    bool            // both are served
	strength []uint64        // of the best that was offered and stored
	heard    map[string]bool // the peers that have sent a valid certificate
}

// complete returns an error unless both are served. It goes on asking until every
// peer has sent its certificate, since the first may be a liar's, which proves less.
func (k *keeper) complete(ctx context.Context, chain *trust.Chain, peers []string) error {
	failures := []error{errNoneSent(k.recovery.Epoch)}
	if !k.whole { // What is on disk is mended before any peer is waited for.
		failures = append(failures, k.take(ctx, chain, peers, valid{}))
	}
	unheard := slices.DeleteFunc(slices.Clone(peers), func(peer string) bool { return k.heard[peer] })
	for r := range askAll(ctx, chain, k.recovery.Epoch, unheard) {
		if r.Err == nil && (!k.whole || slices.Compare(r.Value.strength(), k.strength) > 0) {
			if r.Err = k.take(ctx, chain, peers, r.Value); r.Err == nil {
				k.strength = r.Value.strength()
			}
		}
		k.heard[r.From] = r.Err == nil
		failures = append(failures, r.Err)
	}
	if k.whole {
		return nil
	}
	return errors.Join(failures...)
}

// take stores a certificate, or zero, and fetches the verdicts if there is one that needs them.
func (k *keeper) take(ctx context.Context, chain *trust.Chain, peers []string, offered valid) error {
	held, err := store(k.dir, chain, k.recovery, offered)
	if err != nil || !held || k.whole {
		return err
	}
	intact := func(path string) bool { return archive.HasRoot(path, k.recovery.QuarantineRoot) }
	if !slices.ContainsFunc(verdictPaths(k.dir, chain, k.recovery), intact) {
		list, err := Verdicts(ctx, k.recovery, peers, k.dir)
		if err != nil {
			return err
		}
		if err := archive.KeepQuarantine(k.dir, list); err != nil {
			return err
		}
	}
	// The verdicts may have come only since the first try, by this call or another.
	k.whole, err = store(k.dir, chain, k.recovery, valid{})
	return err
}
