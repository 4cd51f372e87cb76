/** Enters submitted tasks in their jobs, and takes them to their shards, once for each key. */
package dev.allot.gateway.submit;
