package witness

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/clock"
)

var years = flag.Int("years", 0, "drive a history through this many years of one checkpoint a second")

const (
	start = 1_800_000_000
	day   = 24 * 3600
	year  = 365*day + day/4
)

func newHistory(t *testing.T, dir string) *history {
	t.Helper()
	h, err := openHistory(dir, true)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = h.close() })
	return h
}

// drive stores the checkpoints of seconds [from, to), as Commit does. A
// checkpoint's size is its second.
func drive(t *testing.T, h *history, from, to, clock int64) {
	for second := from; second < to; second++ {
		p := retained{epoch: 1, tree: checkpoint.Tree{Size: uint64(second)}, time: clock + second}
		step, err := h.add(p)
		if err != nil {
			t.Fatal(err)
		}
		if err := h.thin(step); err != nil {
			t.Fatal(err)
		}
	}
}

func everything(t *testing.T, h *history) []retained {
	checkpoints, err := h.sample(func(checkpoint.Number) bool { return true }, 1<<30)
	if err != nil {
		t.Fatal(err)
	}
	return checkpoints
}

// checkSpacing fails if a rewrite of any age could be located less closely than
// Spacing promises, and returns the widest gap found for each promise.
func checkSpacing(t *testing.T, checkpoints []retained, now int64) map[time.Duration]time.Duration {
	widest := map[time.Duration]time.Duration{}
	for i, p := range checkpoints[1:] {
		gap := time.Duration(p.time-checkpoints[i].time) * time.Second
		promised := Spacing(time.Duration(now-checkpoints[i].time) * time.Second)
		if widest[promised] = max(widest[promised], gap); gap > promised {
			t.Fatalf("a gap of %v at age %d s, where %v is promised", gap, now-p.time, promised)
		}
	}
	return widest
}

func diskUse(t *testing.T, dir string) (total int64) {
	for _, tier := range tiers {
		info, err := os.Stat(filepath.Join(dir, tier.name))
		if err != nil {
			t.Fatal(err)
		}
		total += info.Size()
	}
	return total
}

func TestHistoryThinsWithoutGapsAcrossRestarts(t *testing.T) {
	dir := t.TempDir()
	for d := range int64(3) {
		drive(t, newHistory(t, dir), 1+d*day, 1+(d+1)*day, start)
	}
	h := newHistory(t, dir)
	checkpoints := everything(t, h)
	checkSpacing(t, checkpoints, start+3*day)
	if checkpoints[0].tree.Size != 1 || h.newest().tree.Size != 3*day || diskUse(t, dir) > 1<<20 {
		t.Errorf("from %v to %v in %d bytes", checkpoints[0].number(), h.newest().number(), diskUse(t, dir))
	}
}

func TestFloodOfCheckpointsCannotFlushThePast(t *testing.T) {
	h := newHistory(t, t.TempDir())
	drive(t, h, 1, 7200, start)
	for size := int64(7200); size < 20000; size++ {
		drive(t, h, size, size+1, start+7200-size)
	}
	old, err := h.sample(func(n checkpoint.Number) bool { return n.Size < 7200 }, 1000)
	if err != nil || len(old) != 120 {
		t.Errorf("%d points are left of two hours: %v", len(old), err)
	}
}

func TestClockThatJumpedAheadDoesNotStopTheHistory(t *testing.T) {
	h := newHistory(t, t.TempDir())
	drive(t, h, 1, 2, start+year)
	drive(t, h, 2, 3*3600, start)
	if got := h.rings[len(tiers)-1].next; got != 4 {
		t.Errorf("%d hourly points, want 4", got)
	}
}

func TestDamageLosesOnlyItsOwnSlot(t *testing.T) {
	dir := t.TempDir()
	drive(t, newHistory(t, dir), 1, 11, start)
	path := filepath.Join(dir, tiers[0].name)
	file, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	file[4*slotSize+9] ^= 0x40 // a size that would be the highest
	if err := os.WriteFile(path, file[:len(file)-30], 0o644); err != nil {
		t.Fatal(err)
	}
	h := newHistory(t, dir)
	if h.newest().tree.Size != 9 {
		t.Fatalf("newest is %v", h.newest().number())
	}
	drive(t, h, 10, 12, start)
	if got := len(everything(t, h)); got != 10 {
		t.Errorf("%d points, want all 11 but the flipped one", got)
	}
}

