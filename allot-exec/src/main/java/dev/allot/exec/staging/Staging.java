package dev.allot.exec.staging;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import dev.allot.api.ApiException;
import dev.allot.api.Result;
import dev.allot.env.Runner;
import dev.allot.exec.config.FileSupply;
import dev.allot.exec.config.FileWaits;
import dev.allot.exec.host.Folders;
import dev.allot.exec.linux.UnixAccount;
import dev.allot.exec.mount.CellFiles;
import dev.allot.spec.FileSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One attempt's files, from before its command begins until what it collects is stored. */
public final class Staging implements AutoCloseable {
  private static final int MOST_GLOB_CHARS = 300;

  private final FileSupply supply;
  private final Runner.Launch launch;
  private final FileSpec files;
  private final BooleanSupplier stopWanted;

  private FileSupply.@Nullable Fetch fetch;
  private volatile long inputBytes = Long.MAX_VALUE;

  private volatile FileSupply.@Nullable Stored stored;

  public Staging(FileSupply supply, Runner.Launch launch, BooleanSupplier stopWanted) {
    this.supply = supply;
    this.launch = launch;
    this.stopWanted = stopWanted;
    files = requireNonNull(launch.process().files());
  }

  /**
   * Gives the task a copy of its inputs. Returns false if it was told to stop first.
   *
   * @throws FileSupply.Away as soon as the store is, so that the task waits in its queue and not in
   *     a slot
   */
  public boolean placeIn(CellFiles cell, UnixAccount owner)
      throws IOException, InterruptedException {
    if (!launch.process().needsFileStore()) {
      inputBytes = 0;
      return !stopWanted.getAsBoolean();
    }
    // No process of the task's account can put a link in the peer's way there.
    Path aside = cell.onHost().resolve("inputs-" + UUID.randomUUID());
    fetch = supply.fetch(launch, files, owner, aside);
    Long bytes = FileWaits.inputs(fetch, supply, stopWanted);
    if (bytes == null) {
      return false;
    }
    inputBytes = bytes;
    for (Path entry : Folders.list(aside)) {
      Path place = cell.scratchOnHost().resolve(entry.getFileName());
      Files.move(entry, place, StandardCopyOption.ATOMIC_MOVE);
    }
    Files.delete(aside);
    return true;
  }

  /** In place of that, if an earlier process has placed them. */
  public void setPlaced(long bytes) {
    inputBytes = bytes;
  }

  /** How much of the cell's folder is not the task's own doing. Until it begins, all of it. */
  public long inputBytes() {
    return inputBytes;
  }

  public boolean collects() {
    return !files.globs().isEmpty();
  }

  /**
   * Call it once no process of the task can run. Returns why some files were not stored, or null.
   * {@code onWait} is called, on any thread, when they must wait for the store.
   */
  public @Nullable String collectFrom(CellFiles cell, Runnable onWait) throws InterruptedException {
    var storing = supply.collect(launch, cell.scratchOnHost(), cell.scratchInside(), onWait);
    try {
      while (!stopWanted.getAsBoolean()) {
        FileSupply.Stored done = FileWaits.look(storing);
        if (done != null) {
          stored = done;
          return done.leftOut() == null
              ? null
              : "some of its files could not be stored: " + done.leftOut();
        }
        if (!supply.reachable()) {
          onWait.run();
        }
      }
      return "it was stopped before its files were stored";
    } catch (IOException | ApiException e) {
      return "its files could not be stored: " + e.getMessage();
    } finally {
      storing.cancel(true);
    }
  }

  public @Nullable String collected() {
    FileSupply.Stored done = stored;
    return done == null ? null : done.set();
  }

  /** Whether it has globs other than those of {@code may_collect}. */
  public boolean expectsFiles() {
    return !expected().isEmpty();
  }

  private List<String> expected() {
    return requireNonNullElse(files.collect(), List.of());
  }

  /** Names those of them that matched nothing, and the links that it did without. Null if none. */
  public @Nullable String remarks() {
    FileSupply.Stored done = stored;
    if (done == null) {
      return null;
    }
    List<String> globs = done.unmatched().stream().filter(expected()::contains).toList();
    return Strings.emptyToNull(
        Stream.concat(
                remark("links that lead out of its folder were not kept: ", done.linksLeftOut()),
                remark(Result.NOTHING_TO_COLLECT, globs))
            .collect(Collectors.joining("; ")));
  }

  private static Stream<String> remark(String start, List<String> names) {
    return names.isEmpty()
        ? Stream.empty()
        : Stream.of(start + Ascii.truncate(String.join(", ", names), MOST_GLOB_CHARS, "..."));
  }

  @Override
  public void close() {
    if (fetch != null) {
      fetch.close();
    }
  }
}
