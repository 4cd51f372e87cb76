package dev.allot.exec.output;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Output;
import dev.allot.exec.config.EndedStream;
import dev.allot.exec.config.OutputKeeper;
import dev.allot.log.Log;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Gives a keeper every file of output that a drain would take along, a few at a time. */
final class HandOver {
  private static final int FILES_AT_ONCE = 1_000;

  /** A task's id, its run's start if it is a second copy, or else a mark, and the attempt. */
  private static final Pattern NAME =
      Pattern.compile("([^._]+)(?:_(-?[0-9]+))?(?:\\.[0-9a-f]+)?\\.([0-9]{1,9})\\.(out|err).*");

  private final List<OutputArchive> archives;
  private final Log log;
  private volatile boolean busy;

  /** An archive may not have been read before that. */
  private boolean begun;

  HandOver(List<OutputArchive> archives, Log log) {
    this.archives = archives;
    this.log = log;
  }

  /** Returns false once the keeper has been given all. One thread calls it, and never waits. */
  boolean goOn(OutputKeeper keeper, Executor threads) {
    if (busy) {
      return true;
    }
    if (begun && archives.stream().allMatch(archive -> archive.unsent.isEmpty())) {
      return false;
    }
    if (!keeper.holdsExit()) {
      begun = true;
      busy = true;
      threads.execute(
          () -> {
            archives.forEach(archive -> giveSome(archive, keeper));
            busy = false;
          });
    }
    return true;
  }

  private void giveSome(OutputArchive archive, OutputKeeper keeper) {
    try {
      Map<String, Long> sizes = archive.takeUnsent(FILES_AT_ONCE);
      var _ =
          keeper.keep(
              sizes.keySet().stream()
                  .map(NAME::matcher)
                  .filter(Matcher::matches)
                  .map(name -> streamOf(name, requireNonNull(sizes.get(name.group()))))
                  .toList());
    } catch (IOException | UncheckedIOException e) {
      log.say("the drain cannot list this peer's output: " + e);
    }
  }

  private static EndedStream streamOf(Matcher name, long bytes) {
    return EndedStream.handedOver(
        name.group(1),
        Integer.parseInt(name.group(3)),
        name.group(4).equals("out") ? Output.Stream.STDOUT : Output.Stream.STDERR,
        name.group(),
        bytes,
        name.group(2) == null ? null : Long.valueOf(name.group(2)));
  }
}
