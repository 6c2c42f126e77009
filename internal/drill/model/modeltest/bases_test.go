package modeltest

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/replay/worker/workertest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// A based is a history whose recoveries may have given up entries, and the model's bases of it.
type based struct {
	*testing.T
	*History
	dice
	// The model's log has the lost entries, so it can work out what was certified before their loss.
	log     *model.Log
	records []model.Epoch
	pieces  sync.Map
}

// The description only copies these two.
var registry = model.Hash{0xab, 31: 1}

func treeRoot(size uint64) model.Hash { return model.Digest("tree", fmt.Append(nil, size)) }

func newBased(t *testing.T, h *History, seed uint64) *based {
	b := &based{T: t, History: h, dice: dice{rand.New(rand.NewPCG(seed, 12))}, log: model.Read(h.Entries), records: epochsOf(h.Job(h.Size, len(h.Epochs)))}
	for i, e := range b.records {
		if i > 0 && e.Pool != nil && b.percent(30) {
			first := b.Uint64N(e.Index)
			b.records[i].Lost = []model.Stretch{{First: first, End: min(e.Index, first+1+b.Uint64N(30))}}
		}
	}
	return b
}

// job replays so many entries as an audit would that knows so many records, and has the next as a draft if it says so.
func (b *based) job(size uint64, known int, draft bool) (Job, bases.Records) {
	h, records := History{Entries: maps.Clone(b.Entries), Epochs: b.Epochs}, bases.Records{Registry: trust.Hash(registry)}
	all := known
	if draft {
		all++
	}
	for i, e := range b.records[:all] {
		bearing := bases.Bearing{Head: e.Index, Reach: model.Reach(b.records[:i+1]), IsRecovery: i > 0 && e.Pool != nil}
		for _, hole := range e.Lost {
			bearing.Lost = append(bearing.Lost, trust.Hole{First: hole.First, End: hole.End})
			for index := hole.First; index < hole.End; index++ {
				h.Entries[index] = nil
			}
		}
		records.Epochs = append(records.Epochs, bearing)
	}
	job := h.Job(size, known)
	job.Workers = 2
	if draft {
		job.Pending = b.Epochs[known].Ruling
	}
	// The next recovery, or the release that made it, fixes the version.
	if i := slices.IndexFunc(b.records[known:], func(e model.Epoch) bool { return e.Pool != nil }); i >= 0 {
		job.Rules = uint64(b.records[known+i].Version)
	}
	if slices.ContainsFunc(records.Epochs, func(e bases.Bearing) bool { return e.Lost != nil }) || b.percent(50) {
		job.Certified = b.certified(known)
	}
	return job, records
}

// certified returns the model's quarantine of the latest recovery among so many records, if there is one.
func (b *based) certified(known int) *verdict.Store {
	for known > 1 && b.records[known-1].Pool == nil {
		known--
	}
	if known == 1 {
		return nil
	}
	_, q := b.log.Replay(b.records[known-1].Index, b.records[:known], model.Ruling{}, nil)
	list := verdict.List{}
	for _, v := range q {
		var skipped []number.Range
		for _, r := range v.Skipped {
			skipped = append(skipped, theirRange(r))
		}
		list = append(list, verdict.Verdict{Index: v.Index, ID: entry.ID(v.ID), Class: verdict.Class(v.Class), Fault: rules.Fault(v.Fault), Skipped: skipped, ReliedOn: v.Links})
	}
	return list.Store()
}

// sizes returns the end, two at random, and some beside a head or a reach.
func (b *based) sizes(end uint64) []uint64 {
	logged := slices.Sorted(maps.Keys(b.Entries))
	sizes := []uint64{end, pick(b.dice, logged) + 1, 1 + b.Uint64N(end)}
	for range 2 {
		i := b.IntN(len(b.records))
		sizes = append(sizes, oneOf(b.dice, b.records[i].Index, min(b.records[i].Index, model.Reach(b.records[:i+1])))+b.Uint64N(2))
	}
	slices.Sort(sizes)
	return slices.DeleteFunc(slices.Compact(sizes), func(size uint64) bool { return size == 0 || size > end })
}

