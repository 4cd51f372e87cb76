// The part of the address after "#" names the view and holds every setting of its controls, so a
// reload, the back button and a copied link all show the same thing.

const current = () => new URLSearchParams(location.hash.slice(1));

/** The view's name is the first in the address. */
export const place = () => current().keys().next().value ?? "";

/** @param {string} name */
export const setting = (name) => current().get(name) ?? "";

/**
 * The setting if it is one of the options' names, or else the first of those.
 *
 * @param {string} name
 * @param {Record<string, unknown>} options
 */
export function chosen(name, options) {
  return Object.hasOwn(options, setting(name)) ? setting(name) : Object.keys(options)[0];
}

/**
 * @param {string} name
 * @param {string} value
 */
export function change(name, value) {
  const settings = new URLSearchParams(location.hash.slice(1) || "lanes");
  settings.set(name, value);
  history.replaceState(null, "", `#${settings}`);
}

/** @param {Record<string, string | number | undefined>} values those with none are left out */
export function query(values) {
  const given = Object.entries(values).filter(([, value]) => value !== undefined && value !== "");
  return new URLSearchParams(given.map(([name, value]) => [name, String(value)])).toString();
}
