// Builds and updates elements. A string can only ever become a text node or an attribute's value.

/** @typedef {Node | string | number | false | null | undefined} Child */
/** @typedef {Record<string, string | number | boolean | undefined>} Attributes */

/** Control characters other than tab and newline, and marks that reorder the text around them. */
const INVISIBLE = /[^\P{Cc}\t\n]|\p{Bidi_Control}/gu;

/**
 * @param {string} tag
 * @param {Attributes} attributes
 * @param {(Child | Child[])[]} children
 */
export function html(tag, attributes = {}, ...children) {
  return fill(document.createElement(tag), attributes, children.flat());
}

/**
 * @param {string} tag
 * @param {Attributes} attributes
 * @param {(Child | Child[])[]} children
 */
export function svg(tag, attributes = {}, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fill(element, attributes, children.flat());
}

/**
 * @param {Element} element
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== undefined && value !== false) {
      element.setAttribute(name, value === true ? "" : String(value));
    }
  }
  for (const child of children) {
    if (child instanceof Node) {
      element.append(child);
    } else if (child || child === 0) {
      element.append(String(child).replace(INVISIBLE, spellOut));
    }
  }
  return element;
}

/** @param {string} character */
function spellOut(character) {
  return `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`;
}

/**
 * Makes an element like another. It keeps the nodes it can, so that a refresh does not disturb
 * focus, typing, selection or scrolling.
 *
 * @param {Element} shown
 * @param {Element} wanted
 */
export function update(shown, wanted) {
  for (const name of shown.getAttributeNames()) {
    if (!wanted.hasAttribute(name)) {
      shown.removeAttribute(name);
    }
  }
  for (const { name, value } of wanted.attributes) {
    if (shown.getAttribute(name) !== value) {
      shown.setAttribute(name, value);
    }
  }
  const oldNodes = [...shown.childNodes];
  const newNodes = [...wanted.childNodes];
  oldNodes.slice(newNodes.length).forEach((node) => node.remove());
  newNodes.forEach((node, index) => {
    const old = oldNodes.at(index);
    if (!old) {
      shown.append(node);
    } else if (old.isEqualNode(node)) {
      return;
    } else if (old instanceof Element && node instanceof Element && samePart(old, node)) {
      update(old, node);
    } else {
      old.replaceWith(node);
    }
  });
}

/**
 * @param {Element} one
 * @param {Element} other
 */
function samePart(one, other) {
  return one.tagName === other.tagName && one.id === other.id;
}
