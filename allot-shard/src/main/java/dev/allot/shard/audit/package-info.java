/** A shard's part of the audit log. */
package dev.allot.shard.audit;
