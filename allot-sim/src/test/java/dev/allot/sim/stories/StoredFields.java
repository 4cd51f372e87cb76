package dev.allot.sim.stories;

import com.google.common.collect.Sets;
import dev.allot.codec.Codec;
import dev.allot.lane.LaneTree;
import dev.allot.shard.model.FlatResult;
import dev.allot.shard.model.ResultBlock;
import dev.allot.view.AgreedView;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a disk's records and names every value in them. Records are stored by position, so only
 * the names can show that two components of one type have changed places.
 */
final class StoredFields {
  /** By file name, by a row's key in hex, or by what follows the shard's number in it. */
  private static final Map<String, String> TYPES =
      Map.ofEntries(
          Map.entry("membership", "membership.local.FolderState"),
          Map.entry("view", "view.AgreedView"),
          Map.entry("42", "shard.usage.ChargeTally$Mark"),
          Map.entry("43", "shard.usage.LaneCharges"),
          Map.entry("47", "shard.upgrade.OldRows$Twins"),
          Map.entry("4a", "shard.model.ShardRecord"),
          Map.entry("4b", "shard.model.KeyRow"),
          Map.entry("4c", "shard.usage.LostRuns$Row"),
          Map.entry("4f", "shard.usage.UsageSample"),
          Map.entry("50", "shard.model.JobPermitReport"),
          Map.entry("51", "shard.model.QueueRow"),
          Map.entry("52", "shard.model.ResultBlock"),
          Map.entry("54", "shard.model.TaskRow"),
          Map.entry("55", "shard.usage.UsageSample"),
          Map.entry("75", "shard.usage.StepWaits"),
          Map.entry("58", "shard.upgrade.OldRows$Listed"),
          Map.entry("41", "shard.record.RecordRow"),
          Map.entry("46", "shard.record.Followers$Follower"),
          Map.entry("48", "shard.record.RecordStore$GapRow"),
          Map.entry("49", "shard.model.JobRef"),
          Map.entry("4d", "shard.job.JobMail$Bundle"),
          Map.entry("59", "shard.job.JobMail$Bundle"),
          Map.entry("4e", "shard.record.RecordStore$Counter"),
          Map.entry("53", "shard.ShardJobs$Mark"),
          Map.entry("57", "shard.record.WaitGraph$Edge"),
          Map.entry("62", "shard.job.BeginTimes$Entry"),
          Map.entry("68", "shard.model.JobControl"),
          Map.entry("69", "shard.record.JobIndex$Entry"),
          Map.entry("67", "shard.record.JobIndex$Mark"),
          Map.entry("63", "shard.queue.ParkedCounts$Row"),
          Map.entry("6a", "shard.state.Parking$Entry"),
          Map.entry("6c", "shard.state.Parking$Entry"),
          Map.entry("6d", "spec.CommonPart"),
          Map.entry("6f", "shard.queue.CommonParts$Uses"),
          Map.entry("71", "shard.model.QueueRow"),
          Map.entry("73", "shard.record.Successors$Successor"),
          Map.entry("66", "shard.record.SingletonLines$Head"),
          Map.entry("72", "shard.record.SingletonLines$Place"),
          Map.entry("74", "shard.record.SingletonLines$Waiter"),
          Map.entry("77", "shard.job.ItemWatches$Watchers"),
          Map.entry("76", "shard.record.RestoreChecks$Mark"),
          Map.entry("78", "shard.backup.ShardLoader$Progress"),
          Map.entry("79", "shard.audit.AuditRows$Head"),
          Map.entry("7a", "view.AuditRecord"),
          Map.entry("ffff50", "replication.storage.PoolMark$Origin"),
          Map.entry("ff00", "replication.storage.Replica$Header"),
          Map.entry("ff01", "replication.state.UndoRecord"));

  /** What the released samples call the components that have been renamed since. */
  private static final Map<String, String> RELEASED_NAMES = Map.of("laneParts", "holders");

  /**
   * Rows of older formats or of a restore, and those of a busy moment, which {@code
   * JobRowFormatTest} pins.
   */
  private static final Set<String> UNSAMPLED =
      Set.of(
          "47", "58", "77", "4d", "59", "62", "68", "63", "6a", "6c", "71", "76", "78", "66", "72",
          "74");

  private static final int SHARD_DIGITS = 4;

  private final SortedMap<String, String> values = new TreeMap<>();
  private final Set<String> typesSeen = new TreeSet<>();

  /** Keeps the first value of each component that is not its default, to stay short. */
  private final Set<String> componentsKept = new HashSet<>();

  private final SortedMap<String, String> sample = new TreeMap<>();

  StoredFields(DiskImage disk) throws ReflectiveOperationException {
    for (Map.Entry<String, byte[]> file : disk.files().entrySet()) {
      decode(file.getKey(), file.getKey(), file.getValue());
    }
    for (Map.Entry<String, byte[]> row : disk.rows().entrySet()) {
      String rest = row.getKey().substring(SHARD_DIGITS);
      String kind = rest.substring(0, rest.startsWith("ff") ? 4 : 2);
      decode(row.getKey(), TYPES.containsKey(row.getKey()) ? row.getKey() : kind, row.getValue());
    }
  }

  SortedMap<String, String> all() {
    return values;
  }

  SortedMap<String, String> sample() {
    return sample;
  }

  Set<String> typesLacking() {
    return Sets.difference(TYPES.keySet(), Sets.union(typesSeen, UNSAMPLED));
  }

  private void decode(String place, String kind, byte[] bytes) throws ReflectiveOperationException {
    Class<?> type = Class.forName("dev.allot." + TYPES.get(kind));
    typesSeen.add(kind);
    add(place, kind, Codec.PLAIN.decode(bytes, type));
  }

  private void add(String path, String component, @Nullable Object value)
      throws ReflectiveOperationException {
    switch (value) {
      case null -> {}
      case byte[] bytes -> keep(path, component, HexFormat.of().formatHex(bytes));
      case List<?> list -> {
        for (int i = 0; i < list.size(); i++) {
          add(path + "[" + i + "]", component, list.get(i));
        }
      }
      case Map<?, ?> map -> {
        for (Map.Entry<?, ?> entry : map.entrySet()) {
          add(path + "[" + entry.getKey() + "]", component, entry.getValue());
        }
      }
      case ResultBlock.LaneResults part ->
          add(path, component, List.of(part.lane(), resultsOf(part)));
      case Record _ -> {
        for (RecordComponent part : value.getClass().getRecordComponents()) {
          String name = "." + RELEASED_NAMES.getOrDefault(part.getName(), part.getName());
          add(path + name, component + name, call(part.getAccessor(), value));
        }
      }
      case long[] numbers -> keep(path, component, Arrays.toString(numbers));
      case AgreedView view -> add(path, component, view.image());
      case LaneTree tree -> add(path, component, List.of(tree.version(), tree.all()));
      default -> keep(path, component, value.toString());
    }
  }

  private static List<?> resultsOf(ResultBlock.LaneResults part) {
    return part.nested()
        ? part.stored()
        : List.of(Codec.PLAIN.decode(part.encoded(), FlatResult[].class));
  }

  private void keep(String path, String component, String text) {
    values.put(path, text);
    if (!List.of("", "0", "false").contains(text) && componentsKept.add(component)) {
      sample.put(path, text);
    }
  }

  private static @Nullable Object call(Method accessor, Object target)
      throws ReflectiveOperationException {
    accessor.setAccessible(true);
    return accessor.invoke(target);
  }
}
