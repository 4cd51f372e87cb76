package dev.allot.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link BackupPage} whose rows are a {@link DeflatedPart}. */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and too large to copy.
public record DeflatedPage(
    byte[] deflated, @Nullable String next, @Nullable List<BackupObject> objects) {
  public static DeflatedPage of(BackupPage page) {
    return new DeflatedPage(DeflatedPart.of(page.rows()), page.next(), page.objects());
  }
}