func (b *based) fetch(_ context.Context, p bases.Piece) ([]byte, error) {
	plain, _ := b.pieces.Load(p.Hash)
	return plain.([]byte), nil
}

func (b *based) stream(base *bases.Base, kind bases.Kind) (stream []byte) {
	for _, p := range base.PiecesOf(kind) {
		stream = append(stream, must(b.fetch(b.Context(), p))...)
	}
	return stream
}

// baseFacts has a line for each line of a description, item of a carry and row of a count.
func baseFacts(description string, carry, count []byte) facts {
	f := facts{}
	for line := range strings.SplitSeq(description, "\n") {
		word, rest, _ := strings.Cut(line, " ")
		f.put(rest, "the line %s", word)
	}
	for first := true; len(carry) > 0; first = false {
		length, n := binary.Uvarint(carry)
		item := carry[n:][:length]
		if carry = carry[n+len(item):]; first {
			f.put(item, "carried totals")
		} else {
			index, _ := binary.Uvarint(item[1:])
			f.put(fmt.Sprintf("parts %d, ends %x, hash %.4x", item[0], item[max(0, len(item)-3):], sha256.Sum256(item)), "carried item %9d", index)
		}
	}
	for len(count) > 0 {
		entries, n := binary.Uvarint(count[32:])
		f.put(entries, "count of %x", count[:32])
		count = count[32+n:]
	}
	return f
}

// make has run make the wanted bases, and fails unless they are the model's.
func (b *based) make(how string, job Job, records bases.Records, want map[uint64]model.Base, run func(Job) error) map[uint64]*bases.Base {
	b.Helper()
	made := map[uint64]*bases.Base{}
	job.Bases = &replay.Bases{
		Records: records, Sizes: slices.Sorted(maps.Keys(want)),
		RootAt: func(size uint64) (checkpoint.Hash, error) { return checkpoint.Hash(treeRoot(size)), nil },
		Keep: func(uint64) bases.Keep {
			return func(p bases.Piece, plain []byte) error { b.pieces.Store(p.Hash, slices.Clone(plain)); return nil }
		},
		Made: func(base *bases.Base) error { made[base.Tree.Size] = base; return nil },
	}
	if err := run(job); err != nil || len(made) != len(want) {
		b.Fatalf("%s: made %d of the bases %v: %v", how, len(made), job.Bases.Sizes, err)
	}
	for _, size := range job.Bases.Sizes {
		ours, theirs := want[size], made[size]
		if text := string(theirs.Text()); text != ours.Description {
			lines := baseFacts(ours.Description, ours.Carry, ours.Count).differences(baseFacts(text, b.stream(theirs, bases.Carry), b.stream(theirs, bases.Count)))
			b.Fatalf("%s, the base of %d entries of %d, with the records %+v:\n%s", how, size, job.Size, records.Epochs, lines)
		}
	}
	return made
}

func (b *based) result(r *replay.Result, err error) *replay.Result {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
	return r
}

func (b *based) alone(job Job) error { return replay.MakeBases(b.Context(), job.Log, job.Options) }

func (b *based) onTheWay(job Job) error {
	_, err := job.Replay(b.Context())
	return err
}

func (b *based) expected(sizes []uint64, records []model.Epoch, newest uint64, seen *tally) map[uint64]model.Base {
	l, want := *b.log, map[uint64]model.Base{}
	l.Newest = cmp.Or(int(newest), l.Newest)
	for _, size := range sizes {
		want[size] = l.Base(size, records, registry, treeRoot(size))
		for what, n := range want[size].Met {
			seen.add(n, "%s", what)
		}
		seen.add(1, "bases")
	}
	return want
}

