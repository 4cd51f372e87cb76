package dev.allot.env;

import org.jspecify.annotations.Nullable;

/** Small named files for membership's state, so that most peers never open a {@link Store}. */
public interface StateFile {
  /**
   * The last durable content, or null if there is none.
   *
   * @throws DiskException if its checksum is wrong
   */
  byte @Nullable [] read(String name);

  /** Replaces the content atomically. Writes land in order. One that fails never calls back. */
  void write(String name, byte[] content, Runnable onDurable);
}
