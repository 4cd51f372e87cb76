package dev.allot.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.env.NodeId;
import dev.allot.log.Log;
import dev.allot.membership.local.FolderState;
import dev.allot.node.disk.DataFolder;
import dev.allot.node.disk.NodeIdFile;
import dev.allot.node.disk.StateFiles;
import dev.allot.node.disk.StoppedFolder;
import dev.allot.view.Ancestry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderCommandTest {
  private static final Log LOG = new Log(_ -> {});

  @TempDir Path home;

  @Test
  void aMovedFolderKeepsItsDiskAndPoolAndLosesItsNodeId() throws IOException {
    String folder = folder("one", 7);
    new NodeIdFile(home.resolve("on the old machine")).idOf(Path.of(folder));

    new Shell(home).ok("folder moved", folder);

    new NodeIdFile(home.resolve("on the new one")).idOf(Path.of(folder));
    assertThat(home.resolve("on the new one")).exists();
    assertThat(stateOf(folder))
        .extracting(FolderState::disk, FolderState::pool, FolderState::node)
        .containsExactly(1L, 7L, null);
  }

  @Test
  void copiesThatAreRefoundedApartMeetInOneNewPoolHoweverOftenThatIsRepeated() throws IOException {
    var shell = new Shell(home);
    String first = folder("first", 7);
    String second = folder("second", 7);

    String command =
        shell.ok("folder refound", first).replaceFirst("(?s).*allot (.*) DIR\\s*", "$1");
    shell.ok(command, second);
    shell.ok(command, first, second);

    assertThat(stateOf(first)).isEqualTo(stateOf(second));
    assertThat(stateOf(first).pool()).isNotEqualTo(7);
    assertThat(stateOf(first).refoundedFrom()).containsExactly(7L);
  }

  @Test
  void aNameThatTheEarlierReleaseMayHaveUsedIsRefused() throws IOException {
    var shell = new Shell(home);
    String folder = folder("of level 5", 7);
    Files.writeString(Path.of(folder, "format"), "allot data format 5\n");

    assertThat(shell.run("folder refound --as name", folder).err()).contains("--one-release");
    assertThat(stateOf(folder).pool()).isEqualTo(7);
    assertThat(shell.ok("folder refound", folder)).contains("--one-release DIR");
  }

  @Test
  void aMistakeIsNamedAndChangesNoFolder() throws IOException {
    var shell = new Shell(home);
    String sound = folder("sound", 7);
    FolderState before = stateOf(sound);
    String damaged = folder("damaged", 7);
    Files.writeString(Path.of(damaged, "state", FolderState.FILE), "rubbish");
    Path missing = home.resolve("missing");

    assertThat(shell.run("folder refound", sound, folder("other", 8)).err())
        .contains("different pools");
    assertThat(shell.run("folder refound", sound, folder("new", 0)).err())
        .contains("never been in a pool");
    assertThat(shell.run("folder refound", sound, damaged).err()).contains(damaged, "is damaged");
    assertThat(shell.run("folder moved", sound, missing.toString()).err())
        .contains(missing + " is not a data folder");
    try (var _ = DataFolder.open(Path.of(sound), LOG)) {
      assertThat(shell.run("folder moved", sound).err()).contains("another peer is running on it");
    }

    assertThat(stateOf(sound)).isEqualTo(before);
    assertThat(missing).doesNotExist();
  }

  private String folder(String name, long pool) throws IOException {
    var state =
        new FolderState(
            1,
            pool,
            List.of(),
            0,
            0,
            List.of(),
            null,
            Ancestry.NONE,
            0,
            null,
            new NodeId(1),
            List.of());
    try (var folder = DataFolder.open(home.resolve(name), LOG);
        var files = new StateFiles(folder.state(), Runnable::run, LOG)) {
      files.write(FolderState.FILE, state.encode(), () -> {});
      return folder.root().toString();
    }
  }

  private static FolderState stateOf(String folder) throws IOException {
    try (var stopped = StoppedFolder.open(Path.of(folder), LOG)) {
      return stopped.state();
    }
  }
}
