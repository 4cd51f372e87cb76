/** Reports on the whole pool: its status, peers, usage and ledger. */
package dev.allot.gateway.pool;
