package dev.allot.node.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Tells data folders apart by where they are, whatever addresses and names their hosts get. */
public final class FolderLocation {
  /** The firmware's id differs even between clones of an image that has a machine id baked in. */
  private static final List<Path> MACHINE_IDS =
      List.of(Path.of("/etc/machine-id"), Path.of("/sys/class/dmi/id/product_uuid"));

  /** machine-id(5) asks that the id leave its host only in a hash with a key of the program's. */
  private static final byte[] KEY = "allot data folder location".getBytes(UTF_8);

  private FolderLocation() {}

  /** See {@link dev.allot.env.PeerConfig#location}. The folder must exist. */
  public static long of(Path folder) throws IOException {
    return of(folder, MACHINE_IDS);
  }

  static long of(Path folder, List<Path> machineIds) throws IOException {
    Hasher hasher = Hashing.hmacSha256(KEY).newHasher();
    machineIds.forEach(file -> hasher.putString(idIn(file), UTF_8).putByte((byte) 0));
    return hasher.putString(folder.toRealPath().toString(), UTF_8).hash().asLong();
  }

  private static String idIn(Path file) {
    try {
      return Files.readString(file).strip();
    } catch (IOException _) {
      // Containers may have neither id, and only root may read the firmware's.
      return "";
    }
  }
}
