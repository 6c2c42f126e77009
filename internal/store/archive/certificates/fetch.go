package certificates

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// grace is how long the other nodes get, once enough have sent a certificate or taken one.
const grace = 2 * time.Second

// Fetch returns the valid certificate of an epoch that proves most, of those that the
// nodes send in good time. Its verdicts are unlisted, and their count is unchecked.
func Fetch(ctx context.Context, chain *trust.Chain, epoch uint64, nodes []string) (*certificate.Certificate, *certificate.Verified, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	failures := []error{errNoneSent(epoch)}
	var best valid
	for r := range askAll(ctx, chain, epoch, nodes) {
		if r.Err != nil {
			failures = append(failures, r.Err)
			continue
		}
		if best.Certificate == nil {
			time.AfterFunc(grace, cancel)
		}
		if r.Value.provesMore(best) {
			best = r.Value
		}
	}
	if best.Certificate == nil {
		return nil, nil, errors.Join(failures...)
	}
	return best.Certificate, best.proves, nil
}

func errNoneSent(epoch uint64) error {
	return fmt.Errorf("no replica or mirror has sent the certificate of epoch %d", epoch)
}

// askAll asks all the nodes at once, and yields one answer from each.
func askAll(ctx context.Context, chain *trust.Chain, epoch uint64, nodes []string) iter.Seq[fetch.Answer[string, valid]] {
	return fetch.AtOnce(ctx, nodes, func(ctx context.Context, node string) (valid, error) {
		c, err := fetchFrom(ctx, chain, epoch, node)
		if err != nil {
			err = fmt.Errorf("%s: %w", node, err)
		}
		return c, err
	})
}

func fetchFrom(ctx context.Context, chain *trust.Chain, epoch uint64, node string) (valid, error) {
	file, err := archive.NewRemote(node, nil, nil).Get(ctx, fmt.Sprint(Path, epoch), longestFile(chain, epoch))
	if err != nil {
		return valid{}, err
	}
	c, v, err := check(chain, file)
	if err == nil && v.Record.Epoch != epoch {
		err = fmt.Errorf("it sent that of epoch %d", v.Record.Epoch)
	}
	return valid{c, v}, err
}

// longestFile bounds an epoch's certificate by what chain shows of it, since every
// node is asked at once, and several may lie.
func longestFile(chain *trust.Chain, epoch uint64) int64 {
	const (
		perAnswer   = 16 << 10 // a few proofs of up to 63 hashes
		jsonEscapes = 6        // bytes for one of a record's, at worst
	)
	e := chain.Epoch(epoch)
	if e == nil {
		return maxBytes
	}
	longest := 2*checkpoint.MaxNoteBytes + perAnswer*(len(e.Record.Answers)+1)
	for _, file := range chain.UpTo(epoch).Files() {
		longest += jsonEscapes * len(file)
	}
	return min(int64(longest), maxBytes)
}

// Verdicts returns a recovery's verdicts from any of the nodes. A long list overflows into the directory scratch.
func Verdicts(ctx context.Context, recovery *trust.Record, nodes []string, scratch string) (*verdict.Store, error) {
	list, unread := archive.FindQuarantine(ctx, nodes, recovery.QuarantineRoot, recovery.Head.Size, scratch)
	if list != nil {
		return list, nil
	}
	failures := []error{fmt.Errorf("no replica or mirror has sent the verdicts of epoch %d", recovery.Epoch)}
	for node, err := range unread {
		failures = append(failures, fmt.Errorf("%s: %w", node, err))
	}
	return nil, errors.Join(failures...)
}

// Publish sends a certificate to the mirrors of the newest epoch that it or chain knows, whose log key is
// key. Every other node fetches it from them. It returns the names of those that took it, and why the others did not.
func Publish(ctx context.Context, chain *trust.Chain, c *certificate.Certificate, key *sig.PrivateKey) (took []string, err error) {
	// The certificate's own chain would lack the addresses that a trust file adds.
	chain, err = chain.Extend(c.Records...)
	if err != nil {
		return nil, err
	}
	file, err := Apart(c)
	if err != nil {
		return nil, err
	}
	mirrors := chain.Current().Config.Mirrors
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	failures := make([]error, len(mirrors.Members))
	var taken atomic.Int64
	var wg sync.WaitGroup
	for i, m := range mirrors.Members {
		if m.URL == "" {
			failures[i] = errors.New("the trust file gives no URL for it")
			continue
		}
		wg.Go(func() {
			_, failures[i] = archive.NewRemote(m.URL, key, nil).For(m.Key).Post(ctx, AddPath, file)
			// A quorum has an honest mirror, from which a slower one fetches it.
			if failures[i] == nil && taken.Add(1) == int64(max(mirrors.Quorum, 1)) {
				time.AfterFunc(grace, cancel)
			}
		})
	}
	wg.Wait()
	for i, m := range mirrors.Members {
		if failures[i] == nil {
			took = append(took, m.Name)
		} else {
			failures[i] = fmt.Errorf("%s: %w", m.Name, failures[i])
		}
	}
	return took, errors.Join(failures...)
}

// Follow extends chain with as many good records as a node has.
func Follow(ctx context.Context, chain *trust.Chain, node string) *trust.Chain {
	held, err := archive.OpenCopy(ctx, node, nil)
	if err != nil {
		return chain
	}
	chain, _ = chain.SalvageFiles(held.Records()) // a bad record adds nothing
	return chain
}
