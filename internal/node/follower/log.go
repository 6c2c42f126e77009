package follower

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/trust"
)

// errFork means that a fully cosigned checkpoint does not extend the one that was followed.
var errFork = errors.New("two fully cosigned checkpoints disagree, so more cosigners have failed than the registry allows for")

// extendLog brings the archive's log up to an offer. It returns the new entries if they are few.
func (c *checker) extendLog(ctx context.Context, o *offer) ([][]byte, error) {
	if urls := c.upstreams.urls(); !slices.Equal(urls, c.peers) {
		c.peers = urls
		c.archive.SetPeers(urls, nil)
	}
	if stored := c.archive.Chain().Epoch(o.number.Epoch); stored == nil || c.legitimate.note == nil {
		if err := c.archive.PutRecords(o.chain.Files()); err != nil {
			return nil, err
		}
	}
	var err error
	var entries [][]byte
	if len(o.entries) > 0 && o.first == c.archive.Log.Size() {
		entries, err = o.entries, c.archive.Log.Append(o.entries)
	}
	if err == nil && (entries == nil || c.archive.Log.Size() < o.note.Size) {
		entries, err = nil, c.catchUp(ctx, o)
	}
	if at := c.legitimate; err == nil && at.note != nil && !o.recoveredSince(at.cosigned) {
		if root, unread := c.archive.Log.Root(at.note.Size); unread != nil || root != at.note.Root {
			err = cmp.Or(unread, errFork)
		}
	}
	return entries, err
}

func (c *checker) holds(tree checkpoint.Tree) bool {
	if c.archive.Log.Size() < tree.Size {
		return false
	}
	root, err := c.archive.Log.Root(tree.Size)
	return err == nil && root == tree.Root
}

// catchUp takes each part of the log from whichever upstream proves it.
func (c *checker) catchUp(ctx context.Context, o *offer) error {
	holes, err := archive.HolesOf(o.chain)
	if err != nil {
		return err
	}
	log, at := c.archive.Log, c.legitimate
	// A recovery may have left out entries that the log holds, most likely only the last few.
	last := min(log.Size(), findings.LatestRecoverySize(o.chain))
	cuts := []uint64{last - last%segment.ChunkSize, 0}
	if at.note != nil && !o.recoveredSince(at.cosigned) && c.holds(at.note.Tree) {
		cuts = []uint64{at.note.Size}
	}
	for ; ; cuts = cuts[1:] {
		if err := c.archive.CatchUp(ctx, o.note.Size, o.note.Root, holes); !errors.Is(err, logstore.ErrDiverged) {
			return err
		}
		if len(cuts) == 0 {
			return errFork
		}
		if cuts[0] < log.Size() {
			if err := log.Truncate(cuts[0]); err != nil {
				return err
			}
		}
	}
}

// verdictsEvery separates the looks for a recovery's verdicts.
const verdictsEvery = 5 * time.Second

func (c *checker) keepVerdicts(ctx context.Context) {
	for sleep.For(ctx, verdictsEvery) {
		c.fetchVerdicts(ctx, c.archive.Chain())
	}
}

// fetchVerdicts stores the latest recovery's verdicts, with which history proves what was set aside.
func (c *checker) fetchVerdicts(ctx context.Context, chain *trust.Chain) {
	recovery := history.LatestRecovery(chain, chain.Current().Number)
	if recovery == nil || c.index.Verdicts(recovery) != nil {
		return
	}
	err := errors.New("no upstream gave them")
	places := append([]string{c.archive.Dir}, c.upstreams.urls()...)
	if list, _ := archive.FindQuarantine(ctx, places, recovery.QuarantineRoot, recovery.Head.Size, c.archive.Dir); list != nil {
		err = c.index.PutVerdicts(list)
	}
	if err != nil && ctx.Err() == nil {
		c.log.Warn("history is not served without the recovery's verdicts", "epoch", recovery.Epoch, "cause", err)
	}
}
