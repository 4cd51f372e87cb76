/** The peer's data folder: small state files, and the RocksDB store of a peer with replicas. */
package dev.allot.node.disk;
