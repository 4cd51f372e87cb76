/**
 * A small HTTP server on a thread of its own: routes, tokens, limits and strict JSON. It knows no
 * call of the API; {@link dev.allot.node.api} has those.
 */
package dev.allot.node.http;
