package dev.allot.cli;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import dev.allot.cli.resident.Resident;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A command in a resident JVM must learn of its process from its host and CallingProcess alone. */
class SharedJvmTest {
  /**
   * The kernel resolves a relative path rightly, but Java makes it absolute by the JVM's folder.
   */
  private static final Pattern OF_THE_JVM =
      Pattern.compile(
          """
          System(\\.|::)(getenv|exit|in|out|err|console)\\b | FileDescriptor\\.(in|out|err)
          | (Boolean|Integer|Long)\\.get[BIL] | user\\.dir | ShutdownHook | deleteOnExit | sun\\.misc
          | (\\.|::)(toAbsolutePath|toRealPath|getAbsolute|getCanonical[FP]|toUri\\b)
          | ProcessHandle\\.current | "/proc/(thread-)?self | new\\ ProcessBuilder | Executors\\.new
          | parallelStream | \\.parallel\\(\\) | (supply|run)Async
          | catch\\ \\([^)]*\\b(Throwable|Error)\\b
          """,
          Pattern.COMMENTS);

  private static final String NOT_SERVED = "no command that uses it can share a JVM";

  private static final Map<String, String> EXCUSED =
      Map.ofEntries(
          entry("cli/resident/.*|client/process/.*", "they tell the two apart"),
          entry("cli/Main|cli/command/Stdio", "they describe a JVM that runs one command"),
          entry("cli/training/.*|cli/command/(local|operate)/.*", NOT_SERVED),
          entry("cli/local/Program|cli/command/task/Make.*|slurm/submit/S(alloc|run)", NOT_SERVED),
          entry("client/(terminal/.*|.*Backup.*|SyncedFiles|LaneFiles)", NOT_SERVED),
          entry("cli/command/LocalPools", "its paths are absolute"),
          entry("cli/job/BashParser", "its process gets no stream and no variable"),
          entry("client/ClientConfig", "only other programs ask it to read their variables"),
          entry(
              "client/(ClientExchange|Prefetch)",
              "their threads open no file, and a client knows its caller"));

  @Test
  void noCommandAsksTheJvmWhatItShouldAskItsCaller() throws IOException {
    List<String> found = new ArrayList<>();
    for (String module : List.of("api", "client", "slurm", "cli")) {
      Path sources = Path.of("../allot-" + module, "src/main/java/dev/allot");
      try (Stream<Path> files = Files.walk(sources)) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          String name = sources.relativize(file).toString().replace(".java", "");
          if (EXCUSED.keySet().stream().noneMatch(name::matches)) {
            OF_THE_JVM
                .matcher(Files.readString(file))
                .results()
                .forEach(use -> found.add(name + ": " + use.group()));
          }
        }
      }
    }
    assertThat(found).isEmpty();
  }

  @Test
  void theTestsShellReachesAResident(@TempDir Path home) {
    assertThat(ThroughResident.serve(new Shell(home), "task", "1"))
        .hasValueSatisfying(outcome -> assertThat(outcome.err()).contains("no pool to talk to"));
  }

  @Test
  void aResidentTakesCallsAfterItCouldNotHaveAThread(@TempDir Path folder) throws Exception {
    Path calls = folder.resolve("calls");
    assertThat(new ProcessBuilder("mkfifo", calls.toString()).start().waitFor()).isZero();
    // The first thread reads the calls, and each call asks for one more.
    var threadsLeft = new CountDownLatch(3);
    var refusingTheSecond =
        new InheritableThreadLocal<Boolean>() {
          @Override
          protected Boolean childValue(Boolean value) {
            threadsLeft.countDown();
            if (threadsLeft.getCount() == 1) {
              throw new OutOfMemoryError("unable to create native thread");
            }
            return value;
          }
        };
    refusingTheSecond.set(true);
    try {
      new Resident(calls, () -> true, Long.MAX_VALUE).start();
    } finally {
      refusingTheSecond.remove();
    }
    Files.writeString(calls, "one\ntwo\n");
    assertThat(threadsLeft.await(1, TimeUnit.MINUTES)).isTrue();
  }

  @Test
  void aResidentDeclinesWhatNeedsAProcessOfItsOwn(@TempDir Path home) {
    for (String words :
        List.of(
            "task --help", "task --bad", "submit --send x true", "submit --stdin=/dev/fd/0 a")) {
      assertThat(ThroughResident.serve(new Shell(home), words.split(" ", -1))).as(words).isEmpty();
    }
  }
}
