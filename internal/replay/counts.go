package replay

import (
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/internal/replay/stage"
)

// A base counts the entries that name each holder. An intruder can name any number that do not exist, or not yet, but only in
// entries that get a verdict. So a replay counts the others, and the ledger's are added for the holders that exist at a base.

// holderCounts are those of a result. They are not modified.
type holderCounts struct {
	// clean counts the entries that have no verdict.
	clean bases.Counts
	// strays has the holders that each import chunk with a verdict names. The ledger keeps only changes.
	strays *spill.List
}

// A holderCounter adds the chunks of a replay to some counts. A nil one does nothing.
type holderCounter struct {
	holderCounts
	scratch    string
	ownsStrays bool
	added      map[entry.HolderID]int64
	// byWord has yet to be added. Most changes cost one step in it, and no hashing.
	byWord []uint32
	words  []byte
}

// newCounter returns nil if base has no counts, or the run's result will never be made a base.
func (r *run) newCounter(base *Result) *holderCounter {
	if base.counts == nil || r.allowance != nil || r.onlySeals != nil {
		return nil
	}
	return &holderCounter{holderCounts: *base.counts, scratch: r.Scratch, added: map[entry.HolderID]int64{}}
}

// take counts the next chunk, less what the stages skipped of it.
func (c *holderCounter) take(chunk *stage.Chunk, lists [][]stage.Skip) {
	if c == nil {
		return
	}
	c.takeTuples(chunk)
	for i := range chunk.Named {
		c.added[chunk.Named[i].Holder]++
	}
	for _, skips := range lists {
		for i := range skips {
			if s := &skips[i]; s.Remark == nil && !s.Repair && s.Notes == nil {
				c.takeBack(chunk, s.Act.Index, s.Act.Op)
			}
		}
	}
}

func (c *holderCounter) takeTuples(chunk *stage.Chunk) {
	if len(chunk.Words) == 0 {
		return
	}
	if len(c.words) == 0 || &c.words[0] != &chunk.Words[0] {
		c.addWords()
	}
	if len(chunk.Words) > len(c.words) {
		c.words = chunk.Words
		c.byWord = append(c.byWord, make([]uint32, len(c.words)/stage.WordSize-len(c.byWord))...)
	}
	for i := range chunk.Records {
		tuples := chunk.Records[i].Tuples
		for j := range tuples {
			if t := &tuples[j]; t.Shape != stage.NoShape {
				c.byWord[t.Word]++
			}
		}
	}
}

func (c *holderCounter) addWords() {
	for word, n := range c.byWord {
		if n > 0 {
			c.add(entry.HolderID(c.words[word*stage.WordSize:]), int64(n))
		}
	}
	c.byWord, c.words = c.byWord[:0], nil
}

// add leaves no trace of a holder whose entries are all taken back.
func (c *holderCounter) add(holder entry.HolderID, n int64) {
	if c.added[holder] += n; c.added[holder] == 0 {
		delete(c.added, holder)
	}
}

// takeBack uncounts an entry that gets a verdict. op is nil if it is no change.
func (c *holderCounter) takeBack(chunk *stage.Chunk, index uint64, op entry.Op) {
	named := chunk.NamedAt(index)
	if record, ok := op.(*entry.RecordOp); ok && len(named) == 0 { // a tuple stood for it
		c.add(record.Holder, -1)
	}
	var stray []byte
	for _, n := range named {
		if c.add(n.Holder, -1); op == nil {
			stray = append(stray, n.Holder[:]...)
		}
	}
	if len(stray) > 0 {
		if !c.ownsStrays {
			c.strays, c.ownsStrays = copyOf(c.strays, c.scratch), true
		}
		c.strays.Add(index, stray)
	}
}

// sofar returns the counts of the chunks that it has taken. Later ones do not change them.
func (c *holderCounter) sofar() (*holderCounts, error) {
	if c == nil {
		return nil, nil
	}
	c.addWords()
	if len(c.added) > 0 {
		old := c.clean
		c.clean = append(make(bases.Counts, 0, len(old)), old...)
		for holder, n := range c.added {
			if row := c.clean[:len(old)].Find(holder); row != nil {
				row.Entries += uint64(n)
			} else if n > 0 {
				c.clean = append(c.clean, bases.HolderCount{Holder: holder, Entries: uint64(n)})
			}
		}
		if clear(c.added); len(c.clean) > len(old) {
			slices.SortFunc(c.clean, bases.HolderCount.Compare)
		}
	}
	c.ownsStrays = false
	return new(c.holderCounts), c.strays.Err()
}

// noCounts are those before the first entry. The pool is the one holder that no entry makes.
func noCounts() *holderCounts { return &holderCounts{clean: bases.Counts{{Holder: entry.Pool}}} }

// straysAt returns those of the entry at index.
func (c *holderCounts) straysAt(index uint64) (holders []entry.HolderID) {
	b, found := c.strays.Find(index)
	if !found {
		return nil
	}
	for holder := range slices.Chunk(b, len(entry.HolderID{})) {
		holders = append(holders, entry.HolderID(holder))
	}
	return holders
}

// eachRowOf visits the rows that count an item's entry, if that has a verdict.
func eachRowOf(counts bases.Counts, it *bases.Item, visit func(*bases.HolderCount)) {
	if it.Verdict == nil {
		return
	}
	names := it.Names
	if it.Change != nil {
		names = bases.Distinct(it.Change.Parties())
	}
	for _, holder := range names {
		if row := counts.Find(holder); row != nil {
			visit(row)
		}
	}
}

// takeCarried turns a base's counts into a result's, given each item of its carry in turn.
func (c *holderCounts) takeCarried(it *bases.Item) (err error) {
	eachRowOf(c.clean, it, func(row *bases.HolderCount) {
		if row.Entries == 0 {
			err = fmt.Errorf("more entries name holder %s than its count says", row.Holder)
		}
		row.Entries--
	})
	if len(it.Names) > 0 {
		var stray []byte
		for _, holder := range it.Names {
			stray = append(stray, holder[:]...)
		}
		c.strays.Add(it.Index, stray)
	}
	return errors.Join(err, c.strays.Err())
}
