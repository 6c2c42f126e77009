package tiles

import (
	"bytes"
	"net/http"
	"runtime"
	"testing"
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
