package dev.allot.cli.input;

import dev.allot.api.ByteSizes;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * Reads a size such as 512M or 1.5G as MiB. A bare number is refused, as tools differ on its unit.
 */
public final class Sizes implements ITypeConverter<Integer> {
  @Override
  public Integer convert(String text) {
    Long bytes = ByteSizes.parse(text);
    if (bytes == null) {
      throw new TypeConversionException("'" + text + "' is not a size such as 512M or 4G");
    }
    long mib = Math.ceilDiv(bytes, 1 << 20);
    if (mib > Integer.MAX_VALUE) {
      throw new TypeConversionException("'" + text + "' is too large");
    }
    return (int) mib;
  }
}
