package dev.allot.exec.image;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.ByteStreams;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.util.HashSet;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/**
 * Takes two kinds of entry out of an image's layers, as they mean nothing and umoci gets them
 * wrong. It fails at a global header. And where a layer replaces a folder by a link, it follows
 * that link with the whiteouts of the folder's files, and deletes others.
 */
final class LayerRepair {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int WATCHED_BYTES = 16 << 20;

  /** Keeps what is remembered of a layer within about 30 MiB. */
  private static final int MOST_LINKS = 500_000;

  private static final int MOST_GAPS = 100_000;
  private static final int SKIPPABLE_FRAME = 0x184d2a50;
  private static final int MOST_FRAMES_SKIPPED = 100;

  private final OciLayout layout;
  private final ImagePull.Room room;
  private final ImageTool.Watch watch;
  private long bytes;

  LayerRepair(OciLayout layout, ImagePull.Room room, ImageTool.Watch watch) {
    this.layout = layout;
    this.room = room;
    this.watch = watch;
  }

  /**
   * skopeo knows zstd only by a first frame that has data, and takes what pzstd writes for a tar.
   * This cuts off the frames before that one. If it returns true, skopeo must copy the layout
   * again.
   */
  boolean uncoverZstd() throws IOException, ImageFailure {
    ObjectNode manifest = layout.read(layout.index().at("/manifests/0"));
    boolean any = false;
    for (JsonNode layer : manifest.path("layers")) {
      boolean covered;
      try (InputStream file = Files.newInputStream(layout.blob(layer));
          InputStream content = unpacked(file, layer);
          OutputStream copy = Files.newOutputStream(layout.draft())) {
        covered = false;
        for (int frames = 0; frames < MOST_FRAMES_SKIPPED && skipFrame(content); frames++) {
          covered = true;
        }
        if (covered) {
          transfer(content, copy);
        }
      } catch (EOFException | ZipException _) {
        // umoci names the damage.
        covered = false;
      }
      if (covered) {
        ((ObjectNode) layer).setAll(layout.add("layer.v1.tar+zstd", layout.draft()));
        any = true;
      }
    }
    layout.setImage(manifest);
    return any;
  }

  private boolean skipFrame(InputStream zstd) throws IOException, ImageFailure {
    zstd.mark(Long.BYTES);
    var header = ByteBuffer.wrap(zstd.readNBytes(Long.BYTES)).order(ByteOrder.LITTLE_ENDIAN);
    if (header.remaining() < Long.BYTES || (header.getInt() & ~0xf) != SKIPPABLE_FRAME) {
      zstd.reset();
      return false;
    }
    long length = Integer.toUnsignedLong(header.getInt());
    reserve(length);
    zstd.skipNBytes(length);
    return true;
  }

  void run() throws IOException, ImageFailure {
    ObjectNode manifest = layout.read(layout.index().at("/manifests/0"));
    ObjectNode config = layout.read(manifest.path("config"));
    if (!(manifest.path("layers") instanceof ArrayNode layers) || layers.isEmpty()) {
      return;
    }
    if (!(config.at("/rootfs/diff_ids") instanceof ArrayNode sums) || sums.size() < layers.size()) {
      throw new ImageFailure("its configuration does not list all its layers");
    }
    for (int at = 0; at < layers.size(); at++) {
      RangeSet<Long> gaps = gapsIn(layers.get(at));
      if (!gaps.isEmpty()) {
        ObjectNode repaired = copyWithout(gaps, layers.get(at), sums.get(at).asText());
        layers.set(at, repaired);
        sums.set(at, repaired.get("digest"));
      }
    }
    manifest.set("config", layout.add("config.v1+json", config));
    layout.setImage(manifest);
  }

  private RangeSet<Long> gapsIn(JsonNode layer) throws IOException, ImageFailure {
    RangeSet<Long> gaps = TreeRangeSet.create();
    Set<Long> links = new HashSet<>();
    try (InputStream file = Files.newInputStream(layout.blob(layer));
        InputStream tar = unpacked(file, layer)) {
      LayerIndex index = new LayerIndex(tar);
      for (LayerIndex.Entry entry = index.next(); entry != null; entry = index.next()) {
        reserve(entry.to() - entry.from());
        if (isVoid(entry, links)) {
          gaps.add(Range.closedOpen(entry.from(), entry.to()));
        }
        if (links.size() > MOST_LINKS || gaps.asRanges().size() > MOST_GAPS) {
          throw new ImageFailure("one of its layers has too many links, or whiteouts under links");
        }
      }
    } catch (EOFException | ZipException _) {
      // umoci bears a tar that has no end, and names any other damage.
    }
    return gaps;
  }

  /** Refuses a layer that unpacks to far too much before that is read. */
  private void reserve(long more) throws ImageFailure {
    bytes += more;
    if (bytes % WATCHED_BYTES < more) {
      room.take(bytes);
    }
  }

  /** The links are hashes of the paths that the layer has made into links so far. */
  private static boolean isVoid(LayerIndex.Entry entry, Set<Long> links) {
    long path = 0;
    boolean underLink = false;
    String last = "";
    for (String name : Splitter.on('/').omitEmptyStrings().split(entry.name())) {
      if (!name.equals(".")) {
        underLink |= links.contains(path);
        path =
            Hashing.sipHash24()
                .newHasher()
                .putLong(path)
                .putString(name, ISO_8859_1)
                .hash()
                .asLong();
        last = name;
      }
    }
    // A hard link may be one to a symbolic link.
    boolean isLink = entry.type() == '1' || entry.type() == '2';
    var _ = isLink ? links.add(path) : links.remove(path);
    return entry.type() == 'g' || (underLink && last.startsWith(".wh."));
  }

  /** Only this sees the layer as it was, so it checks the sum in umoci's place. */
  private ObjectNode copyWithout(RangeSet<Long> gaps, JsonNode layer, String sum)
      throws IOException, ImageFailure {
    try (InputStream file = Files.newInputStream(layout.blob(layer));
        var tar = new HashingInputStream(Hashing.sha256(), unpacked(file, layer));
        OutputStream copy = Files.newOutputStream(layout.draft())) {
      long at = 0;
      for (Range<Long> gap : gaps.asRanges()) {
        transfer(ByteStreams.limit(tar, gap.lowerEndpoint() - at), copy);
        at = gap.upperEndpoint();
        ByteStreams.exhaust(ByteStreams.limit(tar, at - gap.lowerEndpoint()));
      }
      transfer(tar, copy);
      if (!sum.equals("sha256:" + tar.hash())) {
        throw new ImageFailure("one of its layers is not the one that its configuration names");
      }
    } catch (EOFException | ZipException e) {
      throw new ImageFailure("one of its layers is damaged: " + e.getMessage());
    }
    return layout.add("layer.v1.tar", layout.draft());
  }

  private void transfer(InputStream from, OutputStream to) throws IOException, ImageFailure {
    while (ByteStreams.limit(from, WATCHED_BYTES).transferTo(to) > 0) {
      watch.check();
    }
  }

  private static InputStream unpacked(InputStream file, JsonNode layer) throws IOException {
    boolean zipped = layer.path("mediaType").asText().endsWith("gzip");
    return new BufferedInputStream(zipped ? new GZIPInputStream(file, BUFFER_BYTES) : file);
  }
}
