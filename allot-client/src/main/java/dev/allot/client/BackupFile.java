package dev.allot.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.allot.api.BackupHead;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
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
    var text = new ByteArrayOutputStream();
    copyChecked(MANIFEST, text);
    manifest = PeerReply.JSON.readValue(text.toByteArray(), Manifest.class);
    if (manifest.head() == null
        || manifest.shards() == null
        || manifest.shards().size() != manifest.head().shards()) {
      throw new ZipException("its manifest does not list every shard");
    }
    for (Part part : manifest.shards()) {
      copyChecked(part.entry(), OutputStream.nullOutputStream());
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

  void read(int shard, Reader reader) throws IOException {
    Part part = manifest.shards().get(shard);
    try (var in = new DataInputStream(zip.getInputStream(zip.getEntry(part.entry())))) {
      for (int number = 0, wanted = 0; wanted < part.pages(); number++) {
        if (wanted < number) {
          throw new IOException(
              "shard " + shard + " has lost pages that it was sent; restore it again");
        }
        byte[] page = in.readNBytes(in.readInt());
        wanted = number == wanted ? reader.take(page) : wanted;
      }
    }
  }

  /** {@link ZipFile} does not compare checksums itself. */
  private void copyChecked(String name, OutputStream out) throws IOException {
    ZipEntry entry = zip.getEntry(name);
    if (entry == null) {
      throw new ZipException("it lacks " + name);
    }
    try (var in = new CheckedInputStream(zip.getInputStream(entry), new CRC32())) {
      if (in.transferTo(out) != entry.getSize() || in.getChecksum().getValue() != entry.getCrc()) {
        throw new ZipException(name + " does not match its checksum");
      }
    }
  }

  @Override
  public void close() throws IOException {
    zip.close();
  }
}
