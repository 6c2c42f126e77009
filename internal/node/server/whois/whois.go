package whois

import (
	"bufio"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/reading"
)

// maxLine is the longest query, with its line end.
const maxLine = 1024

// A Dialect takes over a conversation that begins with "!", as those with a routing registry do.
type Dialect func(c net.Conn, in *bufio.Reader, limits server.Limits)

// Frontend serves WHOIS on ln. The dialect may be nil.
func Frontend(ln net.Listener, log *slog.Logger, irr Dialect) server.Frontend {
	return func(ctx context.Context, s *server.Server) error {
		ln := s.Limit(ln)
		defer context.AfterFunc(ctx, func() { _ = ln.Close() })()
		var sessions sync.WaitGroup
		defer sessions.Wait()
		for {
			c, err := ln.Accept()
			if err != nil {
				return nil //nolint:nilerr // a limited listener fails only when it is closed
			}
			sessions.Go(func() {
				defer context.AfterFunc(ctx, func() { _ = c.Close() })()
				defer func() {
					if cause := recover(); cause != nil { // one query must not take the replica out of Raft
						log.Error("a WHOIS query panicked", "cause", cause, "stack", string(debug.Stack()))
					}
					_ = c.Close()
				}()
				converse(s, c, irr)
			})
		}
	}
}

// converse answers one query, or after -k each one until an empty line or a lone -k.
func converse(s *server.Server, c net.Conn, irr Dialect) {
	in := bufio.NewReaderSize(c, maxLine)
	limits := s.Limits()
	for patience, kept := limits.Transfer, false; ; patience = limits.Idle {
		_ = c.SetReadDeadline(time.Now().Add(patience))
		if first, _ := in.Peek(1); irr != nil && string(first) == "!" {
			irr(c, in, limits)
			return
		}
		line, err := in.ReadSlice('\n')
		if errors.Is(err, bufio.ErrBufferFull) {
			refuse(c, "107: input line too long", "A query has at most 1,024 bytes.")
			return
		}
		if err != nil && (!errors.Is(err, io.EOF) || len(line) == 0) {
			return
		}
		text := strings.TrimSpace(string(line))
		q := parse(text)
		bare := q.keep && q.key == "" && q.fault == errNoKey
		if kept && (bare || text == "") {
			return
		}
		kept = kept || q.keep
		if bare {
			continue
		}
		if !answer(s, c, text, q) || !kept {
			return
		}
	}
}

func answer(s *server.Server, c net.Conn, text string, q query) (sent bool) {
	reply, err := s.Answer(c, text, q.long(), func(b []byte, r *reading.Reading) []byte { return appendAnswer(b, r, q) })
	if err != nil {
		refuse(c, "201: access denied for now", err.Error())
		return false
	}
	defer reply.Close()
	_ = c.SetWriteDeadline(time.Now().Add(s.Limits().Transfer))
	_, err = c.Write(reply.Bytes)
	return err == nil
}

// refuse ends a conversation without reading the registry, and so without a proof.
func refuse(c net.Conn, code, why string) {
	_ = c.SetDeadline(time.Now().Add(200 * time.Millisecond))
	_, _ = c.Write(append(appendError(nil, fault{code, why}), '\n'))
	// Closing with input unread would reset the connection, and lose the reason.
	_, _ = io.CopyN(io.Discard, c, 1<<20)
}
