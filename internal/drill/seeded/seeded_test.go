package seeded

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"testing"
)

func TestAValueDependsOnlyOnTheSeedItsLabelAndItsTurn(t *testing.T) {
	from := func(seed string) *source { return &source{seed: seed, drawn: map[string]int{}} }
	alone, beside := from("one"), from("one")
	beside.next("another test")
	first := alone.next("a test")
	if beside.next("a test") != first {
		t.Error("another test's draw changes this one's")
	}
	if alone.next("a test") == first || alone.next("a third") == first || from("two").next("a test") == first {
		t.Error("a value is given twice")
	}
}

func TestThePrintedSeedGivesTheSameKeysInAnotherDirectory(t *testing.T) {
	const asChild = "CADASTRE_TEST_DRAWS"
	if dir := os.Getenv(asChild); dir != "" {
		fmt.Println("key", KeyAt(dir).Public())
		return
	}
	run := func(seed, dir string) (printed, key string) {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), asChild+"="+dir, variable+"="+seed)
		out, err := child.CombinedOutput()
		found := regexp.MustCompile(variable + `=(\S+)\s+key (\S+)`).FindStringSubmatch(string(out))
		if err != nil || found == nil {
			t.Fatalf("%v: %s", err, out)
		}
		return found[1], found[2]
	}
	seed, key := run("", "/tmp/TestA1234567/001")
	if _, again := run(seed, "/tmp/TestA7654321/001"); again != key {
		t.Errorf("seed %s gave %s, and then %s", seed, key, again)
	}
	if _, other := run("", "/tmp/TestA1234567/001"); other == key {
		t.Error("two runs with no seed draw the same key")
	}
}
