package dev.allot.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** The part of a glob between two slashes. */
final class NameGlob {
  /** Stands for any number of characters. */
  private static final IntPredicate STAR = _ -> true;

  private static final Map<String, IntPredicate> NAMED =
      Map.of(
          "[:digit:]", Character::isDigit,
          "[:alpha:]", Character::isLetter,
          "[:alnum:]", Character::isLetterOrDigit,
          "[:lower:]", Character::isLowerCase,
          "[:upper:]", Character::isUpperCase,
          "[:space:]", Character::isWhitespace,
          "[:xdigit:]", c -> Character.digit(c, 16) >= 0);

  private final String text;
  private final List<IntPredicate> steps = new ArrayList<>();

  /** Without {@code classes}, a bracket is a character like any other. */
  NameGlob(String text, boolean classes) {
    this.text = text;
    for (int at = 0; at < text.length(); ) {
      int own = text.codePointAt(at);
      int end = classes && own == '[' ? addClass(at + 1) : -1;
      if (end < 0) {
        steps.add(own == '*' ? STAR : c -> own == '?' || c == own);
        end = at + Character.charCount(own);
      }
      at = end;
    }
  }

  /** Returns where it ends, or -1 if it does not. */
  private int addClass(int from) {
    boolean negated = text.startsWith("!", from) || text.startsWith("^", from);
    List<IntPredicate> members = new ArrayList<>();
    for (int at = negated ? from + 1 : from; at < text.length(); ) {
      int low = text.codePointAt(at);
      if (low == ']' && !members.isEmpty()) {
        steps.add(c -> members.stream().anyMatch(member -> member.test(c)) != negated);
        return at + 1;
      }
      String name = text.substring(at, Math.max(at, text.indexOf(']', at) + 1));
      if (NAMED.containsKey(name)) {
        members.add(NAMED.get(name));
        at += name.length();
        continue;
      }
      at += Character.charCount(low);
      boolean range =
          text.startsWith("-", at) && at + 1 < text.length() && text.charAt(at + 1) != ']';
      int high = range ? text.codePointAt(at + 1) : low;
      at += range ? 1 + Character.charCount(high) : 0;
      members.add(c -> low <= c && c <= high);
    }
    return -1;
  }

  boolean spansNames() {
    return text.equals("**");
  }

  boolean matches(String name) {
    int[] chars = name.codePoints().toArray();
    int p = 0;
    int star = -1;
    int resume = 0;
    for (int n = 0; n < chars.length; ) {
      if (p < steps.size() && STAR.equals(steps.get(p))) {
        star = p++;
        resume = n;
      } else if (p < steps.size() && steps.get(p).test(chars[n])) {
        p++;
        n++;
      } else if (star >= 0) {
        p = star + 1;
        n = ++resume;
      } else {
        return false;
      }
    }
    return steps.stream().skip(p).allMatch(STAR::equals);
  }
}
