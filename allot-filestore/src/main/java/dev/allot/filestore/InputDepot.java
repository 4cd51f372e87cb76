package dev.allot.filestore;

import dev.allot.api.FileSet;
import dev.allot.files.Depot;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Where a task's inputs are read. */
interface InputDepot extends Depot {
  long sizeOfSet(String digest) throws IOException;

  /** The set that tasks get in place of this one, if it is lost and was sent again. */
  @Nullable String standInFor(String digest) throws IOException;

  /** Says which set's pieces are about to be read. The result is called when that is over. */
  default Runnable reading(String digest, FileSet set) {
    return () -> {};
  }
}
