// The calls of internal/web/reading, whose test keeps these types in step with the Go ones.
// Every string is text to show, never markup. Entries' indexes are strings. Times are RFC 3339.
// A field marked ? is left out when it is empty, false or zero.

export interface ReadingCalls {
  /** Whose page this is. It asks no node. */
  about: { request: Nothing; reply: About };
  /** What every screen must show. It asks no node, so call it at the start, after each other call, and when the tab is shown again. */
  warnings: { request: Nothing; reply: Warnings };
  /** Asks the registry a small question, by which `warnings` learns of a fence or a recovery. */
  enquire: { request: Nothing; reply: Nothing };
  /** Ends a warning that has `dismiss`. */
  dismiss: { request: DismissRequest; reply: Warnings };
  /** The registry's health. */
  status: { request: Nothing; reply: Status };
  lookup: { request: LookupRequest; reply: Lookup };
  history: { request: HistoryRequest; reply: History };
  /** Checks a file, and asks whether it still stands. One that is no proof rejects with kind "false", or "input" if it claims to be none. */
  verify: { request: VerifyRequest; reply: Verified };
  /** What `changes` would read. Show it, and ask first if `costly`. */
  changesCost: { request: ChangesRequest; reply: ChangesCost };
  /** What has changed since the holder last confirmed in this browser. It reports progress. */
  changes: { request: ChangesRequest; reply: Changes };
  /** Records that the holder has seen a complete list. */
  confirmChanges: { request: ConfirmRequest; reply: Nothing };
}

export interface Nothing {}

/** A file to download, or one that was dropped. */
export interface Attachment {
  name: string;
  /** The bytes, in base64. */
  data: string;
}

export interface About {
  registry: string;
  /** The digest of the founding record, to compare with one that the registry published. */
  registryId: string;
  epoch: number;
  release: string;
  /** The SHA-256 of the page's SHA256SUMS, which `cadastre web` prints. */
  build: string;
  origin: string;
  trustees: string[];
}

export interface Warning {
  /** An alarm is a proven fork, or a follower's word. A hold is a replica's word. */
  kind: "alarm" | "fence" | "recovery" | "hold" | "clock" | "span" | "reading" | "unused";
  title: string;
  text: string;
  evidence?: Attachment;
  /** What to pass to `dismiss`. A fork's alarm has none. */
  dismiss?: string;
}

export interface Warnings {
  warnings: Warning[];
  /** The epoch that the latest known recovery opened. What was read in an earlier one may have been undone. */
  recovered?: number;
}

export interface DismissRequest {
  dismiss: string;
}

export interface Cosigners {
  /** The names of those whose signatures were checked. */
  signed: string[];
  quorum: number;
  total: number;
}

/** On what an answer rests. */
export interface Proof {
  checkpoint: string;
  cosigned: string;
  /** As of the reply. It is left out if this device's clock is behind. */
  ageSeconds?: number;
  epoch: number;
  witnesses: Cosigners;
  mirrors: Cosigners;
  proven: string[];
  notProven: string[];
}

export interface Status {
  proof?: Proof;
  /** Why the registry cannot be read or written. */
  problem?: string;
  /** The replicas' own word. */
  nodes: NodeStatus[];
  warnings: Warning[];
}

export interface NodeStatus {
  kind: string;
  name: string;
  up: boolean;
  state: string;
}

export interface LookupRequest {
  /** As typed, or any `query` or `next` of a reply. */
  query: string;
  /** Asks for `receipt`. */
  save?: boolean;
}

/** A holder, by name. */
export interface Party {
  id: string;
  handle: string;
  /** Its organisation's name, or else its handle. */
  name: string;
  /** Looks it up. It also serves as the subject of a history, and the holder of `changes`. */
  query: string;
}

export interface Field {
  name: string;
  /** It may have several lines. */
  value: string;
}

export interface Holder {
  party: Party;
  fields: Field[];
  /** Which entry wrote it, and how. */
  origin: string;
  custodial?: boolean;
  /** The next two come only when the holder itself was looked up. */
  signing?: string;
  contacts?: Contact[];
}

export interface Contact {
  key: string;
  /** With any range. */
  roles: string;
  roleNames: string[];
  range?: string;
  origin: string;
}

