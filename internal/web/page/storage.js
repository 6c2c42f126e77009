// The file system that Go's package os sees, kept in IndexedDB. So the client remembers heads, evidence and
// changes in doubt with the code that it uses on a disk. Unlike localStorage, IndexedDB shows every tab the
// same data at every moment, and says when a write is safe.
//
// Go calls the methods of Node.js's fs, each with a callback. Paths are absolute and clean.

/** @typedef {{ino: number, mtimeMs: number, bytes?: Uint8Array}} Stored  A directory has no bytes. */
/** @typedef {{path: string, file: Stored, at: number, appends: boolean, unsaved: boolean}} Handle */

const constants = { O_WRONLY: 1, O_RDWR: 2, O_CREAT: 64, O_EXCL: 128, O_TRUNC: 512, O_APPEND: 1024, O_DIRECTORY: 65536 };

/** @param {string} code */
const failure = (code) => Object.assign(new Error(code), { errno: code });

/** @template T @param {IDBRequest<T>} request @returns {Promise<T>} */
const result = (request) =>
  new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });

/** A file's number is random, so that no tab takes a new file for the one that it replaced. @param {Uint8Array} [bytes] @returns {Stored} */
function newFile(bytes) {
  const [random = 0n] = crypto.getRandomValues(new BigUint64Array(1));
  return { ino: Number(random >> 12n), mtimeMs: Date.now(), bytes };
}

/** @param {Stored} file */
function describe({ ino, mtimeMs, bytes }) {
  const unused = { dev: 0, nlink: 1, uid: 0, gid: 0, rdev: 0, blksize: 0, blocks: 0, atimeMs: 0, ctimeMs: 0 };
  return { ...unused, ino, mtimeMs, mode: bytes ? 0o100600 : 0o40700, size: bytes?.length ?? 0, isDirectory: () => !bytes };
}

/** @param {IDBObjectStore} files @param {string} path @returns {Promise<Stored | undefined>} */
const find = async (files, path) => (path === "/" ? { ino: 1, mtimeMs: 0 } : result(files.get(path)));

/** @param {IDBObjectStore} files @param {string} path */
async function existing(files, path) {
  const file = await find(files, path);
  if (!file) throw failure("ENOENT");
  return file;
}

/** @param {IDBObjectStore} files @param {string} path @param {Stored} file */
async function put(files, path, file) {
  if ((await existing(files, path.slice(0, path.lastIndexOf("/")) || "/")).bytes) throw failure("ENOTDIR");
  files.put(file, path);
  return file;
}

/** @param {IDBObjectStore} files @param {string} dir */
async function namesIn(files, dir) {
  const prefix = dir === "/" ? dir : dir + "/";
  const paths = await result(files.getAllKeys(IDBKeyRange.bound(prefix, prefix + "\uffff")));
  return paths.map((path) => String(path).slice(prefix.length)).filter((name) => !name.includes("/"));
}

