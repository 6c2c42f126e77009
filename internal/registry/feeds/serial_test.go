package feeds

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"meridian.example/cadastre/checkpoint"
)

func TestAZoneDoesNotChangeUnderOneSerial(t *testing.T) {
	index, apex := NewIndex(newWorld("10.0.0.0/16").State), block("10.0.0.0/8")
	live := Live{Dir: t.TempDir()}
	live.Zones = append(live.Zones, apex)
	for _, step := range []struct {
		size    uint64
		servers string
		serial  int
	}{
		{10, "a.example", 10}, {10, "a.example", 10}, {10, "b.example", 11}, {10, "b.example", 11},
		{10, "b.example c.example", 12}, {11, "b.example c.example", 13}, {20, "a.example", 20}, {5, "a.example", 5},
	} {
		file := live.files()[0] // as after a restart
		feed := Feed{index, Source{Checkpoint: checkpoint.Number{Epoch: 1, Size: step.size}}, Options{NameServers: strings.Fields(step.servers)}}
		if err := file.update(live.Dir, feed); err != nil {
			t.Fatal(err)
		}
		text, _ := os.ReadFile(filepath.Join(live.Dir, file.name))
		if _, soa, _ := strings.Cut(string(text), " SOA "); strings.Fields(soa)[2] != strconv.Itoa(1<<24+step.serial) {
			t.Fatalf("%v gave:\n%s", step, text)
		}
	}
}
