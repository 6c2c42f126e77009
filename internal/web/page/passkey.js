// A passkey holds no key of the registry's kind. Its PRF gives a secret, from which Go derives one: see docs/spec/signatures.md.

import { call } from "./bridge.js";

/** @typedef {import("./jobs.js").Secret} Secret */

const noPRF = "This passkey cannot give a key, since it lacks the PRF extension. Use another passkey, or a key file.";

/** Whether this browser can use passkeys at this address. One that is an IP address has none. */
export function hasPasskeys() {
  return isSecureContext && "PublicKeyCredential" in window && !/^(\[|[\d.]+$)/.test(location.hostname);
}

/**
 * Makes a passkey, and returns its secret.
 * @param {string} name what the person's list of passkeys will call it
 * @returns {Promise<Secret>}
 */
export async function createPasskey(name) {
  const credential = await ask(
    navigator.credentials.create({
      publicKey: {
        rp: { name: "Cadastre" },
        // A passkey with the id of another would replace it, and so lose that key.
        user: { id: random(), name, displayName: name },
        challenge: random(),
        pubKeyCredParams: [-8, -7, -257].map((alg) => ({ type: "public-key", alg })),
        authenticatorSelection: { residentKey: "required", userVerification: "required" },
        extensions: { prf: {} },
      },
    }),
  );
  if (!credential.getClientExtensionResults().prf?.enabled) {
    throw { kind: "input", message: noPRF };
  }
  // Asking again shows that the secret can be had as each signature will have it.
  return secretOf([{ type: "public-key", id: credential.rawId }]);
}

/**
 * Lets the person choose a passkey, and returns its secret.
 * @returns {Promise<Secret>}
 */
export function usePasskey() {
  return secretOf([]);
}

/** @param {PublicKeyCredentialDescriptor[]} allowCredentials */
async function secretOf(allowCredentials) {
  const { input } = await call("passkeyInput", {});
  const first = Uint8Array.from(atob(input), (c) => c.charCodeAt(0));
  const credential = await ask(
    navigator.credentials.get({
      // An authenticator has another PRF for when the person is not verified.
      publicKey: { challenge: random(), allowCredentials, userVerification: "required", extensions: { prf: { eval: { first } } } },
    }),
  );
  const output = credential.getClientExtensionResults().prf?.results?.first;
  if (!output) {
    throw { kind: "input", message: noPRF };
  }
  return { prf: btoa(String.fromCharCode(...new Uint8Array(/** @type {ArrayBuffer} */ (output)))) };
}

/** @param {Promise<Credential | null>} asked */
async function ask(asked) {
  try {
    return /** @type {PublicKeyCredential} */ (await asked);
  } catch (error) {
    throw { kind: "input", message: `The browser gave no passkey: ${error instanceof Error ? error.message : error}` };
  }
}

function random() {
  return crypto.getRandomValues(new Uint8Array(32));
}
