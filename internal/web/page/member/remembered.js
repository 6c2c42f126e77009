// What this browser remembers of its member. All of it is public.

/**
 * @param {string} name
 * @returns {{get: () => string, set: (value: string) => void}} Empty means none.
 */
export function remembered(name) {
  // Pages of several registries may share an origin.
  const item = `cadastre ${new URL(".", location.href).pathname} ${name}`;
  return {
    get: () => localStorage.getItem(item) ?? "",
    set: (value) => (value ? localStorage.setItem(item, value) : localStorage.removeItem(item)),
  };
}
