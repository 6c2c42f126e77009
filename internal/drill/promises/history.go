package promises

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/trust"
)

// A tree is every stored hash of a log.
type tree []tlog.Hash

func (t tree) ReadHashes(indexes []int64) (hashes []tlog.Hash, _ error) {
	for _, i := range indexes {
		hashes = append(hashes, t[i])
	}
	return hashes, nil
}

func newTree(log [][]byte) (t tree) {
	for i, e := range log {
		hashes, _ := tlog.StoredHashes(int64(i), e, t) // reading t cannot fail
		t = append(t, hashes...)
	}
	return t
}

func (t tree) at(size uint64) checkpoint.Tree {
	root, _ := tlog.TreeHash(int64(size), t)
	return checkpoint.Tree{Size: size, Root: root}
}

// TreeOf hashes a log.
func TreeOf(log [][]byte) checkpoint.Tree { return newTree(log).at(uint64(len(log))) }

// onLog reports whether the final log extends t.
func (c *checker) onLog(t checkpoint.Tree) bool {
	return t.Size <= uint64(len(c.Log)) && c.tree.at(t.Size) == t
}

// sealAt returns the state root that ends the final log's first size entries.
func (c *checker) sealAt(size uint64) (entry.Hash, bool) {
	if size == 0 || size > uint64(len(c.Log)) {
		return entry.Hash{}, false
	}
	return entry.ParseSeal(c.Log[size-1])
}

func (c *checker) indexLog() {
	c.logged = map[entry.ID]uint64{}
	for i, e := range c.Log {
		if change, err := entry.ParseChange(e); err == nil {
			if first, again := c.logged[change.ID()]; !again {
				c.logged[change.ID()] = uint64(i)
			} else if c.inArena(change) {
				c.broke(Outcomes, "one change was logged twice, as entries %d and %d", first, i)
			}
		}
	}
}

// A head is a checkpoint, judged once.
type head struct {
	number checkpoint.Number
	tree   checkpoint.Tree
	// witnessed is the latest time, in Unix seconds, at or after which a quorum of witnesses cosigned it.
	witnessed int64
	flaw      error
}

func (c *checker) head(id HeadID) head {
	h, judged := c.heads[id]
	if judged {
		return h
	}
	if signed := c.Heads[id].Checkpoint; signed == nil {
		h.flaw = errors.New("there is no checkpoint")
	} else {
		h = head{number: trust.NumberOf(signed.Checkpoint), tree: signed.Tree}
		h.witnessed, h.flaw = c.cosigned(signed)
		if h.flaw == nil && !c.onLog(h.tree) {
			h.flaw = fmt.Errorf("checkpoint %s with root %s is no part of the final log of %d entries", h.number, h.tree.Root, len(c.Log))
		}
	}
	c.heads[id] = h
	return h
}

// cosigned demands both quorums, and returns the oldest time among the newest quorum of witnesses.
func (c *checker) cosigned(s *checkpoint.Signed) (witnessed int64, _ error) {
	epoch, err := c.chain.EpochOf(s.Origin)
	if err != nil {
		return 0, err
	}
	for i, group := range []trust.Group{epoch.Config.Witnesses, epoch.Config.Mirrors} {
		times := cosignatureTimes(s, group)
		if len(times) < group.Quorum {
			return 0, fmt.Errorf("checkpoint %d:%d has %d good cosignatures where %d are needed", epoch.Number, s.Size, len(times), group.Quorum)
		}
		if i == 0 {
			witnessed = times[len(times)-group.Quorum]
		}
	}
	return witnessed, nil
}

// cosignatureTimes returns, in order, the time of each member's good signature, as
// c2sp.org/tlog-cosignature defines those.
func cosignatureTimes(s *checkpoint.Signed, group trust.Group) (times []int64) {
	for _, member := range group.Members {
		for _, line := range s.Signatures {
			if line.Name != member.Name || len(line.Data) != 8+ed25519.SignatureSize {
				continue
			}
			at := binary.BigEndian.Uint64(line.Data)
			if ed25519.Verify(member.Key[:], fmt.Appendf(nil, "cosignature/v1\ntime %d\n%s", at, s.Text()), line.Data[8:]) {
				times = append(times, int64(at))
				break
			}
		}
	}
	slices.Sort(times)
	return times
}

func (c *checker) checkCopies() {
	for _, held := range c.Copies {
		if held.Failure != "" {
			c.broke(P1, "%s did not give back what was saved: %s", held.Node, held.Failure)
		} else if !c.onLog(held.Tree) {
			c.broke(P1, "%s served another log of %d entries than the others", held.Node, held.Tree.Size)
		}
	}
}

// checkPoints looks for branches. Whatever a leader shows a witness must stay in
// the log, unless the trustees closed the epoch before a quorum had seen it.
func (c *checker) checkPoints() {
	for _, p := range c.Points {
		end := uint64(len(c.Log))
		if next := c.chain.Epoch(p.Epoch + 1); next != nil {
			end = next.Record.Head.Size
		} else if p.Passed {
			end = p.Tree.Size
		}
		if p.Tree.Size <= end && !c.onLog(p.Tree) {
			c.broke(P2, "%s was on another branch than the final log at checkpoint %d:%d", p.Node, p.Epoch, p.Tree.Size)
		}
	}
}
