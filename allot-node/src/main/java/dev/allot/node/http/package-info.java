/**
 * A small HTTP server on a thread of its own: routing, tokens, limits and strict JSON. The calls
 * that it serves are in {@link dev.allot.node.api}.
 */
package dev.allot.node.http;
