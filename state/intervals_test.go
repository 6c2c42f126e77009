package state

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"sync"
	"testing"

	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/spill"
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