func TestSixYearsFitInEightMiB(t *testing.T) {
	total := int64(len(standingFiles) * standingRoom)
	for _, tier := range tiers {
		total += slotSize * min(tier.slots, 6*year/max(tier.period, 1))
	}
	if total > 8<<20 {
		t.Errorf("%d bytes", total)
	}
}

func FuzzDecodeStanding(f *testing.F) {
	f.Add(standing{term: 3, last: retained{epoch: 1}, escrow: "note"}.encode(1))
	f.Fuzz(func(t *testing.T, file []byte) {
		if st, sequence := decodeStanding(file); sequence > 0 && !bytes.HasPrefix(file, st.encode(sequence)) {
			t.Fatalf("%+v has two spellings", st)
		}
	})
}

func TestYearsOfOneCheckpointASecond(t *testing.T) {
	if *years == 0 {
		t.Skip("takes about half a minute a year: run with -years 6")
	}
	dir := t.TempDir()
	h := newHistory(t, dir)
	for y := range int64(*years) {
		drive(t, h, 1+y*year, 1+(y+1)*year, start)
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		t.Logf("year %d: %.2f MiB on disk, %d KiB of heap", y+1, float64(diskUse(t, dir))/(1<<20), memory.HeapAlloc>>10)
	}
	began := time.Now()
	checkpoints := everything(t, newHistory(t, dir))
	t.Logf("%d checkpoints retained, opened and read in %v; widest gap by tier: %v",
		len(checkpoints), time.Since(began), checkSpacing(t, checkpoints, start+int64(*years)*year))
	if *years <= 6 && diskUse(t, dir) > 8<<20 {
		t.Error("over 8 MiB")
	}
}

// follows gives a history one checkpoint at each of these hours, with the sizes from first on.
func follows(t *testing.T, h *history, first uint64, hours ...float64) {
	for i, hour := range hours {
		if err := h.follow(retained{epoch: 1, tree: checkpoint.Tree{Size: first + uint64(i)}, time: start + int64(hour*3600)}); err != nil {
			t.Fatal(err)
		}
	}
}

// wantRows takes the sizes of a ring's rows, each with a + before it if it is adjacent.
func wantRows(t *testing.T, r *ring, want string) {
	t.Helper()
	rows, err := r.rows(func(checkpoint.Number) bool { return true })
	var got []string
	for _, row := range rows {
		got = append(got, fmt.Sprint(map[bool]string{true: "+"}[row.Adjacent], row.Tree.Size))
	}
	if err != nil || strings.Join(got, " ") != want {
		t.Errorf("the ring %s has %v, want %s: %v", r.name, got, want, err)
	}
}

func TestAQuietSpellKeepsTheCheckpointBeforeItInASlotThatItFreed(t *testing.T) {
	dir := t.TempDir()
	follows(t, newHistory(t, dir), 1, 0, 0.1, 0.2, 2, 4)
	h := newHistory(t, dir)
	follows(t, h, 6, 4.1, 5, 5.1, 5.2, 7)
	wantRows(t, &h.rings[3], "1 3 +4 +5 7 9 +10")
	if used := h.rings[3].next; used != 8 {
		t.Errorf("eight hours take %d slots", used)
	}
}

// Releases up to 0.18.0 write on from the highest checkpoint, and keep only the first of each period.
func TestAnEarlierReleasesWritesMakeNoRowAdjacent(t *testing.T) {
	dir := t.TempDir()
	h := newHistory(t, dir)
	follows(t, h, 1, 0, 0.1, 2, 2.1, 4)
	for i, size := range []uint64{8, 12} {
		if err := h.rings[3].put(4+int64(i), retained{epoch: 1, tree: checkpoint.Tree{Size: size}, time: start + 3600*int64(size)}); err != nil {
			t.Fatal(err)
		}
	}
	wantRows(t, &newHistory(t, dir).rings[3], "1 2 +3 5 8 12")
}

