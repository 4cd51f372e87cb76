package dev.allot.cli.input;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * Reads a size such as 512M or 1.5G as MiB. A bare number is refused, as tools differ on its unit.
 */
public final class Sizes implements ITypeConverter<Integer> {
  private static final Pattern SIZE = Pattern.compile("(\\d{1,12}(?:\\.\\d{1,6})?) ?([KMGT])I?B?");

  @Override
  public Integer convert(String text) {
    Matcher size = SIZE.matcher(text.strip().toUpperCase(Locale.ROOT));
    if (!size.matches()) {
      throw new TypeConversionException("'" + text + "' is not a size such as 512M or 4G");
    }
    long unitKib = 1L << (10 * "KMGT".indexOf(size.group(2)));
    BigDecimal mib =
        new BigDecimal(size.group(1))
            .multiply(BigDecimal.valueOf(unitKib))
            .divide(BigDecimal.valueOf(1024), 0, RoundingMode.CEILING);
    if (mib.toBigInteger().bitLength() >= Integer.SIZE) {
      throw new TypeConversionException("'" + text + "' is too large");
    }
    return mib.intValue();
  }
}
