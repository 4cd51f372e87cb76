package dev.allot.membership.local;

import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import dev.allot.codec.Codec;
import dev.allot.env.Address;
import dev.allot.env.NodeId;
import dev.allot.membership.message.Vote;
import dev.allot.view.Ancestry;
import dev.allot.view.Decree;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The small one of {@link VoterDisk}'s files, with the two changes that an operator may make to it
 * while no peer runs on the folder.
 *
 * @param viewId names the view that the vote follows, or is zero
 * @param home unused; it keeps a place that data format 4 filled
 * @param node under which the folder was last used, or null if any may use it next
 * @param refoundedFrom the pools that the folder was in before this one, oldest first
 */
public record FolderState(
    long disk,
    long pool,
    List<Address> contacts,
    long epoch,
    long viewId,
    List<Decree> tail,
    Vote vote,
    Ancestry ancestry,
    long formerPool,
    @Nullable Address home,
    @Nullable NodeId node,
    List<Long> refoundedFrom) {
  public static final String FILE = "membership";

  private static final long FAMILY_BITS = -1L << Integer.SIZE;

  /** Data formats before 4 store no ancestry, and those before 5 no node or earlier pools. */
  public FolderState {
    formerPool = ancestry == null ? pool : formerPool;
    ancestry = requireNonNullElse(ancestry, Ancestry.NONE);
    refoundedFrom = requireNonNullElse(refoundedFrom, List.of());
  }

  public static FolderState decode(byte[] file) {
    return Codec.PLAIN.decode(file, FolderState.class);
  }

  public byte[] encode() {
    return Codec.PLAIN.encode(this);
  }

  /** The next peer that starts on it takes it as its own. */
  public FolderState moved() {
    return released(pool, refoundedFrom);
  }

  /**
   * As {@link #moved}, into a pool that only copies from the same pool, under this name, are in.
   * The new id rests only on a part of the old that no refounding changes. So it is the same for
   * folders that joined at different times, and for one that was first given a wrong name.
   */
  public FolderState refounded(String name) {
    long next = poolNamed(name);
    return next == pool ? this : released(next, pools());
  }

  /** Whether a peer has run on it since it got this name, which thus makes no new pool. */
  public boolean hasRunAs(String name) {
    return node != null && pools().contains(poolNamed(name));
  }

  /** Whether some pool has had them all. */
  public static boolean ofOnePool(List<FolderState> folders) {
    return folders.getFirst().pools().stream()
        .anyMatch(id -> folders.stream().allMatch(folder -> folder.pools().contains(id)));
  }

  private List<Long> pools() {
    return Stream.concat(refoundedFrom.stream(), Stream.of(pool)).toList();
  }

  private long poolNamed(String name) {
    long family = pool & FAMILY_BITS;
    long hash =
        Hashing.sha256().newHasher().putLong(family).putUnencodedChars(name).hash().asLong();
    return family | (hash & ~FAMILY_BITS);
  }

  private FolderState released(long into, List<Long> from) {
    return new FolderState(
        disk, into, contacts, epoch, viewId, tail, vote, ancestry, formerPool, null, null, from);
  }
}
