// wasm_exec.js is Go's own, and is added by the build. It sets the globals Go and fs.
export {};