export interface Holding {
  /** Also a query. */
  numbers: string;
  holder: Party;
  origin: string;
}

export interface RegisteredRecord {
  title: string;
  /** Also a query. */
  numbers: string;
  /** It is the holding's own record, and no assignment. This and the next two are as a RecordRequest takes them. */
  holding?: boolean;
  range: string;
  at?: string;
  fields: Field[];
  origin: string;
}

export interface Route {
  prefix: string;
  origin: string;
  maxLength: number;
}

/** What is in force for some numbers. */
export interface Routing {
  numbers: string;
  routes?: Route[];
  /** Providers, sets and reverse DNS, each in a line. */
  other?: string[];
}

export interface AsSet {
  name: string;
  query: string;
  origin: string;
  members?: string[];
}

export interface Link {
  label: string;
  query: string;
}

export interface Lookup {
  kind: "numbers" | "inside" | "holder" | "holdings" | "other";
  title: string;
  /** The answer in a sentence, also if that is a proven "nothing". */
  summary: string;
  holder?: Holder;
  /** For a holder, the first page of them comes too. */
  holdings?: Holding[];
  /** For "inside", those of the very same numbers come first, and routes are in `routing`. */
  records?: RegisteredRecord[];
  routing?: Routing[];
  sets?: AsSet[];
  /** Further lookups to offer. */
  links?: Link[];
  /** The query for the next page. */
  next?: string;
  /** The subject for `history`, if there is one. */
  history?: string;
  proof: Proof;
  warnings: Warning[];
  /** The answer with its proof, which `verify` takes. */
  receipt?: Attachment;
}

export interface HistoryRequest {
  subject: string;
  /** The `next` of the page before. */
  before?: string;
}

export interface Signer {
  key: string;
  /** Whose key it is now, if that is known. */
  name?: string;
}

/** A logged change, or a recovery. */
export interface Entry {
  index: string;
  /** The change's id. */
  id?: string;
  op: string;
  /** The gist of `says`. An import and a recovery have none. */
  headline?: string;
  /** What it did, with holders' names. It may have several lines. */
  says: string;
  signers?: Signer[];
  /** When it was logged, by the witnesses' clocks. */
  when?: string;
  /** "attention" is for a person to confirm. "alarm" is not shown to be the holder's own. "undone" was set aside by a recovery. */
  level: "plain" | "attention" | "alarm" | "undone";
  notes?: string[];
}

export interface History {
  title: string;
  /** Newest first. */
  entries: Entry[];
  next?: string;
  proof: Proof;
  warnings: Warning[];
}

export interface VerifyRequest {
  file: Attachment;
  /** Recoveries' certificates, by which to judge a receipt or an answer. */
  certificates?: Attachment[];
}

export interface Verified {
  /** Such as "certificate", "receipt", "answer", "notice", "fork" or "history". */
  kind: string;
  /** "undone" and "undecided" are genuine files, of which what they show does not, or may not, stand. */
  outcome: "valid" | "undone" | "undecided" | "fork";
  title: string;
  says: string;
  /** The newest that was known when the file was judged. */
  epoch: number;
  /** Findings, or an answer. Keep its line breaks and indents. */
  text?: string;
  entries?: Entry[];
  proven?: string[];
  notProven?: string[];
  /** For each certificate that could not be used. */
  warnings?: Warning[];
}

export interface ChangesRequest {
  holder: string;
  /** Lists all that ever concerned the holder, whatever it has confirmed. */
  everything?: boolean;
}

export interface ChangesCost {
  holder: Party;
  /** When the holder last confirmed in this browser. */
  confirmed?: string;
  /** What will be read, in a sentence or two. */
  says: string;
  /** An estimate. */
  bytes: number;
  costly?: boolean;
}

export interface Changes {
  holder: Party;
  /** Newest first. */
  entries: Entry[];
  /** How many older entries of level "plain" are left out, to keep the list short. */
  omitted?: number;
  epoch: number;
  /** True only if the list is proven to lack nothing. */
  complete: boolean;
  summary: string;
  proven: string[];
  notProven: string[];
  /** What to pass to `confirmChanges`. It is left out unless the present was reached. */
  confirm?: string;
  warnings: Warning[];
}

export interface ConfirmRequest {
  confirm: string;
}
