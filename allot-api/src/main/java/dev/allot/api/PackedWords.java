package dev.allot.api;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * Many words in one text. As strings of their own, short words would take 25 times their length on
 * the heap, and peers bound what they hold by its encoded size.
 */
public final class PackedWords extends AbstractList<String> implements RandomAccess {
  private static final int FEW = 32;

  private final String text;
  private final int[] starts;

  private PackedWords(List<String> words) {
    text = String.join("", words);
    starts = new int[words.size() + 1];
    int next = 0;
    for (String word : words) {
      starts[next + 1] = starts[next] + word.length();
      next++;
    }
  }

  /** An equal list. One that holds null is left for validation to refuse. */
  public static List<String> of(List<String> words) {
    return words.size() <= FEW
            || words instanceof PackedWords
            || words instanceof JoinedWords
            || words.stream().anyMatch(Objects::isNull)
        ? words
        : new PackedWords(words);
  }

  @Override
  public String get(int index) {
    return text.substring(starts[index], starts[index + 1]);
  }

  @Override
  public int size() {
    return starts.length - 1;
  }
}
