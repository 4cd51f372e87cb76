// Builds and updates elements. A string can only ever become a text node or an attribute's value.

/** @typedef {Node | string | number | false | null | undefined} Child */
/** @typedef {Record<string, string | number | boolean | undefined>} Attributes */

/** Control characters other than tab and newline, and marks that reorder the text around them. */
const INVISIBLE = /[^\P{Cc}\t\n]|\p{Bidi_Control}/gu;
const END_SLACK_PX = 8;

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
      element.append(visible(String(child)));
    }
  }
  return element;
}

/** @param {string} text */
export const visible = (text) => text.replace(INVISIBLE, spellOut);

/** @param {string} character */
function spellOut(character) {
  return `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`;
}

/**
 * Makes an element like another. It keeps the nodes it can, so that a refresh does not disturb
 * focus, typing, selection or scrolling. An element with `data-follow` stays scrolled to its end,
 * unless the reader has left that.
 *
 * @param {Element} shown
 * @param {Element} wanted
 */
export function update(shown, wanted) {
  const followers = () => [...shown.querySelectorAll("[data-follow]")];
  const left = followers().filter(
    (each) => each.scrollHeight - each.scrollTop - each.clientHeight > END_SLACK_PX,
  );
  patch(shown, wanted);
  for (const follower of followers().filter((each) => !left.includes(each))) {
    follower.scrollTop = follower.scrollHeight;
  }
}

/**
 * @param {Node} shown
 * @param {Node} wanted of the same identity
 */
function patch(shown, wanted) {
  if (shown.isEqualNode(wanted)) {
    return;
  }
  if (shown instanceof Text && wanted instanceof Text) {
    const kept = wanted.data.startsWith(shown.data) ? shown.length : 0;
    shown.replaceData(kept, shown.length - kept, wanted.data.slice(kept));
  } else if (shown instanceof Element && wanted instanceof Element) {
    patchAttributes(shown, wanted);
    patchChildren(shown, wanted);
  }
}

/**
 * @param {Element} shown
 * @param {Element} wanted
 */
function patchAttributes(shown, wanted) {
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
}

/**
 * @param {Element} shown
 * @param {Element} wanted
 */
function patchChildren(shown, wanted) {
  const spare = Map.groupBy([...shown.childNodes].reverse(), identity);
  const nodes = [...wanted.childNodes].map((node) => {
    const old = spare.get(identity(node))?.pop();
    if (old) {
      patch(old, node);
    }
    return old ?? node;
  });
  [...spare.values()].flat().forEach((node) => node.remove());
  // A node that is moved loses the focus, so the others move around the one that has it.
  const anchor = nodes.findIndex((node) => node.contains(document.activeElement));
  nodes.forEach((node, index) => {
    const next = index === 0 ? shown.firstChild : nodes[index - 1].nextSibling;
    if (index !== anchor && node !== next) {
      shown.insertBefore(node, next);
    }
  });
}

/**
 * Siblings that have the same identity are matched in their order.
 *
 * @param {Node} node
 */
function identity(node) {
  const name =
    node instanceof Element
      ? (node.getAttribute("data-key") ?? (node.id || node.getAttribute("class")))
      : "";
  return `${node.nodeName} ${name}`;
}
