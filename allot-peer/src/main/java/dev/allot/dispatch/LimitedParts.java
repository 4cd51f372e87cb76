package dev.allot.dispatch;

import dev.allot.scheduler.classic.ScheduledPart;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** One shard's lane parts under one limit. */
final class LimitedParts {
  static final LimitedParts NONE = new LimitedParts();

  final List<ScheduledPart> all = new ArrayList<>(1);

  /** Those that had a line which was being passed, at their last tick. */
  final Set<ScheduledPart> passed = new LinkedHashSet<>();
}
