package client_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
)

// nginxConfig is the example of docs/api.md, run in the foreground with its files in one directory.
// The user counts only if root starts it, and lets its worker reach that directory.
const nginxConfig = `
daemon off; user root; pid pid; error_log stderr;
worker_processes %d;
events { worker_connections 2000; }
http {
	client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
	log_format hits '$uri $upstream_cache_status';
	access_log requests hits buffer=64k;
	keepalive_requests %d;
	proxy_cache_path cache keys_zone=answers:200m levels=2 use_temp_path=off inactive=10s;
	upstream followers { zone followers 64k; least_conn; %s keepalive 64; }
	server {
		listen %s;
		proxy_read_timeout 12s;
		location / {
			proxy_pass http://followers;
			proxy_http_version 1.1;
			proxy_set_header Connection "";
			proxy_cache answers;
		}
	}
}`

// startNginx puts a cache and load balancer in front of some servers. Stopping it tells how many lookups were hits.
func startNginx(t testing.TB, workers, requestsPerConnection int, servers ...string) (url string, stop func() (hits, lookups int)) {
	program, err := exec.LookPath("nginx")
	if err != nil {
		if program, err = exec.LookPath("/usr/sbin/nginx"); err != nil {
			testenv.Lacks(t, "nginx is not installed")
		}
	}
	// nginx inherits the socket, so no other test can take its port.
	listener := must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	socket := must(listener.File())
	defer socket.Close()
	var upstream strings.Builder
	for _, s := range servers {
		fmt.Fprintf(&upstream, "server %s; server %[1]s backup max_fails=0; ", strings.TrimPrefix(s, "http://"))
	}
	dir := t.TempDir()
	config := fmt.Appendf(nil, nginxConfig, workers, requestsPerConnection, upstream.String(), listener.Addr())
	if err := os.WriteFile(filepath.Join(dir, "config"), config, 0o600); err != nil {
		t.Fatal(err)
	}
	nginx := exec.CommandContext(t.Context(), program, "-p", dir, "-c", "config", "-e", "stderr")
	nginx.Env, nginx.ExtraFiles, nginx.Stderr = []string{"NGINX=3;"}, []*os.File{socket}, t.Output()
	nginx.Cancel = func() error { return nginx.Process.Signal(syscall.SIGTERM) }
	if err := nginx.Start(); err != nil {
		t.Fatal(err)
	}
	// Passing the socket on made it block, and a worker that lost the race to accept would hang.
	if err := syscall.SetNonblock(int(socket.Fd()), true); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = nginx.Wait() })
	return "http://" + listener.Addr().String(), func() (int, int) {
		_ = nginx.Process.Signal(syscall.SIGQUIT)
		_ = nginx.Wait()
		log := must(os.ReadFile(filepath.Join(dir, "requests")))
		return bytes.Count(log, []byte(api.PathLookup+" HIT")), bytes.Count(log, []byte(api.PathLookup+" "))
	}
}

// unevenAddress picks one of the first n addresses of 10.0.0.0/8, the kth busiest 1/k as often as the busiest.
func unevenAddress(random *rand.Rand, n int) (address string, k int) {
	k = int(math.Pow(float64(n+1), random.Float64())) - 1
	return nthAddress(k), k
}

func nthAddress(k int) string { return fmt.Sprintf("10.%d.%d.%d", k>>16, k>>8&255, k&255) }

func TestClientsBehindNginxShareAnswersAndNeverGoBack(t *testing.T) {
	testenv.Slow(t)
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.0.0.0/8")
	servers := []string{r.URL(), r.URL(), r.URL()}
	url, stop := startNginx(t, 1, 50, servers...)
	first := uint64(r.View().Tree.N)

	// Address k is assigned by the kth change, and each change has a seal.
	const addresses = 200
	var done atomic.Bool
	var readers sync.WaitGroup
	looked := make(chan struct{}, 1)
	for i := range 3 {
		c := open(t, r.Trust, t.TempDir(), url)
		for j := range 8 {
			readers.Go(func() {
				random := rand.New(rand.NewPCG(uint64(i), uint64(j)))
				for !done.Load() {
					var floor checkpoint.Number
					if head := c.Head(); head != nil {
						floor = head.Number
					}
					address, k := unevenAddress(random, addresses)
					answer, err := c.Find(t.Context(), address)
					switch {
					case err != nil:
						t.Error(err)
					case answer.Head.Number.Less(floor):
						t.Errorf("an answer at %s, after %s", answer.Head.Number, floor)
					case len(answer.Records) == 1 != (answer.Head.Number.Size >= first+2*uint64(k+1)):
						t.Errorf("%s has %d records at %s", address, len(answer.Records), answer.Head.Number)
					}
					select {
					case looked <- struct{}{}:
					default:
					}
				}
			})
		}
	}
	writer := open(t, r.Trust, t.TempDir(), url)
	for k := 0; k < addresses && !t.Failed(); k++ {
		r.Do(assignment(alice, nthAddress(k)), "ALICE")
		for _, s := range servers {
			if _, _, err := fasthttp.Get(nil, s+api.PathHead); err != nil { // each sees every checkpoint
				t.Error(err)
			}
		}
		// Whoever has seen the change is never shown a cached answer from before it.
		must(writer.Refresh(t.Context()))
		if answer := must(writer.Find(t.Context(), nthAddress(k))); len(answer.Records) != 1 {
			t.Errorf("after a refresh, %s has no record", nthAddress(k))
		}
		for range 20 {
			<-looked
		}
	}
	done.Store(true)
	readers.Wait()
	if hits, lookups := stop(); hits == 0 {
		t.Errorf("none of %d lookups was a hit", lookups)
	}
}

