package manual

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/testenv"
)

const root = "../../.."

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// manual returns every page under docs/, the specification's too.
func manual(t *testing.T) (docs []string) {
	t.Helper()
	err := fs.WalkDir(os.DirFS(root), "docs", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, ".md") {
			docs = append(docs, root+"/"+path)
		}
		return err
	})
	if err != nil || len(docs) == 0 {
		t.Fatal("no pages:", err)
	}
	return docs
}

func pages(t *testing.T) []string {
	t.Helper()
	return append(manual(t), root+"/README.md", root+"/CHANGELOG.md", root+"/KNOWN-ISSUES.md")
}

var (
	link        = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`) // no colon, so no URL
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuation = regexp.MustCompile(`[^\w -]`)
)

func journal(t *testing.T) []string {
	t.Helper()
	entries, err := filepath.Glob(root + "/journal/*.md")
	if err != nil || len(entries) == 0 {
		t.Fatal("no journal:", err)
	}
	return entries
}

// packed returns the files and folders that `make dist` copies.
func packed(t *testing.T) (paths []string) {
	t.Helper()
	makefile := strings.ReplaceAll(read(t, root+"/Makefile"), "\\\n", " ")
	line := regexp.MustCompile(`(?m)^SOURCE +:= (.*)`).FindStringSubmatch(makefile)
	if line == nil {
		t.Fatal("the Makefile does not set SOURCE")
	}
	for pattern := range strings.FieldsSeq(line[1]) {
		matches, err := filepath.Glob(filepath.Join(root, pattern))
		if err != nil || len(matches) == 0 {
			t.Fatalf("the Makefile packs %s, which matches nothing: %v", pattern, err)
		}
		paths = append(paths, matches...)
	}
	return paths
}

// isIn reports whether path is one of paths, or lies under one.
func isIn(path string, paths []string) bool {
	return slices.ContainsFunc(paths, func(p string) bool { return strings.HasPrefix(path+"/", p+"/") })
}

func TestReleaseLacksNoPackage(t *testing.T) {
	inPack := packed(t)
	sources, err := filepath.Glob(root + "/*/*.go")
	if err != nil || len(sources) == 0 {
		t.Fatal("no sources:", err)
	}
	for _, path := range append(sources, root+"/cmd", root+"/internal", root+"/go.mod", root+"/go.sum", root+"/Makefile") {
		if !isIn(path, inPack) {
			t.Errorf("a release could not be built or tested without %s: add it to SOURCE in the Makefile", path)
		}
	}
}

func TestNoLinkIsBroken(t *testing.T) {
	inPack := packed(t)
	for _, page := range append(pages(t), journal(t)...) {
		for _, m := range link.FindAllStringSubmatch(read(t, page), -1) {
			target, anchor := page, m[2]
			if m[1] != "" {
				target = filepath.Join(filepath.Dir(page), m[1])
			}
			if !isIn(target, inPack) {
				t.Errorf("%s links to %s, which the packed manual lacks", page, target)
			}
			isAnchor := func(h []string) bool {
				return strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-") == anchor
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s: %v", page, err)
			} else if anchor != "" && !slices.ContainsFunc(heading.FindAllStringSubmatch(read(t, target), -1), isAnchor) {
				t.Errorf("%s: %s has no heading #%s", page, target, anchor)
			}
		}
	}
}

func TestEveryPageIsInTheReadme(t *testing.T) {
	readme := read(t, root+"/README.md")
	for _, page := range pages(t) {
		if name, isDoc := strings.CutPrefix(page, root+"/docs/"); isDoc && !strings.Contains(readme, "(docs/"+name+")") {
			t.Errorf("nothing leads a reader to %s", name)
		}
	}
}

// A longer manual goes unread. To make room, remove cases, and never subjects or reasons.
func TestTheManualAndTheReadmeStayShort(t *testing.T) {
	const manualLimit, readmeLimit = 45_000, 800
	words := 0
	for _, page := range manual(t) {
		words += len(strings.Fields(read(t, page)))
	}
	if words > manualLimit {
		t.Errorf("docs/ has %d words, over the limit of %d", words, manualLimit)
	}
	if words := len(strings.Fields(read(t, root+"/README.md"))); words > readmeLimit {
		t.Errorf("the README has %d words, over the limit of %d", words, readmeLimit)
	}
}

func TestEveryJournalEntryIsInItsIndex(t *testing.T) {
	index := read(t, root+"/journal/README.md")
	for _, entry := range journal(t) {
		if name := filepath.Base(entry); name != "README.md" && !strings.Contains(index, "]("+name+")") {
			t.Errorf("add %s to journal/README.md", name)
		}
	}
}

func TestEveryKnownIssueIsListedWithItsTest(t *testing.T) {
	name := regexp.MustCompile(`TestKnownIssue[A-Z]\w*`)
	var tests []string
	err := filepath.WalkDir(root, func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.IsDir() && d.Name() == "dist" {
			return fs.SkipDir
		}
		if strings.HasSuffix(path, "_test.go") {
			tests = append(tests, name.FindAllString(read(t, path), -1)...)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	listed := name.FindAllString(read(t, root+"/KNOWN-ISSUES.md"), -1)
	slices.Sort(tests)
	slices.Sort(listed)
	if !slices.Equal(slices.Compact(tests), slices.Compact(listed)) {
		t.Errorf("KNOWN-ISSUES.md lists %v, and the tests are %v", listed, tests)
	}
}

func TestEveryBugIsInItsIndex(t *testing.T) {
	index := read(t, root+"/journal/bugs/README.md")
	bugs, err := filepath.Glob(root + "/journal/bugs/*.md")
	if err != nil || len(bugs) < 2 {
		t.Fatalf("found %d entries: %v", len(bugs), err)
	}
	for _, bug := range bugs {
		if name := filepath.Base(bug); name != "README.md" && !strings.Contains(index, "]("+name+")") {
			t.Errorf("add %s to journal/bugs/README.md", name)
		}
	}
}

var (
	// A command is a line of a shell block, or is in backticks.
	shellBlock = regexp.MustCompile("(?s)```sh\n(.*?)```")
	inBlock    = regexp.MustCompile(`(?m)^\s*(?:bin/)?(cadastre(?:-drill)? [^#\n]*)`)
	inText     = regexp.MustCompile("`(cadastre(?:-drill)? [^`]*)`")
	// Many formats start with a line such as "cadastre archive 1".
	formatStamp = regexp.MustCompile(`^cadastre [a-z ]+ v?\d+\b($|[^.])`)
	flag        = regexp.MustCompile(`\s(--[a-z][a-z-]*)`)
)

func TestEveryCommandAndFlagShownExists(t *testing.T) {
	testenv.Slow(t)
	bin := t.TempDir()
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", bin, root+"/cmd/...").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	helps := map[string]string{}
	help := func(path []string) string {
		key := strings.Join(path, " ")
		if helps[key] == "" {
			out, err := exec.CommandContext(t.Context(), filepath.Join(bin, path[0]), slices.Concat(path[1:], []string{"--help"})...).Output()
			if err != nil {
				t.Fatalf("%s --help: %v", key, err)
			}
			helps[key] = string(out)
		}
		return helps[key]
	}
	for _, page := range pages(t) {
		text := strings.ReplaceAll(read(t, page), "\\\n", " ")
		shown := inText.FindAllStringSubmatch(text, -1)
		for _, block := range shellBlock.FindAllStringSubmatch(text, -1) {
			shown = append(shown, inBlock.FindAllStringSubmatch(block[1], -1)...)
		}
		for _, m := range shown {
			if formatStamp.MatchString(m[1]) {
				continue
			}
			words, depth := strings.Fields(m[1]), 1
			for ; depth < len(words) && !strings.HasPrefix(words[depth], "-"); depth++ {
				_, subcommands, isGroup := strings.Cut(help(words[:depth]), "Available Commands:")
				if !isGroup {
					break
				}
				if !strings.Contains(subcommands, "\n  "+words[depth]+" ") {
					t.Errorf("%s: %q has no command %s", page, m[1], words[depth])
					break
				}
			}
			own, _, _ := strings.Cut(m[1], " -- ") // the rest is passed on
			for _, f := range flag.FindAllStringSubmatch(own, -1) {
				if !strings.Contains(help(words[:depth]), " "+f[1]+" ") {
					t.Errorf("%s: %q has no flag %s", page, m[1], f[1])
				}
			}
		}
	}
	if len(helps) < 40 {
		t.Errorf("only %d commands were found in the pages", len(helps))
	}
}
