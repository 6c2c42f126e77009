package logindex

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/store/archive/excerpt"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
)

// counting is a log that counts the blocks read, and has none while it is absent.
type counting struct {
	Log
	reads  atomic.Int64
	absent atomic.Bool
}

func (l *counting) Read(first uint64, count int, buf *segment.Buffer) ([][]byte, error) {
	if l.absent.Load() {
		return nil, segment.ErrAbsent
	}
	l.reads.Add(1)
	return l.Log.Read(first, count, buf)
}

// someNumbers nest, overlap, and in IPv6 differ only in bits that a span lacks.
func someNumbers(random *rand.Rand) number.Range {
	family := []number.Family{number.ASN, number.IPv4, number.IPv6}[random.IntN(3)]
	return number.Prefix(family, number.Number{Lo: random.Uint64N(1<<14) &^ 15}, family.Bits()-random.IntN(5))
}

func TestTheSweep(t *testing.T) {
	testenv.Slow(t)
	random, dir := rand.New(rand.NewPCG(1, 2)), t.TempDir()
	stored, err := logstore.Open(dir+"/log", logstore.Options{})
	logtest.Must(t, err)
	defer stored.Close()
	entries := make([][]byte, 2*segment.ChunkSize+3000)
	for i := range entries {
		if entries[i] = entry.Seal([32]byte{}); i%3 == 0 {
			name := entry.Name{Kind: entry.KindAssignment, Range: someNumbers(random)}
			if i%3000 == 0 {
				name.Range = name.Range.Family.All()
			}
			noise := make([]byte, 32)
			for j := range noise {
				noise[j] = byte(random.Uint32())
			}
			change := &entry.Change{Op: &entry.RecordOp{Action: entry.CodeDeleteRecord, Holder: entry.HolderID{byte(i / 600), 1}, Name: name, Addresses: name.Range}}
			change.Context, change.Signatures = entry.Hash(noise), []entry.Signature{{Key: [32]byte(noise)}}
			entries[i] = change.Bytes()
		}
	}
	logtest.Must(t, stored.Append(entries))
	size := uint64(len(entries)) - 100
	root, err := stored.Root(size)
	logtest.Must(t, err)
	all := excerpt.Span{First: 1, End: size}
	ofHolder := func(n byte) []excerpt.Want {
		return []excerpt.Want{{Subject: history.Subject{Holder: entry.HolderID{n, 1}}, Span: all}}
	}

	// ride returns a function that reads the reply, and compares it with a plain search.
	ride := func(t *testing.T, x *Index, wants []excerpt.Want) (finish func()) {
		q := &excerpt.Request{Size: size, Left: excerpt.Left{all}, Wants: wants}
		rider, err := x.Board(q, netip.Addr{})
		logtest.Must(t, err)
		reply, w := io.Pipe()
		go func() { w.CloseWithError(rider.Ride(context.Background(), w)) }()
		return func() {
			var got, want []uint64
			for {
				part, err := excerpt.ReadPart(reply, checkpoint.Tree{Size: size, Root: root})
				if errors.Is(err, io.EOF) {
					break
				} else if err != nil || !q.Left.Remove(part.Span) {
					t.Errorf("with %v left, it gives %v: %v", q.Left, part.Span, err)
					_ = reply.Close()
					return
				}
				for _, e := range part.Entries {
					got = append(got, e.Index)
				}
			}
			var scanner history.Scanner
			for i := uint64(3); i < size; i += 3 {
				if slices.ContainsFunc(wants, func(w excerpt.Want) bool { return w.First <= i && i < w.End && scanner.Concerns(entries[i], w.Subject) }) {
					want = append(want, i)
				}
			}
			if slices.Sort(got); len(q.Left) > 0 || !slices.Equal(got, want) || len(want) == 0 {
				t.Errorf("it gives %d entries and leaves %v, and the log has %d", len(got), q.Left, len(want))
			}
		}
	}
	const blocks = 2*blocksInChunk + 2

	t.Run("waits for the log, and reads it once for all", func(t *testing.T) {
		log := &counting{Log: stored.Local()}
		log.absent.Store(true)
		x := New(dir, log)
		if x.CanBegin(&excerpt.Request{Left: excerpt.Left{all}}) {
			t.Error("it can begin without the log")
		}
		x.sweep.holdBack() // so that none starts before all are on
		var riding sync.WaitGroup
		for n := range byte(12) {
			wants := ofHolder(n)
			for range n % 4 {
				first := random.Uint64N(size)
				wants = append(wants, excerpt.Want{Subject: history.Subject{Range: someNumbers(random)}, Span: excerpt.Span{First: first, End: first + 1 + random.Uint64N(size-first)}})
			}
			riding.Go(ride(t, x, wants))
		}
		chunk, seats, _ := x.sweep.next()
		x.sweep.finish(chunk, seats, (&visit{Index: x}).serve(chunk, seats))
		log.absent.Store(false)
		riding.Go(x.work)
		riding.Go(x.work)
		if riding.Wait(); log.reads.Load() != blocks {
			t.Errorf("it read %d blocks of %d", log.reads.Load(), blocks)
		}
	})

	t.Run("holds nobody up for one who does not read, and keeps little for it", func(t *testing.T) {
		x := New(dir, stored.Local())
		x.sweep.queued = allQueued // as if many others waited
		var everything []excerpt.Want
		for _, family := range []number.Family{number.ASN, number.IPv4, number.IPv6} {
			everything = append(everything, excerpt.Want{Subject: history.Subject{Range: family.All()}, Span: all})
		}
		slow := ride(t, x, everything)
		ride(t, x, ofHolder(3))()
		x.sweep.mu.Lock()
		kept := x.sweep.queued - allQueued
		x.sweep.mu.Unlock()
		if kept > leastQueued+3*excerpt.PartBytes {
			t.Errorf("it keeps %d bytes", kept)
		}
		slow()
		if x.sweep.queued != allQueued {
			t.Errorf("it has lost count of %d bytes", x.sweep.queued-allQueued)
		}
	})

	t.Run("gives a member its part of each chunk, whatever strangers ask for", func(t *testing.T) {
		x := New(dir, stored.Local())
		x.sweep.holdBack()
		board := func(from netip.Addr, wants []excerpt.Want) *Rider {
			r, err := x.Board(&excerpt.Request{Size: size, Left: excerpt.Left{all}, Wants: wants}, from)
			logtest.Must(t, err)
			return r
		}
		var strangers []*Rider
		for i := range allPlaces { // 128 addresses, each in many networks of its /48
			from := netip.AddrFrom16([16]byte{0x20, 1, 0xd, 0xb8, 0, byte(i % 128), 0, byte(i / 128)})
			strangers = append(strangers, board(from, []excerpt.Want{{Subject: history.Subject{Range: number.IPv4.All()}, Span: all}}))
		}
		member, v := board(netip.MustParseAddr("192.0.2.1"), ofHolder(3)), &visit{Index: x}
		if _, err := x.Board(&excerpt.Request{Size: size}, netip.MustParseAddr("2001:db8:0:5:ff::1")); !errors.Is(err, ErrFull) {
			t.Errorf("a stranger who has as many places as any gets another: %v", err)
		}
		visits, parts := 0, 0
		for ; len(member.left) > 0 && visits < 100; visits++ {
			chunk, seats, _ := x.sweep.next()
			x.sweep.finish(chunk, seats, v.serve(chunk, seats))
			for _, r := range strangers { // whose links are quick
				parts += len(r.parts)
				r.queue(-r.queued)
				r.parts = nil
			}
		}
		// Each stranger's address gets one part on credit, and then sits out.
		if visits != 3 || parts != 128 {
			t.Errorf("the member's 3 chunks took %d visits, in which the strangers got %d parts", visits, parts)
		}
		member.leave()
		if _, seats, _ := x.sweep.next(); len(seats) == 0 {
			t.Error("the sweep is idle while riders wait")
		}
		for _, r := range strangers {
			r.leave()
		}
		if x.sweep.places != 0 || x.sweep.queued != 0 {
			t.Errorf("it has lost count of %d places and %d bytes", x.sweep.places, x.sweep.queued)
		}
	})

	t.Run("lets no greedy rider keep out the later ones at its address, as behind a proxy", func(t *testing.T) {
		x := New(dir, stored.Local())
		x.sweep.holdBack()
		board := func(wants []excerpt.Want) *Rider {
			r, err := x.Board(&excerpt.Request{Size: size, Left: excerpt.Left{all}, Wants: wants}, netip.Addr{})
			logtest.Must(t, err)
			return r
		}
		var greedy []*Rider
		for range 4 {
			greedy = append(greedy, board([]excerpt.Want{{Subject: history.Subject{Range: number.IPv4.All()}, Span: all}}))
		}
		member, v := board(ofHolder(3)), &visit{Index: x}
		for visits := 0; len(member.left) > 0; visits++ {
			if visits == 6 {
				t.Fatalf("after two rounds the member lacks %v", member.left)
			}
			chunk, seats, _ := x.sweep.next()
			x.sweep.finish(chunk, seats, v.serve(chunk, seats))
			for _, r := range greedy { // whose links are quick
				r.queue(-r.queued)
				r.parts = nil
			}
		}
	})

	t.Run("reads only the blocks that the filters allow", func(t *testing.T) {
		log := &counting{Log: stored.Local()}
		x := New(dir, log)
		logtest.Must(t, x.Build(size, func(time.Duration) bool { return true }))
		log.reads.Store(0)
		if ride(t, x, append(ofHolder(7), ofHolder(150)...))(); log.reads.Load() > blocks/4 {
			t.Errorf("it read %d blocks of %d", log.reads.Load(), blocks)
		}
		for range 5 {
			ride(t, x, []excerpt.Want{{Subject: history.Subject{Range: someNumbers(random)}, Span: all}, {Subject: history.Subject{Range: someNumbers(random)}, Span: all}})()
		}
	})
}

