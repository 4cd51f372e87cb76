/** Records results, and reads them as a feed or in listings. */
package dev.allot.shard.result;
