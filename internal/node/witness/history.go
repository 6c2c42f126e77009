package witness

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/sig"
)

// A tier keeps the first checkpoint of each period, in a ring of slots. Only the
// first tier can be flushed by a flood of checkpoints; the others go by the clock.
// They spend the slot of a period that has none on the last checkpoint before it. Otherwise
// an entry from before a quiet spell could not be told from one that came at its end.
type tier struct {
	name   string
	period int64 // seconds; 0 keeps every checkpoint
	slots  int64
}

var tiers = [...]tier{
	{"latest", 0, 3600},
	{"minutes", 60, 2 * 24 * 60},
	{"ten-minutes", 600, 60 * 24 * 6},
	{"hours", 3600, math.MaxInt64},
}

// Spacing returns how far apart a witness's retained checkpoints are at a given
// age, for a log that signs one a second.
func Spacing(age time.Duration) time.Duration {
	for _, t := range tiers[:len(tiers)-1] {
		if period := time.Duration(max(t.period, 1)) * time.Second; age < time.Duration(t.slots)*period {
			return period
		}
	}
	return time.Duration(tiers[len(tiers)-1].period) * time.Second
}

// retained is a checkpoint as a witness keeps it. The witness's own cosignature is not stored:
// Ed25519 is deterministic, so signing again at the stored time gives it back.
type retained struct {
	epoch        uint64
	tree         checkpoint.Tree
	time         int64
	logSignature sig.Signature
}

const slotSize = 4 + 8 + 8 + 32 + 64 + 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (p retained) number() checkpoint.Number {
	return checkpoint.Number{Epoch: p.epoch, Size: p.tree.Size}
}

func (p retained) encode() []byte {
	b := binary.BigEndian.AppendUint32(make([]byte, 0, slotSize), uint32(p.epoch))
	b = binary.BigEndian.AppendUint64(b, p.tree.Size)
	b = binary.BigEndian.AppendUint64(b, uint64(p.time))
	b = append(append(b, p.tree.Root[:]...), p.logSignature[:]...)
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

// decodeSlot fails on a slot that is empty, torn or damaged.
func decodeSlot(b *[slotSize]byte) (retained, bool) {
	return retained{
		epoch:        uint64(binary.BigEndian.Uint32(b[:])),
		tree:         checkpoint.Tree{Size: binary.BigEndian.Uint64(b[4:]), Root: checkpoint.Hash(b[20:52])},
		time:         int64(binary.BigEndian.Uint64(b[12:])),
		logSignature: sig.Signature(b[52:116]),
	}, binary.BigEndian.Uint32(b[116:]) == crc32.Checksum(b[:116], castagnoli)
}

// A ring is one tier's file. Checkpoint numbers only rise, so the file needs no
// header: the next slot is the one after the last copy of the highest number, and any that adjoins it.
type ring struct {
	tier
	file *os.File
	next int64
	last retained
}

// adjoins reports whether the slots of two neighbouring checkpoints say that the witness cosigned none between them.
// A thinned tier says so by holding them in reverse. No lost or torn write makes that claim (see findEnd and oldestSlots), and a release
// that knows nothing of it reads both slots as any others.
func (r *ring) adjoins(earlier, later int64) bool {
	if r.period > 0 {
		earlier, later = later, earlier
	}
	return later == (earlier+1)%r.slots
}

// findEnd sets last and next by the file.
func (r *ring) findEnd() error {
	var second checkpoint.Number
	err := r.scan(func(slot int64, p retained) {
		switch {
		case r.last.number().Less(p.number()):
			second, r.last, r.next = r.last.number(), p, (slot+1)%r.slots
		case r.last.number() == p.number():
			// A row that was put before another copy would adjoin it. Copies lie close together, so a far one is from before the ring came round.
			if slot-r.next < r.slots/2 {
				r.last, r.next = p, (slot+1)%r.slots
			}
		case second.Less(p.number()):
			second = p.number()
		}
	})
	if p, ok := r.read(r.next); ok && r.period > 0 && p.number() == second {
		r.next = (r.next + 1) % r.slots
	}
	return err
}

// scan visits the good slots. It may run beside a write: that slot fails its CRC.
func (r *ring) scan(visit func(slot int64, p retained)) error {
	in := bufio.NewReaderSize(io.NewSectionReader(r.file, 0, math.MaxInt64), 64<<10)
	var b [slotSize]byte
	for slot := int64(0); ; slot++ {
		_, err := io.ReadFull(in, b[:])
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) { // a crash can tear the last slot
			return nil
		}
		if err != nil {
			return err
		}
		if p, ok := decodeSlot(&b); ok {
			visit(slot, p)
		}
	}
}

