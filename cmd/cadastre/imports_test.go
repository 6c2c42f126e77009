package main

import (
	"bytes"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "meridian.example/cadastre/"

// layers lists the packages of docs/architecture.md from the bottom up. A package
// may import its own layer and those below. Each name includes the folders in it.
var layers = []struct{ name, packages string }{
	{"plumbing", "internal/base internal/crypto/merkle internal/crypto/multihash"},
	{"formats", "entry number rules sig state trie verdict internal/base/codec internal/registry/fields internal/registry/headline internal/registry/names internal/registry/routes internal/registry/rpsl internal/base/spans"},
	{"verifiers", "api bases certificate checkpoint history notice receipt trust internal/registry/approval internal/crypto/batch internal/incident/dispute internal/crypto/keyfile internal/registry/keyring internal/node/operators internal/node/recipient internal/registry/signers"},
	{"client", "client internal/registry/routes/draft"},
	{"storage", "internal/store/archive internal/store/backup internal/store/basestore internal/store/statefile internal/store/statesync"},
	{"parts", "internal client/watch"},
	{"audit", "internal/incident/attendance internal/incident/audit internal/incident/board internal/incident/baselist internal/incident/basecheck internal/incident/coldstart internal/incident/head internal/incident/explain internal/incident/leads internal/incident/disputes internal/incident/mentions internal/incident/report internal/incident/notices internal/incident/findings internal/incident/workdir internal/incident/documents internal/incident/sources internal/incident/ruling internal/incident/seals internal/incident/settle internal/incident/monitor internal/incident/recheck internal/incident/sitting internal/incident/verifying internal/provenlog"},
	{"jobs", "internal/registry/exporter internal/node/follower internal/incident/commander internal/incident/memberkeys internal/incident/preflight internal/incident/recovery internal/incident/upkeep internal/node/replica"},
	{"what commands share", "internal/cli/flagset internal/cli/input internal/cli/output internal/cli/command internal/registry/precheck internal/registry/drafter internal/registry/sending"},
	{"commands", "internal/cli internal/web cmd/cadastre"},
	{"drill", "internal/drill internal/e2e cmd/cadastre-drill internal/store/archive/logtest internal/store/archive/tiles/fartest internal/base/direct/directtest internal/incident/incidenttest internal/incident/explain/explaintest internal/base/fetch/fetchtest internal/replay/worker/workertest internal/store/statetest internal/store/basestore/basetest internal/testenv internal/web/webtest internal/web/bridge/bridgetest internal/trusttest internal/node/server/servertest internal/node/witness/witnesstest"},
}

// layerOf goes by the longest name that fits.
func layerOf(path string) (layer int) {
	longest := 0
	for i, l := range layers {
		for name := range strings.FieldsSeq(l.packages) {
			if strings.HasPrefix(path+"/", module+name+"/") && len(name) > longest {
				layer, longest = i, len(name)
			}
		}
	}
	return layer
}

func TestImportsRunOneWay(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, module+"...").Output()
	if err != nil || len(out) == 0 {
		t.Fatalf("listing the packages: %v", err)
	}
	for line := range strings.Lines(string(out)) {
		words := strings.Fields(line)
		from := layerOf(words[0])
		for _, path := range words[1:] {
			if to := layerOf(path); strings.HasPrefix(path, module) && to > from {
				t.Errorf("%s (%s) imports %s (%s)", words[0], layers[from].name, path, layers[to].name)
			}
		}
		if from < len(layers)-1 && slices.Contains(words, "testing") {
			t.Errorf("%s imports testing, so it belongs in the top layer", words[0])
		}
	}
}

// Go compiles a generic type's methods again in each package that can reach it through an imported type's fields and methods.
// For the replay's B-trees that was a quarter of the time that the tests took to compile: see journal/compile-time.md.
func TestOnlyTheirUsersCompileBTrees(t *testing.T) {
	users := strings.Fields("internal/base/spans internal/cli/node internal/incident/coldstart internal/incident/ruling internal/registry/feeds internal/registry/routes/inforce internal/replay")
	out, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-export", "-f", "{{.ImportPath}} {{.Export}}", ".").Output()
	if err != nil {
		t.Fatalf("listing the packages: %v", err)
	}
	found := 0
	for line := range strings.Lines(string(out)) {
		path, file, _ := strings.Cut(strings.TrimSpace(line), " ")
		name, isOurs := strings.CutPrefix(path, module)
		if !isOurs {
			continue
		}
		compiled, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		if !bytes.Contains(compiled, []byte("btree.(*BTreeG[")) {
			continue
		}
		if found++; !slices.ContainsFunc(users, func(user string) bool { return strings.HasPrefix(name, user) }) {
			t.Errorf("%s compiles B-trees: some type that it imports leads to one, through fields or the signatures of methods", name)
		}
	}
	if found == 0 {
		t.Error("no package seems to compile a B-tree, so the compiler now names them otherwise")
	}
}
