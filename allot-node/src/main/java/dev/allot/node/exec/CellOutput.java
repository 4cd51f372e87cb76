package dev.allot.node.exec;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;

/** Separates a task's output from the report with which its cell ends it. */
final class CellOutput {
  static final int KILLED = 137;
  private static final int CODE_DIGITS = 3;
  static final int BUFFER_BYTES = 32 * 1024;

  /** How the task's main process ended, and whether it left its cell empty. */
  record End(int code, boolean cellEmpty) {}

  private CellOutput() {}

  static End copy(InputStream pipe, String mark, Consumer<ByteBuffer> onOutput) throws IOException {
    int reportBytes = mark.length() + CODE_DIGITS + 1;
    byte[] buffer = new byte[BUFFER_BYTES];
    int held = 0;
    int count;
    while ((count = pipe.read(buffer, held, buffer.length - held)) >= 0) {
      int length = held + count;
      String text = new String(buffer, 0, length, StandardCharsets.ISO_8859_1);
      int markAt = text.indexOf(mark);
      if (markAt >= 0 && markAt + reportBytes <= length) {
        onOutput.accept(ByteBuffer.wrap(buffer, 0, markAt));
        int codeAt = markAt + mark.length();
        int code = Integer.parseInt(text, codeAt, codeAt + CODE_DIGITS, 10);
        return new End(code, text.charAt(codeAt + CODE_DIGITS) == '+');
      }
      // The report is one atomic write, so it can be split here only if more is waiting.
      held = pipe.available() > 0 ? Math.min(length, reportBytes) : 0;
      onOutput.accept(ByteBuffer.wrap(buffer, 0, length - held));
      System.arraycopy(buffer, length - held, buffer, 0, held);
    }
    return new End(KILLED, false);
  }
}
