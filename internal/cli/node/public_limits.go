package node

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"meridian.example/cadastre/internal/node/server"
)

// parseLimits reads a replica's --limit flags. What they leave out keeps its default.
func parseLimits(given map[string]string) (l server.Limits, err error) {
	fields := map[string]any{
		"connections": &l.Connections, "connections-per-address": &l.ConnectionsPerAddress,
		"rate": &l.Rate, "cores-per-address": &l.CoresPerAddress, "disk-reads-per-address": &l.DiskReadsPerAddress,
		"pending-per-address": &l.PendingPerAddress, "memory-mib": &l.Memory, "memory-per-address-mib": &l.MemoryPerAddress,
		"transfer": &l.Transfer, "idle": &l.Idle, "submit": &l.Submit,
	}
	for name, text := range given {
		n, err := strconv.ParseInt(text, 10, 32)
		want := fmt.Sprintf("a whole number from 1 to %d", math.MaxInt32)
		switch field := fields[name].(type) {
		case *int:
			*field = int(n)
		case *int64:
			*field = n << 20
		case *time.Duration:
			*field, err = time.ParseDuration(text)
			n, want = int64(*field), "a time above zero, such as 30s"
		default:
			return l, fmt.Errorf("--limit: there is no limit %q: use %s", name, strings.Join(slices.Sorted(maps.Keys(fields)), ", "))
		}
		if err != nil || n <= 0 {
			return l, fmt.Errorf("--limit %s=%s: give %s", name, text, want)
		}
	}
	return l, nil
}
