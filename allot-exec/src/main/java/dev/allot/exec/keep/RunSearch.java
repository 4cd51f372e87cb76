package dev.allot.exec.keep;

import dev.allot.env.RecoveredRun;
import dev.allot.exec.cell.CellMaker;
import dev.allot.exec.host.Folders;
import dev.allot.exec.host.Vigil;
import dev.allot.exec.limit.Cgroups;
import dev.allot.exec.linux.Descriptor;
import dev.allot.log.Log;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Finds the runs that the last process on a data folder left, and takes them from its janitor. */
public final class RunSearch {
  private static final String LOST = "a task that this peer's last process left cannot go on: ";

  private final Log log;
  final List<FoundRun> runs = new ArrayList<>();
  private CellMaker.@Nullable Inherited inherited;

  /** Call it before any launcher is made, as that removes what it does not inherit. */
  public RunSearch(Path folder, Executor background, Log log) {
    this.log = log;
    List<Holder.Reached> reached = new ArrayList<>();
    try {
      for (Path cells : Folders.list(folder.toRealPath())) {
        if (reached.isEmpty() && CellMaker.isCellsFolder(cells)) {
          reachAll(cells, reached);
          if (!reached.isEmpty()) {
            takeOver(cells, reached, background);
          }
        }
      }
    } catch (IOException e) {
      reached.forEach(each -> drop(each, e));
    }
    reached.forEach(each -> each.vigil().close());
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

  private void takeOver(Path cells, List<Holder.Reached> reached, Executor background)
      throws IOException {
    Vigil vigil = Vigil.takeOver(reached.getFirst().vigil());
    for (Holder.Reached each : reached) {
      try {
        runs.add(new FoundRun(each, vigil, new KeptRun(background, log)));
      } catch (IOException | UncheckedIOException e) {
        drop(each, e);
      }
    }
    inherited =
        runs.isEmpty()
            ? null
            : new CellMaker.Inherited(
                cells,
                Cgroups.parse(runs.getFirst().parts().groups()),
                vigil,
                runs.stream().map(FoundRun::savedCell).filter(Objects::nonNull).toList());
    if (inherited == null) {
      vigil.close();
    }
  }

  private void drop(Holder.Reached reached, Exception cause) {
    log.say(LOST + cause.getMessage());
    reached.holder().dismiss();
    reached.held().forEach(Descriptor::close);
  }

  public List<RecoveredRun.Saved> saved() {
    return runs.stream().map(FoundRun::saved).toList();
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
        if (maker == null || maker.vigil() == null) {
          throw new IOException("this process cannot keep tasks");
        }
        run.moveTo(maker);
        moved.add(run);
      } catch (IOException e) {
        log.say(LOST + e.getMessage());
        run.destroy(maker);
      }
    }
    return moved;
  }
}
