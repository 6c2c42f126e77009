package report

import (
	"cmp"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"html/template"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/sig"
)

// The search covers the newest changes of each list, up to this many, and this many bytes of their text.
const (
	maxSearched      = 30_000
	maxSearchedBytes = 12 << 20
	// partyBytes is the most that a holder's id adds to the page.
	partyBytes = 26
)

//go:embed search.js
var searchScript string

// A search is the script that finds changes, and its data.
type search struct {
	Script template.JS
	// Hash lets the page's policy allow that script and no other.
	Hash string
	Data struct {
		// Texts are those that many changes share, which name them by position.
		Texts   []string   `json:"texts"`
		Changes []searched `json:"changes"`
	}
	// Left counts the changes that the search does not cover.
	Left int
}

type searched struct {
	Index   uint64 `json:"index"`
	Says    string `json:"says"`
	Range   string `json:"range,omitempty"`
	Outcome int    `json:"outcome"`
	Op      int    `json:"op"`
	Logged  int    `json:"logged"`
	Signers int    `json:"signers"`
	// Parties are the short ids of the holders, which Says calls by their handles.
	Parties []int `json:"parties,omitempty"`
}

func newSearch(c explain.Case) *search {
	hash := sha256.Sum256([]byte(searchScript))
	s := &search{Script: template.JS(searchScript), Hash: base64.StdEncoding.EncodeToString(hash[:])} //nolint:gosec // our own file
	s.Left = c.Unlisted + int(c.UnlistedReview) + max(0, c.Irregulars.Found-len(c.Irregular))
	shared := remembering(func(text string) int {
		s.Data.Texts = append(s.Data.Texts, text)
		return len(s.Data.Texts) - 1
	})
	logged := remembering(func(p dating.Period) int { return shared(explain.During(p)) })
	signer := remembering(func(key sig.PublicKey) string { return keyName(c, key) })
	add := func(changes []findings.Change, outcome string) {
		room := maxSearchedBytes
		for i := range slices.Backward(changes) {
			if room <= 0 {
				s.Left += i + 1
				return
			}
			change := &changes[i]
			var names []string
			for _, key := range change.Signers {
				names = append(names, signer(key))
			}
			signers := cmp.Or(strings.Join(names, "; "), "no good signature")
			row := searched{
				Index: change.Index, Says: c.Says(change), Op: shared(cmp.Or(change.Op, "not a change")),
				Outcome: shared(cmp.Or(outcome, "set aside: "+change.Class.String())), Logged: shared(""), Signers: shared(signers),
			}
			if len(change.Sources) == 0 { // an unwitnessed change has no date
				row.Logged = logged(c.When(change))
			}
			if change.Range != nil {
				row.Range = change.Range.String()
			}
			for _, id := range change.Parties {
				row.Parties = append(row.Parties, shared(id.Short()))
			}
			if change.Op == entry.CodeEnrol.String() {
				row.Parties = append(row.Parties, shared(change.ID.Short()))
			}
			s.Data.Changes = append(s.Data.Changes, row)
			room -= max(len(row.Says)+len(signers)+len(row.Parties)*partyBytes, maxSearchedBytes/maxSearched)
		}
	}
	add(c.Quarantine, "")
	add(c.Irregular, "irregular")
	add(c.Revived, "valid only under the ruling")
	add(c.Review, "stands, to review")
	add(c.Unwitnessed, "unwitnessed")
	slices.SortStableFunc(s.Data.Changes, func(a, b searched) int { return cmp.Compare(b.Index, a.Index) })
	return s
}

// remembering returns f, called once for each argument.
func remembering[K comparable, V any](f func(K) V) func(K) V {
	known := map[K]V{}
	return func(key K) V {
		value, ok := known[key]
		if !ok {
			value = f(key)
			known[key] = value
		}
		return value
	}
}
