package dev.allot.api;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/** A command whose end is not copied, as thousands of an array's elements may have it. */
public final class JoinedWords extends AbstractList<String> implements RandomAccess {
  private final List<String> first;
  private final List<String> end;

  public JoinedWords(List<String> first, List<String> end) {
    this.first = first;
    this.end = end;
  }

  /** The longest run of last words that both have. It is quick if they were joined to one end. */
  public static List<String> commonEnd(List<String> one, List<String> other) {
    List<String> known =
        one instanceof JoinedWords a && other instanceof JoinedWords b && a.end.equals(b.end)
            ? b.end
            : List.of();
    int words = known.size();
    while (words < Math.min(one.size(), other.size())
        && one.get(one.size() - 1 - words).equals(other.get(other.size() - 1 - words))) {
      words++;
    }
    return words == known.size()
        ? known
        : PackedWords.of(List.copyOf(other.subList(other.size() - words, other.size())));
  }

  @Override
  public String get(int index) {
    return index < first.size() ? first.get(index) : end.get(index - first.size());
  }

  @Override
  public int size() {
    return first.size() + end.size();
  }
}
