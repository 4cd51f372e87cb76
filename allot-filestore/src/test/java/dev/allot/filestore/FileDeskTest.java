package dev.allot.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.allot.api.ApiError;
import dev.allot.api.ApiException;
import dev.allot.api.FileSet;
import dev.allot.api.Output;
import dev.allot.api.Task;
import dev.allot.env.Credential;
import dev.allot.env.PeerId;
import dev.allot.env.Runner;
import dev.allot.exec.config.EndedStream;
import dev.allot.files.FileSets;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileDeskTest extends StoreCase {
  private static final ObjectKeys KEYS = new ObjectKeys(1);

  @Test
  @Tag("sweep")
  void largeSetsThatAreFetchedTogetherAreEachReadOnce() throws IOException {
    send("0");
    List<String> sets = new ArrayList<>();
    for (String folder : List.of("a", "b", "c")) {
      byte[] json =
          FileSets.write(
              new FileSet(
                  IntStream.range(0, 70_000)
                      .mapToObj(
                          i -> FileSet.Entry.file(folder + i, 1, false, List.of(digest("" + i))))
                      .toList()));
      sets.add(FileSets.digest(json));
      store.put(KEYS.set(sets.getLast()), json);
    }
    Task task =
        task("1", "running", "'attempts': 1, 'send': ['" + String.join("', '", sets) + "']");
    var reads = new AtomicInteger();
    inject(
        (_, key, real) -> {
          reads.addAndGet(key.contains("/sets/") ? 1 : 0);
          return real.call();
        });
    PoolFacts withTask =
        Reflection.newProxy(
            PoolFacts.class,
            (_, method, arguments) ->
                method.getName().equals("task") ? task : method.invoke(pool, arguments));
    var desk = new FileDesk(this::depot, store, null, null, withTask);

    for (int round = 0; round < 3; round++) {
      for (String set : sets) {
        var call =
            new FileCall.GetPiece(new FileCall.ForAttempt("1", 1, 1, List.of()), set, digest("0"));
        assertThat(desk.serve(Credential.OF_POOL_KEY, call).bytes()).asString(UTF_8).isEqualTo("0");
      }
    }

    assertThat(reads).hasValue(sets.size());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"waiting | 'attempts': 1", "running | 'attempts': 1, 'cause': 'suspended'"})
  void aWorkerThatHasJoinedAgainMayCopyItsAttemptsOutputAndNoOtherMay(String state) {
    var worker = new Credential("t", 1, "a", 1);
    String[] words = state.split(" \\| ", -1);
    PeerId life = PeerId.draw(new Random(1), worker);
    Task task = task("1", words[0], words[1] + ", 'peers': ['" + life + "']");
    PoolFacts withTask =
        Reflection.newProxy(
            PoolFacts.class,
            (_, method, arguments) ->
                method.getName().equals("task") ? task : method.invoke(pool, arguments));
    var output = new StoredOutput(store, new Quotas(store), pool, true, log);
    var desk = new FileDesk(this::depot, store, null, output, withTask);
    var stream = new EndedStream(1, "a", "1", 0, 1, Output.Stream.STDOUT, "f", 1, null, true, null);
    var call = new FileCall.PutOutput(stream, List.of(new Runner.Output(0, new byte[1], true)));

    assertThat(desk.serve(worker, call)).isEqualTo(FileCall.Result.DONE);
    assertThatThrownBy(() -> desk.serve(new Credential("t", 1, "a", 2), call))
        .isInstanceOfSatisfying(
            ApiException.class,
            e -> assertThat(e.error().code()).isEqualTo(ApiError.Code.FORBIDDEN));
  }
}
