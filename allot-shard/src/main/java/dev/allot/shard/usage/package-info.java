/**
 * What lanes used, were charged and waited, for people to read. Scheduling does not depend on it.
 */
package dev.allot.shard.usage;
