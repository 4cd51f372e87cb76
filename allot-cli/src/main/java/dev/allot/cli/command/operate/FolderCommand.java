package dev.allot.cli.command.operate;

import com.google.common.io.Closer;
import dev.allot.cli.command.Subcommand;
import dev.allot.cli.output.Text;
import dev.allot.log.Log;
import dev.allot.membership.local.FolderState;
import dev.allot.node.disk.StoppedFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "folder",
    description = "Say that a stopped peer's data folder was moved, or is a copy.",
    subcommands = {FolderCommand.Moved.class, FolderCommand.Refound.class})
public final class FolderCommand extends Subcommand {
  @Override
  public Integer call() {
    throw usage("say what to do: moved or refound");
  }

  /** Opens every folder before it changes any, so that a mistyped one leaves all as they were. */
  abstract static class Change extends Subcommand {
    @Parameters(paramLabel = "DIR", arity = "1..*", description = "A peer's --data.")
    List<Path> paths = List.of();

    abstract void change(List<StoppedFolder> folders) throws IOException;

    @Override
    public final Integer call() throws IOException {
      try (Closer opened = Closer.create()) {
        List<StoppedFolder> folders = new ArrayList<>();
        for (Path path : paths) {
          folders.add(opened.register(StoppedFolder.open(path, new Log(err()::println))));
        }
        change(folders);
      }
      return OK;
    }
  }

  @Command(
      name = "moved",
      description = "It is the original, and no copy of it will run in this pool.")
  static final class Moved extends Change {
    @Override
    void change(List<StoppedFolder> folders) throws IOException {
      for (StoppedFolder folder : folders) {
        folder.store(folder.state().moved());
      }
      out().println("Start the peer. It takes the place that this folder had in the pool.");
    }
  }

  @Command(
      name = "refound",
      description = "Make copies of a pool's folders into a new pool, which the original ignores.")
  static final class Refound extends Change {
    @Option(
        names = "--as",
        paramLabel = "NAME",
        description = "The same for all the copies, and never used before. Default: a random one.")
    @Nullable String name;

    @Option(
        names = "--one-release",
        description =
            "No copy is refounded by a release before level 6, which makes another pool of the same name.")
    boolean oneRelease;

    @Override
    void change(List<StoppedFolder> folders) throws IOException {
      if (name != null && name.isBlank()) {
        throw usage("--as must not be empty");
      }
      String as = name == null ? HexFormat.of().toHexDigits(new SecureRandom().nextLong()) : name;
      if (folders.stream().anyMatch(folder -> folder.state().pool() == 0)) {
        throw usage("one of the folders has never been in a pool; leave it out, and empty it");
      }
      if (folders.stream().anyMatch(folder -> folder.state().hasRunAs(as))) {
        throw usage("the pool has had that name before; refound all the copies under a new one");
      }
      if (!FolderState.ofOnePool(folders.stream().map(StoppedFolder::state).toList())) {
        throw usage("the folders are of different pools");
      }
      // The earlier release does not know the option, and so refuses the printed command.
      boolean mayBeMixed = oneRelease;
      for (StoppedFolder folder : folders) {
        mayBeMixed |= folder.predatesLevel6();
      }
      if (mayBeMixed && name != null && !oneRelease) {
        throw usage(
            "the pool's upgrade is not finished, and the earlier release makes another pool of the same name. If that has refounded a copy, use it for all; otherwise add --one-release");
      }
      for (StoppedFolder folder : folders) {
        folder.store(folder.state().refounded(as));
      }
      out().println("Before you start any peer, run this for each of the pool's other copies:");
      out()
          .println(
              "  allot folder refound --as "
                  + Text.printable(as)
                  + (mayBeMixed ? " --one-release DIR" : " DIR"));
    }
  }
}