func TestNginxAnswersAsSoonAsOneServerIsBack(t *testing.T) {
	var down [2]atomic.Bool
	var servers []string
	for i := range down {
		down[i].Store(true)
		s := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			if down[i].Load() {
				panic(http.ErrAbortHandler)
			}
		}))
		defer s.Close()
		servers = append(servers, s.URL)
	}
	url, stop := startNginx(t, 1, 50, servers...)
	defer stop()
	for _, want := range []int{http.StatusBadGateway, http.StatusOK} {
		if status, _, err := fasthttp.Get(nil, url+api.PathHead); status != want {
			t.Errorf("it answers %d (%v), not %d", status, err, want)
		}
		down[1].Store(false)
	}
}

func TestNginxDealsNoMoreRequestsToAServerThatHangs(t *testing.T) {
	const requests = 12
	hung, ended, thaw := make(chan struct{}, requests), make(chan error, requests), make(chan struct{})
	frozen := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		hung <- struct{}{}
		<-thaw
	}))
	defer frozen.Close()
	sound := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer sound.Close()
	url, stop := startNginx(t, 1, 50, frozen.URL, sound.URL)
	defer stop()
	defer close(thaw)
	held := 0
	for range requests {
		go func() {
			_, _, err := fasthttp.Get(nil, url+api.PathHead)
			ended <- err
		}()
		select {
		case <-hung:
			held++
		case err := <-ended:
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	// One more may be dealt before nginx has counted the sound server's last reply.
	if held > 2 {
		t.Errorf("%d of %d requests went to the server that hangs", held, requests)
	}
}

// BenchmarkCacheHits offers uneven lookups of 4 million addresses for 12 s, from 16 clients, with five checkpoints a second.
func BenchmarkCacheHits(b *testing.B) {
	for _, rate := range []int{5000, 30_000, 150_000} {
		b.Run(strconv.Itoa(rate), func(b *testing.B) {
			const clients, length = 16, 12 * time.Second
			callers := 16 + rate/2000
			r := servertest.New(b)
			alice := r.Member("ALICE", "10.0.0.0/8")
			config := server.Config{Limits: server.Limits{Rate: 1 << 30}}
			url, stop := startNginx(b, 1+rate/10_000, 1000, servertest.Serve(b, r, config), servertest.Serve(b, r, config))
			began, pause := time.Now(), time.Second*time.Duration(clients*callers)/time.Duration(rate)
			var failed atomic.Int64
			var all sync.WaitGroup
			for i := range clients {
				c := open(b, r.Trust, b.TempDir(), url)
				for j := range callers {
					all.Go(func() {
						random := rand.New(rand.NewPCG(uint64(i), uint64(j)))
						for due := time.Duration(random.Int64N(int64(pause))); time.Since(began) < length; due += pause {
							time.Sleep(time.Until(began.Add(due)))
							address, _ := unevenAddress(random, 4_000_000)
							if _, err := c.Find(b.Context(), address); err != nil {
								failed.Add(1)
							}
						}
					})
				}
			}
			for k := 0; time.Since(began) < length; k++ {
				time.Sleep(200 * time.Millisecond)
				r.Do(assignment(alice, nthAddress(k)), "ALICE")
			}
			all.Wait()
			hits, lookups := stop()
			b.ReportMetric(100*float64(hits)/float64(lookups), "%hits")
			b.ReportMetric(float64(lookups)/length.Seconds(), "lookups/s")
			b.ReportMetric(float64(failed.Load()), "failed")
		})
	}
}