/** @param {IDBDatabase} database */
function operationsOn(database) {
  /** @type {Map<number, Handle>} */
  const handles = new Map();
  let lastDescriptor = 2;

  /** @template T @param {IDBTransactionMode} mode @param {(files: IDBObjectStore) => Promise<T>} work */
  async function inTransaction(mode, work) {
    const transaction = database.transaction("files", mode, { durability: "strict" });
    const ended = new Promise((resolve, reject) => {
      transaction.oncomplete = resolve;
      transaction.onabort = () => reject(transaction.error);
    });
    const [value] = await Promise.all([work(transaction.objectStore("files")), ended]);
    return value;
  }

  /** @param {number} fd */
  function handleOf(fd) {
    const handle = handles.get(fd);
    if (!handle) throw failure("EBADF");
    return handle;
  }

  /** @param {Handle} handle */
  function bytesOf(handle) {
    if (!handle.file.bytes) throw failure("EISDIR");
    return handle.file.bytes;
  }

  /** Gives an open file a length. Its room doubles, so that many small writes stay cheap. @param {Handle} handle @param {number} length */
  function resize(handle, length) {
    const old = bytesOf(handle);
    const fits = length <= old.buffer.byteLength;
    const bytes = new Uint8Array(fits ? old.buffer : new ArrayBuffer(2 * length), 0, length);
    if (fits) bytes.fill(0, old.length);
    else bytes.set(old);
    handle.file = { ...handle.file, bytes, mtimeMs: Date.now() };
    handle.unsaved = true;
    return bytes;
  }

  /** A file that was removed or replaced since it was opened does not come back. @param {number} fd */
  async function fsync(fd) {
    const handle = handleOf(fd);
    if (!handle.unsaved) return;
    const file = { ...handle.file, bytes: bytesOf(handle).slice() };
    handle.unsaved = false;
    await inTransaction("readwrite", async (files) => {
      if ((await find(files, handle.path))?.ino === file.ino) files.put(file, handle.path);
    });
  }

  /** @param {string} path */
  const stat = async (path) => describe(await inTransaction("readonly", (files) => existing(files, path)));

  /** @param {string} path @param {boolean} isDirectory */
  const remove = (path, isDirectory) =>
    inTransaction("readwrite", async (files) => {
      if (!(await existing(files, path)).bytes !== isDirectory) throw failure(isDirectory ? "ENOTDIR" : "EISDIR");
      if ((await namesIn(files, path)).length > 0) throw failure("ENOTEMPTY");
      files.delete(path);
    });

  return {
    stat,
    lstat: stat,
    fsync,
    /** @param {string} path @param {number} flags */
    async open(path, flags) {
      const file = await inTransaction(flags & constants.O_CREAT ? "readwrite" : "readonly", async (files) => {
        if (!(flags & constants.O_CREAT)) return existing(files, path);
        const old = await find(files, path);
        if (old && flags & constants.O_EXCL) throw failure("EEXIST");
        return old ?? put(files, path, newFile(new Uint8Array()));
      });
      if (file.bytes && flags & constants.O_DIRECTORY) throw failure("ENOTDIR");
      const handle = { path, file, at: 0, appends: (flags & constants.O_APPEND) !== 0, unsaved: false };
      if (flags & constants.O_TRUNC) resize(handle, 0);
      handles.set(++lastDescriptor, handle);
      return lastDescriptor;
    },
    /** @param {number} fd */
    close: (fd) => fsync(fd).finally(() => handles.delete(fd)),
    /** @param {number} fd */
    fstat: (fd) => describe(handleOf(fd).file),
    /** @param {number} fd @param {Uint8Array} into @param {number} offset @param {number} length @param {number | null} position */
    read(fd, into, offset, length, position) {
      const handle = handleOf(fd);
      const at = position ?? handle.at;
      const some = bytesOf(handle).subarray(at, at + length);
      into.set(some, offset);
      if (position === null) handle.at += some.length;
      return some.length;
    },
    /** @param {number} fd @param {Uint8Array} from @param {number} offset @param {number} length @param {number | null} position */
    write(fd, from, offset, length, position) {
      const some = from.subarray(offset, offset + length);
      if (fd <= 2) return writeSync(fd, some);
      const handle = handleOf(fd);
      const size = bytesOf(handle).length;
      const at = handle.appends ? size : (position ?? handle.at);
      resize(handle, Math.max(size, at + length)).set(some, at);
      if (position === null) handle.at = at + length;
      return length;
    },
    /** @param {number} fd @param {number} length */
    ftruncate: (fd, length) => void resize(handleOf(fd), length),
    /** Only this origin can read any file. @param {number} fd */
    fchmod: (fd) => void handleOf(fd),
    /** @param {string} path */
    readdir: (path) => inTransaction("readonly", (files) => namesIn(files, path)),
    /** @param {string} path */
    mkdir: (path) =>
      inTransaction("readwrite", async (files) => {
        if (await find(files, path)) throw failure("EEXIST");
        await put(files, path, newFile());
      }),
    /** @param {string} from @param {string} to */
    async rename(from, to) {
      await inTransaction("readwrite", async (files) => {
        const file = await existing(files, from);
        if (!file.bytes) throw failure("ENOSYS");
        await put(files, to, file);
        if (from !== to) files.delete(from);
      });
      for (const handle of handles.values()) if (handle.path === from) handle.path = to;
    },
    /** @param {string} path */
    unlink: (path) => remove(path, false),
    /** @param {string} path */
    rmdir: (path) => remove(path, true),
    /** @param {string} path @param {number} _read @param {number} written */
    utimes: (path, _read, written) =>
      inTransaction("readwrite", async (files) => void files.put({ ...(await existing(files, path)), mtimeMs: written * 1000 }, path)),
  };
}

/** Go's standard output and error. @param {number} _fd @param {Uint8Array} bytes */
function writeSync(_fd, bytes) {
  console.log(new TextDecoder().decode(bytes));
  return bytes.length;
}

/**
 * Returns the methods that replace those of wasm_exec.js, which all fail.
 * @param {() => void} lost is told if the browser takes the storage away. Its files may be gone, so the client must start afresh.
 */
export async function openFileSystem(lost) {
  const opening = indexedDB.open("cadastre", 1);
  opening.onupgradeneeded = () => opening.result.createObjectStore("files");
  const withCallback =
    (/** @type {Function} */ operation) =>
    (/** @type {any[]} */ ...args) => {
      const done = args.pop();
      new Promise((resolve) => resolve(operation(...args))).then(
        (value) => done(null, value),
        (error) => {
          if (error?.name === "InvalidStateError") lost(); // not every browser says that it has closed the connection
          done({ code: error?.errno ?? (error?.name === "QuotaExceededError" ? "ENOSPC" : "EIO") });
        },
      );
    };
  const database = await result(opening);
  database.onclose = lost;
  database.onversionchange = () => (database.close(), lost());
  const operations = Object.entries(operationsOn(database));
  return { constants, writeSync, ...Object.fromEntries(operations.map(([name, operation]) => [name, withCallback(operation)])) };
}
