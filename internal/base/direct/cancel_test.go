package direct

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"testing"
	"testing/synctest"
)

// piped returns a client whose server, in memory, answers each request with the same text.
func piped(t *testing.T, reply string) *http.Client {
	client := New(Options{Dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			for requests := bufio.NewReader(far); ; {
				if _, err := http.ReadRequest(requests); err != nil {
					return
				}
				_, _ = io.WriteString(far, reply)
			}
		}()
		return near, nil
	}})
	t.Cleanup(client.CloseIdleConnections)
	return client
}

// begin starts a request, and returns once it has gone as far as it can.
func begin(ctx context.Context, client *http.Client) <-chan error {
	done := make(chan error, 1)
	go func() {
		req, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://127.0.0.1/", nil)
		resp, err := client.Do(req)
		if err == nil {
			_, err = io.ReadAll(resp.Body)
			_ = resp.Body.Close()
		}
		done <- err
	}()
	synctest.Wait()
	return done
}

func TestOneRequestsCancellationFailsNoOther(t *testing.T) {
	for _, cause := range []error{context.Canceled, context.DeadlineExceeded, errors.New("another source is quicker")} {
		synctest.Test(t, func(t *testing.T) {
			client, handOver := piped(t, "HTTP/1.1 204 No Content\r\n\r\n"), make(chan struct{})
			ctx, cancel := context.WithCancelCause(t.Context())
			begin(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{PutIdleConn: func(error) { <-handOver }}), client)
			reused := false
			second := begin(httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { reused = got.Reused }}), client)
			cancel(cause)
			synctest.Wait()
			close(handOver)
			if err := <-second; err != nil || !reused {
				t.Errorf("the second request had the connection of the first: %t; it gave %v", reused, err)
			}
		})
	}
}

func TestARequestThatIsCancelledDuringItsHeaderLeavesASoundConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, goOn := piped(t, "HTTP/1.1 204 No Content\r\n\r\n"), make(chan struct{})
		ctx, cancel := context.WithCancel(t.Context())
		begin(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: func() { <-goOn }}), client)
		cancel()
		synctest.Wait()
		close(goOn)
		synctest.Wait()
		reused := false
		err := <-begin(httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { reused = got.Reused }}), client)
		if err != nil || !reused {
			t.Errorf("the next request had that connection: %t; it gave %v", reused, err)
		}
	})
}

func TestACancellationEndsARequestWhereverItsReplyStops(t *testing.T) {
	for _, reply := range []string{"", "HTTP/1.1 200 OK\r\nCont", "HTTP/1.1 100 Continue\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\npart"} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancelCause(t.Context())
			done, cause := begin(ctx, piped(t, reply)), errors.New("enough")
			cancel(cause)
			if err := <-done; !errors.Is(err, cause) {
				t.Errorf("after %q: %v", reply, err)
			}
		})
	}
}
