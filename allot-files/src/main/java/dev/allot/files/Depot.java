package dev.allot.files;

import java.io.IOException;
import java.util.List;

/** One lane's files: the store itself to a peer, and a peer's API to a client. */
public interface Depot {
  /** Stores a set's list, and returns the digests of the pieces that are still to be put. */
  List<String> putSet(String digest, byte[] json) throws IOException;

  void putPiece(String digest, byte[] bytes) throws IOException;

  /** It has been checked against its digest, as has a piece. */
  byte[] set(String digest) throws IOException;

  byte[] piece(String digest) throws IOException;
}
