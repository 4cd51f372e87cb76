package dev.allot.exec.linux;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URLDecoder;
import java.nio.file.Path;

/** File names as the kernel has them. */
final class FileNames {
  private FileNames() {}

  /** A name need not be text. Only a path's URI shows the bytes of one that is not. */
  static byte[] bytes(Path path) {
    String text = path.toString();
    byte[] plain = text.getBytes(UTF_8);
    if (plain.length == text.length()) {
      return plain;
    }
    URI uri = Path.of("/").resolve(path).toUri();
    String escaped = uri.getRawPath().replace("+", "%2B").replaceFirst("/$", "");
    return URLDecoder.decode(escaped.substring(path.isAbsolute() ? 0 : 1), ISO_8859_1)
        .getBytes(ISO_8859_1);
  }
}
