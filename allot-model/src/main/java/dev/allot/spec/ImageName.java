package dev.allot.spec;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Where an image comes from. */
public sealed interface ImageName {
  int MAX_LENGTH = 500;

  /** As Docker has it, the first name is a host if it has a dot or a port, or is localhost. */
  Pattern IN_REGISTRY =
      Pattern.compile(
          "(?=localhost/|[^/]*[.:])(?<host>\\p{Alnum}[\\p{Alnum}.-]*(:\\d{1,5})?)"
              + "(?<path>(/[a-z0-9][a-z0-9._-]*)+)"
              + "(:(?<tag>\\w[\\w.-]{0,127}))?(@(?<digest>sha256:[0-9a-f]{64}))?");

  Pattern IN_STORE = Pattern.compile("oci:(?<set>[0-9a-f]{64})(:(?<tag>\\w[\\w.:/@+-]*))?");

  /** Equal for two names only if they give the same files. */
  String content();

  /** Its path starts with a slash. */
  record InRegistry(String host, String path, @Nullable String tag, @Nullable String digest)
      implements ImageName {
    /** It can change, if there is no digest. */
    @Override
    public String content() {
      return digest != null ? host + path + "@" + digest : byTag();
    }

    public String byTag() {
      return host + path + ":" + withDefaultTag().tag;
    }

    public InRegistry withDefaultTag() {
      return tag != null ? this : new InRegistry(host, path, "latest", digest);
    }
  }

  /** An OCI layout that is a set in the file store. */
  record InStore(String set, @Nullable String tag) implements ImageName {
    @Override
    public String content() {
      return "oci:" + set + (tag == null ? "" : ":" + tag);
    }
  }

  /** Null if it is not a name. */
  static @Nullable ImageName parse(String text) {
    boolean stored = text.startsWith("oci:");
    Matcher name = (stored ? IN_STORE : IN_REGISTRY).matcher(text);
    if (text.length() > MAX_LENGTH || !name.matches()) {
      return null;
    }
    return stored
        ? new InStore(name.group("set"), name.group("tag"))
        : new InRegistry(
            name.group("host"), name.group("path"), name.group("tag"), name.group("digest"));
  }
}
