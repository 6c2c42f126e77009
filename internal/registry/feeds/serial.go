package feeds

import (
	"bufio"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/compress/gzip"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
)

// serial is the checkpoint's, unless the zone that this one replaces has used that up. The name
// servers are not in the log, and secondaries fetch new ones only under a later serial (RFC 1982).
func (f Feed) serial(apex number.Range) uint32 {
	// A recovery that gives entries up can shorten the log, so each epoch moves the serial on too.
	serial := uint32(f.Checkpoint.Size + f.Checkpoint.Epoch<<24)
	was, found := readApex(f.Replaces, routes.ZoneName(apex))
	if !found || f.Checkpoint.Less(was.at) {
		return serial
	}
	least := was.serial
	if was.at != f.Checkpoint || !slices.Equal(was.servers, f.NameServers) {
		least++
	}
	if int32(least-serial) > 0 {
		return least
	}
	return serial
}

// A writtenApex is the start of a zone's file.
type writtenApex struct {
	at      checkpoint.Number
	serial  uint32
	servers []string
}

// readApex reports false unless the file is one that WriteZone wrote for the zone with that name.
func readApex(path, name string) (was writtenApex, found bool) {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() { // to open a pipe would wait for a writer
		return was, false
	}
	file, err := os.Open(path)
	if err != nil {
		return was, false
	}
	defer file.Close()
	var text io.Reader = file
	if strings.HasSuffix(path, ".gz") {
		if text, err = gzip.NewReader(file); err != nil {
			return was, false
		}
	}
	for lines := bufio.NewScanner(text); lines.Scan(); {
		switch words := strings.Fields(lines.Text()); {
		case len(words) == 3 && words[0] == ";" && words[1] == "checkpoint":
			was.at, _ = checkpoint.ParseNumber(words[2])
		case len(words) > 0 && words[0] == ";":
		case len(words) > 6 && words[0] == name && words[3] == "SOA":
			serial, err := strconv.ParseUint(words[6], 10, 32)
			was.serial, found = uint32(serial), err == nil && was.at != checkpoint.Number{}
		case len(words) == 5 && words[0] == name && words[3] == "NS":
			was.servers = append(was.servers, strings.TrimSuffix(words[4], "."))
		default:
			return was, found
		}
	}
	return was, found
}
