package dev.allot.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.allot.api.BackupPage;
import dev.allot.api.Lanes;
import dev.allot.api.TaskRequest;
import dev.allot.codec.Codec;
import dev.allot.env.Sealer;
import dev.allot.env.Store;
import dev.allot.lane.LaneTree;
import dev.allot.shard.backup.BackupCodec;
import dev.allot.shard.backup.SnapshotPage;
import dev.allot.shard.model.TaskRow;
import dev.allot.shard.store.RowKeys;
import dev.allot.spec.TaskSpec;
import dev.allot.task.TaskRef;
import dev.allot.view.PoolConfig;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PageObjectsTest {
  private static final int MOST_OF_A_VALUE = 4 << 20;
  private static final String SET = "a".repeat(64);

  private final LaneTree lanes =
      PoolConfig.founding(
              new Lanes(Map.of("a", new Lanes.Node(1, null, null, null, null)), null),
              "",
              1,
              1,
              7,
              new SplittableRandom(1))
          .lanes();
  private final PageObjects objects = new PageObjects();

  @Test
  void aRowThatSpansPagesNamesItsSetAtItsEnd() throws IOException {
    TaskRequest large =
        TaskRequest.builder("a")
            .command(List.of("x".repeat(2 * MOST_OF_A_VALUE)))
            .send(List.of(SET))
            .build();
    byte[] row = Codec.PLAIN.encode(TaskRow.open(TaskSpec.of(large), 0));

    BackupPage first = objects.describe(page(row, 0), null, lanes, null, _ -> List.of());
    BackupPage second = objects.describe(page(row, 1), first.next(), lanes, null, _ -> List.of());
    BackupPage last = objects.describe(page(row, 2), second.next(), lanes, null, _ -> List.of());

    assertThat(PageObjects.plain(first.next())).isEqualTo("1");
    assertThat(last.objects()).singleElement().matches(object -> object.key().endsWith(SET));
    assertThatThrownBy(
            () ->
                new PageObjects()
                    .describe(page(row, 2), second.next(), lanes, null, _ -> List.of()))
        .hasMessageContaining("read the shard from its start");
  }

  @Test
  void aSecretThatThePeerCannotOpenNamesItsKey() {
    TaskRequest task =
        TaskRequest.builder("a")
            .command(List.of("true"))
            .env(Map.of("TOKEN", Sealer.PREFIX + "abc:text", "PLAIN", "def:text"))
            .build();
    byte[] page = page(Codec.PLAIN.encode(TaskRow.open(TaskSpec.of(task), 0)), 0).rows();

    assertThat(PageSecrets.missingKeys(page, Sealer.NONE)).containsExactly("abc");
  }

  private static BackupPage page(byte[] row, int number) {
    int from = number * MOST_OF_A_VALUE;
    byte[] part = Arrays.copyOfRange(row, from, Math.min(row.length, from + MOST_OF_A_VALUE));
    var rows = List.of(new Store.Row(RowKeys.task(new TaskRef(1, 1)), part));
    return new BackupPage(
        BackupCodec.encode(new SnapshotPage(0, 1, number, false, rows)),
        Integer.toString(number + 1));
  }
}
