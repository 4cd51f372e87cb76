/** Answers clients at whichever peer they reach, by calling the shards that hold the answer. */
package dev.allot.gateway;
