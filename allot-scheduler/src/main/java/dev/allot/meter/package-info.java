/** What a shard's owner knows of the runs that it has given to workers, and of their use. */
@NullMarked
package dev.allot.meter;

import org.jspecify.annotations.NullMarked;
