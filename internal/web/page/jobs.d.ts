// The calls of Go package internal/web/jobs: all that a person signs in the page.
//
// Every job goes the same way: a draft... call, or openDraft, gives a draft; review says what it does;
// sign adds a signature; and then it is submitted, or shared with whoever must sign next.
// A draft is a name for bytes that stay in Go's memory, so it lasts only until the page is reloaded.
//
// Bytes are in base64. A holder is a handle or an id. A key is a public key, as 64 digits.

import type { Attachment, Nothing } from "./reading.js";

export interface JobCalls {
  /** The input for a passkey's PRF. passkey.js asks for it. */
  passkeyInput: { request: Nothing; reply: PasskeyInput };
  /** The public key of a secret. A protected file needs no passphrase for this. */
  openKey: { request: Secret; reply: OpenedKey };
  /** A key file to save: of a new key, or a backup of a passkey's. */
  makeKeyFile: { request: KeyFileRequest; reply: NewKeyFile };

  draftEnrolment: { request: EnrolmentRequest; reply: Drafted };
  draftClaim: { request: ClaimRequest; reply: Drafted };
  /** Adds a contact. For one that exists it sets roles and range, and asks before any is lost. */
  draftContact: { request: ContactRequest; reply: Drafted };
  /** Gives a contact one role, or takes one, and leaves all else. */
  draftRole: { request: RoleRequest; reply: Drafted };
  draftContactRemoval: { request: ContactRemovalRequest; reply: Drafted };
  draftThreshold: { request: ThresholdRequest; reply: Drafted };
  draftHolderFields: { request: HolderFieldsRequest; reply: Drafted };
  draftRecord: { request: RecordRequest; reply: Drafted };
  draftRoute: { request: RouteRequest; reply: Drafted };
  draftSale: { request: SaleRequest; reply: Drafted };
  /** Kills a sale that was signed and not submitted, whoever has copies. */
  draftWithdrawal: { request: WithdrawalRequest; reply: Drafted };
  draftDispute: { request: DisputeRequest; reply: Drafted };
  /** Reads what somebody passed on: a change, a bundle or a claim. */
  openDraft: { request: OpenRequest; reply: Drafted };

  review: { request: ReviewRequest; reply: Review };
  /** Refuses a draft that has not been reviewed. The reply is the review with the new signature. */
  sign: { request: SignRequest; reply: Review };
  share: { request: DraftRequest; reply: Shared };
  /** One of the documents that a review lists. */
  draftDocument: { request: DocumentRequest; reply: Attachment };
  /** Rejects only if nothing was sent. Submitting again is safe, and settles an unknown outcome. */
  submit: { request: SubmitRequest; reply: Outcome };

  /** The drafts that this browser sent, and whose outcome is unknown. They outlast a reload. */
  unsettled: { request: Nothing; reply: UnsettledList };
  /** Gives up settling one, though it may still be saved. */
  forgetUnsettled: { request: DraftRequest; reply: Nothing };
}

export interface PasskeyInput {
  input: string;
}

/** One of prf and file. Go keeps neither beyond the call. */
export interface Secret {
  prf?: string;
  file?: string;
  passphrase?: string;
}

export interface OpenedKey {
  key: string;
  /** To sign, the file needs its passphrase. */
  protected: boolean;
}

export interface KeyFileRequest {
  /** If it is empty, the file is not protected. */
  passphrase: string;
  /** Left out for a new key. */
  of?: Secret;
}

export interface NewKeyFile {
  key: string;
  file: Attachment;
}

/** An empty value removes the field. A repeated name gives a value of several lines. */
export interface Field {
  name: string;
  value: string;
}

/** What every drafting call takes. */
export interface Asked {
  /** The key that means to sign first. */
  signer: string;
  /** The answers chosen so far. Start with none. */
  answers?: string[];
  /** What the form showed of the thing that it edits: the fields of a record or a holder, or a contact's "roles". No other value is written over. */
  shown?: Field[];
}

export interface EnrolmentRequest extends Asked {
  handle: string;
  fields: Field[];
  /** The contact's personal data, as text. It stays private. */
  details?: string;
  /** No order of the trustees can act for the holder, so lost keys are lost for good. */
  noLastResort?: boolean;
}

export interface ClaimRequest extends Asked {
  holder: string;
}

export interface ContactRequest extends Asked {
  holder: string;
  key: string;
  /** Of edit, transfer and manage. */
  roles: string[];
  /** Limits an edit key to these numbers. */
  range?: string;
  details?: string;
}

