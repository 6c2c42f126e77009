// Command wasm is the page's program. It runs in the worker that page/worker.js starts, and answers the messages of page/bridge.js.
package main
