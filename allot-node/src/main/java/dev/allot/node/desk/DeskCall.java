package dev.allot.node.desk;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.allot.api.ApiError;
import dev.allot.api.Since;
import dev.allot.filestore.FileCall;
import org.jspecify.annotations.Nullable;

/** What a worker asks of a stable peer apart from the protocol. Each gets one {@link Verdict}. */
@Since(7)
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public sealed interface DeskCall {
  /** Asks for a first certificate, for this public key. */
  @Since(7)
  record Enrol(String token, byte[] key) implements DeskCall {}

  /**
   * Asks for the successor of the certificate that the handshake has shown, which may have expired.
   */
  @Since(7)
  record Renew(byte[] key) implements DeskCall {}

  @Since(7)
  record UseFiles(FileCall call) implements DeskCall {
    /** A probe must not wait behind the transfers that it asks about. */
    boolean takesTurn() {
      return !(call instanceof FileCall.ProbeStore);
    }
  }

  /** It has one of its parts. The certificate is in PEM. */
  @Since(7)
  record Verdict(
      @Nullable ApiError refusal, @Nullable String certificate, FileCall.@Nullable Result files) {}
}
