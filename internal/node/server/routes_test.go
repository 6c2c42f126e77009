package server_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
)

// A slowDisk notes whether two reads of its log were ever under way at once. Every change is saved already, at one index.
type slowDisk struct {
	*servertest.Registry
	saved      int64
	reading    atomic.Int32
	overlapped atomic.Bool
}

func (d *slowDisk) read() {
	if d.reading.Add(1) > 1 {
		d.overlapped.Store(true)
	}
	time.Sleep(2 * time.Millisecond)
	d.reading.Add(-1)
}

func (d *slowDisk) Entries(first int64, n int) ([][]byte, error) {
	d.read()
	return d.Registry.Entries(first, n)
}

func (d *slowDisk) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	d.read()
	return d.Registry.ReadHashes(indexes)
}

func (d *slowDisk) Submit(_ context.Context, batch []server.Submission) []server.Result {
	return slices.Repeat([]server.Result{{Outcome: api.Saved, Index: d.saved}}, len(batch))
}

func (d *slowDisk) Enquire(ctx context.Context, batch []server.Submission) []server.Result {
	return d.Submit(ctx, batch)
}

// A countingDisk counts the reads of its entries.
type countingDisk struct {
	slowDisk
	reads atomic.Int32
}

func (d *countingDisk) Entries(first int64, n int) ([][]byte, error) {
	d.reads.Add(1)
	return d.Registry.Entries(first, n)
}

func TestARecentChangeThatIsSentAgainUnalteredIsNotReadFromTheLog(t *testing.T) {
	r := servertest.New(t)
	saved := r.View().Tree.N - 2
	logged := must(r.Entries(saved, 1))[0]
	unsigned := must(entry.ParseChange(logged))
	unsigned.Signatures = nil
	for _, c := range []struct {
		sent, shown []byte
		reads       int32
	}{{logged, nil, 0}, {unsigned.Bytes(), logged, 1}} {
		disk := &countingDisk{slowDisk: slowDisk{Registry: r, saved: saved}}
		url := servertest.Serve(t, disk, server.Config{})
		_, body := exchange(dialFrom(t, 2, url), post(api.PathSubmit, string(must(json.Marshal(api.SubmitRequest{Changes: []api.Submission{{Entry: c.sent}}})))))
		var reply api.SubmitReply
		if err := json.Unmarshal([]byte(body), &reply); err != nil || len(reply.Results) != 1 {
			t.Fatalf("got %s: %v", body, err)
		}
		got := reply.Results[0]
		if got.Outcome != api.Saved || !bytes.Equal(got.Entry, c.shown) || disk.reads.Load() != c.reads {
			t.Errorf("got %s after %d reads, where %d were due", body, disk.reads.Load(), c.reads)
		}
		if err := tlog.CheckRecord(got.Proof, r.View().Tree.N, r.View().Tree.Hash, saved, tlog.RecordHash(logged)); err != nil {
			t.Error(err)
		}
	}
}

func TestNoRouteReadsTheLogOutOfTurn(t *testing.T) {
	r := servertest.New(t)
	size := r.View().Tree.N
	resent := string(must(json.Marshal(api.SubmitRequest{Changes: []api.Submission{{Entry: must(r.Entries(size-2, 1))[0]}}})))
	arguments := fmt.Sprintf("?q=10.0.0.1&from=1&to=%d&index=1&after=0&cosigned=0&epoch=1", size)
	readers := []string{api.PathConsistency, api.PathEntry, api.PathRounds, api.PathSubmit, api.PathEnquire}
	for path, method := range server.Methods() {
		disk := &slowDisk{Registry: r, saved: size - 2}
		url := servertest.Serve(t, disk, server.Config{Limits: server.Limits{DiskReadsPerAddress: 1}})
		request := get(path + arguments)
		if method == http.MethodPost {
			request = post(path, resent)
		}
		var flood sync.WaitGroup
		for range 12 {
			fmt.Fprint(dialFrom(t, 2, url), request[:len(request)-1]) // which must hold no turn
			conn := dialFrom(t, 2, url)
			flood.Go(func() {
				if status, body := exchange(conn, request); status == 0 || status != http.StatusOK && slices.Contains(readers, path) {
					t.Errorf("%s: got %d %s", path, status, body)
				}
			})
		}
		if flood.Wait(); disk.overlapped.Load() {
			t.Errorf("%s: an address with one turn had several reads of the log under way", path)
		}
	}
}