// compare makes bases in each way that the programs do. The way must leave no trace in the bytes.
func (b *based) compare(seen *tally) {
	seen.add(1, "histories")
	job, records := b.job(b.Size, len(b.Epochs), false)
	sizes := b.sizes(b.Size)
	want := b.expected(sizes, b.records, 0, seen)
	made := b.make("from the first entry", job, records, want, b.alone)

	job.CheckSeals, job.IgnoreExpiries = b.percent(30), b.percent(50)
	if b.percent(50) {
		job.SeenBy = func() []int64 { return make([]int64, b.Size/replay.ChunkSize+1) }
	}
	b.make("on a replay's way", job, records, want, b.onTheWay)
	if b.percent(25) {
		spread := job
		spread.Fleet, spread.CheckSeals = workertest.Strict(b.T, 2), false
		b.make("with workers", spread, records, want, b.onTheWay)
	}

	from := pick(b.dice, sizes)
	later := maps.Clone(want)
	maps.DeleteFunc(later, func(size uint64, _ model.Base) bool { return size < from })
	job.Certified = b.certified(len(b.Epochs))
	job.From = b.result(replay.FromBase(b.Context(), job.Log, records, made[from], b.fetch))
	b.make(fmt.Sprint("from the base of ", from), job, records, later, oneOf(b.dice, b.alone, b.onTheWay))

	if len(b.Epochs) == 1 {
		return
	}
	// An audit before a record, and then a trustee's check of its draft.
	known := 1 + b.IntN(len(b.Epochs)-1)
	head := b.Epochs[known].Index
	audit, _ := b.job(head, known, false)
	job, records = b.job(head, known, true)
	// A result that has read an entry is of no use once that is given up.
	if b.records[known].Lost == nil && b.percent(60) {
		var saved bytes.Buffer
		if err := b.result(audit.Replay(b.Context())).Save(&saved); err != nil {
			b.Fatal(err)
		}
		job.From = b.result(replay.Load(&saved))
	}
	b.make("under a draft", job, records, b.expected(b.sizes(head), b.records[:known+1], job.Rules, seen), oneOf(b.dice, b.alone, b.onTheWay))
}

var basedHistories = []func(seed uint64) *History{
	func(seed uint64) *History { return Tangled(seed, seed%12 == 1) },
	TangledWithSets,
	func(seed uint64) *History { return TangledWithSetChanges(seed, false) },
	TangledWithRanges,
	laxHistory,
	claimingHistory,
	custodyHistory,
	delayedSetsHistory,
	func(seed uint64) *History { return &newFlood(seed).History },
}

func TestBasesDoNotDiffer(t *testing.T) {
	testenv.Slow(t)
	var seen tally
	kinds := uint64(len(basedHistories))
	Seeds(t, 3*kinds, func(t *testing.T, seed uint64) {
		newBased(t, basedHistories[seed%kinds](seed/kinds), seed).compare(&seen)
	})
	seen.require(t,
		"parts 1", "parts 3", "parts 5", "parts 10", "parts 18", "parts 19", "parts 26", "flag 1", "flag 2", "flag 4", "flag 8", "flag 16",
		"kind taken-handle", "kind part-of-name", "besides unapproved-fact", "besides takes-custody", "a verdict on a lost entry", "a record taken in by its reach")
}

// No random history fills a piece.
func TestALongCarryIsCutIntoTheSamePieces(t *testing.T) {
	s, values := newScene(registrar), map[string]string{}
	for _, name := range strings.Split("abcdefg", "") {
		values[name] = strings.Repeat(name, 8192)
	}
	for range 80 {
		s.do(&entry.SetFields{Fields: fieldsOf(values)})
	}
	b := newBased(t, &s.History, 0)
	job, records := b.job(s.Size, 1, false)
	made := b.make("alone", job, records, b.expected([]uint64{s.Size}, b.records, 0, new(tally)), b.alone)
	if n := len(made[s.Size].PiecesOf(bases.Carry)); n != 2 {
		t.Fatalf("the carry has %d pieces, want 2", n)
	}
}

// checkReach compares the reach of a real record, since the histories above give the product the model's.
func (s *site) checkReach(r *trust.Record) {
	records := epochsOf(s.Job(s.Size, len(s.Epochs)))
	for _, hole := range r.Lost {
		last := &records[len(records)-1]
		last.Lost = append(last.Lost, model.Stretch{First: hole.First, End: hole.End})
	}
	if want, got := model.Reach(records), s.chain.Reach(r); min(want, r.Head.Size) != min(got, r.Head.Size) {
		s.Fatalf("the record's reach is %d, and %d by the model", got, want)
	}
}
