package dev.allot.node.api;

import dev.allot.codec.Codec;
import dev.allot.env.Sealer;
import dev.allot.env.Store;
import dev.allot.shard.backup.BackupCodec;
import dev.allot.shard.backup.SnapshotPage;
import dev.allot.shard.model.TaskRow;
import dev.allot.shard.store.RowKeys;
import dev.allot.spec.CommonPart;
import dev.allot.spec.TaskSpec;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Tells from a backup's page that a pool is being restored under the wrong pool key. */
final class PageSecrets {
  private PageSecrets() {}

  /** The ids of the keys that sealed its unfinished tasks' secrets, and that this peer lacks. */
  static Set<String> missingKeys(byte[] page, Sealer sealer) {
    Set<String> ids = new TreeSet<>();
    for (Store.Row row : BackupCodec.decode(page, SnapshotPage.class, "rows").rows()) {
      Map<String, String> variables = variablesOf(row);
      if (variables != null) {
        sealer.open(variables).values().stream()
            .filter(value -> value.startsWith(Sealer.PREFIX))
            .forEach(value -> ids.add(Sealer.keyOf(value)));
      }
    }
    return ids;
  }

  private static @Nullable Map<String, String> variablesOf(Store.Row row) {
    try {
      if (RowKeys.isOfCommonPart(row.key())) {
        return Codec.PLAIN.decode(row.value(), CommonPart.class).env();
      }
      TaskSpec spec =
          RowKeys.isOfTask(row.key())
              ? Codec.PLAIN.decode(row.value(), TaskRow.class).spec()
              : null;
      return spec == null ? null : spec.process().env();
    } catch (UncheckedIOException _) {
      // It is a part of a row of over 4 MiB.
      return null;
    }
  }
}
