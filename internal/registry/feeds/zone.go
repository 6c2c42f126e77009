package feeds

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"slices"

	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
)

// ttl is short, since it is how long resolvers go on asking a thief's servers after a recovery.
const ttl = 3600

// WriteZone writes a reverse zone of the registry's as a master file (RFC 1035, 5), and returns its count of
// delegations. For the zero Range it writes every delegation under its absolute name, and no SOA.
func (f Feed) WriteZone(w io.Writer, apex number.Range) (int, error) {
	out := bufio.NewWriterSize(w, 1<<18)
	fmt.Fprintf(out, "; checkpoint %s\n", f.Checkpoint)
	if f.Unsealed {
		fmt.Fprintln(out, "; unsealed")
	}
	if apex.Valid() {
		fmt.Fprintf(out, "%s %d IN SOA %s. hostmaster.%[3]s. %d 3600 600 1209600 %[2]d\n", routes.ZoneName(apex), ttl, f.NameServers[0], f.serial(apex))
		writeDelegation(out, apex, routes.Data{NameServers: f.NameServers})
	}
	count := 0
	zones, last := f.zonesBelow(apex), number.Range{}
	for _, zone := range slices.SortedFunc(maps.Keys(zones), number.Range.Compare) {
		if !last.Valid() || !last.Contains(zone) { // what lies below a delegation is for its own servers to say
			writeDelegation(out, zone, *zones[zone])
			count, last = count+1, zone
		}
	}
	return count, out.Flush()
}

// zonesBelow gives each zone to the most specific prefix that delegates it.
func (x *Index) zonesBelow(apex number.Range) routes.Delegations {
	zones := routes.Delegations{}
	x.delegations.Ascend(routes.Data{Numbers: apex}, func(d routes.Data) bool {
		if apex.Valid() && !apex.Contains(d.Numbers) {
			return false
		}
		zones.Add(d)
		return true
	})
	delete(zones, apex)
	return zones
}

func writeDelegation(w io.Writer, zone number.Range, d routes.Data) {
	name := routes.ZoneName(zone)
	for _, host := range d.NameServers {
		fmt.Fprintf(w, "%s %d IN NS %s.\n", name, ttl, host)
	}
	for _, ds := range d.DS {
		fmt.Fprintf(w, "%s %d IN DS %s\n", name, ttl, ds)
	}
}