func TestAFineFilterRulesOutNoBlockThatNamesAWantedSpan(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	some := func() span {
		first := random.Uint64N(1 << 30)
		return newSpan([]byte{0, 1, 4, 6}[random.IntN(4)], first, first+random.Uint64N(1<<random.IntN(22)))
	}
	var named []span
	for index := uint64(0); index < segment.ChunkSize; index += 2 {
		named = append(named, some().inBlock(index))
	}
	filter, ruledOut := encodeFilter([32]byte{}, union(slices.Clone(named)), fineBytes), false
	for range 100 {
		wanted := []span{some(), some(), some(), some()}
		var want uint32
		for _, s := range named {
			block := uint64(s.keyspace-firstOfBlocks) / 4
			for _, w := range wanted {
				if w.inBlock(block*segment.BlockSize).keyspace == s.keyspace && w.first <= s.last && s.first <= w.last {
					want |= 1 << block
				}
			}
		}
		got := blocksThatMayName(filter, [32]byte{}, union(wanted))
		if ruledOut = ruledOut || got != 1<<32-1; want&^got != 0 {
			t.Fatalf("it allows %b, and not all of %b", got, want)
		}
	}
	if damaged := append(bytes.Clone(filter), 0); !ruledOut || blocksThatMayName(damaged, [32]byte{}, []span{some()}) != 1<<32-1 {
		t.Error("a sound filter rules nothing out, or a damaged one does")
	}
}

// holdBack leaves all the visits to the test.
func (s *sweep) holdBack() {
	s.workers, s.closed, s.of = 1<<20, map[uint64]time.Time{}, map[netip.Prefix]*share{}
}