func (r *ring) read(slot int64) (retained, bool) {
	var b [slotSize]byte
	if _, err := r.file.ReadAt(b[:], slot*slotSize); err != nil {
		return retained{}, false
	}
	return decodeSlot(&b)
}

// A history is the thinned record of what a witness cosigned.
type history struct {
	rings     [len(tiers)]ring
	simulated bool // sync at close only
	// lost says that the first tier may lack checkpoints that came after its last.
	lost bool

	sampling sync.Mutex
	places   []place // kept between samples, to spare the collector
}

func openHistory(dir string, simulated bool) (*history, error) {
	h := &history{simulated: simulated}
	for i, t := range tiers {
		r := &h.rings[i]
		r.tier = t
		var err error
		r.file, err = durable.OpenFile(filepath.Join(dir, t.name), 0o644)
		if err == nil {
			err = r.findEnd()
		}
		if err != nil {
			return nil, errors.Join(err, h.close())
		}
		// A killed process may have left a slot in the page cache only. It must
		// be on the disk before it is cosigned as "already stored".
		durable.Sync(r.file)
	}
	h.lost = h.rings[0].last.number() != h.newest().number()
	return h, nil
}

func (h *history) close() error {
	var err error
	for _, r := range h.rings {
		if r.file != nil {
			if h.simulated {
				durable.Sync(r.file)
			}
			err = errors.Join(err, r.file.Close())
		}
	}
	return err
}

// newest returns the checkpoint with the highest number, whose epoch is 0 if there is none.
func (h *history) newest() retained {
	return slices.MaxFunc(h.rings[:], func(a, b ring) int { return a.last.number().Compare(b.last.number()) }).last
}

// newestOf returns the newest checkpoint if it is of an epoch, or else the zero one.
func (h *history) newestOf(epoch uint64) retained {
	if p := h.newest(); p.epoch == epoch {
		return p
	}
	return retained{}
}

// recent returns up to n of the last trees of an epoch, oldest first.
func (h *history) recent(epoch uint64, n int64) []checkpoint.Tree {
	r := &h.rings[0]
	var trees []checkpoint.Tree
	for back := n; back > 0; back-- {
		if p, ok := r.read((r.next - back + r.slots) % r.slots); ok && p.epoch == epoch {
			trees = append(trees, p.tree)
		}
	}
	return trees
}

// A step is the history's move to a new checkpoint.
type step struct {
	from, to retained
	// direct says that the witness cosigned nothing between the two.
	direct bool
}

func (h *history) stepTo(p retained) step { return step{from: h.newest(), to: p, direct: !h.lost} }

// add stores p durably as the newest checkpoint. The caller then thins the step, which may fail by itself.
func (h *history) add(p retained) (step, error) {
	s := h.stepTo(p)
	err := h.extend(h.rings[0].next, p)
	if err == nil {
		h.sync(&h.rings[0])
	}
	return s, err
}

// extend puts p in the first tier. After a loss it leaves an empty slot, so that p does not adjoin the one before it.
func (h *history) extend(slot int64, p retained) error {
	r := &h.rings[0]
	if h.lost {
		if _, err := r.file.WriteAt(make([]byte, slotSize), r.next*slotSize); err != nil {
			return fmt.Errorf("storing checkpoint %s: %w", p.number(), err)
		}
		slot = (r.next + 1) % r.slots
	}
	err := r.put(slot, p)
	h.lost = h.lost && err != nil
	return err
}

// thin copies a step that add has stored to each tier in which it starts a new period.
func (h *history) thin(s step) (err error) {
	for r := range h.startedBy(s.to) {
		err = errors.Join(err, r.startPeriod(s))
		h.sync(r)
	}
	return err
}

