package archive

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

func TestATrueListOfVerdictsIsFetchedHoweverManyItsRanges(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	// As after 1,500 sales across 1,500 scattered holdings.
	list := make(verdict.List, 1500)
	var scattered []number.Range
	for n := range uint64(len(list)) {
		scattered = append(scattered, number.Single(number.IPv6, number.From64(2*n)))
	}
	for i := range list {
		list[i] = verdict.Verdict{Index: uint64(i), Class: verdict.Unauthorized, Fault: rules.NotHeld, Skipped: scattered}
	}
	body, root := list.Append(nil), list.Root()
	if len(body) <= quarantineSlack+len(list)*verdictBytes {
		t.Fatalf("a list of %d bytes is within the first limit", len(body))
	}
	var urls []string
	for range 2 {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_, _ = w.Write(body) // The client may have gone.
		}))
		defer node.Close()
		urls = append(urls, node.URL)
	}
	if got, unread := FindQuarantine(t.Context(), urls, root, uint64(len(list)), t.TempDir()); got == nil {
		t.Errorf("two nodes have them: %v", unread)
	}
	lone := []string{urls[0], urls[0]}
	if _, unread := FindQuarantine(t.Context(), lone, root, uint64(len(list)), t.TempDir()); !errors.Is(unread[urls[0]], errLongList) {
		t.Errorf("one node, which could be sending for ever, gave %v", unread)
	}
}
