package dev.allot.sim.stories;

import static java.util.Objects.requireNonNull;

import dev.allot.api.Json;
import dev.allot.codec.Codec;
import dev.allot.env.Address;
import dev.allot.env.Envelope;
import dev.allot.env.Environment;
import dev.allot.env.Mutation;
import dev.allot.env.Network;
import dev.allot.env.Store;
import dev.allot.shard.model.ShardRecord;
import dev.allot.testkit.Machine;
import dev.allot.testkit.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.GZIPInputStream;

/** The state files and rows of one stopped peer. Row keys are in hex. */
record DiskImage(SortedMap<String, byte[]> files, SortedMap<String, byte[]> rows) {
  private static final int SHARD_DIGITS = 4;
  private static final String JOURNAL = "4a";
  private static final List<String> FILES = List.of("membership", "view");

  /** The disks of a pool, from the tests' resources. */
  static List<DiskImage> read(String name) throws IOException {
    Path file = Path.of("src/test/resources", name + ".json.gz");
    try (var in = new GZIPInputStream(Files.newInputStream(file))) {
      return List.of(Json.builder().build().readValue(in, DiskImage[].class));
    }
  }

  static DiskImage of(Machine machine) {
    DiskImage image = new DiskImage(new TreeMap<>(), new TreeMap<>());
    for (Store.Row row : machine.disk().scan(new byte[] {0}, new byte[] {-1, -1, -1})) {
      image.rows.put(HexFormat.of().formatHex(row.key()), row.value());
    }
    Environment disk = machine.start(Tool::new).environment();
    FILES.forEach(name -> image.files.put(name, requireNonNull(disk.stateFile().read(name))));
    machine.crash();
    return image;
  }

  /** Changes the rows so that each shard has been served for this much longer. */
  void age(Duration time) {
    rows.replaceAll((key, row) -> key.startsWith(JOURNAL, SHARD_DIGITS) ? aged(row, time) : row);
  }

  private static byte[] aged(byte[] entry, Duration time) {
    Object[] components = Codec.PLAIN.decode(entry, Object[].class);
    components[1] = Codec.PLAIN.decode(entry, ShardRecord.class).ageMs() + time.toMillis();
    return Codec.PLAIN.encode(components);
  }

  void writeTo(Machine machine, World world) {
    Environment disk = machine.start(Tool::new).environment();
    List<Mutation> puts = new ArrayList<>();
    rows.forEach((key, value) -> puts.add(Mutation.put(HexFormat.of().parseHex(key), value)));
    machine.run(
        () -> {
          disk.store().write(puts);
          disk.store().sync(() -> {});
          files.forEach((name, content) -> disk.stateFile().write(name, content, () -> {}));
        });
    world.runForMs(1_000);
    machine.crash();
  }

  /** A process that only gives access to the disk. */
  private record Tool(Environment environment) implements Network.Listener {
    @Override
    public void receive(Envelope envelope) {}

    @Override
    public void refused(Address address) {}
  }
}
