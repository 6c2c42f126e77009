package mirror

import (
	"net/http"

	"meridian.example/cadastre/internal/node/metrics"
)

func (m *Mirror) metrics() http.Handler {
	registry := metrics.New("cadastre_mirror_")
	gauge := func(name, help string, value func() uint64) {
		registry.Gauge(name, help, func() float64 { return float64(value()) })
	}
	one := map[bool]uint64{true: 1}
	gauge("epoch", "The newest epoch accepted.", func() uint64 { return m.store.Chain().Current().Number })
	gauge("size", "Size of the last checkpoint cosigned.", func() uint64 { return m.store.State().Last.Size })
	gauge("entries", "Entries held.", m.archive.Log.Size)
	gauge("fenced", "1 if the newest epoch is fenced.", func() uint64 { return one[m.store.State().Fence != nil] })
	gauge("ready", "1 once it can cosign after a start.", func() uint64 { return one[m.ready() == nil] })
	gauge("disk_fails", "1 while its disk does not take what it is sent.", func() uint64 { return one[m.checkDisk() != nil] })
	gauge("incomplete_segments", "Segments with entries or documents that no copy has supplied.", m.archive.Incomplete)
	gauge("dense_bytes", "Size of the cache for readers on narrow links.", m.dense.Bytes)
	gauge("dense_pending", "Parts of that cache that are yet to be made.", m.dense.Pending)
	return registry.Handler()
}
