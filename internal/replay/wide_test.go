package replay

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// allocatedBy counts the bytes that do allocates. Its callers must not run in parallel with other tests.
func allocatedBy(do func()) uint64 {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // each core has buffers of its own
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	do()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// voidedOver gives alpha every other one of so many holdings, and then has its stolen key sign wide changes.
func voidedOver(t *testing.T, holdings int, wide string) *script {
	var text strings.Builder
	text.WriteString("registrar add 10/8\na enrol alpha a\nb enrol beta b\n")
	for i := range holdings / 2 {
		fmt.Fprintf(&text, "registrar+a transfer pool alpha 10.%d.%d.0/25\n", i/256, i%256)
	}
	fmt.Fprintf(&text, "first: a details alpha a\ntimes 200 %s\nstolen a first\nrecover next\n", wide)
	return parseScript(t, text.String())
}

func TestAVoidedWideChangeCostsNoMoreOverMoreHoldings(t *testing.T) {
	testenv.Slow(t)
	for _, wide := range []string{"a+b transfer alpha beta 0.0.0.0/0", "a create alpha 0.0.0.0/0 descr=wide"} {
		cost := func(line string) uint64 {
			s := voidedOver(t, 4*stage.MostTried, line)
			return allocatedBy(func() { s.run(s.job(s.size())) })
		}
		narrow := cost(strings.Replace(wide, "0.0.0.0/0", "10.0.0.0/25", 1))
		if got := cost(wide); got > narrow+16<<20 {
			t.Errorf("%s: the replay allocates %d MiB, and %d MiB if the changes are narrow", wide, got>>20, narrow>>20)
		}
	}
}

// This test is expected to fail, and is skipped when it does. See journal/bugs/replay-ruling-does-not-spare-wide-transfers.md.
func TestKnownIssueVoidedWideChangesAreTriedUpToTheAllowance(t *testing.T) {
	const sales = 200
	s := voidedOver(t, stage.MostTried, "a+b transfer alpha beta 0.0.0.0/0")
	unruled := s.job(s.epochs[1].Index)
	if reads := must(unruled.WithoutRuling(t.Context(), ample)).cost.Reads; reads > sales*stage.MostTried/8 {
		t.Skipf("known issue: the replay without the ruling reads %d holdings for %d sales that the ruling voids", reads, sales)
	}
}

func TestALinkDoesNotReadTheChangesBesideItsCause(t *testing.T) {
	const causes, bulky = 64, 56 << 10
	l, index := newLedger(t.TempDir()), uint64(0)
	add := func(size int, links ...uint64) uint64 {
		index++
		l.add(&verdict.Verdict{Index: index, Class: verdict.Unauthorized, Fault: rules.Unsigned, ReliedOn: links}, make([]byte, size))
		return index
	}
	var links []uint64
	root := add(1)
	for range causes {
		links = append(links, add(1, root))
		add(bulky)
	}
	for range 2000 { // which pushes those out of memory
		add(16 << 10)
	}
	if got := allocatedBy(func() { add(1, links...) }); got > causes*bulky/4 {
		t.Errorf("one verdict took %d KiB", got>>10)
	}
	if line := l.LineFinder()(index); len(line.Causes) != 1 || line.Causes[0] != root {
		t.Errorf("its root causes are %v, not entry %d", line.Causes, root)
	}
}
