/** Takes submitted tasks to their shards, once for each key. */
package dev.allot.gateway.submit;