func TestNoRowIsAdjacentAcrossCheckpointsThatWereLost(t *testing.T) {
	for name, lose := range map[string]func(*testing.T, string, *history) *history{
		"a power cut took them from every ring": func(t *testing.T, _ string, h *history) *history {
			if err := h.followAfterGap(retained{epoch: 1, tree: checkpoint.Tree{Size: 4}, time: start + 3*3600}); err != nil {
				t.Fatal(err)
			}
			return h
		},
		"a power cut took them from the first ring": func(t *testing.T, dir string, h *history) *history {
			follows(t, h, 3, 0.1, 0.11)
			if err := h.rings[0].file.Truncate(2 * slotSize); err != nil {
				t.Fatal(err)
			}
			h = newHistory(t, dir)
			follows(t, h, 5, 3)
			return h
		},
		"the disk refused them": func(t *testing.T, _ string, h *history) *history {
			file := h.rings[0].file
			h.rings[0].file = nil
			if h.follow(retained{epoch: 1, tree: checkpoint.Tree{Size: 3}, time: start + 361}) == nil {
				t.Fatal("the write did not fail")
			}
			h.rings[0].file = file
			follows(t, h, 5, 3)
			return h
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			h := newHistory(t, dir)
			follows(t, h, 1, 0, 0.05)
			rows, err := lose(t, dir, h).rows(clock.Query{}, func(checkpoint.Number) bool { return true })
			if err != nil || rows[len(rows)-1].Adjacent {
				t.Errorf("the rows are %+v: %v", rows, err)
			}
		})
	}
}

func TestAQuietSpellAtTheEndOfARingIsKeptAcrossARestart(t *testing.T) {
	dir := t.TempDir()
	h := newHistory(t, dir)
	h.rings[1].next = h.rings[1].slots - 2
	follows(t, h, 1, 0, 0.001, 1)
	h = newHistory(t, dir)
	follows(t, h, 4, 1.02)
	wantRows(t, &h.rings[1], "1 2 +3 4")
}

// A slot is lost by damage, or by a power cut that leaves what it held a lap earlier. Checkpoint n is the nth that was cosigned.
func TestNoLostSlotOfAThinnedRingMakesAFalseAdjacency(t *testing.T) {
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		file, err := os.Create(filepath.Join(t.TempDir(), "ring"))
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		r, last, claims := &ring{tier: tier{"small", 60, 41}, file: file}, retained{time: start}, 0
		for size := uint64(1); size < 600; size++ {
			s := step{last, retained{epoch: 1, tree: checkpoint.Tree{Size: size}, time: last.time + 40*random.Int64N(6)}, random.IntN(5) > 0}
			if last = s.to; last.time/r.period == r.last.time/r.period {
				continue
			}
			slot, held := (r.next+random.Int64N(2))%r.slots, make([]byte, slotSize)
			if p, ok := r.read(slot); ok && random.IntN(2) == 0 {
				held = p.encode()
			}
			err := r.startPeriod(s)
			if err == nil && random.IntN(6) == 0 {
				_, err = file.WriteAt(held, slot*slotSize)
				r = &ring{tier: r.tier, file: file}
				err = errors.Join(err, r.findEnd())
			}
			rows, readErr := r.rows(func(checkpoint.Number) bool { return true })
			if err = errors.Join(err, readErr); err != nil {
				t.Fatal(err)
			}
			for i, row := range rows {
				if !row.Adjacent {
					continue
				}
				if claims++; rows[i-1].Tree.Size+1 != row.Tree.Size {
					t.Fatalf("seed %d, after %d: %d is adjacent to %d", seed, size, row.Tree.Size, rows[i-1].Tree.Size)
				}
			}
		}
		if claims == 0 {
			t.Errorf("seed %d: no row was ever adjacent", seed)
		}
	}
}

func TestARestartGoesOnAfterTheLastCopyOfTheNewestCheckpoint(t *testing.T) {
	dir := t.TempDir()
	h := newHistory(t, dir)
	follows(t, h, 1, 0, 3, 3.1) // [1][2][1]
	if _, err := h.rings[3].file.WriteAt([]byte{1}, slotSize+30); err != nil {
		t.Fatal(err)
	}
	h = newHistory(t, dir)
	follows(t, h, 4, 4)
	wantRows(t, &h.rings[3], "1 4")
}
