# 4,000 real workers, through faults

## The question

With 0.9.0, a power cut of 45 s left one job in a state that kept the whole pool sick, so the later faults of that course only ever met a sick pool. Its causes are mended, and each mend was shown on one machine. That machine cannot show what 4,000 workers do to nine stable peers when they all come back at once.

Does the pool now keep every promise through the same course, and is it as quick as before within a minute of each fault's end, with no operator?

The smallest cluster that answers this is the earlier run's: nine stable peers of four cores in three zones, and 84 machines of four cores with 48 workers each.
