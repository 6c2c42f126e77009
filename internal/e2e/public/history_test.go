package public

import (
	"fmt"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/sig"
)

func TestHistoryFindsByItsHandleAHolderThatARecoveryUndid(t *testing.T) {
	t.Parallel()
	r := newScene(site.FoundSmall(t))
	enrol := func(handle string) (entry.HolderID, *sig.PrivateKey, uint64) {
		id, key := r.Enrol(r.c, handle)
		return id, key, site.Must(r.c.Holder(r.Context(), handle)).Index
	}
	rename := func(id entry.HolderID, key *sig.PrivateKey, handle string) {
		r.do(&entry.SetFields{Holder: id, Fields: entry.Fields{}.With(entry.FieldHandle, handle)}, key, r.Registrar())
	}
	shell, key, enrolled := enrol("SHELL")
	allocated := r.Allocate(r.c, shell, key, "100.75.0.0/16").Index
	first, firstKey, firstEnrolled := enrol("TWIN")
	rename(first, firstKey, "RENAMED")
	second, _, secondEnrolled := enrol("TWIN")
	r.recover("--ruling", r.Ruling(fmt.Sprintf(`{"void": [{"index": %d}, {"index": %d}, {"index": %d}]}`, enrolled, firstEnrolled, secondEnrolled)))

	r.says(0, []string{"history", "shell"}, shell.String(), fmt.Sprintf("entry %d  [SET ASIDE", enrolled), fmt.Sprintf("entry %d  [SET ASIDE", allocated))
	r.says(0, []string{"history", "RENAMED"}, first.String(), fmt.Sprintf("entry %d  [SET ASIDE", firstEnrolled))
	r.says(1, []string{"history", "TWIN"}, "several", first.String(), second.String())
	r.says(1, []string{"history", "NOBODY"}, `there is no holder "NOBODY"`)
}
