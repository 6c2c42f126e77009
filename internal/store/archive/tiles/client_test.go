package tiles

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"

	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/store/archive/segment"
)

func TestSmallZstandardReplyCannotTakeMuchMemory(t *testing.T) {
	// Each block stands for 128 KiB of zeros, so a frame for 1 GiB (RFC 8878).
	const magic = "\x28\xb5\x2f\xfd"
	blocks := append(bytes.Repeat([]byte{2, 0, 0x10, 0}, 8191), 3, 0, 0x10, 0)
	for name, header := range map[string]string{
		"a window of 1 MiB":   "\x00\x50",
		"a window of 512 MiB": "\x00\x98",
		"one segment":         "\xa0\x00\x00\x00\x40",
	} {
		url := listen(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Encoding", "zstd")
			_, _ = w.Write(append([]byte(magic+header), blocks...))
		}))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := NewClient(t.Context(), url, http.DefaultClient).Get("tile/entries/000", maxBundle)
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; err == nil || used > 8*maxBundle {
			t.Errorf("with %s, the reply took %d MiB: %v", name, used>>20, err)
		}
	}
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(req *http.Request) (*http.Response, error) { return f(req) }

func TestARequestThatTheOthersStarveIsMadeOnceMore(t *testing.T) {
	tile := bytes.Repeat([]byte{0, 1, 'x'}, segment.TileSize)
	for name, c := range map[string]struct {
		starved, tiles, asks int
		isRead               bool
	}{
		"once":            {starved: 1, tiles: 4, asks: 2, isRead: true},
		"for ever":        {starved: 100, tiles: 4, asks: 2},
		"with none other": {starved: 1, tiles: 1, asks: 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			asks := 0
			web := &http.Client{Transport: roundTripper(func(req *http.Request) (*http.Response, error) {
				if strings.HasSuffix(req.URL.Path, "/000") {
					if asks++; asks <= c.starved {
						<-req.Context().Done()
						return nil, context.Cause(req.Context())
					}
				}
				return &http.Response{StatusCode: http.StatusOK, Request: req, Body: io.NopCloser(bytes.NewReader(tile))}, nil
			})}
			_, err := NewClient(t.Context(), "http://node/log", web).Learning(new(retry.Limit)).Read(0, c.tiles*segment.TileSize, new(segment.Buffer))
			if (err == nil) != c.isRead || asks != c.asks {
				t.Errorf("%s: the first tile was asked for %d times: %v", name, asks, err)
			}
		})
	}
}
