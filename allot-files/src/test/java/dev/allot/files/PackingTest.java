package dev.allot.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.allot.api.ApiException;
import dev.allot.api.FileSet;
import dev.allot.api.Globs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PackingTest {
  @TempDir Path here;
  @TempDir Path there;
  private final Map<String, byte[]> stored = new ConcurrentHashMap<>();
  private final AtomicLong sentBytes = new AtomicLong();
  private final Depot depot =
      new Depot() {
        @Override
        public List<String> putSet(String digest, byte[] json) throws IOException {
          stored.put(digest, json);
          return FileSets.read(json).pieces().keySet().stream()
              .filter(piece -> !stored.containsKey(piece))
              .toList();
        }

        @Override
        public void putPiece(String digest, byte[] bytes) {
          sentBytes.addAndGet(bytes.length);
          stored.put(digest, bytes);
        }

        @Override
        public byte[] set(String digest) {
          return stored.get(digest);
        }

        @Override
        public byte[] piece(String digest) {
          return stored.get(digest);
        }
      };

  @Test
  void aFolderArrivesAsItWasAndOnlyItsChangedPieceIsSentAgain() throws IOException {
    Path source = Files.createDirectories(here.resolve("src/empty")).getParent();
    byte[] large = new byte[2 * FileSet.PIECE_BYTES + 10];
    new Random(1).nextBytes(large);
    Files.write(source.resolve("large"), large);
    Files.createFile(source.resolve("nothing"));
    Files.setPosixFilePermissions(
        Files.writeString(source.resolve("run me"), "x"),
        PosixFilePermissions.fromString("rwx------"));
    Files.createSymbolicLink(source.resolve("link"), Path.of("large"));
    send(source);
    sentBytes.set(0);
    large[large.length - 1]++;
    Files.write(source.resolve("large"), large);

    Unpacker.unpack(send(source), there, depot, Packer.Progress.NONE);

    assertThat(sentBytes).hasValue(10);
    assertThat(there.resolve("src/link")).isSymbolicLink();
    assertThat(Files.readAllBytes(there.resolve("src/link"))).isEqualTo(large);
    assertThat(there.resolve("src/run me")).isExecutable();
    assertThat(there.resolve("src/nothing")).isEmptyFile();
    assertThat(there.resolve("src/empty")).isEmptyDirectory();
    assertThat(there.resolve("src").toFile().list()).hasSize(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/elsewhere", "../../up", "self/../../up"})
  void aLinkThatMayLeadOutIsRefused(String target) throws IOException {
    Path source = Files.createDirectory(here.resolve("src"));
    Files.createSymbolicLink(source.resolve("self"), Path.of("."));
    Files.createSymbolicLink(source.resolve("link"), Path.of(target));
    assertThatThrownBy(() -> send(source)).hasMessageContainingAll("src/link", "lead out");
    assertThat(stored).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/a", "../a", "a/../../b", "a//b", "link/a", "link"})
  void aPathThatMayLeadOutIsRefused(String path) {
    var set = new FileSet(List.of(FileSet.Entry.link("link", "."), FileSet.Entry.folder(path)));
    assertThatThrownBy(() -> FileSets.read(FileSets.write(set))).isInstanceOf(ApiException.class);
  }

  @Test
  void unpackingFollowsNoLinkThatIsAlreadyThere() throws IOException {
    Files.writeString(Files.createDirectory(here.resolve("src")).resolve("a"), "new");
    Path outside = Files.createDirectory(here.resolve("outside"));
    Files.createSymbolicLink(there.resolve("src"), outside);
    Files.createSymbolicLink(there.resolve("a"), outside.resolve("a"));

    assertThatThrownBy(
            () -> Unpacker.unpack(send(here.resolve("src")), there, depot, Packer.Progress.NONE))
        .hasMessageContaining("in the way");
    Unpacker.unpack(send(here.resolve("src/a")), there, depot, Packer.Progress.NONE);

    assertThat(outside).isEmptyDirectory();
    assertThat(there.resolve("a")).hasContent("new");
  }

  @Test
  void aFileThatIsReplacedMeanwhileIsNotStoredInPart() throws IOException {
    Packer packer = new Packer().add(Files.writeString(here.resolve("a"), "old"));
    Files.writeString(here.resolve("a"), "new and longer");
    assertThatThrownBy(() -> packer.store(depot, Packer.Progress.NONE))
        .hasMessageContaining("changed while");
  }

  @Test
  void collectingFollowsNoLinkThatTakesAFoldersPlace() throws IOException {
    Path folder = Files.createDirectory(here.resolve("out"));
    Files.writeString(folder.resolve("a"), "text");
    Packer packer = new Packer().addContent(here);
    OutputPacker output = collect("out");
    Files.createSymbolicLink(folder, Files.move(folder, there.resolve("out")));
    assertThatThrownBy(() -> packer.store(depot, Packer.Progress.NONE))
        .isInstanceOf(IOException.class);
    assertThatThrownBy(() -> output.store(depot, new Throttle(1))).isInstanceOf(IOException.class);
    assertThat(stored).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "*.csv, a.csv, true",
    "*.csv, d/a.csv, false",
    "**/*.csv, a.csv, true",
    "**/*.csv, d/e/a.csv, true",
    "out, out/d/a, true",
    "./out/, out/a, true",
    "out, outer, false",
    "p-?, p-1, true",
    "p-?, p-10, false",
    "a*b*c, abbcbc, true",
    "a*b*c, abbcb, false",
    "p-[0-9].csv, p-1.csv, true",
    "p-[!0-9], p-1, false",
    "p-[]a-], p--, true",
    "p-[[:digit:]x], p-7, true",
    "a[1].out, a[1].out, true",
    "a[1, a1, false",
    "'*.{bam,bai}', r.bai, true",
    "'{a,b/{c,d}}/e', b/d/e, true",
    "'{a,b}', '{a,b}', true",
    "p{08..11}, p09, true",
    "p{08..11}, p9, false",
    "{a}, a, false"
  })
  void globsMatchAsInAShell(String glob, String path, boolean matches) {
    assertThat(new Globs(List.of(glob)).match(path)).isEqualTo(matches);
  }

  @Test
  void bracesThatStandForTooMuchAreRefused() {
    assertThat(List.of("{a,b}".repeat(9), "{1..999999999}", "{,".repeat(300) + "}".repeat(300)))
        .noneMatch(Globs::isValid);
  }

  @Test
  void aSetIsPricedByTheFoldersThatItImplies() {
    var deep = new FileSet(List.of(FileSet.Entry.folder("d/".repeat(1000) + "d")));
    assertThatThrownBy(() -> SetLimits.check(deep)).hasMessageContaining("folders deep");
    var wide =
        new FileSet(
            IntStream.range(0, 501)
                .mapToObj(i -> FileSet.Entry.folder(i + "/d".repeat(199)))
                .toList());
    assertThatThrownBy(() -> SetLimits.check(wide)).hasMessageContaining("100,000 folders");
  }

  @Test
  void timesAreNoPartOfASetsJson() throws IOException {
    var file = FileSet.Entry.file("a", 0, false, List.of());
    var timeless = file.under("b");
    var timed = new FileSet(List.of(file.changedAt(1_800_000_000_123L), timeless), "007");
    byte[] plain = FileSets.write(new FileSet(List.of(file, timeless)));

    byte[] stored = FileSets.write(timed);

    assertThat(new String(stored, UTF_8).strip()).isEqualTo(new String(plain, UTF_8));
    assertThat(FileSets.read(stored)).isEqualTo(timed);
  }

  @Test
  void timesTakeNoRoomFromAListsFiles() throws IOException {
    var packer = new Packer();
    var seen = new SeenFile(null, here, null, 1, FileTime.fromMillis(0));
    for (int i = 0; i < 99_000; i++) {
      packer.note(
          seen,
          FileSet.Entry.file("x".repeat(60) + i, 1, false, List.of())
              .changedAt(1_800_000_000_123L));
    }
  }

  @Test
  void twoRunsIntoOneFolderDoNotShareADraft() throws IOException {
    FileSet set = send(Files.writeString(here.resolve("a"), "whole"));
    Unpacker.unpack(
        set,
        there,
        depot,
        (_, _) ->
            assertDoesNotThrow(() -> Unpacker.unpack(set, there, depot, Packer.Progress.NONE)));
    assertThat(there.toFile().list()).containsExactly("a");
    assertThat(there.resolve("a")).hasContent("whole");
  }

  @Test
  void aLinkBringsWhatItLeadsTo() throws IOException {
    Files.writeString(Files.createDirectory(here.resolve("steps")).resolve("9"), "weights");
    Files.createFile(here.resolve("other"));
    Files.createSymbolicLink(here.resolve("last"), Path.of("/scratch/steps/9"));
    Files.createSymbolicLink(here.resolve("best"), Path.of("last"));
    Files.createSymbolicLink(here.resolve("back"), Path.of("."));
    Files.createSymbolicLink(here.resolve("bent"), Path.of("bent"));

    OutputPacker packer = collect("b*");
    FileSet set = FileSets.read(depot.set(packer.store(depot, new Throttle(1))));

    assertThat(packer.leftOut()).isNull();
    assertThat(set.entries())
        .extracting(FileSet.Entry::path)
        .containsExactly("back", "bent", "best", "last", "steps/9");
    Unpacker.unpack(
        FileSets.matching(set, new Globs(List.of("best"))), there, depot, Packer.Progress.NONE);
    assertThat(there.resolve("best")).hasContent("weights");
  }

  @Test
  void aLinkToAVirtualEnvironmentDoesWithoutItsInterpreter() throws IOException {
    Path bin = Files.createDirectories(here.resolve("venv/bin"));
    Files.createSymbolicLink(bin.resolve("python"), Path.of("/usr/bin/no-such-python"));
    Files.createSymbolicLink(here.resolve("env"), Path.of("venv"));

    assertThat(collect("env").leftOut()).isNull();
    assertThat(collect("env").linksLeftOut()).containsExactly("venv/bin/python");
    assertThat(collect("venv").leftOut()).startsWith("venv/bin/python");
  }

  @Test
  void nothingIsCollectedThroughALinkThatLeadsOut() throws IOException {
    Files.writeString(there.resolve("secret"), "text");
    Files.createSymbolicLink(here.resolve("door"), there);
    Files.createSymbolicLink(here.resolve("out"), Path.of("door/secret"));
    OutputPacker packer = collect("out");
    packer.store(depot, new Throttle(1));
    assertThat(packer.leftOut()).startsWith("door: it is a link");
    assertThat(sentBytes).hasValue(0);
  }

  @Test
  void aTaskWithOneSlotHasOnePieceHashedAtATime() throws IOException {
    var busy = new AtomicInteger();
    new Throttle(1)
        .hash(
            Collections.nCopies(24, FileSet.PIECE_BYTES),
            bytes -> bytes,
            _ -> {
              assertThat(busy.incrementAndGet()).isOne();
              LockSupport.parkNanos(2_000_000);
              busy.decrementAndGet();
            });
  }

  private OutputPacker collect(String glob) throws IOException {
    return new OutputPacker(here, Path.of("/scratch"), _ -> {}).addMatches(List.of(glob));
  }

  private FileSet send(Path path) throws IOException {
    return FileSets.read(depot.set(new Packer().add(path).store(depot, Packer.Progress.NONE)));
  }
}
