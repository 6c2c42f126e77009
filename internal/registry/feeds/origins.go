package feeds

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"slices"
	"strconv"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/registry/routes"
)

// A Source says which state a feed is of.
type Source struct {
	Checkpoint checkpoint.Number
	Cosigned   time.Time
	// Unsealed is set during an intrusion, when the state is the legitimate one and the checkpoint seals another.
	Unsealed bool
	// CutOff is set while nothing shows that the registry has not moved on.
	CutOff bool
}

// Options say what feeds have beside what holders signed.
type Options struct {
	// Registry is the registry's name, which stands where a validator names the trust anchor.
	Registry string
	// PoolAS0 adds a route from AS0 for the free pool, so that routers call any announcement of it invalid.
	PoolAS0 bool
	// NameServers are those of the registry's own zones. The first is the primary.
	NameServers []string
	// Replaces is the file that a zone will replace, if any. Its serial must not be used again.
	Replaces string
}

// A Feed is one state, ready to be written.
type Feed struct {
	*Index
	Source
	Options
}

func (f Feed) origins() iter.Seq[routes.Route] {
	return func(yield func(routes.Route) bool) {
		more := true
		f.byOrigin.Scan(func(r routes.Route) bool {
			more = yield(r)
			return more
		})
		if more && f.PoolAS0 {
			slices.Values(f.pool)(yield)
		}
	}
}

// writeOrigins writes the elements of a JSON array, one on each line.
func (f Feed) writeOrigins(out *bufio.Writer, lengthKey, more string) (count int) {
	for r := range f.origins() {
		b := out.AvailableBuffer()
		if count++; count > 1 {
			b = append(b, ',')
		}
		b = r.Prefix.AppendTo(append(b, "\n{\"prefix\":\""...))
		b = strconv.AppendUint(append(append(append(b, `","`...), lengthKey...), `":`...), uint64(r.MaxLength), 10)
		b = strconv.AppendUint(append(b, `,"asn":`...), uint64(r.Origin), 10)
		_, _ = out.Write(append(append(b, more...), '}')) // Flush reports the error
	}
	return count
}

// WriteVRP writes the JSON that validators give to RTR servers, and returns its count of routes.
func (f Feed) WriteVRP(w io.Writer) (int, error) {
	out := bufio.NewWriterSize(w, 1<<18)
	// StayRTR stops serving a file whose buildtime is a day old, so a feed that is cut off does not last for ever.
	fmt.Fprintf(out, `{"metadata":{"buildtime":%q,"generated":%d,"checkpoint":%q,"sealed":%t},`+"\n"+`"roas":[`,
		f.Cosigned.UTC().Format(time.RFC3339), f.Cosigned.Unix(), f.Checkpoint, !f.Unsealed)
	anchor, _ := json.Marshal(f.Registry) // which cannot fail for a string
	count := f.writeOrigins(out, "maxLength", `,"ta":`+string(anchor))
	fmt.Fprint(out, "\n],\n\"aspas\":[")
	comma := ""
	f.customers.Scan(func(d routes.Data) bool {
		fmt.Fprintf(out, "%s\n{\"customer_asid\":%d,\"providers\":[%d", comma, d.Numbers.First.Lo, d.Providers[0])
		for _, provider := range d.Providers[1:] {
			fmt.Fprintf(out, ",%d", provider)
		}
		fmt.Fprint(out, "]}")
		comma = ","
		return true
	})
	fmt.Fprint(out, "\n]}\n")
	return count, out.Flush()
}

// WriteSLURM writes the routes as local assertions, and returns their count. RFC 8416, 3.1 allows
// no member of our own, so only the comment of each can say that the state is unsealed.
func (f Feed) WriteSLURM(w io.Writer) (int, error) {
	out, comment := bufio.NewWriterSize(w, 1<<18), ""
	if f.Unsealed {
		comment = `,"comment":"unsealed"`
	}
	fmt.Fprint(out, `{"slurmVersion":1,"validationOutputFilters":{"prefixFilters":[],"bgpsecFilters":[]},`+"\n"+`"locallyAddedAssertions":{"prefixAssertions":[`)
	count := f.writeOrigins(out, "maxPrefixLength", comment)
	fmt.Fprint(out, "\n],\"bgpsecAssertions\":[]}}\n")
	return count, out.Flush()
}
