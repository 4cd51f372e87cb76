package dev.allot.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.allot.api.BackupChecksum;
import dev.allot.api.BackupHead;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;

/**
 * A backup that has been checked from end to end. It is a ZIP archive with a manifest and an entry
 * for each shard, in which each page follows its length.
 */
public final class BackupFile implements Closeable {
  static final String MANIFEST = "manifest.json";

  /** No request could carry a longer one, so a longer length is damage. */
  private static final int MOST_PAGE_BYTES = 16 << 20;

  private final ZipFile zip;
  private final Manifest manifest;

  /** The shards are in order. Entries that it does not name are tries that were given up. */
  record Manifest(BackupHead head, List<Part> shards) {}

  record Part(String entry, int pages) {}

  /** Takes a page, and answers with the number of the next that it wants. */
  interface Reader {
    int take(byte[] page);
  }

  private BackupFile(ZipFile zip) throws IOException {
    this.zip = zip;
    manifest = PeerReply.JSON.readValue(readManifest(), Manifest.class);
    if (manifest.head() == null
        || manifest.shards() == null
        || manifest.shards().size() != manifest.head().shards()) {
      throw new ZipException("its manifest does not list every shard");
    }
    if (manifest.head().state() == null || !BackupChecksum.holdsFor(manifest.head().state())) {
      throw new ZipException("its head does not match its checksum");
    }
    for (Part part : manifest.shards()) {
      checkPages(part);
    }
  }

  /** The archive's own sums miss what was damaged before it was written. */
  private void checkPages(Part part) throws IOException {
    try (CheckedInputStream summed = summing(part.entry())) {
      var in = new DataInputStream(summed);
      for (int number = 0; number < part.pages(); number++) {
        if (!BackupChecksum.holdsFor(in.readNBytes(Math.clamp(in.readInt(), 0, MOST_PAGE_BYTES)))) {
          throw new ZipException("a page of " + part.entry() + " does not match its checksum");
        }
      }
      requireSum(entry(part.entry()), summed);
    }
  }

  /** Reads all of it, and throws if it is cut short or damaged. */
  public static BackupFile open(Path file) throws IOException {
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      throw new IOException(
          file + " is not a plain file; a backup is read twice, so save it first");
    }
    try {
      ZipFile zip = new ZipFile(file.toFile());
      try {
        return new BackupFile(zip);
      } catch (IOException e) {
        zip.close();
        throw e;
      }
    } catch (ZipException | EOFException | JsonProcessingException e) {
      throw new IOException(
          file + " is cut short or damaged, or is no backup: " + e.getMessage(), e);
    }
  }

  public BackupHead head() {
    return manifest.head();
  }

  /** Returns the reader's last answer. */
  int read(int shard, Reader reader) throws IOException {
    Part part = manifest.shards().get(shard);
    try (var in = new DataInputStream(zip.getInputStream(zip.getEntry(part.entry())))) {
      int wanted = 0;
      for (int number = 0; wanted < part.pages(); number++) {
        if (wanted < number) {
          throw new IOException(
              "shard " + shard + " has lost pages that it was sent; restore it again");
        }
        byte[] page = in.readNBytes(in.readInt());
        wanted = number == wanted ? reader.take(page) : wanted;
      }
      return wanted;
    }
  }

  /** {@link ZipFile} does not compare checksums itself. */
  private static void requireSum(ZipEntry entry, CheckedInputStream read) throws IOException {
    if (read.read() >= 0 || read.getChecksum().getValue() != entry.getCrc()) {
      throw new ZipException(entry.getName() + " does not match its checksum");
    }
  }

  private byte[] readManifest() throws IOException {
    try (CheckedInputStream in = summing(MANIFEST)) {
      byte[] text = in.readAllBytes();
      requireSum(entry(MANIFEST), in);
      return text;
    }
  }

  private CheckedInputStream summing(String name) throws IOException {
    return new CheckedInputStream(zip.getInputStream(entry(name)), new CRC32());
  }

  private ZipEntry entry(String name) throws ZipException {
    ZipEntry entry = zip.getEntry(name);
    if (entry == null) {
      throw new ZipException("it lacks " + name);
    }
    return entry;
  }

  @Override
  public void close() throws IOException {
    zip.close();
  }
}
