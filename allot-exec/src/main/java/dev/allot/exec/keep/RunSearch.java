package dev.allot.exec.keep;

import dev.allot.api.Since;
import dev.allot.codec.Codec;
import dev.allot.exec.cell.CellMaker;
import dev.allot.exec.host.Folders;
import dev.allot.exec.host.Vigil;
import dev.allot.exec.limit.Cgroups;
import dev.allot.exec.linux.Descriptor;
import dev.allot.log.Log;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Finds the runs that the last process on a data folder left, and takes them from its janitor. */
public final class RunSearch {
  private static final String FILE = "launcher";

  private final Log log;
  private final List<FoundRun> runs = new ArrayList<>();
  private CellMaker.@Nullable Inherited inherited;

  /** Where a launcher has its things. */
  @Since(7)
  record LauncherSite(String cells, String vigil, List<String> groups) {}

  /** Call it before any launcher is made, as that removes what it does not inherit. */
  public RunSearch(Path folder, Executor background, Log log) {
    this.log = log;
    List<Holder.Reached> reached = new ArrayList<>();
    try {
      LauncherSite site =
          Codec.PLAIN.decode(Files.readAllBytes(folder.resolve(FILE)), LauncherSite.class);
      Path cells = Path.of(site.cells());
      reachAll(cells, reached);
      if (!reached.isEmpty()) {
        long frozenAtNanos = Vigil.takeOver(Path.of(site.vigil()));
        reached.forEach(each -> read(each, frozenAtNanos, new KeptRun(background, log)));
        inherited =
            new CellMaker.Inherited(
                cells,
                Cgroups.parse(site.groups()),
                runs.stream().map(FoundRun::savedCell).filter(Objects::nonNull).toList());
      }
    } catch (NoSuchFileException _) {
      // No process has left any.
      reached.forEach(RunSearch::drop);
    } catch (IOException | UncheckedIOException e) {
      log.say("the tasks that this peer's last process left cannot go on: " + e);
      reached.forEach(RunSearch::drop);
    }
  }

  private static void reachAll(Path cells, List<Holder.Reached> reached) throws IOException {
    for (Path entry : Folders.list(cells)) {
      try {
        if (entry.toString().endsWith(Holder.SUFFIX)) {
          reached.add(Holder.reach(entry));
        }
      } catch (IOException _) {
        Files.deleteIfExists(entry);
      }
    }
  }

  private void read(Holder.Reached reached, long frozenAtNanos, KeptRun kept) {
    try {
      runs.add(new FoundRun(reached, frozenAtNanos, kept));
    } catch (IOException | UncheckedIOException e) {
      log.say("a task that this peer's last process left cannot go on: " + e.getMessage());
      drop(reached);
    }
  }

  private static void drop(Holder.Reached reached) {
    reached.holder().dismiss();
    reached.held().forEach(Descriptor::close);
  }

  /** Null if there is nothing to inherit. */
  public CellMaker.@Nullable Inherited inherited() {
    return inherited;
  }

  /** Returns those that go on. The launcher is null if none could be made. */
  public List<FoundRun> moveTo(@Nullable CellMaker maker) {
    List<FoundRun> moved = new ArrayList<>();
    for (FoundRun run : runs) {
      try {
        if (maker == null) {
          throw new IOException("it cannot run commands");
        }
        run.moveTo(maker);
        moved.add(run);
      } catch (IOException e) {
        log.say("a task that this peer's last process left cannot go on: " + e.getMessage());
        run.destroy(maker);
      }
    }
    return moved;
  }

  /** Tells the next process where to search. Returns false if that will find nothing. */
  public static boolean leaveWord(Path folder, CellMaker maker, Log log) {
    Vigil vigil = maker.vigil();
    if (vigil == null) {
      return false;
    }
    var site =
        new LauncherSite(
            maker.cellsFolder().toString(), vigil.stamp().toString(), maker.groups().words());
    try {
      Path draft = Files.write(folder.resolve(FILE + ".new"), Codec.PLAIN.encode(site));
      Files.move(draft, folder.resolve(FILE), StandardCopyOption.ATOMIC_MOVE);
      return true;
    } catch (IOException e) {
      log.say("its tasks will not outlive this process: " + e);
      return false;
    }
  }
}
