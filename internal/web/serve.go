package web

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"net/http"
	"path"
	"time"
)

// contentTypes does not depend on the machine's list, as package mime does.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".svg":  "image/svg+xml",
	".bin":  "application/octet-stream",
}

// Handler serves the site's files, and nothing else.
func (s *Site) Handler() http.Handler {
	mux := http.NewServeMux()
	for name, content := range s.files {
		policy, pattern := pagePolicy+"; frame-ancestors 'none'", "GET /"+name
		switch name {
		case "worker.js":
			policy = s.WorkerPolicy
		case indexFile:
			pattern = "GET /{$}"
		}
		tag := fmt.Sprintf(`"%x"`, sha256.Sum256(append([]byte(policy), content...)))
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			h := w.Header()
			h.Set("Content-Type", cmp.Or(contentTypes[path.Ext(name)], "text/plain; charset=utf-8"))
			h.Set("Content-Security-Policy", policy)
			h.Set("X-Content-Type-Options", "nosniff")
			h.Set("Referrer-Policy", "no-referrer")
			h.Set("Cross-Origin-Opener-Policy", "same-origin")
			h.Set("Cache-Control", "no-cache") // so that no two releases' files are mixed
			h.Set("ETag", tag)
			http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(content))
		})
	}
	return mux
}