export interface RoleRequest extends Asked {
  holder: string;
  key: string;
  role: string;
  grant: boolean;
}

export interface ContactRemovalRequest extends Asked {
  holder: string;
  key: string;
}

export interface ThresholdRequest extends Asked {
  holder: string;
  /** transfer or manage */
  role: string;
  count: string;
}

export interface HolderFieldsRequest extends Asked {
  holder: string;
  fields: Field[];
}

export interface RecordRequest extends Asked {
  /** create, edit or delete */
  action: string;
  range: string;
  /** The record is the holding's own, and no assignment. */
  holding?: boolean;
  /** The part of the record to act on, after a transfer has split it. */
  at?: string;
  /** An edit names only the fields that change. */
  fields?: Field[];
}

export interface RouteRequest extends Asked {
  prefix: string;
  origin: string;
  maxLength?: string;
  remove?: boolean;
}

export interface SaleRequest extends Asked {
  range: string;
  /** The buyer, or "pool" for a return. The seller is whoever holds the numbers. */
  to: string;
  evidence?: string[];
  /** How long the draft lasts. The default is 30, and 0 is for ever. */
  days?: string;
}

export interface WithdrawalRequest extends Asked {
  /** The sale. */
  draft: string;
}

export interface Theft {
  key: string;
  /** All that the key signed from this entry on is disowned, but for mine. */
  from: string;
}

export interface DisputeRequest extends Asked {
  holder: string;
  /** Indexes of entries. */
  notMine?: string[];
  mine?: string[];
  stolen?: Theft[];
  note?: string;
}

/** A link or a file. */
export interface OpenRequest {
  /** What follows "draft=" in a link, or the whole link. */
  link?: string;
  file?: string;
  /** The draft that the link was made from, which is taken if the page still has it. */
  draft?: string;
}

export interface Choice {
  label: string;
  answer: string;
}

/** Something that only the person can decide. To go on, repeat the call with the choice's answer added to answers. */
export interface Question {
  text: string;
  choices: Choice[];
}

/** One of the two. */
export interface Drafted {
  draft?: string;
  question?: Question;
}

export interface DraftRequest {
  draft: string;
}

export interface ReviewRequest {
  draft: string;
  /** The open key, if any. */
  signer?: string;
}

export interface Fact {
  label: string;
  value: string;
}

export interface EnclosedDocument {
  hash: string;
  bytes: number;
}

/** What one change does. Every change of a draft has one, and all must be shown. */
export interface Effect {
  /** The gist of `says`. A dispute has none. */
  headline?: string;
  says: string;
  /** The change's id and stamp. */
  change?: string;
  facts: Fact[];
  /** What would be lost, proven against the registry as it is now. */
  losses: string[];
  warnings: string[];
  documents: EnclosedDocument[];
}

export interface SignedBy {
  key: string;
  /** Whom the key acts for. */
  is: string;
}

export interface Review {
  /** change, sale, bundle, claim or dispute. A dispute is shared as a file, and never submitted. */
  kind: string;
  title: string;
  effects: Effect[];
  signed: SignedBy[];
  /** Who must still sign. If it is empty, the draft is ready to submit. */
  missing: string[];
  canSign: boolean;
  /** Whom the open key would sign for, or why it cannot. */
  signerNote: string;
  /** This draft was sent before, and its outcome is unknown: submit settles it. */
  unsettled: boolean;
  /** Says as which entry it is in the log, if it is. */
  logged?: string;
  /** As in Shared, once it is signed. */
  link?: string;
}

export interface SignRequest {
  draft: string;
  secret: Secret;
}

export interface Shared {
  /** The same file that the command line writes and reads. */
  file: Attachment;
  /** What follows "#/review?draft=". It is empty if the draft can only travel as a file. */
  link: string;
  /** What to do with it, and why there is no link, if so. */
  advice: string;
}

export interface DocumentRequest {
  draft: string;
  hash: string;
}

export interface SubmitRequest {
  draft: string;
  answers?: string[];
}

export interface Outcome {
  /** saved, refused, unknown, impaired (saved, but not in full force), or question (nothing was sent). */
  outcome: string;
  says: string;
  /** A line for each change, if there are several, and any further remarks. */
  details: string[];
  receipts: Attachment[];
  question?: Question;
}

export interface Unsettled {
  draft: string;
  says: string;
}

export interface UnsettledList {
  drafts: Unsettled[];
}
