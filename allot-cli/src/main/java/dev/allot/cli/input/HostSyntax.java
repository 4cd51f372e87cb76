package dev.allot.cli.input;

import com.google.common.net.InetAddresses;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads the options that take a host's name or address. */
public final class HostSyntax implements ITypeConverter<String> {
  private static final Pattern NAME = Pattern.compile("[\\w-]{1,63}(\\.[\\w-]{1,63}){0,126}\\.?");

  public static boolean isValid(String host) {
    return InetAddresses.isInetAddress(host) || NAME.matcher(host).matches();
  }

  @Override
  public String convert(String text) {
    String host = text.strip().replaceFirst("\\.$", "");
    if (!isValid(host)) {
      throw new TypeConversionException(
          "'" + text + "' is not a name or an address, such as peer1.example.com or 10.0.0.1");
    }
    return host;
  }

  /** A domain stands for itself and all under it, however that is written. */
  public static final class Domains implements ITypeConverter<String> {
    @Override
    public String convert(String text) {
      String domain = text.strip().replaceAll("^\\*?\\.|\\.$", "");
      if (InetAddresses.isInetAddress(domain) || !NAME.matcher(domain).matches()) {
        throw new TypeConversionException(
            "'" + text + "' is not a domain such as pool.example.com");
      }
      return domain;
    }
  }
}
