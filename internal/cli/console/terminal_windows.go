package console

import (
	"os"
	"unicode"
	"unsafe"

	"golang.org/x/sys/windows"
)

// canRedraw asks the console to obey eraseLine, which an old one would print.
func canRedraw(screen *os.File) bool {
	var mode uint32
	handle := windows.Handle(screen.Fd())
	return windows.GetConsoleMode(handle, &mode) == nil && windows.SetConsoleMode(handle, mode|windows.ENABLE_VIRTUAL_TERMINAL_PROCESSING) == nil
}

func discardTyped(fd uintptr) error { return windows.FlushConsoleInputBuffer(windows.Handle(fd)) }

// A lineReader takes single keys, and echoes them itself. The console does so only
// within a read of a whole line, which would outlast a question that is withdrawn.
type lineReader struct {
	file  *os.File
	typed []rune
}

// A keyEvent is an INPUT_RECORD, read as its KEY_EVENT_RECORD.
type keyEvent struct {
	kind                              uint16
	down                              int32
	repeats, key, scanCode, character uint16
	modifiers                         uint32
}

var readConsoleInput = windows.NewLazySystemDLL("kernel32.dll").NewProc("ReadConsoleInputW")

func newLineReader(file *os.File) *lineReader { return &lineReader{file: file} }

// poll waits a moment for a key.
func (r *lineReader) poll() (line string, ended bool, err error) {
	outcome, err := windows.WaitForSingleObject(windows.Handle(r.file.Fd()), uint32(lookForStop.Milliseconds()))
	if outcome != windows.WAIT_OBJECT_0 {
		return "", false, err
	}
	var event keyEvent
	var count uint32
	if ok, _, err := readConsoleInput.Call(r.file.Fd(), uintptr(unsafe.Pointer(&event)), 1, uintptr(unsafe.Pointer(&count))); ok == 0 {
		return "", false, err
	}
	if event.kind != windows.KEY_EVENT || event.down == 0 {
		return "", false, nil
	}
	for range max(event.repeats, 1) {
		switch c := rune(event.character); {
		case c == '\r' || c == '\n':
			echo("\r\n")
			return string(r.typed), true, nil
		case c == '\b' && len(r.typed) > 0:
			r.typed = r.typed[:len(r.typed)-1]
			echo("\b \b")
		case !unicode.IsControl(c) && len(r.typed) < longestLine:
			r.typed = append(r.typed, c)
			echo(string(c))
		}
	}
	return "", false, nil
}

// echo goes to the console even if the standard streams lead elsewhere.
func echo(text string) {
	if screen, err := os.OpenFile("CONOUT$", os.O_RDWR, 0); err == nil {
		_, _ = screen.WriteString(text) // The answer counts all the same.
		_ = screen.Close()
	}
}
