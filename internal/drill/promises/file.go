package promises

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/base/outfile"
)

const version = 1

// A Recorder builds a Record from many goroutines.
type Recorder struct {
	began  time.Time
	mu     sync.Mutex
	record Record
}

// NewRecorder starts an empty record.
func NewRecorder() *Recorder { return &Recorder{began: time.Now(), record: Record{Version: version}} }

// Now is the time for a Span. It never steps, whatever is done to the clock.
func (r *Recorder) Now() int64 { return r.began.UnixNano() + int64(time.Since(r.began)) }

// Since is the span from began until now.
func (r *Recorder) Since(began int64) Span { return Span{began, r.Now()} }

// With lets use read and change the record.
func (r *Recorder) With(use func(*Record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	use(&r.record)
}

// Saw records a violation.
func (r *Recorder) Saw(p Promise, format string, args ...any) {
	now := r.Now()
	v := Violation{p, clock(now) + " " + fmt.Sprintf(format, args...)}
	r.With(func(record *Record) {
		if p == Progress { // Its time limits run within the fault in force, or since the last one.
			began := r.began.UnixNano()
			if len(record.Faults) > 0 {
				began = record.Faults[len(record.Faults)-1].Began
			}
			v.Detail += record.stallsDuring(Span{began, now})
		}
		record.Seen = append(record.Seen, v)
	})
}

// Save writes the record as JSON, compressed with Zstandard.
func (r *Record) Save(path string) error {
	return outfile.Stream(path, 0o644, func(w io.Writer) error {
		z, err := zstd.NewWriter(w)
		if err != nil {
			return err
		}
		if err := json.NewEncoder(z).Encode(r); err != nil {
			return err
		}
		return z.Close()
	})
}

// Load reads records that Save wrote, perhaps on several machines, and merges them.
func Load(paths ...string) (*Record, error) {
	all := &Record{Version: version, Heads: map[HeadID]api.Head{}}
	for _, path := range paths {
		r, err := load(path)
		if err != nil {
			return nil, fmt.Errorf("reading the record %s: %w", path, err)
		}
		all.merge(path, r)
	}
	return all, nil
}

func load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	z, err := zstd.NewReader(file)
	if err != nil {
		return nil, err
	}
	defer z.Close()
	r := new(Record)
	if err := json.NewDecoder(z).Decode(r); err != nil {
		return nil, err
	}
	if r.Version != version {
		return nil, fmt.Errorf("its version is %d, and this program reads only %d", r.Version, version)
	}
	return r, nil
}

func (r *Record) merge(name string, o *Record) {
	// The longest log is kept, and each record's own is judged as a copy of it.
	r.Copies = append(append(r.Copies, o.Copies...), Copy{Node: name, Tree: TreeOf(o.Log)})
	if len(o.Log) > len(r.Log) {
		r.Log = o.Log
	}
	if len(o.Epochs) > len(r.Epochs) {
		r.Epochs = o.Epochs
	}
	maps.Copy(r.Heads, o.Heads)
	r.Lies += o.Lies
	r.Arenas = append(r.Arenas, o.Arenas...)
	r.Reads = append(r.Reads, o.Reads...)
	r.Writes = append(r.Writes, o.Writes...)
	r.Lookups = append(r.Lookups, o.Lookups...)
	r.Submissions = append(r.Submissions, o.Submissions...)
	r.Served = append(r.Served, o.Served...)
	r.Followers = append(r.Followers, o.Followers...)
	r.Points = append(r.Points, o.Points...)
	r.Ends = append(r.Ends, o.Ends...)
	r.Faults = append(r.Faults, o.Faults...)
	r.Outages = append(r.Outages, o.Outages...)
	r.Calms = append(r.Calms, o.Calms...)
	r.Forged = append(r.Forged, o.Forged...)
	r.Recoveries = append(r.Recoveries, o.Recoveries...)
	r.Seen = append(r.Seen, o.Seen...)
}
