/** The load's way to real peers: one thread for the load, and Netty's HTTP client under it. */
package dev.allot.bench.http;