// startPeriod puts a period's first checkpoint, and the one before it if a whole period lies between them.
func (r *ring) startPeriod(s step) error {
	if s.from.epoch == 0 || s.to.time/r.period-s.from.time/r.period < 2 {
		return r.put(r.next, s.to)
	}
	first, second := s.from, s.to
	if s.direct {
		first, second = second, first // see adjoins
	}
	if err := r.put(r.next, first); err != nil {
		return err
	}
	return r.put(r.next, second)
}

// startedBy yields the tiers in which p starts a new period. Periods are compared for
// equality, so a clock that jumps ahead and back does not stop the history.
func (h *history) startedBy(p retained) iter.Seq[*ring] {
	return func(yield func(*ring) bool) {
		for i := 1; i < len(h.rings); i++ {
			r := &h.rings[i]
			if (p.epoch != r.last.epoch || p.time/r.period != r.last.time/r.period) && !yield(r) {
				return
			}
		}
	}
}

// follow is add and thin for a checkpoint that is durable elsewhere, so it waits for nothing.
// It keeps only the last of each second, so that quick rounds do not shorten the first tier's hour.
func (h *history) follow(p retained) error {
	s, r := h.stepTo(p), &h.rings[0]
	slot := r.next
	if p.epoch == r.last.epoch && p.time == r.last.time {
		slot = (r.next + r.slots - 1) % r.slots
	}
	err := h.extend(slot, p)
	h.lost = err != nil // p is cosigned all the same
	for r := range h.startedBy(p) {
		err = errors.Join(err, r.startPeriod(s))
	}
	return err
}

// followAfterGap is follow where checkpoints before p may have been lost.
func (h *history) followAfterGap(p retained) error {
	h.lost = true
	return h.follow(p)
}

// keepNewest keeps the newest checkpoint for ever. It is called as its epoch ends.
func (h *history) keepNewest() error {
	r := &h.rings[len(h.rings)-1]
	if p := h.newest(); p != r.last {
		if err := r.put(r.next, p); err != nil {
			return err
		}
	}
	h.sync(r) // also if follow has put it there
	return nil
}

func (h *history) sync(r *ring) {
	if !h.simulated {
		durable.Sync(r.file)
	}
}

func (r *ring) put(slot int64, p retained) error {
	if _, err := r.file.WriteAt(p.encode(), slot*slotSize); err != nil {
		return fmt.Errorf("storing checkpoint %s: %w", p.number(), err)
	}
	if r.next = (slot + 1) % r.slots; !p.number().Less(r.last.number()) {
		r.last = p
	}
	return nil
}

// A place is where a checkpoint lies. A search holds one for every checkpoint, so it is small.
type place struct {
	size  uint64
	epoch uint32
	where uint32 // slot * len(tiers) + tier
}

func (p place) number() checkpoint.Number {
	return checkpoint.Number{Epoch: uint64(p.epoch), Size: p.size}
}

// sample returns up to limit evenly spread checkpoints among those that match, oldest
// first. It reads the files and nothing that add changes.
func (h *history) sample(match func(checkpoint.Number) bool, limit int) ([]retained, error) {
	h.sampling.Lock()
	defer h.sampling.Unlock()
	if h.places == nil {
		h.places = make([]place, 0, 1<<17) // thirteen years; untouched pages cost nothing
	}
	places := h.places[:0]
	for i := range h.rings {
		err := h.rings[i].scan(func(slot int64, p retained) {
			if match(p.number()) {
				places = append(places, place{p.tree.Size, uint32(p.epoch), uint32(int(slot)*len(tiers) + i)})
			}
		})
		if err != nil {
			return nil, err
		}
	}
	h.places = places
	slices.SortFunc(places, func(a, b place) int { return a.number().Compare(b.number()) })
	places = slices.CompactFunc(places, func(a, b place) bool { return a.number() == b.number() })
	n := min(limit, len(places))
	checkpoints := make([]retained, 0, n)
	for back := n - 1; back >= 0; back-- {
		// Counted from the end, so that a sample of one is the last.
		at := places[len(places)-1-back*(len(places)-1)/max(n-1, 1)]
		slot := int(at.where) / len(tiers)
		tier := int(at.where) % len(tiers)
		p, ok := h.rings[tier].read(int64(slot))
		if ok && p.number() == at.number() { // or else the ring has come round since the scan
			checkpoints = append(checkpoints, p)
		}
	}
	return checkpoints, nil
}
