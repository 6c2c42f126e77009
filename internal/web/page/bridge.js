// The way into the Go client. It runs in a worker, so that checking proofs never stalls the page.

/** @import { Calls, CallOptions, ErrorKind, Progress } from "./calls.js" */

export class CallError extends Error {
  /** @param {ErrorKind} kind @param {string} message */
  constructor(kind, message) {
    super(message);
    this.kind = kind;
  }
}

/** @type {Map<number, {resolve: (reply: any) => void, reject: (error: CallError) => void, onProgress?: (progress: Progress) => void}>} */
const underWay = new Map();
let lastId = 0;
/** @type {CallError | undefined} */
let stopped;
/** @type {PromiseWithResolvers<Worker | undefined>} */
const ready = Promise.withResolvers();

/** @param {string} message */
function stop(message) {
  stopped ??= new CallError("failed", message);
  for (const { reject } of underWay.values()) reject(stopped);
  underWay.clear();
  ready.resolve(undefined);
}

/** @param {string} name */
async function fetchOwn(name) {
  const response = await fetch(new URL(name, import.meta.url));
  if (!response.ok) throw new Error(`${name} has status ${response.status}`);
  return response;
}

// The program is stored compressed, so that it is small from any static host.
async function compile() {
  const packed = /** @type {ReadableStream} */ ((await fetchOwn("cadastre.wasm.bin")).body);
  const unpacked = packed.pipeThrough(new DecompressionStream("gzip"));
  return WebAssembly.compileStreaming(new Response(unpacked, { headers: { "Content-Type": "application/wasm" } }));
}

function newWorker() {
  const url = new URL("worker.js", import.meta.url).href;
  const policy = /** @type {any} */ (globalThis).trustedTypes?.createPolicy("worker", { createScriptURL: () => url });
  return new Worker(policy?.createScriptURL("") ?? url, { type: "module" });
}

async function start() {
  if (!isSecureContext) throw new Error("it must be served over HTTPS, or from localhost");
  const worker = newWorker();
  worker.onerror = (event) => stop(`The page's program has stopped (${event.message ?? "it did not load"}). Reload the page.`);
  worker.onmessage = ({ data }) => {
    if (data.ready) return ready.resolve(worker);
    if (data.stopped) return stop(data.stopped);
    const waiting = underWay.get(data.id);
    if (data.progress) return waiting?.onProgress?.(data.progress);
    underWay.delete(data.id);
    if (data.kind) waiting?.reject(new CallError(data.kind, data.message));
    else waiting?.resolve(JSON.parse(data.reply));
  };
  const text = async (/** @type {string} */ name) => (await fetchOwn(name)).text();
  const trustFirst = text("registry.trust").then((trust) => (worker.postMessage({ trust }), trust));
  const [program, trust, sums, release] = await Promise.all([compile(), trustFirst, text("SHA256SUMS"), text("RELEASE")]);
  worker.postMessage({ program, trust, sums, release });
}

start().catch((error) => stop(`The page could not start: ${error.message}.`));

/**
 * Makes a call, which waits for the program to load. It rejects only with a CallError.
 * @template {keyof Calls} Name
 * @param {Name} name
 * @param {Calls[Name]["request"]} request
 * @param {CallOptions} [options]
 * @returns {Promise<Calls[Name]["reply"]>}
 */
export async function call(name, request, { signal, onProgress } = {}) {
  const worker = await ready.promise;
  if (stopped || !worker) throw stopped;
  if (signal?.aborted) throw new CallError("cancelled", "The call was cancelled.");
  const id = ++lastId;
  const cancel = () => worker.postMessage({ id, cancel: true });
  signal?.addEventListener("abort", cancel);
  try {
    return await new Promise((resolve, reject) => {
      underWay.set(id, { resolve, reject, onProgress });
      worker.postMessage({ id, name, request: JSON.stringify(request) });
    });
  } finally {
    signal?.removeEventListener("abort", cancel);
  }
}
