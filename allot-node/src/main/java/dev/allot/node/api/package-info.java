/** The calls of the HTTP API, as tables of routes over the protocol's {@code PoolApi}. */
package dev.allot.node.api;
