"""Times the calls whose cost must follow what is asked, and not what a pool has kept."""
