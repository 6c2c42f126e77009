package durable

import (
	"fmt"
	"os"
	"sync"
	"syscall/js"
)

// lockOpen takes the Web Lock with the file's name. The browser frees it when its tab ends.
func lockOpen(f *os.File, mode locking) (unlock func(), err error) {
	var release js.Value
	keep := js.FuncOf(func(_ js.Value, args []js.Value) any {
		release = args[0]
		return nil
	})
	untilReleased := js.Global().Get("Promise").New(keep)
	keep.Release()

	granted, ended := make(chan struct{}), make(chan js.Value, 1)
	hold := js.FuncOf(func(_ js.Value, args []js.Value) any {
		if args[0].IsNull() {
			return nil
		}
		close(granted)
		return untilReleased
	})
	defer hold.Release()
	var end js.Func
	end = js.FuncOf(func(_ js.Value, args []js.Value) any {
		end.Release()
		ended <- args[0]
		return nil
	})
	js.Global().Get("navigator").Get("locks").Call("request", f.Name(), map[string]any{"ifAvailable": mode != waiting}, hold).Call("then", end, end)
	select {
	case <-granted:
		return sync.OnceFunc(func() {
			release.Invoke()
			<-ended
		}), nil
	case failure := <-ended:
		if failure.Truthy() {
			return nil, fmt.Errorf("the browser gave no lock: %w", js.Error{Value: failure})
		}
		return nil, ErrLocked
	}
}
