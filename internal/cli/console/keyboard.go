package console

import (
	"bufio"
	"errors"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A keyboard gives one line for each question.
type keyboard interface {
	// nextLine's channel is closed if the input ends. stop may be called more than once.
	nextLine() (line <-chan string, stop func(), _ error)
}

func newKeyboard(in io.Reader) keyboard {
	if file := asTerminal(in); file != nil {
		return terminalKeys{file}
	}
	return &scriptKeys{in: in, lines: make(chan string)}
}

// scriptKeys are a pipe or a file, whose lines are meant for the questions in their order.
type scriptKeys struct {
	in    io.Reader
	lines chan string
	begin sync.Once
}

func (k *scriptKeys) nextLine() (<-chan string, func(), error) {
	k.begin.Do(func() {
		go func() {
			defer close(k.lines)
			for lines := bufio.NewScanner(k.in); lines.Scan(); {
				k.lines <- strings.TrimSpace(strings.TrimPrefix(lines.Text(), "\ufeff"))
			}
		}()
	})
	return k.lines, func() {}, nil
}

// terminalKeys are read only while a question is open. A read that outlasted its question would hold a line for the next.
type terminalKeys struct{ file *os.File }

const (
	// lookForStop is how long the end of a question may wait for its reader.
	lookForStop = 20 * time.Millisecond
	longestLine = 4096 // that a terminal gives
)

func (k terminalKeys) nextLine() (<-chan string, func(), error) {
	fd := int(k.file.Fd())
	if err := discardTyped(fd); err != nil {
		return nil, nil, err
	}
	line, stop := make(chan string, 1), make(chan struct{})
	var reading sync.WaitGroup
	reading.Go(func() {
		for !hasLine(fd) {
			select {
			case <-stop:
				return
			default:
			}
		}
		typed := make([]byte, longestLine)
		if n, _ := k.file.Read(typed); n > 0 {
			line <- strings.TrimSpace(string(typed[:n]))
		} else {
			close(line)
		}
	})
	return line, sync.OnceFunc(func() {
		close(stop)
		reading.Wait()
	}), nil
}

// hasLine waits a moment for a line, or for a failure that a read will meet too.
func hasLine(fd int) bool {
	var readable unix.FdSet
	readable.Set(fd)
	n, err := unix.Select(fd+1, &readable, nil, nil, new(unix.NsecToTimeval(lookForStop.Nanoseconds())))
	return n > 0 || err != nil && !errors.Is(err, unix.EINTR)
}
