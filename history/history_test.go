package history_test

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/logindex"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
)

type log struct{ *servertest.Registry }

func (log) Holes() merkle.Holes { return nil }

func (l log) Read(first uint64, n int, _ *segment.Buffer) ([][]byte, error) {
	return l.Entries(int64(first), n)
}

func (l log) Hash(level int, n uint64) (merkle.Hash, error) {
	hashes, err := l.ReadHashes([]int64{tlog.StoredHashIndex(level, int64(n))})
	return hashes[0], err
}

// ask reads a whole history, limit entries at a time, and returns its last part too.
func ask(t testing.TB, r *servertest.Registry, text string, limit int) (items []history.Item, last *history.History) {
	url := servertest.Serve(t, r, server.Config{Index: logindex.New(t.TempDir(), log{r})})
	c, err := client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{url}})
	logtest.Must(t, err)
	defer c.Close()
	subject, err := c.Subject(t.Context(), text)
	logtest.Must(t, err)
	for before := uint64(history.Newest); before > 0; before = last.Next {
		last, err = c.History(t.Context(), subject, before, limit)
		logtest.Must(t, err)
		items = append(items, last.Items...)
	}
	return items, last
}

func TestHistoryListsWhatNamesItsSubjectNewestFirst(t *testing.T) {
	r := servertest.Sample(t)
	r.Do(&entry.SetFields{Holder: r.View().State.HoldersByHandle("BETA")[0], Fields: entry.Fields{}.With("name", "Closed")}, "trustee-1", "trustee-2", "trustee-3")
	for text, want := range map[string][]string{
		"10.1.32.9": {"create-record", "create-record", "transfer", "add-numbers"},
		"as64497":   {"transfer", "add-numbers"},
		"beta":      {"set-fields by order", "transfer", "enrol"},
		"192.0.2.1": nil,
	} {
		for _, limit := range []int{1, 100} {
			var got []string
			items, _ := ask(t, r, text, limit)
			for _, item := range items {
				if got = append(got, item.Op); item.Order {
					got[len(got)-1] += " by order"
				}
			}
			if !slices.Equal(got, want) {
				t.Errorf("%s, %d at a time: %v, want %v", text, limit, got, want)
			}
		}
	}
}

func TestAlteredHistoryIsRefused(t *testing.T) {
	r := servertest.Sample(t)
	_, h := ask(t, r, "10.1.32.9", 100)
	file, _ := h.Marshal()
	if again, err := history.Verify(r.Trust, file); err != nil || len(again.Items) != 4 {
		t.Fatal(again, err)
	}
	var saved struct{ Pages []history.Page }
	logtest.Must(t, json.Unmarshal(file, &saved))
	first, _ := json.Marshal(saved.Pages[0].Entries[0])
	saved.Pages[0].Entries[0].Entry[50]++
	altered, _ := json.Marshal(saved.Pages[0].Entries[0])
	for name, edit := range map[string][2]string{
		"another subject":  {"10.1.32.9", "10.1.33.9"},
		"an altered entry": {string(first), string(altered)},
		"an entry twice":   {string(first), string(first) + "," + string(first)},
		"no progress":      {`"next":0`, `"next":9999`},
		"another version":  {"history 1", "history 2"},
	} {
		if _, err := history.Verify(r.Trust, bytes.Replace(file, []byte(edit[0]), []byte(edit[1]), 1)); err == nil {
			t.Errorf("accepted %s", name)
		}
	}
}

func FuzzVerifyInventsNoEntry(f *testing.F) {
	r := servertest.Sample(f)
	_, h := ask(f, r, "10.1.32.9", 100)
	file, _ := h.Marshal()
	f.Add(file)
	f.Fuzz(func(t *testing.T, file []byte) {
		h, err := history.Verify(r.Trust, file)
		if err != nil {
			return
		}
		for _, item := range h.Items {
			if logged, _ := r.Entries(int64(item.Index), 1); !bytes.Equal(logged[0], item.Change.Bytes()) {
				t.Errorf("entry %d is not the log's", item.Index)
			}
		}
	})
}
