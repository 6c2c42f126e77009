package state

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trie"
)

// A disk is a trie.Storage that can fail.
type disk struct {
	mu     sync.Mutex
	bytes  []byte
	failed bool
}

func (d *disk) Append(b []byte) (int64, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.bytes = append(d.bytes, b...)
	return int64(len(d.bytes) - len(b)), nil
}

func (d *disk) ReadAt(b []byte, offset int64) (int, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.failed {
		return 0, errors.New("input/output error")
	}
	return bytes.NewReader(d.bytes).ReadAt(b, offset)
}

// storedOn returns a stored state with many AS numbers, and so few addresses that one stored node has them all.
func storedOn(t *testing.T, d *disk) *State {
	b := NewBuilder()
	b.StoreIn(d)
	for family, count := range map[number.Family]uint64{number.ASN: 2000, number.IPv4: 2, number.IPv6: 2} {
		for i := range count {
			b.PutHolding(rules.Holding{Range: number.Single(family, number.From64(i))})
		}
	}
	s, err := b.Build()
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func onFailedDisk(t *testing.T) *State {
	d := new(disk)
	s := storedOn(t, d)
	d.failed = true
	return s
}

func TestASampleReadsNothingThatIsStored(t *testing.T) {
	count := 0
	onFailedDisk(t).SampleRecords(1, func(number.Range) { count++ })
	if count == 0 {
		t.Error("the sample is empty")
	}
}

func TestAScratchDiskThatFailsEndsTheProgramWithOneLine(t *testing.T) {
	const variable = "CADASTRE_TEST_READS"
	reads := map[string]func(){
		"state": func() {
			trie.OnStorageFailure(spill.Lost) // as the programs do
			onFailedDisk(t).Holdings(number.IPv4.All(), nil)
		},
		"saved state": func() {
			trie.OnStorageFailure(spill.Lost)
			damagedOnceOpen(t).Holdings(number.IPv4.All(), nil)
		},
	}
	if read := reads[os.Getenv(variable)]; read != nil {
		read()
		return
	}
	for name := range reads {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), variable+"="+name)
		out, err := child.CombinedOutput()
		if child.ProcessState.ExitCode() != durable.ExitStatus || bytes.Count(out, []byte("\n")) != 1 || !bytes.Contains(out, []byte(trie.ErrStorage.Error())) {
			t.Errorf("reading a %s ends with %v:\n%s", name, err, out)
		}
	}
}

// damagedOnceOpen returns a state whose file was overwritten after it had been checked.
func damagedOnceOpen(t *testing.T) *State {
	var file bytes.Buffer
	if err := storedOn(t, new(disk)).WriteIndexed(&file); err != nil {
		t.Fatal(err)
	}
	s, err := OpenIndexed(bytes.NewReader(file.Bytes()), 0, int64(file.Len()))
	if err != nil || s.Check() != nil {
		t.Fatalf("the saved state does not open whole: %v", err)
	}
	clear(file.Bytes())
	return s
}

func TestSkimmingFindsWhatAReaderDoes(t *testing.T) {
	b, dice := NewBuilder(), rand.New(rand.NewPCG(1, 2))
	b.StoreIn(new(disk))
	between := func(f number.Family, first, last uint64) number.Range {
		return number.Range{Family: f, First: number.From64(first), Last: number.From64(last)}
	}
	const count = 3000 // with their records, enough for several parts
	fields := entry.Fields{}.With("descr", strings.Repeat("x", 1000))
	for _, f := range number.Families {
		for i := range uint64(count) {
			b.PutHolding(rules.Holding{Range: between(f, 10*i, 10*i+dice.Uint64N(10))})
			name := entry.Name{Kind: entry.KindAssignment, Range: between(f, 10*i+3, 10*i+3+dice.Uint64N(1<<dice.IntN(9)))}
			b.PutRecord(name, new(rules.Editor).Import(entry.Imported{Name: name, Fields: fields}, nil, 1))
		}
	}
	s, err := b.Build()
	if err != nil {
		t.Fatal(err)
	}
	var holdings []rules.Holding
	for _, f := range number.Families {
		holdings = s.Holdings(f.All(), holdings)
		for range 100 {
			first := dice.Uint64N(10 * count)
			r := between(f, first, first+dice.Uint64N(1<<dice.IntN(10)))
			var names []entry.Name
			err := s.Skimmer().Overlapping(r, func(name entry.Name) { names = append(names, name) })
			slices.SortFunc(names, entry.Name.Compare)
			if want := slices.SortedFunc(maps.Keys(maps.Collect(s.Records(r))), entry.Name.Compare); err != nil || !slices.Equal(names, want) {
				t.Fatalf("over %s it finds %v, not %v (%v)", r, names, want, err)
			}
		}
	}
	byRange := func(a, b rules.Holding) int { return a.Range.Compare(b.Range) }
	slices.SortFunc(holdings, byRange)
	if got := slices.SortedFunc(s.AllHoldings(), byRange); !reflect.DeepEqual(got, holdings) {
		t.Errorf("it finds %d holdings of %d, or others", len(got), len(holdings))
	}
}

func TestAMovedStateNeedsNothingOfItsFirstDisk(t *testing.T) {
	first, second := new(disk), new(disk)
	s := storedOn(t, first)
	want, x := slices.Collect(s.AllHoldings()), s.Begin()
	if err := x.Move(first, second); err != nil {
		t.Fatal(err)
	}
	first.failed = true
	if moved := x.Commit(); moved.Check() != nil || moved.Root() != s.Root() || !reflect.DeepEqual(slices.Collect(moved.AllHoldings()), want) {
		t.Errorf("the moved state differs, or cannot be read: %v", moved.Check())
	}
	if err := s.Begin().Move(first, second); !errors.Is(err, trie.ErrStorage) {
		t.Errorf("a move from a failed disk ends with %v", err)
	}
}
