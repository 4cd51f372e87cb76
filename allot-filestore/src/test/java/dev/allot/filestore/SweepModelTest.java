package dev.allot.filestore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.allot.api.Task;
import dev.allot.files.Collected;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Draws what a pool and a backup do between the steps of sweeps. The model is the files that its
 * rows name, and those that the running backup's rows named.
 */
@Tag("sweep")
class SweepModelTest extends StoreCase {
  private final Map<String, String> textsBySet = new HashMap<>();
  private final Set<String> ofBackup = new HashSet<>();
  private SplittableRandom random;
  private boolean backingUp;

  static IntStream seeds() {
    return IntStream.rangeClosed(1, 25);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSweepDeletesAllThatNoRowNamesAndNothingElse(int seed) throws IOException {
    random = new SplittableRandom(seed);
    duringListing = () -> IntStream.range(0, random.nextInt(3)).forEach(_ -> step());
    for (int round = 0; round < 15; round++) {
      String id = "t" + round;
      String set = send(id);
      textsBySet.put(set, id);
      tasks.add(
          random.nextBoolean()
              ? succeeded(id, set)
              : task(id, "waiting", "'send': ['" + set + "']"));
      step();
      age();
      try {
        sweep();
      } catch (IOException e) {
        assertThat(backingUp).as(e.toString()).isTrue();
      }
      assertThat(Sets.union(named(), ofBackup)).allMatch(this::isWhole);
    }

    duringListing = () -> {};
    backupStore().release("1");
    age();
    sweep();
    assertThat(textsBySet.keySet()).filteredOn(this::isWhole).hasSameElementsAs(named());
  }

  private void step() {
    switch (random.nextInt(6)) {
      case 0 -> beginOrEndABackup();
      case 1 -> expired.removeAll((long) random.nextInt(4));
      case 2, 3 -> {
        // A task ends, or a result expires and leaves a row.
        Task gone = tasks.isEmpty() ? null : tasks.remove(random.nextInt(tasks.size()));
        if (gone != null && gone.result() != null) {
          expired.put((long) random.nextInt(4), Collected.of(gone));
        }
      }
      default -> {}
    }
  }

  private void beginOrEndABackup() {
    backingUp = !backingUp;
    ofBackup.clear();
    try {
      if (backingUp) {
        backupStore().lease("1");
        ofBackup.addAll(named());
      } else {
        backupStore().release("1");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Set<String> named() {
    return Stream.concat(
            tasks.stream()
                .map(
                    task -> task.result() == null ? task.send().getFirst() : task.result().files()),
            expired.values().stream().map(Collected::set))
        .collect(Collectors.toSet());
  }

  private boolean isWhole(String set) {
    return Files.exists(root.resolve(new ObjectKeys(1).set(set)))
        && Files.exists(fileOf(textsBySet.get(set)));
  }

  private BackupStore backupStore() {
    return new BackupStore(store.unwatched(), pool);
  }
}
