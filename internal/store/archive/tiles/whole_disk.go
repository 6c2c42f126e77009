package tiles

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"meridian.example/cadastre/internal/store/archive/logstore"
)

const (
	// wholeDiskPath is the prefix of a second log: a node's logstore.Live.WholeDisk. It costs what any tile does.
	wholeDiskPath = "tile/disk/"
	// strandedPath is absent unless that log is the longer, and then lists its damaged entries.
	strandedPath = "stranded"
	maxStranded  = 8 << 20
)

type strander interface {
	logstore.Live
	Stranded() (damage []logstore.Range, isAny bool)
}

// handleWholeDisk adds to mux the routes of a running node's disk.
func (h handler) handleWholeDisk(mux *http.ServeMux) {
	log, ok := h.log.(strander)
	if !ok {
		return
	}
	h.log = log.WholeDisk() // The cache and the turns are shared.
	mux.Handle("GET /"+wholeDiskPath, http.StripPrefix("/"+strings.TrimSuffix(wholeDiskPath, "/"), h.routes()))
	mux.HandleFunc("GET /"+strandedPath, func(w http.ResponseWriter, _ *http.Request) {
		damage, isAny := log.Stranded()
		if !isAny {
			w.Header().Set("Cache-Control", "no-store")
			http.Error(w, "the disk has no more than the log", http.StatusNotFound)
			return
		}
		body, _ := json.Marshal(damage) // Numbers always encode.
		reply(w, "application/json", "no-store", body)
	})
}

// WholeDisk implements logstore.Live. Like NewClient's, the result knows no size.
func (c *Client) WholeDisk() logstore.Source {
	other := NewClient(c.ctx, c.prefix+wholeDiskPath, c.http)
	other.patience, other.reconnects = c.patience, c.reconnects
	return other
}

// DialStranded is Dial for a node whose disk has entries behind damage. It also returns those that are damaged.
// For any other node, or a release before 0.20.0, the error is that of an absent resource.
func DialStranded(ctx context.Context, prefix string, client *http.Client) (_ *Client, damage []logstore.Range, _ error) {
	c := NewClient(ctx, prefix, client)
	body, err := c.Get(strandedPath, maxStranded)
	if err != nil {
		return nil, nil, err
	}
	if err := json.Unmarshal(body, &damage); err != nil {
		return nil, nil, fmt.Errorf("%s%s: %w", c.prefix, strandedPath, err)
	}
	c, err = Dial(ctx, c.prefix+wholeDiskPath, client)
	return c, damage, err
}
