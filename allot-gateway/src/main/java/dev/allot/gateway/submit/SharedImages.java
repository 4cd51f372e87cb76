package dev.allot.gateway.submit;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Has the lanes of one job agree on its images. Their records are first only read. A name that none
 * has is then proposed to the lowest lane that uses it, where senders who race meet, and the other
 * lanes take its answer.
 */
final class SharedImages {
  private record Name(String job, String image) {}

  private SharedImages() {}

  /** Those of these opened jobs that must now be opened again, with their images. */
  static List<JobEntry> nextToPropose(Collection<JobEntry> opened) {
    List<JobEntry> shared =
        opened.stream()
            .filter(entry -> !entry.siblings.isEmpty())
            .sorted(Comparator.comparingInt(entry -> entry.name.lane()))
            .toList();
    Map<Name, String> known = new HashMap<>();
    for (JobEntry entry : shared) {
      entry.recordedImages.forEach(
          (image, digest) -> known.putIfAbsent(new Name(entry.name.job(), image), digest));
    }
    Set<Name> undecided = new HashSet<>();
    List<JobEntry> due = new ArrayList<>();
    for (JobEntry entry : shared) {
      List<Name> lacking =
          entry.images.keySet().stream()
              .filter(image -> !entry.hasHadItsTurn && !entry.recordedImages.containsKey(image))
              .map(image -> new Name(entry.name.job(), image))
              .toList();
      boolean mustWait = lacking.stream().anyMatch(undecided::contains);
      for (Name name : lacking) {
        String digest = known.get(name);
        if (digest == null) {
          undecided.add(name);
        } else {
          entry.images.put(name.image(), digest);
        }
      }
      if (!lacking.isEmpty() && !mustWait) {
        entry.hasHadItsTurn = true;
        due.add(entry);
      }
    }
    return due;
  }
}
