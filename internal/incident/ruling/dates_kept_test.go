package ruling

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/incidenttest"
)

func TestAnUpgradeKeepsTheIndexOfADate(t *testing.T) {
	dir, epoch := t.TempDir(), incidenttest.Forty(t).Current()
	file, err := json.Marshal(fixedDates{Version: 1, Epoch: epoch.Digest, Dates: []findings.Date{{From: 12}}})
	incidenttest.Check(t, err)
	file = append(file[:len(file)-1], `,"logic":2`...) // as release 0.12.0 wrote it
	file = fmt.Appendf(file, `,"checksum":"%08x"}`, crc32.Checksum(file, crc32.MakeTable(crc32.Castagnoli)))
	path := filepath.Join(dir, sinceFile)
	incidenttest.Check(t, os.MkdirAll(filepath.Dir(path), 0o755))
	incidenttest.Check(t, os.WriteFile(path, file, 0o644))
	if kept := readFixedDates(dir, epoch).Dates; len(kept) != 1 || kept[0].From != 12 {
		t.Errorf("the dates are %+v", kept)
	}
}
