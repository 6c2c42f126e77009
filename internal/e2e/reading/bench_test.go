package reading

import (
	"bufio"
	"bytes"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/number"
)

var (
	running = flag.String("cluster", "", "the directory of a running cluster, for BenchmarkProtocols")
	within  = flag.String("within", "10.0.0.0/10", "the IPv4 range from which it draws addresses")
	clients = flag.Int("connections", 16, "its callers, each with one request in flight")
)

// A caller asks about one address at a time, and returns the answer's size.
type caller func(address string) (int, error)

// BenchmarkProtocols asks one replica the same questions in each protocol, over
// kept connections and over a new one for each question, as curl and whois do.
// It only reads the answers. It reports the replica's CPU time too, where /proc has it.
func BenchmarkProtocols(b *testing.B) {
	if *running == "" {
		b.Skip("give -cluster")
	}
	replica := must(cluster.Load(cluster.Options{Dir: *running})).Replicas[0]
	for _, p := range []struct {
		name, target string
		newCaller    func(b *testing.B, target string, keep bool) caller
	}{
		{"native", replica.URL + "/v1/lookup?q=", httpCaller},
		{"json", replica.URL + "/v1/lookup?format=json&q=", httpCaller},
		{"rdap", replica.RDAP + "/ip/", httpCaller},
		{"whois", replica.WHOIS, whoisCaller},
	} {
		for _, connection := range []string{"kept", "new"} {
			b.Run(p.name+"/"+connection, func(b *testing.B) {
				measure(b, replica.PID, func() caller { return p.newCaller(b, p.target, connection == "kept") })
			})
		}
	}
}

func measure(b *testing.B, pid int, newCaller func() caller) {
	var asked, size atomic.Int64
	var group sync.WaitGroup
	numbers, before := must(number.Parse(*within)), cpuTime(pid)
	for seed := range *clients {
		ask, random := newCaller(), rand.New(rand.NewPCG(uint64(seed), uint64(b.N)))
		group.Go(func() {
			for asked.Add(1) <= int64(b.N) {
				n, err := ask(number.IPv4.Format(number.From64(numbers.First.Lo + random.Uint64N(numbers.Span().Lo+1))))
				if size.Add(int64(n)); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	group.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "answers/s")
	b.ReportMetric(float64(size.Load())/float64(b.N), "B/answer")
	b.ReportMetric(float64((cpuTime(pid)-before).Microseconds())/float64(b.N), "replica-µs/answer")
}

func httpCaller(b *testing.B, prefix string, keep bool) caller {
	web := &http.Client{Transport: &http.Transport{DisableKeepAlives: !keep}}
	b.Cleanup(web.CloseIdleConnections)
	return func(address string) (int, error) {
		reply, err := web.Get(prefix + address)
		if err != nil {
			return 0, err
		}
		defer reply.Body.Close()
		if reply.StatusCode != http.StatusOK && reply.StatusCode != http.StatusNotFound {
			return 0, fmt.Errorf("the reply is %s", reply.Status)
		}
		n, err := io.Copy(io.Discard, reply.Body)
		return int(n), err
	}
}

func whoisCaller(b *testing.B, server string, keep bool) caller {
	in := bufio.NewReaderSize(nil, 1<<16)
	if keep {
		conn := must(net.Dial("tcp", server))
		b.Cleanup(func() { conn.Close() })
		in.Reset(conn)
		return func(address string) (int, error) {
			fmt.Fprintf(conn, "-k %s\r\n", address)
			return readWHOIS(in)
		}
	}
	return func(address string) (int, error) {
		conn, err := net.Dial("tcp", server)
		if err != nil {
			return 0, err
		}
		defer conn.Close()
		in.Reset(conn)
		fmt.Fprintf(conn, "%s\r\n", address)
		n, err := readWHOIS(in)
		_, _ = in.ReadByte() // the server closes first
		return n, err
	}
}

func readWHOIS(in *bufio.Reader) (size int, err error) {
	for blanks := 0; blanks < 2; {
		line, err := in.ReadSlice('\n')
		if err != nil || bytes.HasPrefix(line, []byte("%ERROR:2")) {
			return 0, fmt.Errorf("the reply has %q: %w", line, err)
		}
		if size, blanks = size+len(line), blanks+1; len(line) > 1 {
			blanks = 0
		}
	}
	return size, nil
}

func cpuTime(pid int) time.Duration {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := strings.Fields(string(stat))
	if len(fields) < 15 {
		return 0
	}
	return time.Duration(must(strconv.Atoi(fields[13]))+must(strconv.Atoi(fields[14]))) * 10 * time.Millisecond
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
